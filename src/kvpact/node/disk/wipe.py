"""Overwrites erased and retired bytes on a drive. Every call may block, as those of `Drive` do.

Such bytes may also lie where no entry says so: past the end of a region that has been reused, in
blocks that a crash kept from their commit, or under an earlier label. So a *wipe* zeroes all of the
cells that is neither a summary nor a block to be kept. It reads first, and so writes nothing twice.

Its steps take turns with the drive's writes. Those bring no erased block any more, so what the wipe
has passed stays clean.
"""

from collections import deque
from collections.abc import Callable

from kvpact.node.disk.drive import Drive
from kvpact.node.disk.layout import ENTRY, PAGE_BYTES, SECTOR_BYTES, Entry, round_up

STEP_BYTES = 16 << 20
CALL_BYTES = 1 << 20  # at most
LEAST_COST_BYTES = 128 << 10  # what a shorter call counts for


class DriveWipe:
    def __init__(self, drive: Drive, erases: Callable[[Entry], bool]) -> None:
        self.at = drive.label.cell_at(0)  # all before this is clean
        self._drive, self._label, self._erases = drive, drive.label, erases
        self._gaps = deque[tuple[int, int]]()  # the starts and stops that are left of one region
        self._version: object = None  # of that region, when they were listed

    def step(self) -> bool:
        """True once all is clean. Each step syncs its zeros, since a failed sync loses them, and
        only the call that makes it hears of that."""
        written_bytes, is_first = self._drive.lifetime_bytes, self.at == self._label.cell_at(0)
        is_done = self._zero_some()
        if is_first or is_done or self._drive.lifetime_bytes != written_bytes:
            self._drive.sync()  # the first may have read the zeros of a wipe that failed
        return is_done

    def _zero_some(self) -> bool:
        label, cost_bytes = self._label, 0
        while (cell := (self.at - label.cell_at(0)) // label.cell_bytes) < label.cells:
            if cost_bytes >= STEP_BYTES:
                return False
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
        entries = map(Entry._make, ENTRY.iter_unpack(packed))
        kept = sorted((e.sector * SECTOR_BYTES, e.end) for e in entries if not self._erases(e))
        kept.append((end - first - round_up(summary_bytes, PAGE_BYTES), end - first))
        gaps, at = deque[tuple[int, int]](), self.at
        for start, stop in kept:
            if at < first + start:
                gaps.append((at, first + start))
            at = max(at, first + stop)
        gaps.append((end, end))
        return gaps
