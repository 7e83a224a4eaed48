"""The ranks' clocks as a second measure of a node's lease. Pure: the times are given.

A machine that is frozen with its clock wakes up believing that its lease lasts, though others have
taken its ranges. So a rank dates each request, and the lease must last by that date too.

Clocks need not agree. The node notes how far the furthest is ahead of its own, but believes that
only from its next lease on: until then, a clock that is ahead looks just like a freeze.
"""

from kvpact.membership.timing import LEASE_S

SAME_S = 0.5  # a clock that is no further ahead is not worth noting


class RankClocks:
    def __init__(self, unix_s: float, now: float) -> None:
        """It begins with the node's own date, so that clocks which agree cost nothing."""
        self._lead_s = unix_s - now
        self._noted: tuple[float, float] | None = None  # a greater lead, and when it was seen

    def lasts(self, until_s: float, unix_s: float, now: float) -> bool:
        """Whether a lease that ends at `until_s` lasts at a date that has just been heard."""
        if self._noted and self._noted[1] <= until_s - LEASE_S:
            self._lead_s, self._noted = self._noted[0], None
        if not self._noted and unix_s - now > self._lead_s + SAME_S:
            self._noted = unix_s - now, now
        return unix_s - self._lead_s < until_s
