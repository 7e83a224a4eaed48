"""A line between the scheduler and each worker, for what should not wait for the engine's steps.

ZeroMQ's CURVE handshake admits only a peer that knows the worker's public key, and that key reaches
the scheduler alone, in the worker's greeting.

ZeroMQ connects again after a reset, but loses what was on its way. So messages are numbered, and
kept until the other end has confirmed them. The scheduler checks from time to time, and then each
end repeats what the other lacks. Every message arrives once, and in order.
"""

import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, Generic, TypeVar

import msgspec
import zmq
from vllm.utils.network_utils import get_tcp_uri

from kvpact.adapters.vllm.messages import Call, Doubt, Outcome, WorkerGreeting

CHECK_S = 0.1  # between checks, while the scheduler waits for something
QUEUED_FRAMES = 1 << 14  # more are dropped, and repeated after the next check
SILENCE_MS = 5000  # a connection that answers no heartbeat for so long is made again

# Plain numbers, since arithmetic on ZeroMQ's enums costs more than a message does.
_EVENTS, _READABLE = int(zmq.EVENTS), int(zmq.POLLIN)

Incoming = TypeVar("Incoming")


class _Frame(msgspec.Struct, Generic[Incoming], array_like=True):
    received: int  # how many messages its sender has
    number: int = 0
    message: Incoming | None = None  # None in a check, and in the answer to one


class _Link(Generic[Incoming]):
    def __init__(self, incoming: Any) -> None:
        self.socket = zmq.Context.instance().socket(zmq.DEALER)
        self.socket.linger = 0
        self.socket.hwm = QUEUED_FRAMES
        self.socket.heartbeat_ivl, self.socket.heartbeat_timeout = SILENCE_MS // 5, SILENCE_MS
        self._decoder = msgspec.msgpack.Decoder(_Frame[incoming])
        self._sent = self._received = 0
        # The scheduler's limits on open operations bound these.
        self._unconfirmed: deque[tuple[int, bytes]] = deque()

    def send(self, message: object) -> None:
        self._sent += 1
        data = msgspec.msgpack.encode(_Frame(self._received, self._sent, message))
        self._unconfirmed.append((self._sent, data))
        self._write(data)

    def check(self) -> None:
        self._write(msgspec.msgpack.encode(_Frame[None](self._received)))

    def receive(self) -> tuple[list[Incoming], bool]:
        """The new messages, and whether a check came too."""
        messages, checked = [], False
        while self.socket.getsockopt(_EVENTS) & _READABLE:
            frame = self._decoder.decode(self.socket.recv())
            while self._unconfirmed and self._unconfirmed[0][0] <= frame.received:
                self._unconfirmed.popleft()
            if frame.message is None:
                checked = True
            elif frame.number == self._received + 1:
                self._received += 1
                messages.append(frame.message)
        if checked:
            for _, data in self._unconfirmed:
                self._write(data)
        return messages, checked

    def _write(self, data: bytes) -> None:
        with suppress(zmq.Again):
            self.socket.send(data, zmq.NOBLOCK)


class WorkerEnd:
    def __init__(self, host: str) -> None:
        self._link = _Link[Call](Call)
        self.key, secret = zmq.curve_keypair()
        self.socket = self._link.socket
        self.socket.ipv6 = ":" in host
        self.socket.curve_secretkey, self.socket.curve_server = secret, True
        self.socket.bind(get_tcp_uri(host, 0))
        self.address: str = self.socket.last_endpoint.decode()

    def send(self, message: Outcome | Doubt) -> None:
        self._link.send(message)

    def receive(self) -> list[Call]:
        calls, checked = self._link.receive()
        if checked:
            self._link.check()
        return calls

    def close(self) -> None:
        self.socket.close()


class SchedulerEnd:
    def __init__(self) -> None:
        self._links: list[_Link[Outcome | Doubt]] = []
        self._check_at = 0.0

    def connect(self, worker: WorkerGreeting) -> None:
        link = _Link[Outcome | Doubt](Outcome | Doubt)
        socket = link.socket
        socket.ipv6 = "[" in worker.address
        socket.curve_publickey, socket.curve_secretkey = zmq.curve_keypair()
        socket.curve_serverkey = worker.key
        socket.connect(worker.address)
        self._links.append(link)

    def send(self, call: Call) -> None:
        for link in self._links:
            link.send(call)

    def receive(self) -> Iterator[Outcome | Doubt]:
        if checking := time.monotonic() >= self._check_at:
            self._check_at = time.monotonic() + CHECK_S
        for link in self._links:
            messages, _ = link.receive()
            if checking:
                link.check()
            yield from messages

    def close(self) -> None:
        while self._links:
            self._links.pop().socket.close()
