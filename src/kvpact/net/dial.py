"""The caller's side of a new link: look the name up, connect, and exchange proofs."""

import errno
import os
import socket
from array import array
from collections.abc import Callable
from functools import partial
from select import EPOLLOUT

from msgspec import msgpack

from kvpact.net import proofs
from kvpact.net.address import numeric_address, resend_sooner, split_address, tune
from kvpact.net.connection import Connection
from kvpact.net.endpoint import Endpoint
from kvpact.net.links import OWN_SHORTAGE, Opened, Refusal
from kvpact.net.names import Answer, Target
from kvpact.net.proofs import Challenge, Hello, Proof
from kvpact.net.same_user import refuse_other_users
from kvpact.protocol import messages as store_messages
from kvpact.protocol.version import PROTOCOL_VERSION

NEXT_ADDRESS_S = 0.1  # the least that RFC 8305 advises
MAX_REASON_CHARACTERS = 1000
# Of descriptors, memory and ports.
_SHORTAGES = {errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM, errno.EADDRNOTAVAIL}


class Dial:
    """One attempt to reach an address. If a name has several, they are tried in order, each while
    the earlier ones are still connecting, and the first to connect is used."""

    def __init__(
        self,
        network: Endpoint,
        address: str,
        purpose: str,
        greeting: bytes,
        opened: Opened,
        failed: Callable[[Refusal], None],
    ) -> None:
        self._network = network
        self._host, self._port = split_address(address)
        nonce = proofs.new_nonce()
        self._hello = Hello(PROTOCOL_VERSION, purpose, nonce, address)
        self._challenge: Challenge | None = None
        self._stranger: Refusal | None = None  # why the empty secret would not do
        self._greeting = greeting
        self._opened = opened
        self._failed = failed
        self._over = False
        self._untried: list[Target] = []
        self._connecting: list[socket.socket] = []
        self._connect_s: float | None = None  # when the latest address was tried
        self._heard_s = 0.0
        self._connection: Connection | None = None
        network.names.look_up(self._host, self._on_answer)

    @property
    def started_s(self) -> float:
        return self._network.loop.now if self._connect_s is None else self._connect_s

    @property
    def heard_s(self) -> float:
        return max(self.started_s, self._heard_s)

    @property
    def is_challenged(self) -> bool:
        return self._challenge is not None

    def abandon(self) -> None:
        self._over = True
        self._network.names.withdraw(self._host, self._on_answer)
        self._stop_connecting()
        if self._connection:
            self._connection.close("abandoned")

    def _on_answer(self, answer: Answer) -> None:
        if isinstance(answer, str):
            self.on_close(answer)
        elif not self._over:
            self._untried = answer[::-1]
            self._try_next("the name has no address")

    def _try_next(self, cause: str) -> None:
        """`cause` says why the last address did not do."""
        loop = self._network.loop
        while self._untried:
            family, target = self._untried.pop()
            try:
                sock = _start_connecting(family, target, self._port, self._hello.purpose)
            except OSError as error:
                lacks_ipv6 = (family, error.errno) == (socket.AF_INET6, errno.EADDRNOTAVAIL)
                is_own = error.errno in _SHORTAGES and not lacks_ipv6
                cause = OWN_SHORTAGE * is_own + str(error.strerror).lower()
                continue
            self._connect_s = loop.now
            self._connecting.append(sock)
            loop.watch(sock.fileno(), EPOLLOUT, partial(self._on_connected, sock))
            if self._untried:
                loop.call_later(NEXT_ADDRESS_S, partial(self._on_silence, len(self._untried)))
            return
        if not self._connecting:
            self.on_close(cause)

    def _on_silence(self, untried: int) -> None:
        if len(self._untried) == untried:
            self._try_next("no answer")

    def _on_connected(self, sock: socket.socket, _: int) -> None:
        if sock not in self._connecting:  # another won in the same turn of the loop
            return
        network = self._network
        self._connecting.remove(sock)
        network.loop.forget(sock.fileno())
        try:
            self._hello.reached = numeric_address(sock.getpeername())
        except OSError as error:
            code = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) or error.errno or 0
            sock.close()
            self._try_next(os.strerror(code).lower())
            return
        self._stop_connecting()
        self._heard_s = network.loop.now
        self._connection = Connection(
            network.loop, network.pump, sock, self, proofs.MAX_HANDSHAKE_BYTES
        )
        # A dead rank's kernel would go on sending its writes, to which no verdict can follow.
        self._connection.end_by_reset(self._hello.purpose == store_messages.PURPOSE)
        self._connection.send(msgpack.encode(self._hello))

    def _stop_connecting(self) -> None:
        self._untried = []
        while self._connecting:
            with self._connecting.pop() as sock:
                self._network.loop.forget(sock.fileno())

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        connection, step = self._connection, proofs.decode_step(message)
        secrets, hello, challenge = self._network.secrets, self._hello, self._challenge
        assert connection
        if isinstance(step, Refusal):
            reason = step.reason.removeprefix(OWN_SHORTAGE)  # which is not ours
            self._fail(Refusal(_printable(reason), step.final))
        elif isinstance(step, Challenge) and challenge is None:
            self._challenge, self._heard_s = step, self._network.loop.now
            if b"" in secrets:  # asked now, since a listener may close as soon as it has answered
                self._stranger = refuse_other_users(connection.sock)
            proof = proofs.prove(secrets, "caller", hello, step, self._greeting)
            connection.send(msgpack.encode(proof))
        elif (
            not isinstance(step, Proof)
            or challenge is None
            or (secret := proofs.proven_secret(secrets, "listener", hello, challenge, step)) is None
        ):
            self._fail(Refusal("wrong secret: the other side could not prove it"))
        elif not secret and self._stranger:
            self._fail(self._stranger)
        else:
            if secret:
                proofs.authenticate(connection, "caller", secret, hello, challenge)
            self._opened(connection, step.greeting)

    def on_close(self, cause: str) -> None:
        self._fail(Refusal(cause, final=False))

    def _fail(self, refusal: Refusal) -> None:
        if not self._over:
            self.abandon()
            self._failed(refusal)


def _start_connecting(
    family: socket.AddressFamily, target: tuple[object, ...], port: int, purpose: str
) -> socket.socket:
    sock = socket.socket(family)
    tune(sock)
    if purpose == store_messages.PURPOSE:
        resend_sooner(sock)
    code = sock.connect_ex((target[0], port, *target[2:]))
    if code not in (0, errno.EINPROGRESS):
        sock.close()
        raise OSError(code, os.strerror(code))
    return sock


def _printable(text: str) -> str:
    """A stranger's words, fit for one line of a log."""
    return "".join(c if c.isprintable() else "?" for c in text[:MAX_REASON_CHARACTERS])
