"""Which write of each block a node serves. Pure: no I/O and no clock.

Slices are staged under their offload's tag. Once a write has them all it is *complete*, and until
its verdict comes it is *in doubt*. Only a `stored` verdict publishes it. No write hides or
replaces another.

A write in doubt may have been agreed `stored`, so it is saved before any rank hears that it is
complete, and no timer drops it. It goes only when its room is needed, as `room.py` allows.

An orphan that another node hands over is in doubt here too. It is kept under a tag of its own, so
that it is no part of what its offload may still be writing here. One verdict settles both.

No revoked write becomes complete, or is served or published. A new entry of the log ends the
offloads that it revokes. But an expiry may name only some writes of one, whose ranks may have voted
already. Those then stay in doubt with the rest.

Every call takes a batch of blocks. When they are all in the same state, which is the usual case,
it decides once for all of them.
"""

from array import array
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import compress, groupby, islice
from math import inf

from kvpact.keys.identity import digest
from kvpact.node.eviction.ranking import depth_at
from kvpact.node.index.finder import Finder
from kvpact.node.index.holds import Holds
from kvpact.node.index.keeper import Keeper
from kvpact.node.index.lifetimes import REVOKED_S
from kvpact.node.index.listing import PLACE_BYTES
from kvpact.node.index.pins import retained_until
from kvpact.node.index.published import Published
from kvpact.node.index.room import Room
from kvpact.node.index.staging import STAGING_POSITIONS, Abstentions, Arrival, Staging, origin_of
from kvpact.node.index.writes import Writes, shares_of
from kvpact.node.memory.arena import Arena, Numbers
from kvpact.node.memory.extents import rank_bits
from kvpact.node.memory.segment import NO_IDENTITY, Origin, Persistence, Saved
from kvpact.protocol import codes
from kvpact.protocol.copies import Unsettled
from kvpact.protocol.expiries import Outlasting
from kvpact.protocol.keeping import Keeping
from kvpact.protocol.messages import Offload, Part
from kvpact.protocol.queries import HIT_RATIOS, NodeStats
from kvpact.protocol.stamps import first_stamp
from kvpact.sizes import ALL_PLAIN, MAX_KEYS
from kvpact.timing import EXPIRED_GRACE_S, EXPIRY_S, ORPHANED_S, OVERDUE_S, SHORT_WAIT_S

MAX_TOMBSTONES = 1 << 16
MAX_OPEN_POSITIONS = 1 << 19
MAX_ORPHAN_POSITIONS = 1 << 19
TIGHT_SHARE = 1 / 4  # of the capacity; if staged writes may need more, room is tight
MAX_CHAINED_LOTS = 8  # of one verdict. Each queues all its chain again, which the last does for all
MAX_RIVALS = 4096  # complete writes of one block that await their verdicts

_STAGED, _STORED, _ABSENT = map(codes.whole, (codes.STAGED, codes.STORED, codes.ABSENT))


