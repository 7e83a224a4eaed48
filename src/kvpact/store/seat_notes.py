"""What a node's process leaves for the next one at its seat, as JSON in /dev/shm.

Their times are on the boot's clock, and they end with the boot. One that is lost or stale costs
only a wait, or some blocks.
"""

import os
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from kvpact.notes import write_note
from kvpact.store.freezes import Freezes
from kvpact.store.rewinds import Leads, Rewinds
from kvpact.store.seats import Seat, open_own
from kvpact.store.staging import Abstentions
from kvpact.store.terms import Keeper, SavedTerm

MAX_NOTE_BYTES = 1 << 20
MAX_ABSTENTIONS = MAX_NOTE_BYTES // 64

Content = TypeVar("Content")


class SeatNotes:
    """It keeps terms too, so that a successor which starts empty need not wait them out."""

    def __init__(self, seat: Seat, directory: Keeper | None) -> None:
        self._seat, self._directory = seat, directory
        own_terms = directory.terms if directory else {}
        self.terms = own_terms or _read(seat.path("terms"), dict[str, SavedTerm]) or {}

    def save_terms(self, terms: dict[str, SavedTerm]) -> None:
        if self._directory:
            self._directory.save_terms(terms)
        self._save("terms", terms)

    def freezes(self, own_lead_s: float, resumed: bool) -> Freezes:
        saved_s = _read(self._seat.path("freezes"), float) if resumed else None
        self._save("freezes", lead_s := own_lead_s if saved_s is None else saved_s)
        return Freezes(lead_s, partial(self._save, "freezes"))

    def rewinds(self, resumed: bool) -> Rewinds:
        leads = (_read(self._seat.path("leads"), Leads) if resumed else None) or Leads()
        self._save("leads", leads)
        return Rewinds(leads, partial(self._save, "leads"))

    def abstentions(self) -> Abstentions:
        return _read(self._seat.path("abstentions"), Abstentions) or []

    def save_abstentions(self, abstentions: Abstentions) -> None:
        self._save("abstentions", abstentions[-MAX_ABSTENTIONS:])

    def _save(self, kind: str, content: object) -> None:
        with suppress(OSError):
            write_note(self._seat.path(kind), content)


def _read(path: Path, kind: type[Content]) -> Content | None:
    unreadable = (OSError, msgspec.DecodeError, UnicodeDecodeError, RecursionError)
    with suppress(*unreadable), open_own(path, os.O_RDONLY) as file:
        return msgspec.json.decode(file.read(MAX_NOTE_BYTES), type=kind)
    return None
