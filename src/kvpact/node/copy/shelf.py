"""A node's blocks, as the copier finds, lends and takes them. Pure: no I/O and no clock.

A copy keeps its write's stamp, checksums and terms, so a reader still checks it against what was
written, and whatever revokes the write revokes the copy.
"""

from array import array
from bisect import bisect
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, compress, groupby
from math import inf
from typing import NamedTuple

from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.net.transfer import DISCARD
from kvpact.node.copy.moves import HEADROOM_SHARE
from kvpact.node.copy.outcomes import IN_DOUBT, KEPT, SAVING, UNRETAINED, UNWANTED
from kvpact.node.copy.pieces import digest_of, has_terms, stored_sizes
from kvpact.node.disk.layout import Entry
from kvpact.node.disk.tier import Tier
from kvpact.node.disk.writer import Arrival
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.index.listing import Stretch
from kvpact.node.index.staging import Staging
from kvpact.node.memory.arena import Numbers, footprints
from kvpact.node.memory.segment import Origin, Segment
from kvpact.node.memory.soundness import is_surely_sound
from kvpact.protocol import codes
from kvpact.protocol.copies import MAX_PIECES, Known, Parcel, Piece, Wish
from kvpact.protocol.keeping import Amendment, Keeping
from kvpact.protocol.version import TERMS_LEVEL
from kvpact.sizes import Extent
from kvpact.timing import TICK_S

SCANNED_BLOCKS = 2048  # at a time
MAX_LOT_SLICES = 4096  # so that their sums and sizes fit in one message
RECENCIES = 16  # by which blocks of one tier are ranked
RETAINED, ONLY_ON_DISK = 1 << 16, -1  # the highest worth and the lowest

Write = tuple[bytes, int]
"""A block's id, and the stamp of one write of it."""


class Held(NamedTuple):
    """Some writes that a scan has found."""

    blocks: list[bytes]
    stamps: Sequence[int]
    pair: int  # as in `Terms`
    worth: int  # the higher, the more their loss would cost


@dataclass(slots=True)
class Lot:
    """Blocks whose space stays as it is until `Shelf.take_back`."""

    dealt: int = 0  # of the writes that were asked for. Those that the node lacks count
    numbers: list[int] = field(default_factory=list)  # of its blocks, among those writes
    pieces: list[Piece] = field(default_factory=list)
    extents: list[Extent] = field(default_factory=list)
    loan: Numbers = field(default_factory=lambda: array("Q"))


class Berth(NamedTuple):
    """Room for a piece. It stays free of other blocks until `Shelf.adopt` or `Shelf.abandon`."""

    piece: Piece
    extents: list[Extent]  # for all its bytes. Those of blocks that get no room are discarded
    staging: Staging | None
    loan: Numbers


