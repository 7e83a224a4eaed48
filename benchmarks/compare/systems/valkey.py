"""Valkey servers with chains, or single slices, hashed over them, and two clients.

Both send an MSET or MGET to every server before they read any reply. The direct client speaks
RESP itself and reads into the pool, which spares the copies that redis-py makes.

Valkey's LRU clock ticks once a second, so a store that turns over as quickly as this one evicts
almost at random. With `volatile-ttl` and one long expiry for all keys it evicts the oldest.
"""

import copy
import os
import socket
from abc import abstractmethod
from collections import deque
from pathlib import Path

from kvpact.harness.cluster.valkey import server_stats

from ..config import Config
from ..isolation import VALKEY_SERVER
from ..processes import HOST, Processes, free_ports, wait_listening
from ..schedule import OFFLOAD
from .base import BlockingClient, Operation, group

MAX_BUFFERS_A_CALL = os.sysconf("SC_IOV_MAX")
READ_BUFFER_BYTES = 64 << 10
EXPIRY = (b"EX", b"3600")

Address = tuple[str, int]


class Valkey:
    def __init__(self, config: Config, stores: Processes, scratch: Path):
        self.config = config
        self._ports = free_ports(config.stores)
        pages = "thp:always" if config.huge_pages else "thp:default"
        environment = os.environ | {"MALLOC_CONF": pages, "JE_MALLOC_CONF": pages}
        for port in self._ports:
            settings = {
                "bind": HOST,
                "port": port,
                "dir": scratch,
                "logfile": f"valkey-{port}.log",
                "save": "",
                "maxmemory": config.capacity // config.stores,
                "maxmemory-policy": config.policy,
                "io-threads": config.threads or 1,
                "disable-thp": "no",
            }
            words = [word for name, value in settings.items() for word in (f"--{name}", value)]
            server = stores.spawn(VALKEY_SERVER, *words, env=environment)
            wait_listening(server, port)

    def connect(self, replica: int, rank: int) -> "ValkeyClient":
        client = DirectClient if self.config.client == "direct" else RedisPyClient
        return client(self.config, [(HOST, port) for port in self._ports], rank)

    def evicting(self) -> bool:
        return all(server_stats(f"{HOST}:{port}", 60).evicted for port in self._ports)


class ValkeyClient(BlockingClient):
    def __init__(self, config: Config, addresses: list[Address], rank: int):
        staged = config.staged or config.client == "redis-py"
        super().__init__(config, config.depth, staged)
        self._config, self._rank, self._addresses = config, rank, addresses
        self._pieces = [[view] for view in self.views]  # by slot
        if config.spans > 1 and not staged:
            size, step = config.slice_bytes // config.spans, len(self.memory) // config.spans
            self._pieces = [
                [self.memory[at : at + size] for at in range(slot * size, len(self.memory), step)]
                for slot in range(config.slots)
            ]
        self._links = [self.open(address) for address in addresses]
        self._expiring = config.policy == "volatile-ttl"
        self._suffix = b"@%d" % rank
        self._slice_head = b"\r\n$%d\r\n" % config.slice_bytes
        self._placed: deque[dict[int, list[int]]] = deque()  # positions by server

    def with_own_links(self) -> "ValkeyClient":
        """For another thread, on the same pool."""
        twin = copy.copy(self)
        twin._links, twin._placed = list(map(self.open, self._addresses)), deque()
        return twin

    @abstractmethod
    def open(self, address: Address): ...

    @abstractmethod
    def command(self, link, words: list) -> None:
        """A word is bytes, or the list of a slice's pieces."""

    @abstractmethod
    def read_stored(self, link) -> bool: ...

    @abstractmethod
    def read_into(self, link, slices: list[list[memoryview]]) -> list[bool]: ...

    def send(self, operation: Operation) -> None:
        keys, slots, suffix = operation.keys, operation.slots, self._suffix
        self._placed.append(groups := group(self._config, keys, self._rank, len(self._links)))
        for server, positions in groups.items():
            if operation.kind == OFFLOAD:
                pairs = [x for p in positions for x in (keys[p] + suffix, self._pieces[slots[p]])]
                self.command(self._links[server], self._set(pairs))
            else:
                self.command(self._links[server], [b"MGET", *[keys[p] + suffix for p in positions]])

    def _set(self, pairs: list) -> list:
        if self._expiring:
            return [b"MSETEX", b"%d" % (len(pairs) // 2), *pairs, *EXPIRY]
        return [b"MSET", *pairs]

    def receive(self, operation: Operation) -> bytes:
        ok = bytearray(len(operation.keys))
        for server, positions in self._placed.popleft().items():
            link = self._links[server]
            if operation.kind == OFFLOAD:
                answers = [self.read_stored(link)] * len(positions)
            else:
                answers = self.read_into(
                    link, [self._pieces[operation.slots[p]] for p in positions]
                )
            for position, answer in zip(positions, answers, strict=True):
                ok[position] = answer
        return bytes(ok)


class DirectClient(ValkeyClient):
    def open(self, address: Address):
        connection = socket.create_connection(address)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection, open(connection.fileno(), "rb", READ_BUFFER_BYTES, closefd=False)

    def command(self, link, words: list) -> None:
        buffers = [b"*%d" % len(words)]
        for word in words:
            if type(word) is list:
                buffers.append(self._slice_head)
                buffers += word
            else:
                buffers.append(b"\r\n$%d\r\n%b" % (len(word), word))
        buffers.append(b"\r\n")
        for first in range(0, len(buffers), MAX_BUFFERS_A_CALL):
            link[0].sendmsg(buffers[first : first + MAX_BUFFERS_A_CALL])  # blocks until all is sent

    def holds(self, keys: list[bytes]) -> list[bool]:
        groups, held = group(self._config, keys, self._rank, len(self._links)), [False] * len(keys)
        for server, positions in groups.items():
            questions = (b"EXISTS %b%b\r\n" % (keys[p], self._suffix) for p in positions)
            self._links[server][0].sendall(b"".join(questions))
        for server, positions in groups.items():
            for position in positions:
                held[position] = self._links[server][1].readline() == b":1\r\n"
        return held

    def read_stored(self, link) -> bool:
        return link[1].readline() in (b"+OK\r\n", b":1\r\n")

    def read_into(self, link, slices: list[list[memoryview]]) -> list[bool]:
        reader, hits = link[1], []
        if (header := reader.readline()) != b"*%d\r\n" % len(slices):
            raise RuntimeError(f"Valkey answered MGET with {header!r}")
        for pieces in slices:
            hits.append(reader.readline() != b"$-1\r\n")
            if hits[-1]:
                deque(map(reader.readinto, pieces), 0)
                reader.read(2)
        return hits


class RedisPyClient(ValkeyClient):
    def open(self, address: Address):
        host, port = address
        import redis  # which only setup.sh installs

        self._full = redis.OutOfMemoryError
        return redis.Connection(host=host, port=port, socket_read_size=1 << 20, socket_timeout=None)

    def command(self, link, words: list) -> None:
        link.send_command(*[w[0] if type(w) is list else w for w in words], check_health=False)

    def read_stored(self, link) -> bool:
        try:
            return link.read_response() in (b"OK", 1)
        except self._full:
            return False

    def read_into(self, link, slices: list[list[memoryview]]) -> list[bool]:
        values = link.read_response()
        for (view,), value in zip(slices, values, strict=True):
            if value is not None:
                view[:] = value
        return [value is not None for value in values]
