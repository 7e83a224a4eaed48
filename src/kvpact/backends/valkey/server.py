"""Connecting to one Valkey server, and deciding whether it is safe to use. Everything blocks."""

import os
import re
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

from valkey import Connection, exceptions

from kvpact.backends.valkey.library import FUNCTION, LIBRARY
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.topology import Topology
from kvpact.backends.valkey.upgrade import replace_earlier_libraries
from kvpact.wire.address import split_address

PASSWORD_VARIABLE = "KVPACT_VALKEY_PASSWORD"
OLDEST_VERSION = (7, 2)
TIMEOUT_S = 2.0
WITNESSES = 2
WITNESS_TIMEOUT_S = 0.1  # so that one which is down does not make this server seem down
REFUSED = "REFUSED "


class ServerError(ConnectionError):
    """Safe to show. `final` means that only a change of setup can help."""

    def __init__(self, cause: str, final: bool = False) -> None:
        super().__init__(cause)
        self.final = final


def error_from_reply(text: str) -> ServerError:
    text = re.sub(r" script: kvpact_.*", "", text)
    _, refused, reason = text.partition(REFUSED)
    if refused:
        return ServerError(f"unsafe for kvpact: {reason}", final=True)
    return ServerError(f"Valkey answered: {text[:200]}", final="ACL failure" in text)


@dataclass(frozen=True)
class Setup:
    topology: Topology
    process: str  # differs between servers, and after a restart
    advice: str
    replaced_s: float | None  # when the cluster last saw another process in this one's place


class _Connection(Connection):
    """Exposes its socket, and tells when it is no longer looking for the server's address."""

    sock: socket.socket
    on_last_address: Callable[[], None]

    def _connect(self) -> socket.socket:
        found = socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM)
        *others, last = [(str(address[0]), self.port) for *_, address in found]
        for address in others:
            with suppress(OSError):
                return self._open(address)
        self.on_last_address()
        return self._open(last)

    def _open(self, address: tuple[str, int]) -> socket.socket:
        self.sock = socket.create_connection(address, self.socket_timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.sock


class Server:
    """One authenticated connection. Every method raises ServerError."""

    def __init__(
        self,
        location: ValkeyLocation,
        address: str,
        timeout_s: float = TIMEOUT_S,
        on_last_address: Callable[[], None] = lambda: None,
    ) -> None:
        self.address = address
        self.location = location
        self._password = location.password or os.environ.get(PASSWORD_VARIABLE, "")
        host, port = split_address(address)
        self._connection: Any = _Connection(  # type: ignore[no-untyped-call]
            host=host,
            port=port,
            username=location.user or None,
            password=self._password or None,
            socket_timeout=timeout_s,
            lib_name=None,
            lib_version=None,
        )
        self._connection.on_last_address = on_last_address
        with self._explained():
            self._connection.connect()  # type: ignore[no-untyped-call]

    def __enter__(self) -> "Server":
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.disconnect()

    @property
    def sock(self) -> socket.socket:
        sock: socket.socket = self._connection.sock
        return sock

    def ask(self, *words: bytes | str | int) -> Any:
        return self.ask_all([words])[0]

    def ask_all(self, commands: list[tuple[bytes | str | int, ...]]) -> list[Any]:
        connection = self._connection
        with self._explained():
            connection.send_packed_command(connection.pack_commands(commands))
            return [connection.read_response() for _ in commands]

    def info(self, *sections: str) -> dict[str, str]:
        lines = self.ask("INFO", *sections).decode(errors="replace").splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def topology(self) -> Topology:
        if self.info("cluster").get("cluster_enabled") == "1":
            return Topology.of_cluster(self.ask("CLUSTER", "NODES").decode(), self.address)
        if self.location.seeds != (self.address,):
            raise ServerError(
                "it is not in a cluster; give one server's address, or those of one cluster's",
                final=True,
            )
        return Topology.of_one(self.address)

    def prepare(self) -> Setup:
        """Check the setup and load the library, which repeats at each call what can change."""
        version = self.info("server").get("redis_version", "0")
        if tuple(int(part) for part in version.split(".")[:2] if part.isdigit()) < OLDEST_VERSION:
            raise ServerError("it is too old; use Valkey 7.2 or later", final=True)
        topology = self.topology()
        self.load_library()
        self.call("check")
        process = self.process()
        return Setup(
            topology, process, self._eviction_advice(), self._ask_witnesses(topology, process)
        )

    def process(self) -> str:
        return self.info("server")["run_id"]

    def call(self, *arguments: bytes | str | int) -> Any:
        return self.ask("FCALL", FUNCTION, 0, *arguments)

    def load_library(self) -> None:
        """Never with REPLACE, which would end the server's era."""
        if self.ask("FUNCTION", "LIST", "LIBRARYNAME", FUNCTION):
            return
        if not replace_earlier_libraries(self):
            try:
                self.ask("FUNCTION", "LOAD", LIBRARY)
            except ServerError as error:
                if "already exists" not in str(error):  # another executor was quicker
                    raise

    def _ask_witnesses(self, topology: Topology, process: str) -> float | None:
        """Tell the next servers of the cluster who answers here, and hear who did before."""
        others = sorted(set(topology.servers) - {self.address}, key=lambda a: (a < self.address, a))
        times_s = []
        for address in others[:WITNESSES] if topology.clustered else ():
            with suppress(ServerError), Server(self.location, address, WITNESS_TIMEOUT_S) as other:
                other.load_library()
                if (ago_ms := other.call("witness", topology.myself, process)) >= 0:
                    times_s.append(time.monotonic() - ago_ms / 1000)
        return max(times_s, default=None)

    def _eviction_advice(self) -> str:
        memory = self.info("memory")
        if memory.get("maxmemory") != "0" and memory.get("maxmemory_policy", "").endswith("-lru"):
            return ""
        return "may fill up and stay full; set maxmemory, and maxmemory-policy allkeys-lru"

    @contextmanager
    def _explained(self) -> Iterator[None]:
        """The client's own errors may quote a command, so they are never chained."""
        try:
            yield
        except exceptions.AuthenticationError:
            cause = f"wrong or missing password; put it in the URL or in {PASSWORD_VARIABLE}"
            failure = ServerError(cause, final=True)
        except exceptions.NoPermissionError:
            cause = "the user lacks a permission; docs/valkey.md lists those that kvpact needs"
            failure = ServerError(cause, final=True)
        except exceptions.ReadOnlyError:
            cause = "unsafe for kvpact: it is a replica; use servers without replicas"
            failure = ServerError(cause, final=True)
        except exceptions.ResponseError as error:
            failure = error_from_reply(str(error).partition(", with args")[0])
        except exceptions.InvalidResponse:
            failure = ServerError("it does not answer as Valkey does", final=True)
        except exceptions.ValkeyError as error:
            failure = ServerError(str(error))
        else:
            return
        raise failure from None
