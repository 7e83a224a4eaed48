"""Notices that the node's clock has lost time, as in a virtual machine that was frozen or put back
from a snapshot. Pure.

The node cannot tell by itself. But the date has moved on, and it hears of that with each request
for plain keys, and once its own date is set. A caller whose date is further ahead than any before
looks just the same.

After a snapshot the node may lack later writes, so it *suspects* its plain keys. That ends if a
caller's date still runs as before, since then it was only the other one's clock.
"""

from collections.abc import Callable

from msgspec import Struct

from kvpact.timing import REWIND_S, SUSPECT_S


class Dates(Struct):
    """A *lead* is how far a date is ahead of the node's clock."""

    lead_s: float  # the greatest
    has_callers: bool = False  # until then, its own date may just be wrong
    suspected_s: float = 0.0  # plain keys from before this are
    earlier_lead_s: float = 0.0  # the greatest before that
    condemned_s: float = 0.0  # an earlier `suspected_s`, which can no longer end


class Freezes:
    def __init__(self, dates: Dates, save: Callable[[Dates], None] = lambda _: None) -> None:
        self._dates, self._save = dates, save
        self._noticed_s = self._lost_s = 0.0  # the latest one

    @property
    def suspected_s(self) -> float:
        return self._dates.suspected_s or self._dates.condemned_s

    def note(self, unix_s: float, now: float, is_own: bool) -> float:
        """How much time the clock has lost, if this date is the first to show it."""
        dates = self._dates
        if (lost_s := unix_s - now - dates.lead_s) < SUSPECT_S:
            lost_s = 0.0
            if is_own or (dates.has_callers and not self._runs_as_before(unix_s, now)):
                return 0.0
            dates.suspected_s = 0.0
        else:
            if lost_s >= REWIND_S and dates.has_callers:
                dates.condemned_s = self.suspected_s
                dates.suspected_s, dates.earlier_lead_s = now, dates.lead_s
            dates.lead_s += lost_s
            self._noticed_s, self._lost_s = now, lost_s
        dates.has_callers |= not is_own
        self._save(dates)
        return lost_s

    def at_the_latest(self, clock_s: float) -> float:
        """What the clock may have shown at a time that was worked out as if it had always run."""
        return max(clock_s, min(clock_s + self._lost_s, self._noticed_s))

    def _runs_as_before(self, unix_s: float, now: float) -> bool:
        """A request that was sent before the clock lost its time shows nothing."""
        suspected_s, sent_s = self._dates.suspected_s, unix_s - self._dates.earlier_lead_s
        return 0 < suspected_s < sent_s - SUSPECT_S and abs(now - sent_s) < REWIND_S / 2
