"""Overwrites erased, retired and expired bytes on a drive. Every call may block.

Such bytes may also lie where no entry says so: past the end of a region that has been reused, in
blocks that a crash kept from their commit, or under an earlier label. So a *wipe* zeroes all of the
cells that is neither a summary nor a block to be kept. It reads first, and so writes nothing twice.

Its steps come between the drive's writes. Those bring no erased block any more, so what the wipe
has passed stays clean.
"""

from collections import deque
from collections.abc import Callable, Container
from itertools import chain
from math import inf

from kvpact.node.disk.drive import Drive
from kvpact.node.disk.layout import ENTRY, PAGE_BYTES, SECTOR_BYTES, Entry, Region, round_up
from kvpact.timing import EXPIRED_GRACE_S, EXPIRED_WIPE_S

STEP_BYTES = 16 << 20  # at most
CALL_BYTES = 1 << 20  # at most
LEAST_COST_BYTES = 128 << 10  # what a shorter call counts for
STEP_S = 0.1
REST_S = 60.0  # between two wipes for expiries


EndOf = Callable[[Region, Entry], float]
"""As `DriveIndex.end_s`."""


class Stride:
    """How much a step does. Writes wait for it, so it is to take a tenth of a second or so,
    however slow the drive is. Pure: time is given."""

    def __init__(self) -> None:
        self.size_bytes = min(CALL_BYTES, STEP_BYTES)

    def note(self, took_s: float) -> None:
        if took_s > 2 * STEP_S:
            self.size_bytes = max(int(self.size_bytes * STEP_S / took_s), CALL_BYTES)
        elif took_s < STEP_S:
            self.size_bytes *= 2
        self.size_bytes = min(self.size_bytes, STEP_BYTES)


class DriveWipe:
    def __init__(
        self, drive: Drive, end_s: EndOf, by_s: float, cells: Container[int] | None = None
    ) -> None:
        """It spares the writes that end after `by_s`. It passes over the regions that have none of
        these `cells`, if any are given."""
        self._end_s, self._by_s, self._cells = end_s, by_s, cells
        self.at = drive.label.cell_at(0)  # all before this is clean
        self._drive, self._label = drive, drive.label
        self._gaps = deque[tuple[int, int]]()  # the starts and stops that are left of one region
        self._version: object = None  # of that region, when they were listed

    def step(self, step_bytes: int) -> bool:
        """True once all is clean. Each step syncs its zeros, since a failed sync loses them, and
        only the call that makes it hears of that."""
        written_bytes, is_first = self._drive.lifetime_bytes, self.at == self._label.cell_at(0)
        is_done = self._zero_some(step_bytes)
        if is_first or is_done or self._drive.lifetime_bytes != written_bytes:
            self._drive.sync()  # the first may have read the zeros of a wipe that failed
        return is_done

    def _zero_some(self, step_bytes: int) -> bool:
        label, cost_bytes = self._label, 0
        while (cell := (self.at - label.cell_at(0)) // label.cell_bytes) < label.cells:
            if cost_bytes >= step_bytes:
                return False
            if not self._gaps and self._cells is not None and cell not in self._cells:
                self.at = label.cell_at(cell + 1)
                continue
            if not self._gaps or self._version != self._drive.version_at(cell):
                self._gaps, self._version = self._gaps_at(cell), self._drive.version_at(cell)
            start, stop = self._gaps[0]
            start = min(self._drive.next_data(max(start, self.at)), stop)
            if size := min(stop - start, CALL_BYTES):
                self._drive.zero(start, size)
            self.at, cost_bytes = start + size, cost_bytes + max(size, LEAST_COST_BYTES)
            if self.at == stop:
                self._gaps.popleft()
        return True

    def _gaps_at(self, cell: int) -> deque[tuple[int, int]]:
        """The last is empty, and lies at the region's end."""
        region, packed, summary_bytes = self._drive.entries_at(cell)
        first, end = self._label.cell_at(region.first), self._label.cell_at(region.stop)
        ends_s = {e: self._end_s(region, e) for e in map(Entry._make, ENTRY.iter_unpack(packed))}
        spared = {entry: end_s for entry, end_s in ends_s.items() if end_s > self._by_s}
        self._drive.expiries.note(region, min(spared.values(), default=inf))
        kept = sorted((entry.sector * SECTOR_BYTES, entry.end) for entry in spared)
        kept.append((end - first - round_up(summary_bytes, PAGE_BYTES), end - first))
        gaps, at = deque[tuple[int, int]](), self.at
        for start, stop in kept:
            if at < first + start:
                gaps.append((at, first + start))
            at = max(at, first + stop)
        gaps.append((end, end))
        return gaps


class ExpiryWipe:
    """The wipes of one drive for its expired bytes. The loop calls all but `step`."""

    def __init__(self, drive: Drive, end_s: EndOf, clock_s: float) -> None:
        self._drive, self._end_s, self._next_s = drive, end_s, -inf
        self._newest = drive.newest  # when the last wipe began
        self._cells: set[int] = set()  # until a wipe of them has succeeded
        self._since_s = inf  # their first expiry
        self._wipe: DriveWipe | None = None
        self._anywhere_s = deque[float]()  # ends that a step has yet to note for all cells
        if drive.had_bytes:
            self.note_anywhere(clock_s)

    def note_anywhere(self, end_s: float) -> None:
        """Any cell may have bytes that ended then. Of several times it keeps the first two, since
        a step may be taking one."""
        if len(self._anywhere_s) < 2:
            self._anywhere_s.append(end_s)

    @property
    def first_expiry_s(self) -> float:
        return min(self._drive.expiries.first_s, self._since_s, *self._anywhere_s.copy())

    def is_due(self, clock_s: float) -> bool:
        return clock_s >= max(self.first_expiry_s + EXPIRED_WIPE_S, self._next_s)

    def step(self, clock_s: float, step_bytes: int) -> None:
        """As `DriveWipe.step`. After a failure it begins again, as a sync may have failed."""
        drive, by_s = self._drive, clock_s - EXPIRED_GRACE_S
        if not (wipe := self._wipe):
            self._since_s = self.first_expiry_s
            while self._anywhere_s:
                drive.expiries.note(Region(0, 0, drive.label.cells), self._anywhere_s.popleft())
            # The blocks of a list that is unread could not be told apart.
            later = {*chain(*drive.unread.values())}
            if drive.newest != self._newest:  # a busy drive will have filled it by the next wipe
                _, first, stop = self._newest = drive.newest
                later.update(range(first, stop))
            self._cells |= drive.expiries.take(by_s, later)
            wipe = DriveWipe(drive, self._end_s, by_s, self._cells)
        self._wipe, self._next_s = None, clock_s + REST_S
        if wipe.step(step_bytes):
            self._cells, self._since_s = set(), inf
        else:
            self._wipe, self._next_s = wipe, -inf
