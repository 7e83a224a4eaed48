"""Copies blocks to the drives. Pure: no I/O and no clock.

A block is *offered* whenever it is published or used, heads first. Writing what memory evicts would
waste the budget, since most of that never returns. `merit.py` says which offers are taken.

A drive overwrites its oldest blocks. Those that were offered again meanwhile are *carried*: copied
forward just before. So it keeps about what an LRU would. Retained blocks are always carried, and
new blocks wait for that, though for one round at most. Where renewals have filled most of the ring
with notes, all blocks are carried in that way, since the drive is not full. So they are after a
move: see `compaction.py`.

Nothing waits for a write, and a block that leaves memory before its turn is skipped.
"""

from array import array
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from heapq import nsmallest
from itertools import islice, takewhile
from math import inf
from typing import NamedTuple

from kvpact.node.disk.bay import Bay, find
from kvpact.node.disk.blocks import block_of_note, blocks_of, footprint_of, footprint_on_drive
from kvpact.node.disk.budget import Allowance
from kvpact.node.disk.compaction import Compaction
from kvpact.node.disk.drive import Block
from kvpact.node.disk.gains import Gains
from kvpact.node.disk.layout import Entry, Region
from kvpact.node.disk.merit import (
    HANDED_MERIT,
    LEAST_MERIT,
    RETAINED_MERIT,
    RETURNED_MERIT,
    Spending,
    merit_of,
)
from kvpact.node.disk.shares import Shares
from kvpact.node.index.index import Index
from kvpact.node.index.listing import PLACE_BYTES, Loan
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Segment, shared_ids
from kvpact.timing import COMMIT_S, SWEEP_S

BATCH_BYTES, BATCH_BLOCKS = 32 << 20, 256  # in one call, unless one block is larger
BATCH_SHARE = 1 / 8  # of memory is lent to all the drives' writes, at most
MOST_OFFERS = 1 << 12  # that wait for one drive, in each of its queues
CARRIED_BATCHES = 3  # at most, for each of new blocks
BATCH_NOTES = 4096
MARKS_A_MERIT = 15  # so that any fits a byte
CHECKS_A_ROUND = 16  # of the ring, for a segment that is used all the time


class Arrival(NamedTuple):
    """Blocks of one run."""

    packed_ids: bytes
    sizes: Sequence[int]  # as they are stored
    ranks: int


class _Offer(NamedTuple):
    packed_ids: bytes
    stamps: Numbers
    merit: float


@dataclass(slots=True)
class _Batch:
    blocks: list[Block] = field(default_factory=list)
    size_bytes: int = 0
    loan: Loan = field(default_factory=lambda: array("Q"))
    parts: list[tuple[list[bytes], Numbers]] = field(default_factory=list)  # each of one segment
    writes: set[tuple[bytes, int]] = field(default_factory=set)
    notes: list[Entry] = field(default_factory=list)
    retained: int = 0  # of its blocks


@dataclass(slots=True)
class _Line:
    """What waits for one drive. The queues are for blocks that were handed over, that have
    returned, and that are new."""

    bay: Bay
    spending: Spending
    compaction: Compaction
    queues: list[deque[_Offer]] = field(default_factory=lambda: [deque() for _ in range(3)])
    commit_s: float = inf
    carries_up_to: Region | None = None  # the newest, when new blocks began to wait for carrying

    @property
    def has_work(self) -> bool:
        return any(self.queues) or self.commit_s < inf or bool(self.bay.index.notes)


