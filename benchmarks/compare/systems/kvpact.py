"""kvpact with its default settings, through its public API."""

import itertools
import multiprocessing
from collections import deque
from collections.abc import Sequence
from contextlib import AbstractContextManager
from pathlib import Path

from kvpact import Executor, HostPool, Namespace, Span
from kvpact.harness.cluster import LocalStore, local_store
from kvpact.harness.cluster.process import staged_host
from kvpact.harness.load.contents import DTYPES

from ..config import Config
from ..memory import shared_file
from ..processes import START_TIMEOUT_S, Processes
from ..schedule import OFFLOAD
from .base import Operation


class Kvpact:
    def __init__(self, config: Config, stores: Processes, scratch: Path):
        self.config, self._scratch = config, scratch
        self._barrier = multiprocessing.Barrier(config.replicas * config.ranks)
        self._store = stores.adopt(self.start_store(config))

    def start_store(self, config: Config) -> AbstractContextManager[LocalStore]:
        flags = ["--threads", config.threads] if config.threads else []
        return local_store(config.stores, config.capacity // config.stores, flags)

    def connect(self, replica: int, rank: int) -> "PlainClient":
        def exchange(address: str) -> list[str]:
            files = [self._scratch / f"{replica}.{peer}" for peer in range(self.config.ranks)]
            files[rank].write_text(address)
            self._barrier.wait(START_TIMEOUT_S)
            return [file.read_text() for file in files]

        pool = _pool(self.config)
        executor = Executor(
            pool,
            store=self._store.url,
            rank=rank,
            exchange=exchange,
            listen=f"{staged_host(rank, self.config.ranks, self.config.replica_machines)}:0",
            namespace=Namespace(model="compare", dtype=DTYPES[self.config.contents]),
            generation="compare",
        )
        executor.wait_ready(START_TIMEOUT_S)
        if self.config.keys == "plain":
            return PlainClient(executor, pool.memory)
        return MatchingClient(executor, pool.memory, self.config.blocks)

    def evicting(self) -> bool:
        return all(node.stats().evicted for node in self._store.nodes)


def _pool(config: Config) -> HostPool:
    if config.spans == 1:
        return HostPool(config.slots, config.slice_bytes)
    size = config.slice_bytes // config.spans
    file, _ = shared_file(config.slots * config.slice_bytes, config.huge_pages)
    spans = [Span(span * config.slots * size, size, size) for span in range(config.spans)]
    return HostPool.wrap(file, config.slots, spans)


class PlainClient:
    def __init__(self, executor: Executor, memory: memoryview):
        self._executor, self.memory = executor, memory

    def submit(self, operation: Operation) -> bool:
        return self._move(operation, operation.keys)

    def poll(self, timeout_s: float) -> list[tuple[int, bytes]]:
        return [(done.op_id, bytes(done.ok)) for done in self._executor.poll(timeout_s)]

    def close(self) -> None:
        self._executor.close()

    def _move(self, operation: Operation, keys: list[bytes]) -> bool:
        arguments = operation.index, keys, operation.slots
        if operation.kind == OFFLOAD:
            return self._executor.offload(*arguments, if_absent=True).accepted
        return self._executor.reload(*arguments).accepted


class MatchingClient(PlainClient):
    """Every offload and every reload pays for a match of each of its chains. An engine pays less,
    since one match serves both a request's reload and its offload."""

    def __init__(self, executor: Executor, memory: memoryview, chain_blocks: int):
        super().__init__(executor, memory)
        self._chain_blocks = chain_blocks
        self._match_ids = itertools.count()
        self._waiting: deque[tuple[Operation, list[int]]] = deque()  # in order, as ids must rise
        self._keys: dict[int, Sequence[bytes]] = {}  # by finished match

    def submit(self, operation: Operation) -> bool:
        match_ids, accepted = [], True
        for start in range(0, len(operation.keys), self._chain_blocks):
            match_ids.append(match_id := next(self._match_ids))
            chain = operation.keys[start : start + self._chain_blocks]
            accepted &= self._executor.match(match_id, chain).accepted
        if accepted:
            self._waiting.append((operation, match_ids))
        return accepted

    def poll(self, timeout_s: float) -> list[tuple[int, bytes]]:
        finished = []
        for done in self._executor.poll(timeout_s):
            if done.kind == "match":
                self._keys[done.op_id] = done.keys
            else:
                finished.append((done.op_id, bytes(done.ok)))
        while self._waiting and all(each in self._keys for each in self._waiting[0][1]):
            operation, match_ids = self._waiting.popleft()
            keys = [key for match_id in match_ids for key in self._keys.pop(match_id)]
            if not self._move(operation, keys):
                finished.append((operation.index, bytes(len(keys))))
        return finished
