"""Copies blocks to the drives. Pure: no I/O and no clock.

A block is *offered* whenever it is published or used, heads first. Writing what memory evicts would
waste the budget, since most of that never returns. `merit.py` says which offers are taken.

A drive overwrites its oldest blocks. Those that were offered again meanwhile are *carried*: copied
forward just before. So it keeps about what an LRU would. `carrying.py` says which others must be.

The replicas' blocks are written first, and of those the retained ones. `precedence.py` says when
other work gets the drive.

Nothing waits for a write, and a block that leaves memory before its turn is skipped.
"""

from array import array
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from heapq import nsmallest
from math import inf
from typing import NamedTuple

from kvpact.keys.identity import ID_BYTES
from kvpact.node.disk.bay import Bay, find
from kvpact.node.disk.blocks import block_of_note, blocks_of, footprint_of, footprint_on_drive
from kvpact.node.disk.budget import Allowance
from kvpact.node.disk.carrying import BATCH_NOTES, Carried, Carrying
from kvpact.node.disk.compaction import Compaction
from kvpact.node.disk.drive import Block
from kvpact.node.disk.gains import Gains
from kvpact.node.disk.layout import GIVEN_AWAY, Entry
from kvpact.node.disk.merit import (
    HANDED_MERIT,
    LEAST_MERIT,
    RETAINED_MERIT,
    RETURNED_MERIT,
    Spending,
    merit_of,
)
from kvpact.node.disk.precedence import Precedence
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
SPARE_NOTES = 8  # would fit in the page to which a region's summary is rounded up
LEAST_FREE_SHARE = 1 / 8  # of a drive. With less, a move's blocks go to the one that has the most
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
    is_handed: bool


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
    """What waits for one drive."""

    bay: Bay
    spending: Spending
    compaction: Compaction
    carrying: Carrying
    # The replicas' blocks: those that are retained, that have returned, and that are new.
    queues: list[deque[_Offer]] = field(default_factory=lambda: [deque() for _ in range(3)])
    handed: deque[_Offer] = field(default_factory=deque)  # that a move has brought or displaces
    commit_s: float = inf
    precedence: Precedence = field(default_factory=Precedence)
    may_need_carrying: bool = False  # since the ring has moved on
    wipes_next: bool = False  # it takes turns with the other background work

    @property
    def has_offers(self) -> bool:
        return bool(self.handed) or any(self.queues)

    @property
    def has_work(self) -> bool:
        return self.has_offers or self.commit_s < inf or bool(self.bay.index.notes)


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
        waiting = [offer for line in self._lines.values() for offer in line.handed]
        blocks = sum(len(offer.stamps) for offer in waiting)
        return blocks > min(self._published.blocks / 32, MOST_OFFERS / 4)

    @property
    def has_handed(self) -> bool:
        """Whether any such blocks wait."""
        return any(line.handed for line in self._lines.values())

    @property
    def is_moving_in(self) -> bool:
        """Whether the blocks that are being published come from a move, and not from a replica."""
        return self._published.tenants.is_adopting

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
                self._line_up(_Offer(segment.packed_ids, segment.stamps, merit, self.is_moving_in))

    def offer_handed(self, packed_ids: bytes, stamps: Numbers) -> None:
        """Another node had these on a disk, and is about to forget them."""
        self._line_up(_Offer(packed_ids, stamps, HANDED_MERIT, is_handed=True))

    def free_share_with(self, arrivals: list[Arrival]) -> float | None:
        """Of the fullest drive that these would go to. None if one of them would go to none."""
        costs = self._costs(arrivals)
        staged_bytes = self._stats.staged_bytes / len(self._bays)
        shares = [
            self._free_share(bay) - (staged_bytes + cost) / bay.label.capacity_bytes
            for bay, cost in costs.items()
            if bay
        ]
        return None if None in costs else min(shares)

    def note_arrival(self, arrival: Arrival) -> None:
        """These need room on a drive because of a move."""
        for bay, cost_bytes in self._costs([arrival]).items():
            if bay:
                self._lines[bay].compaction.coming_bytes += cost_bytes
                self._lines[bay].compaction.note_move(cost_bytes)

    def note_departure(self, bay: Bay, size_bytes: int, notes_bytes: int) -> None:
        """A drive gathers the room of the blocks that have gone. One that evicts anyway is not
        worth rewriting for that, and gathers only what the notes of their departure take."""
        if line := self._lines.get(bay):
            line.compaction.note_move(notes_bytes if bay.index.evicted else size_bytes)

    def offer_retained(self, segment: Segment, is_handed: bool) -> None:
        """Only blocks that their drive can retain are worth exceeding the budget for."""
        bay, tenant = self._bay_for(segment.packed_ids, is_handed), segment.origin.tenant
        if (
            bay
            and bay.index.room_for(tenant, footprint_of(segment), is_promised=True) >= segment.count
        ):
            self._line_up(_Offer(segment.packed_ids, segment.stamps, RETAINED_MERIT, is_handed))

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
                write_bytes = min(BATCH_BYTES, bay.label.cell_bytes)
                compaction = Compaction(bay, write_bytes)
                carrying = Carrying(bay, compaction, write_bytes)
                self._lines[bay] = _Line(bay, spending, compaction, carrying)
        is_busy = self._catch_up(now)
        for bay, line in self._lines.items():
            if not bay.takes_blocks:
                for queue in (*line.queues, line.handed):
                    while queue:
                        self._line_up(queue.popleft())
            elif not bay.is_writing:
                is_busy |= self._go_on(line, now, is_ending) and not bay.is_writing
            if not (line.has_offers or bay.is_writing):
                line.compaction.coming_bytes = 0
        return is_busy

    @property
    def _ring_time(self) -> int:
        """It moves on whenever the drives may have lost much."""
        stats = self._stats
        losses = stats.disk_errors + stats.disk_damaged
        return stats.disk_bytes_written * CHECKS_A_ROUND // stats.disk_capacity_bytes + losses

    def _bay_for(self, packed_ids: bytes, is_handed: bool) -> Bay | None:
        """A run stays on one drive, so that a drive's loss breaks few chains. But a move fills no
        drive further while another has more room."""
        bays, place = self._bays, int.from_bytes(packed_ids[:PLACE_BYTES], "little")
        for bay in bays if len(bays) > 1 else ():  # a start would find two copies, of other terms
            if bay.index.holds_any([packed_ids[:ID_BYTES]]) and bay.takes_blocks:
                return bay
        number = place * 0x9E3779B1 >> 24  # a node's places have low bits in common
        if not bays[number % len(bays)].takes_blocks:
            bays, number = [bay for bay in bays if bay.takes_blocks], number // len(bays)
        if not bays:
            return None
        own = bays[number % len(bays)]
        if is_handed and own in self._lines and self._free_share(own) < LEAST_FREE_SHARE:
            return max([bay for bay in self._lines if bay.takes_blocks], key=self._free_share)
        return own

    def _free_share(self, bay: Bay) -> float:
        """Once the blocks that have moved here are written."""
        compaction = self._lines[bay].compaction
        return (compaction.spare_bytes - compaction.coming_bytes) / bay.label.capacity_bytes

    def _costs(self, arrivals: list[Arrival]) -> Counter[Bay | None]:
        """The room that they take, by their drives."""
        costs = Counter[Bay | None]()
        for packed_ids, sizes, ranks in arrivals:
            bay = self._bay_for(packed_ids, is_handed=True)
            each = [footprint_on_drive(size, ranks) for size in sizes]
            if bay in self._lines and bay.drive and bay.label.fits(max(each)):
                costs[bay] += sum(map(bay.drive.cost_bytes, each))
            else:
                costs[None] += sum(each)
        return costs

    def _line_up(self, offer: _Offer) -> None:
        bay = self._bay_for(offer.packed_ids, offer.is_handed)
        if not bay or not (line := self._lines.get(bay)):
            self._has_left_some = True
        elif not line.spending.allows(offer.merit):
            self._decline(len(offer.stamps))
        else:
            own = line.queues[(offer.merit < RETAINED_MERIT) + (offer.merit < RETURNED_MERIT)]
            queue = line.handed if offer.is_handed else own
            queue.append(offer)
            if offer.merit == HANDED_MERIT:  # its arrival may have been noted for another drive
                line.compaction.note_move(0)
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
        if any(len(q) > MOST_OFFERS // 16 for line in lines for q in (*line.queues, line.handed)):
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
        """Those of its blocks that the drives lack, or don't know as forks, or were to retain and
        do not. It marks the others."""
        fork = segment.count - 1 if segment.is_fork else -1
        mark = int(merit * MARKS_A_MERIT)
        spots = find(self._bays, segment.ids, segment.stamps, range(start, stop), mark)
        least_s = segment.retained_s if merit == RETAINED_MERIT else 0
        kept = [(at, spot) for at, spot in spots if spot.entry.retained_s >= least_s]
        held = {at for at, spot in kept if at != fork or spot.is_fork}
        return [at for at in range(start, stop) if at not in held]

    def _mark_absent(self, blocks: list[bytes], stamps: "Numbers | None", merit: float) -> int:
        """Those of them that have left memory. Returns how many are on no drive either."""
        gaps, mark = self._published.gaps(blocks, stamps), int(merit * MARKS_A_MERIT)
        return sum(len(gap) - len([*find(self._bays, blocks, stamps, gap, mark)]) for gap in gaps)

    def _carried(self, line: _Line, new_bytes: int) -> Carried:
        """The marked blocks that the ring is about to overwrite, as far as the budget allows."""
        index, carried, count, size_bytes = line.bay.index, Carried(), 0, 0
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

    def _go_on(self, line: _Line, now: float, is_ending: bool) -> bool:
        """With a drive that is free. False if there is nothing to do."""
        notes, precedence = line.bay.index.notes, line.precedence
        precedence.end(now)
        self._note_departures(line, may_evict=False)
        if notes:
            line.commit_s = min(line.commit_s, now if len(notes) >= BATCH_NOTES else now + COMMIT_S)
        if is_ending and line.commit_s < inf and not line.has_offers:
            line.commit_s = now
        do_replicas_wait = any(line.queues) or (now >= line.commit_s and not line.handed)
        has_turn = precedence.background_is_due or not do_replicas_wait
        if not (is_background := has_turn and self._work_in_background(line, now)):
            if not do_replicas_wait:
                return False
            if not ((any(line.queues) or notes) and self._clear_way(line, now, is_urgent=True)):
                self._write(line, line.queues, now)
        precedence.begin(now, is_background, do_replicas_wait)
        return True

    def _note_departures(self, line: _Line, may_evict: bool) -> None:
        """A move evicts nothing, not for these notes either. So on a full drive they wait until
        the replicas' blocks take the ring further."""
        index, ring = line.bay.index, line.bay.ring
        if (count := min(len(index.departures), BATCH_NOTES - len(index.notes))) > 0:
            if not (may_evict or line.compaction.is_on):
                fitting = ring.rest_bytes // ring.note_bytes - len(index.notes) - SPARE_NOTES
                is_way_free = not ring.within(count * ring.note_bytes, lambda _: False)
                count = count if is_way_free else min(count, fitting)
            index.note_departures(count)

    def _work_in_background(self, line: _Line, now: float) -> bool:
        """False if there is none."""

        def write() -> bool:
            if line.handed or line.may_need_carrying:
                if self._clear_way(line, now, is_urgent=False):
                    return True
                line.may_need_carrying = False
            if has_handed := bool(line.handed):
                self._write(line, [line.handed], now)
            return has_handed

        jobs: list[Callable[[], bool]] = [write, line.bay.wipe]
        line.wipes_next = not line.wipes_next
        return any(job() for job in (reversed(jobs) if line.wipes_next else jobs))

    def _clear_way(self, line: _Line, now: float, is_urgent: bool) -> bool:
        """One step, as `carrying.py` says. False if the way is clear."""
        carried = line.carrying.take(is_urgent)
        if line.carrying.renew_notes():
            line.commit_s = now if line.bay.index.notes else line.commit_s
            return True
        if carried:
            size_bytes = sum([entry.footprint for entries in carried.values() for entry in entries])
            line.spending.take(size_bytes, RETAINED_MERIT)
            self._send(line, carried, _Batch(), now, may_commit=not line.carrying.is_in_place)
            line.bay.is_rewriting = line.carrying.is_in_place
        return bool(carried)

    def _write(self, line: _Line, queues: list[deque[_Offer]], now: float) -> None:
        batch, looked_at = _Batch(), 0
        for queue in queues:
            while queue and looked_at < BATCH_BLOCKS and batch.size_bytes < self._batch_bytes:
                looked_at += len(queue[0].stamps)
                if rest := self._take(line, queue.popleft(), batch):
                    queue.appendleft(rest)
        assert line.bay.drive
        if not (batch.blocks or line.bay.index.notes or line.bay.drive.awaits_commit):
            line.commit_s = inf  # an empty call would make a failing drive seem well
        if batch.blocks or now >= line.commit_s:
            # While other carrying is behind, marked blocks would take the room that it needs.
            may_evict = not (line.compaction.is_on or line.carrying.is_behind)
            notes = line.bay.index.notes.values()
            line.may_need_carrying |= bool(batch.blocks or notes)
            # Carrying evicts the blocks that have no mark, which no departure is a reason for.
            has_new = bool(batch.blocks) or any(note.identity != GIVEN_AWAY for note in notes)
            has_replicas_blocks = bool(batch.blocks) and queues is line.queues
            old = self._carried(line, batch.size_bytes) if has_new and may_evict else {}
            self._send(line, old, batch, now)
            if has_replicas_blocks:
                self._note_departures(line, may_evict=True)
        elif batch.parts:  # the drives have them already
            self._written(line, batch, None)

    def _send(
        self, line: _Line, old: Carried, batch: _Batch, now: float, may_commit: bool = True
    ) -> None:
        """With the notes and a commit, if those are due."""
        if commits := may_commit and now >= line.commit_s:
            batch.notes = line.bay.index.take_notes(BATCH_NOTES, batch.writes)
            batch.blocks += map(block_of_note, batch.notes)
        line.commit_s = inf if commits else min(line.commit_s, now + COMMIT_S)
        written = partial(self._written, line, batch)
        assert line.bay.drive
        line.bay.drive.unheard.clear()
        line.bay.write(old, batch.blocks, line.spending.wear, commits, written)

    def _take(self, line: _Line, offer: _Offer, batch: _Batch) -> _Offer | None:
        """Returns the part of the offer for which the batch has no room."""
        ids, arena, dealt = shared_ids(offer.packed_ids), self._index.arena, 0
        found, rest = self._published.exactly(ids, offer.stamps), None
        for at, segment, start, stop in found:
            each_bytes = segment.total_bytes // segment.count
            if (room := -int((batch.size_bytes - self._batch_bytes) // each_bytes)) < stop - start:
                stop, cut = start + max(room, 0), at + max(room, 0)
                rest = offer._replace(packed_ids=b"".join(ids[cut:]), stamps=offer.stamps[cut:])
            dealt += stop - start
            numbers = self._lacked(segment, start, stop, offer.merit)
            lacked = blocks_of(segment, numbers, self._memory, arena) if numbers else []
            blocks = [block for block in lacked if block[0][:2] not in batch.writes]
            footprints = [entry.footprint for entry, _, _ in blocks]
            if not line.bay.label.fits(max(footprints, default=0)):
                return None
            if blocks and segment.retained_s > self._index.clock_s:
                batch.retained += len(blocks)
                room = line.bay.index.room_for(
                    segment.origin.tenant, max(footprints), is_promised=True
                )
                if batch.retained > room:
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
