"""The least round trip to each machine that a node deals with. Pure: no I/O and no clock.

The kernel times every packet, so its least time holds no wait for a process, and seldom one in a
queue. A new connection on a full link may have met only queues. So all to one machine count.
"""

from collections import OrderedDict
from math import inf
from typing import Protocol

from kvpact.node.link.gauges import CREEP

MAX_HOSTS = 1 << 14


class Timed(Protocol):
    """As `net.links.Link`."""

    @property
    def host(self) -> str: ...
    @property
    def least_round_trip_s(self) -> float: ...


class Hosts:
    def __init__(self) -> None:
        self._least = OrderedDict[str, tuple[float, float]]()  # with when; the last used comes last

    def note(self, link: Timed, now: float) -> None:
        before_s, noted_s = self._least.pop(link.host, (inf, now))
        least_s = min(link.least_round_trip_s, before_s + CREEP * (now - noted_s))
        self._least[link.host] = least_s, now
        if len(self._least) > MAX_HOSTS:
            self._least.popitem(last=False)

    def round_trip_s(self, link: Timed, now: float) -> float:
        """To that link's machine, or 0 if it is not known."""
        self.note(link, now)
        least_s, _ = self._least[link.host]
        return least_s if least_s < inf else 0.0
