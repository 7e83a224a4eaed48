"""The note from which a node's timer goes on. It also says how old the notes beside it are."""

import time
from collections.abc import Mapping
from contextlib import suppress
from math import inf
from typing import TypeVar

from msgspec import DecodeError, Struct, json

from kvpact.protocol.clocks import MOST_SPREAD_S, Date, TimerTime

NOTE_BYTES = 320  # all are of one size, so that a full file system has room for the next

Place = TypeVar("Place")


class ClockNote(Struct, array_like=True):
    """Fields go by position, and each release passes over those that came later."""

    # Release 0.11 had one clock for the date and the timer, and only it sets the three optional
    # fields before `slewed_s`.
    ahead_s: float  # of that clock over the date
    boot: str
    timer_s: TimerTime
    uptime_s: float
    least_ahead_s: float | None = None  # once 0.11's clock had come through a reboot
    lost_s: int | None = None  # set while the date was earlier than before that
    lag_s: float | None = None  # the part of `ahead_s` by which the date was known to be behind
    slewed_s: float = 0.0  # the uptime less the raw one
    # Since 0.12.
    old_lead_s: float | None = None  # as in `Timer`
    has_gap: bool = False  # the timer has left out a reboot. Only 0.12 goes by this
    # Since 0.13.
    date_s: Date | None = None
    least_lead_s: float | None = None  # of the date over the timer, before a reboot set it back
    began_s: TimerTime | None = None  # what the timer showed when it began without a note

    @classmethod
    def of(cls, data: bytes) -> "ClockNote | None":
        with suppress(DecodeError, ValueError):
            return json.decode(data, type=cls)
        return None

    def encode(self) -> bytes:
        return json.encode(self).ljust(NOTE_BYTES)

    def lead_of_old_clock_s(self) -> float:
        if self.old_lead_s is not None:
            return self.old_lead_s
        if self.least_ahead_s is None:
            return self.ahead_s
        lag_s = inf if self.lost_s is not None else self.lag_s or 0.0
        return max(self.ahead_s - lag_s, self.least_ahead_s)

    def time_until_s(self, boot: str, date_s: Date, uptime_s: float) -> float:
        """The least that has passed. Copies of a virtual machine have one boot id and two uptimes,
        so the uptime counts only as far as the date agrees."""
        by_date_s = inf if self.date_s is None else date_s - self.date_s
        return max(min(uptime_s - self.uptime_s, by_date_s), 0.0) if self.boot == boot else 0.0


def latest_first(clocks: Mapping[Place, bytes]) -> list[Place]:
    """The places that have these notes. Equal ones keep their order.

    The highest timer is the latest, unless the node has since run from a stale place alone. Only
    the dates show that, so they decide while none is missing or lies ahead."""
    notes = {place: note for place, data in clocks.items() if (note := ClockNote.of(data))}
    until_s = time.time() + MOST_SPREAD_S
    are_dated = all(note.date_s and note.date_s < until_s for note in notes.values())

    def age(place: Place) -> float:
        note = notes.get(place)
        return inf if note is None else -((are_dated and note.date_s) or note.timer_s)

    return sorted(clocks, key=age)
