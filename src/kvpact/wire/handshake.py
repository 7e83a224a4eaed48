"""How every link starts: a version check, then each side proves the secret by challenge.

The secret is never sent. The caller proves it first, so a stranger who connects learns nothing
to guess against. With no secret the key is empty. The link is authenticated, not encrypted.
"""

import errno
import hmac
import logging
import os
import socket
from array import array
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from select import EPOLLIN
from typing import Any

from msgspec import Struct, msgpack

from kvpact.linux import descriptor_limit as descriptor_limit
from kvpact.wire.address import split_address, tune
from kvpact.wire.connection import Connection, ProtocolError
from kvpact.wire.links import Refusal as Refusal
from kvpact.wire.loop import Loop
from kvpact.wire.pump import Pump

PROTOCOL_VERSION = 1
NONCE_BYTES = 16
MAX_HANDSHAKE_BYTES = 16 << 10
MAX_UNPROVEN = 4096
PROOF_TIMEOUT_S = 5.0
ACCEPTS_A_TURN = 64
MAX_REASON_CHARACTERS = 1000
COMPLAINT_GAP_S = 60.0

log = logging.getLogger(__name__)


class _Step(Struct, array_like=True, tag=True):
    pass


class Hello(_Step):
    version: int
    purpose: str
    nonce: bytes


class Challenge(_Step):
    nonce: bytes


class Proof(_Step):
    mac: bytes
    greeting: bytes


_decode = msgpack.Decoder(Hello | Challenge | Proof | Refusal).decode


@dataclass
class Network:
    """What all of a process's links share."""

    loop: Loop
    pump: Pump
    secret: bytes

    def prove(self, role: bytes, nonces: bytes, greeting: bytes) -> Proof:
        return Proof(hmac.digest(self.secret, role + nonces + greeting, "sha256"), greeting)

    def verify(self, role: bytes, nonces: bytes, proof: Proof) -> bool:
        # Without both nonces, a recorded proof would pass with them moved into its greeting.
        expected = self.prove(role, nonces, proof.greeting).mac
        return len(nonces) == 2 * NONCE_BYTES and hmac.compare_digest(expected, proof.mac)


def _printable(text: str) -> str:
    """A stranger's words, fit for one line of a log."""
    return "".join(c if c.isprintable() else "?" for c in text[:MAX_REASON_CHARACTERS])


class Dial:
    """One attempt to reach an address. The owner times it out with `abandon`."""

    def __init__(
        self,
        network: Network,
        address: str,
        purpose: str,
        greeting: bytes,
        opened: Callable[[Connection, bytes], None],
        failed: Callable[[Refusal], None],
    ) -> None:
        self.started_s = network.loop.now
        self._network = network
        self._hello = Hello(PROTOCOL_VERSION, purpose, os.urandom(NONCE_BYTES))
        self._greeting = greeting
        self._opened = opened
        self._failed = failed
        self._nonces = b""
        self._over = False
        self._connection: Connection | None = None
        self._lookup = network.loop.resolver.submit(
            socket.getaddrinfo, *split_address(address), type=socket.SOCK_STREAM
        )
        self._lookup.add_done_callback(
            lambda lookup: network.loop.call_from_thread(partial(self._connect, lookup))
        )

    def abandon(self) -> None:
        self._over = True
        self._lookup.cancel()
        if self._connection:
            self._connection.close("abandoned")

    def _connect(self, lookup: "Future[list[Any]]") -> None:
        if self._over:
            return
        try:
            family, _, _, _, target = lookup.result()[0]
            sock = socket.socket(family)
        except (OSError, UnicodeError) as error:
            self.on_close(str(error))
            return
        tune(sock)
        code = sock.connect_ex(target)
        if code not in (0, errno.EINPROGRESS):
            sock.close()
            self.on_close(os.strerror(code).lower())
            return
        network = self._network
        self._connection = Connection(network.loop, network.pump, sock, self, MAX_HANDSHAKE_BYTES)
        self._connection.send(msgpack.encode(self._hello))

    def on_frame(self, message: memoryview, sums: "array[int]", slice_bytes: int) -> None:
        connection, step = self._connection, _decode(message)
        assert connection
        if isinstance(step, Challenge) and not self._nonces and len(step.nonce) == NONCE_BYTES:
            self._nonces = self._hello.nonce + step.nonce
            proof = self._network.prove(b"caller", self._nonces, self._greeting)
            connection.send(msgpack.encode(proof))
        elif isinstance(step, Refusal):
            self._fail(Refusal(_printable(step.reason), step.final))
        elif isinstance(step, Proof) and self._network.verify(b"server", self._nonces, step):
            self._opened(connection, step.greeting)
        else:
            self._fail(Refusal("wrong secret: the other side could not prove it"))

    def on_close(self, cause: str) -> None:
        self._fail(Refusal(cause, final=False))

    def _fail(self, refusal: Refusal) -> None:
        if not self._over:
            self.abandon()
            self._failed(refusal)


