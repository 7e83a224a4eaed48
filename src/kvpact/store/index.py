"""Which write of each block a node serves. Pure: no I/O and no clock.

Slices are staged under their offload's tag and never served. The writes of a block are ordered
by when they became complete. A complete write hides all earlier ones until its verdict comes:
publishing or evicting it drops them, and aborting it uncovers them. So a reader never gets a
write that a later `stored` one replaced, even if that verdict never arrives.

A complete write may have been agreed `stored`, so it is saved before any rank hears that it is
complete, and no timer drops it. It goes only when its room is needed, as `room.py` allows.
Persistence keeps the writes that it hides too. So that a kill never uncovers one, the writes of a
block that go together leave persistence from the oldest to the newest.

Every call takes a batch of blocks. When they are all in the same state, which is the usual case,
it decides once for all of them.
"""

from array import array
from collections import ChainMap, OrderedDict
from collections.abc import Callable, Container
from itertools import compress, groupby, repeat
from math import inf

from msgspec import Struct

from kvpact import codes
from kvpact.sizes import MAX_KEYS
from kvpact.store.arena import Arena, Numbers, footprint
from kvpact.store.claims import Claims
from kvpact.store.orphans import Orphans
from kvpact.store.published import Published, Stretch
from kvpact.store.ranking import depth_at
from kvpact.store.room import Room
from kvpact.store.segment import NO_IDENTITY, Origin, Persistence, Saved
from kvpact.store.staging import NOT_SERVED, STAGING_POSITIONS, Abstentions, Staging, Writes
from kvpact.timing import EXPIRY_S, ORPHANED_S, SHORT_WAIT_S
from kvpact.wire.stamps import first_stamp, pass_of
from kvpact.wire.store_messages import HELD, HIT_RATIOS, PENDING, NodeStats, Offload

MAX_TOMBSTONES = 1 << 16
MAX_RETIRED = 1 << 16
MAX_OPEN_POSITIONS = 1 << 19
MAX_ORPHAN_POSITIONS = 1 << 19
MAX_RIVALS = 4096  # complete writes of one block that await their verdicts

_HIDDEN = b"hidden"  # stands for the id of a block that a write in doubt hides
_ORPHANED = b"orphaned"  # likewise, if only orphans hide it
_MISS_CODES = {NOT_SERVED: codes.NODE_UNHEALTHY, _HIDDEN: codes.RIVAL_WRITE}
_HOLDINGS = b"".join(
    {codes.HIT: HELD, codes.RIVAL_WRITE: PENDING}.get(c, b"\0") for c in range(256)
)
_STAGED, _STORED, _HIT, _ABSENT = (
    bytes([code]) for code in (codes.STAGED, codes.STORED, codes.HIT, codes.ABSENT)
)


class Arrival(Struct, gc=False):
    """One rank's slices of a batch, between `stage` and `staged`."""

    staging: Staging
    rank: int
    positions: list[int]
    outcome: bytearray  # STAGED for each slice that has room
    stamps: bytes  # as from `claim`, for an `if_absent` offload
    starts: Numbers  # of the blocks whose slices have room
    # Its whole writes that a rival's complete one holds back, each with its index in `outcome`.
    held_back: tuple[tuple[int, Writes], ...] = ()


