"""Why the blocks that have lately left a node did so. Pure: no I/O and no clock.

A block's hash chooses a row of four slots, and pushes out the oldest there. A slot has 29 more bits
of the hash, and the cause. It only explains misses, so what it forgets or mistakes costs nothing.
"""

from mmap import MAP_PRIVATE, mmap

from kvpact.node.memory._native import find_departures, note_departures

SHARE = 1 / 2048  # of the capacity. With blocks of 16 KiB that covers eight turnovers
LEAST_BYTES, MOST_BYTES = 256 << 10, 64 << 20


class Departures:
    def __init__(self, capacity_bytes: int) -> None:
        size_bytes = min(max(int(capacity_bytes * SHARE), LEAST_BYTES), MOST_BYTES)
        self._table = mmap(-1, size_bytes, MAP_PRIVATE)

    def add(self, packed_ids: bytes, cause: int) -> None:
        """`cause` is from `protocol/details.py`."""
        note_departures(self._table, packed_ids, cause)

    def of(self, packed_ids: bytes) -> bytes:
        """Each block's latest cause, or 0."""
        return find_departures(self._table, packed_ids)
