"""The blocks that a node holds, by id and by run. Pure: no I/O and no clock.

A block never changes. If two writes of one are both `stored`, the node keeps both. The one that
began later is listed by its id, and the other, which is *superseded*, only by its id and stamp.

Each segment takes some of the node's own memory, so a node with too many evicts. Blocks that fit as
they were offloaded must not go for that: no reload or move leaves very small ones in pieces.

Two jobs are too long for one turn of a node, and `tidy` does them a little at a time: making
segments of the saved records after a restart, and removing the blocks that are revoked or expired.
No reader can tell, since each search does either job first for the blocks that it is asked about.
"""

from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import compress, groupby, islice
from math import inf
from operator import attrgetter, itemgetter
from weakref import proxy

from kvpact.keys.identity import ID_BYTES
from kvpact.node.eviction.policy import Policy
from kvpact.node.eviction.tenants import Tenants
from kvpact.node.index import costs
from kvpact.node.index.below import Below, OnDisk
from kvpact.node.index.costs import EXTRA_MEMORY_BYTES, GHOSTS_SHARE, MEMORY_SHARE
from kvpact.node.index.damage import Damage
from kvpact.node.index.evictor import TURN_WORK, Evictor
from kvpact.node.index.hiding import NO_WRITE, SHOW_ALL, Ending, Hiding
from kvpact.node.index.lifetimes import Lifetimes
from kvpact.node.index.pins import Pins
from kvpact.node.index.unread import Unread
from kvpact.node.memory._native import IdTable, locate, untrack
from kvpact.node.memory.arena import Arena, Numbers
from kvpact.node.memory.departures import Departures
from kvpact.node.memory.forks import AbsentBranches
from kvpact.node.memory.loans import Loans
from kvpact.node.memory.segment import MAX_SEGMENT_BLOCKS, Persistence, Saved, Segment
from kvpact.protocol import details
from kvpact.protocol.debts import with_names
from kvpact.protocol.horizons import EXPIRY, HORIZON, horizon_of
from kvpact.protocol.queries import NodeStats
from kvpact.protocol.revocations import CENSUS, LIFE, Log
from kvpact.sizes import MAX_KEYS

PLACE_BYTES = 4  # the blocks of a run share so many leading bytes of their ids

# A large sweep's last segments cost ten times more, since each frees a megabyte of Python's heap.
SWEEP_WORK = 16
BLOCKS_A_WORK = 32  # blocks that cost one more unit of work; so do this many segments looked at
REQUEUED_A_WORK = 4  # and this many that are queued again
# A sweep for expired blocks begins only so long after the last, and takes about 1% of the time.
EXPIRY_SWEEP_S, EXPIRY_SWEEP_S_A_SEGMENT = 1.0, 50e-6

_QUIET_KINDS = EXPIRY, HORIZON, LIFE, CENSUS  # of entries that need no sweep
_LATEST, _EARLIER, _REPEATED = range(3)  # what a new write is, beside those that the node holds

Stretch = tuple[int, Segment, int, int]
"""Where in a request some blocks begin, their segment, and their start and stop in it."""
Loan = Numbers
"""Where the blocks of one answer start in the arena."""


@dataclass(slots=True)
class Holding:
    blocks: int = 0
    stored_bytes: int = 0


def stamps_in(stretches: list[Stretch], count: int) -> Numbers:
    """For each of a request's blocks. It is 0 for those in no stretch."""
    stamps = array("Q", bytes(8 * count))
    for at, segment, start, stop in stretches:
        stamps[at : at + stop - start] = segment.stamps[start:stop]
    return stamps


def _place(block: bytes) -> bytes:
    return block[:PLACE_BYTES].ljust(ID_BYTES)