class Index:
    def __init__(self, capacity_bytes: int, persistence: Persistence | None = None) -> None:
        self.arena = Arena(capacity_bytes)
        self.stats = NodeStats(capacity_bytes=capacity_bytes)
        self.published = Published(self.arena, self.stats, persistence)
        self.order = 0  # of the writes that last became complete
        self.purges = 0  # so far
        self.clock_s = 0.0
        """The owner keeps this at the time on a clock that outlasts pauses and restarts. Every
        `now`, in contrast, stands still while the node does, so that a pause expires nothing."""
        self._persistence = persistence
        self._in_doubt: dict[bytes, tuple[Writes, ...]] = {}  # complete writes, oldest first
        self._stagings: OrderedDict[bytes, Staging] = OrderedDict()  # the longest silent first
        self._orphans = Orphans()  # which are not among `_stagings`
        self._by_tag = ChainMap(self._stagings, self._orphans.by_tag)
        self._claims = Claims(self.published, self._in_doubt, self._by_tag)
        self._open_positions = 0  # the answers and writes of all stagings and orphans
        self._room = Room(
            self.arena,
            self.published,
            persistence,
            self._stagings.values(),
            self._orphans,
            self._abandon,
            self._evict,
        )
        self._tombstones: OrderedDict[bytes, int] = OrderedDict()  # with why each offload failed
        self._oldest_s = inf  # nothing that it holds or stages was written before this
        self._displaced_s = -inf

    @property
    def awaits_verdicts(self) -> bool:
        return any(staging.any_complete for staging in self._stagings.values())

    def restore(self, saved: Saved) -> None:
        """Take up what a new index's persistence holds."""
        assert self._persistence
        doubts = sorted(self._persistence.read_doubts(saved, self.arena), key=lambda d: d[0].order)
        self._oldest_s = min([saved.oldest_s, *(part.origin.written_s for _, part in doubts)])
        for (tag, order, keys), segment in doubts:
            origin = segment.origin
            if (staging := self._stagings.get(tag)) is None:
                offload = Offload(tag, origin.generation, keys, origin.ranks, origin.size)
                staging = self._stagings[tag] = Staging(offload, origin, first_stamp(tag), 0, -inf)
            self._count_in(staging, writes := staging.restore(segment, order))
            self.published.policy.taken_bytes += len(writes.ids) * footprint(origin.size)
            self._begin_doubt(staging, writes)
        self._displaced_s = saved.displaced_s
        self.published.restore(saved)
        self._abandon_where(lambda origin: origin.generation in self.published.retired)

    def start(self, now: float) -> None:
        """The node begins to serve, so the silence of restored offloads counts from now."""
        for staging in self._stagings.values():
            staging.heard_s = now

    def tidy(self) -> bool:
        """Call once a turn. It does a few milliseconds of the work that a restart or a retirement
        has left, and returns True if the next turn should follow at once."""
        return self.published.tidy(self.clock_s)

    def prepare(self, coming_bytes: int) -> bool:
        """Call once a turn, with how much may be staged before the next. False if those writes
        should wait for another turn: `stage` makes all their room in one step, and among small
        blocks that would take long. This makes it a few milliseconds at a time."""
        return self.published.evict_ahead(coming_bytes, self.clock_s)

    def snapshot(self) -> NodeStats:
        stats = self.stats
        stats.blocks = self.published.blocks
        stats.used_bytes = self.arena.capacity_bytes - self.arena.free_bytes
        for scale, ratio in self.published.policy.hit_ratios(HIT_RATIOS).items():
            setattr(stats, HIT_RATIOS[scale], ratio)
        return stats

    # Writing

    def begin(self, offload: Offload, now: float, identity: bytes = NO_IDENTITY) -> Staging | int:
        """The offload's record, or the code that all its blocks get."""
        if staging := self._stagings.get(offload.tag) or self._orphans.by_tag.get(offload.tag):
            if staging.offload != offload:
                return codes.PEER_MISMATCH
            self.hold(offload.tag, now)
        elif offload.generation in self.published.retired:
            return codes.RETIRED
        elif offload.tag in self._tombstones:
            return self._tombstones[offload.tag]
        if self._too_many_open(now):
            return codes.STORE_FULL
        if staging is None:
            size, ranks = offload.block_bytes, offload.ranks
            origin = Origin(offload.generation, identity, size, ranks, self.clock_s)
            staging = Staging(offload, origin, first_stamp(offload.tag), now, now)
            self._stagings[offload.tag] = staging
            self._oldest_s = min(self._oldest_s, self.clock_s)
        return staging

    def hold(self, tag: bytes, now: float) -> int:
        """The offload is still open. STAGED if the node has kept its writes."""
        if (staging := self._revive(tag)) is None:
            return codes.ABSENT
        staging.heard_s = now
        self._stagings.move_to_end(tag)
        return codes.ABSENT if staging.any_evicted else codes.STAGED

    def progressed(
        self, tag: bytes, now: float, still_s: float = 0.0, long_s: float | None = inf
    ) -> int:
        """As `hold`. The offload got further `still_s` ago, here or elsewhere, so its rivals should
        go on waiting for it. `long_s` ago it had a long transfer under way; as in `Hold`."""
        if (code := self.hold(tag, now)) == codes.STAGED:
            staging = self._stagings[tag]
            staging.progress_s = max(staging.progress_s, now - still_s)
            if long_s is None:
                staging.troubled = True
            else:
                staging.long_transfer_s = max(staging.long_transfer_s, now - long_s)
        return code

    def on_link(self, tag: bytes, now: float, for_s: float) -> None:
        """The offload has spent so much more time in this node's queue, or on its link."""
        if staging := self._stagings.get(tag):
            staging.on_link_s += for_s
            self.progressed(tag, now, long_s=0 if staging.on_link_s > SHORT_WAIT_S else inf)

    def knows(self, tag: bytes, blocks: list[bytes]) -> bool:
        """Whether the offload has begun, or any of these blocks is here or on its way."""
        return tag in self._stagings or not self._claims.all_unknown(blocks)

    def must_wait(self, staging: Staging, block: bytes, now: float) -> bool:
        """Whether a claim of the block would get no answer yet."""
        return self._claims.must_wait(staging, block, now)

    def rival_progress_s(self, staging: Staging, blocks: list[bytes]) -> float:
        """When another offload that is writing any of these blocks last got further. The long
        transfer of any of them that has met no fault becomes this one's."""
        rivals = self._claims.writers(blocks) - {staging}
        longs_s = [rival.long_transfer_s for rival in rivals if not rival.troubled]
        staging.long_transfer_s = max([staging.long_transfer_s, *longs_s])
        return max((rival.progress_s for rival in rivals), default=-inf)

    def claim(
        self, staging: Staging, positions: list[int], blocks: list[bytes], now: float
    ) -> tuple[bytes, bytes]:
        """Which `if_absent` writes are needed, and the packed stamps of blocks that are here."""
        self._open_positions -= len(staging.answers)
        outcome, present = self._claims.decide(staging, positions, blocks, now)
        self._open_positions += len(staging.answers)
        if present:
            self.published.touch(present, self.clock_s)
        if staging.stamps:
            return outcome, array("Q", map(staging.stamps.get, positions, repeat(0))).tobytes()
        return outcome, bytes(8 * len(positions))

    def join(
        self,
        offload: Offload,
        positions: list[int],
        blocks: list[bytes],
        rank: int,
        now: float,
        if_absent: bool = False,
    ) -> Arrival | None:
        """`begin` and `stage` in one step, if another rank has sent this very batch and so had
        everything decided. That is so for all ranks but the first, most of the time."""
        staging, bit, count = self._stagings.get(offload.tag), 1 << rank, len(positions)
        if staging is None or (writes := staging.writes.get(positions[0])) is None:
            return None
        same = writes.ids == blocks and writes.positions == positions and staging.offload == offload
        if writes.begun & bit or not same:
            return None
        staging.heard_s = staging.progress_s = now
        self._stagings.move_to_end(offload.tag)
        writes.begun |= bit
        writes.arriving |= bit
        outcome, stamps = bytearray(_STAGED * count), bytes(8 * count * if_absent)
        return Arrival(staging, rank, positions, outcome, stamps, writes.starts)

    def stage(
        self,
        staging: Staging,
        positions: list[int],
        blocks: list[bytes],
        rank: int,
        now: float,
        if_absent: bool = False,
    ) -> Arrival:
        """Find room for one rank's slices. It is held until `staged` or `broken_off`."""
        staging.progress_s, bit = now, 1 << rank
        if if_absent:
            wanted, stamps = self.claim(staging, positions, blocks, now)
        else:
            wanted, stamps = staging.wanted(positions, blocks), b""
        outcome = bytearray(wanted)
        arrival = Arrival(staging, rank, positions, outcome, stamps, array("Q"))
        at = outcome.find(codes.STAGED)
        while at >= 0:
            stop = len(outcome) - len(outcome[at:].lstrip(_STAGED))
            batch = (positions, blocks)
            if stop - at < len(positions):
                batch = positions[at:stop], blocks[at:stop]
            if (writes := staging.writes.get(positions[at])) is None:
                writes = self._allocate(staging, *batch, now)
            elif writes.begun & bit:
                writes = None
            else:
                writes = staging.align(writes, *batch)
            if writes:
                writes.begun |= bit
                writes.arriving |= bit
                arrival.starts += writes.starts
                at += len(writes.ids)
            elif positions[at] in staging.writes:  # sent twice, or under another id
                outcome[at] = codes.INCOMPLETE_WRITE
            else:
                outcome[at:stop] = bytes([codes.STORE_FULL]) * (stop - at)
                self._open_positions += len({*batch[0]} - staging.answers.keys())
                staging.answer(batch[0], codes.STORE_FULL)
                self._claims.found_no_room(staging, batch[1])
            at = outcome.find(codes.STAGED, at)
        return arrival

    def staged(self, arrival: Arrival, sums: Numbers) -> bytes:
        """The slices have arrived in full. STORED for each write that is now complete."""
        staging, outcome, rank = arrival.staging, arrival.outcome, arrival.rank
        at = outcome.find(codes.STAGED)
        while at >= 0:
            writes = self._let_go(arrival, at)
            stop = at + len(writes.ids)
            if staging.closed:
                outcome[at:stop] = bytes([codes.INCOMPLETE_WRITE]) * (stop - at)
            else:
                writes.sums[rank :: staging.origin.ranks] = sums[at:stop]
                writes.missing -= 1
                whole = not writes.missing
                if whole and staging.claimed and not self._claims.none_written(writes.ids):
                    arrival.held_back += ((at, writes),)
                elif whole:
                    outcome[at:stop] = bytes([self._complete(staging, writes)]) * (stop - at)
            at = outcome.find(codes.STAGED, stop)
        if arrival.held_back:
            self.judge_again(arrival, staging.progress_s)
        return bytes(outcome)

    def judge_again(self, arrival: Arrival, now: float, may_wait: bool = True) -> None:
        """End the writes that are held back as HIT, or complete them. Those that still await a
        rival's verdict are RIVAL_WRITE, and stay held back if `may_wait`."""
        staging, held_back, arrival.held_back = arrival.staging, arrival.held_back, ()
        for at, rest in held_back:
            positions, ids, start = rest.positions, rest.ids, 0
            if staging.closed or arrival.positions[at] not in staging.writes:  # or evicted
                continue
            for code, same in groupby(self._claims.objections(staging, ids, now)):
                stop = start + len(list(same))
                part = positions[start:stop], ids[start:stop]
                writes = staging.align(staging.writes[positions[start]], *part)
                assert writes
                if code == codes.RIVAL_WRITE and may_wait:
                    arrival.held_back += ((at + start, writes),)
                elif code != codes.STAGED:
                    staging.answer(writes.positions, code)
                outcome = self._complete(staging, writes) if code == codes.STAGED else code
                arrival.outcome[at + start : at + stop] = bytes([outcome]) * (stop - start)
                start = stop

    def broken_off(self, arrival: Arrival) -> None:
        """The slices will not arrive, so their writes can never be complete."""
        at = arrival.outcome.find(codes.STAGED)
        while at >= 0:
            at = arrival.outcome.find(codes.STAGED, at + len(self._let_go(arrival, at).ids))

    def settle(self, tag: bytes, verdict: bytes) -> None:
        """Publish the writes that were agreed `stored`, and abort the others."""
        if max(verdict) > codes.HIT:
            self._bury(tag, max(verdict))
        if (staging := self._revive(tag)) is None:
            return
        verdict = verdict.ljust(staging.offload.count, _ABSENT)
        all_stored = not verdict.strip(_STORED)
        stored = []
        for writes in self._close(staging):
            if writes.order and all_stored and not writes.replaced:
                self._end_doubt(writes, writes.ids, writes.ids)
                stored.append(writes)
                continue
            kept = [
                writes.order > 0 and verdict[at] == codes.STORED and block not in writes.replaced
                for at, block in zip(writes.positions, writes.ids, strict=True)
            ]
            lost = staging.select(writes, [not keep for keep in kept])
            self.stats.aborted += len(lost.ids) - len(writes.replaced)
            if writes.order:
                self._end_doubt(writes, writes.ids, list(compress(writes.ids, kept)))
                self._forget(lost.entries)
            self._room.free(staging, lost)
            if any(kept):
                stored.append(staging.select(writes, kept))
        if stored:
            self.stats.published += sum([len(writes.ids) for writes in stored])
            self.published.add(staging.segments(stored), self.clock_s)

    def abstain(self, tag: bytes, rank: int, ranks: int) -> bool:
        """True if every rank has now given up on the verdict, and so the offload has failed."""
        if (staging := self._by_tag.get(tag)) is None:
            return False
        staging.abstained |= 1 << rank
        if by_all := staging.abstained == (1 << ranks) - 1:
            self.settle(tag, codes.whole(codes.REPLICA_INCOMPLETE))
        return by_all

    def abstentions(self) -> Abstentions:
        return [(tag, each.abstained) for tag, each in self._by_tag.items() if each.abstained]

    def restore_abstentions(self, abstentions: Abstentions) -> None:
        for tag, abstained in abstentions:
            if staging := self._by_tag.get(tag):
                staging.abstained = abstained

    def adopt(self, arrival: Arrival, depth: int, is_wanted: Callable[[bytes], bool]) -> None:
        """Publish another node's copies, which lie whole in the arena. They count as older than
        every write in doubt. `is_wanted` is asked last, since making room may drop such a write."""
        staging = arrival.staging
        self.broken_off(arrival)
        self.order += 1
        saved = [
            writes
            for writes in staging.distinct_writes()
            if self._room.save(staging, writes, self.order, self.clock_s)
        ]
        for writes in self._close(staging):
            kept = [writes in saved and is_wanted(block) for block in writes.ids]
            lost = staging.select(writes, [not keep for keep in kept])
            self._forget(lost.entries)
            self._room.free(staging, lost)
            if any(kept):
                segment = staging.segment(staging.select(writes, kept))
                segment.depth = min(depth, depth_at(MAX_KEYS))
                self.published.add([segment], self.clock_s)

    def unsettled(self) -> set[bytes]:
        """The blocks with a write that has begun, and has no verdict."""
        stagings = self._by_tag.values()
        return {block for each in stagings for w in each.distinct_writes() for block in w.ids}

    def expire(self, now: float) -> None:
        """Drop the incomplete writes of offloads that have long been silent."""
        while self._stagings:
            staging = next(iter(self._stagings.values()))
            if now - staging.heard_s < EXPIRY_S:
                break
            if not staging.any_complete:
                self._abandon(staging)
            elif any(writes.arriving for writes in staging.writes.values()):
                self.hold(staging.offload.tag, now)  # until that link stalls, and is closed
            else:
                self._orphan(staging)
        while self._orphans.positions > MAX_ORPHAN_POSITIONS and (oldest := self._orphans.oldest):
            self._abandon(oldest)

    # Reading

    def find(self, blocks: list[bytes], order: int) -> tuple[bytes, list[Stretch]]:
        """For a reader that arrived when `self.order` was `order`: a code a block, and the hits."""
        in_doubt = self._in_doubt
        if in_doubt and not in_doubt.keys().isdisjoint(blocks):
            blocks = [self._as_seen(b, order) if b in in_doubt else b for b in blocks]
        stretches = list(self.published.stretches(blocks))
        if len(stretches) == 1 and stretches[0][3] - stretches[0][2] == len(blocks):
            return _HIT * len(blocks), stretches
        outcome = bytearray(map(_MISS_CODES.get, blocks, repeat(codes.ABSENT)))
        for at, _, start, stop in stretches:
            outcome[at : at + stop - start] = _HIT * (stop - start)
        return bytes(outcome), stretches

    def awaited(self, blocks: list[bytes], order: int) -> list[Staging]:
        """The offloads without a verdict whose writes hide any of them from that reader."""
        in_doubt = self._in_doubt
        hiding = (writes for block in in_doubt.keys() & blocks for writes in in_doubt[block])
        tags = sorted({writes.tag for writes in hiding if writes.order <= order})
        return [self._stagings[tag] for tag in tags if tag in self._stagings]

    def holdings(
        self, blocks: list[bytes], order: int, arriving: Container[bytes]
    ) -> tuple[bytes, set[bytes]]:
        """As `Reach.held`, and the tags of all offloads that are writing these blocks. One that is
        still `arriving` cannot have been agreed, so its blocks are not PENDING."""
        if self._claims.all_unknown(blocks):  # as in at least one of a run's two homes
            return bytes(len(blocks)), set()
        in_doubt = self._in_doubt
        held = self.find(blocks, order)[0].translate(_HOLDINGS)
        tags = {rival.offload.tag for rival in self._claims.writers(blocks)}
        tags = {tag for tag in tags if tag in self._stagings}
        if PENDING in held and any(tag in arriving for tag in tags):
            arrived = {tag for tag in tags if tag not in arriving}
            held = bytes(
                0 if code == PENDING[0] and arrived.isdisjoint(w.tag for w in in_doubt[b]) else code
                for b, code in zip(blocks, held, strict=True)
            )
        return held, tags

    def _as_seen(self, block: bytes, order: int) -> bytes:
        """What stands for a block with writes in doubt, for that reader."""
        seen = block
        for writes in self._in_doubt[block]:
            if writes.order > order:
                break
            if writes.tag in self._stagings:
                return _HIDDEN
            seen = _ORPHANED
        return seen

    # Dropping

    def withdraw(self, blocks: list[bytes]) -> None:
        """Unlike an eviction, this must not be undone by a backup."""
        self.published.drop(blocks)
        if self._persistence:
            self._persistence.count_write()

    def withdraw_in_doubt(self, block: bytes, stamp: int) -> None:
        """A withdrawal may overtake the write's verdict, which must then publish nothing.
        It may also overtake the write's copy, which must then be refused."""
        if self.published.on_loss:
            self.published.on_loss([block])
        for writes in self._in_doubt.get(block, ()):
            if first_stamp(writes.tag) + writes.positions[writes.ids.index(block)] == stamp:
                self._abandon(self._by_tag[writes.tag])
                return self.withdraw([])

    def purge(self, is_meant: Callable[[bytes], bool]) -> None:
        """Drop the copies of some blocks, and all that are being written."""
        self.purges += 1
        for staging in [each for tag, each in self._by_tag.items() if pass_of(tag)]:
            self._abandon(staging)
        self.withdraw(list(filter(is_meant, self.published.copies())))

    def retire(self, generation: bytes, most: float = MAX_RETIRED) -> bool:
        """False if the node can remember no more retired generations."""
        if generation in self.published.retired:
            return True
        if len(self.published.retired) >= most or not any(generation):
            return False
        if self._persistence:
            self._persistence.retire(generation)
        self._abandon_where(lambda origin: origin.generation == generation)
        self.published.retire(generation)
        return True

    def displace(self, clock_s: float) -> bool:
        """Another server answered at the node's address then, so plain keys that were written
        earlier may have been replaced. False if that concerns no block."""
        if clock_s <= max(self._oldest_s, self._displaced_s):
            return False
        self._displaced_s = clock_s
        if self._persistence:
            self._persistence.displace(clock_s)
        return True

    def drop_displaced(self, blocks: list[bytes], suspected_s: float = 0.0) -> None:
        """Call before each use of plain keys. Only a request says which keys are plain.
        Those from before `suspected_s` go too (see rewinds.py)."""
        if (before_s := max(self._displaced_s, suspected_s)) > self._oldest_s:
            self.published.drop_written_before(before_s, blocks)

    def _abandon_where(self, condition: Callable[[Origin], bool]) -> None:
        for staging in [s for s in self._by_tag.values() if condition(s.origin)]:
            self._abandon(staging)

    # Staged writes

    def _too_many_open(self, now: float) -> bool:
        """Dead replicas' writes could fill the limit until they expire, and keep all others out for
        too long. So the limit rises by as much again for each ORPHANED_S of the longest silence."""
        offloads = len(self._stagings) + len(self._orphans.by_tag)
        positions = self._open_positions + STAGING_POSITIONS * offloads - self._orphans.positions
        if positions <= MAX_OPEN_POSITIONS:
            return False
        silent_s = now - next(iter(self._stagings.values())).heard_s
        return positions > MAX_OPEN_POSITIONS * (1 + silent_s // ORPHANED_S)

    def _allocate(
        self, staging: Staging, positions: list[int], blocks: list[bytes], now: float
    ) -> Writes | None:
        if writes := self._room.allocate(staging, positions, blocks, now, self.clock_s):
            self._count_in(staging, writes)
        return writes

    def _count_in(self, staging: Staging, writes: Writes) -> None:
        count = len(writes.ids)
        staging.writes.update(dict.fromkeys(writes.positions, writes))
        self._open_positions += count
        self.stats.staged_writes += count
        self.stats.staged_bytes += count * staging.origin.size

    def _orphan(self, staging: Staging) -> None:
        for writes in staging.distinct_writes():
            if not writes.order or len(writes.replaced) == len(writes.ids):
                self.stats.expired += self._take_out(staging, writes, len(writes.ids))
        if not staging.writes:
            return self._abandon(staging)
        self._claims.release(staging, staging.claimed)
        staging.senders.clear()
        self._orphans.add(self._stagings.pop(staging.offload.tag))

    def _revive(self, tag: bytes) -> Staging | None:
        """The offload's record, which is no orphan any more. The caller holds it or closes it."""
        if orphan := self._orphans.take(tag):
            self._stagings[tag] = orphan
        return self._stagings.get(tag)

    def _evict(self, staging: Staging, writes: Writes, count: int) -> None:
        positions = staging.positions
        self.stats.evicted += self._take_out(staging, writes, count)
        if staging.offload.tag in self._orphans.by_tag:
            self._orphans.positions += staging.positions - positions
            if not staging.writes:
                self._abandon(staging)

    def _take_out(self, staging: Staging, writes: Writes, count: int) -> int:
        """As `_give_up`, for the first `count` of them. The others can still be published."""
        self._open_positions -= len(staging.answers) + count
        gone = staging.evict(writes, count)
        self._open_positions += len(staging.answers)
        self._claims.release(staging, gone.ids)
        self.stats.staged_writes -= count
        self.stats.staged_bytes -= count * staging.origin.size
        lost = self._give_up(staging, writes, gone)
        writes.replaced = writes.replaced.difference(gone.ids)
        return lost

    def _let_go(self, arrival: Arrival, at: int) -> Writes:
        writes = arrival.staging.writes[arrival.positions[at]]
        writes.arriving &= ~(1 << arrival.rank)
        if arrival.staging.closed:
            self._room.free(arrival.staging, writes)
        return writes

    def _complete(self, staging: Staging, writes: Writes) -> int:
        in_doubt = self._in_doubt
        for block in sorted(in_doubt.keys() & writes.ids):
            if len(rivals := in_doubt.get(block, ())) >= MAX_RIVALS:
                if not (orphan := self._orphans.by_tag.get(rivals[0].tag)):
                    return codes.RIVAL_WRITE
                self._abandon(orphan)
        if not self._room.save(staging, writes, self.order + 1, self.clock_s):
            return codes.STORE_FULL
        writes.order = self.order + 1
        self._begin_doubt(staging, writes)
        return codes.STORED

    def _begin_doubt(self, staging: Staging, writes: Writes) -> None:
        in_doubt = self._in_doubt
        if in_doubt.keys().isdisjoint(writes.ids):
            in_doubt.update(dict.fromkeys(writes.ids, (writes,)))
        else:
            for block in writes.ids:
                in_doubt[block] = (*in_doubt.get(block, ()), writes)
        self.order = writes.order
        staging.any_complete, staging.taken_at = True, self.published.policy.taken_bytes

    def _end_doubt(self, writes: Writes, ids: list[bytes], winning: list[bytes]) -> None:
        """The writes of `ids` hide nothing any more. The `winning` ones replace earlier writes."""
        in_doubt, beaten = self._in_doubt, dict[Writes, list[bytes]]()
        ids = [b for b in ids if b not in writes.replaced] if writes.replaced else ids
        all_rivals = list(map(in_doubt.pop, ids))
        if sum(map(len, all_rivals)) == len(ids):
            return
        wins = set(winning)
        for block, rivals in zip(ids, all_rivals, strict=True):
            at = rivals.index(writes)
            earlier, later = rivals[:at], rivals[at + 1 :]
            if block in wins:
                for rival in earlier:
                    beaten.setdefault(rival, []).append(block)
            if left := later if block in wins else earlier + later:
                in_doubt[block] = left
        for rival in sorted(beaten, key=lambda rival: rival.order):
            rival.replaced = rival.replaced.union(beaten[rival])
            replaced = map(rival.replaced.__contains__, rival.ids)
            self._forget(array("Q", compress(rival.entries, replaced)))

    def _forget(self, entries: Numbers) -> None:
        if self._persistence:
            self._persistence.remove(entries)

    def _abandon(self, staging: Staging) -> None:
        self._revive(staging.offload.tag)
        self._bury(staging.offload.tag, codes.INCOMPLETE_WRITE)
        for writes in self._close(staging):
            self.stats.expired += self._give_up(staging, writes, writes)

    def _give_up(self, staging: Staging, writes: Writes, part: Writes) -> int:
        """No verdict came for this part of the writes. It may have been `stored`, so what they hid
        must go too. Returns how many were not yet replaced."""
        winning = [block for block in part.ids if block not in writes.replaced]
        if writes.order:
            self.published.drop(winning)
            self._end_doubt(writes, winning, winning)
            self._forget(part.entries)
        self._room.free(staging, part)
        return len(winning)

    def _close(self, staging: Staging) -> list[Writes]:
        """Its writes, the last to become complete first, since an offload may repeat a block."""
        del self._stagings[staging.offload.tag]
        staging.closed = True
        self._open_positions -= len(staging.answers) + len(staging.writes)
        self.stats.staged_writes -= len(staging.writes)
        self.stats.staged_bytes -= len(staging.writes) * staging.origin.size
        self._claims.release(staging, staging.claimed)
        return sorted(staging.distinct_writes(), key=lambda writes: -writes.order)

    def _bury(self, tag: bytes, code: int) -> None:
        self._tombstones[tag] = code
        if len(self._tombstones) > MAX_TOMBSTONES:
            self._tombstones.popitem(last=False)
