"""What a node measures of the replicas' own links, in one direction. Pure: no I/O and no clock.

A turn that waits at its replica's link takes as long as one that waits at the node's. But other
replicas' turns pass it, and the node's link has time to spare. Such a replica must get less, and
the others no less. Where no turn passes another, all wait in one queue, and that is the node's.
"""

from collections import OrderedDict
from collections.abc import Hashable
from math import inf

from kvpact.node.link.gauges import LAPSE, LEAST_TURN_BYTES, SMOOTHING, Ceiling, smoothed_s
from kvpact.timing import LINK_MEMORY_S, LINK_QUEUE_S, LONGEST_QUEUE_S

SHARERS = 2  # other nodes fill the same queue, so each aims at one that is so many times shorter
PASSED = 0.5  # of a turn's time; if one that was granted so much later came first, it was passed
OFTEN = 0.5  # of a replica's turns; fewer are passed if a rank is late, or a small turn slips by
UNEVEN_S = 4 * LINK_MEMORY_S  # replicas must share the link so long with no such sign, to be even
MAX_REPLICAS = 4096  # whose links are remembered: twice the largest fleet


class ReplicaLink:
    """The link that one replica's ranks are taken to share."""

    def __init__(self) -> None:
        self.flying_bytes = 0
        self.passed = 0.0  # the share of its latest turns that another replica's have passed
        self._flying: dict[Hashable, tuple[int, float]] = {}  # bytes and since when; oldest first
        self._ceiling = Ceiling()
        self._turn_s = LINK_QUEUE_S  # the usual time of a turn
        self._own_s = 0.0  # the part of it that the node's link does not explain

    @property
    def is_the_limit(self) -> bool:
        return self._own_s > self._turn_s / 2

    @property
    def turn_bytes(self) -> int:
        return max(int(self._ceiling.size_bytes / 2), LEAST_TURN_BYTES)

    def is_slower_than(self, other: "ReplicaLink") -> bool:
        """One that has had no turn yet counts as fast."""
        return self._turn_s > LAPSE * other._turn_s

    def full_for_s(self, now: float) -> float:
        """0 if it has room for a turn. Or else how long its oldest is still waited for, whose rank
        may have paused. The node's usual turn says nothing of that."""
        # Like the node's window, it has room for one least turn, however small the turns are.
        most_bytes = max(self._ceiling.size_bytes - self.turn_bytes, LEAST_TURN_BYTES - 1)
        while self.flying_bytes > most_bytes:
            turn, (_, granted_s) = next(iter(self._flying.items()))
            if (left_s := granted_s + LAPSE * self._turn_s + LONGEST_QUEUE_S - now) > 0:
                return left_s
            self.forget(turn)
        return 0

    def granted(self, turn: Hashable, size_bytes: int, now: float) -> None:
        self._flying[turn] = size_bytes, now
        self.flying_bytes += size_bytes

    def forget(self, turn: Hashable) -> None:
        self.flying_bytes -= self._flying.pop(turn, (0, 0))[0]

    def arrived(self, flying_bytes: int, took_s: float, own_s: float, limit_s: float) -> None:
        """Of the time that a turn took, the node's link does not explain `own_s`."""
        self._turn_s = smoothed_s(self._turn_s, took_s)
        self._own_s = smoothed_s(self._own_s, own_s)
        self._ceiling.arrived(flying_bytes, SHARERS * own_s, limit_s)


class ReplicaLinks:
    def __init__(self) -> None:
        self.uneven = False  # some replicas' turns wait where others' do not
        self.lone = False  # only one replica's have lately arrived
        self._links: OrderedDict[int, ReplicaLink] = OrderedDict()  # the last used comes last
        self._even_s = inf  # for so long replicas have shared the link with no sign of that
        self._last: ReplicaLink | None = None  # of the last turn to arrive
        self._arrived_s = self._changed_s = -inf  # when that was, and when it was last another
        self._newest: ReplicaLink | None = None  # of the last-granted turn that has arrived
        self._newest_from_s = -inf

    def of(self, replica: int) -> ReplicaLink:
        link = self._links[replica] = self._links.get(replica) or ReplicaLink()
        self._links.move_to_end(replica)
        if len(self._links) > MAX_REPLICAS:
            self._links.popitem(last=False)
        return link

    def arrived(self, link: ReplicaLink, granted_s: float, now: float) -> None:
        took_s, passed_by_s = now - granted_s, self._newest_from_s - granted_s
        differs = link.is_the_limit and self._last is not None and not self._last.is_the_limit
        if link is not self._last:
            self._last, self._changed_s = link, now
        self.lone = now - self._changed_s > LINK_MEMORY_S
        by_much = passed_by_s > max(PASSED * took_s, LONGEST_QUEUE_S / 2)
        passed = by_much and link is not self._newest
        link.passed += (passed - link.passed) * SMOOTHING
        # A long queue at the node hides the passing, but not that one link is slower than another.
        if (passed and link.passed > OFTEN) or (differs and self.uneven):
            self._even_s = 0.0
        elif not self.lone:  # one replica cannot show whose link is slow
            self._even_s += min(took_s, now - self._arrived_s)
        if passed_by_s <= 0:
            self._newest, self._newest_from_s = link, granted_s
        self._arrived_s, self.uneven = now, self._even_s < UNEVEN_S
