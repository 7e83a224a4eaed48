"""Tells a silent node whose process is gone from one that may only be cut off or paused, and
from one that is well but lacks etcd's login.

The answer decides when a node that has stopped serving is evicted, and never whether it has
stopped. So a wrong one costs time or blocks, and cannot give a range two owners.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from enum import Enum, auto
from math import inf

from kvpact.membership.client import LOCKED_OUT
from kvpact.membership.peers import ask_peer
from kvpact.membership.timing import ROUND_S
from kvpact.wire.links import REFUSED, Refusal
from kvpact.wire.store_messages import AskStats, NodeStats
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

    def answered(answer: NodeStats | Refusal) -> None:
        if isinstance(answer, Refusal):  # so it serves nothing, whatever the cause
            done(Finding.REFUSED if answer == REFUSED else Finding.NOTHING)
        else:
            done(Finding.LOCKED_OUT if LOCKED_OUT in answer.obstacle else Finding.NOTHING)

    ask_peer(network, address, b"", AskStats(0), NodeStats, answered)
