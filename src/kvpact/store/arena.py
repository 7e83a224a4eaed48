"""Which bytes of the node's memory are free.

A block is known by where it starts. It may lie in several extents, so freeing as many bytes as it
needs is always enough, whatever sizes came before. With one block size every block is one extent,
and freed blocks go to their next owner as they are, a whole batch in one step.
"""

from array import array
from collections.abc import Iterable
from typing import TypeAlias

from kvpact.sizes import Extent

GRAIN_BYTES = 512

Numbers: TypeAlias = "array[int]"


def footprint(size: int) -> int:
    return -(-size // GRAIN_BYTES) * GRAIN_BYTES


class Arena:
    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = self.free_bytes = capacity_bytes // GRAIN_BYTES * GRAIN_BYTES
        self.scattered: dict[int, list[Extent]] = {}  # the blocks in several extents, by start
        self._lengths: dict[int, int] = {0: self.free_bytes}  # of free extents, by start
        self._starts: dict[int, int] = {self.free_bytes: 0}  # of free extents, by end
        self._spare = array("Q")  # starts of freed blocks that are in no free extent yet
        self._spare_bytes = 0  # the footprint of each

    def occupy(
        self, blocks: Iterable[tuple[Numbers, int]], scattered: dict[int, list[Extent]]
    ) -> None:
        """In a new arena, mark blocks as taken. Each item is some starts and their blocks' size."""
        self.scattered = scattered
        taken = [extent for extents in scattered.values() for extent in extents]
        for starts, size in blocks:
            length = footprint(size)
            taken += [(start, length) for start in starts if start not in scattered]
        self._lengths, self._starts, self.free_bytes, end = {}, {}, 0, 0
        for start, length in [*sorted(taken), (self.capacity_bytes, 0)]:
            if start > end:
                self._free(end, start - end)
                self.free_bytes += start - end
            end = start + length

    def take(self, count: int, size: int) -> Numbers:
        """The starts of `count` blocks, the most recently freed first. There must be room."""
        length = footprint(size)
        self.free_bytes -= count * length
        assert count > 0 and self.free_bytes >= 0
        if length != self._spare_bytes:
            self._merge_spare(length)
        starts = self._spare[-count:]
        del self._spare[-count:]
        while wanted := count - len(starts):
            start, got = self._take_extent(wanted * length, length)
            if got >= length:
                starts.extend(range(start, start + got, length))
                continue
            extents = self.scattered[start] = [(start, got)]
            while got < length:
                extents.append(self._take_extent(length - got, GRAIN_BYTES))
                got += extents[-1][1]
            starts.append(start)
        return starts

    def give(self, starts: Numbers, size: int) -> None:
        length = footprint(size)
        self.free_bytes += len(starts) * length
        if length != self._spare_bytes:
            self._merge_spare(length)
        if not self.scattered:
            self._spare += starts
            return
        for start in starts:
            if start not in self.scattered:
                self._spare.append(start)
            for extent in self.scattered.pop(start, ()):
                self._free(*extent)

    def slices(self, starts: Iterable[int], offset: int, size: int) -> list[Extent]:
        """The extents of `size` bytes at `offset` in each of these blocks."""
        if not (scattered := self.scattered):
            return [(start + offset, size) for start in starts]
        extents = []
        for start in starts:
            if start in scattered:
                extents += _cut(scattered[start], offset, size)
            else:
                extents.append((start + offset, size))
        return extents

    def _take_extent(self, most_bytes: int, unit_bytes: int) -> Extent:
        """From the latest free extent: whole units, or all of it if it is less than one."""
        start, length = self._lengths.popitem()
        taken = min(most_bytes, length // unit_bytes * unit_bytes or length)
        if taken < length:
            self._lengths[start + taken] = length - taken
            self._starts[start + length] = start + taken
        else:
            del self._starts[start + length]
        return start, taken

    def _merge_spare(self, next_length: int) -> None:
        for start in self._spare:
            self._free(start, self._spare_bytes)
        self._spare, self._spare_bytes = array("Q"), next_length

    def _free(self, start: int, length: int) -> None:
        end = start + length
        if end in self._lengths:
            end += self._lengths.pop(end)
        if start in self._starts:
            start = self._starts.pop(start)
            del self._lengths[start]
        self._lengths[start], self._starts[end] = end - start, start


def _cut(extents: list[Extent], offset: int, size: int) -> list[Extent]:
    pieces = []
    for start, length in extents:
        if offset + size <= length:
            pieces.append((start + offset, size))
            break
        if offset < length:
            pieces.append((start + offset, length - offset))
            size -= length - offset
        offset = max(offset - length, 0)
    return pieces
