"""A node's timer: its machine's uptime, carried through restarts and reboots.

Expiries and retentions are saved as times on it. It begins at the date, and the time from its last
note to the start after a reboot counts as none. So it never runs ahead, whatever the date does.
"""

from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Protocol
from zlib import crc32

from msgspec import DecodeError, Struct, json

from kvpact.linux import boot_id
from kvpact.node.volume.notes import CLOCK
from kvpact.protocol.clocks import read_together

SHIFTS = Path("/proc/self/timens_offsets")
NOTES_APART_S, NOTE_BYTES = 60.0, 192


class Machine(Protocol):
    """As in `Network`."""

    def date(self) -> float: ...

    def clock(self) -> float: ...

    def raw_clock(self) -> float: ...


class Notebook(Protocol):
    def read_note(self, name: str) -> bytes: ...

    def write_soon(self, name: str, data: bytes) -> None: ...

    def flush(self) -> None: ...


class _Note(Struct, array_like=True):
    """Release 0.11 reads all but the last two. Only that sets the three before `slewed_s`."""

    ahead_s: float  # what 0.11 adds to the date
    boot: str
    timer_s: float
    uptime_s: float
    least_ahead_s: float | None = None  # once 0.11's clock had come through a reboot
    lost_s: int | None = None  # set while the date was earlier than before that
    lag_s: float | None = None  # the part of `ahead_s` by which the date was known to be behind
    slewed_s: float = 0.0  # the uptime less the raw one
    old_lead_s: float | None = None
    has_gap: bool = False

    def lead_of_old_clock_s(self) -> float:
        if self.old_lead_s is not None:
            return self.old_lead_s
        if self.least_ahead_s is None:
            return self.ahead_s
        lag_s = inf if self.lost_s is not None else self.lag_s or 0.0
        return max(self.ahead_s - lag_s, self.least_ahead_s)


def name_of_uptime() -> str:
    """A time namespace shifts the uptime, so entering or leaving one counts as a reboot."""
    try:
        shifts = [word for word in SHIFTS.read_bytes().split() if not word.isalpha()]
    except OSError:  # the kernel has none
        shifts = []
    is_shifted = any(shift != b"0" for shift in shifts)
    return boot_id() + f"{crc32(b' '.join(shifts)):x}" * is_shifted


def noted_s(note: bytes) -> float | None:
    """What the timer showed when that note was written."""
    with suppress(DecodeError, ValueError):
        return json.decode(note, type=_Note).timer_s
    return None


class Timer:
    def __init__(self, clocks: Machine, notes: Notebook, boot: str) -> None:
        """`boot` names the uptime."""
        # A write of release 0.11 has no date. Its end was so far ahead of one.
        self.old_lead_s = 0.0
        self.has_gone_back = False  # to its last note, at this start
        self.has_gap = False  # it has left out a reboot, at any start
        self._date, self._uptime, self._raw_uptime = clocks.date, clocks.clock, clocks.raw_clock
        self._notes, self._boot = notes, boot
        date_s, uptime_s = read_together(self._date, self._uptime)
        self._last = _Note(0.0, boot, date_s, uptime_s, slewed_s=uptime_s - self._raw_uptime())
        with suppress(DecodeError, ValueError):
            self._go_on_from(json.decode(notes.read_note(CLOCK), type=_Note))
        self.save()
        notes.flush()

    def now(self) -> float:
        """NTP makes up for a date that is behind by speeding the uptime up. It leaves the raw one
        alone, but that may be fast for good. So the slower of the two counts."""
        last = self._last
        uptime_s = min(self._uptime(), self._raw_uptime() + last.slewed_s)
        return last.timer_s + uptime_s - last.uptime_s

    def with_date(self) -> tuple[float, float]:
        """The machine's date and the timer, at one moment."""
        return read_together(self._date, self.now)

    def turn(self) -> None:
        if self.now() >= self._last.timer_s + NOTES_APART_S:
            self.save()

    def save(self) -> None:
        # Read in this order, a pause of the process makes it lose time and never gain any.
        (date_s, timer_s), uptime_s, raw_s = self.with_date(), self._uptime(), self._raw_uptime()
        ahead_s = max(timer_s - date_s, self.old_lead_s)  # or 0.11 could serve some blocks late
        self._last = note = _Note(ahead_s, self._boot, timer_s, uptime_s, slewed_s=uptime_s - raw_s)
        note.old_lead_s, note.has_gap = self.old_lead_s, self.has_gap
        self._notes.write_soon(CLOCK, json.encode(note).ljust(NOTE_BYTES))

    def _go_on_from(self, last: _Note) -> None:
        self.old_lead_s, self.has_gone_back = last.lead_of_old_clock_s(), last.boot != self._boot
        self.has_gap = self.has_gone_back or last.has_gap or last.least_ahead_s is not None
        if self.has_gone_back:
            self._last.timer_s = last.timer_s
        else:
            self._last = last
