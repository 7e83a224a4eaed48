"""A connection to one Valkey server. Everything blocks."""

import os
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

from valkey import Connection, exceptions

from kvpact.backends.valkey import tls
from kvpact.backends.valkey.errors import FULL, ServerError, error_from_reply
from kvpact.backends.valkey.library import FUNCTION, LIBRARY
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.topology import Topology
from kvpact.net.address import split_address
from kvpact.net.exposure import EXPOSED, is_exposed

PASSWORD_VARIABLE = "KVPACT_VALKEY_PASSWORD"
TIMEOUT_S = 2.0
PUT_BACK_S = 60.0
ROOM_BYTES = 64 << 20  # for a library, and what others write in that moment

Command = tuple[bytes | str | int, ...]


class _Connection(Connection):
    """Exposes its socket, and tells when it is no longer looking for the server's address."""

    sock: socket.socket
    on_last_address: Callable[[], None]
    uses_tls: bool
    refusal: ServerError | None = None  # the client would turn it into an error of its own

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
        self.refusal = None
        try:
            if self.uses_tls:
                self.sock = tls.secure(self.sock, self.host)
            elif is_exposed(self.sock):  # before the password is sent
                self.sock.close()
                raise ServerError(EXPOSED, final=True)
        except ServerError as error:
            self.refusal = error
            raise
        return self.sock


class Server:
    """An authenticated connection, within the right cluster. Every method raises ServerError."""

    def __init__(
        self,
        location: ValkeyLocation,
        address: str,
        timeout_s: float = TIMEOUT_S,
        on_last_address: Callable[[], None] = lambda: None,
    ) -> None:
        self.address = address
        self.location = location
        self.dialled_s = time.monotonic()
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
        self._connection.uses_tls = location.uses_tls
        with self._explained():
            self._connection.connect()  # type: ignore[no-untyped-call]
        with ExitStack() as on_failure:
            on_failure.push(self)
            names = location.names_for(address)
            if names and self.topology().addresses.keys().isdisjoint(names):
                raise ServerError("a server of another cluster has its address")
            on_failure.pop_all()

    def __enter__(self) -> "Server":
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.disconnect()

    @property
    def has_password(self) -> bool:
        return bool(self._password)

    @property
    def sock(self) -> socket.socket:
        sock: socket.socket = self._connection.sock
        return sock

    def ask(self, *words: bytes | str | int) -> Any:
        return self.ask_all([words])[0]

    def ask_all(self, commands: list[Command]) -> list[Any]:
        connection = self._connection
        with self._explained():
            connection.send_packed_command(connection.pack_commands(commands))
            replies, errors = [], []
            for _ in commands:  # all are read, so that the connection can go on
                try:
                    replies.append(connection.read_response())
                except exceptions.ResponseError as error:
                    errors.append(error)
            if errors:
                raise errors[0]
            return replies

    def dial(self, address: str, timeout_s: float = TIMEOUT_S) -> "Server":
        """Another connection, to any server of the same store."""
        return Server(self.location, address, timeout_s)

    def load(self, library: bytes) -> None:
        """Unless the server has one of that name."""
        try:
            self._ask_with_room(("FUNCTION", "LOAD", library))
        except ServerError as error:
            if "already exists" not in str(error):
                raise

    def load_mark(self, name: bytes, comment: bytes = b"") -> None:
        """A library that matters only by its name and its text. Valkey saves and replicates it with
        the keys, but never evicts it or moves it away. It wants a function in each."""
        self.load(_mark(name, comment))

    def write_something(self) -> None:
        """With no key, so that any primary takes it."""
        self._ask_with_room(("FUNCTION", "LOAD", "REPLACE", _mark(b"kvpact_written", b"")))

    def has_library(self, name: bytes) -> bool:
        return bool(self.ask("FUNCTION", "LIST", "LIBRARYNAME", name))

    def _ask_with_room(self, command: Command) -> None:
        """Valkey loads no function while over `maxmemory`, and with `noeviction` it stays so. The
        limit is then raised, and put back by the same send."""
        try:
            self.ask(*command)
        except ServerError as error:
            if str(error) != FULL:
                raise
            memory, setting = self.info("memory"), ("CONFIG", "SET", "maxmemory")
            limit, used = int(memory["maxmemory"]), int(memory["used_memory"])
            if not 0 < limit < used + ROOM_BYTES // 2:  # another executor has raised it just now
                raise
            try:
                self.ask_all([(*setting, used + ROOM_BYTES), command, (*setting, limit)])
            except ServerError as again:
                if again.final or "unknown command" in str(again):  # CONFIG is not to be had
                    raise error from None
                self._put_limit_back(used + ROOM_BYTES, limit)
                raise again from None

    def _put_limit_back(self, raised: int, limit: int) -> None:
        """The link may have broken in the middle of the send."""
        until_s = time.monotonic() + PUT_BACK_S
        while time.monotonic() < until_s:
            time.sleep(0.2)
            with suppress(ServerError), self.dial(self.address) as again:
                again.info("memory")  # by when a server that was paused has read the old link
                if int(again.info("memory")["maxmemory"]) == raised:
                    again.ask("CONFIG", "SET", "maxmemory", limit)
                return

    def info(self, *sections: str) -> dict[str, str]:
        lines = self.ask("INFO", *sections).decode(errors="replace").splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def is_clustered(self) -> bool:
        return self.info("cluster").get("cluster_enabled") == "1"

    def topology(self) -> Topology:
        if self.is_clustered():
            nodes = self.ask("CLUSTER", "NODES").decode()
            return Topology.of_cluster(nodes, self.address, by_name=self.location.uses_tls)
        if self.location.seeds != (self.address,):
            raise ServerError(
                "it is not in a cluster; give one server's address, or those of one cluster's",
                final=True,
            )
        return Topology.of_one(self.address)

    def process(self) -> str:
        return self.info("server")["run_id"]

    def call(self, *arguments: bytes | str | int) -> Any:
        return self.ask("FCALL", FUNCTION, 0, *arguments)

    def load_library(self) -> None:
        """Beside those of other releases, since its name is its own."""
        if not self.has_library(FUNCTION):
            self.load(LIBRARY)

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
            failure = ServerError("it is a replica; give an address that leads to its primary")
        except exceptions.OutOfMemoryError:
            failure = ServerError(FULL)
        except exceptions.ResponseError as error:
            failure = error_from_reply(str(error).partition(", with args")[0])
        except exceptions.InvalidResponse:
            failure = ServerError("it does not answer as Valkey does", final=True)
        except exceptions.ValkeyError as error:
            advice = f" ({tls.CLIENT_ADVICE})" if self.location.uses_tls else ""
            failure = self._connection.refusal or ServerError(f"{error}{advice}")
        else:
            return
        raise failure from None


def _mark(name: bytes, comment: bytes) -> bytes:
    function = b"redis.register_function('%b', function() end)" % name
    return b"#!lua name=%b\n%b\n-- %b" % (name, function, comment)
