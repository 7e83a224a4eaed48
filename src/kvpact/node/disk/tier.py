"""A node's disks, as the tier below its memory. Pure: all else comes through `seam.py`.

A drive holds copies of published writes, each with its stamp and its checksums. Blocks never
change, so such a copy is right unless it is damaged or revoked. A read checks the first, and every
search the second. Whatever else befalls a drive, it can only hold too little.
"""

from array import array
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import islice
from math import inf
from operator import attrgetter
from random import Random

from kvpact.node.disk.bay import Bay, Spot, find, note_use
from kvpact.node.disk.blocks import footprint_on_drive
from kvpact.node.disk.gains import Gains
from kvpact.node.disk.layout import PAGE_BYTES, Entry, new_label
from kvpact.node.disk.reader import Reader, Stream
from kvpact.node.disk.retainer import Retainer
from kvpact.node.disk.seam import Disks, Record
from kvpact.node.disk.shares import Shares
from kvpact.node.disk.stale import prefer_drive
from kvpact.node.disk.writer import BATCH_BLOCKS, Arrival, Writer
from kvpact.node.eviction.ranking import queue_from
from kvpact.node.index.index import Index
from kvpact.node.index.listing import Holding
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Origin, Segment
from kvpact.protocol import details
from kvpact.protocol.copies import SAVING
from kvpact.protocol.horizons import add_records
from kvpact.protocol.keeping import Keeping
from kvpact.timing import SWEEP_S


