"""What the driver needs of a system."""

import time
from abc import ABC, abstractmethod
from collections import deque
from typing import NamedTuple, Protocol
from zlib import crc32

import numpy as np

from ..config import Config
from ..memory import shared_file
from ..schedule import OFFLOAD


class Operation(NamedTuple):
    index: int
    kind: int
    blocks: range
    keys: list[bytes]  # the same on every rank
    slots: range
    start_s: float


class Client(Protocol):
    memory: memoryview  # the rank's pool

    def submit(self, operation: Operation) -> bool:
        """False if the operation is refused."""

    def poll(self, timeout_s: float) -> list[tuple[int, bytes]]:
        """The index of each finished operation, with 0 or 1 for each of its blocks."""

    def close(self) -> None: ...


class System(Protocol):
    """Made from the config, the store's `Processes` and a scratch folder; starts the store."""

    config: Config

    def connect(self, replica: int, rank: int) -> Client:
        """Called in the rank's own process."""

    def evicting(self) -> bool: ...


class BlockingClient(ABC):
    """Works in the rank's own thread, in order, with up to `depth` operations sent ahead."""

    def __init__(self, config: Config, depth: int, staged: bool = False):
        """With `staged`, a slice's spans are copied to and from one view of a second buffer."""
        slots, spans, size = config.slots, config.spans, config.slice_bytes
        self.file, self.memory = shared_file(slots * size, config.huge_pages)
        self._staged = staged and spans > 1
        self.moved = (
            shared_file(slots * size, config.huge_pages)[1] if self._staged else self.memory
        )
        self.views = [self.moved[slot * size : (slot + 1) * size] for slot in range(slots)]
        self._pool = np.ndarray((spans, slots, size // spans), "u1", self.memory).swapaxes(0, 1)
        self._buffer = np.ndarray(self._pool.shape, "u1", self.moved)
        self._depth = depth
        self._queued: deque[Operation] = deque()
        self._sent: deque[Operation] = deque()

    @abstractmethod
    def send(self, operation: Operation) -> None: ...

    @abstractmethod
    def receive(self, operation: Operation) -> bytes: ...

    def submit(self, operation: Operation) -> bool:
        self._queued.append(operation)
        return True

    def poll(self, timeout_s: float) -> list[tuple[int, bytes]]:
        while self._queued and len(self._sent) < self._depth:
            self._sent.append(operation := self._queued.popleft())
            if self._staged and operation.kind == OFFLOAD:
                _copy(operation.slots, self._pool, self._buffer)
            self.send(operation)
        if not self._sent:
            time.sleep(timeout_s)
            return []
        operation = self._sent.popleft()
        ok = self.receive(operation)
        if self._staged and operation.kind != OFFLOAD:
            _copy(operation.slots, self._buffer, self._pool)
        return [(operation.index, ok)]

    def close(self) -> None:
        self.views.clear()


def _copy(slots: range, source: np.ndarray, target: np.ndarray) -> None:
    target[slots.start : slots.stop] = source[slots.start : slots.stop]


def group(config: Config, keys: list[bytes], rank: int, servers: int) -> dict[int, list[int]]:
    """The positions of an operation's keys, by the server that holds them."""
    length = 1 if config.grouping == "key" else config.blocks
    suffix = b"" if config.grouping == "chain" else b"@%d" % rank
    groups: dict[int, list[int]] = {}
    for start in range(0, len(keys), length):
        server = crc32(keys[start] + suffix) % servers
        groups.setdefault(server, []).extend(range(start, start + length))
    return groups
