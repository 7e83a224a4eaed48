"""Which write of each block a node serves. Pure: no I/O and no clock.

Slices are staged under their offload's tag and never served. The writes of a block are ordered
by when they became complete. A complete write hides all earlier ones until its verdict comes:
publishing or expiring it drops them, and aborting it uncovers them. So a reader never gets a
write that a later `stored` one replaced, even if that verdict never arrives.

With a ledger, it shows a write exactly while that write is published and nothing hides it.
"""

from array import array
from collections import OrderedDict
from collections.abc import Callable, Iterable

from msgspec import Struct, field

from kvpact import codes
from kvpact.sizes import Extent
from kvpact.store.arena import Arena, footprint
from kvpact.store.eviction import Policy
from kvpact.store.ledger import Entry, Ledger
from kvpact.wire.store_messages import NodeStats, Offload, first_stamp

EXPIRY_S = 10.0  # an offload that has sent nothing for this long is abandoned
CROWDED_EXPIRY_S = 2.0  # the same, when its space is needed
MAX_TOMBSTONES = 1 << 16
MAX_RETIRED = 1 << 16
MAX_OPEN_POSITIONS = 1 << 19
STAGING_POSITIONS = 4  # what an open offload counts for by itself
MAX_RIVALS = 4096  # complete writes of one block that await their verdicts
# Two offloads that each won a block of the other's would wait for ever, so the lower tag
# overtakes a rival that has gone quiet. Anyone overtakes one that stays so.
OVERTAKE_S = 0.15
ABANDONED_CLAIM_S = 0.5
AGE_SMOOTHING = 0.02


class Write(Struct, eq=False, gc=False):
    block: bytes
    stamp: int
    generation: bytes
    size: int
    extents: list[Extent]
    sums: "array[int]"  # one a rank
    staging: "Staging | None" = None  # until the verdict, or until a later write replaces it
    begun: int = 0  # ranks whose slice has started to arrive, as bits
    missing: int = 0  # slices that have not arrived in full
    order: int = 0  # rises with each write that becomes complete
    holds: int = 1  # the index and each transfer hold the space
    published_s: float = 0.0


class Staging(Struct, eq=False, gc=False):
    """One offload's blocks on this node, by position."""

    offload: Offload
    stamp: int
    heard_s: float
    progress_s: float
    writes: dict[int, Write] = field(default_factory=dict)
    answers: dict[int, tuple[int, int]] = field(default_factory=dict)  # code and stamp, once made
    claimed: list[bytes] = field(default_factory=list)


def _entry(w: Write, position: int, count: int) -> Entry:
    return Entry(
        w.block, w.generation, w.stamp, w.size, w.order, position, count, w.sums, w.extents
    )


