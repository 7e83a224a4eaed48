"""Which places belong to one long chain. Pure: no I/O and no clock.

A node evicts a run from its end, but cannot tell that two places are parts of one chain. A chain
that is larger than the store would then evict its own head, and never hit. So an offload names its
chain's places, as the rank's matches have shown them.
"""

from array import array
from collections import OrderedDict

from kvpact.keys.chains import LANE_BLOCKS, Cursor, Plan

MAX_PLACES = 1 << 14  # that a rank remembers
MAX_NAMED = 1024  # by one offload, which is enough for a quarter of a million blocks


class Lineages:
    def __init__(self) -> None:
        self._chains: OrderedDict[int, bytes] = OrderedDict()  # the last to be matched is last

    def note(self, plan: Plan, after: Cursor | None) -> None:
        """Of a match, and the end that it went on from."""
        if after is None and sum([count for _, count in plan.pieces]) <= LANE_BLOCKS:
            return
        own, earlier = dict.fromkeys([place for place, _ in plan.pieces]), []
        if after and (last := after.tail.last_place) is not None:
            earlier = [*array("I", self.leading_to(last)), *after.tail.lanes, last]
        places = array("I", dict.fromkeys(earlier) | own)[:MAX_NAMED].tobytes()
        for place in own:
            self._chains[place] = places
            self._chains.move_to_end(place)
        while len(self._chains) > MAX_PLACES:
            self._chains.popitem(last=False)

    def leading_to(self, place: int) -> bytes:
        """As `Put.earlier`."""
        return self._chains.get(place, b"")
