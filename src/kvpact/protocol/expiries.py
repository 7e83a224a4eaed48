"""Entries of the log that shorten the time of stored writes. Pure: no I/O and no clock.

Releases 0.10 and 0.11 made them, and they still hold. A write's own expiry is stored with each copy
of it, and nothing notes where the copies lie. So the earlier time goes into the log, which reaches
all copies, also those on nodes that are away or in backups. When it comes, they are withdrawn.

The entry is needed until the writes' own expiry, and may then leave the log as `horizons.py` says.
"""

import struct
from collections.abc import Iterable
from heapq import heapify, heappop, heappush
from math import ceil, inf
from typing import NamedTuple

from kvpact.protocol.debts import is_debt
from kvpact.protocol.horizons import EXPIRY, FOR_EVER
from kvpact.protocol.revocations import WINDOW_STAMPS, Log

SKEW_S = 60  # by which the nodes' clocks may differ
ROUND_S = 300  # entries leave the log this often, many at a time

# The kind, until when it is needed, the start of the tenant's id, a stamp that WINDOW_STAMPS
# divides, a bit for each stamp from that on, their Unix time in milliseconds, and more of that id.
_ENTRY = struct.Struct("<BI3sQQ6s2s")


class Outlasting(NamedTuple):
    """A write that is to end before its own expiry."""

    stamp: int
    tenant: bytes = b""
    expires_s: float = inf
    date_s: float = inf


class _Expiry(NamedTuple):
    time_s: float
    first: int
    bits: int
    entry: bytes


def needed_for(expires_s: float, horizon_s: int) -> int:
    """Until when an entry is needed that matters until that time, or 0 for ever."""
    rounds = ceil(min(max(expires_s + SKEW_S, horizon_s), FOR_EVER) / ROUND_S)
    return min(rounds * ROUND_S, FOR_EVER) % FOR_EVER


def expiries(writes: Iterable[Outlasting], time_s: float, horizon_s: int = 0) -> list[bytes]:
    """The entries by which these writes expire at that Unix time, in a log with that horizon."""
    windows: dict[tuple[int, bytes, int], int] = {}
    for stamp, tenant, expires_s, _ in writes:
        key = needed_for(expires_s, horizon_s), tenant, stamp - stamp % WINDOW_STAMPS
        windows[key] = windows.get(key, 0) | 1 << stamp % WINDOW_STAMPS
    time_ms = max(int(time_s * 1000), 0).to_bytes(6, "little")
    return [
        _ENTRY.pack(EXPIRY, until_s, tenant, first, bits, time_ms, tenant[3:])
        for (until_s, tenant, first), bits in windows.items()
    ]


def _read(entry: bytes) -> tuple[int, _Expiry]:
    _, until_s, _, first, bits, time_ms, _ = _ENTRY.unpack(entry)
    time_s = int.from_bytes(time_ms, "little") / 1000
    expiry = _Expiry(time_s, first - first % WINDOW_STAMPS, bits, entry)
    return until_s or FOR_EVER, expiry


class Expiries:
    """Those of one log."""

    def __init__(self, log: Log) -> None:
        self.count = 0
        self._log = log
        self._by_until: dict[int, list[bytes]] = {}
        # In the order of their times, and only those that are the earliest for some write.
        self._by_window: dict[int, list[_Expiry]] = {}
        self._coming: list[_Expiry] = []  # a heap

    def add(self, entries: Iterable[bytes]) -> None:
        """Those that the log has just gained, of any kinds."""
        for entry in entries:
            if entry[0] == EXPIRY and not is_debt(entry):
                until_s, expiry = _read(entry)
                self.count += 1
                self._by_until.setdefault(until_s, []).append(entry)
                self._list(expiry.first, [*self._by_window.get(expiry.first, ()), expiry])
                heappush(self._coming, expiry)

    def follow_horizon(self) -> None:
        """Forgets those that the log has lost. The horizon revokes all their writes."""
        over = [until_s for until_s in self._by_until if until_s < self._log.horizon_s]
        gone = {entry for until_s in over for entry in self._by_until.pop(until_s)}
        for _, (_, first, bits, _) in map(_read, gone):
            self.count -= 1
            self._list(first, [e for e in self._by_window.get(first, ()) if e.entry not in gone])
            if left := self._log.lapsed.pop(first, 0) & ~bits:
                self._log.lapsed[first] = left
        self._coming = [expiry for expiry in self._coming if expiry.entry not in gone]
        heapify(self._coming)

    def lapse(self, clock_s: float) -> bool:
        """Withdraws the writes whose time has come. False if there are none."""
        lapsed, count = self._log.lapsed, len(self._coming)
        while self._coming and self._coming[0].time_s <= clock_s:
            _, first, bits, _ = heappop(self._coming)
            lapsed[first] = lapsed.get(first, 0) | bits
        return len(self._coming) < count

    def of(self, stamp: int) -> float:
        """The earliest time that any gives the write."""
        return earliest.time_s if (earliest := self._earliest(stamp)) else inf

    def entry_for(self, stamp: int, time_s: float) -> bytes | None:
        """One that ends the write by then."""
        earliest = self._earliest(stamp)
        return earliest.entry if earliest and earliest.time_s <= time_s else None

    def _earliest(self, stamp: int) -> _Expiry | None:
        at = stamp % WINDOW_STAMPS
        return next((e for e in self._by_window.get(stamp - at, ()) if e.bits >> at & 1), None)

    def _list(self, first: int, candidates: list[_Expiry]) -> None:
        self._by_window.pop(first, None)
        covered = 0
        for expiry in sorted(candidates):
            if expiry.bits & ~covered:
                covered |= expiry.bits
                self._by_window.setdefault(first, []).append(expiry)
