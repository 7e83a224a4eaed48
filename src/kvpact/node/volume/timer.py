"""A node's timer: its machine's uptime, carried through restarts and reboots.

Expiries and retentions are saved as times on it, which mean nothing to another node. It begins at
the date, and goes on from its latest note. The time from that to the start after a reboot counts as
none. So it never runs ahead, whatever the date does.
"""

import time
from math import inf
from pathlib import Path
from typing import Protocol
from zlib import crc32

from kvpact.linux import boot_id
from kvpact.node.volume.clock_note import ClockNote
from kvpact.node.volume.notes import CLOCK
from kvpact.protocol.clocks import MOST_SPREAD_S, Date, TimerTime, read_together

SHIFTS = Path("/proc/self/timens_offsets")
NOTES_APART_S = 60.0


class Machine(Protocol):
    """As in `Network`."""

    def date(self) -> float: ...

    def clock(self) -> float: ...

    def raw_clock(self) -> float: ...


class Notebook(Protocol):
    @property
    def has_run_here(self) -> bool:
        """Whether this machine's own folder has the latest notes."""

    def read_note(self, name: str) -> bytes: ...

    def write_soon(self, name: str, data: bytes) -> None: ...

    def flush(self) -> None: ...


def name_of_uptime() -> str:
    """A time namespace shifts the uptime, so entering or leaving one counts as a reboot."""
    try:
        shifts = [word for word in SHIFTS.read_bytes().split() if not word.isalpha()]
    except OSError:  # the kernel has none
        shifts = []
    is_shifted = any(shift != b"0" for shift in shifts)
    return boot_id() + f"{crc32(b' '.join(shifts)):x}" * is_shifted


def timer_by(note: bytes) -> TimerTime:
    """What a timer would show that went on from that note now."""
    date_s, uptime_s = Date(time.time()), time.clock_gettime(time.CLOCK_BOOTTIME)
    if (last := ClockNote.of(note)) is None:
        return TimerTime(date_s)
    return TimerTime(last.timer_s + last.time_until_s(name_of_uptime(), date_s, uptime_s))


class Timer:
    def __init__(self, clocks: Machine, notes: Notebook, boot: str) -> None:
        """`boot` names the uptime."""
        self._date, self._uptime, self._raw_uptime = clocks.date, clocks.clock, clocks.raw_clock
        self._notes = notes
        date_s, uptime_s = read_together(self._date, self._uptime)
        first_s, slewed_s = TimerTime(date_s), uptime_s - self._raw_uptime()
        self._note = ClockNote(0.0, boot, first_s, uptime_s, slewed_s=slewed_s, began_s=first_s)
        if last := ClockNote.of(notes.read_note(CLOCK)):
            self._go_on_from(last, date_s)
        self.save()
        notes.flush()

    def now(self) -> TimerTime:
        """NTP makes up for a date that is behind by speeding the uptime up. It leaves the raw one
        alone, but that may be fast for good. So the slower of the two counts."""
        note = self._note
        uptime_s = min(self._uptime(), self._raw_uptime() + note.slewed_s)
        return TimerTime(note.timer_s + uptime_s - note.uptime_s)

    def with_date(self) -> tuple[Date, TimerTime]:
        """The machine's date and the timer, at one moment."""
        return read_together(self._date, self.now)

    @property
    def old_lead_s(self) -> float:
        """A write of release 0.11 has no date. Its end was so far ahead of one."""
        return self._note.old_lead_s or 0.0

    @property
    def is_date_set_back(self) -> bool:
        """Whether a reboot has left the date earlier than it had been, and it still is."""
        least_s = self._note.least_lead_s
        return least_s is not None and self._date() - self.now() <= least_s

    def turn(self) -> None:
        if self.now() >= self._note.timer_s + NOTES_APART_S:
            self.save()

    def save(self) -> None:
        # Read in this order, a pause of the process makes it lose time and never gain any.
        (date_s, timer_s), uptime_s, raw_s = self.with_date(), self._uptime(), self._raw_uptime()
        note, is_set_back = self._note, self.is_date_set_back
        note.date_s, note.timer_s = date_s, timer_s
        note.uptime_s, note.slewed_s = uptime_s, uptime_s - raw_s
        note.old_lead_s, note.least_lead_s = (
            self.old_lead_s,
            note.least_lead_s if is_set_back else None,
        )
        self._notes.write_soon(CLOCK, note.encode())

    def meet(self, note: bytes) -> None:
        """That of a drive, before its times are read. A timer that has had to begin without it, at
        the date, is ahead of that drive's by all earlier reboots, and takes those back."""
        own, earlier = self._note, ClockNote.of(note)
        if earlier and own.began_s and earlier.timer_s < own.began_s:
            ahead_s = min(earlier.date_s or inf, own.began_s) - earlier.timer_s
            own.timer_s = TimerTime(own.timer_s - max(ahead_s, 0.0))
            own.began_s, own.has_gap = earlier.began_s, True
            self.save()

    def _go_on_from(self, last: ClockNote, date_s: Date) -> None:
        own = self._note
        own.old_lead_s, own.began_s = last.lead_of_old_clock_s(), last.began_s
        own.has_gap = last.boot != own.boot or last.has_gap or last.least_ahead_s is not None
        own.least_lead_s = last.least_lead_s
        if last.boot == own.boot and self._notes.has_run_here:
            own.timer_s, own.uptime_s, own.slewed_s = last.timer_s, last.uptime_s, last.slewed_s
            return
        own.timer_s = TimerTime(last.timer_s + last.time_until_s(own.boot, date_s, own.uptime_s))
        least_date_s = (last.date_s or last.timer_s - last.ahead_s) - 2 * MOST_SPREAD_S
        if date_s < least_date_s:
            own.least_lead_s = max(least_date_s - last.timer_s, last.least_lead_s or -inf)
