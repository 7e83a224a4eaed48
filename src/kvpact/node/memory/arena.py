"""Which bytes of the node's memory are free.

A block is known by where it starts. If no gap holds it whole it lies in several extents, so
freeing as many bytes as it needs is always enough, whatever sizes came before.

A gap that is very short for the block in hand is a *crumb*. A block made of crumbs is slow to move,
and when it goes it leaves the same crumbs to the next one. So the node would stay slow long after
the small blocks that made them had gone. It therefore frees a little more than it needs, and lets
crumbs lie until their neighbours are free too. journal/pauses.md has the trials.
"""

from array import array
from collections.abc import Iterable
from functools import lru_cache
from itertools import accumulate, chain
from math import inf
from typing import TypeAlias

from kvpact.node.memory._native import Space, cut
from kvpact.sizes import Extent

GRAIN_BYTES = 512
# A gap is a crumb if it is shorter than both of these.
CRUMB_BYTES, CRUMB_SHARE = 512 << 10, 1 / 8  # of the block
IDLE_CRUMBS_SHARE = 1 / 8  # of the capacity; beyond it, crumbs are used

Numbers: TypeAlias = "array[int]"
Lengths: TypeAlias = "int | Numbers"
"""The bytes of some blocks: one number for all, or one for each."""


@lru_cache(64)  # a request asks some twenty times, for the same size
def footprint(size: int) -> int:
    return -(-size // GRAIN_BYTES) * GRAIN_BYTES


def footprints(sizes: Iterable[int]) -> Numbers:
    return array("Q", [size + -size % GRAIN_BYTES for size in sizes])


def _crumb_bytes(length: int) -> int:
    return min(int(length * CRUMB_SHARE), CRUMB_BYTES)


class Arena:
    def __init__(self, capacity_bytes: int) -> None:
        self.space = Space(capacity_bytes // GRAIN_BYTES, GRAIN_BYTES)
        self.capacity_bytes = self.space.free_bytes
        # The blocks in several extents, by start. Each extent is two numbers: a start and a length.
        self.scattered: dict[int, Numbers] = {}
        self.first_expiry_s = inf  # of the writes whose bytes may lie in it, listed or not
        self.spills = 0  # how often room was freed that may hold an erased tenant's late bytes
        self._taken_bytes = 0

    def note_expiry(self, expires_s: float) -> None:
        """Of a write that has room here, or is about to."""
        self.first_expiry_s = min(self.first_expiry_s, expires_s)

    @property
    def free_bytes(self) -> int:
        return self.space.free_bytes

    @property
    def was_used(self) -> bool:
        return self._taken_bytes > 0

    def bytes_to_avoid_crumbs(self, count: int, size: int) -> int:
        """For blocks that fit: how much more is worth freeing, so that they need no crumbs."""
        length = footprint(size)
        wanted = count * length
        in_crumbs = wanted - self.space.bytes_in_gaps(_crumb_bytes(length), wanted)
        allowed = wanted + int(self.capacity_bytes * IDLE_CRUMBS_SHARE) - self.space.free_bytes
        return max(min(in_crumbs, allowed), 0)

    def take(self, count: int, size: int) -> Numbers:
        """The starts of `count` blocks. There must be room."""
        length = footprint(size)
        assert 0 < count * length <= self.space.free_bytes
        self._taken_bytes += count * length
        starts = array("Q", self.space.take(count, length))
        for _ in range(count - len(starts)):
            extents = self._take_extents(length)
            self.scattered[extents[0]] = extents
            starts.append(extents[0])
        return starts

    def take_each(self, lengths: Numbers) -> Numbers:
        """As `take`, for blocks with these footprints."""
        if together := self.space.take(1, total := sum(lengths)):
            self._taken_bytes += total
            return array("Q", accumulate(lengths[:-1], initial=int.from_bytes(together, "little")))
        return array("Q", [self.take(1, length)[0] for length in lengths])

    def free_all_but(self, start: int, size: int, kept: list[Extent]) -> None:
        """Those stretches of the block are in order, and share no grain."""
        freed, at = array("Q"), 0
        for offset, length in [*kept, (footprint(size), 0)]:
            if unused := offset - offset % GRAIN_BYTES - at:
                freed.extend(chain(*self.slices([start], at, unused)))
            at = footprint(offset + length)
        self.space.give_extents(freed)

    def dissolve(self, starts: Numbers) -> None:
        """These are blocks no more. Their room stays taken, for `join`."""
        for start in self.scattered.keys() & starts:
            del self.scattered[start]

    def join(self, extents: Iterable[Extent]) -> int:
        """Make one block of room that is taken, and return its start. Extents need not begin or
        end with a grain, but two may share one only if the second goes on from the first."""
        joined = array("Q")
        for offset, length in extents:
            if joined and joined[-2] + joined[-1] == offset:
                joined[-1] += length
            else:
                joined.extend((offset, length))
        self.scattered[joined[0]] = joined
        return joined[0]

    def footprint_at(self, start: int, size: int) -> int:
        """Of a block that may have been joined."""
        if (extents := self.scattered.get(start)) is None:
            return footprint(size)
        pairs = zip(extents[::2], extents[1::2], strict=True)
        return sum([footprint(offset % GRAIN_BYTES + length) for offset, length in pairs])

    def give(self, starts: Numbers, size: Lengths) -> None:
        if not isinstance(size, int):
            extents = map(self.scattered.pop, starts, zip(starts, size, strict=True))
            return self.space.give_extents(array("Q", chain.from_iterable(extents)))
        if (scattered := self.scattered) and not scattered.keys().isdisjoint(starts):
            whole = array("Q", [start for start in starts if start not in scattered])
            for start in scattered.keys() & starts:
                self.space.give_extents(scattered.pop(start))
            starts = whole
        self.space.give(starts, footprint(size))

    def slices(self, starts: Iterable[int], offset: int, size: int) -> list[Extent]:
        """The extents of `size` bytes at `offset` in each of these blocks."""
        extents = []
        for start in starts:
            if start in self.scattered:
                extents += cut(self.scattered[start], offset, size)
            else:
                extents.append((start + offset, size))
        return extents

    def _take_extents(self, length: int) -> Numbers:
        # Crumbs are used from a point that creeps round the arena, so those just behind it lie
        # longest. A fixed point would waste the idle share on crumbs beside blocks that never go.
        crumbs_start = int(self._taken_bytes * IDLE_CRUMBS_SHARE) % self.capacity_bytes
        extents, free_after = array("Q"), self.space.free_bytes - length
        for least_bytes, start in ((_crumb_bytes(length), 0), (1, crumbs_start), (1, 0)):
            if missing := self.space.free_bytes - free_after:
                extents.frombytes(self.space.take_extents(missing, least_bytes, start))
        return extents
