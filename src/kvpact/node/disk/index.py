"""Which blocks a drive has. Pure: no I/O and no clock, so it can live on the node's loop.

It keeps the entries packed as the summaries have them, since an object for each would take several
times the memory. Every search asks `Lifetimes`, so no block that has ended is found.

A write is listed once, where it came last. If the commit of that copy fails, the copy that it
replaced is listed again. So a block that is on a disk is never lost by being written once more.

A block whose read has failed is *unread*. No search finds it, so it can be stored again, but it
keeps its place and its retention, and is found again once it has been read.
"""

from collections import Counter, OrderedDict
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import islice
from math import inf
from typing import NamedTuple

from kvpact.keys.identity import ID_BYTES
from kvpact.node.disk.beginnings import Beginnings
from kvpact.node.disk.forgotten import Forgotten
from kvpact.node.disk.groups import GROUP_BYTES, Group
from kvpact.node.disk.layout import (
    ENTRY,
    GIVEN_AWAY,
    HOLDING,
    WRITE,
    Change,
    Entry,
    Region,
    any_amended,
    round_up,
)
from kvpact.node.index.lifetimes import REVOKED_S, Lifetimes
from kvpact.node.index.listing import PLACE_BYTES, Holding
from kvpact.node.index.reserved import Reserved
from kvpact.node.memory._native import IdTable
from kvpact.protocol.debts import with_names
from kvpact.protocol.keeping import Keeping

INSTANT_S = 1e-6  # keeps apart what happens in one turn
SIZE_BITS = 5  # by which it tells sizes apart, since compressed blocks have very many
_TENANT = Entry._fields.index("padded_tenant")


class Aged(NamedTuple):
    entry: Entry
    used_s: float  # as in `Group`, like the next
    written_s: float


def _ids(entries: bytes) -> list[bytes]:
    return [entries[at : at + ID_BYTES] for at in range(0, len(entries), ENTRY.size)]


def _departure_of(block: bytes, stamp: int) -> Entry:
    """A note needs a retention, if only one that is over."""
    return Entry(block, stamp, bytes(ID_BYTES), GIVEN_AWAY, size=0, ranks=1, retained_s=1)


