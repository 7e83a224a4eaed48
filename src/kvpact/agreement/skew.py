"""Tells a gap between the ranks' calls that is usual from one that a skip could explain.

If one rank skips a call and makes the next equal one, that is paired with its peers' first. It then
looks late by the time between the two. The peers' second call gives the skip away, but may come a
little after the verdict would. So the verdict waits, for longer the more unusual the gap was.
"""

from collections import deque
from statistics import median_low

GAPS_REMEMBERED = 31
USUAL_SPREAD = 2  # times the median gap
NOISE_S = 0.005
WAIT_A_SECOND = 4  # of a gap beyond the usual
LONGEST_WAIT = 0.75  # peer timeouts


class Skew:
    def __init__(self, peer_timeout_s: float) -> None:
        self._gaps_s = deque([0.0] * GAPS_REMEMBERED, GAPS_REMEMBERED)
        self._longest_s = LONGEST_WAIT * peer_timeout_s

    @property
    def usual_s(self) -> float:
        return USUAL_SPREAD * median_low(self._gaps_s)

    def wait_s(self, gap_s: float, overtaken: bool) -> float:
        """How long a verdict waits, given the time from the call's first offer to its last. A gap
        in which all ranks made other calls says nothing of how far apart they run."""
        unusual_s = gap_s - self.usual_s
        if not overtaken:
            self._gaps_s.append(gap_s)
        return min(WAIT_A_SECOND * unusual_s, self._longest_s) if unusual_s > NOISE_S else 0.0
