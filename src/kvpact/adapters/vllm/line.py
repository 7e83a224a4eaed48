"""A line between the scheduler and each worker, for what should not wait for the engine's steps.

It carries pickles, so nobody else may speak on it. ZeroMQ's CURVE handshake admits only a peer that
knows the worker's public key, and that key reaches the scheduler alone, in the worker's greeting.
"""

import math
import pickle
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import zmq
from vllm.utils.network_utils import get_tcp_uri

from kvpact.adapters.vllm.messages import Doubt, Match, Outcome, WorkerGreeting

# Plain numbers, since arithmetic on ZeroMQ's enums costs more than a message does.
_EVENTS, _READABLE = int(zmq.EVENTS), int(zmq.POLLIN)


class WorkerEnd:
    def __init__(self, host: str) -> None:
        self.key, secret = zmq.curve_keypair()
        self.socket = _new_socket()
        self.socket.ipv6 = ":" in host
        self.socket.curve_secretkey, self.socket.curve_server = secret, True
        self.socket.bind(get_tcp_uri(host, 0))
        self.address: str = self.socket.last_endpoint.decode()

    def send(self, message: Outcome | Doubt) -> None:
        with suppress(zmq.Again):  # the scheduler has gone, and this worker is about to
            self.socket.send_pyobj(message, zmq.NOBLOCK)

    def receive(self) -> Iterator[Match]:
        return _received(self.socket)

    def close(self) -> None:
        self.socket.close()


class SchedulerEnd:
    def __init__(self) -> None:
        self._sockets: list[Any] = []
        self._poller = zmq.Poller()

    def connect(self, worker: WorkerGreeting) -> None:
        socket = _new_socket()
        socket.ipv6 = "[" in worker.address
        socket.curve_publickey, socket.curve_secretkey = zmq.curve_keypair()
        socket.curve_serverkey = worker.key
        socket.connect(worker.address)
        self._sockets.append(socket)
        self._poller.register(socket, _READABLE)

    def send(self, match: Match) -> None:
        data = pickle.dumps(match)
        for socket in self._sockets:
            socket.send(data)

    def receive(self, timeout_s: float = 0) -> Iterator[Outcome | Doubt]:
        """What has come, after waiting up to `timeout_s` for the first."""
        if timeout_s:
            self._poller.poll(math.ceil(timeout_s * 1000))
        for socket in self._sockets:
            yield from _received(socket)

    def close(self) -> None:
        while self._sockets:
            self._sockets.pop().close()
        self._poller = zmq.Poller()


def _new_socket() -> Any:
    socket = zmq.Context.instance().socket(zmq.DEALER)
    socket.linger = 0
    socket.hwm = 0  # a send never waits; the scheduler's limits on open operations bound the queue
    return socket


def _received(socket: Any) -> Iterator[Any]:
    while socket.getsockopt(_EVENTS) & _READABLE:
        yield pickle.loads(socket.recv())
