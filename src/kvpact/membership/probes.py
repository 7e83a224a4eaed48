"""Tells a silent node whose process is gone from one that may only be cut off or paused.

The answer decides when a node that has stopped serving is evicted, and never whether it has
stopped. So a wrong one costs time or blocks, and cannot give a range two owners.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from math import inf

from kvpact.membership.timing import CALL_TIMEOUT_S, ROUND_S
from kvpact.wire.links import REFUSED, Link, Refusal
from kvpact.wire.tcp import TcpNetwork

PURPOSE = "probe"  # which nothing serves, so a living node turns the caller away

Connect = Callable[[str, Callable[[bool], None]], None]
"""Returns at once. Later, from any thread, it says whether the address refused a connection."""


@dataclass
class _Probe:
    refused: bool = False
    due_s: float = -inf
    under_way: bool = False

    def finish(self, refused: bool) -> None:
        self.refused, self.under_way = refused, False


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
        return {node for node, probe in self._probes.items() if probe.refused}


def connect_over(network: TcpNetwork, address: str, done: Callable[[bool], None]) -> None:
    """A `Connect`. A reset is no refusal: a proxy gives one for a broken link too."""
    network.loop.call_from_thread(partial(_dial, network, address, done))


def _dial(network: TcpNetwork, address: str, done: Callable[[bool], None]) -> None:
    waiting = [done]

    def finish(outcome: Refusal | Link | None = None, _: bytes = b"") -> None:
        if waiting:
            attempt.abandon()
            waiting.pop()(outcome == REFUSED)

    try:
        attempt = network.dial(address, PURPOSE, b"", finish, finish)
    except ValueError:  # a key in etcd that is no address
        done(False)
    else:
        network.loop.call_later(CALL_TIMEOUT_S, finish)