class Writer:
    def __init__(
        self,
        bays: list[Bay],
        index: Index,
        memory: memoryview,
        allowance: Allowance,
        gains: Gains,
        shares: Shares,
    ) -> None:
        self._bays, self._index, self._memory = bays, index, memory
        self._published, self._stats = index.published, index.stats
        self._allowance, self._gains, self._shares = allowance, gains, shares
        self._each_bytes = index.arena.capacity_bytes / len(bays)  # of memory, for each drive
        self._batch_bytes = min(
            BATCH_BYTES, self._each_bytes * BATCH_SHARE, bays[0].label.cell_bytes
        )
        self._lines: dict[Bay, _Line] = {}  # once they are open
        self._has_left_some = True  # blocks in memory that no drive has, or is about to get
        self._sweep: Iterator[list[Segment]] | None = None
        self._swept_s = -inf

    @property
    def is_idle(self) -> bool:
        """Whether the drives that are well have committed all that they were to get."""
        lines = [line for line in self._lines.values() if line.bay.takes_blocks]
        return not any(x.has_work or x.bay.is_writing for x in lines)

    @property
    def is_behind_a_handover(self) -> bool:
        waiting = [offer for line in self._lines.values() for offer in line.queues[0]]
        blocks = sum(len(offer.stamps) for offer in waiting)
        return blocks > min(self._published.blocks / 32, MOST_OFFERS / 4)

    @property
    def has_handed(self) -> bool:
        """Whether any such blocks wait."""
        return any(line.queues[0] for line in self._lines.values())

    def spare_bytes(self) -> float:
        return sum([line.spending.wear.spare_bytes for line in self._lines.values()])

    def offer(self, segments: list[Segment]) -> None:
        merit = inf
        for segment in segments:
            merit = min(merit, merit_of(segment))  # a block is of no use without those before it
            if segment.checked_at == self._ring_time:
                continue
            if segment.origin.tenant and not self._shares.admits(segment.origin.tenant):
                self._stats.disk_declined += segment.count
            else:
                self._line_up(_Offer(segment.packed_ids, segment.stamps, merit))

    def offer_handed(self, packed_ids: bytes, stamps: Numbers) -> None:
        """Another node had these on a disk, and is about to forget them."""
        self._line_up(_Offer(packed_ids, stamps, HANDED_MERIT))

    def free_share_with(self, arrivals: list[Arrival]) -> float | None:
        """Of the fullest drive that these would go to. None if one of them would go to none."""
        costs = self._costs(arrivals)
        staged_bytes = self._stats.staged_bytes / len(self._bays)
        shares = [
            (own.spare_bytes - own.coming_bytes - staged_bytes - cost) / bay.label.capacity_bytes
            for bay, cost in costs.items()
            if bay and (own := self._lines[bay].compaction)
        ]
        return None if None in costs else min(shares)

    def note_arrival(self, arrival: Arrival) -> None:
        """These need room on a drive because of a move."""
        for bay, cost_bytes in self._costs([arrival]).items():
            if bay:
                self._lines[bay].compaction.coming_bytes += cost_bytes
                self._lines[bay].compaction.note_move(cost_bytes)

    def note_departure(self, bay: Bay, size_bytes: int) -> None:
        """A start forgets what has arrived, but gives away again what had gone. A drive that evicts
        anyway is not worth rewriting for that."""
        if bay in self._lines and not bay.index.evicted:
            self._lines[bay].compaction.note_move(size_bytes)

    def offer_retained(self, segment: Segment) -> None:
        """Only blocks that their drive can retain are worth exceeding the budget for."""
        bay, tenant = self._bay_for(segment.packed_ids), segment.origin.tenant
        if bay and bay.index.room_for(tenant, footprint_of(segment)) >= segment.count:
            self._line_up(_Offer(segment.packed_ids, segment.stamps, RETAINED_MERIT))

    def hurry(self, packed_ids: bytes, stamps: Numbers) -> None:
        """Another node waits for these to be committed. A first attempt may have failed."""
        if not self.has_handed:
            for line in self._lines.values():
                line.commit_s = 0 if line.commit_s < inf else inf
            for _, held, start, stop in self._published.exactly(shared_ids(packed_ids), stamps):
                self.offer_handed(b"".join(held.ids[start:stop]), held.stamps[start:stop])

    def commit_soon(self, bay: Bay) -> None:
        if line := self._lines.get(bay):
            line.commit_s = 0

    def keep(self, blocks: list[bytes]) -> None:
        """As `Below.keep`."""
        self._mark_absent(blocks, None, RETURNED_MERIT)

    def turn(self, now: float, is_ending: bool) -> bool:
        """True if the next should follow at once."""
        for bay in self._bays:
            if bay not in self._lines and bay.drive:
                spending = Spending(bay.drive, self._allowance, self._index)
                compaction = Compaction(bay, min(BATCH_BYTES, bay.label.cell_bytes))
                self._lines[bay] = _Line(bay, spending, compaction)
        is_busy = self._catch_up(now)
        for bay, line in self._lines.items():
            if not bay.takes_blocks:
                for queue in line.queues:
                    while queue:
                        self._line_up(queue.popleft())
            elif line.has_work and not bay.is_writing:
                self._write(line, now, is_ending)
                is_busy |= any(line.queues) and not bay.is_writing
            if not (any(line.queues) or bay.is_writing):
                line.compaction.coming_bytes = 0
        return is_busy

    @property
    def _ring_time(self) -> int:
        """It moves on whenever the drives may have lost much."""
        stats = self._stats
        losses = stats.disk_errors + stats.disk_damaged
        return stats.disk_bytes_written * CHECKS_A_ROUND // stats.disk_capacity_bytes + losses

    def _bay_for(self, packed_ids: bytes) -> Bay | None:
        """A run stays on one drive, so that a drive's loss breaks few chains."""
        bays, place = self._bays, int.from_bytes(packed_ids[:PLACE_BYTES], "little")
        number = place * 0x9E3779B1 >> 24  # a node's places have low bits in common
        if not bays[number % len(bays)].takes_blocks:
            bays, number = [bay for bay in bays if bay.takes_blocks], number // len(bays)
        return bays[number % len(bays)] if bays else None

    def _costs(self, arrivals: list[Arrival]) -> Counter[Bay | None]:
        """The room that they take, by their drives."""
        costs = Counter[Bay | None]()
        for packed_ids, sizes, ranks in arrivals:
            bay, each = self._bay_for(packed_ids), [footprint_on_drive(s, ranks) for s in sizes]
            if bay in self._lines and bay.drive and bay.label.fits(max(each)):
                costs[bay] += sum(map(bay.drive.cost_bytes, each))
            else:
                costs[None] += sum(each)
        return costs

    def _line_up(self, offer: _Offer) -> None:
        if not (bay := self._bay_for(offer.packed_ids)) or not (line := self._lines.get(bay)):
            self._has_left_some = True
        elif not line.spending.allows(offer.merit):
            self._decline(len(offer.stamps))
        else:
            queue = line.queues[(offer.merit < HANDED_MERIT) + (offer.merit < RETURNED_MERIT)]
            queue.append(offer)
            if len(queue) > MOST_OFFERS:
                self._stats.disk_skipped += len(queue.popleft().stamps)
                self._has_left_some = True

    def _decline(self, count: int) -> None:
        self._stats.disk_declined += count
        self._has_left_some = True

    def _catch_up(self, now: float) -> bool:
        """Offers again what is in memory, once there is time and budget for it."""
        if not (self._sweep or (self._has_left_some and now - self._swept_s >= SWEEP_S)):
            return False
        lines = [line for line in self._lines.values() if line.bay.takes_blocks]
        if not lines or not all(line.spending.allows(LEAST_MERIT) for line in lines):
            return False
        if any(len(queue) > MOST_OFFERS // 16 for line in lines for queue in line.queues):
            return False
        if not self._sweep:
            self._sweep, self._has_left_some = self._published.scan(), False
        if (segments := next(self._sweep, None)) is None:
            self._sweep, self._swept_s = None, now
        for segment in segments or ():
            if not segment.on_disk:
                self.offer([segment])
        return True

    def _lacked(self, segment: Segment, start: int, stop: int, merit: float) -> list[int]:
        """Those of its blocks that the drives lack, or don't know as forks. It marks the others."""
        fork = segment.count - 1 if segment.is_fork else -1
        mark = int(merit * MARKS_A_MERIT)
        spots = find(self._bays, segment.ids, segment.stamps, range(start, stop), mark)
        held = {at for at, spot in spots if at != fork or spot.is_fork}
        return [at for at in range(start, stop) if at not in held]

    def _mark_absent(self, blocks: list[bytes], stamps: "Numbers | None", merit: float) -> int:
        """Those of them that have left memory. Returns how many are on no drive either."""
        gaps, mark = self._published.gaps(blocks, stamps), int(merit * MARKS_A_MERIT)
        return sum(len(gap) - len([*find(self._bays, blocks, stamps, gap, mark)]) for gap in gaps)

    def _carried(self, line: _Line, new_bytes: int) -> dict[Region, list[Entry]]:
        """The marked blocks that the ring is about to overwrite, as far as the budget allows."""
        index, carried, count, size_bytes = line.bay.index, dict[Region, list[Entry]](), 0, 0
        most_bytes = min(BATCH_BYTES, line.bay.label.cell_bytes)
        for region in nsmallest(2 * CARRIED_BATCHES, index.marked):
            if not line.bay.ring.goes_soon(region, new_bytes + size_bytes):
                break
            for entry, mark in index.take_marked(region):
                if line.spending.take(entry.footprint, mark / MARKS_A_MERIT):
                    carried.setdefault(region, []).append(entry)
                count, size_bytes = count + 1, size_bytes + entry.footprint
                if max(count / BATCH_BLOCKS, size_bytes / most_bytes) >= CARRIED_BATCHES:
                    return carried
        return carried

    def _compact(self, line: _Line, now: float, last: Region) -> bool:
        """As `_carry_retained`. It takes one region at a time, whose blocks fit where they were."""
        due = [region for region in line.compaction.due() if region <= last]
        return any(self._carry(line, now, [region], line.bay.index.served_in) for region in due)

    def _carry_retained(self, line: _Line, now: float, last: Region) -> bool:
        """Those that the next write could come to. False if there are none."""
        index, ring = line.bay.index, line.bay.ring
        most_bytes = min(BATCH_BYTES, line.bay.label.cell_bytes)
        regions = sorted(index.regions if ring.is_mostly_notes else index.retaining)
        kept_in = index.served_in if ring.is_mostly_notes else index.retained_in
        coming_bytes = (CARRIED_BATCHES + 1) * most_bytes
        due = takewhile(lambda r: r <= last and ring.goes_soon(r, coming_bytes), regions)
        return self._carry(line, now, due, kept_in)

    def _carry(
        self,
        line: _Line,
        now: float,
        due: Iterable[Region],
        kept_in: Callable[[Region], Iterator[Entry]],
    ) -> bool:
        bay, most_bytes = line.bay, min(BATCH_BYTES, line.bay.label.cell_bytes)
        carried, count, size_bytes = dict[Region, list[Entry]](), 0, 0
        for region, entry in ((r, entry) for r in due for entry in kept_in(r)):
            carried.setdefault(region, []).append(entry)
            count, size_bytes = count + 1, size_bytes + entry.footprint
            if count >= BATCH_BLOCKS or size_bytes >= most_bytes:
                break
        if not carried:
            return False
        line.spending.take(size_bytes, RETAINED_MERIT)
        line.commit_s = min(line.commit_s, now + COMMIT_S)
        bay.write(carried, [], line.spending.wear, False, partial(self._written, line, _Batch()))
        return True

    def _write(self, line: _Line, now: float, is_ending: bool) -> None:
        index = line.bay.index
        if any(line.queues) or index.notes:
            last = line.carries_up_to = line.carries_up_to or line.bay.ring.newest
            if self._compact(line, now, last) or self._carry_retained(line, now, last):
                return
        batch, looked_at, line.carries_up_to = _Batch(), 0, None
        for queue in line.queues:
            while queue and looked_at < BATCH_BLOCKS and batch.size_bytes < self._batch_bytes:
                looked_at += len(queue[0].stamps)
                if rest := self._take(line, queue.popleft(), batch):
                    queue.appendleft(rest)
        if batch.blocks or index.notes:
            line.commit_s = min(line.commit_s, now + COMMIT_S)
        commits = now >= line.commit_s or (is_ending and not any(line.queues))
        if commits := commits or len(index.notes) >= BATCH_NOTES:
            batch.notes = list(islice(index.notes.values(), BATCH_NOTES))
            batch.blocks += map(block_of_note, batch.notes)
        if commits or batch.blocks:
            line.commit_s = inf if commits else line.commit_s
            wear = line.spending.wear
            may_evict = batch.blocks and not line.compaction.is_on
            old = self._carried(line, batch.size_bytes) if may_evict else {}
            line.bay.write(old, batch.blocks, wear, commits, partial(self._written, line, batch))
        elif batch.parts:  # the drives have them already
            self._written(line, batch, None)

    def _take(self, line: _Line, offer: _Offer, batch: _Batch) -> _Offer | None:
        """Returns the part of the offer for which the batch has no room."""
        ids, arena, dealt = shared_ids(offer.packed_ids), self._index.arena, 0
        found, rest = self._published.exactly(ids, offer.stamps), None
        for at, segment, start, stop in found:
            each_bytes = segment.total_bytes // segment.count
            if (room := -int((batch.size_bytes - self._batch_bytes) // each_bytes)) < stop - start:
                stop, cut = start + max(room, 0), at + max(room, 0)
                rest = _Offer(b"".join(ids[cut:]), offer.stamps[cut:], offer.merit)
            dealt += stop - start
            numbers = self._lacked(segment, start, stop, offer.merit)
            lacked = blocks_of(segment, numbers, self._memory, arena) if numbers else []
            blocks = [block for block in lacked if block[0][:2] not in batch.writes]
            footprints = [entry.footprint for entry, _, _ in blocks]
            if not line.bay.label.fits(max(footprints, default=0)):
                return None
            if blocks and segment.retained_s > self._index.clock_s:
                batch.retained += len(blocks)
                if batch.retained > line.bay.index.room_for(segment.origin.tenant, max(footprints)):
                    blocks = [(b[0]._replace(retained_s=0), b[1], b[2]) for b in blocks]
            if blocks and not line.spending.take(sum(footprints), offer.merit):
                self._decline(len(ids) - at)
                return None
            batch.blocks += blocks
            batch.size_bytes += sum(footprints)
            batch.writes.update([entry[:2] for entry, _, _ in blocks])
            batch.loan += self._published.lend([(at, segment, n, n + 1) for n in numbers])
            batch.parts.append((segment.ids[start:stop], segment.stamps[start:stop]))
            if rest:
                break
        if dealt < (count := len(ids) - (len(rest.stamps) if rest else 0)):
            self._stats.disk_skipped += self._mark_absent(
                ids[:count], offer.stamps[:count], offer.merit
            )
        return rest

    def _written(self, line: _Line, batch: _Batch, error: Exception | None) -> None:
        self._published.take_back(batch.loan)
        line.spending.settle()
        line.compaction.note_write([entry for entry, _, _ in batch.blocks])
        self._stats.disk_bytes_written = sum(b.drive.written_bytes for b in self._bays if b.drive)
        if error:
            self._has_left_some = True
            return
        notes = line.bay.index.notes
        for note in batch.notes:
            if notes.get(note[:2]) == note:
                del notes[note[:2]]
        for ids, stamps in batch.parts:
            self._published.note_on_disk(ids, stamps, self._ring_time)
            self._gains.count_written(b"".join(ids))
            for other in self._bays:  # or the older copy could be the one that is found
                if other is not line.bay and other.index.holds_any(ids):
                    for write in batch.writes.intersection(zip(ids, stamps, strict=True)):
                        if not any(each.retained_s for each in other.index.all_writes(write[0])):
                            line.bay.index.replace(other.index, *write)
