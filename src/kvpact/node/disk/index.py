"""Which blocks a drive has. Pure: no I/O and no clock, so it can live on the node's loop.

It keeps the entries packed as the summaries have them, since an object for each would take several
times the memory. Every search consults the log, so no revoked block is found, whenever either came.
Likewise it consults the clock.

A write is listed once, where it came last. If the commit of that copy fails, the copy that it
replaced is listed again. So a block that is on a disk is never lost by being written once more.

A block whose read has failed is *unread*. No search finds it, so it can be stored again, but it
keeps its place and its retention, and is found again once it has been read.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import islice

from kvpact.keys.identity import ID_BYTES
from kvpact.node.disk.layout import ENTRY, HOLDING, NEVER, WRITE, Change, Entry, Region, any_amended
from kvpact.node.index.listing import Holding
from kvpact.node.index.reserved import Reserved
from kvpact.node.memory._native import IdTable
from kvpact.protocol.keeping import Keeping
from kvpact.protocol.revocations import Log

GROUP_BYTES = 128 * ENTRY.size  # a search goes through one group
_TENANT = Entry._fields.index("padded_tenant")


@dataclass(slots=True, eq=False)
class _Group:
    region: Region
    entries: bytes = b""  # the newest first
    marks: bytearray = field(default_factory=bytearray)  # one for each, as in `DriveIndex.find`

    def offsets(self, prefix: bytes) -> Iterator[int]:
        """Of the entries that begin so."""
        at = -1
        while (at := self.entries.find(prefix, at + 1)) >= 0:
            if not at % ENTRY.size:
                yield at


def _ids(entries: bytes) -> list[bytes]:
    return [entries[at : at + ID_BYTES] for at in range(0, len(entries), ENTRY.size)]


class DriveIndex:
    def __init__(self, revoked: Log, clock: Callable[[], float] = float) -> None:
        self.blocks = 0  # revoked ones too, since they keep their space
        self.evicted = 0  # blocks, so far
        self.holdings: dict[tuple[bytes, bytes], Holding] = {}  # by generation and identity
        self.tenant_bytes = Counter[tuple[bytes, int]]()  # by tenant and era
        self.on_overwrite: Callable[[bytes], None] = lambda _: None  # gets the packed ids
        self.reserved = Reserved()
        self.least_cost_bytes = 0  # of a retained block, since a cell holds only so many entries
        # Those that may have a retained block. The ring passes over these regions.
        self.retaining: dict[Region, dict[_Group, None]] = {}
        self.notes: dict[tuple[bytes, int], Entry] = {}  # that the drive has yet to commit
        self.is_amended = False  # so an entry that was found a while ago may be out of date
        # By id and stamp: the copies that later ones have replaced, until those are committed.
        self.replaced: dict[tuple[bytes, int], list[tuple[DriveIndex, Region, Entry]]] = {}
        self.relisted = 0  # of this drive's copies, so far
        self.unread: dict[tuple[bytes, int], tuple[Region, Entry]] = {}  # by id and stamp
        self._revoked, self._clock = revoked, clock
        self._groups: dict[Region, list[_Group]] = {}
        self.last_markable = 0.0  # of the regions' numbers
        self.marked: dict[Region, dict[_Group, None]] = {}  # those that may have a mark
        self._newest: IdTable[_Group] = IdTable()
        self._earlier: dict[bytes, list[_Group]] = {}  # an item for each further write of a block

    def apply(self, change: Change) -> Iterator[None]:
        """In the order in which the drive told of them. Each step deals with one group."""
        region, entries, are_lost, notes = change
        if entries is None:
            for group in self._groups.pop(region, []):
                self._empty(group)
                yield
            self.marked.pop(region, None)
            self.retaining.pop(region, None)
            return
        if are_lost:
            for entry in map(Entry._make, ENTRY.iter_unpack(entries)):
                if entry.size:  # a note is still in `notes`, and is written again
                    self._lose(entry.id, entry.stamp)
                yield
            return
        groups, stop = self._groups.setdefault(region, []), len(entries)
        while stop:
            if not groups or len(groups[-1].entries) >= GROUP_BYTES:
                groups.append(_Group(region))
            start = max(stop - GROUP_BYTES + len(groups[-1].entries), 0)
            some = entries[start:stop]
            (self._fill_each if self.is_amended or any_amended(some) else self._fill)(
                groups[-1], some
            )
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
            offset -= ENTRY.size  # a chain's blocks mostly lie in a row
            if group is not last_group or offset < 0 or not group.entries.startswith(block, offset):
                last_group, offset = group, next(group.offsets(block))
            for own, start in self._places(block) if block in self._earlier else [(group, offset)]:
                entry = Entry._make(ENTRY.unpack_from(own.entries, start))
                if stamp in (0, entry.stamp) and self._can_serve(entry):
                    if mark and own.region.number <= self.last_markable:
                        own.marks[start // ENTRY.size] = mark
                        self.marked.setdefault(own.region, {})[own] = None
                    yield at, own.region, entry
                    break

    def all_writes(self, block: bytes) -> list[Entry]:
        """Revoked ones too."""
        return [Entry._make(ENTRY.unpack_from(g.entries, at)) for g, at in self._places(block)]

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
                if self._can_serve(entry):
                    yield entry, mark
        del self.marked[region]

    def retained_in(self, region: Region) -> Iterator[Entry]:
        """Of a region in `retaining`, which it leaves once it has none."""
        for group in list(self.retaining[region]):
            entries = map(Entry._make, ENTRY.iter_unpack(group.entries))
            if live := [
                e for e in entries if e.retained_s > self._clock() and not self._is_revoked(e)
            ]:
                yield from (entry for entry in reversed(live) if entry[:2] not in self.unread)
            else:
                del self.retaining[region][group]
        if not self.retaining[region]:
            del self.retaining[region]

    def room_for(self, tenant: bytes, footprint: int) -> int:
        """How many more such blocks may be retained."""
        self.reserved.lapse(self._clock())
        return int(self.reserved.room_bytes(tenant) // max(footprint, self.least_cost_bytes))

    def amend(self, block: bytes, stamp: int, keeping: Keeping, is_saved: bool = False) -> None:
        """That write, if it is listed."""
        for group, at in islice(self._places(WRITE.pack(block, stamp)), 1):
            old = Entry._make(ENTRY.unpack_from(group.entries, at))
            if (new := old.kept(old.keeping.amended(keeping))) != old:
                self.is_amended, rest = True, group.entries[at + ENTRY.size :]
                group.entries = group.entries[:at] + ENTRY.pack(*new) + rest
                self._release(old)
                self._reserve(group, new)
                if not is_saved:
                    self.notes[block, stamp] = new._replace(size=0)

    def discard(self, block: bytes, stamp: int) -> tuple[Region, Entry] | None:
        """Forgets that write, if it is listed, and says where it was."""
        if not (place := next(self._places(WRITE.pack(block, stamp)), None)):
            return None
        group, at = place
        self._count(packed := group.entries[at : at + ENTRY.size], -1)
        group.entries = group.entries[:at] + group.entries[at + ENTRY.size :]
        del group.marks[at // ENTRY.size]
        self._unlist(block, group)
        return group.region, Entry._make(ENTRY.unpack(packed))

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
                        yield [entry for entry in entries if self._can_serve(entry)][::-1]
            number = max(regions).number

    def scan_tenants(self, tenants: set[bytes]) -> Iterator[list[Entry]]:
        """Their entries, revoked ones too. The oldest come first, a group at a time."""
        for group in [group for groups in self._groups.values() for group in groups]:
            rows = [row for row in ENTRY.iter_unpack(group.entries) if row[_TENANT] in tenants]
            yield list(map(Entry._make, reversed(rows)))

    def _places(self, prefix: bytes) -> Iterator[tuple[_Group, int]]:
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
                holder.relisted += 1

    def _can_serve(self, entry: Entry) -> bool:
        return not (self._is_revoked(entry) or (self.unread and entry[:2] in self.unread))

    def _is_revoked(self, entry: Entry) -> bool:
        """Or expired."""
        log = self._revoked
        if entry.expiry_second != NEVER and entry.expires_s <= max(self._clock(), log.horizon_s):
            return True
        if log.erasing and log.erases(entry):
            return True
        return log.has_withdrawals and log.is_withdrawn(entry.stamp)

    def _reserve(self, group: _Group, entry: Entry) -> None:
        if entry.retained_s > self._clock():
            cost_bytes = max(entry.footprint, self.least_cost_bytes)
            self.reserved.add(entry.tenant, entry.retained_s, cost_bytes)
            self.retaining.setdefault(group.region, {})[group] = None

    def _release(self, entry: Entry) -> None:
        cost_bytes = max(entry.footprint, self.least_cost_bytes)
        self.reserved.take_back(entry.tenant, entry.retained_s, cost_bytes)

    def _fill_each(self, group: _Group, entries: bytes) -> None:
        """As `_fill`, with notes. A write that comes again loses none of its terms."""
        if not any_amended(entries) and not self.holds_any(_ids(entries)):
            return self._fill(group, entries)
        self.is_amended = True
        for entry in reversed([*map(Entry._make, ENTRY.iter_unpack(entries))]):
            if not entry.size:
                self.amend(entry.id, entry.stamp, entry.keeping, is_saved=True)
                continue
            earlier = [each for each in self.all_writes(entry.id) if each.stamp == entry.stamp]
            self._fill(group, ENTRY.pack(*entry))
            self._reserve(group, entry)
            for each in earlier:
                self.amend(entry.id, entry.stamp, each.keeping)

    def _count(self, entries: bytes, sign: int) -> None:
        if sign < 0 and self.reserved.held_bytes and any_amended(entries):
            for fields in ENTRY.iter_unpack(entries):
                self._release(Entry._make(fields))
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

    def _fill(self, group: _Group, entries: bytes) -> None:
        ids = _ids(entries)
        self._count(entries, 1)
        if not self.holds_any(ids) and len(set(ids)) == len(ids):  # the usual case, at less cost
            group.entries = entries + group.entries
            group.marks = bytearray(len(ids)) + group.marks
            return self._newest.put(b"".join(ids), group)
        for at in reversed(range(0, len(entries), ENTRY.size)):
            block, stamp = WRITE.unpack_from(entries, at)
            self.replace(self, block, stamp)
            group.entries = entries[at : at + ENTRY.size] + group.entries
            group.marks.insert(0, 0)
            if held := self._newest.get(block):
                self._earlier.setdefault(block, []).append(held)
            self._newest.put(block, group)

    def _empty(self, group: _Group) -> None:
        self._count(group.entries, -1)
        ids, group.entries = _ids(group.entries), b""
        group.marks.clear()
        self.evicted += len(ids)
        self.on_overwrite(b"".join(ids))
        if self._earlier.keys().isdisjoint(ids):
            return self._newest.remove(b"".join(ids))
        for block in ids:
            self._unlist(block, group)

    def _unlist(self, block: bytes, group: _Group) -> None:
        groups = [*self._earlier.pop(block, []), self._newest[block]]
        groups.remove(group)
        if groups:
            self._newest.put(block, groups.pop())
        else:
            self._newest.remove(block)
        if groups:
            self._earlier[block] = groups