class DriveIndex:
    def __init__(self, lifetimes: Lifetimes) -> None:
        self.blocks = 0  # revoked ones too, since they keep their space
        self.evicted = 0  # blocks, so far
        self.hole_bytes = 0  # of its regions' room, that notes and forgotten blocks have
        self._holes = Counter[Region]()  # the same, for each
        self.sizes = Counter[int]()  # of its blocks, rounded up
        self.holdings: dict[tuple[bytes, bytes], Holding] = {}  # by generation and identity
        self.tenant_bytes = Counter[tuple[bytes, int]]()  # by tenant and era
        self.on_overwrite: Callable[[bytes], None] = lambda _: None  # gets the packed ids
        self.reserved = Reserved()
        self.is_void: Callable[[Region, Entry], bool] = lambda *_: False  # by an old mark
        self.on_loss: Callable[[Entry], None] = lambda _: None  # by a fault
        self.cost_bytes: Callable[[int], int] = int  # as `Drive.cost_bytes`
        # Those that may have a retained block. The ring passes over these regions.
        self.retaining: dict[Region, dict[Group, None]] = {}
        self._retained: dict[Region, Counter[float]] = {}  # their room, by when that ends
        self.noted: dict[Region, bytearray] = {}  # the ids and stamps that its notes are for
        self.notes: dict[tuple[bytes, int], Entry] = {}  # that the drive has yet to commit
        self.departures = OrderedDict[tuple[bytes, int], None]()  # that have no note yet
        self.is_amended = False  # so an entry that was found a while ago may be out of date
        # By id and stamp: the copies that later ones have replaced, until those are committed.
        self.replaced: dict[tuple[bytes, int], list[tuple[DriveIndex, Region, Entry]]] = {}
        self.relisted = 0  # of this drive's copies, so far
        self.unread: dict[tuple[bytes, int], tuple[Region, Entry]] = {}  # by id and stamp
        self._lifetimes, self._clock = lifetimes, lifetimes.clock
        self._latest_s = 0.0  # when a block was last written or used
        self._last_place = b""  # a run's tail must not count as used after its head
        self._groups: dict[Region, list[Group]] = {}
        self.last_markable = 0.0  # of the regions' numbers
        self.marked: dict[Region, dict[Group, None]] = {}  # those that may have a mark
        self._newest: IdTable[Group] = IdTable(by_name=True)
        self._forgotten, self.beginnings = Forgotten(), Beginnings()
        self._earlier: dict[bytes, list[Group]] = {}  # an item for each further write of a block

    @property
    def regions(self) -> Collection[Region]:
        return self._groups.keys()

    def apply(self, change: Change) -> Iterator[None]:
        """In the order in which the drive told of them. Each step deals with one group."""
        region, entries, are_lost, notes, committed_s = change
        if entries is None:
            for group in self._groups.pop(region, []):
                self._empty(group)
                yield
            self.hole_bytes -= self._holes.pop(region, 0)
            self.marked.pop(region, None)
            self.retaining.pop(region, None)
            self._retained.pop(region, None)
            self.noted.pop(region, None)
            self.beginnings.overwrite(region)
            yield from self._forgotten.overwrite(region)
            return
        if are_lost:
            for entry in map(Entry._make, ENTRY.iter_unpack(entries)):
                if entry.size:  # a note is still in `notes`, and is written again
                    self._lose(entry.id, entry.stamp)
                yield
            return
        groups, stop = self._groups.setdefault(region, []), len(entries)
        # A start knows only when each region was ended, so it spreads the blocks since the last.
        first_s, is_live = self._latest_s, committed_s is None
        span_s = max(min(committed_s or 0, self._clock()) - first_s, 0)
        if is_live and entries[-ENTRY.size :][:PLACE_BYTES] != self._last_place:
            self._tick()
        self._last_place = entries[:PLACE_BYTES]
        while stop:
            if not groups or len(groups[-1].entries) >= GROUP_BYTES:
                groups.append(Group(region))
            start = max(stop - GROUP_BYTES + len(groups[-1].entries), 0)
            some = entries[start:stop]
            step_s = 0.0 if is_live else max(span_s * ENTRY.size / len(entries), INSTANT_S)
            fill = self._fill_each if self.is_amended or any_amended(some) else self._fill
            fill(groups[-1], some, step_s)
            stop = start
            yield
        for note in map(Entry._make, ENTRY.iter_unpack(notes)):
            self.amend(note.id, note.stamp, note.keeping)
            yield

    def holds_any(self, blocks: list[bytes]) -> bool:
        """Revoked ones count."""
        return self._newest.first(blocks) is not None

    def find(
        self, blocks: list[bytes], stamps: Sequence[int] | None = None, mark: int = 0
    ) -> Iterator[tuple[int, Region, Entry]]:
        """Those writes, each with its place in `blocks`. A stamp of 0 stands for the one that the
        drive got last. A `mark` of 1 to 255 stays on each that is found, for `take_marked`."""
        at, last_group, offset = -1, None, 0
        while found := self._newest.first(blocks, at + 1):
            at, group = found
            block, stamp = blocks[at], stamps[at] if stamps else 0
            offset = group.find_after(block, offset if group is last_group else 0)
            last_group = group
            for own, start in self._places(block) if block in self._earlier else [(group, offset)]:
                entry = Entry._make(ENTRY.unpack_from(own.entries, start))
                if stamp in (0, entry.stamp) and self._can_serve(own.region, entry):
                    if mark and own.region.number <= self.last_markable:
                        own.mark(start // ENTRY.size, mark)
                        self.marked.setdefault(own.region, {})[own] = None
                    yield at, own.region, entry
                    break

    def note_use(self, blocks: list[bytes]) -> None:
        """Only a tenant's blocks go by their use."""
        at, used_s, last_group, offset = -1, self._tick(), None, 0
        while self.tenant_bytes and (found := self._newest.first(blocks, at + 1)):
            at, group = found
            offset = group.find_after(blocks[at], offset if group is last_group else 0)
            (last_group := group).use(offset // ENTRY.size, used_s)

    def save_use(self, entry: Entry) -> None:
        """A start takes a note for a use. A note needs a retention, if only one that is over."""
        note = entry._replace(size=0, retained_s=entry.retained_s or 1)
        self.notes.setdefault(entry[:2], note)

    def ids_named(self, names: list[bytes]) -> list[bytes]:
        forgotten = [entry.id for entry in self._forgotten.named(names)]
        coming = with_names(self.beginnings.coming, names)
        return self._newest.named(b"".join(names)) + forgotten + coming

    def all_writes(self, block: bytes) -> list[Entry]:
        """Revoked ones too."""
        return [Entry._make(ENTRY.unpack_from(g.entries, at)) for g, at in self._places(block)]

    def lasting_writes(self, block: bytes, begun_by_s: float = inf) -> list[Entry]:
        """All that it has, is being given, or would list again at a start."""
        writes = list(self.beginnings.coming.get(block, {}).values())
        for group, at in self._places(block):
            entry = Entry._make(ENTRY.unpack_from(group.entries, at))
            writes.append((entry, self.beginnings.of(group.region, entry)))
        known = [entry for entry, begun_s in writes if begun_s <= begun_by_s]
        return known + self._forgotten.writes_of(block, begun_by_s)

    def entries_in(self, region: Region) -> bytes:
        """Packed. Any thread may call it."""
        return b"".join([group.entries for group in self._groups.get(region, [])])

    def lists(self, region: Region, entry: Entry) -> bool:
        """Whether that write is still listed at that very place."""
        return any(
            group.region == region and ENTRY.unpack_from(group.entries, at)[-1] == entry.sector
            for group, at in self._places(WRITE.pack(entry.id, entry.stamp))
        )

    def take_marked(self, region: Region) -> Iterator[tuple[Entry, int]]:
        """Each with its mark, which it loses."""
        for group in filter(self.marked[region].__contains__, self._groups[region]):
            while (at := len(group.marks.rstrip(b"\0")) - 1) >= 0:
                entry = Entry._make(ENTRY.unpack_from(group.entries, at * ENTRY.size))
                mark, group.marks[at] = group.marks[at], 0
                if self._can_serve(region, entry):
                    yield entry, mark
        del self.marked[region]

    def retained_in(self, region: Region) -> Iterator[Entry]:
        """Of a region in `retaining`, which it leaves once it has none."""
        for group in list(self.retaining[region]):
            entries = map(Entry._make, ENTRY.iter_unpack(group.entries))
            if live := [
                e
                for e in entries
                if e.retained_s > self._clock()
                and not (self.has_ended(e) or self.is_void(region, e))
            ]:
                yield from (entry for entry in reversed(live) if self._can_serve(region, entry))
            else:
                del self.retaining[region][group]
        if not self.retaining[region]:
            del self.retaining[region]

    def retained_bytes_in(self, region: Region) -> int:
        now, by_end = self._clock(), self._retained.get(region, Counter())
        return sum([size_bytes for end_s, size_bytes in by_end.items() if end_s > now])

    def holes_in(self, region: Region) -> int:
        return self._holes[region]

    def renew_notes(self, region: Region, packed: Collection[Region], most: int) -> None:
        """For so many of a region's notes, where the block may outlast the note. That is so if it
        lies in an older region, which is `retaining` or one of the `packed`."""
        writes = self.noted[region]
        for _ in range(min(most, len(writes) // WRITE.size)):
            write = WRITE.unpack_from(writes, len(writes) - WRITE.size)
            del writes[-WRITE.size :]
            if place := next(self._places(WRITE.pack(*write)), None):
                own, entry = (
                    place[0].region,
                    Entry._make(ENTRY.unpack_from(place[0].entries, place[1])),
                )
                stays = own < region and (own in self.retaining or own in packed)
                if (
                    stays
                    and (entry.pair or entry.retained_s > self._clock())
                    and self._can_serve(own, entry)
                ):
                    self.notes.setdefault(write, entry._replace(size=0))
            elif self._forgotten.lies_before(region, *write):
                self.notes[write] = _departure_of(*write)
        if not writes:
            del self.noted[region]

    def served_in(self, region: Region) -> Iterator[Entry]:
        """As `retained_in`, but all of its blocks."""
        if region in self.retaining:
            next(self.retained_in(region), None)
        for group in self._groups[region]:
            entries = map(Entry._make, ENTRY.iter_unpack(group.entries))
            yield from reversed([entry for entry in entries if self._can_serve(region, entry)])

    def room_for(self, tenant: bytes, footprint: int, is_promised: bool = False) -> int:
        """How many more such blocks may be retained. Another node may have `is_promised`."""
        self.reserved.lapse(self._clock())
        return int(self.reserved.room_bytes(tenant, is_promised) // self.cost_bytes(footprint))

    def amend(self, block: bytes, stamp: int, keeping: Keeping, is_saved: bool = False) -> None:
        """That write, if it is listed."""
        for group, at in islice(self._places(WRITE.pack(block, stamp)), 1):
            old = Entry._make(ENTRY.unpack_from(group.entries, at))
            if (new := old.kept(old.keeping.amended(keeping))) != old:
                self.is_amended, rest = True, group.entries[at + ENTRY.size :]
                group.entries = group.entries[:at] + ENTRY.pack(*new) + rest
                self._release(group.region, old)
                self._reserve(group, new)
                if not is_saved:
                    self.notes[block, stamp] = new._replace(size=0)

    def discard(self, block: bytes, stamp: int) -> tuple[Region, Entry] | None:
        """Forgets that write, if it is listed, and says where it was."""
        if not (place := next(self._places(WRITE.pack(block, stamp)), None)):
            return None
        group, at = place
        self._count(group.region, packed := group.entries[at : at + ENTRY.size], -1)
        group.remove(at, at + ENTRY.size)
        self._unlist(block, group)
        entry = Entry._make(ENTRY.unpack(packed))
        self._count_hole(group.region, entry, 1)
        if not self.has_ended(entry):
            self._forgotten.add(group.region, entry, self.beginnings.of(group.region, entry))
        return group.region, entry

    def give_away(self, block: bytes, stamp: int) -> None:
        """As `discard`, and a start will not list it either. Or it would be given again, long after
        the taker has evicted it, and take the room of newer blocks."""
        if self.discard(block, stamp):
            self.departures[block, stamp] = None

    def note_departures(self, most: int) -> None:
        """Makes notes of the first of `departures`."""
        for _ in range(most):
            write = self.departures.popitem(last=False)[0]
            if not any(self._places(WRITE.pack(*write))):
                self.notes[write] = _departure_of(*write)

    def take_notes(self, most: int, coming: Collection[tuple[bytes, int]]) -> list[Entry]:
        """To be written after those writes. They stay in `notes` until they are committed."""
        notes = list(islice(self.notes.values(), most))
        for note in notes:
            if note.identity == GIVEN_AWAY and (
                note[:2] in coming or any(self._places(WRITE.pack(*note[:2])))
            ):
                del self.notes[note[:2]]  # it has come back
        return [note for note in notes if note[:2] in self.notes]

    def replace(self, holder: "DriveIndex", block: bytes, stamp: int) -> None:
        """This drive's new copy of that write takes the place of any that `holder` lists."""
        if old := holder.discard(block, stamp):
            self.replaced.setdefault((block, stamp), []).append((holder, *old))

    def scan(self) -> Iterator[list[Entry]]:
        """All that stay meanwhile and are not revoked, the oldest first, a group at a time. One
        that is written again meanwhile may come twice."""
        number = 0
        while regions := [region for region in self._groups if region.number > number]:
            for region in regions:
                for group in self._groups.get(region, []):
                    seen = b""
                    while group.entries[: ENTRY.size] not in seen:  # it has gained some
                        entries = map(Entry._make, ENTRY.iter_unpack(seen := group.entries))
                        yield [entry for entry in entries if self._can_serve(region, entry)][::-1]
            number = max(regions).number

    def scan_tenants(self, tenants: Collection[bytes]) -> Iterator[list[Aged]]:
        """Their entries, revoked ones too. The newest come first, a group at a time."""
        for group in reversed([group for groups in self._groups.values() for group in groups]):
            rows = zip(ENTRY.iter_unpack(group.entries), group.used_s, group.written_s, strict=True)
            yield [
                Aged(Entry._make(row), *times) for row, *times in rows if row[_TENANT] in tenants
            ]

    def scan_retained(self) -> Iterator[list[Entry]]:
        """Revoked ones too, a group at a time."""
        for group in [group for groups in self.retaining.values() for group in groups]:
            entries = map(Entry._make, ENTRY.iter_unpack(group.entries))
            yield [entry for entry in entries if entry.retained_s > self._clock()]

    def scan_revoked(self) -> Iterator[list[Entry]]:
        """Or expired, a group at a time."""
        for group in [group for groups in self._groups.values() for group in groups]:
            yield [*filter(self.has_ended, map(Entry._make, ENTRY.iter_unpack(group.entries)))]

    def has_ended(self, entry: Entry) -> bool:
        return self._lifetimes.has_ended(entry, (entry.stamp,))

    def end_s(self, region: Region, entry: Entry) -> float:
        """As `Lifetimes.end_s`. Any thread may call it."""
        is_void = self.is_void(region, entry)
        return REVOKED_S if is_void else self._lifetimes.end_s(entry, (entry.stamp,))

    def discard_if_revoked(self, entry: Entry) -> bool:
        """Or expired."""
        return self.has_ended(entry) and self.discard(*entry[:2]) is not None

    def _places(self, prefix: bytes) -> Iterator[tuple[Group, int]]:
        """Of the entries that begin with an id and more, the newest first."""
        block = prefix[:ID_BYTES]
        if newest := self._newest.get(block):
            for group in dict.fromkeys([newest, *reversed(self._earlier.get(block, []))]):
                yield from ((group, at) for at in group.offsets(prefix))

    def _lose(self, block: bytes, stamp: int) -> None:
        if (lost := self.discard(block, stamp)) and (copies := self.replaced.get((block, stamp))):
            holder, region, entry = copies.pop()
            if region in holder._groups:
                list(holder.apply(Change(region, ENTRY.pack(*entry))))
                holder.amend(block, stamp, lost[1].keeping)
                holder._count_hole(region, entry, -1)
                holder.relisted += 1
        if lost:
            self.on_loss(lost[1])

    def _can_serve(self, region: Region, entry: Entry) -> bool:
        if self.is_void(region, entry):
            return False
        return not (self.has_ended(entry) or (self.unread and entry[:2] in self.unread))

    def _reserve(self, group: Group, entry: Entry) -> None:
        if entry.retained_s > self._clock():
            cost_bytes = self.cost_bytes(entry.footprint)
            self.reserved.add(entry.tenant, entry.retained_s, cost_bytes)
            self.retaining.setdefault(group.region, {})[group] = None
            self._retained.setdefault(group.region, Counter())[entry.retained_s] += cost_bytes

    def _release(self, region: Region, entry: Entry) -> None:
        cost_bytes = self.cost_bytes(entry.footprint)
        self.reserved.take_back(entry.tenant, entry.retained_s, cost_bytes)
        if entry.retained_s in (by_end := self._retained.get(region, Counter())):
            by_end[entry.retained_s] -= cost_bytes
            if by_end[entry.retained_s] <= 0:
                del by_end[entry.retained_s]

    def _fill_each(self, group: Group, entries: bytes, step_s: float) -> None:
        """As `_fill`, with notes. A write that comes again loses none of its terms."""
        if not any_amended(entries) and not self.holds_any(_ids(entries)):
            return self._fill(group, entries, step_s)
        self.is_amended = True
        for entry in reversed([*map(Entry._make, ENTRY.iter_unpack(entries))]):
            if not entry.size:
                if entry.identity == GIVEN_AWAY and step_s > 0:  # at a start
                    places = self._places(WRITE.pack(*entry[:2]))
                    if any(own.region <= group.region for own, _ in places):
                        self.discard(*entry[:2])
                self.amend(entry.id, entry.stamp, entry.keeping, is_saved=True)
                self._count_hole(group.region, entry, 1)
                self.noted.setdefault(group.region, bytearray()).extend(WRITE.pack(*entry[:2]))
                self._latest_s += step_s
                for own, at in self._places(WRITE.pack(entry.id, entry.stamp)):
                    own.note_written(at // ENTRY.size, self._latest_s, is_use=step_s > 0)
                continue
            earlier = [each for each in self.all_writes(entry.id) if each.stamp == entry.stamp]
            self._fill(group, ENTRY.pack(*entry), step_s)
            self._reserve(group, entry)
            for each in earlier:
                self.amend(entry.id, entry.stamp, each.keeping)

    def _count(self, region: Region, entries: bytes, sign: int) -> None:
        if sign < 0 and self.reserved.held_bytes and any_amended(entries):
            for fields in ENTRY.iter_unpack(entries):
                self._release(region, Entry._make(fields))
        if sign < 0 and self.unread:
            for at in range(0, len(entries), ENTRY.size):
                self.unread.pop(WRITE.unpack_from(entries, at), None)
        alike = Counter(HOLDING.iter_unpack(entries))
        for (generation, identity, size, tenant, era), count in alike.items():
            if any(tenant):
                self.tenant_bytes[tenant, era] += sign * count * size
                if not self.tenant_bytes[tenant, era]:
                    del self.tenant_bytes[tenant, era]
            holding = self.holdings.setdefault((generation, identity), Holding())
            holding.stored_bytes += sign * count * size
            holding.blocks += sign * count
            self.blocks += sign * count
            if not holding.blocks:
                del self.holdings[generation, identity]
            rounded = round_up(size, 1 << max(size.bit_length() - SIZE_BITS, 0))
            self.sizes[rounded] += sign * count
            if not self.sizes[rounded]:
                del self.sizes[rounded]

    def _count_hole(self, region: Region, entry: Entry, sign: int) -> None:
        self._holes[region] += (size_bytes := sign * self.cost_bytes(entry.footprint))
        self.hole_bytes += size_bytes

    def _tick(self) -> float:
        self._latest_s = max(self._latest_s + INSTANT_S, self._clock())
        return self._latest_s

    def _fill(self, group: Group, entries: bytes, step_s: float) -> None:
        """Each counts as written `step_s` after the one before."""
        ids = _ids(entries)
        self._count(group.region, entries, 1)
        if not self.holds_any(ids) and len(set(ids)) == len(ids):  # the usual case, at less cost
            self._latest_s = group.add(entries, self._latest_s, step_s)
            return self._newest.put(b"".join(ids), group)
        for at in reversed(range(0, len(entries), ENTRY.size)):
            block, stamp = WRITE.unpack_from(entries, at)
            self.replace(self, block, stamp)
            self._latest_s = group.add(entries[at : at + ENTRY.size], self._latest_s, step_s)
            if held := self._newest.get(block):
                self._earlier.setdefault(block, []).append(held)
            self._newest.put(block, group)

    def _empty(self, group: Group) -> None:
        self._count(group.region, group.entries, -1)
        ids = _ids(group.entries)
        group.remove(0, len(group.entries))
        self.evicted += len(ids)
        self.on_overwrite(b"".join(ids))
        if self._earlier.keys().isdisjoint(ids):
            return self._newest.remove(b"".join(ids))
        for block in ids:
            self._unlist(block, group)

    def _unlist(self, block: bytes, group: Group) -> None:
        groups = [*self._earlier.pop(block, []), self._newest[block]]
        groups.remove(group)
        if groups:
            self._newest.put(block, groups.pop())
        else:
            self._newest.remove(block)
        if groups:
            self._earlier[block] = groups
