"""How a drive finds room for blocks from other nodes. Pure: no I/O and no clock.

A ring overwrites its oldest blocks, however many *holes* it has: the places of blocks that were
given away, trimmed or revoked. A move must not evict while there is room. So the ring *compacts*:
it carries all blocks forward, which closes the holes. It does so for the move's blocks and for as
many others, whose room the move has taken. That bounds the extra writes by the size of the move.
A drive with next to no holes is full, and evicts.
"""

from kvpact.node.disk.bay import Bay
from kvpact.node.disk.layout import Entry

LEAST_HOLES_SHARE = 1 / 32  # of a drive. To close fewer, it would rewrite too much for each


class Compaction:
    def __init__(self, bay: Bay, write_bytes: int) -> None:
        """One write has at most `write_bytes`, and one block more."""
        self.coming_bytes = 0  # have moved here, and may be waiting for the drive
        self._index, self._ring, self._write_bytes = bay.index, bay.ring, write_bytes
        self._least_bytes = bay.label.capacity_bytes * LEAST_HOLES_SHARE
        self._owed_bytes = 0  # may be written before it evicts again

    @property
    def spare_bytes(self) -> float:
        """What it can take before it is full."""
        return self._free_bytes - self._gap_bytes - self._least_bytes

    @property
    def is_on(self) -> bool:
        return self._owed_bytes > 0 and self.spare_bytes >= 0

    def note_move(self, size_bytes: int) -> None:
        owed_bytes = max(self._owed_bytes, self._gap_bytes) + 2 * size_bytes
        self._owed_bytes = min(owed_bytes, self._free_bytes)

    def note_write(self, entries: list[Entry]) -> None:
        """Of new blocks."""
        if self._owed_bytes or self.coming_bytes:
            size_bytes = sum([self._index.cost_bytes(entry.footprint) for entry in entries])
            self._owed_bytes = max(self._owed_bytes - size_bytes, 0)
            self.coming_bytes = max(self.coming_bytes - size_bytes, 0)

    def gap_bytes(self, is_urgent: bool) -> int:
        """To be kept empty ahead of the ring. Background work keeps room for one more write, so
        that the replicas' blocks do not wait for the copying that a move's blocks need."""
        more_bytes = min(self._write_bytes, int(self._least_bytes / 2))
        return self._gap_bytes + (0 if is_urgent else more_bytes)

    @property
    def _free_bytes(self) -> int:
        return self._ring.unused_bytes + self._index.hole_bytes

    @property
    def _gap_bytes(self) -> int:
        """A write must leave room for the next region's blocks. A failed one wastes a region, and
        retained blocks must still have somewhere to go then."""
        regions = 2 if self._index.retaining else 1
        block_bytes = max(self._index.sizes, default=0)
        return regions * self._ring.widest_bytes + self._write_bytes + 2 * block_bytes
