"""The listener's side of a new link: accept callers, and hand on those that prove a secret."""

import logging
import socket
from array import array
from collections.abc import Sequence
from math import inf
from select import EPOLLIN

from msgspec import msgpack

from kvpact.linux import descriptor_limit
from kvpact.net import proofs
from kvpact.net.address import BACKLOG, is_local, numeric_address, resend_sooner, split_address
from kvpact.net.connection import Connection
from kvpact.net.endpoint import Endpoint
from kvpact.net.links import Admit, Opened, ProtocolError, Refusal
from kvpact.net.proofs import Challenge, Hello, Proof
from kvpact.net.same_user import refuse_other_users
from kvpact.protocol import messages as store_messages
from kvpact.protocol.version import PROTOCOL_VERSION
from kvpact.timing import OVERDUE_S, SWEEP_S

MAX_UNPROVEN = 4096
PROOF_TIMEOUT_S = 5.0
ACCEPTS_A_TURN = 64
SHORT_BACKLOG = 48  # a turn empties it
COMPLAINT_GAP_S = 60.0

log = logging.getLogger(__name__)


class Acceptor:
    def __init__(
        self,
        network: Endpoint,
        listener: socket.socket,
        purpose: str,
        admit: Admit,
        opened: Opened,
        addresses: Sequence[str] = (),
    ) -> None:
        self.network = network
        self.purpose = purpose
        self.admit = admit
        self.opened = opened
        self.unproven: dict[_Caller, float] = {}  # since when, the oldest first
        self._addresses = frozenset(addresses)
        self._listener = listener
        self._resting = False  # no descriptor is free, so the listener is not watched
        self._behind_s = inf  # since when the kernel's queue has not been empty
        self._crowded_s: float | None = None  # when last, while that queue is short
        self._sweep_due = False
        self._max_unproven = min(MAX_UNPROVEN, descriptor_limit() // 4)
        self._complained_s: dict[str, float] = {}
        if purpose == store_messages.PURPOSE:
            resend_sooner(listener)
        network.loop.watch(listener.fileno(), EPOLLIN, self._accept)

    def complain(self, cause: str) -> None:
        """Log that a caller was turned away, but not once for each attempt."""
        now = self.network.loop.now
        if now - self._complained_s.get(cause, -COMPLAINT_GAP_S) >= COMPLAINT_GAP_S:
            self._complained_s[cause] = now
            log.warning("turned a caller away: %s", cause)

    def is_meant(self, hello: Hello, accepted_at: str) -> bool:
        """Whether the caller dialled this listener, and not another that passes its bytes on.

        On the wire a NAT looks just like such a relay, so only the operator can vouch for one.
        """
        if hello.reached == accepted_at or hello.reached in self._addresses:
            return True
        if hello.dialled not in self._addresses:
            return False
        # Our name may also lead to an address of this machine that we do not listen on, as
        # `localhost` leads to ::1, and there anybody may have taken our port.
        host, port = split_address(hello.reached)
        return port != split_address(accepted_at)[1] or not is_local(host)

    def _accept(self, _: int) -> None:
        self._sweep_soon()
        now = self.network.loop.now
        if now - self._behind_s > OVERDUE_S:
            self._shorten_queue(now)
        for accepted in range(ACCEPTS_A_TURN):
            try:
                sock, _ = self._listener.accept()
            except BlockingIOError:
                self._behind_s = inf
                if self._crowded_s is not None and accepted > SHORT_BACKLOG // 2:
                    self._crowded_s = now
                return
            except OSError as error:  # out of descriptors, most likely
                if self.unproven:
                    self._drop_oldest()
                    continue
                self.complain(str(error.strerror).lower())
                self._resting = True
                self.network.loop.modify(self._listener.fileno(), 0)
                return
            sock.setblocking(False)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10)
            if len(self.unproven) >= self._max_unproven:
                self._drop_oldest()
            self.unproven[_Caller(self, sock)] = now
        self._behind_s = min(self._behind_s, now)

    def _shorten_queue(self, now: float) -> None:
        """Callers that wait too long give up and call again, so a long queue would come to hold
        only those that are about to. The kernel keeps the rest of a crowd out at no cost."""
        self._listener.listen(SHORT_BACKLOG)
        self._crowded_s = now

    def _sweep_soon(self) -> None:
        if not self._sweep_due:
            self._sweep_due = True
            self.network.loop.call_later(SWEEP_S / 4, self._sweep)

    def _sweep(self) -> None:
        loop, self._sweep_due = self.network.loop, False
        while self.unproven and loop.now - next(iter(self.unproven.values())) > PROOF_TIMEOUT_S:
            self._drop_oldest()
        if self._resting:
            self._resting = False
            loop.modify(self._listener.fileno(), EPOLLIN)
        if self._crowded_s is not None and loop.now - self._crowded_s > SWEEP_S:
            self._listener.listen(BACKLOG)
            self._crowded_s = None
        if self.unproven or self._crowded_s is not None:
            self._sweep_soon()

    def _drop_oldest(self) -> None:
        next(iter(self.unproven)).connection.close("no proof in time")


