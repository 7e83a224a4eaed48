"""Overwrites erased, retired and expired bytes in a node's memory. Pure: no I/O and no clock.

Such bytes may lie wherever a block once lay: in free room, in the room of a write that has not all
arrived, or in the rest of another block's last grain. Nothing records where. So a *wipe* goes on
until it has seen each grain of the arena in one of two states:

- It is free. The wipe zeroes it.
- It belongs to a complete write that has not ended. The wipe zeroes what the slices leave of it.

No erased byte can come to a grain after that, since no erased write is given room any more. An
expiring write may be, or may have yet to end. So the arena notes those, for a later wipe.
"""

from array import array
from collections.abc import Iterator
from itertools import chain, repeat
from math import inf

from kvpact.node.index.index import Index
from kvpact.node.memory._native import Space
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.node.memory.segment import Segment
from kvpact.timing import EXPIRED_GRACE_S, SWEEP_S, TICK_S, WIPE_PAUSE_S

# A step takes about half a millisecond.
STEP_BYTES = 2 << 20
STEP_BLOCKS, BLOCKS_A_SEGMENT = 1024, 16


class MemoryWipe:
    def __init__(self, index: Index, memory: memoryview) -> None:
        self._index, self._arena, self._memory = index, index.arena, memory
        self._unseen = Space(index.arena.capacity_bytes // GRAIN_BYTES, GRAIN_BYTES)

    @property
    def left_bytes(self) -> int:
        return self._unseen.free_bytes

    def steps(self) -> Iterator[float]:
        """After each, the seconds until the next."""
        rest_s, self._arena.first_expiry_s = TICK_S, inf
        self._index.abandon_ended()
        while left_bytes := self.left_bytes:
            yield from self._around_writes()
            yield from self._in_gaps()
            if self.left_bytes:
                rest_s = TICK_S if self.left_bytes < left_bytes else min(2 * rest_s, SWEEP_S)
                yield rest_s

    def _in_gaps(self) -> Iterator[float]:
        at = 0
        while (at := self._unseen.wipe_gaps(self._memory, self._arena.space, at, STEP_BYTES)) >= 0:
            yield WIPE_PAUSE_S

    def _around_writes(self) -> Iterator[float]:
        published, blocks = self._index.published, 0
        listed = zip(published.scan(), repeat(True))
        for segments, are_listed in chain(listed, zip(self._index.scan_doubts(), repeat(False))):
            if not segments:
                yield WIPE_PAUSE_S
            for segment in segments:
                if segment.published and not (are_listed and published.drop_ended(segment)):
                    self._spare(segment)
                if (blocks := blocks + segment.count + BLOCKS_A_SEGMENT) >= STEP_BLOCKS:
                    blocks = 0
                    yield WIPE_PAUSE_S

    def _spare(self, segment: Segment) -> None:
        """One in doubt may have ended, and still stay. The next wipe must not begin at once."""
        published = self._index.published
        self._unseen.wipe_around(self._memory, self._extents(segment))
        end_s = published.lifetimes.end_s(segment.origin, segment.stamps)
        self._arena.note_expiry(max(end_s, published.clock_s - EXPIRED_GRACE_S))

    def _extents(self, segment: Segment) -> "array[int]":
        arena = self._arena
        extents = list(zip(segment.starts, segment.stored_sizes(0, segment.count), strict=True))
        if not arena.scattered.keys().isdisjoint(segment.starts):
            extents = [each for at, size in extents for each in arena.slices([at], 0, size)]
        return array("Q", chain.from_iterable(extents))
