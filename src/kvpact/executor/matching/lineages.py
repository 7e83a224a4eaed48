"""Which runs come before each other in long chains. Pure: no I/O and no clock.

A node evicts a run from its end, but cannot tell that two runs are parts of one chain. A chain
that is larger than the store would then evict its own head, and never hit. So an offload names the
places that lead up to its own, as the rank's matches have shown them.
"""

from array import array
from collections import OrderedDict

from kvpact.chains import Cursor, Plan

MAX_PLACES = 1 << 16  # that a rank remembers
MAX_NAMED = 1024  # by one offload, which is enough for a quarter of a million blocks


class Lineages:
    def __init__(self) -> None:
        self._before: OrderedDict[int, int] = OrderedDict()  # the last to be matched is last

    def note(self, plan: Plan, after: Cursor | None) -> None:
        """Of a match, and the end that it went on from."""
        blocks = sum([count for _, count in plan.pieces])
        if after is None and blocks <= plan.tail.groups.run_blocks:
            return
        before = after.tail.last_place if after else None
        for place in dict.fromkeys([place for place, _ in plan.pieces]):
            # A later part may begin among the lanes of a run that is known already.
            if before is not None and (after is None or place not in self._before):
                self._before[place] = before
            if place in self._before:
                self._before.move_to_end(place)
            before = place
        while len(self._before) > MAX_PLACES:
            self._before.popitem(last=False)

    def leading_to(self, place: int) -> bytes:
        """As `Put.earlier`."""
        if place not in self._before:
            return b""
        found = {place: None}
        while (place := self._before.get(place, place)) not in found and len(found) < MAX_NAMED:
            found[place] = None
        return array("I", reversed(found)).tobytes()
