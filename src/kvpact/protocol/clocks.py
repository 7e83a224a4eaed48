"""What executors and nodes tell each other of the time. Pure: no I/O and no clock of its own.

A write that expires has two ends, and is served only before both. One is on its node's *timer*,
which may fall behind but never runs ahead, and so may delete it. The other is a *store date*, which
most machines agree on. They may all be wrong, so a date only hides a write.
"""

from collections.abc import Callable
from typing import Annotated, NewType, TypeVar

from msgspec import Meta, Struct

from kvpact.keys.keyring import MAX_RING_KEYS

MOST_SPREAD_S = 1.0  # between the two middle dates. With more, the store date is in doubt
MOST_ERROR_S = 0.25  # in what an executor knows of a node's clocks. With more, it asks again
INSTANT_S = 0.01  # two readings that are so close count as one moment
MOST_READINGS = 8
UNKNOWN_SPREAD_S = LAST_DATE_S = 1e12

Date = NewType("Date", float)
"""Unix time, by one machine or by the store."""
TimerTime = NewType("TimerTime", float)
"""A time on one node's timer. It is compared with no date, and with no time on another's."""

_BOUNDS = Meta(ge=-LAST_DATE_S, le=LAST_DATE_S)
Time = Annotated[float, _BOUNDS]
_Uptime = TypeVar("_Uptime", bound=float)


class MachineCount(Struct, array_like=True, frozen=True, gc=False):
    """From an executor that has heard all members, for those that find some away."""

    members: Annotated[int, Meta(ge=0)]  # a checksum of their addresses
    count: Annotated[int, Meta(ge=1)]  # of their machines


class Clocks(Struct, array_like=True, frozen=True, gc=False):
    """A node's, at one moment."""

    machine: Annotated[bytes, Meta(max_length=64)]
    date_s: Annotated[Date, _BOUNDS]
    timer_s: Annotated[TimerTime, _BOUNDS]  # which only comes back to that node, in a `Filter`
    machines: MachineCount | None = None  # the last that a request has given


class Filter(Struct, array_like=True, gc=False):
    """Which writes the sender of a request accepts. The node passes over all others."""

    date_s: Annotated[Date, _BOUNDS]  # the store date: the later of the two middle ones
    spread_s: Annotated[float, Meta(ge=0, le=UNKNOWN_SPREAD_S)] = 0.0  # down to the earlier one
    # The most that the node's timer can have shown then. If it shows more, so much time has passed
    # unseen: the request was held up, or its sender's machine stood still.
    timer_s: Annotated[TimerTime, _BOUNDS] | None = None
    # Of its encryption keys. It writes with the first.
    key_ids: Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(max_length=MAX_RING_KEYS)] = ()
    machines: MachineCount | None = None  # for the node to pass on

    @property
    def is_sure(self) -> bool:
        return self.spread_s <= MOST_SPREAD_S


def read_together(date: Callable[[], float], uptime: Callable[[], _Uptime]) -> tuple[Date, _Uptime]:
    """A pause of the process between the two must not look like a step of the date."""
    for _ in range(MOST_READINGS):
        before_s, date_s, uptime_s = uptime(), date(), uptime()
        if uptime_s - before_s < INSTANT_S:
            break
    return Date(date_s), uptime_s
