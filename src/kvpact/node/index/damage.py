"""The writes with two copies that a node has dropped as damaged. Pure: no I/O and no clock.

Its partners give them back, as `copy/pairs.py` says. Theirs may be damaged too, which only a reader
can tell. So a write is not taken back until its reader has had time to try the other copy. The two
nodes could otherwise keep a damaged write alive between them, and no offload would replace it.
"""

from collections import OrderedDict
from math import inf

SHUNNED_S = 2.0


class Damage:
    def __init__(self) -> None:
        self.count = 0  # since the node started
        self._shunned_until_s = OrderedDict[int, float]()  # by stamp, the earliest first

    def note(self, stamp: int, clock_s: float) -> None:
        shunned = self._shunned_until_s
        while shunned and not self.shuns(next(iter(shunned)), clock_s):
            shunned.popitem(last=False)
        shunned[stamp] = clock_s + SHUNNED_S
        shunned.move_to_end(stamp)
        self.count += 1

    def shuns(self, stamp: int, clock_s: float) -> bool:
        return clock_s < self._shunned_until_s.get(stamp, -inf)