def _offload_of(segment: Segment) -> bytes:
    """An offload's stamps follow each other. So this is the same for nearly all of one's blocks."""
    return (segment.stamps[0] // (256 * MAX_KEYS)).to_bytes(ID_BYTES)


def _can_join(head: Segment, tail: Segment) -> bool:
    return (
        head.count + tail.count <= MAX_SEGMENT_BLOCKS
        and abs(head.stamps[0] - tail.stamps[0]) < MAX_KEYS
        and head.origin == tail.origin._replace(written_s=head.origin.written_s)  # by two givers
        and bool(head.sizes) == bool(tail.sizes)
        and not head.branches
    )


def _is_bare(segment: Segment) -> bool:
    """Whether nothing sets it apart from other blocks of its offload."""
    return not (segment.retained_s or segment.holds or segment.on_disk or segment.from_disk)


def _shown_on_disk(below: Below, block: bytes, hiding: Hiding) -> Iterator[OnDisk]:
    for write in below.all_writes([block]):
        if not hiding.code_for(write, (write.stamp,)):
            yield from (
                each for _, each in below.find([block], array("Q", [write.stamp]), range(1))
            )


class Listing:
    def __init__(self, arena: Arena, stats: NodeStats, persistence: Persistence | None) -> None:
        capacity_bytes = arena.capacity_bytes
        self.segments: IdTable[Segment] = IdTable(by_name=True)  # by each of their blocks' ids
        self.revoked = Log()  # all that is in force on the node
        self.clock_s = 0.0  # as in `Index`
        self.lifetimes = Lifetimes(self.revoked, partial(getattr, proxy(self), "clock_s"))
        self.expiries = self.lifetimes.expiries
        self.old_lead_s = 0.0  # as in `Timer`
        self.departures = Departures(capacity_bytes)
        self.damage = Damage()
        self.loans = Loans(arena)
        self.below: Below | None = None  # on a node with disks
        self.on_listed: Callable[[Segment], None] | None = None  # it can be found from now on
        self.may_be_stale = False  # as in `Saved`
        self.work = 0  # so far
        self.holdings: dict[tuple[bytes, bytes], Holding] = {}  # by generation and identity
        memory_bytes = int(capacity_bytes * MEMORY_SHARE) + EXTRA_MEMORY_BYTES
        self.tenants = Tenants(capacity_bytes, self.revoked)
        self.policy = Policy(capacity_bytes, int(memory_bytes * GHOSTS_SHARE), stats, self.tenants)
        cost_bytes = partial(costs.worst_cost_bytes, capacity_bytes=capacity_bytes)
        self.pins = Pins(capacity_bytes, self.policy, cost_bytes)
        self.pins.reserved.quota_bytes = self.tenants.quota_bytes
        self._arena = arena
        self._stats = stats
        self._persistence = persistence
        self._runs: IdTable[list[Segment]] = IdTable()  # by place; each follows those it extends
        self._unread: Unread | None = None
        self._unread_bytes = self._unread_blocks = 0
        self._sweep_cursor: int | None = None  # among the runs, while some may be revoked
        self._stale: list[Segment] = []  # with revoked blocks, that the sweep has found
        self._first_expiry_s = inf  # of the listed segments that no sweep is about to look at
        self._swept_s = -inf  # for expired blocks
        self._superseded: dict[bytes, dict[int, Segment]] = {}  # by id, and then by stamp
        self.absent = AbsentBranches()
        self._listed_blocks = self._sums = 0
        self._pieces: IdTable[Segment] = IdTable()  # by `_offload_of`; see `join_piece`
        self.evictor = Evictor(self, arena, stats, persistence, memory_bytes)

    @property
    def blocks(self) -> int:
        return self._listed_blocks + self._unread_blocks

    def restore(self, saved: Saved) -> None:
        assert self._persistence
        free_bytes = self._arena.free_bytes
        self._unread = Unread(saved, self._persistence, self._arena)
        self._unread_blocks, self.may_be_stale = saved.blocks, saved.may_be_stale
        self._unread_bytes = free_bytes - self._arena.free_bytes
        self.policy.resume(self._unread_bytes)
        self._tidy_for(TURN_WORK)

    def tidy(self, clock_s: float) -> bool:
        """One turn's part of the long jobs. True if more may be left."""
        if self._first_expiry_s <= clock_s and self._sweep_cursor is None:
            rest_s = EXPIRY_SWEEP_S + EXPIRY_SWEEP_S_A_SEGMENT * self.policy.held_segments
            if clock_s - self._swept_s >= rest_s:
                self._sweep_cursor, self._first_expiry_s, self._swept_s = 0, inf, clock_s
        is_more = self.pins.lapse(clock_s) | self.evictor.trim(clock_s)
        if self._unread or self._stale or self._sweep_cursor is not None:
            is_more |= self._tidy_for(TURN_WORK if self._unread else SWEEP_WORK)
        return is_more

    def holds_any(self, blocks: list[bytes]) -> bool:
        """Those on disks count, and revoked ones may."""
        if self.below and self.below.holds_any(blocks):
            return True
        if self._unread:
            self._read_early(self._unread, blocks)
        if self._superseded and self._any_superseded(blocks):
            return True
        return self.segments.first(blocks) is not None

    @property
    def is_reading(self) -> bool:
        """Its saved records, which `ids_named` does not search."""
        return self._unread is not None

    def ids_named(self, names: list[bytes]) -> list[bytes]:
        """As in `protocol/debts.py`. Those on disks count, and revoked ones may."""
        found = self.segments.named(b"".join(names)) + with_names(self._superseded, names)
        return found + self.below.ids_named(names) if self.below else found

    def stretches(self, blocks: list[bytes]) -> Iterator[Stretch]:
        """The latest write of each held one. The caller may split or remove each as it comes."""
        if self._unread:
            self._read_early(self._unread, blocks)
        if self._superseded:
            self._promote(blocks)
        at = 0
        while found := self.segments.first(blocks, at):
            at, segment = found
            is_suspect = self._sweep_cursor is not None or self._first_expiry_s <= self.clock_s
            if is_suspect and self.drop_ended(segment):
                self._promote(blocks)
            else:
                start, stop = locate(segment.packed_ids, blocks, at)
                yield at, segment, start, stop
                at += stop - start

    def exactly(self, blocks: list[bytes], stamps: Numbers) -> list[Stretch]:
        """The held ones among these writes. A stamp of 0 stands for the block's latest."""
        found: list[Stretch] = []
        for at, segment, start, stop in self.stretches(blocks):
            wanted, held = stamps[at : at + stop - start], segment.stamps[start:stop]
            if wanted == held or not any(wanted):
                found.append((at, segment, start, stop))
            else:
                same = [n for n, stamp in enumerate(wanted) if stamp in (0, held[n])]
                found += [(at + n, segment, start + n, start + n + 1) for n in same]
        if self._any_superseded(blocks):
            found += self._superseded_among(blocks, stamps)
            found.sort(key=itemgetter(0))
        return found

    def shown(
        self, blocks: list[bytes], stamps: "Numbers | None", hiding: Hiding | None
    ) -> list[Stretch]:
        """As `exactly`, but a stamp of 0 stands for the block's latest write that is not hidden."""
        found = self.exactly(blocks, stamps) if stamps else list(self.stretches(blocks))
        if not hiding or not any(hiding.code_for(s.origin, s.stamps) for _, s, _, _ in found):
            return found
        chosen = array("Q", [NO_WRITE]) * len(blocks)
        for first, segment, start, stop in found:
            for at, stamp in enumerate(segment.stamps[start:stop], first):
                if not hiding.hides(blocks[at], segment.origin, stamp):
                    chosen[at] = stamp
                elif not (stamps and stamps[at]):
                    chosen[at] = self._earlier_write(blocks[at], hiding)
        return self.exactly(blocks, chosen)

    def all_with(self, blocks: list[bytes]) -> Iterable[Segment]:
        """The segments with any write of any of these."""
        latest = [segment for _, segment, _, _ in self.stretches(blocks)]
        others = [each for block in blocks for each in self._superseded.get(block, {}).values()]
        return dict.fromkeys(latest + others)

    def gaps(self, blocks: list[bytes], stamps: "Numbers | None") -> list[range]:
        """Where those of these writes are that are not in memory."""
        return self.not_shown(blocks, stamps, SHOW_ALL)

    def not_shown(
        self, blocks: list[bytes], stamps: "Numbers | None", hiding: Hiding | None
    ) -> list[range]:
        """As `gaps`, with those that are hidden."""
        gaps, end = [], 0
        for at, _, start, stop in self.shown(blocks, stamps, hiding):
            gaps.append(range(end, at))
            end = at + stop - start
        return list(filter(None, [*gaps, range(end, len(blocks))]))

    def only_on_disk(
        self, blocks: list[bytes], stamps: "Numbers | None", hiding: Hiding | None
    ) -> list[tuple[int, OnDisk]]:
        """As `Below.find`."""
        if not (below := self.below):
            return []
        found = []
        for gap in self.not_shown(blocks, stamps, hiding):
            for at, write in below.find(blocks, stamps, gap):
                if not (hiding and hiding.hides(blocks[at], write, write.stamp)):
                    found.append((at, write))
                elif not (stamps and stamps[at]):
                    others = _shown_on_disk(below, blocks[at], hiding)
                    found += [(at, other) for other in islice(others, 1)]
        return found

    def has(self, blocks: list[bytes], stamps: Numbers) -> list[bool]:
        """For each of these writes."""
        held = [False] * len(blocks)
        for at, _, start, stop in self.exactly(blocks, stamps):
            held[at : at + stop - start] = [True] * (stop - start)
        return held

    def scan(self) -> Iterator[list[Segment]]:
        """All that stay meanwhile, a few at a time. None while it still reads saved records."""
        while self._unread:
            self._tidy_for(TURN_WORK)
            yield []
        runs, cursor = self._runs.some(0)
        while runs:
            yield [segment for run in runs for segment in run]
            runs, cursor = self._runs.some(cursor)

    def revoke(self, entries: list[bytes]) -> None:
        self.expiries.add(new := self.revoked.merge(entries))
        if horizon_s := horizon_of(new):
            self.expiries.follow_horizon()
        if horizon_s > self.clock_s or any(entry[0] not in _QUIET_KINDS for entry in new):
            self.tenants.review_quotas()
            self._sweep_cursor = 0
            self._tidy_for(TURN_WORK)

    def lapse(self) -> bool:
        """Withdraws the writes whose shortened time has come. False if there are none.

        Clients may cause many a second, so they wait for the next sweep for expired blocks. If each
        began a sweep anew, none would end."""
        if any_due := self.expiries.lapse(self.clock_s):
            self._first_expiry_s = -inf
            self._arena.note_expiry(self.clock_s)
            if self.below:
                self.below.note_expiry()
        return any_due

    def date_of(self, write: Ending, stamps: Iterable[int]) -> float:
        """The store date at which the first of these writes of one offload ends.

        Release 0.11 gave its writes none. It may also have given any write an earlier end, by a
        clock that stood for the date."""
        old_end_s = write.expires_s if write.date_s == inf else inf
        if self.expiries.count:
            old_end_s = min([old_end_s, *map(self.expiries.of, stamps)])
        return min(write.date_s, old_end_s - self.old_lead_s)

    def lend(self, stretches: list[Stretch]) -> Loan:
        """Keep these blocks' space as it is, until `take_back`."""
        loan = array("Q")
        for _, segment, start, stop in stretches:
            loan += segment.starts[start:stop]
        self.loans.lend(loan)
        return loan

    def take_back(self, loan: Loan) -> None:
        self.loans.take_back(loan)

    def _chain_at(self, places: bytes) -> list[Segment]:
        """The segments of these runs, in order. Branches that a run's last walk left aside were
        used before it, and are no part of the chain. A landmark's segments have no branches."""
        chain = []
        starts = range(0, len(places), PLACE_BYTES)
        for place in dict.fromkeys([_place(places[at : at + PLACE_BYTES]) for at in starts]):
            if (run := self._runs.get(place)) and _place(run[0].last_id) != place:
                chain += run
            elif run:
                last_used_at = max([segment.used_at for segment in run])
                chain += [segment for segment in run if segment.used_at == last_used_at]
        return sorted(chain, key=attrgetter("published_at")) if len(starts) > 1 else chain

    def _earlier_write(self, block: bytes, hiding: Hiding) -> int:
        """The stamp of its latest superseded write that is not hidden."""
        shown = [
            (segment.origin.written_s, stamp)
            for stamp, segment in self._superseded.get(block, {}).items()
            if not hiding.code_for(segment.origin, (stamp,))
        ]
        return max(shown)[1] if shown else NO_WRITE

    def _any_superseded(self, blocks: list[bytes]) -> bool:
        return bool(self._superseded) and not self._superseded.keys().isdisjoint(blocks)

    def _superseded_among(self, blocks: list[bytes], stamps: Numbers) -> Iterator[Stretch]:
        for at, (block, stamp) in enumerate(zip(blocks, stamps, strict=True)):
            if segment := self._superseded.get(block, {}).get(stamp):
                self.drop_ended(segment)
            if segment := self._superseded.get(block, {}).get(stamp):
                start = segment.ids.index(block)
                yield at, segment, start, start + 1

    def _promote(self, blocks: list[bytes]) -> None:
        """Where a block's latest write has gone, the one before takes its place."""
        for block in filter(self._superseded.__contains__, blocks):
            if block not in self.segments:
                segment = max(self._superseded[block].values(), key=lambda s: s.origin.written_s)
                start = segment.ids.index(block)
                self._rename(self._narrow(segment, start, start + 1), superseded=False)

    def _make_way(self, new: Segment) -> list[Segment]:
        """The parts of it that are to be listed. Of two writes of a block the earlier becomes
        superseded, and a write that is here already is freed."""
        if self.segments.first(new.ids) is None and not self._any_superseded(new.ids):
            return [new]
        fates = [self._fate(write, new.origin.written_s) for write in new.writes]
        outdated, at = list(compress(new.ids, [fate == _LATEST for fate in fates])), 0
        while found := self.segments.first(outdated, at):
            at, held = found
            self._rename(self._narrow(held, *locate(held.packed_ids, outdated, at)), True)
        parts: list[Segment] = []
        for fate, same in groupby(reversed(fates)):
            at = new.count - len(list(same))
            part = new.split(at) if at else new
            if fate == _REPEATED:
                self._free(part)
            else:
                part.superseded = fate == _EARLIER
                parts.insert(0, part)
        return parts

    def _fate(self, write: tuple[bytes, int], written_s: float) -> int:
        block, stamp = write
        held = self.segments.get(block)
        is_latest = held and held.stamps[held.ids.index(block)] == stamp
        if is_latest or stamp in self._superseded.get(block, ()):
            return _REPEATED
        return _EARLIER if held and held.origin.written_s > written_s else _LATEST

    def drop_ended(self, segment: Segment) -> bool:
        """Those of its blocks. False if it has none."""
        lifetimes, origin, stop = self.lifetimes, segment.origin, segment.count
        if not lifetimes.has_ended(origin, segment.stamps):
            return False
        if self.revoked.has_withdrawals or self.expiries.count:
            causes = [lifetimes.cause(origin, stamp) for stamp in reversed(segment.stamps)]
        else:  # so the same holds for all
            causes = [lifetimes.cause(origin, segment.stamps[0])] * stop
        for cause, same in groupby(causes):
            start = stop - len(list(same))
            if cause:
                self._stats.lapsed += (stop - start) * (cause == details.EXPIRED)
                self.remove(self._narrow(segment, start, stop), cause)
            stop = start
        return True

    def _tidy_for(self, work: int) -> bool:
        enough = self.work + work
        while self.tidy_a_little():
            if self.work >= enough:
                return True
        return False

    def tidy_for_room(self) -> bool:
        """Revoked blocks go before any other. True if one has gone, or has been found."""
        free_bytes, work = self._arena.free_bytes, self.work
        while self.tidy_a_little() and self.work == work:
            pass
        return bool(self._stale) or self._arena.free_bytes > free_bytes

    def tidy_a_little(self) -> bool:
        """False if there was nothing to do."""
        if self._stale:
            if (segment := self._stale.pop()).published:
                self.drop_ended(segment)
        elif self._unread:
            if (record := self._unread.take_oldest()) is None:
                self._unread = None
            else:
                self._read([record], in_order=True)
        elif self._sweep_cursor is not None:
            runs, self._sweep_cursor = self._runs.some(self._sweep_cursor)
            segments = [segment for run in runs for segment in run]
            self._stale = list(filter(self._is_stale, segments))
            self.work += len(segments) // BLOCKS_A_WORK
            if not runs:
                self._sweep_cursor = None
        else:
            return False
        return True

    def _is_stale(self, segment: Segment) -> bool:
        """For a sweep, which also finds out when the next is due."""
        if (end_s := self.lifetimes.end_s(segment.origin, segment.stamps)) > self.clock_s:
            self._first_expiry_s = min(self._first_expiry_s, end_s)
        return end_s <= self.clock_s

    def _pin(self, segment: Segment) -> None:
        self.pins.pin(segment)
        if self.below:
            self.below.retain(segment)

    def _read_early(self, unread: Unread, blocks: list[bytes]) -> None:
        self._read(unread.take_holding(blocks), in_order=False)

    def _read(self, records: Iterable[int], in_order: bool) -> None:
        """Records that are read in order keep their age, so new blocks are spared as before the
        restart. Others are about to be used, and count as the newest."""
        assert self._persistence
        places = {}
        for record in records:
            for saved in self._persistence.read(record, self._arena):
                self._unread_blocks -= saved.count
                rest_bytes = self._unread_bytes - saved.total_bytes
                for segment in self._make_way(saved):
                    self._unread_bytes -= segment.total_bytes
                    self._list(segment)
                    self.policy.restore(segment, self._unread_bytes if in_order else 0)
                    self.work += 1
                    places[segment.place] = segment.used_at
                    if segment.is_passed_on:  # memory's own promises come first
                        self.pins.may_lack_some = True
                    elif segment.retained_s > self.clock_s:
                        self._pin(segment)
                    if not self.drop_ended(segment):
                        self.join_piece(segment)
                self.policy.held_bytes -= self._unread_bytes - rest_bytes  # repeated writes
                self._unread_bytes = rest_bytes
        for place, used_at in places.items():
            earlier = (self._runs.get(place) or [])[:-1]
            self.policy.keep_longer(earlier, used_at)
            self.work += len(earlier) // REQUEUED_A_WORK

    def _isolate(self, blocks: list[bytes]) -> Iterator[Segment]:
        """Segments that hold these blocks and no others."""
        for _, segment, start, stop in self.stretches(blocks):
            yield self._narrow(segment, start, stop)

    def isolate_exactly(self, blocks: list[bytes], stamps: Numbers) -> Iterator[Segment]:
        """The same for these writes, the last first."""
        found = sorted(self.exactly(blocks, stamps), key=itemgetter(2, 0), reverse=True)
        for _, segment, start, stop in found:
            yield self._narrow(segment, start, stop)

    def isolate_roughly(self, segment: Segment, start: int, stop: int) -> Segment:
        """A segment with these of its blocks, and with as many around them as it takes to leave no
        piece that is too small for the lists."""
        if stop - start == segment.count:
            return segment
        least = costs.least_blocks(segment, self.evictor.listing_share)
        start, stop = start - start % least, stop + -stop % least
        if segment.count - stop < least:
            stop = segment.count
        return self._narrow(
            segment, start if stop - start >= least else max(start - least, 0), stop
        )

    def take_out(self, blocks: list[bytes], stamps: Numbers) -> Iterator[Segment]:
        """As `isolate_exactly`, for writes that are to be removed. What is left of each segment
        stays in one piece."""
        by_segment = defaultdict[Segment, set[int]](set)
        for _, segment, start, stop in self.exactly(blocks, stamps):
            by_segment[segment].update(range(start, stop))
        for segment, numbers in by_segment.items():
            if not (kept := [at for at in range(segment.count) if at not in numbers]):
                yield segment
                continue
            keeps_last = kept[-1] == segment.count - 1
            segment.reorder(kept + sorted(numbers))
            taken = self.split(segment, len(kept))
            if keeps_last:
                segment.branches, taken.branches = taken.branches, None
            yield taken

    def join_piece(self, piece: Segment) -> None:
        """For a segment that a move or the ledger has brought. If it is too small for the lists,
        it joins the others of its offload that were."""
        if piece.count >= costs.least_blocks(piece, self.evictor.listing_share) or not _is_bare(
            piece
        ):
            return
        if not self._is_named(piece):
            return
        head = self._pieces.get(_offload_of(piece))
        if not (head and self._is_named(head) and _is_bare(head) and _can_join(head, piece)):
            return self._pieces.put(_offload_of(piece), piece)
        self.segments.put(piece.packed_ids, head)
        self.policy.join(head, piece)
        self._leave_run(piece)
        head.branches, piece.published = piece.branches, False
        head.untrack()

    def _is_named(self, segment: Segment) -> bool:
        """Whether it is listed, and is not superseded."""
        return self.segments.get(segment.first_id) is segment

    def _leave_run(self, segment: Segment) -> None:
        run = self._runs[segment.place]
        run.remove(segment)
        if not run:
            self._runs.remove(segment.place)

    def _narrow(self, segment: Segment, start: int, stop: int) -> Segment:
        if stop < segment.count:
            self.split(segment, stop)
        return self.split(segment, start) if start else segment

    def split(self, head: Segment, at: int) -> Segment:
        tail = head.split(at)
        head.untrack()
        tail.untrack()
        self._name(tail)
        self.policy.split(head, tail)
        if tail.pinned:
            self.pins.split_off(tail)
        if self._stale and self._is_stale(tail):  # the sweep may have noted only the head
            self._stale.append(tail)
        run = self._runs[head.place]
        run.insert(run.index(head) + 1, tail)
        return tail

    def _name(self, segment: Segment) -> None:
        if segment.superseded:
            for block, stamp in segment.writes:
                self._superseded.setdefault(block, {})[stamp] = segment
        else:
            self.segments.put(segment.packed_ids, segment)

    def _unname(self, segment: Segment) -> None:
        if not segment.superseded:
            return self.segments.remove(segment.packed_ids)
        for block, stamp in segment.writes:
            del self._superseded[block][stamp]
            if not self._superseded[block]:
                del self._superseded[block]

    def _rename(self, segment: Segment, superseded: bool) -> None:
        self._unname(segment)
        segment.superseded = superseded
        self._name(segment)

    def _list(self, segment: Segment) -> None:
        origin, count = segment.origin, segment.count
        self._name(segment)
        segment.place = _place(segment.place or segment.last_id)
        if run := self._runs.get(segment.place):
            run.append(segment)
        else:
            self._runs.put(segment.place, run := [segment])
            untrack(run)
        segment.untrack()
        self.work += 1 + count // BLOCKS_A_WORK
        self._listed_blocks += count
        if self.on_listed:
            self.on_listed(segment)
        if origin.tenant:
            self.tenants.count_held(segment, 1)
        if origin.expires_s < inf:
            end_s = self.lifetimes.end_s(origin, segment.stamps)
            self._first_expiry_s = min(self._first_expiry_s, end_s)
        self._sums += len(segment.sums) + len(segment.sizes)
        holding = self.holdings.get(origin[:2]) or self.holdings.setdefault(origin[:2], Holding())
        holding.blocks += count
        holding.stored_bytes += segment.stored_bytes

    def remove(self, segment: Segment, cause: int = 0) -> None:
        if cause and not segment.superseded:
            self.departures.add(segment.packed_ids, cause)
        origin, count = segment.origin, segment.count
        if segment.pinned:
            self.pins.unpin(segment)
        self.policy.remove(segment, remember=cause == details.EVICTED and not segment.superseded)
        self._unname(segment)
        self._leave_run(segment)
        if self._pieces and self._pieces.get(_offload_of(segment)) is segment:
            self._pieces.remove(_offload_of(segment))
        self.work += 1 + count // BLOCKS_A_WORK
        self._listed_blocks -= count
        if origin.tenant:
            self.tenants.count_held(segment, -1)
        self._sums -= len(segment.sums) + len(segment.sizes)
        holding = self.holdings[origin[:2]]
        holding.blocks -= count
        holding.stored_bytes -= segment.stored_bytes
        if not holding.blocks:
            del self.holdings[origin[:2]]
        segment.published = False
        self._free(segment)

    def _free(self, segment: Segment) -> None:
        if self._persistence:
            self._persistence.remove(segment.entries)
        self.loans.free(segment.starts, segment.lengths)

    @property
    def listing_bytes(self) -> int:
        blocks = self._listed_blocks + self._unread_blocks
        return costs.listing_bytes(blocks, self._sums, self.policy.held_segments)
