"""Space in the arena for staged writes. Pure: no I/O and no clock.

Published blocks give way first. If that is not enough, offloads that have gone silent do: at once
if none of their writes is complete, and otherwise only as `orphans.py` allows.
"""

from array import array
from collections.abc import Callable, Collection
from itertools import takewhile
from math import inf

from kvpact.store.arena import Arena, footprint
from kvpact.store.orphans import evictable
from kvpact.store.published import Published
from kvpact.store.staging import Staging, Writes
from kvpact.timing import TICK_S, VERDICT_S


class Room:
    def __init__(
        self,
        arena: Arena,
        published: Published,
        stagings: Collection[Staging],
        abandon: Callable[[Staging], None],
        evict: Callable[[Staging, Writes, int], None],
    ) -> None:
        """`stagings` stays current, with the longest silent first. `abandon` drops all of an
        offload's writes, and `evict` so many of the first of some. Both end in `free`."""
        self._arena = arena
        self._published = published
        self._stagings = stagings
        self._abandon = abandon
        self._evict = evict
        self._scanned_s = -inf

    def allocate(
        self,
        staging: Staging,
        positions: list[int],
        blocks: list[bytes],
        now: float,
        clock_s: float,
    ) -> Writes | None:
        """Writes for as many of the first blocks as are new, differ, and find room."""
        origin, count = staging.origin, len(blocks)
        if not staging.writes.keys().isdisjoint(positions):
            count = next(at for at, position in enumerate(positions) if position in staging.writes)
        if count > 1 and min(len(set(blocks)), len(set(positions))) < len(blocks):
            count = 1
        if not (count := self._make_room(staging, count, now, clock_s)):
            return None
        starts = self._arena.take(count, origin.size)
        self._published.policy.taken_bytes += count * footprint(origin.size)
        sums = array("Q", [0]) * (count * origin.ranks)
        tag = staging.offload.tag
        return Writes(tag, positions[:count], blocks[:count], starts, sums, origin.ranks)

    def free(self, staging: Staging, writes: Writes) -> None:
        """Does nothing while slices are still being copied in. The last to end calls it again."""
        if not writes.arriving:
            size = staging.origin.size
            self._arena.give(writes.starts, size)
            self._published.policy.taken_bytes -= len(writes.starts) * footprint(size)

    def _make_room(self, staging: Staging, count: int, now: float, clock_s: float) -> int:
        """How many of the blocks now fit."""
        arena, published, block_bytes = self._arena, self._published, footprint(staging.origin.size)
        count = min(count, arena.capacity_bytes // block_bytes)
        if arena.free_bytes + published.policy.held_bytes < count * block_bytes:
            self._clear_silent(staging, count * block_bytes, now)
            count = min(count, (arena.free_bytes + published.policy.held_bytes) // block_bytes)
        while arena.free_bytes < (wanted := count * block_bytes):
            if not (published.evict(wanted, clock_s) or self._clear_silent(staging, wanted, now)):
                break
        if count := min(count, arena.free_bytes // block_bytes):
            published.avoid_crumbs(count, staging.origin.size, clock_s)
        return count

    def _clear_silent(self, asking: Staging, wanted_bytes: int, now: float) -> bool:
        """Nothing published can make room, so take it from silent offloads. True if any came."""
        if now - self._scanned_s < 4 * TICK_S:  # since a search that found none
            return False
        arena, stagings, before = self._arena, self._stagings, self._arena.free_bytes
        for staging in list(takewhile(lambda s: now - s.heard_s >= VERDICT_S, stagings)):
            if not staging.any_complete:
                self._abandon(staging)
        for staging, writes, count in evictable(stagings, asking, wanted_bytes, arena, now):
            self._evict(staging, writes, count)
        if arena.free_bytes == before:
            self._scanned_s = now
        return arena.free_bytes > before