class Door:
    """Accepts connections, and hands on those that prove the secret.

    `admit` answers the caller's greeting with its own, or with a refusal. `opened` then sets the
    connection's handler.
    """

    def __init__(
        self,
        network: Network,
        listener: socket.socket,
        purpose: str,
        admit: Callable[[bytes], bytes | Refusal],
        opened: Callable[[Connection, bytes], None],
    ) -> None:
        self.network = network
        self.purpose = purpose
        self.admit = admit
        self.opened = opened
        self.unproven: dict[_Visitor, float] = {}
        self._listener = listener
        self._resting = False
        self._max_unproven = min(MAX_UNPROVEN, descriptor_limit() // 4)
        self._complained_s: dict[str, float] = {}
        network.loop.watch(listener.fileno(), EPOLLIN, self._accept)

    def tick(self) -> None:
        loop = self.network.loop
        while self.unproven and loop.now - next(iter(self.unproven.values())) > PROOF_TIMEOUT_S:
            self._drop_oldest()
        if self._resting:
            self._resting = False
            loop.modify(self._listener.fileno(), EPOLLIN)

    def complain(self, cause: str) -> None:
        """Log that a caller was turned away, but not once for each attempt."""
        now = self.network.loop.now
        if now - self._complained_s.get(cause, -COMPLAINT_GAP_S) >= COMPLAINT_GAP_S:
            self._complained_s[cause] = now
            log.warning("turned a caller away: %s", cause)

    def _accept(self, _: int) -> None:
        for _ in range(ACCEPTS_A_TURN):
            try:
                sock, _ = self._listener.accept()
            except BlockingIOError:
                return
            except OSError:  # out of descriptors, most likely
                if self.unproven:
                    self._drop_oldest()
                    continue
                self._resting = True
                self.network.loop.modify(self._listener.fileno(), 0)
                return
            sock.setblocking(False)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10)
            if len(self.unproven) >= self._max_unproven:
                self._drop_oldest()
            self.unproven[_Visitor(self, sock)] = self.network.loop.now

    def _drop_oldest(self) -> None:
        next(iter(self.unproven)).connection.close("no proof in time")


class _Visitor:
    def __init__(self, door: Door, sock: socket.socket) -> None:
        self._door = door
        self._nonces = b""
        network = door.network
        self.connection = Connection(network.loop, network.pump, sock, self, MAX_HANDSHAKE_BYTES)

    def on_frame(self, message: memoryview, sums: "array[int]", slice_bytes: int) -> None:
        step = _decode(message)
        reply: _Step | Refusal
        if isinstance(step, Hello) and not self._nonces:
            reply = self._on_hello(step)
        elif isinstance(step, Proof) and self._nonces:
            reply = self._on_proof(step)
        else:
            raise ProtocolError("handshake out of order")
        self.connection.send(msgpack.encode(reply))
        if isinstance(reply, Refusal):
            self.connection.flush()
            self.connection.close(reply.reason, reset=False)
        elif isinstance(step, Proof):
            del self._door.unproven[self]
            self._door.opened(self.connection, step.greeting)

    def on_close(self, cause: str) -> None:
        self._door.unproven.pop(self, None)

    def _on_hello(self, hello: Hello) -> Challenge | Refusal:
        if hello.version != PROTOCOL_VERSION:
            self._door.complain("wrong protocol version")
            return Refusal(
                f"wrong protocol version: it speaks {PROTOCOL_VERSION}, and you {hello.version}"
            )
        if hello.purpose != self._door.purpose:
            return Refusal(f"wrong address: a kvpact {self._door.purpose} listens there")
        if len(hello.nonce) != NONCE_BYTES:
            raise ProtocolError("bad nonce")
        challenge = Challenge(os.urandom(NONCE_BYTES))
        self._nonces = hello.nonce + challenge.nonce
        return challenge

    def _on_proof(self, proof: Proof) -> Proof | Refusal:
        door = self._door
        if not door.network.verify(b"caller", self._nonces, proof):
            door.complain("wrong secret")
            return Refusal("wrong secret: set the same KVPACT_SECRET on every node and rank")
        answer = door.admit(proof.greeting)
        if isinstance(answer, Refusal):
            return answer
        return door.network.prove(b"server", self._nonces, answer)
