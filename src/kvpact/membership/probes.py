"""Tells a silent node whose process is gone from one that may only be cut off or paused, and
from one that is well but lacks etcd's login.

The answer decides when a node that has stopped serving is evicted, and never whether it has
stopped. So a wrong one costs time or blocks, and cannot give a range two owners.
"""

from array import array
from collections.abc import Callable, Collection
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from math import inf

from msgspec import msgpack

from kvpact.membership.client import LOCKED_OUT
from kvpact.membership.timing import CALL_TIMEOUT_S, ROUND_S
from kvpact.wire.links import REFUSED, Link, Refusal
from kvpact.wire.store_messages import MAX_MESSAGE_BYTES, PURPOSE, AskStats, NodeStats
from kvpact.wire.tcp import TcpNetwork


class Finding(Enum):
    NOTHING = auto()
    REFUSED = auto()  # the connection
    LOCKED_OUT = auto()  # of etcd, as the node itself says


Connect = Callable[[str, Callable[[Finding], None]], None]
"""Returns at once. Later, from any thread, it says what it found at the address."""


@dataclass
class _Probe:
    finding: Finding = Finding.NOTHING
    due_s: float = -inf
    under_way: bool = False

    def finish(self, finding: Finding) -> None:
        self.finding, self.under_way = finding, False


class Probes:
    def __init__(self, connect: Connect) -> None:
        self._connect = connect
        self._probes: dict[str, _Probe] = {}

    def aim_at(self, nodes: Collection[str], now: float) -> None:
        """Answers about other nodes are dropped, so none outlives the silence that it was for."""
        self._probes = {node: self._probes.get(node) or _Probe() for node in nodes}
        for node, probe in self._probes.items():
            if not probe.under_way and now >= probe.due_s:
                probe.under_way, probe.due_s = True, now + ROUND_S
                self._connect(node, probe.finish)

    def refusing(self) -> set[str]:
        return self._with(Finding.REFUSED)

    def locked_out(self) -> set[str]:
        return self._with(Finding.LOCKED_OUT)

    def _with(self, finding: Finding) -> set[str]:
        return {node for node, probe in self._probes.items() if probe.finding is finding}


def connect_over(network: TcpNetwork, address: str, done: Callable[[Finding], None]) -> None:
    """A `Connect`. A reset is no refusal: a proxy gives one for a broken link too."""

    def dial() -> None:
        _Dial(network, address, done)

    network.loop.call_from_thread(dial)


class _Dial:
    def __init__(self, network: TcpNetwork, address: str, done: Callable[[Finding], None]) -> None:
        self._waiting = [done]
        try:
            self._attempt = network.dial(address, PURPOSE, b"", self._opened, self._failed)
        except ValueError:  # a key in etcd that is no address
            done(Finding.NOTHING)
        else:
            network.loop.call_later(CALL_TIMEOUT_S, partial(self.on_close, ""))

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        self.on_close(msgpack.decode(message, type=NodeStats).obstacle)

    def on_close(self, cause: str) -> None:
        self._finish(Finding.LOCKED_OUT if LOCKED_OUT in cause else Finding.NOTHING)

    def _opened(self, link: Link, _: bytes) -> None:
        link.handler, link.max_message = self, MAX_MESSAGE_BYTES
        link.send(msgpack.encode(AskStats(0)))

    def _failed(self, refusal: Refusal) -> None:
        if refusal == REFUSED:
            self._finish(Finding.REFUSED)
        self.on_close(refusal.reason)

    def _finish(self, finding: Finding) -> None:
        if self._waiting:
            self._waiting.pop()(finding)
            self._attempt.abandon()
