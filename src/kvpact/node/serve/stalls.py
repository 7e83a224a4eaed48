"""How long a node's deciding thread has been unable to answer. Pure: no I/O and no clock.

A node that is throttled, swapped out or short of a core still answers, only late. Its loop's time
leaves such pauses out, so it reads a real clock every tick, and counts the long gaps.
"""

from math import exp, inf

from kvpact.timing import NODE_SILENCE_S, RECOVERY_S, TICK_S


class Stalls:
    def __init__(self, clock_s: float) -> None:
        self.total_s = 0.0
        self.share = 0.0  # of the time, as a mean that fades over RECOVERY_S
        self._looked_s = clock_s
        self._soon_s = -inf  # the last stall's end, and its length once more
        self._recurs = False

    def look(self, clock_s: float, sleep_s: float = TICK_S) -> None:
        """Call it after every sleep, with the longest that this was meant to take."""
        gap_s, self._looked_s = clock_s - self._looked_s, clock_s
        kept = exp(-gap_s / RECOVERY_S)
        self.share *= kept
        if gap_s > sleep_s + TICK_S:  # a shorter one is a sleep and an ordinary batch of work
            stalled_s = gap_s - sleep_s
            self._recurs = clock_s - gap_s < self._soon_s
            self._soon_s = clock_s + min(gap_s, NODE_SILENCE_S)
            self.total_s += stalled_s
            self.share += (1 - kept) * stalled_s / gap_s

    @property
    def recur(self) -> bool:
        """Whether it stalls again and again, and for longer than it runs in between."""
        return self._recurs and self._looked_s < self._soon_s

    def open_s(self, clock_s: float) -> float:
        """The length of a stall that is still going on. Another thread may ask."""
        gap_s = clock_s - self._looked_s
        return gap_s - TICK_S if gap_s > 2 * TICK_S else 0.0