class Shelf:
    def __init__(
        self,
        index: Index,
        tier: Tier | None,
        clock: Callable[[], float],
        level: Callable[[], int],
    ) -> None:
        """`clock` is as `Index.clock_s`, and `level` gives the one in force."""
        self._index, self._published, self._tier = index, index.published, tier
        self._clock, self._level = clock, level
        self.capacity_bytes, self.tenants = index.arena.capacity_bytes, index.published.tenants

    @property
    def clock_s(self) -> float:
        return self._clock()

    @property
    def is_behind(self) -> bool:
        """Whether more blocks would leave memory again before a disk had them."""
        return self._tier is not None and self._tier.writer.is_behind_a_handover

    @property
    def returns(self) -> int:
        """As `Tier.returns`."""
        return self._tier.returns if self._tier else 0

    @property
    def losses(self) -> int:
        """As `Tier.losses`."""
        return self._tier.losses if self._tier else 0

    @property
    def damaged(self) -> int:
        """As `Damage.count`."""
        return self._published.damage.count

    def awaits_drives(self, is_leaving: bool) -> bool:
        """Whether a move must wait for some. A node that stays can give their blocks later."""
        tier = self._tier
        return tier is not None and (tier.may_hide_blocks if is_leaving else tier.is_failing)

    def has_lost_more(self, losses: int) -> bool:
        """Whether blocks have gone out of reach since there were so many."""
        return self._tier is not None and (self._tier.is_failing or self._tier.losses != losses)

    def free_share_with(self, pieces: Sequence[Piece]) -> float:
        """Of the capacity or the lists, if these came too. Below 0 they would evict. The memory
        above a drive is always full, so there it is the drive's room that counts."""
        share = self._tier.writer.free_share_with([*map(_arrival, pieces)]) if self._tier else None
        if share is None:
            share = (self._index.arena.free_bytes - _size_bytes(pieces)) / self.capacity_bytes
            return min(share, self._published.evictor.free_listing_share)
        return share

    def knows_room(self, pieces: Sequence[Piece]) -> bool:
        """For these. If not, it is finding out."""
        if not (tier := self._tier):
            return True
        return not tier.is_starting and (
            self.free_share_with(pieces) >= HEADROOM_SHARE or tier.shares.forget_revoked()
        )

    def lacks_a_drive(self, pieces: Sequence[Piece]) -> bool:
        """For these, which would evict without it. A sick drive may become well again."""
        if self._tier and any(bay.is_out_for_now for bay in self._tier.bays):
            return self.free_share_with(pieces) < HEADROOM_SHARE
        free_bytes = self._index.arena.free_bytes - _size_bytes(pieces)
        is_short = free_bytes < self.capacity_bytes * HEADROOM_SHARE
        return is_short and self._tier is not None and not self._tier.may_take_blocks

    def make_room(self, pieces: Sequence[Piece]) -> bool:
        """As `Tier.make_room`."""
        return not self._tier or self._tier.make_room(_size_bytes(pieces))

    # What it holds.

    @property
    def scan_rest_s(self) -> float:
        """Between two steps of a `scan`, which gets nowhere while a drive is starting."""
        return TICK_S if self._tier and self._tier.is_starting else 0.0

    def scan(self) -> Iterator[list[Held]]:
        """All that it holds throughout, a few milliseconds' work at a time."""
        found, count = list[Held](), 0
        for some in self._scan():
            found += some
            count += sum([len(held.blocks) for held in some])
            if count >= SCANNED_BLOCKS or not some:
                yield found
                found, count = [], 0
        yield found

    def all_stamps(self) -> Iterator[Sequence[int]]:
        """As `scan`, with the writes that have no verdict. Those come first, as they may get it."""
        yield from self._index.staged_stamps()
        for some in self.scan():
            yield [stamp for held in some for stamp in held.stamps]

    def on_drives(self, writes: Sequence[Write]) -> list[Write]:
        """As `Tier.listed`."""
        return [writes[at] for at in self._tier.listed(*_apart(writes))] if self._tier else []

    def unsettled(self) -> set[bytes]:
        """The blocks with a write whose verdict is still expected."""
        return self._index.unsettled()

    @property
    def has_unsettled_seconds(self) -> bool:
        """Whether second copies are arriving, or await their verdicts."""
        return self._index.has_unsettled_seconds

    def awaited(self) -> list[bytes]:
        """The tags of the offloads whose verdicts would add blocks, apart from orphans."""
        stagings = self._index.awaited(list(self.unsettled()), self._index.order, SHOW_ALL)
        return [staging.offload.tag for staging in stagings]

    def orphaned(self, choose: Callable[[list[bytes]], Collection[bytes]]) -> list[Write]:
        """The chosen among the complete writes whose writers have long been silent."""
        found: list[Write] = []
        for blocks, stamps in self._index.orphaned():
            if wanted := choose(blocks):
                found += [w for w in zip(blocks, stamps, strict=True) if w[0] in wanted]
        return found

    def doubted_tags(self, writes: Sequence[Write]) -> list[bytes]:
        """Of the offloads whose verdicts some of these still lack."""
        doubts = [self._index.doubt_about(*stretch[1:]) for stretch in self._find(writes)]
        return [doubt.tag for doubt in doubts if doubt]

    def watch(
        self,
        used: Callable[[list[Segment]], None],
        amended: Callable[[list[bytes], Numbers, int], None],
    ) -> None:
        """`amended` is given writes, and their pair."""

        def on_amend(blocks: list[bytes], stamps: Numbers) -> None:
            for at, keeping in enumerate(self._index.keeper.keepings(blocks, stamps)):
                if keeping and keeping.pair:
                    amended(blocks[at : at + 1], stamps[at : at + 1], keeping.pair)

        self._published.on_use, self._index.keeper.on_amend = used, on_amend

    def pair_up(self, writes: Sequence[Write], pair: int) -> None:
        """They are to have two copies from now on."""
        self._index.keeper.amend(*_apart(writes), Keeping(pair=pair))

    def terms(self, writes: Sequence[Write]) -> dict[Write, Keeping | None]:
        return dict(zip(writes, self._index.keeper.keepings(*_apart(writes)), strict=True))

    def drop(self, writes: Sequence[Write], as_given: Mapping[Write, Keeping | None]) -> None:
        """But not those whose `terms` have changed since, which the taker may not have heard."""
        writes = [write for write, now in self.terms(writes).items() if now == as_given[write]]
        if self.tenants.quotas:
            for _, held, start, stop in self._published.exactly(*_apart(writes)):
                size_bytes = held.total_bytes * (stop - start) // held.count
                self.tenants.move_room(held.origin.tenant, -size_bytes)
        if self._tier:
            self._tier.give_away(*_apart(writes))
        self._published.drop(*_apart(writes))

    # The giver's side.

    def published_pairs(self, writes: Sequence[Write]) -> dict[Write, Keeping]:
        """Those that have their verdict and are to have two copies, each with its terms."""
        doubted = self._index.keeper.doubted([block for block, _ in writes])
        terms = self.terms([write for write in writes if write not in doubted])
        return {write: own for write, own in terms.items() if own and own.pair}

    def unretainable(self, writes: Sequence[Write]) -> list[Write]:
        """Those for whose retention neither memory nor their drives have room."""
        pins, clock_s, (blocks, stamps) = self._published.pins, self._clock(), _apart(writes)
        kept, taken = self._tier.retainable(blocks, stamps) if self._tier else set(), 0
        for at, segment, start, stop in self._published.exactly(blocks, stamps):
            numbers = [n for n in range(at, at + stop - start) if n not in kept]
            if not segment.pinned:
                del numbers[max(pins.room_for(segment.origin, clock_s) - taken, 0) :]
                taken += len(numbers)
            kept.update(numbers)
        return [write for at, write in enumerate(writes) if at not in kept]

    def forgo_retention(self, writes: Sequence[Write]) -> None:
        """As `Finder.forgo_retention`."""
        self._index.forgo_retention(*_apart(writes))

    def expired_among(self, stamps: set[int]) -> set[int]:
        self._index.clock_s = self._clock()
        return self._index.expired_among(stamps)

    def describe(
        self, writes: Sequence[Write], wished_s: float = 0.0
    ) -> tuple[list[int], list[Known]]:
        """Those that it holds: their numbers among the writes, and what a `Check` says of them.
        That may ask for a retention until `wished_s`."""
        wished = Keeping(retained_s=wished_s)
        numbers, described, (blocks, stamps) = list[int](), list[Known](), _apart(writes)
        for at, segment, start, stop in self._find(writes):
            numbers += range(at, at + stop - start)
            ids, own = segment.ids[start:stop], segment.stamps[start:stop]
            known = Known(
                b"".join(ids), own.tobytes(), self._on_wire(segment.keeping.amended(wished))
            )
            known.wish = Wish(segment.origin.tenant, segment.origin.size) if wished_s else None
            known.ends_in_fork = stop == segment.count and segment.is_fork
            known.on_disk = self._tier is not None and self._tier.holds_any(ids)
            known.in_doubt = self._index.doubt_about(segment, start, stop) is not None
            described.append(known)
        if self._tier and len(in_memory := set(numbers)) < len(writes):
            for at, (_, _, entry) in self._tier.find(blocks, stamps, range(len(writes))):
                if at not in in_memory:
                    numbers.append(at)
                    write = entry.id, stamps[at : at + 1].tobytes()
                    terms = self._on_wire(entry.keeping.amended(wished))
                    wish = Wish(entry.tenant, entry.size) if wished_s else None
                    described.append(Known(*write, terms, entry.is_fork, True, wish=wish))
        return numbers, described

    def lend(self, writes: Sequence[Write], most_bytes: int) -> Lot:
        """The first of these, or one block if that is longer. It stops at a block that has yet to
        come from a disk, and begins to read that."""
        if self._tier:
            writes = writes[: self._tier.stream(*_apart(writes), False).ready(0, len(writes))]
        lot, lent, slices = Lot(len(writes)), list[Stretch](), MAX_LOT_SLICES
        for at, segment, start, stop in self._by_earlier_time(self._find(writes)):
            ends = list(accumulate(sizes := segment.stored_sizes(start, stop)))
            fitting = min(bisect(ends, most_bytes), slices // segment.origin.ranks)
            if count := max(fitting, not lent):
                piece = self._piece(segment, start, start + count)
                if lent and lent[-1][1] is segment and self._can_join(lot.pieces[-1], piece):
                    _join(lot.pieces[-1], piece)
                else:
                    lot.pieces.append(piece)
                lent.append((at, segment, start, start + count))
                lot.numbers += range(at, at + count)
                for block, size in zip(segment.starts[start : start + count], sizes, strict=False):
                    lot.extents += self._index.arena.slices([block], 0, size)
                most_bytes -= ends[count - 1]
                slices -= count * segment.origin.ranks
            if count < stop - start or len(lot.pieces) == MAX_PIECES:
                lot.dealt = at + count
                break
        lot.loan = self._published.lend(lent)
        return lot

    def take_back(self, lot: Lot) -> None:
        self._published.take_back(lot.loan)

    # The taker's side.

    def check(self, known: Known, is_use: bool) -> bytes:
        """What has become of writes that another node holds; ABSENT for those that this one lacks.
        It takes over what that node knows of them."""
        index, blocks, stamps = self._index, split_ids(known.ids), array("Q", known.stamps)
        if known.keeping and self._level() < TERMS_LEVEL:
            return codes.whole(codes.UNSUPPORTED) * len(blocks)
        index.clock_s = self._clock()
        outcome = bytearray(index.look_up(blocks, index.order, stamps, SHOW_ALL)[0])
        for at, stamp in enumerate(stamps) if self.damaged and codes.ABSENT in outcome else ():
            if outcome[at] == codes.ABSENT and self._published.damage.shuns(stamp, index.clock_s):
                outcome[at] = codes.OVERLOADED  # so the giver tries again
        if known.wish and known.keeping:
            return self._grant(blocks, stamps, known.wish, known.keeping.on_arrival(index.clock_s))
        if known.in_doubt:
            return bytes(outcome).replace(codes.whole(KEPT), codes.whole(IN_DOUBT))
        for at, segment, start, stop in index.find(blocks, index.order, stamps, SHOW_ALL)[1]:
            if index.doubt_about(segment, start, stop):
                is_due = index.awaited(blocks[at : at + 1], index.order, SHOW_ALL)
                outcome[at] = SAVING if is_due else codes.ABSENT
        for at in self._amend(blocks, stamps, known.keeping):
            outcome[at] = UNRETAINED if outcome[at] == KEPT else outcome[at]
        self._published.mark_forks(blocks[-1:] if known.ends_in_fork else [])
        if is_use:
            self._published.claimed(blocks, index.clock_s)
        if self._tier and known.on_disk:
            wanted = known.keeping.on_arrival(index.clock_s) if known.keeping else Keeping()
            unsaved = self._tier.take_over(blocks, stamps, wanted) if wanted.retained_s else ()
            for at, state in enumerate(self._tier.secure(blocks, stamps)):
                if outcome[at] == KEPT:
                    outcome[at] = SAVING if state > 1 else UNRETAINED if at in unsaved else KEPT
        return bytes(outcome)

    def compare(self, known: Known, memory: memoryview) -> bytes:
        """As `Known.digests` asks, for the copies that are in memory."""
        writes = list(zip(split_ids(known.ids), array("Q", known.stamps), strict=True))
        outcome, arena = bytearray([KEPT]) * len(writes), self._index.arena
        for at, segment, start, stop in self._find(writes[: len(known.digests)]):
            for n, size in enumerate(segment.stored_sizes(start, stop)):
                extents = arena.slices([segment.starts[start + n]], 0, size)
                differs = digest_of(memory, extents) != known.digests[at + n]
                if differs and not is_surely_sound(segment, start + n, memory, extents):
                    outcome[at + n] = codes.CHECKSUM
        if known.replaces and (others := list(compress(writes, map(KEPT.__ne__, outcome)))):
            self.drop(others, self.terms(others))
        return bytes(outcome)

    def reserve(self, piece: Piece, now: float, is_last_copy: bool = True) -> Berth:
        """A retained block that `is_last_copy` gets room only if it can be retained here too.
        Raises ProtocolError if the piece does not add up."""
        index, sizes, ranks = self._index, stored_sizes(piece), piece.ranks
        extents = [[(DISCARD, size)] for size in sizes]
        index.clock_s = self._clock()
        origin, keeping = self._terms_of(piece)
        blocks, stamps = split_ids(piece.ids), array("Q", piece.stamps)
        if (retained_s := keeping.retained_s) and not is_last_copy:
            room_for = self._published.pins.room_for(origin, index.clock_s, not piece.unsettled)
            retained_s *= room_for >= len(sizes)
        how = now, bool(piece.unsettled), array("I", piece.sizes), retained_s
        staging, loan, sums = None, array("Q"), array("Q", piece.sums)
        if not self._refusal(piece) and (room := index.reserve(origin, blocks, stamps, *how)):
            staging, writes = room
            for at, n in enumerate(writes.positions):
                writes.sums[at * ranks : (at + 1) * ranks] = sums[n * ranks : (n + 1) * ranks]
                extents[n] = index.arena.slices([writes.starts[at]], 0, sizes[n])
            # A revocation may end the staging while a thread still copies into its room.
            self._published.loans.lend(loan := writes.starts[:])
        return Berth(piece, [extent for each in extents for extent in each], staging, loan)

    def reserve_all(self, parcel: Parcel, now: float) -> list[Berth]:
        self._published.evictor.is_moving = parcel.is_move
        berths = [self.reserve(piece, now, bool(parcel.view)) for piece in parcel.pieces]
        self._published.evictor.is_moving = False
        return berths

    def hold(self, berth: Berth, now: float) -> None:
        """Its bytes are still coming."""
        if berth.staging:
            self._index.hold(berth.staging.offload.tag, now)

    def adopt(
        self, berth: Berth, now: float, is_awaited: bool = False, is_move: bool = True
    ) -> bytes:
        """Its bytes have come. Returns what has become of each block. A write in doubt becomes an
        orphan's, unless its verdict `is_awaited`."""
        index, piece = self._index, berth.piece
        blocks, stamps = split_ids(piece.ids), array("Q", piece.stamps)
        index.clock_s = self._clock()
        self._published.take_back(berth.loan)
        if berth.staging and (is_awaited or not piece.unsettled):
            self._limit_retention(berth.staging, is_promised=not piece.unsettled)
        if berth.staging and piece.unsettled:
            index.adopt_in_doubt(berth.staging, piece.unsettled, now, is_awaited)
        elif berth.staging:
            for writes in () if is_awaited else berth.staging.distinct_writes():
                self.tenants.move_room(piece.tenant, writes.total_bytes(piece.block_bytes))
            self.tenants.is_adopting = not is_awaited
            index.adopt(berth.staging, piece.depth)
            self.tenants.is_adopting = False
            if self._tier and is_move:
                self._tier.writer.note_arrival(_arrival(piece))
        if refusal := self._refusal(piece):
            return codes.whole(refusal) * len(blocks)
        unretained, is_new = (
            self._amend(blocks, stamps, piece.keeping),
            is_awaited and piece.unsettled,
        )
        if is_new and unretained:  # their time has counted since they got their room
            held = index.keeper.keepings(blocks, stamps)
            unretained = [at for at, own in enumerate(held) if own and not own.retained_s]
        self._published.mark_forks(list(compress(blocks, piece.forks)))
        kept = IN_DOUBT if piece.unsettled else KEPT
        if self._tier and piece.on_disk and not piece.unsettled:
            self._tier.writer.offer_handed(piece.ids, stamps)
            kept = SAVING
        lacked = index.lacks(
            self._terms_of(piece)[0], blocks, stamps, in_doubt=bool(piece.unsettled)
        )
        found = index.look_up(blocks, index.order, stamps, SHOW_ALL)[0]
        outcome = bytearray(
            codes.STORE_FULL if is_lacked else kept if code == codes.HIT else UNWANTED
            for is_lacked, code in zip(lacked, found, strict=True)
        )
        for at in unretained:
            if outcome[at] in (KEPT, SAVING) or (is_new and outcome[at] == IN_DOUBT):
                outcome[at] = UNRETAINED
        return bytes(outcome)

    def abandon(self, berth: Berth) -> None:
        """Nothing writes to its room any more."""
        self._published.take_back(berth.loan)
        if berth.staging:
            self._index.abandon(berth.staging)

    def _terms_of(self, piece: Piece) -> tuple[Origin, Keeping]:
        """On this node's timer."""
        clock_s = self._index.clock_s
        keeping = piece.keeping.on_arrival(clock_s) if piece.keeping else Keeping()
        origin = Origin(
            *(piece.generation, piece.identity, piece.block_bytes, piece.ranks),
            *(clock_s - piece.age_s, piece.tenant, piece.era),
            *(keeping.pair, keeping.expires_s),
            date_s=keeping.date_s,
            key_id=piece.key_id,
        )
        return origin, keeping

    def _can_join(self, head: Piece, tail: Piece) -> bool:
        """For two of one segment. Each piece becomes a segment, which takes the taker's memory."""
        first, other = (array("Q", piece.stamps)[0] for piece in (head, tail))
        expiries = self._published.expiries
        return not head.unsettled and expiries.of(first) == expiries.of(other)

    def _limit_retention(self, staging: Staging, is_promised: bool) -> None:
        """Others may have taken its room while its bytes came."""
        pins, clock_s = self._published.pins, self._index.clock_s
        for writes in staging.distinct_writes():
            if writes.retained_s:
                count = pins.room_for(staging.origin, clock_s, is_promised)
                writes.retained_s *= count >= len(writes.ids)

    def _refusal(self, piece: Piece) -> int:
        """This node's size is no reason to delete another's copy, but a quota is."""
        if has_terms(piece) and self._level() < TERMS_LEVEL:
            return codes.UNSUPPORTED
        clock_s = self._index.clock_s
        if piece.keeping and piece.keeping.on_arrival(clock_s).expires_s <= clock_s:
            return codes.INCOMPLETE_WRITE
        sizes, room_bytes = footprints(stored_sizes(piece)), self.tenants.room_bytes(piece.tenant)
        if room_bytes is not None and room_bytes < min(sizes):
            is_retained = piece.keeping and piece.keeping.on_arrival(clock_s).retained_s > clock_s
            if not (is_retained or self.tenants.is_moving or piece.unsettled):
                part_bytes = self.tenants.quota_bytes(piece.tenant) or 0
                return UNWANTED if part_bytes < min(sizes) else codes.STORE_FULL
        return codes.STORE_FULL if max(sizes) > self.capacity_bytes else 0

    def _grant(self, blocks: list[bytes], stamps: Numbers, wish: Wish, wanted: Keeping) -> bytes:
        """Those that it lacks, or has in doubt, will be brought with the promise."""
        keeper, pins = self._index.keeper, self._published.pins
        keeper.amend(blocks, stamps, wanted)
        pins.reserved.lapse(self._index.clock_s)
        room_bytes, outcome = pins.reserved.room_bytes(wish.tenant), bytearray()
        are_held = self._published.has(blocks, stamps)
        for own, is_held in zip(keeper.keepings(blocks, stamps), are_held, strict=True):
            if own and own.retained_s >= min(wanted.retained_s, own.expires_s):
                outcome.append(KEPT)
            else:
                room_bytes -= 0 if is_held else wish.block_bytes
                outcome.append(UNRETAINED if is_held or room_bytes < 0 else KEPT)
        return bytes(outcome)

    def _amend(self, blocks: list[bytes], stamps: Numbers, terms: Amendment | None) -> list[int]:
        """Returns the numbers of those that it holds, but cannot retain for so long."""
        if not terms:
            return []
        keeper, wanted = self._index.keeper, terms.on_arrival(self._index.clock_s)
        keeper.amend(blocks, stamps, wanted, is_promised=True)
        held = keeper.keepings(blocks, stamps) if wanted.retained_s else []
        return [
            at
            for at, own in enumerate(held)
            if own and own.retained_s < min(wanted.retained_s, own.expires_s)
        ]

    def _on_wire(self, keeping: Keeping) -> Amendment | None:
        if keeping == Keeping():
            return None
        return keeping._replace(date_s=self._published.date_of(keeping, ())).to_wire(self._clock())

    def _find(self, writes: Sequence[Write]) -> list[Stretch]:
        index, (blocks, stamps) = self._index, _apart(writes)
        index.clock_s = self._clock()
        return _joined(index.find(blocks, index.order, stamps, SHOW_ALL)[1]) if writes else []

    def _by_earlier_time(self, stretches: list[Stretch]) -> Iterator[Stretch]:
        """So that the log gives all blocks of each the same."""
        expiries = self._published.expiries
        for at, segment, start, stop in stretches:
            times_s = map(expiries.of, segment.stamps[start:stop]) if expiries.count else ()
            for count in [len(list(same)) for _, same in groupby(times_s)] or [stop - start]:
                yield at, segment, start, start + count
                at, start = at + count, start + count

    def _scan(self) -> Iterator[list[Held]]:
        latest = self._published.policy.passed_bytes + 1
        for segments in self._published.scan():
            yield [Held(s.ids, s.stamps, s.origin.pair, self._worth(s, latest)) for s in segments]
        # Memory comes first, since a block may go from there to a disk meanwhile.
        for entries in self._tier.scan() if self._tier else ():
            entries = self._without_twins_in_memory(entries)
            alike = [(pair, list(same)) for pair, same in groupby(entries, lambda e: e.pair)]
            yield [
                Held([e.id for e in same], [e.stamp for e in same], pair, ONLY_ON_DISK)
                for pair, same in alike
            ]

    def _without_twins_in_memory(self, entries: list[Entry]) -> list[Entry]:
        """One that was read from a disk stays, since that may have been after memory's turn."""
        wanted, writes = [True] * len(entries), [(entry.id, entry.stamp) for entry in entries]
        for at, segment, start, stop in self._published.exactly(*_apart(writes)) if writes else ():
            wanted[at : at + stop - start] = [segment.from_disk] * (stop - start)
        return list(compress(entries, wanted))

    def _worth(self, segment: Segment, latest: int) -> int:
        """Blocks that were used again come before those that were not, and recent before old."""
        if segment.retained_s > self._index.clock_s:
            return RETAINED
        age = (latest - segment.passed_at) * RECENCIES // min(latest, self.capacity_bytes)
        return (segment.tier + 1) * RECENCIES - min(max(age, 0), RECENCIES - 1)

    def _piece(self, segment: Segment, start: int, stop: int) -> Piece:
        """The log has an earlier time only as a date, and the taker's clock may be behind. So that
        becomes the copy's own expiry. Writes in doubt keep the one that their offload shares."""
        origin, count, keeping = segment.origin, stop - start, segment.keeping
        doubt = self._index.doubt_about(segment, start, stop)
        ends_s = self._published.expiries.of(segment.stamps[start])
        if self._published.revoked.horizon_s < ends_s < inf and not doubt:
            date_s = self._published.date_of(keeping, [segment.stamps[start]])
            keeping = Keeping(min(ends_s, keeping.expires_s), date_s=date_s).amended(keeping)
        terms = self._on_wire(keeping)
        return Piece(
            *(origin.generation, origin.identity, origin.size, origin.ranks, segment.depth),
            max(self._clock() - origin.written_s, 0.0),
            segment.packed_ids[start * ID_BYTES : stop * ID_BYTES],
            segment.stamps[start:stop].tobytes(),
            segment.sums[start * origin.ranks : stop * origin.ranks].tobytes(),
            bytes(count - 1) + bytes([stop == segment.count and segment.is_fork]),
            *(0, b""),
            doubt,
            segment.sizes[start * origin.ranks : stop * origin.ranks].tobytes(),
            on_disk=self._tier is not None and self._tier.holds_any(segment.ids[start:stop]),
            tenant=origin.tenant,
            era=origin.era,
            keeping=terms,
            key_id=origin.key_id,
        )


def _join(head: Piece, tail: Piece) -> None:
    head.ids, head.stamps = head.ids + tail.ids, head.stamps + tail.stamps
    head.sums, head.sizes = head.sums + tail.sums, head.sizes + tail.sizes
    head.forks += tail.forks
    head.on_disk |= tail.on_disk


def _arrival(piece: Piece) -> Arrival:
    return Arrival(piece.ids, stored_sizes(piece), piece.ranks)


def _size_bytes(pieces: Sequence[Piece]) -> int:
    """In memory."""
    return sum([sum(footprints(stored_sizes(piece))) for piece in pieces])


def _apart(writes: Sequence[Write]) -> tuple[list[bytes], Numbers]:
    return [block for block, _ in writes], array("Q", [stamp for _, stamp in writes])


def _joined(stretches: list[Stretch]) -> list[Stretch]:
    """Writes in doubt are found one by one, and a piece for each would cost the taker's memory."""
    joined: list[Stretch] = []
    for at, segment, start, stop in stretches:
        if joined:
            last_at, last, last_start, last_stop = joined[-1]
            if last is segment and last_stop == start and at - last_at == start - last_start:
                at, _, start, _ = joined.pop()
        joined.append((at, segment, start, stop))
    return joined