class Index:
    def __init__(
        self,
        capacity_bytes: int,
        ledger: Ledger | None = None,
        record_retired: Callable[[bytes], None] | None = None,
    ) -> None:
        self._ledger = ledger
        self._record_retired = record_retired
        self.arena = Arena(capacity_bytes)
        self.stats = NodeStats(capacity_bytes=capacity_bytes)
        self.order = 0
        self._policy = Policy(capacity_bytes)
        self._published: dict[bytes, Write] = {}
        self._published_bytes = 0
        self._in_doubt: dict[bytes, list[Write]] = {}  # complete writes, oldest first
        self._claims: dict[bytes, Staging] = {}
        self._stagings: OrderedDict[bytes, Staging] = OrderedDict()
        self._open_positions = 0
        self._tombstones: OrderedDict[bytes, None] = OrderedDict()
        self._retired: set[bytes] = set()

    def restore(self, entries: list[Entry], retired: Iterable[bytes]) -> None:
        """Take up what the ledger of a new index holds."""
        self._retired.update(retired)
        self.arena.occupy(extent for entry in entries for extent in entry.extents)
        for e in entries:
            write = Write(e.block, e.stamp, e.generation, e.size, e.extents, e.sums)
            self.order = write.order = e.order
            self._list(write, e.position, e.blocks)
        for entry in entries:
            if entry.generation in self._retired:
                self.drop(entry.block, entry.stamp)

    def snapshot(self) -> NodeStats:
        stats = self.stats
        stats.blocks = len(self._published)
        stats.used_bytes = self.arena.capacity_bytes - self.arena.free_bytes
        return stats

    def begin(self, offload: Offload, now: float) -> Staging | int:
        """The offload's record, or the code that all its blocks get."""
        if staging := self._stagings.get(offload.tag):
            if staging.offload != offload:
                return codes.PEER_MISMATCH
            staging.heard_s = now
            self._stagings.move_to_end(offload.tag)
        elif offload.generation in self._retired:
            return codes.RETIRED
        elif offload.tag in self._tombstones:
            return codes.INCOMPLETE_WRITE
        if self._open_positions + STAGING_POSITIONS * len(self._stagings) > MAX_OPEN_POSITIONS:
            return codes.STORE_FULL
        if staging is None:
            staging = Staging(offload, first_stamp(offload.tag), now, now)
            self._stagings[offload.tag] = staging
        return staging

    def claim(self, staging: Staging, position: int, block: bytes, now: float) -> tuple[int, int]:
        """Whether an `if_absent` write is needed. Decided once, so that all ranks hear the same."""
        if answer := staging.answers.get(position):
            return answer
        in_doubt = self._in_doubt.get(block)
        # A rival that rewrites the block leaves it here whatever its verdict, unless none comes.
        oldest = in_doubt[0].staging if in_doubt else None
        in_time = oldest is None or now - oldest.progress_s < ABANDONED_CLAIM_S
        if in_time and (present := self._published.get(block)):
            self._policy.touch(block)
            return self._answer(staging, position, codes.HIT, present.stamp)
        rival = self._claims.get(block) or (in_doubt[-1].staging if in_doubt else None)
        if rival and rival is not staging:
            first = staging.offload.tag < rival.offload.tag
            if now - rival.progress_s < (OVERTAKE_S if first else ABANDONED_CLAIM_S):
                return codes.RIVAL_WRITE, 0
        self._claims[block] = staging
        staging.claimed.append(block)
        staging.progress_s = now
        return self._answer(staging, position, codes.STAGED, 0)

    def stage(
        self, staging: Staging, position: int, block: bytes, rank: int, now: float
    ) -> Write | int:
        """Room for one slice, held until `staged`, or why there is none."""
        staging.progress_s = now
        write = staging.writes.get(position)
        if write is None:
            code, _ = staging.answers.get(position, (codes.STAGED, 0))
            if code != codes.STAGED:
                return max(code, codes.INCOMPLETE_WRITE)
            write = self._new_write(staging, position, block, now)
            if write is None:
                return self._answer(staging, position, codes.STORE_FULL, 0)[0]
        elif write.begun >> rank & 1 or write.block != block or write.staging is None:
            return codes.INCOMPLETE_WRITE
        write.begun |= 1 << rank
        write.holds += 1
        return write

    def staged(self, write: Write, rank: int, checksum: int) -> int:
        """A slice has arrived in full. STORED means that it was the write's last."""
        self.release(write)
        if write.staging is None:
            return codes.INCOMPLETE_WRITE
        write.sums[rank] = checksum
        write.missing -= 1
        if write.missing:
            return codes.STAGED
        rivals = self._in_doubt.setdefault(write.block, [])
        if len(rivals) >= MAX_RIVALS:
            return codes.RIVAL_WRITE
        self.order = write.order = self.order + 1
        rivals.append(write)
        if self._ledger:
            self._ledger.hide(write.block)
        return codes.STORED

    def settle(self, tag: bytes, verdict: bytes, now: float) -> None:
        if max(verdict) > codes.HIT:
            self._bury(tag)
        staging = self._stagings.get(tag)
        if staging is None:
            return
        self._close(staging)
        for position, write in staging.writes.items():
            if write.staging is None:
                continue
            if write.order and position < len(verdict) and verdict[position] == codes.STORED:
                self._publish(write, position, staging.offload.count, now)
            else:
                self.stats.aborted += 1
                self._unstage(write)
                self.release(write)
            if self._ledger and write.block not in self._in_doubt:
                self._ledger.show(write.block)

    def hold(self, tag: bytes, now: float) -> int:
        if (staging := self._stagings.get(tag)) is None:
            return codes.ABSENT
        staging.heard_s = now
        self._stagings.move_to_end(tag)
        return codes.STAGED

    def expire(self, now: float) -> None:
        while self._stagings:
            staging = next(iter(self._stagings.values()))
            if now - staging.heard_s < EXPIRY_S:
                return
            self._abandon(staging)

    def find(self, block: bytes, order: int) -> Write | int:
        """The write to serve a reader that arrived when `self.order` was `order`, or why not."""
        in_doubt = self._in_doubt.get(block)
        if in_doubt and in_doubt[0].order <= order:
            return codes.RIVAL_WRITE
        return self._published.get(block) or codes.ABSENT

    def touch(self, block: bytes) -> None:
        self._policy.touch(block)

    def release(self, write: Write) -> None:
        write.holds -= 1
        if not write.holds:
            self.arena.give(write.extents)

    def drop(self, block: bytes, stamp: int) -> None:
        write = self._published.get(block)
        if write and write.stamp == stamp:
            self._policy.remove(block)
            self._unpublish(block)

    def retire(self, generation: bytes) -> bool:
        """False if the node can remember no more retired generations."""
        if generation in self._retired:
            return True
        if len(self._retired) >= MAX_RETIRED or not any(generation):
            return False
        if self._record_retired:
            self._record_retired(generation)
        self._retired.add(generation)
        for staging in [s for s in self._stagings.values() if s.offload.generation == generation]:
            self._abandon(staging)
        for write in [w for w in self._published.values() if w.generation == generation]:
            self.drop(write.block, write.stamp)
        return True

    def _answer(self, staging: Staging, position: int, code: int, stamp: int) -> tuple[int, int]:
        self._open_positions += position not in staging.answers
        answer = staging.answers[position] = (code, stamp)
        return answer

    def _new_write(self, staging: Staging, position: int, block: bytes, now: float) -> Write | None:
        offload = staging.offload
        size = offload.block_bytes
        if not self._make_room(footprint(size), now):
            return None
        sums = array("Q", bytes(8 * offload.ranks))
        extents = self.arena.take(size)
        write = Write(block, staging.stamp + position, offload.generation, size, extents, sums)
        write.staging, write.missing = staging, offload.ranks
        staging.writes[position] = write
        self._open_positions += 1
        self.stats.staged_writes += 1
        self.stats.staged_bytes += size
        return write

    def _make_room(self, size: int, now: float) -> bool:
        arena = self.arena
        if size > arena.capacity_bytes:
            return False
        while arena.free_bytes < size:
            if arena.free_bytes + self._published_bytes >= size:
                self._evict(now)
                continue
            oldest = next(iter(self._stagings.values()))
            if now - oldest.heard_s < CROWDED_EXPIRY_S:
                return False
            self._abandon(oldest)
        return True

    def _evict(self, now: float) -> None:
        victim, stats = self._policy.evict(), self.stats
        assert victim is not None
        age_s = now - self._unpublish(victim).published_s
        mean_s = age_s if stats.eviction_age_s is None else stats.eviction_age_s
        stats.eviction_age_s = mean_s + (age_s - mean_s) * AGE_SMOOTHING
        stats.evicted += 1

    def _publish(self, write: Write, position: int, count: int, now: float) -> None:
        self._drop_earlier_in_doubt(write)
        self._unstage(write)
        if self._ledger:
            record = _entry(write, position, count).encode()
            while not self._ledger.fits(record):
                self._evict(now)
        if write.block in self._published:
            self._unpublish(write.block)
        if self._ledger:
            self._ledger.add(write.block, record)
        write.published_s = now
        self._list(write, position, count)
        self.stats.published += 1

    def _list(self, write: Write, position: int, count: int) -> None:
        self._published[write.block] = write
        self._published_bytes += footprint(write.size)
        self._policy.add(write.block, footprint(write.size), position, count)

    def _unpublish(self, block: bytes) -> Write:
        if self._ledger:
            self._ledger.remove(block)
        write = self._published.pop(block)
        self._published_bytes -= footprint(write.size)
        self.release(write)
        return write

    def _drop_earlier_in_doubt(self, write: Write) -> None:
        in_doubt = self._in_doubt[write.block]
        while (earlier := in_doubt[0]) is not write:
            self._unstage(earlier)
            self.release(earlier)

    def _unstage(self, write: Write) -> None:
        write.staging = None
        self.stats.staged_writes -= 1
        self.stats.staged_bytes -= write.size
        if write.order:
            in_doubt = self._in_doubt[write.block]
            in_doubt.remove(write)
            if not in_doubt:
                del self._in_doubt[write.block]

    def _abandon(self, staging: Staging) -> None:
        """No verdict came. It may have been `stored`, so what its writes hid must go too."""
        self._bury(staging.offload.tag)
        self._close(staging)
        for write in staging.writes.values():
            if write.staging is None:
                continue
            if write.order:
                self._drop_earlier_in_doubt(write)
                if hidden := self._published.get(write.block):
                    self.drop(write.block, hidden.stamp)
            self.stats.expired += 1
            self._unstage(write)
            self.release(write)

    def _close(self, staging: Staging) -> None:
        del self._stagings[staging.offload.tag]
        self._open_positions -= len(staging.answers) + len(staging.writes)
        for block in staging.claimed:
            if self._claims.get(block) is staging:
                del self._claims[block]

    def _bury(self, tag: bytes) -> None:
        self._tombstones[tag] = None
        if len(self._tombstones) > MAX_TOMBSTONES:
            self._tombstones.popitem(last=False)
