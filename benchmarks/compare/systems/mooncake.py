"""Mooncake Store over TCP: a master, processes that lend memory, and clients that lend none."""

import os
import queue
import re
import signal
import urllib.request
from multiprocessing import Queue
from pathlib import Path

import mooncake
import numpy as np

from ..config import Config
from ..processes import HOST, START_TIMEOUT_S, Processes, free_ports, wait_listening
from ..schedule import OFFLOAD
from .base import BlockingClient, Operation, group

MASTER_FLAGS = {
    "default_kv_lease_ttl": 300,  # ms; leased keys cannot be evicted, and the store turns over fast
    "eviction_high_watermark_ratio": 0.8,
    "eviction_ratio": 0.1,
    "rpc_thread_num": 4,
    "minloglevel": 2,
}
ENVIRONMENT = {  # the caller's own values win
    "MC_TCP_SLICE_SIZE": str(2 << 20),
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_STORE_MEMCPY": "0",  # no shortcut within the machine
    "MC_LOG_LEVEL": "ERROR",
    "GLOG_minloglevel": "2",
}
LOCAL_BUFFER_BYTES = 16 << 20


def start_master(stores: Processes, **other_flags: object) -> list[int]:
    """Returns its port, and that of its metrics."""
    os.environ.update(ENVIRONMENT | os.environ)
    ports = free_ports(2)
    flags = MASTER_FLAGS | other_flags | {"rpc_port": ports[0], "metrics_port": ports[1]}
    program = Path(mooncake.__file__).with_name("mooncake_master")
    master = stores.spawn(program, *(f"--{name}={value}" for name, value in flags.items()))
    wait_listening(master, ports[0])
    return ports


def join(host: str, master: str, segment_bytes: int):
    from mooncake.store import MooncakeDistributedStore  # starts threads: only after the fork

    store = MooncakeDistributedStore()
    if store.setup(host, "P2PHANDSHAKE", segment_bytes, LOCAL_BUFFER_BYTES, "tcp", "", master):
        raise RuntimeError("cannot join the Mooncake store")
    return store


class Mooncake:
    def __init__(self, config: Config, stores: Processes, scratch: Path):
        self.config = config
        self._port, self._metrics_port = start_master(stores)
        mounted = Queue()
        for _ in range(config.stores):
            stores.fork(self._lend, mounted)
        try:
            self._segments = [mounted.get(timeout=START_TIMEOUT_S) for _ in range(config.stores)]
        except queue.Empty:
            raise RuntimeError("a Mooncake store did not start") from None

    def connect(self, replica: int, rank: int) -> "MooncakeClient":
        return MooncakeClient(self.config, self._join(segment_bytes=0), rank, self._segments)

    def evicting(self) -> bool:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{HOST}:{self._metrics_port}/metrics") as metrics:
            return bool(re.search(rb"^master_evicted_key_count [1-9]", metrics.read(), re.M))

    def _lend(self, mounted) -> None:
        with_memory = self._join(self.config.capacity // self.config.stores)
        mounted.put(with_memory.get_hostname())
        signal.pause()
        with_memory.close()

    def _join(self, segment_bytes: int):
        return join(HOST, f"{HOST}:{self._port}", segment_bytes)


class MooncakeClient(BlockingClient):
    def __init__(self, config: Config, store, rank: int, segments: list[str]):
        from mooncake.store import ReplicateConfig

        super().__init__(config, depth=1, staged=True)  # its calls block
        self._config, self._segments, self._placement = config, segments, ReplicateConfig()
        self._store, self._rank, self._size = store, rank, config.slice_bytes
        self._addresses = [np.asarray(view).ctypes.data for view in self.views]
        if store.register_buffer(self._addresses[0], len(self.moved)):
            raise RuntimeError("cannot register the pool with Mooncake")

    def send(self, operation: Operation) -> None:
        """One call, in `receive`, does it all."""

    def _own(self, keys: list[bytes]) -> list[str]:
        return [f"{key.decode()}@{self._rank}" for key in keys]

    def holds(self, keys: list[bytes]) -> list[bool]:
        return [answer == 1 for answer in self._store.batch_is_exist(self._own(keys))]

    def receive(self, operation: Operation) -> bytes:
        keys = self._own(operation.keys)
        addresses = self._addresses[operation.slots.start : operation.slots.stop]
        sizes = [self._size] * len(keys)
        if operation.kind == OFFLOAD:
            if self._config.grouping != "key":  # which the master does by itself
                (server,) = group(self._config, operation.keys, self._rank, len(self._segments))
                self._placement.preferred_segments = [self._segments[server]]
            codes = self._store.batch_put_from(keys, addresses, sizes, self._placement)
            return bytes(code == 0 for code in codes)
        return bytes(n == self._size for n in self._store.batch_get_into(keys, addresses, sizes))

    def close(self) -> None:
        self._store.close()
