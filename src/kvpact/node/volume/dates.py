"""Lets a node's clock go on through a restart, though the machine's date has been stepped.

Expiries and retentions are saved as times on that clock, which never jumps. So the node notes how
far it is ahead of the date, and its next process starts just as far ahead.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path

from msgspec import DecodeError, json

from kvpact.node.volume.notes import CLOCK, Notes

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
LEAST_STEP_S = 0.25
REBOOT_S = 900.0  # at most, with the time between two notes
NOTES_APART_S = 60.0  # while the clock differs from the date

_Note = tuple[float, str, float]
"""How far the clock was ahead, in which boot, and at what time of its own."""

log = logging.getLogger(__name__)


class Dates:
    def __init__(self, date: Callable[[], float], notes: Notes) -> None:
        self._date, self._notes, self._boot = date, notes, BOOT_ID.read_text()
        self._noted_s, self._ahead_s, self._due_s = 0.0, 0.0, inf
        with suppress(DecodeError, ValueError):
            self._noted_s, boot, last_s = json.decode(notes.read_note(CLOCK), type=_Note)
            # A reboot may have set the date back again, and to be behind twice would revive blocks.
            self._ahead_s = self._noted_s if boot == self._boot else max(self._noted_s, 0)
            if boot != self._boot and 0 <= date() - last_s < REBOOT_S < self._ahead_s / 2:
                self._ahead_s = 0  # the date is ahead at every boot
        if abs(self._ahead_s) > LEAST_STEP_S:
            self._due_s = -inf
            self._warn()

    def own(self) -> float:
        """At which the node's clock is to start."""
        return self._date() + self._ahead_s

    def follow(self, clock: Callable[[], float]) -> None:
        """The date is read twice, so that a pause of the process is not taken for a step."""
        before_s, clock_s, after_s = self._date(), clock(), self._date()
        ahead_s = clock_s - after_s
        if abs(after_s - before_s) < LEAST_STEP_S < abs(ahead_s - self._noted_s):
            self._noted_s, self._due_s = ahead_s, -inf
            self._warn()
        if clock_s >= self._due_s:
            self._due_s = clock_s + (NOTES_APART_S if self._noted_s > REBOOT_S else inf)
            self._notes.try_to_write(CLOCK, json.encode((self._noted_s, self._boot, clock_s)))

    def _warn(self) -> None:
        log.warning("its clock is %+.1f s from the date; see docs/retention.md", self._noted_s)
