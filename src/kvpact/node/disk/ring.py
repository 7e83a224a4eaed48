"""A drive's regions, as the node's loop has been told of them. Pure: no I/O and no clock."""

from collections.abc import Collection
from itertools import pairwise

from kvpact.node.disk.layout import ENTRY, Change, Label, Region, any_amended, notes_in

# Of the ring. So early a use earns no second round: most of the first is left.
UNMARKED_SHARE = 0.25
# Retention leaves room for so many regions: two for a write that is under way, and one to carry
# retained blocks into.
FREE_REGIONS = 3


class Ring:
    def __init__(self, label: Label, note_bytes: int = 0) -> None:
        """`note_bytes` is the room that a note takes."""
        self.newest = Region(0, 0, 0)
        self.used_bytes = 0
        self._label, self._note_bytes = label, note_bytes
        self._notes: dict[Region, int] = {}  # how many each has
        self._all_notes = 0
        self._overwritten = 0  # the highest number of a region that has gone

    @property
    def last_markable(self) -> float:
        """Of the regions' numbers."""
        regions = self._label.capacity_bytes / max(self._size_bytes(self.newest), 1)
        return self.newest.number - UNMARKED_SHARE * regions

    @property
    def is_mostly_notes(self) -> bool:
        return 2 * self._all_notes * self._note_bytes >= self._label.capacity_bytes

    def follow(self, change: Change) -> bool:
        """True if it brings a region that is older than others."""
        region, entries, is_new = change.region, change.entries, change.region not in self._notes
        if entries is None:
            if not is_new:
                self._all_notes -= self._notes.pop(region)
                self._overwritten = max(self._overwritten, region.number)
                self.used_bytes -= self._size_bytes(region)
            return False
        self.newest = max(self.newest, region)
        self.used_bytes += is_new * self._size_bytes(region)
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

    def _size_bytes(self, region: Region) -> int:
        return (region.stop - region.first) * self._label.cell_bytes
