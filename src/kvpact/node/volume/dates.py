"""A node's clock, which goes on through restarts and never back, whatever the machine's date does.

Expiries and retentions are saved as times on that clock. Within one boot it goes by the uptime.
After a reboot it goes by the date for how long the node was down. If that date is stepped forward
later, the node was down for longer, and its clock takes the same step. A date that is earlier than
before the reboot tells nothing until it has been set.

An executor that heard this clock before the reboot has timed the absence, on a clock that no date
moves. What it adds is how far the date *lags*. That is carried through another reboot only if the
date shows that it still does. A slew that makes up for it speeds up the uptime, but not the clock.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path
from threading import Lock, Thread
from zlib import crc32

from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from kvpact.node.volume.notes import CLOCK, Notes

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
SHIFTS = Path("/proc/self/timens_offsets")
LEAST_STEP_S = 0.25
REBOOT_S = 900.0  # at most, with the time between two notes
NOTES_APART_S, NOTE_BYTES = 60.0, 192
MOST_AHEAD_S = 86_400.0  # that is added after a reboot, if the date has passed the clock
MOST_KEPT_S = 60.0  # likewise if it has not, and is set later

log = logging.getLogger(__name__)


class _Note(Struct, array_like=True):
    ahead_s: float  # of the date
    boot: str
    clock_s: float
    uptime_s: float | None = None
    least_ahead_s: float | None = None  # once the clock has come through a reboot
    lost_s: int | None = None  # when that was, until a date that was earlier has been set
    lag_s: float | None = None  # if the date has timed the reboot
    slewed_s: float = 0.0  # what NTP had added to the uptime

    def left_lag_s(self) -> float:
        """A step of the date may have made up for some."""
        return min(self.lag_s or 0, max(self.ahead_s - (self.least_ahead_s or 0), 0))


def _name_of_uptime() -> str:
    """A time namespace shifts the uptime, so entering or leaving one counts as a reboot."""
    try:
        shifts = [word for word in SHIFTS.read_bytes().split() if not word.isalpha()]
    except OSError:  # the kernel has none
        shifts = []
    is_shifted = any(shift != b"0" for shift in shifts)
    return BOOT_ID.read_text() + f"{crc32(b' '.join(shifts)):x}" * is_shifted


class Dates:
    def __init__(
        self,
        date: Callable[[], float],
        uptime: Callable[[], float],
        notes: Notes,
        boot: str = "",
        raw_uptime: Callable[[], float] | None = None,
    ) -> None:
        self.has_lost_time = False  # nothing tells how long the node was down
        self.lost_s = 0  # the clock went on from there
        self.is_loss_old = False  # an earlier process of this boot has found it
        self._date, self._uptime, self._notes = date, uptime, notes
        self._raw_uptime = raw_uptime
        self._note = _Note(0.0, boot or _name_of_uptime(), 0.0, slewed_s=self._slewed_s())
        self._lead_s, self._least_s = date() - uptime(), -inf
        self._started_s = uptime()
        with suppress(DecodeError, ValueError):
            self._go_on_from(json.decode(notes.read_note(CLOCK), type=_Note))
        self._take_out_slew()
        self._due_s, self._saving = self.clock() + NOTES_APART_S, Lock()

    @property
    def awaits_date(self) -> bool:
        """Whether a step of the date would tell how long the node was down."""
        return self._note.lost_s is not None

    def clock(self) -> float:
        return max(self._running_s(), self._least_s)

    def follow(self) -> None:
        """The date is read twice, so that a pause of the process is not taken for a step."""
        if self._note.lag_s:
            self._least_s = self.clock()
        self._take_out_slew()
        before_s, clock_s, after_s, note = self._date(), self._running_s(), self._date(), self._note
        ahead_s = clock_s - after_s
        if abs(after_s - before_s) < LEAST_STEP_S < abs(ahead_s - note.ahead_s):
            note.ahead_s = max(ahead_s, -inf if note.least_ahead_s is None else note.least_ahead_s)
            self._lead_s += note.ahead_s - ahead_s
            note.lag_s = note.lag_s and note.left_lag_s()
            log.warning("its clock is %+.1f s from the date; see docs/retention.md", note.ahead_s)
            self.save()
        is_set = clock_s - before_s <= (note.least_ahead_s or 0) + LEAST_STEP_S / 2
        if is_set and after_s - before_s < LEAST_STEP_S and note.lost_s is not None:
            self.has_lost_time, note.lost_s = False, None
            self.save()
        if clock_s >= self._due_s:
            self._due_s = self.clock() + NOTES_APART_S
            self.save_later()

    def catch_up(self, passed_s: float) -> None:
        """An executor knows that the clock has passed that time. This counts only after a reboot,
        and only in a new process, so that no other machine sets its pace."""
        behind_s, is_new = passed_s - self._running_s(), self._uptime() < self._started_s + REBOOT_S
        if behind_s > LEAST_STEP_S and is_new and self._note.lag_s is not None:
            self._lead_s += behind_s
            self._note.lag_s += behind_s
            self.follow()

    def save_later(self) -> None:
        """A sync may take long."""
        with suppress(RuntimeError):
            Thread(target=self.save, name="clock", daemon=True).start()

    def save(self) -> None:
        with self._saving:
            uptime_s = self._uptime()
            note = replace(self._note, clock_s=uptime_s + self._lead_s, uptime_s=uptime_s)
            self._notes.try_to_write(CLOCK, json.encode(note).ljust(NOTE_BYTES))

    def _running_s(self) -> float:
        """The clock, but for the moments in which it waits so as not to go back."""
        return self._uptime() + self._lead_s

    def _slewed_s(self) -> float:
        return round(self._uptime() - self._raw_uptime(), 3) if self._raw_uptime else 0.0

    def _take_out_slew(self) -> None:
        note, slewed_s = self._note, self._slewed_s()
        if not note.lag_s:
            note.slewed_s = slewed_s
        elif slewed_s > note.slewed_s:
            gain_s, note.slewed_s = min(slewed_s - note.slewed_s, note.lag_s), slewed_s
            self._lead_s -= gain_s
            note.ahead_s, note.lag_s = max(note.ahead_s - gain_s, 0), note.lag_s - gain_s

    def _go_on_from(self, last: _Note) -> None:
        date_s = self.clock()
        if last.boot != self._note.boot:
            # The date may have been set back again, and to be behind twice would revive blocks.
            ahead_s = max(last.ahead_s, 0) - (lag_s := last.left_lag_s())
            if date_s + ahead_s + LEAST_STEP_S >= last.clock_s:
                lag_s = 0
            if 0 <= date_s - last.clock_s < REBOOT_S < ahead_s / 2:
                ahead_s = 0  # the date is ahead at every boot
            has_caught_up = ahead_s > MOST_AHEAD_S and date_s >= last.clock_s
            if has_caught_up or date_s + ahead_s + lag_s + LEAST_STEP_S < last.clock_s:
                self.has_lost_time, self.lost_s = True, int(last.clock_s)
                if ahead_s <= MOST_KEPT_S:
                    self._note.lost_s = self.lost_s
                else:
                    ahead_s = 0
            else:
                self._note.lag_s = lag_s
            self._note.least_ahead_s = ahead_s
            self._lead_s += max(ahead_s + lag_s, last.clock_s - date_s)
        elif last.uptime_s is None:
            self._lead_s += last.ahead_s
        else:
            # The uptime of a virtual machine stands still while that is frozen.
            ahead_s = min(last.ahead_s, 0) if last.lost_s is None else last.least_ahead_s or 0
            self._lead_s = max(last.clock_s - last.uptime_s, self._lead_s + ahead_s)
            self._note.least_ahead_s = last.least_ahead_s
            lag_s = replace(last, ahead_s=self.clock() - date_s).left_lag_s()
            self._note.lag_s, self._note.slewed_s = last.lag_s and lag_s, last.slewed_s
            if last.lost_s is not None:
                self._note.lost_s = self.lost_s = last.lost_s
                self.has_lost_time = self.is_loss_old = True
