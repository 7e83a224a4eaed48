"""Whether a node waits for room, or evicts, when another brings it blocks. Pure: no I/O, no clock.

One rule: a move evicts only what would not fit once all moves have ended. So a node that is short
of room, and still has blocks of its own to give, *puts off* its givers.

Nodes may then wait for each other. But only if all of them are full, and all that they have to give
is for each other, and then it will never fit. They find that out by counting. A node's *distance*
is 0 if it can give blocks, and otherwise one more than the least of those who put it off. In a
circle the distances grow without end.
"""

from collections.abc import Callable, Sequence
from math import inf

HEADROOM_SHARE = 1 / 16  # of the capacity is left to offloads, which would evict instead
FAR, ENDLESS = 5, 10  # from these distances on, a node uses its headroom, and evicts
NEXT_MAP_S = 2.0  # a share changes in steps, which are no further apart than this

Outlets = list[Sequence[str]]
"""For each lot that a node has yet to give, the nodes that must take it, as far as it knows."""


class Moves:
    def __init__(self) -> None:
        self.sources: list[Callable[[], Outlets]] = []
        self._distances: dict[str, int] = {}  # by way of each taker, as of its last answer
        self._furthest = 0  # in these moves, so that it need not count anew for each parcel
        self._steps_until_s = -inf

    def begin(self, has_new_share: bool, now: float) -> None:
        """Some blocks belong to other nodes than they did."""
        self._distances, self._furthest = {}, 0
        if has_new_share:
            self._steps_until_s = now + NEXT_MAP_S

    def are_under_way(self, now: float) -> bool:
        return self._distance(now) is not None

    def note(self, taker: str, distance: int) -> None:
        self._distances[taker] = min(distance, ENDLESS)

    def puts_off(self, free_share: float, now: float) -> int:
        """The distance of a giver whose parcel would leave so much free, or 0 to let that in."""
        if free_share >= HEADROOM_SHARE or (distance := self._distance(now)) is None:
            return 0
        self._furthest = max(self._furthest, distance)
        return (distance + 1) * (self._furthest < (FAR if free_share >= 0 else ENDLESS))

    def _distance(self, now: float) -> int | None:
        if now < self._steps_until_s:
            return 0
        lots = [takers for outlets in self.sources for takers in outlets()]
        return min(
            [max([self._distances.get(each, 0) for each in lot], default=0) for lot in lots],
            default=None,
        )
