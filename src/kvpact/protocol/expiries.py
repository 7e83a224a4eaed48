"""Entries of the log that shorten the time of stored writes. Pure: no I/O and no clock.

A write's own expiry is stored with every copy of it, and never changes. A later offload may set an
earlier time, and nothing notes where the copies lie. So that time goes into the log, which reaches
all copies, also those on nodes that are away or in backups. When it comes, they are withdrawn.
"""

import struct
from collections.abc import Iterable
from heapq import heappop, heappush
from math import inf

from kvpact.protocol.revocations import ENTRY, EXPIRY, MAX_ENTRIES, WINDOW_STAMPS

MAX_EXPIRIES = MAX_ENTRIES // 4  # so that offloads leave room for an operator's entries

# An entry's subject. Its number is a Unix time in milliseconds.
_WINDOW = struct.Struct("<QQ")  # a stamp that WINDOW_STAMPS divides, and a bit for each from it on


def expiries(stamps: Iterable[int], expires_s: float) -> list[bytes]:
    """The entries by which these writes expire at that Unix time."""
    windows: dict[int, int] = {}
    for stamp in stamps:
        first = stamp - stamp % WINDOW_STAMPS
        windows[first] = windows.get(first, 0) | 1 << stamp - first
    at_ms = max(int(expires_s * 1000), 0)
    return [ENTRY.pack(EXPIRY, _WINDOW.pack(*window), at_ms) for window in windows.items()]


class Expiries:
    """Those of one log."""

    def __init__(self) -> None:
        self.count = 0
        self._by_window: dict[int, list[tuple[float, int]]] = {}
        self._coming: list[tuple[float, int, int]] = []  # a heap

    def add(self, entries: Iterable[bytes]) -> None:
        """New ones, of any kinds."""
        for kind, subject, at_ms in map(ENTRY.unpack, entries):
            if kind == EXPIRY:
                first, bits = _WINDOW.unpack(subject)
                first -= first % WINDOW_STAMPS
                self._by_window.setdefault(first, []).append((at_ms / 1000, bits))
                heappush(self._coming, (at_ms / 1000, first, bits))
                self.count += 1

    @property
    def next_s(self) -> float:
        return self._coming[0][0] if self._coming else inf

    def of(self, stamp: int) -> float:
        """The earliest time that any gives the write."""
        at = stamp % WINDOW_STAMPS
        times = [time_s for time_s, bits in self._by_window.get(stamp - at, ()) if bits >> at & 1]
        return min(times, default=inf)

    def take_due(self, clock_s: float) -> list[tuple[int, int]]:
        """The windows of those whose time has come."""
        due = []
        while self.next_s <= clock_s:
            due.append(heappop(self._coming)[1:])
        return due