class _Caller:
    """A connection that has proved nothing yet."""

    def __init__(self, acceptor: Acceptor, sock: socket.socket) -> None:
        self._acceptor = acceptor
        self._accepted_at = numeric_address(sock.getsockname())
        self._hello: Hello | None = None
        self._challenge = Challenge(proofs.new_nonce())
        self._secret = b""  # the one that it has proved
        network = acceptor.network
        self.connection = Connection(
            network.loop, network.pump, sock, self, proofs.MAX_HANDSHAKE_BYTES
        )

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        step = proofs.decode_step(message)
        reply: Challenge | Proof | Refusal
        if isinstance(step, Hello) and self._hello is None:
            self._hello = step
            reply = self._on_hello(step)
        elif isinstance(step, Proof) and self._hello is not None:
            reply = self._on_proof(self._hello, step)
        else:
            raise ProtocolError("handshake out of order")
        self.connection.send(msgpack.encode(reply))
        if isinstance(reply, Refusal):
            self.connection.flush()
            self.connection.close(reply.reason, reset=False)
        elif isinstance(step, Proof):
            self._open(self._hello, step.greeting)

    def _open(self, hello: Hello, greeting: bytes) -> None:
        connection = self.connection
        del self._acceptor.unproven[self]
        connection.reached = hello.reached
        if self._secret:
            proofs.authenticate(connection, "listener", self._secret, hello, self._challenge)
        self._acceptor.opened(connection, greeting)

    def on_close(self, cause: str) -> None:
        self._acceptor.unproven.pop(self, None)

    def _on_hello(self, hello: Hello) -> Challenge | Refusal:
        acceptor, version = self._acceptor, PROTOCOL_VERSION
        if hello.version != version:
            acceptor.complain("wrong protocol version")
            return Refusal(f"wrong protocol version: it speaks {version}, and you {hello.version}")
        if hello.purpose != acceptor.purpose:
            return Refusal(f"wrong address: a kvpact {acceptor.purpose} listens there")
        if len(hello.nonce) != proofs.NONCE_BYTES:
            raise ProtocolError("bad nonce")
        return self._challenge

    def _on_proof(self, hello: Hello, proof: Proof) -> Proof | Refusal:
        acceptor, challenge = self._acceptor, self._challenge
        secret = proofs.proven_secret(acceptor.network.secrets, "caller", hello, challenge, proof)
        if secret is None:
            acceptor.complain("wrong secret")
            return Refusal("wrong secret: set the same KVPACT_SECRET on every node and rank")
        if not secret and (refusal := refuse_other_users(self.connection.sock)):
            if refusal.final:
                acceptor.complain(refusal.reason)
            return refusal
        # With no secret a relay is our own user's, and could have dialled by itself.
        if secret and not self._is_meant(hello):
            acceptor.complain("it dialled another address; if that is ours, set KVPACT_ALIASES")
            return Refusal(
                f"wrong address: {hello.reached} led to a {acceptor.purpose} at "
                f"{self._accepted_at}. If that is your own NAT or proxy, start the "
                f"{acceptor.purpose} with KVPACT_ALIASES={hello.reached}"
            )
        answer = acceptor.admit(proof.greeting)
        if isinstance(answer, Refusal):
            return answer
        self._secret = secret
        return proofs.prove([secret], "listener", hello, challenge, answer)

    def _is_meant(self, hello: Hello) -> bool:
        try:
            return self._acceptor.is_meant(hello, self._accepted_at)
        except ValueError:
            raise ProtocolError("a hello with no address") from None
