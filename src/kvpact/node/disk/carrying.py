"""Which old blocks a drive must copy forward before its ring comes to them. Pure: no I/O, no clock.

The ring may not overwrite retained blocks. After a move it may overwrite none (`compaction.py`),
nor while renewals have filled most of it with notes, since the drive is not full then.

Such blocks are *carried* forward only where that gains room. The ring passes over a region that has
too many of them, so however long a stretch of those is, no write waits for it. A note must outlast
its block, so one whose block stays behind is written again.

Carrying is background work while the ring is some way off, and *urgent* once the next write could
come to those blocks.
"""

from collections.abc import Container, Iterator
from itertools import islice
from operator import attrgetter

from kvpact.node.disk.bay import Bay
from kvpact.node.disk.compaction import Compaction
from kvpact.node.disk.layout import Entry, Region

CALL_BLOCKS, BATCH_NOTES = 256, 4096  # in one call
# Of a region. Retention has at most 40% of a drive, so a fifth of the regions always have less.
MOST_RETAINED_SHARE = 1 / 2
# How far it looks ahead of the ring: so many writes, and so many regions beyond those.
AHEAD_WRITES, AHEAD_REGIONS = 4, 2
URGENT_WRITES, URGENT_REGIONS = 2, 1

Carried = dict[Region, list[Entry]]

_sector = attrgetter("sector")


class Carrying:
    def __init__(self, bay: Bay, compaction: Compaction, write_bytes: int) -> None:
        """`write_bytes` is as for `Compaction`."""
        self._bay, self._index, self._ring = bay, bay.index, bay.ring
        self._compaction, self._write_bytes = compaction, write_bytes
        # By whether it is urgent: the newest region when it began. So it ends within one round.
        self._up_to: dict[bool, Region] = {}
        self._fenced: set[Region] = set()  # see `_fence`
        assert bay.drive
        bay.drive.spared.append(self._fenced)
        self.is_in_place = False  # what was last taken. That call has no room for notes

    @property
    def is_behind(self) -> bool:
        """With the retained blocks, so that only a short write is sure not to come to them."""
        index = self._index
        return bool(index.retaining) and any(map(index.retained_bytes_in, self._ahead(False)))

    def renew_notes(self) -> bool:
        """Some of those that the ring is coming to. False if there are none."""
        index = self._index
        if index.noted and (index.retaining or self._bay.packed):
            for region in filter(index.noted.__contains__, self._ahead(is_urgent=False)):
                index.renew_notes(region, self._bay.packed, CALL_BLOCKS)
                return True
        return False

    def take(self, is_urgent: bool) -> Carried:
        """For one call. Nothing once the way is clear."""
        last = self._up_to.setdefault(is_urgent, self._ring.newest)
        carried, size_bytes = self._in_place(is_urgent, last), 0
        self.is_in_place = bool(carried)
        for region, entry in () if carried else islice(self._due(is_urgent, last), CALL_BLOCKS):
            carried.setdefault(region, []).append(entry)
            if (size_bytes := size_bytes + entry.footprint) >= self._write_bytes:
                break
        if not carried:
            del self._up_to[is_urgent]
        self._fence(but_for=carried if self.is_in_place else ())
        return carried

    def _fence(self, but_for: Container[Region]) -> None:
        """A new region is as wide as its first block wants. It must not reach into old blocks."""
        self._fenced.clear()
        if self._keeps_all:
            size_bytes = self._compaction.gap_bytes(is_urgent=False) + 2 * self._ring.widest_bytes
            for region in self._ring.within(size_bytes, self._bay.packed.__contains__):
                if region not in but_for and any(self._index.served_in(region)):
                    self._fenced.add(region)

    def _in_place(self, is_urgent: bool, last: Region) -> Carried:
        """A ring that has been overwriting has no gap yet. To make one, it rewrites all of the next
        region in one call, since the first block that goes there ends the others."""
        index, ring, packed = self._index, self._ring, self._bay.packed
        packed.clear()
        if not self._keeps_all:
            return {}
        self._with_holes(is_urgent)
        call_bytes = self._write_bytes + 2 * max(index.sizes, default=0) - self._rest_bytes
        for region in ring.within(
            call_bytes, lambda each: each in packed or each in index.retaining
        ):
            if region <= last and (entries := sorted(index.served_in(region), key=_sector)):
                return {region: entries}
        return {}

    @property
    def _rest_bytes(self) -> int:
        """Of the newest region, after the notes that the next call may bring."""
        ring = self._ring
        return ring.rest_bytes - min(len(self._index.notes), BATCH_NOTES) * ring.note_bytes

    @property
    def _keeps_all(self) -> bool:
        return self._compaction.is_on or self._ring.is_mostly_notes

    def _due(self, is_urgent: bool, last: Region) -> Iterator[tuple[Region, Entry]]:
        index = self._index
        for region in self._with_holes(is_urgent) if self._keeps_all else ():
            entries = index.served_in(region) if region <= last else iter(())
            if first := next(entries, None):  # one region at a time fits where it was
                yield region, first
                yield from ((region, entry) for entry in entries)
                return
        for region in self._ahead(is_urgent) if index.retaining else ():
            if region <= last and region in index.retaining:
                yield from ((region, entry) for entry in index.retained_in(region))

    def _with_holes(self, is_urgent: bool) -> list[Region]:
        """The regions that make up the gap, but for those that are `Bay.packed`, which it notes.
        Those have at most half of the holes beyond the gap, so the others have enough."""
        index, label = self._index, self._bay.label
        gap_bytes = self._compaction.gap_bytes(is_urgent) - self._rest_bytes
        least_share = (index.hole_bytes - gap_bytes) / label.capacity_bytes / 2

        def is_packed(region: Region) -> bool:
            if index.holes_in(region) < least_share * self._ring.size_bytes(region):
                self._bay.packed.add(region)
            return region in self._bay.packed

        return self._ring.within(gap_bytes, is_packed)

    def _ahead(self, is_urgent: bool) -> list[Region]:
        writes = URGENT_WRITES if is_urgent else AHEAD_WRITES
        regions = URGENT_REGIONS if is_urgent else AHEAD_REGIONS
        size_bytes = writes * self._write_bytes + regions * self._ring.size_bytes(self._ring.newest)
        return self._ring.within(size_bytes, self._is_passed_over)

    def _is_passed_over(self, region: Region) -> bool:
        most_bytes = MOST_RETAINED_SHARE * self._ring.size_bytes(region)
        return region in self._bay.packed or self._index.retained_bytes_in(region) > most_bytes