class Index(Finder):
    def __init__(self, capacity_bytes: int, persistence: Persistence | None = None) -> None:
        self.arena = Arena(capacity_bytes)
        self.stats = NodeStats(capacity_bytes=capacity_bytes)
        super().__init__(Published(self.arena, self.stats, persistence))
        self.keeper = Keeper(self.published, self._segments_in_doubt)
        self.holds = Holds(self.published)
        self._persistence = persistence
        self._open_positions = 0  # the answers of all stagings and orphans
        self._room = Room(
            self.arena,
            self.published,
            persistence,
            self._stagings.values(),
            self._orphans,
            self.abandon,
            self._evict,
        )
        self._tombstones: OrderedDict[bytes, int] = OrderedDict()  # with why each offload failed
        self._reservations = 0  # so far

    @property
    def clock_s(self) -> float:
        """The owner keeps this at the time on its timer, which outlasts pauses and restarts. Every
        `now`, in contrast, stands still while the node does, so that a pause fails no offload."""
        return self.published.clock_s

    @clock_s.setter
    def clock_s(self, clock_s: float) -> None:
        published = self.published
        published.clock_s = clock_s
        if published.expiries.count and published.lapse():
            self._abandon_revoked()

    @property
    def is_blank(self) -> bool:
        """Whether nothing can ever have been written to the arena."""
        return not (self._persistence or self.arena.was_used)

    @property
    def awaits_verdicts(self) -> bool:
        return any(staging.any_complete for staging in self._stagings.values())

    def restore(self, saved: Saved) -> None:
        """Take up what a new index's persistence holds."""
        assert self._persistence
        doubts = sorted(self._persistence.read_doubts(saved, self.arena), key=lambda d: d[0].order)
        for (tag, order, keys), segment in doubts:
            origin, stamp = segment.origin, first_stamp(tag)
            if not stamp <= min(segment.stamps) <= max(segment.stamps) < stamp + keys:
                # Copies, whose stamps do not show their positions. Their originals still serve.
                self._forget(segment.entries)
                self.arena.give(segment.starts, segment.lengths)
                continue
            if (staging := self._stagings.get(tag)) is None:
                offload = Offload(tag, origin.generation, keys, origin.ranks, origin.size)
                staging = self._stagings[tag] = Staging(offload, origin, stamp, 0, -inf)
            positions = [each - stamp for each in segment.stamps]
            self.published.policy.taken_bytes += segment.total_bytes
            self._take_up(staging, staging.whole_writes(segment, positions, order))
        self.published.restore(saved)

    def obey_map(self, elsewhere: Callable[[list[bytes]], Collection[bytes]]) -> None:
        """Begin no write of a block that the node's map gives to another; see `Member`."""
        self._claims.elsewhere = elsewhere

    def start(self, now: float) -> None:
        """The node begins to serve, so the silence of restored offloads counts from now. Their
        writers may have been dead for long, so they keep no rival out until they are heard from."""
        for staging in self._stagings.values():
            staging.heard_s, staging.is_unheard = now, True

    def tidy(self) -> bool:
        """Call once a turn. It does a few milliseconds of the work that a restart or a revocation
        has left, and returns True if the next turn should follow at once."""
        return self.published.tidy(self.published.clock_s) or self.keeper.take_back()

    def prepare(self, coming_bytes: int) -> bool:
        """Call once a turn, with how much may be staged before the next. False if those writes
        should wait for another turn: `stage` makes all their room in one step, and among small
        blocks that would take long. This makes it a few milliseconds at a time."""
        return self.published.evictor.evict_ahead(coming_bytes, self.clock_s)

    def snapshot(self) -> NodeStats:
        stats = self.stats
        stats.blocks, reserved = self.published.blocks, self.published.pins.reserved
        stats.retained_bytes, stats.retainable_bytes = (
            reserved.held_bytes,
            int(reserved.limit_bytes),
        )
        stats.used_bytes = self.arena.capacity_bytes - self.arena.free_bytes
        for scale, ratio in self.published.policy.hit_ratios(HIT_RATIOS).items():
            setattr(stats, HIT_RATIOS[scale], ratio)
        return stats

    # Writing

    def begin(
        self,
        offload: Offload,
        now: float,
        identity: bytes = NO_IDENTITY,
        date_s: float | None = inf,
        key_id: int = 0,
    ) -> Staging | int:
        """The offload's record, or the code that all its blocks get. `date_s` is the store date,
        or None if that is in doubt."""
        log = self.published.revoked
        if staging := self._stagings.get(offload.tag) or self._orphans.by_tag.get(offload.tag):
            if staging.offload != offload:
                return codes.PEER_MISMATCH
            self.hold(offload.tag, now)
        elif offload.generation in log.retired or identity in log.retired_identities:
            return codes.RETIRED
        elif offload.tag in self._tombstones:
            return self._tombstones[offload.tag]
        if self._too_many_open(now):
            return codes.STORE_FULL
        if staging is None:
            if date_s is None and offload.terms and offload.terms.expire_s is not None:
                self.stats.refused_for_clock += 1
                return codes.CLOCK
            date_s = inf if date_s is None else date_s
            origin = origin_of(offload, identity, self.clock_s, log, date_s, key_id)
            if offload.terms and self._are_revoked(origin, [first_stamp(offload.tag)]):  # a copy
                return codes.INCOMPLETE_WRITE
            self.published.tenants.note_name(offload.terms)
            staging = Staging(offload, origin, first_stamp(offload.tag), now, now)
            self._stagings[offload.tag] = staging
        return staging

    def follows(self, staging: Staging, earlier: bytes, block: bytes) -> None:
        """As `Put.earlier` says of a batch with this block. Call it before that takes any room."""
        if staging.earlier is None:
            if block[:PLACE_BYTES] not in earlier:
                staging.place = earlier[-PLACE_BYTES:]
            staging.earlier = earlier if self.published.keep_heads(earlier) else b""

    def hold(self, tag: bytes, now: float) -> int:
        """The offload is still open. STAGED if the node has kept its writes."""
        if (staging := self._revive(tag)) is None:
            return codes.ABSENT
        staging.heard_s, staging.is_unheard = now, False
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
        """Whether the offload has begun, or any of these blocks is here, on its way or moved."""
        claims = self._claims
        return (
            tag in self._stagings
            or not claims.all_unknown(blocks)
            or bool(claims.elsewhere(blocks))
        )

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
        """Which writes are needed, and the packed stamps of blocks that are here."""
        self._open_positions -= len(staging.answers)
        outcome, present = self._claims.decide(staging, positions, blocks, now)
        self._open_positions += len(staging.answers)
        if present:
            self._note_found(staging, present)
            self._hold(staging, positions, blocks, outcome)
            self.published.claimed(present, self.clock_s)
        return outcome, staging.hit_stamps(positions)

    def found_lately(self, stamps: Collection[int]) -> list[Outlasting]:
        """Those of these writes that an open offload with an expiry or two copies was given as a
        HIT. They may have left this node since, and the offload must still learn when they end."""
        tables = filter(None, [staging.found for staging in self._stagings.values()])
        return [found[stamp] for found in tables for stamp in found.keys() & stamps]

    def expired_among(self, stamps: Collection[int]) -> set[int]:
        """Of writes that an open offload of two copies has found or made."""
        ends_s = {stamp: self.published.expiries.of(stamp) for stamp in stamps}
        for found in self.found_lately(stamps):
            ends_s[found.stamp] = min(ends_s[found.stamp], found.expires_s)
        return {stamp for stamp, end_s in ends_s.items() if end_s <= self.clock_s}

    def _hold(
        self, staging: Staging, positions: list[int], blocks: list[bytes], outcome: bytes
    ) -> None:
        """What it has found. But a chain that may have to give room to itself gives its end, so
        those that follow a block which it writes are worth less than the chain's start."""
        answers = staging.answers.items() if staging.earlier else ()
        stop = min([at for at, code in answers if code == codes.STAGED], default=MAX_KEYS)
        each = zip(blocks, positions, outcome, strict=True)
        found = [block for block, at, code in each if code == codes.HIT and at < stop]
        self.holds.add(staging, self.published.all_with(found))

    def _note_found(self, staging: Staging, blocks: list[bytes]) -> None:
        if staging.origin.expires_s < inf or staging.offload.pair:
            staging.found = staging.found or {}
            staging.found |= {each.stamp: each for each in self.keeper.outlasting(blocks, -inf)}

    def join(
        self, offload: Offload, positions: list[int], blocks: list[bytes], part: Part, now: float
    ) -> Arrival | None:
        """`begin` and `stage` in one step, for plain slices, if another sender has sent this very
        batch and so had everything decided."""
        staging, bits, count = self._stagings.get(offload.tag), rank_bits(part.ranks), len(blocks)
        if staging is None or (writes := staging.writes.get(positions[0])) is None:
            return None
        same = writes.ids == blocks and writes.positions == positions and staging.offload == offload
        if writes.begun & bits or not (same and writes.starts):
            return None
        staging.heard_s = staging.progress_s = now
        self._stagings.move_to_end(offload.tag)
        writes.begun |= bits
        writes.arriving |= bits
        writes.parts += (part,)
        outcome, stamps = bytearray(_STAGED * count), bytes(8 * count)
        return Arrival(staging, part, positions, outcome, stamps, writes.starts)

    def stage(
        self,
        staging: Staging,
        positions: list[int],
        blocks: list[bytes],
        part: Part,
        now: float,
        originals: "Numbers | None" = None,
        sizes: Numbers = ALL_PLAIN,
    ) -> Arrival:
        """Find room for a part of these blocks. It is held until `staged` or `broken_off`. Copies
        keep the stamps of their `originals`. If any slice is coded, `sizes` has each one's."""
        staging.progress_s, bits, width = now, rank_bits(part.ranks), len(part.ranks)
        wanted, stamps = self.claim(staging, positions, blocks, now)
        if originals:
            staging.originals = dict(zip(positions, originals, strict=True)) | staging.originals
        outcome = bytearray(wanted)
        arrival = Arrival(staging, part, positions, outcome, stamps, array("Q"))
        at = outcome.find(codes.STAGED)
        while at >= 0:
            stop = len(outcome) - len(outcome[at:].lstrip(_STAGED))
            batch = (positions, blocks)
            if stop - at < len(positions):
                batch = positions[at:stop], blocks[at:stop]
            if (writes := staging.writes.get(positions[at])) is None:
                writes = self._allocate(staging, *batch, now, None if sizes else ALL_PLAIN)
            elif writes.begun & bits or not (writes := staging.align(writes, *batch)):
                outcome[at] = codes.INCOMPLETE_WRITE  # sent twice, or under another id
                at = outcome.find(codes.STAGED, at)
                continue
            if writes and self._give_room(arrival, writes, sizes[at * width :], now):
                writes.begun |= bits
                writes.arriving |= bits
                at += len(writes.ids)
            else:
                outcome[at:stop] = bytes([codes.STORE_FULL]) * (stop - at)
                staging.answer(batch[0], codes.STORE_FULL)
                self._claims.found_no_room(staging, batch[1])
            at = outcome.find(codes.STAGED, at)
        return arrival

    def staged(self, arrival: Arrival, sums: Numbers) -> bytes:
        """The slices have arrived in full. STORED for each write that is now complete."""
        staging, outcome, own = arrival.staging, arrival.outcome, arrival.part.ranks
        at = outcome.find(codes.STAGED)
        while at >= 0:
            writes = self._let_go(arrival, at)
            stop = at + len(writes.ids)
            if staging.closed:
                outcome[at:stop] = bytes([codes.INCOMPLETE_WRITE]) * (stop - at)
            else:
                width, ranks = len(own), staging.origin.ranks
                for first, rank in enumerate(own, at * width):
                    writes.sums[rank::ranks] = sums[first : stop * width : width]
                writes.missing -= width
                whole = not writes.missing
                if whole and writes.shares and not self._room.join(staging, writes):
                    outcome[at:stop] = bytes([codes.INCOMPLETE_WRITE]) * (stop - at)
                elif whole and not self._claims.none_written(writes.ids):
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
                if code == codes.HIT:
                    stamps = self._claims.stamps(staging, writes.ids)
                    staging.stamps.update(zip(writes.positions, stamps, strict=True))
                    self._note_found(staging, writes.ids)
                    self.holds.add(staging, self.published.all_with(writes.ids))
                    arrival.stamps = staging.hit_stamps(arrival.positions)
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
        for each in (tag, _handed(tag)):
            if staging := self._revive(each):
                self._settle(staging, verdict)

    def _settle(self, staging: Staging, verdict: bytes) -> None:
        verdict = verdict.ljust(staging.offload.count, _ABSENT)
        if self.published.revoked.has_withdrawals and self._is_revoked(staging):
            revoked = set(self._revoked_at(staging))
            verdict = bytes([codes.ABSENT if at in revoked else c for at, c in enumerate(verdict)])
        all_stored = not verdict.strip(_STORED)
        stored, any_rival = [], False
        for writes in self._close(staging):
            if writes.order:
                any_rival |= self._end_doubt(staging, writes, writes.ids)
            if writes.order and all_stored:
                stored.append(writes)
                continue
            kept = [writes.order > 0 and verdict[at] == codes.STORED for at in writes.positions]
            lost = writes.select([not keep for keep in kept])
            self.stats.aborted += len(lost.ids)
            self._forget(lost.entries)
            self._room.free(staging, lost)
            if any(kept):
                stored.append(writes.select(kept))
        self.stats.published += sum([len(writes.ids) for writes in stored])
        # Retention counts from the verdict. A short offload's is not saved again for that.
        retain_s = staging.offload.terms.retain_s if staging.offload.terms else 0.0
        least_s = retain_s and self.clock_s + max(retain_s - OVERDUE_S, retain_s / 2)
        aged = [
            (w.ids, staging.stamps_at(w.positions)) for w in stored if 0 < w.retained_s < least_s
        ]
        # An offload that repeats a block is its own rival, and `add` takes an id only once.
        lots = [[writes] for writes in stored] if any_rival else [stored]
        for at, together in enumerate(lots):
            earlier = (staging.earlier or b"") if len(lots) - at <= MAX_CHAINED_LOTS else None
            self.published.add(staging.segments(together), self.clock_s, earlier)
        for ids, stamps in aged:
            renewal = Keeping(retained_s=retained_until(self.clock_s, retain_s))
            self.keeper.amend(ids, stamps, renewal, is_promised=True)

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

    def reserve(
        self,
        origin: Origin,
        blocks: list[bytes],
        stamps: Numbers,
        now: float,
        in_doubt: bool = False,
        sizes: Numbers = ALL_PLAIN,
        retained_s: float = 0.0,
    ) -> tuple[Staging, Writes] | None:
        """Room for writes from another node, as far as they fit and it `lacks` them. Of two writes
        of a block it takes one. `Writes.positions` says which.

        The caller fills in their bytes and sums, for as long as `hold` says STAGED, and then calls
        `adopt`, `adopt_in_doubt` or `abandon`."""
        self._reservations += 1
        lacked = self.lacks(origin, blocks, stamps, in_doubt)
        wanted = {blocks[at]: at for at in compress(range(len(blocks)), lacked)}
        if retained_s > self.clock_s:
            count = self.published.pins.room_for(origin, self.clock_s, is_promised=True)
            wanted = dict(islice(wanted.items(), count))
        tag = digest("reservation", self._reservations)
        offload = Offload(tag, origin.generation, len(blocks), origin.ranks, origin.size)
        if not wanted or isinstance(staging := self.begin(offload, now), int):
            return None
        staging.origin, staging.originals = origin, dict(enumerate(stamps))
        ranks, positions = origin.ranks, list(wanted.values())
        if sizes and len(wanted) < len(blocks):
            sizes = array("I", b"".join([sizes[at * ranks : (at + 1) * ranks] for at in positions]))
        if writes := self._allocate(staging, positions, list(wanted), now, sizes):
            self._grant(staging, writes.positions)
            writes.retained_s = retained_s
            return staging, writes
        self.abandon(staging)
        return None

    def adopt(self, staging: Staging, depth: int) -> None:
        """Publish what was reserved, unless it has been revoked or the ledger has no room."""
        if staging.closed:
            return
        saved = [
            writes
            for writes in staging.distinct_writes()
            if self._room.save(staging, writes, self.order + 1, self.clock_s)
        ]
        for writes in self._close(staging):
            if writes in saved:
                segment = staging.segment(writes)
                segment.depth = min(depth, depth_at(MAX_KEYS))
                self.published.add([segment], self.clock_s)
                self.published.join_piece(segment)
            else:
                self._room.free(staging, writes)

    def adopt_in_doubt(
        self, reserved: Staging, unsettled: Unsettled, now: float, is_awaited: bool = False
    ) -> None:
        """As `adopt`, but they become an orphan's, unless their verdict `is_awaited`."""
        if is_awaited and unsettled.tag in self._tombstones:
            self.abandon(reserved)
        if reserved.closed:
            return
        (room,), origin, tag = reserved.distinct_writes(), reserved.origin, _handed(unsettled.tag)
        offload = Offload(tag, origin.generation, unsettled.count, origin.ranks, origin.size)
        new = Staging(offload, origin, first_stamp(tag), now - EXPIRY_S, -inf)
        positions = list(map(array("H", unsettled.positions).__getitem__, room.positions))
        segment = reserved.segment(room)
        new.originals = dict(zip(positions, segment.stamps, strict=True))
        writes, known = new.whole_writes(segment, positions, self.order + 1), self._by_tag.get(tag)
        fits = not known or (known.offload == offload and known.writes.keys().isdisjoint(positions))
        is_saved = fits and self._room.save(new, writes, writes.order, self.clock_s)
        self._close(reserved)
        if not is_saved:
            return self._room.free(reserved, room)
        staging = self._orphans.take(tag) or self._stagings.pop(tag, new)  # saving may have evicted
        staging.originals |= new.originals
        self._take_up(staging, writes)
        self._orphans.add(staging)
        if is_awaited:
            self.progressed(tag, now)

    def abandon(self, staging: Staging) -> None:
        """Drop all its writes, with no verdict."""
        if staging.closed:
            return
        self._revive(staging.offload.tag)
        self._bury(staging.offload.tag, codes.INCOMPLETE_WRITE)
        for writes in self._close(staging):
            self.stats.expired += len(writes.ids)
            self._give_up(staging, writes, writes)

    def revoke(self, entries: list[bytes]) -> None:
        """Drop what these entries of a log name, and take none of it from now on."""
        self.published.revoke(entries)
        self._abandon_revoked()

    def expire(self, now: float) -> None:
        """Drop the incomplete writes of offloads that have long been silent."""
        while self._stagings:
            staging = next(iter(self._stagings.values()))
            if now - staging.heard_s < EXPIRY_S:
                break
            if not staging.any_complete:
                self.abandon(staging)
            elif any(writes.arriving for writes in staging.writes.values()):
                self.hold(staging.offload.tag, now)  # until that link stalls, and is closed
            else:
                self._orphan(staging)
        while self._orphans.positions > MAX_ORPHAN_POSITIONS and (oldest := self._orphans.oldest):
            self.abandon(oldest)

    def abandon_ended(self) -> None:
        """The offloads all of whose writes have ended. One that is still heard from may yet
        succeed, and so has some time."""
        end_s = self.published.lifetimes.end_s
        for tag, staging in list(self._by_tag.items()):
            by_s = self.clock_s - EXPIRED_GRACE_S * (tag in self._stagings)
            origins = map(staging.origin_of, staging.writes.values())
            pairs = zip(origins, staging.stamps_at(list(staging.writes)), strict=True)
            if staging.writes and all(end_s(origin, (stamp,)) <= by_s for origin, stamp in pairs):
                self.abandon(staging)

    def are_coming(self, blocks: list[bytes]) -> Iterator[bool]:
        """For each, whether an offload that is no orphan has claimed it or awaits its verdict."""
        return map(self._claims.lined_up.__contains__, blocks)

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
        self,
        staging: Staging,
        positions: list[int],
        blocks: list[bytes],
        now: float,
        sizes: "Numbers | None",
    ) -> Writes | None:
        if writes := self._room.allocate(staging, positions, blocks, now, self.clock_s, sizes):
            self._count_in(staging, writes)
        return writes

    def _give_room(self, arrival: Arrival, writes: Writes, sizes: Numbers, now: float) -> bool:
        """As `writes.py` describes. `sizes` begin with those of these writes."""
        part = arrival.part
        if writes.starts and not sizes:
            writes.parts += (part,)
            arrival.starts += writes.starts
            return True
        slices = len(writes.ids) * len(part.ranks)
        shares = shares_of(part, sizes[:slices] or array("I", [part.slice_bytes]) * slices)
        offload, capacity_bytes = arrival.staging.offload, self.arena.capacity_bytes
        wanted_bytes = self.stats.staged_bytes + offload.count * offload.block_bytes
        is_tight = writes.starts and wanted_bytes > TIGHT_SHARE * capacity_bytes
        in_place = is_tight and all(each.fits_in_place(part.slice_bytes) for each in shares)
        if in_place or self._room.share_out(arrival.staging, writes, shares, now, self.clock_s):
            writes.shares += tuple(shares)
            return True
        return False

    def _grant(self, staging: Staging, positions: list[int]) -> None:
        """For writes that came with no claim."""
        self._open_positions += len({*positions} - staging.answers.keys())
        staging.answer(positions, codes.STAGED)

    def _take_up(self, staging: Staging, writes: Writes) -> None:
        """Complete writes that are saved already."""
        self._count_in(staging, writes)
        self._grant(staging, writes.positions)
        self._begin_doubt(staging, writes)

    def _count_in(self, staging: Staging, writes: Writes) -> None:
        staging.writes.update(dict.fromkeys(writes.positions, writes))
        self._count_staged(staging, len(writes.ids))

    def _count_staged(self, staging: Staging, more: int) -> None:
        self.stats.staged_writes += more
        self.stats.staged_bytes += more * staging.origin.size
        if cost_bytes := staging.quota_cost_bytes:
            self.published.evictor.count_staged(staging.origin.tenant, more * cost_bytes)

    def _orphan(self, staging: Staging) -> None:
        for writes in staging.distinct_writes():
            if not writes.order:
                self.stats.expired += len(writes.ids)
                self._take_out(staging, writes, len(writes.ids))
        if not staging.writes:
            return self.abandon(staging)
        self._claims.release(staging, staging.claimed)
        self.holds.release(staging)
        staging.senders.clear()
        self._orphans.add(self._stagings.pop(staging.offload.tag))

    def _revive(self, tag: bytes) -> Staging | None:
        """The offload's record, which is no orphan any more. The caller holds it or closes it."""
        if orphan := self._orphans.take(tag):
            self._stagings[tag] = orphan
        return self._stagings.get(tag)

    def _evict(self, staging: Staging, writes: Writes, count: int) -> None:
        self.stats.evicted += count
        self._take_out(staging, writes, count)
        if staging.offload.tag in self._orphans.by_tag and not staging.writes:
            self.abandon(staging)

    def _take_out(self, staging: Staging, writes: Writes, count: int) -> None:
        """As `_give_up`, for the first `count` of them. The others can still be published."""
        gone = staging.evict(writes, count)
        self._claims.release(staging, gone.ids)
        self._count_staged(staging, -count)
        self._give_up(staging, writes, gone)

    def _let_go(self, arrival: Arrival, at: int) -> Writes:
        writes = arrival.staging.writes[arrival.positions[at]]
        writes.arriving &= ~rank_bits(arrival.part.ranks)
        if arrival.staging.closed:
            self._room.free(arrival.staging, writes)
        return writes

    def _complete(self, staging: Staging, writes: Writes) -> int:
        in_doubt, origin, terms = self._in_doubt, staging.origin, staging.offload.terms
        if (
            terms
            and terms.retain_s
            and (count := self.published.pins.room_for(origin, self.clock_s))
        ):
            if count < len(writes.ids):
                refused = staging.split(writes, count)
                return max(self._complete(staging, writes), self._complete(staging, refused))
            writes.retained_s = min(retained_until(self.clock_s, terms.retain_s), origin.expires_s)
        if self.published.revoked.has_withdrawals and self._are_revoked(
            origin, staging.stamps_at(writes.positions)
        ):
            return codes.INCOMPLETE_WRITE
        for block in sorted(in_doubt.keys() & writes.ids):
            if len(rivals := in_doubt.get(block, ())) >= MAX_RIVALS:
                if not (orphan := self._orphans.by_tag.get(rivals[0].tag)):
                    return codes.RIVAL_WRITE
                self.abandon(orphan)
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
        if writes.retained_s:
            self.published.pins.reserve(staging.origin, writes.retained_s, len(writes.ids))
        staging.any_complete, staging.taken_at = True, self.published.policy.taken_bytes

    def _end_doubt(self, staging: Staging, writes: Writes, ids: list[bytes]) -> bool:
        """For these of its blocks. True if any has other writes in doubt."""
        if writes.retained_s:
            self.published.pins.release(staging.origin, writes.retained_s, len(ids))
        all_doubts = list(map(self._in_doubt.pop, ids))
        if sum(map(len, all_doubts)) == len(ids):
            return False
        for block, doubts in zip(ids, all_doubts, strict=True):
            if others := tuple(other for other in doubts if other is not writes):
                self._in_doubt[block] = others
        return True

    def _abandon_revoked(self) -> None:
        for staging in [each for each in self._by_tag.values() if self._is_revoked(each)]:
            if not staging.any_complete or len(self._revoked_at(staging)) == len(staging.writes):
                self.abandon(staging)

    def _revoked_at(self, staging: Staging) -> list[int]:
        """The positions of its revoked writes."""
        return [
            at
            for at, writes in staging.writes.items()
            if self._are_revoked(staging.origin_of(writes), staging.stamps_at([at]))
        ]

    def _is_revoked(self, staging: Staging) -> bool:
        if staging.originals and self._revoked_at(staging):  # their origins may differ
            return True
        return self._are_revoked(staging.origin, staging.stamps_at(list(staging.writes) or [0]))

    def _are_revoked(self, origin: Origin, stamps: Sequence[int]) -> bool:
        """Any of them. An offload does not fail for outlasting its own expiry."""
        return self.published.lifetimes.end_s(origin, stamps) == REVOKED_S

    def _forget(self, entries: Numbers) -> None:
        if self._persistence:
            self._persistence.remove(entries)

    def _give_up(self, staging: Staging, writes: Writes, part: Writes) -> None:
        """No verdict came for this part of the writes."""
        if writes.order:
            self._end_doubt(staging, writes, part.ids)
            self._forget(part.entries)
        self._room.free(staging, part)

    def _close(self, staging: Staging) -> list[Writes]:
        """Returns its writes."""
        del self._stagings[staging.offload.tag]
        staging.closed = True
        self._open_positions -= len(staging.answers)
        self._count_staged(staging, -len(staging.writes))
        self._claims.release(staging, staging.claimed)
        self.holds.release(staging)
        return staging.distinct_writes()

    def _bury(self, tag: bytes, code: int) -> None:
        self._tombstones[tag] = code
        if len(self._tombstones) > MAX_TOMBSTONES:
            self._tombstones.popitem(last=False)


def _handed(tag: bytes) -> bytes:
    """For an offload's writes that have come from other nodes. It has the same `first_stamp`."""
    return tag[:8] + b"handover"
