"""Room for staged writes, in the arena and in the ledger. Pure: no I/O and no clock.

Orphans give way first, once they are as old as a published block must be. Then published blocks do.
If that is not enough, all offloads that have gone silent do: at once if none of their writes is
complete, and otherwise only as `orphans.py` allows.
"""

from array import array
from bisect import bisect
from collections.abc import Callable, Collection
from itertools import accumulate, chain, takewhile
from math import inf

from kvpact.node.eviction.policy import FLOOR_SHARE
from kvpact.node.index.orphans import Orphans, evictable
from kvpact.node.index.published import Published
from kvpact.node.index.staging import Staging
from kvpact.node.index.writes import Share, Writes
from kvpact.node.memory.arena import Arena, Numbers, footprint, footprints
from kvpact.node.memory.segment import Doubt, Persistence, block_sizes
from kvpact.sizes import ALL_PLAIN
from kvpact.timing import COURIER_S, DOUBT_S, ORPHANED_S, TICK_S, VERDICT_S

HARMLESS_SHARE = 1 / 16  # of the free room. Open offloads that take no more crowd nobody out


class Room:
    def __init__(
        self,
        arena: Arena,
        published: Published,
        persistence: Persistence | None,
        stagings: Collection[Staging],
        orphans: Orphans,
        abandon: Callable[[Staging], None],
        evict: Callable[[Staging, Writes, int], None],
    ) -> None:
        """`stagings` stays current, with the longest silent first. `abandon` drops all of an
        offload's writes, and `evict` so many of the first of some. Both end in `free`."""
        self._arena = arena
        self._published = published
        self._persistence = persistence
        self._stagings = stagings
        self._orphans = orphans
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
        sizes: "Numbers | None",
    ) -> Writes | None:
        """Writes for as many of the first blocks as are new, differ, and find room. `sizes` are as
        in `Segment`. With None they take no room yet."""
        origin, count = staging.origin, len(blocks)
        if not staging.writes.keys().isdisjoint(positions):
            count = next(at for at, position in enumerate(positions) if position in staging.writes)
        if count > 1 and min(len(set(blocks)), len(set(positions))) < len(blocks):
            count = 1
        if staging.offload.terms and not (count := self._within_quota(staging, count, now)):
            return None
        self._arena.note_expiry(origin.expires_s)
        lengths = ALL_PLAIN
        if sizes is None:
            starts, sizes = array("Q"), ALL_PLAIN
        elif sizes:
            lengths = footprints(block_sizes(sizes[: count * origin.ranks], origin.ranks))
            count = len(starts := self._take_each(staging, lengths, 1, now, clock_s))
            sizes, lengths = sizes[: count * origin.ranks], lengths[:count]
        elif count := self._make_room(staging, count, footprint(origin.size), now, clock_s):
            starts = self._arena.take(count, origin.size)
            self._published.policy.taken_bytes += count * footprint(origin.size)
        if not count:
            return None
        sums = array("Q", [0]) * (count * origin.ranks)
        tag = staging.offload.tag
        writes = Writes(tag, positions[:count], blocks[:count], starts, sums, origin.ranks)
        writes.sizes, writes.footprints = sizes, lengths
        return writes

    def share_out(
        self, staging: Staging, writes: Writes, shares: list[Share], now: float, clock_s: float
    ) -> bool:
        """Give the shares room of their own. Writes for which there is none are split off. False if
        that is so for all."""
        self._arena.note_expiry(staging.origin.expires_s)
        by_block, each = zip(*[share.lengths for share in shares], strict=True), len(shares)
        lengths = footprints(chain.from_iterable(by_block))
        if not (end := len(starts := self._take_each(staging, lengths, each, now, clock_s))):
            return False
        if end < len(lengths):
            staging.split(writes, end // each)
        for n, share in enumerate(shares):
            share.starts, share.footprints = starts[n::each], lengths[n:end:each]
            del share.sizes[end // each * share.band.slices :]
        return True

    def join(self, staging: Staging, writes: Writes) -> bool:
        """As `Writes.join`."""
        free_bytes = self._arena.free_bytes
        is_joined = writes.join(self._arena, staging.origin)
        self._published.policy.taken_bytes -= self._arena.free_bytes - free_bytes
        return is_joined

    def save(self, staging: Staging, writes: Writes, order: int, clock_s: float) -> bool:
        """Put writes that are about to be complete in the ledger. False if it has no room."""
        if not (persistence := self._persistence):
            return True
        segment, offload = staging.segment(writes), staging.offload
        doubt = Doubt(offload.tag, order, offload.count)
        while (entries := persistence.add(segment, doubt, self._arena)) is None:
            if self._evict_old_orphan(0) or (staging.originals and persistence.grow()):
                continue  # a copy evicts nothing while there is another way
            if self._published.evictor.evict_costly(clock_s):
                continue
            if persistence.grow():
                continue
            # The ledger holds under a tenth of the capacity. To wait for that would be for ever.
            if doomed := self._orphans.next_to_go(clock_s):
                self._evict(*doomed, len(doomed[1].ids))
            elif not self._published.evictor.evict_costly(clock_s, even_new=True):
                silent = next(iter(self._stagings))  # writes that await verdicts fill the ledger
                if staging.heard_s - silent.heard_s < ORPHANED_S:
                    return False
                self._abandon(silent)
        writes.entries = entries
        return True

    def free(self, staging: Staging, writes: Writes) -> None:
        """Does nothing while slices are still being copied in. The last to end calls it again."""
        if not writes.arriving:
            size = staging.origin.size
            for starts, lengths in writes.room(size):
                self._published.loans.free(starts, lengths)
            self._published.policy.taken_bytes -= writes.total_bytes(size)
            # An offload may have failed before its tenant's erasure, and arrive only after it. Eras
            # are dates, and no connection holds bytes for longer than this.
            erased_s = self._published.revoked.eras.get(staging.origin.tenant, 0)
            self._arena.spills += 0 < erased_s > staging.origin.written_s - COURIER_S

    def _within_quota(self, staging: Staging, count: int, now: float) -> int:
        """How many of so many further blocks of an offload are, beside its tenant's other open
        offloads. Silent ones do not count, or a dead replica would keep its tenant out."""
        tenant, size = staging.origin.tenant, footprint(staging.origin.size)
        if (room_bytes := self._published.tenants.room_bytes(tenant)) is None:
            return count
        room_bytes -= len(staging.writes) * size
        others_bytes = self._published.evictor.staged_bytes.get(tenant, 0)
        others_bytes -= len(staging.writes) * staging.quota_cost_bytes
        if others_bytes > max(room_bytes - count * size, self._arena.free_bytes * HARMLESS_SHARE):
            silent = takewhile(lambda other: now - other.heard_s >= DOUBT_S, self._stagings)
            for other in chain(silent, self._orphans.by_tag.values()):
                if other.origin.tenant == tenant and other is not staging:
                    others_bytes -= len(other.writes) * other.quota_cost_bytes
            room_bytes -= others_bytes
        return max(min(count, room_bytes // size), 0)

    def _take_each(
        self, staging: Staging, lengths: Numbers, each: int, now: float, clock_s: float
    ) -> Numbers:
        """Starts for these footprints, of which a block has `each`, as far as the blocks fit."""
        count, ends = len(lengths) // each, list(accumulate(lengths))
        fitting = self._make_room(staging, count, -(-ends[-1] // count), now, clock_s)
        if fitting < count:  # the first may be far larger than the mean
            self._make_room(staging, 1, ends[each - 1], now, clock_s)
        if not (taken := bisect(ends, self._arena.free_bytes) // each * each):
            return array("Q")
        self._published.policy.taken_bytes += ends[taken - 1]
        return self._arena.take_each(lengths[:taken])

    def _make_room(
        self, staging: Staging, count: int, block_bytes: int, now: float, clock_s: float
    ) -> int:
        """How many of the blocks now fit."""
        arena, published = self._arena, self._published
        count = min(count, arena.capacity_bytes // block_bytes)
        if (writable_bytes := published.evictor.writable_bytes(block_bytes)) < count * block_bytes:
            self._clear_silent(
                staging, arena.free_bytes + count * block_bytes - writable_bytes, now
            )
            count = min(count, max(published.evictor.writable_bytes(block_bytes), 0) // block_bytes)
        if arena.free_bytes + published.policy.held_bytes < count * block_bytes:
            self._clear_silent(staging, count * block_bytes, now)
            count = min(count, (arena.free_bytes + published.policy.held_bytes) // block_bytes)
        while arena.free_bytes < (wanted := count * block_bytes):
            if not (
                self._evict_old_orphan(wanted)
                or published.evictor.evict(wanted, clock_s)
                or self._clear_silent(staging, wanted, now)
            ):
                break
        if count := min(count, arena.free_bytes // block_bytes):
            published.evictor.avoid_crumbs(count, block_bytes, clock_s)
        return count

    def _evict_old_orphan(self, incoming_bytes: int) -> bool:
        """One step, if a tenth of the capacity has been written after the oldest."""
        if not (doomed := self._orphans.next_to_go(self._published.clock_s)):
            return False
        orphan, writes = doomed
        later_bytes = self._published.policy.taken_bytes + incoming_bytes - orphan.taken_at
        if later_bytes <= self._arena.capacity_bytes * FLOOR_SHARE:
            return False
        size = footprint(orphan.origin.size)
        missing_bytes = incoming_bytes - self._arena.free_bytes
        count = -(-missing_bytes // size) if missing_bytes > 0 else len(writes.ids)
        self._evict(orphan, writes, min(count, len(writes.ids)))
        return True

    def _clear_silent(self, asking: Staging, wanted_bytes: int, now: float) -> bool:
        """Nothing published can make room, so take it from silent offloads. True if any came."""
        if now - self._scanned_s < 4 * TICK_S:  # since a search that found none
            return False
        arena, stagings, before = self._arena, self._stagings, self._arena.free_bytes
        for staging in list(takewhile(lambda s: now - s.heard_s >= VERDICT_S, stagings)):
            if not staging.any_complete:
                self._abandon(staging)
        silent_first = [*self._orphans.by_tag.values(), *stagings]
        times = now, self._published.clock_s
        for staging, writes, count in evictable(silent_first, asking, wanted_bytes, arena, *times):
            self._evict(staging, writes, count)
        if arena.free_bytes == before:
            self._scanned_s = now
        return arena.free_bytes > before
