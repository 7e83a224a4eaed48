"""How long a node's deciding thread has been unable to answer. Pure: no I/O and no clock.

A node that is throttled, swapped out or short of a core still answers, only late. Its loop's time
leaves such pauses out, so it reads a real clock every tick, and counts the long gaps.
"""

from math import exp

from kvpact.timing import RECOVERY_S, TICK_S


class Stalls:
    def __init__(self, clock_s: float) -> None:
        self.total_s = 0.0
        self.share = 0.0  # of the time, as a mean that fades over RECOVERY_S
        self._looked_s = clock_s

    def look(self, clock_s: float) -> None:
        """Call it after every sleep, and sleep for no longer than TICK_S."""
        gap_s, self._looked_s = clock_s - self._looked_s, clock_s
        kept = exp(-gap_s / RECOVERY_S)
        self.share *= kept
        if gap_s > 2 * TICK_S:  # a shorter one is a sleep and an ordinary batch of work
            stalled_s = gap_s - TICK_S
            self.total_s += stalled_s
            self.share += (1 - kept) * stalled_s / gap_s

    def open_s(self, clock_s: float) -> float:
        """The length of a stall that is still going on. Another thread may ask."""
        gap_s = clock_s - self._looked_s
        return gap_s - TICK_S if gap_s > 2 * TICK_S else 0.0
