"""A drive's regions, as the node's loop has been told of them. Pure: no I/O and no clock."""

from collections import Counter
from collections.abc import Callable, Collection
from itertools import pairwise

from kvpact.node.disk.layout import (
    ENTRY,
    SECTOR_BYTES,
    Change,
    Entry,
    Label,
    Region,
    any_amended,
    notes_in,
)

# Of the ring. So early a use earns no second round: most of the first is left.
UNMARKED_SHARE = 0.25
# Retention leaves room for so many regions: two for a write that is under way, and one to carry
# retained blocks into.
FREE_REGIONS = 3


class Ring:
    def __init__(self, label: Label, cost_bytes: Callable[[int], int] = int) -> None:
        """`cost_bytes` is as `Drive.cost_bytes`."""
        self.newest = Region(0, 0, 0)
        self.used_bytes = 0
        self._label, self._least_bytes = label, cost_bytes(SECTOR_BYTES)
        self.note_bytes = cost_bytes(SECTOR_BYTES + ENTRY.size)
        self._notes: dict[Region, int] = {}  # how many each has
        self._all_notes = 0
        self._by_first: dict[int, Region] = {}  # of their cells
        self._sizes = Counter[int]()  # of the regions
        self._entries = self._rest_bytes = 0  # of the newest
        self._overwritten = 0  # the highest number of a region that has gone

    @property
    def last_markable(self) -> float:
        """Of the regions' numbers."""
        regions = self._label.capacity_bytes / max(self.size_bytes(self.newest), 1)
        return self.newest.number - UNMARKED_SHARE * regions

    @property
    def is_mostly_notes(self) -> bool:
        return 2 * self._all_notes * self.note_bytes >= self._label.capacity_bytes

    @property
    def unused_bytes(self) -> int:
        return self._label.cells * self._label.cell_bytes - self.used_bytes + self._rest_bytes

    @property
    def widest_bytes(self) -> int:
        """Of the regions."""
        return max(+self._sizes, default=0)

    @property
    def rest_bytes(self) -> int:
        """That the newest region can still take."""
        return self._rest_bytes

    def size_bytes(self, region: Region) -> int:
        return (region.stop - region.first) * self._label.cell_bytes

    def within(self, size_bytes: int, passes_over: Callable[[Region], bool]) -> list[Region]:
        """Those that it comes to before it has written so much beyond the newest, nearest first."""
        newest, label, near = self.newest, self._label, []
        cells = size_bytes / label.cell_bytes
        for distance in range(label.cells):
            if distance >= cells:
                break
            region = self._by_first.get((newest.stop + distance) % label.cells, newest)
            if region != newest and passes_over(region):
                cells += region.stop - region.first
            elif region != newest:
                near.append(region)
        return near

    def follow(self, change: Change) -> bool:
        """True if it brings a region that is older than others."""
        region, entries, is_new = change.region, change.entries, change.region not in self._notes
        if entries is None:
            if not is_new:
                self._all_notes -= self._notes.pop(region)
                self._by_first.pop(region.first, None)
                self._overwritten = max(self._overwritten, region.number)
                self.used_bytes -= self.size_bytes(region)
                self._sizes[self.size_bytes(region)] -= 1
            return False
        if region > self.newest:
            self.newest, self._entries = region, 0
        if region == self.newest and entries:
            self._entries += len(entries) // ENTRY.size
            end = Entry._make(ENTRY.unpack_from(entries)).end
            taken_bytes = max(end + self._entries * ENTRY.size, self._entries * self._least_bytes)
            self._rest_bytes = 0 if change.are_lost else self.size_bytes(region) - taken_bytes
        self._by_first[region.first] = region
        self._sizes[self.size_bytes(region)] += is_new
        self.used_bytes += is_new * self.size_bytes(region)
        has_notes = any_amended(entries) and not change.are_lost
        notes = len(notes_in(entries)) // ENTRY.size if has_notes else 0
        self._notes[region] = self._notes.get(region, 0) + notes
        self._all_notes += notes
        return is_new and region < self.newest

    def goes_soon(self, region: Region, coming_bytes: int) -> bool:
        """Whether it will be among the next two to be overwritten, after so much more, or
        the ring has passed over it."""
        newest, label = self.newest, self._label
        cells = (region.first - newest.stop) % label.cells - coming_bytes / label.cell_bytes
        return cells < 2 * (newest.stop - newest.first) or region.number < self._overwritten

    def can_spare(self, regions: Collection[Region]) -> bool:
        """Whether it could still carry their blocks forward."""
        largest = max([region.stop - region.first for region in regions])
        taken = sorted({region[1:] for region in (*regions, self.newest)})
        gaps = pairwise([(0, 0), *taken, (self._label.cells, 0)])
        return sum([(first - stop) // largest for (_, stop), (first, _) in gaps]) >= FREE_REGIONS
