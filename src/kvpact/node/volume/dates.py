"""Lets a node's clock go on through a restart, though the machine's date has been stepped.

Expiries and retentions are saved as times on that clock, which never jumps. So the node notes how
far it is ahead of the date, and its next process starts just as far ahead.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, json

from kvpact.node.volume.notes import CLOCK, Notes

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
LEAST_STEP_S = 0.25

log = logging.getLogger(__name__)


class Dates:
    def __init__(self, date: Callable[[], float], notes: Notes) -> None:
        self._date, self._notes, self._boot = date, notes, BOOT_ID.read_text()
        self._noted_s = self._ahead_s = 0.0
        with suppress(DecodeError, ValueError):
            self._noted_s, boot = json.decode(notes.read_note(CLOCK), type=tuple[float, str])
            # A reboot may have set the date back again, and to be behind twice would revive blocks.
            self._ahead_s = self._noted_s if boot == self._boot else max(self._noted_s, 0)
        if abs(self._ahead_s) > LEAST_STEP_S:
            self._warn()

    def own(self) -> float:
        """At which the node's clock is to start."""
        return self._date() + self._ahead_s

    def follow(self, clock: Callable[[], float]) -> None:
        """The date is read twice, so that a pause of the process is not taken for a step."""
        before_s, clock_s, after_s = self._date(), clock(), self._date()
        ahead_s = clock_s - after_s
        if abs(after_s - before_s) < LEAST_STEP_S < abs(ahead_s - self._noted_s):
            self._noted_s = ahead_s
            self._notes.try_to_write(CLOCK, json.encode((ahead_s, self._boot)))
            self._warn()

    def _warn(self) -> None:
        log.warning("its clock is %+.1f s from the date; see docs/retention.md", self._noted_s)
