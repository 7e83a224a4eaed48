"""Notices that the node's clock has stood still, as in a frozen virtual machine. Pure.

The node cannot tell by itself. But the date has moved on, and it hears of that with each request
for plain keys, and once its own date is set. A date that is further ahead than any before looks
just the same, and is taken for a freeze too.
"""

from collections.abc import Callable

from kvpact.timing import SUSPECT_S


class Freezes:
    def __init__(self, lead_s: float, save: Callable[[float], None] = lambda _: None) -> None:
        """`lead_s` is the most by which a date has been ahead of the node's clock."""
        self._lead_s, self._save = lead_s, save
        self._noticed_s = self._lost_s = 0.0  # the latest one

    def note(self, unix_s: float, now: float) -> float:
        """How much time the clock has lost, if this date is the first to show it."""
        if (lost_s := unix_s - now - self._lead_s) < SUSPECT_S:
            return 0.0
        self._lead_s += lost_s
        self._noticed_s, self._lost_s = now, lost_s
        self._save(self._lead_s)
        return lost_s

    def at_the_latest(self, clock_s: float) -> float:
        """What the clock may have shown at a time that was worked out as if it had always run."""
        return max(clock_s, min(clock_s + self._lost_s, self._noticed_s))