class Tier:
    def __init__(
        self,
        disks: Disks,
        index: Index,
        memory: memoryview,
        rng: Random,
        learn: Callable[[list[Record]], None],
        wake: Callable[[], None],
    ) -> None:
        """`learn` puts a drive's log in force, and `wake` has waiting requests tried again."""
        self._index, self._stats = index, index.stats
        self._wake = wake
        self._awaited: dict[Bay, Spot] = {}  # the last block whose terms a request waits for
        retained_share = index.published.pins.reserved.limit_bytes / index.arena.capacity_bytes
        self._bays = bays = [
            Bay(
                port,
                new_label(disks.node_id, rng.getrandbits(64), disks.capacity_bytes)._replace(
                    version=disks.version
                ),
                *(index.published.revoked, index.published.lifetimes, learn, index.stats),
                retained_share,
            )
            for port in disks.ports
        ]
        for bay in bays:
            bay.index.on_overwrite = partial(index.published.departures.add, cause=details.EVICTED)
            bay.on_damage, bay.index.on_loss = self._note_damage, self._note_loss
        self._stats.drives = len(bays)
        self._stats.disk_capacity_bytes = len(bays) * disks.capacity_bytes
        self._gains = Gains(self._stats.disk_capacity_bytes, index.stats)
        self.reader = Reader(bays, index, memory, wake)
        self.reader.make_room = self.make_room
        self.shares = Shares(bays, index)
        self.writer = Writer(bays, index, memory, disks.allowance, self._gains, self.shares)
        self._retainer = Retainer(bays, index.published, self.writer)
        self._swept_s = -inf
        self._is_room_wanted = False  # by a move, since the last sweep
        published = index.published
        self._replacing = {b: prefer_drive(b, published) for b in bays if published.may_be_stale}
        published.below, published.pins.room_below = self, self.room_to_retain

    def _note_loss(self, entry: Entry) -> None:
        """If memory still has the block, it is written again, and pinned if need be."""
        published = self._index.published
        for _, segment, _, _ in published.exactly([entry.id], array("Q", [entry.stamp])):
            published.pins.may_lack_some |= segment.is_passed_on
            if segment.on_disk:
                published.policy.note_on_disk(segment, is_there=False)
                segment.checked_at = -1
                self.writer.offer([segment])

    def _note_damage(self, entry: Entry) -> None:
        if entry.pair:
            self._index.published.damage.note(entry.stamp, self._index.clock_s)

    @property
    def is_starting(self) -> bool:
        return any(bay.is_starting for bay in self._bays)

    @property
    def is_indexed(self) -> bool:
        return all(bay.is_indexed for bay in self._bays)

    @property
    def bays(self) -> Sequence[Bay]:
        return self._bays

    @property
    def returns(self) -> int:
        """It rises when blocks appear that an earlier `scan` may have left out."""
        return sum(bay.returns + bay.index.relisted for bay in self._bays)

    @property
    def losses(self) -> int:
        """How often a drive that had blocks has come to be lost."""
        return sum(bay.returns - (not bay.is_lost) for bay in self._bays if bay.returns)

    @property
    def is_failing(self) -> bool:
        """As `Bay.is_failing`."""
        return any(bay.returns and bay.is_failing for bay in self._bays)

    @property
    def may_take_blocks(self) -> bool:
        return any(bay.may_take_blocks for bay in self._bays)

    @property
    def may_hide_blocks(self) -> bool:
        return any(bay.may_hide_blocks for bay in self._bays)

    @property
    def trouble(self) -> str:
        return "; ".join(filter(None, [bay.trouble for bay in self._bays]))

    @property
    def wiped(self) -> int:
        """How many of the log's `erasing` entries all drives have been wiped for."""
        return min(bay.wiped for bay in self._bays)

    @property
    def wipe_progress(self) -> int:
        return sum(bay.wipe_progress for bay in self._bays)

    def turn(self, now: float, is_ending: bool = False) -> bool:
        """True if the next should follow at once."""
        is_busy = self.shares.turn(now)
        for bay in self._bays:
            is_busy |= bay.turn(now)
        for bay in [bay for bay in self._replacing if bay.is_indexed and bay.is_readable]:
            is_busy = True
            if next(self._replacing[bay], bay) is bay:
                del self._replacing[bay]
        if self._awaited and any(b.has_saved(r, e) for b, r, e in self._awaited.values()):
            self._awaited.clear()
            self._wake()
        self.reader.turn(now)
        is_busy |= self._retainer.turn(now)
        if now - self._swept_s >= SWEEP_S:
            self._swept_s = now
            self._sweep()
        return self.writer.turn(now, is_ending) or is_busy

    def count(self) -> None:
        """Brings the node's statistics up to date. Any thread may call it."""
        stats, bays = self._stats, self._bays
        stats.drives_well = sum(bay.is_indexed and not bay.trouble for bay in bays)
        stats.disk_trouble = self.trouble
        stats.disk_used_bytes = sum(bay.ring.used_bytes for bay in bays)
        stats.disk_blocks = sum(bay.index.blocks for bay in bays)
        stats.disk_retained_bytes = sum(bay.index.reserved.held_bytes for bay in bays)
        stats.disk_retainable_bytes = int(sum(bay.index.reserved.limit_bytes for bay in bays))
        stats.disk_evicted = sum(bay.index.evicted for bay in bays)
        stats.disk_lifetime_bytes = sum(bay.drive.lifetime_bytes for bay in bays if bay.drive)

    def holdings(self) -> dict[tuple[bytes, bytes], Holding]:
        """As `Listing.holdings`. The tiers overlap, so each counts where it has the most."""
        published, on_disks = (
            self._index.published,
            defaultdict[tuple[bytes, bytes], Holding](Holding),
        )
        log = published.revoked
        for bay in self._bays:
            for key, holding in bay.index.holdings.items():
                if key[0] not in log.retired and key[1] not in log.retired_identities:
                    on_disks[key].blocks += holding.blocks
                    on_disks[key].stored_bytes += holding.stored_bytes
        for key, holding in published.holdings.items():
            on_disks[key] = max(holding, on_disks[key], key=attrgetter("blocks"))
        return dict(on_disks)

    def save(self, records: list[Record]) -> None:
        """Begins to add them to every drive's log."""
        for bay in self._bays:
            add_records(bay.unsaved, records)

    def has_saved(self, on_sick_drives: bool) -> bool:
        """Whether all records have reached the drives."""
        return not any(b.lacks_records and (on_sick_drives or not b.trouble) for b in self._bays)

    def make_room(self, size_bytes: int) -> bool:
        """In memory, for a move. False while it must wait for the drives to take what it displaces,
        whatever their budget. It holds those blocks, or offloads would take their room first."""
        index, self._is_room_wanted = self._index, True
        evictor, held = index.published.evictor, partial(index.holds.segments, self)
        while victim := evictor.make_room_to_move(size_bytes, index.clock_s, held):
            index.published.exactly(victim.ids, victim.stamps)  # removes it if it has expired
            if victim.published:
                break
        if not (victim and self._may_save(victim)):
            return True
        if not self.writer.has_handed:
            self._displace(victim, 2 * size_bytes)
        return False

    def _displace(self, victim: Segment, wanted_bytes: int) -> None:
        """Has the drives take the next victims, and again those that they have failed to take."""
        holds, more = self._index.holds, list[Segment]()
        held = dict.fromkeys([segment for segment in holds.segments(self) if not segment.pinned])
        wanted_bytes -= sum([segment.total_bytes for segment in held])
        for segment in islice(queue_from(victim), BATCH_BLOCKS):
            if wanted_bytes > 0 and segment not in held and self._may_save(segment):
                more.append(segment)
                wanted_bytes -= segment.total_bytes
                sizes = segment.stored_sizes(0, segment.count)
                self.writer.note_arrival(Arrival(segment.packed_ids, sizes, segment.origin.ranks))
        holds.release(self)  # so that it forgets those that have gone
        holds.add(self, [*held, *more])
        for segment in [*held, *more]:
            if not segment.on_disk:
                self.writer.offer_handed(segment.packed_ids, segment.stamps)

    def _may_save(self, segment: Segment) -> bool:
        size_bytes = max(segment.stored_sizes(0, segment.count)) + 2 * PAGE_BYTES
        return any(bay.may_take_blocks and bay.label.fits(size_bytes) for bay in self._bays)

    def give_away(self, blocks: list[bytes], stamps: Numbers) -> None:
        """As `discard`, for a move."""
        for bay in self._bays:
            index, holes_bytes, count = bay.index, bay.index.hole_bytes, bay.index.blocks
            for write in zip(blocks, stamps, strict=True) if index.holds_any(blocks) else ():
                index.give_away(*write)
            if count := count - index.blocks:
                notes_bytes = count * bay.ring.note_bytes
                self.writer.note_departure(bay, index.hole_bytes - holes_bytes, notes_bytes)

    def secure(self, blocks: list[bytes], stamps: Numbers) -> bytes:
        """Hurries writes that were handed over onto the drives. Each is 1 if safe, 0 if gone, or
        SAVING. If no drive has taken blocks for long, memory must do."""
        kept = bytearray(len(blocks))
        for at, segment, start, stop in self._index.published.exactly(blocks, stamps):
            state = SAVING if self._may_save(segment) else True
            kept[at : at + stop - start] = [state] * (stop - start)
        spots = dict(self.find(blocks, stamps, range(len(blocks))))
        for at, (bay, region, entry) in spots.items():
            kept[at] = True if bay.has_saved(region, entry) or not bay.may_take_blocks else SAVING
        if SAVING in kept:
            self.writer.hurry(b"".join(blocks), stamps)
        return bytes(kept)

    def take_over(self, blocks: list[bytes], stamps: Numbers, keeping: Keeping) -> set[int]:
        """A retention that another node has on a drive. Returns the numbers of the writes for which
        no drive here has saved it yet."""
        unsaved = set(range(len(blocks) * self._bays[0].can_retain))
        for at, (bay, region, entry) in [*self.find(blocks, stamps, range(len(unsaved)))]:
            if bay.amend(region, entry, keeping, True) and bay.has_saved(region, entry):
                unsaved.remove(at)
        return unsaved

    def room_to_retain(self, origin: Origin) -> float:
        """How many more such blocks the drives can retain, whichever each goes to. With no drive
        that can take them, the node retains as one that has none."""
        size_bytes = footprint_on_drive(origin.size, origin.ranks)
        bays = [
            b for b in self._bays if b.takes_blocks and b.can_retain and b.label.fits(size_bytes)
        ]
        return min([bay.index.room_for(origin.tenant, size_bytes) for bay in bays], default=inf)

    def retainable(self, blocks: list[bytes], stamps: Numbers) -> set[int]:
        """The numbers of those that their drives retain, or have room to."""
        numbers, taken = set[int](), Counter[Bay]()
        for at, (bay, _, entry) in self.find(blocks, stamps, range(len(blocks))):
            taken[bay] += (is_new := entry.retained_s <= self._index.clock_s)
            if not is_new or taken[bay] <= bay.index.room_for(entry.tenant, entry.footprint):
                numbers.add(at)
        return numbers

    def scan(self) -> Iterator[list[Entry]]:
        """All that stay meanwhile, a few at a time. None while a drive is starting."""
        while self.is_starting:
            yield []
        for bay in self._bays:
            if not bay.is_lost:
                yield from bay.index.scan()

    def listed(self, blocks: list[bytes], stamps: Numbers) -> set[int]:
        """The numbers of those that a `scan` would find, on a drive that is briefly sick too."""
        indexes = [bay.index for bay in self._bays if bay.is_indexed and not bay.is_lost]
        return {at for index in indexes for at, _, _ in index.find(blocks, stamps)}

    # As `Below`.

    def holds_any(self, blocks: list[bytes]) -> bool:
        return any(bay.is_readable and bay.index.holds_any(blocks) for bay in self._bays)

    def find(
        self, blocks: list[bytes], stamps: "Numbers | None", among: range
    ) -> Iterator[tuple[int, Spot]]:
        return find(self._bays, blocks, stamps, among)

    def ids_named(self, names: list[bytes]) -> list[bytes]:
        return [block for bay in self._bays for block in bay.index.ids_named(names)]

    def all_writes(self, blocks: list[bytes]) -> Iterator[Entry]:
        return (e for bay in self._bays for block in blocks for e in bay.index.all_writes(block))

    def lasting_writes(self, blocks: list[bytes], begun_by_s: float) -> Iterator[Entry]:
        return (
            e
            for bay in self._bays
            for each in blocks
            for e in bay.index.lasting_writes(each, begun_by_s)
        )

    def retain(self, segment: Segment) -> None:
        self._retainer.add(segment)

    def amend(
        self,
        blocks: list[bytes],
        stamps: Numbers,
        among: range,
        keeping: Keeping,
        is_promised: bool = False,
    ) -> bool:
        for bay in self._bays if keeping.pair else ():
            bay.pair_up([(blocks[at], stamps[at]) for at in among], keeping.pair)
        spots = [spot for _, spot in self.find(blocks, stamps, among)]
        kept = [bay.amend(region, entry, keeping, is_promised) for bay, region, entry in spots]
        return sum(kept) == len(among)

    def save_terms(self, blocks: list[bytes], stamps: Numbers, among: set[int]) -> list[int]:
        unsaved = []
        for at, spot in self.find(blocks, stamps, range(min(among), max(among) + 1)):
            bay, region, entry = spot
            if at in among and entry.retained_s and not bay.has_saved(region, entry):
                unsaved.append(at)
                self._awaited[bay] = spot
                self.writer.commit_soon(bay)
        return unsaved

    def stream(self, blocks: list[bytes], stamps: "Numbers | None", is_use: bool) -> Stream:
        return Stream(self.reader, blocks, stamps, is_use)

    def offer(self, segments: list[Segment]) -> None:
        if used := [
            b for each in segments if each.origin.tenant and each.on_disk for b in each.ids
        ]:
            note_use(self._bays, used)
        self.writer.offer(segments)

    def count_new(self, segments: list[Segment]) -> None:
        for segment in segments:
            self._gains.count_new(segment.packed_ids)

    def keep(self, blocks: list[bytes]) -> None:
        note_use(self._bays, blocks)
        self.writer.keep(blocks)

    def note_expiry(self) -> None:
        for bay in self._bays:
            bay.note_expiry()

    def discard(self, blocks: list[bytes], stamps: Numbers) -> None:
        for bay in self._bays:
            if bay.index.holds_any(blocks):
                for write in zip(blocks, stamps, strict=True):
                    bay.index.discard(*write)

    def _sweep(self) -> None:
        if not self._is_room_wanted:
            self._index.holds.release(self)
        stats, self._is_room_wanted = self._stats, False
        spare_bytes = self.writer.spare_bytes()
        stats.disk_spare_bytes = None if spare_bytes == inf else int(spare_bytes)
        stored_for_each = max(stats.stored_bytes / max(stats.disk_bytes_written, 1), 1)
        self._index.published.policy.disks_keep(stats.disk_capacity_bytes * stored_for_each)
        for bay in self._bays:
            bay.report()
            bay.index.reserved.lapse(self._index.clock_s)
