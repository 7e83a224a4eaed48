"""What a node's process leaves for the next one at its seat, as JSON in /dev/shm.

Their times are on the boot's clock, and they end with the boot. One that is lost or stale costs
only a wait, or plain keys.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from kvpact.notes import write_note
from kvpact.store.freezes import Dates
from kvpact.store.seats import Seat, open_own
from kvpact.store.terms import Keeper, SavedTerm

MAX_NOTE_BYTES = 8192

Content = TypeVar("Content")


class SeatNotes:
    """It keeps terms too, so that a successor which starts empty need not wait them out."""

    def __init__(self, seat: Seat, directory: Keeper | None) -> None:
        self._terms, self._dates, self._directory = (
            seat.path("terms"),
            seat.path("dates"),
            directory,
        )
        own_terms = directory.terms if directory else {}
        self.terms = own_terms or _read(self._terms, dict[str, SavedTerm]) or {}
        self.dates = _read(self._dates, Dates)

    def save_terms(self, terms: dict[str, SavedTerm]) -> None:
        if self._directory:
            self._directory.save_terms(terms)
        with suppress(OSError):
            write_note(self._terms, terms)

    def save_dates(self, dates: Dates) -> None:
        with suppress(OSError):
            write_note(self._dates, dates)


def _read(path: Path, kind: type[Content]) -> Content | None:
    unreadable = (OSError, msgspec.DecodeError, UnicodeDecodeError, RecursionError)
    with suppress(*unreadable), open_own(path, os.O_RDONLY) as file:
        return msgspec.json.decode(file.read(MAX_NOTE_BYTES), type=kind)
    return None
