"""What a node would serve if it were killed at this instant, kept in mapped memory.

A record describes up to RECORD_BLOCKS blocks of one offload, and has two copies of its state:
which of them are shown, and which are fork points. Its mark, one byte, says which copy counts, or
that the record does not. A change is written to the other copy, or into free cells, before the
mark is set, so a kill leaves each change whole or absent.

A record is written when its writes become complete, and is *in doubt* until their verdict.

A full ledger rewrites the records that have lost half of their blocks. The shorter one is marked as
a *draft*, the old one is unmarked, and then the draft is marked. A draft that a kill has left
counts exactly if the ledger digest does not match without it. Blocks whose terms change move to a
new record in the same way.

The *ledger digest* covers all that counts. Both its old and its new value are kept while a mark
changes, and only the new one afterwards. So a ledger that is damaged, or of which a power cut has
left pages of different ages, does not match it.

The format. Numbers are little-endian. The ledger is N marks and then N cells of 128 bytes, where N
is 5 * (capacity / 4,096) + 16,384. A cell is the next cell's number (u32, all ones at the end) and
124 bytes of a record, which is padded with zeros. The mark of a record's first cell is 2 if its
first state counts, 3 if its second does, 4 or 5 for the same in doubt, 6 for a draft, and
otherwise 0.

    blocks                  u8
    two states              each a bitmap of the shown blocks and one of the fork points
    generation, identity    16 bytes each; the body begins here
    plain block bytes       u64
    ranks, flags            u8 each. Flag 1: it has sizes. Flag 2: it has terms. A release that
                            meets a flag that it does not know starts empty
    when it was written     f64, in seconds
    scattered extents       u32
    terms, if any           the tenant (12 bytes, zeros for none), its era and the pair (u32 each),
                            and when it expires and until when it is retained (f64 each)
    ids                     16 bytes a block
    starts in the arena     u64 a block
    stamps                  u64 a block
    checksums               u64 for each rank of each block
    sizes                   u32 for each rank of each block, if any slice is coded: its stored bytes
    each scattered extent   its block's start, its offset and its length: u64 each. It takes every
                            grain of the arena that it touches
    the offload's tag       16 bytes; this and the next matter only while it is in doubt. A
                            published record has `retained on disk` here if a drive has taken
                            over its retention
    order * 65,536 + keys   u64: its place among complete writes, and the keys of its offload
    date and key, if any    the store's date at which it ends (f64), its key's id (u64), and the
                            8 bytes `date+key`. Release 0.11 passes over them, so a node can go back

The ledger digest is the XOR of an XXH3-64 for each record that counts: that of its state, seeded
with that of its body, which is seeded with `first cell * 256 + blocks`. In doubt, the lowest bit of
the body's digest is inverted. native/ledger.c checks it at a start.
"""

import struct
from array import array
from collections.abc import Callable, Iterable, Iterator
from itertools import count as counter
from itertools import groupby
from math import inf
from mmap import mmap
from typing import NamedTuple

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from kvpact.keys.identity import ID_BYTES
from kvpact.node.memory._native import (
    IdTable,
    Space,
    list_records,
    read_cells,
    survey_records,
    untrack,
    write_cells,
)
from kvpact.node.memory.arena import Arena, Numbers
from kvpact.node.memory.forks import Branches
from kvpact.node.memory.segment import Doubt, Origin, Saved, Segment

LEDGER_WORDS = 2  # that are kept apart: the ledger digest twice
CELL_BYTES = 128
EXTRA_CELLS = 1 << 14
CAPACITY_BYTES_A_CELL = 4096
# A tenth of the capacity, in the smallest blocks of the most ranks, needs so many times more cells.
# They take memory only from when they are needed.
MOST_GROWTH = 5
GROWTH_CELLS = 1 << 14  # at a time
RECORD_BLOCKS = 128  # so that both copies of the state lie in the first cell

SPARE_SHARE, MOST_SPARE_CELLS = 1 / 32, 512  # of the cells stay free, for drafts

_UNMARKED, _FIRST_COPY, _FIRST_IN_DOUBT, _DRAFT = 0, 2, 4, 6  # a second copy's mark is one more
_LAST = 0xFFFF_FFFF
_PIECE_BYTES = CELL_BYTES - 4  # of a record, in one cell
_STATES_AT = 1  # after the number of blocks
_BODY = struct.Struct("<16s16sQBBdI")  # an Origin with the flags, and the scattered extents
_HAS_SIZES, _HAS_TERMS = 1, 2
_TERMS = struct.Struct("<12sIIdd")
_DOUBT = struct.Struct("<16sQ")
_PASSED_ON = _DOUBT.pack(b"retained on disk", 0)
_DATE_AND_KEY, _DATE_AND_KEY_TAG = struct.Struct("<dQ8s"), b"date+key"
_SCATTERED_BYTES = 24  # a block's start, and one of its extents


class Unproven(Exception):
    """Why the data cannot be trusted."""


class Backing(NamedTuple):
    """For a ledger of which only the first `cells` have memory behind them so far."""

    cells: int
    add: Callable[[int, int], bool]  # up to where, and how many bytes; False if there is no room


class _Record(Struct, gc=False):
    """Its blocks' entries are `number * RECORD_BLOCKS` and those that follow."""

    number: int  # never used again in this process
    cells: Numbers
    blocks: int
    body_digest: int
    shown: int = 0  # as bits, like the next; the cells are free once no block is shown
    forks: int = 0
    in_doubt: bool = False
    offsets: bytes = b""  # once it has been rewritten: each block's entry, less the first

    def __post_init__(self) -> None:
        untrack(self.cells)

    @property
    def cells_in_doubt(self) -> int:
        return len(self.cells) if self.in_doubt and self.shown else 0

    def state(self) -> bytes:
        size = _mask_bytes(self.blocks)
        return self.shown.to_bytes(size, "little") + self.forks.to_bytes(size, "little")

    def digest(self) -> int:
        """Its part in the ledger digest."""
        if not self.shown:
            return 0
        return xxh3_64_intdigest(self.state(), self.body_digest ^ self.in_doubt)


def ledger_bytes(capacity_bytes: int) -> int:
    cells = capacity_bytes // CAPACITY_BYTES_A_CELL * MOST_GROWTH + EXTRA_CELLS
    return min(cells, _LAST) * (1 + CELL_BYTES)


def first_cells(capacity_bytes: int) -> int:
    """Those that have memory from the start."""
    return min(capacity_bytes // CAPACITY_BYTES_A_CELL + EXTRA_CELLS, _LAST)


class Ledger:
    """The `Persistence` of a node. `memory` is one mark a cell and then the cells, and `words` are
    LEDGER_WORDS of 64 bits."""

    def __init__(
        self, memory: memoryview, words: memoryview, backing: Backing | None = None
    ) -> None:
        self._count = len(memory) // (1 + CELL_BYTES)
        self._marks, self._cells = memory[: self._count], memory[self._count :]
        self._ledger_digest = words
        self._memory = memory
        self._records: IdTable[_Record] = IdTable()  # by the key of their number
        self._numbers = counter()
        self._sparse: set[int] = set()  # the numbers of those that are worth rewriting
        self._free_cells = Space(self._count, 1)
        self._cells_in_doubt = 0
        self._backing = backing
        self._usable = min(backing.cells, self._count) if backing else self._count
        self._spare_cells = min(int(self._usable * SPARE_SHARE), MOST_SPARE_CELLS)

    @property
    def is_mostly_in_doubt(self) -> bool:
        return 2 * self._cells_in_doubt > self._usable

    @property
    def used_bytes(self) -> int:
        """Of the marks and the cells that are taken."""
        return self._count + (self._count - self._free_cells.free_bytes) * CELL_BYTES

    @property
    def _cells_left(self) -> int:
        """The lowest free cells are taken first, so none beyond the usable ones ever is."""
        return self._free_cells.free_bytes - (self._count - self._usable)

    def grow(self) -> bool:
        cells = min(GROWTH_CELLS, self._count - self._usable)
        end_bytes = self._count + (self._usable + cells) * CELL_BYTES
        if not (cells and self._backing and self._backing.add(end_bytes, cells * CELL_BYTES)):
            return False
        self._usable += cells
        return True

    def load(self) -> Saved:
        """Raises Unproven unless the records are what the ledger digest says."""
        self._free_cells = Space(self._count, 1)
        try:
            found = survey_records(self._memory, self._free_cells)
        except ValueError:
            raise Unproven("the directory was damaged") from None
        digest, records, blocks, oldest_s, doubts, drafts = found
        if drafts:
            for draft in drafts:
                self._marks[draft] = _UNMARKED if digest in self._ledger_digest else _FIRST_COPY
            return self.load()
        if digest not in self._ledger_digest:
            raise Unproven("the directory was damaged, or copied while it was in use")
        self._ledger_digest[0] = self._ledger_digest[1] = digest
        return Saved(array("I", records), blocks, oldest_s, doubts=doubts)

    def list_blocks(self, saved: Saved, hints: mmap, arena: Arena) -> None:
        list_records(self._memory, saved.records, hints, arena.space)

    def read(self, record: int, arena: Arena) -> list[Segment]:
        return self._read(record, arena)[0]

    def read_doubts(self, saved: Saved, arena: Arena) -> Iterator[tuple[Doubt, Segment]]:
        blocks = sum([self._cells[cell * CELL_BYTES + 4] for cell in saved.doubts])
        with mmap(-1, 8 * (blocks + 1)) as unused_hints:
            list_records(self._memory, array("I", saved.doubts), unused_hints, arena.space)
        for cell in saved.doubts:
            segments, rest = self._read(cell, arena)
            tag, number = _DOUBT.unpack_from(rest)
            yield from ((Doubt(tag, *divmod(number, 1 << 16)), part) for part in segments)

    def add(self, segment: Segment, doubt: Doubt, arena: Arena) -> "Numbers | None":
        total, rest = segment.count, _DOUBT.pack(doubt.tag, doubt.order << 16 | doubt.keys)
        encoded = [
            _encode(segment, start, min(start + RECORD_BLOCKS, total), arena, rest)
            for start in range(0, total, RECORD_BLOCKS)
        ]
        if not self._make_room(sum(map(len, encoded)) // _PIECE_BYTES, arena):
            return None
        entries = array("Q")
        for data in encoded:
            record = self._write(next(self._numbers), data)
            self._change(record, (1 << record.blocks) - 1, 0, in_doubt=True)
            entries += _entries(record)
        return entries

    def amend(self, segment: Segment, arena: Arena) -> bool:
        if not segment.entries:  # it came from a disk, which may be unable to keep these terms
            if added := self.add(segment, Doubt(bytes(ID_BYTES), 0, 0), arena):
                self.publish(added)
                segment.entries = added
            return added is not None
        start, entries = 0, segment.entries
        for count in [len(list(same)) for _, same in groupby(entries, RECORD_BLOCKS.__rfloordiv__)]:
            data = _encode(segment, start, stop := start + count, arena)
            while not self._make_room(len(data) // _PIECE_BYTES, arena):
                if not self.grow():
                    return False
            ((old, bits),) = self._by_record(entries[start:stop])
            new = self._write(next(self._numbers), data)
            new.forks = (stop == segment.count and segment.is_fork) << count - 1
            self._replace(old, old.shown & ~bits, new)
            self._release(old)
            segment.entries = segment.entries[:start] + _entries(new) + segment.entries[stop:]
            start = stop
        return True

    def publish(self, entries: Numbers) -> None:
        for record, _ in self._by_record(entries):
            self._change(record, record.shown, record.forks, in_doubt=False)
            self._note_if_sparse(record)

    def remove(self, entries: Numbers) -> None:
        for record, bits in self._by_record(entries):
            self._change(record, record.shown & ~bits, record.forks, record.in_doubt)
            self._release(record)

    def mark_fork(self, entry: int) -> None:
        for record, bit in self._by_record([entry]):
            self._change(record, record.shown, record.forks | bit, record.in_doubt)

    def begin_change(self, digest: int) -> None:
        """The ledger digest is about to change by this digest."""
        self._ledger_digest[1] = self._ledger_digest[0] ^ digest

    def end_change(self) -> None:
        self._ledger_digest[0] = self._ledger_digest[1]

    def _read(self, cell: int, arena: Arena) -> tuple[list[Segment], bytes]:
        """As `_decode`."""
        packed_cells, data = read_cells(self._memory, cell)
        number, cells, mark = next(self._numbers), array("Q", packed_cells), self._marks[cell]
        blocks, size = data[0], _mask_bytes(data[0])
        at = _STATES_AT + mark % 2 * 2 * size
        shown = int.from_bytes(data[at : at + size], "little")
        forks = int.from_bytes(data[at + size : at + 2 * size], "little")
        digest, in_doubt = _digest_body(cell, data), mark >= _FIRST_IN_DOUBT
        record = _Record(number, cells, blocks, digest, shown, forks, in_doubt)
        self._records.put(_key(number), record)
        self._cells_in_doubt += record.cells_in_doubt
        self._note_if_sparse(record)
        return _decode(record, data, arena)

    def _write(self, number: int, data: bytes) -> _Record:
        """Into free cells. It does not count yet."""
        cells = array("Q", self._free_cells.take(len(data) // _PIECE_BYTES, 1))
        write_cells(self._memory, cells, data)
        record = _Record(number, cells, data[0], _digest_body(cells[0], data))
        self._records.put(_key(number), record)
        return record

    def _make_room(self, cells: int, arena: Arena) -> bool:
        while self._cells_left < cells + self._spare_cells:
            if not self._sparse:
                return False
            self._shorten(self._records[_key(self._sparse.pop())], arena)
        return True

    def _release(self, record: _Record) -> None:
        """It has lost some blocks."""
        if record.shown:
            self._note_if_sparse(record)
        else:
            self._records.remove(_key(record.number))
            self._sparse.discard(record.number)
            self._free_cells.give(record.cells, 1)

    def _replace(self, old: _Record, shown: int, new: _Record) -> None:
        """In one step, a record is left with the `shown` blocks, and a new one counts."""
        new.shown = (1 << new.blocks) - 1
        self._write_state(new, 0)
        self._marks[new.cells[0]] = _DRAFT
        self._change(old, shown, old.forks, in_doubt=False, draft=new)

    def _note_if_sparse(self, record: _Record) -> None:
        """A record of two cells may not get shorter, and a turn must not try many in vain."""
        half_empty = 2 * record.shown.bit_count() <= record.blocks
        if half_empty and len(record.cells) > 2 and not record.in_doubt:
            self._sparse.add(record.number)

    def _shorten(self, old: _Record, arena: Arena) -> None:
        """Rewrite it with only its shown blocks, which keep their entries."""
        kept, *others = _decode(old, read_cells(self._memory, old.cells[0])[1], arena)[0]
        for other in others:
            kept.extend(other)
        data = _encode(kept, 0, kept.count, arena)
        if len(data) // _PIECE_BYTES > min(len(old.cells) - 1, self._cells_left):
            return
        places = [at for at in range(old.blocks) if old.shown >> at & 1]
        new = self._write(old.number, data)
        new.offsets = bytes([old.offsets[at] for at in places] if old.offsets else places)
        new.forks = sum([(old.forks >> was & 1) << at for at, was in enumerate(places)])
        self._replace(old, 0, new)
        self._free_cells.give(old.cells, 1)

    def _by_record(self, entries: Iterable[int]) -> Iterator[tuple[_Record, int]]:
        """The records left of these entries, and which of their blocks they are, as bits."""
        masks: dict[int, int] = {}
        for entry in entries:
            number = entry // RECORD_BLOCKS
            masks[number] = masks.get(number, 0) | 1 << entry % RECORD_BLOCKS
        for number, bits in masks.items():
            if record := self._records.get(_key(number)):
                if record.offsets:
                    bits = sum([(bits >> was & 1) << at for at, was in enumerate(record.offsets)])
                yield record, bits

    def _change(
        self, record: _Record, shown: int, forks: int, in_doubt: bool, draft: _Record | None = None
    ) -> None:
        cell, old_digest = record.cells[0], record.digest()
        self._cells_in_doubt -= record.cells_in_doubt
        record.shown, record.forks, record.in_doubt = shown, forks, in_doubt
        self._cells_in_doubt += record.cells_in_doubt
        if not (difference := old_digest ^ record.digest()):
            return
        if not shown:
            mark = _UNMARKED
        else:
            copy = int(self._marks[cell] in (_FIRST_COPY, _FIRST_IN_DOUBT))
            mark = (_FIRST_IN_DOUBT if in_doubt else _FIRST_COPY) + copy
            self._write_state(record, copy)
        self.begin_change(difference ^ draft.digest() if draft else difference)
        self._marks[cell] = mark
        if draft:
            self._marks[draft.cells[0]] = _FIRST_COPY
        self.end_change()

    def _write_state(self, record: _Record, copy: int) -> None:
        state = record.state()
        at = record.cells[0] * CELL_BYTES + 4 + _STATES_AT + copy * len(state)
        self._cells[at : at + len(state)] = state


def _key(number: int) -> bytes:
    return number.to_bytes(ID_BYTES)


def _entries(record: _Record) -> Numbers:
    first = record.number * RECORD_BLOCKS
    return array("Q", range(first, first + record.blocks))


def _mask_bytes(blocks: int) -> int:
    return -(-blocks // 8)


def _body(data: bytes) -> bytes:
    return data[_STATES_AT + 4 * _mask_bytes(data[0]) :]


def _digest_body(first_cell: int, data: bytes) -> int:
    return xxh3_64_intdigest(_body(data), first_cell << 8 | data[0])


def _encode(segment: Segment, start: int, stop: int, arena: Arena, rest: bytes = b"") -> bytes:
    """A record with empty states. `rest` follows its extents."""
    starts, ranks = segment.starts[start:stop], segment.origin.ranks
    origin, flags, scattered = segment.origin, _HAS_SIZES if segment.sizes else 0, array("Q")
    terms = _TERMS.pack(*origin[5:9], segment.retained_s) if segment.has_terms else b""
    flags |= _HAS_TERMS if terms else 0
    rest = _PASSED_ON if segment.is_passed_on else rest
    if origin.date_s < inf or origin.key_id:
        date_and_key = _DATE_AND_KEY.pack(origin.date_s, origin.key_id, _DATE_AND_KEY_TAG)
        rest = rest.ljust(_DOUBT.size, b"\0") + date_and_key
    for block_start in filter(arena.scattered.__contains__, starts):
        extents = arena.scattered[block_start]
        numbers = array("Q", [block_start]) * (len(extents) // 2 * 3)
        numbers[1::3], numbers[2::3] = extents[::2], extents[1::2]
        scattered += numbers
    data = b"".join(
        [
            bytes([stop - start]) + bytes(4 * _mask_bytes(stop - start)),
            _BODY.pack(*origin[:4], flags, origin.written_s, len(scattered) // 3),
            terms,
            segment.packed_ids[start * ID_BYTES : stop * ID_BYTES],
            starts,
            segment.stamps[start:stop],
            segment.sums[start * ranks : stop * ranks],
            segment.sizes[start * ranks : stop * ranks],
            scattered,
            rest,
        ]
    )
    return data + bytes(-len(data) % _PIECE_BYTES)


def _decode(record: _Record, data: bytes, arena: Arena) -> tuple[list[Segment], bytes]:
    """Its shown blocks, and what follows its extents."""
    body = _body(data)
    generation, identity, size, ranks, flags, written_s, extents = _BODY.unpack_from(body)
    origin, count = Origin(generation, identity, size, ranks, written_s), record.blocks
    at, retained_s = _BODY.size, 0.0
    if flags & _HAS_TERMS:
        tenant, *terms, retained_s = _TERMS.unpack_from(body, at)
        origin, at = Origin(*origin[:5], tenant if any(tenant) else b"", *terms), at + _TERMS.size
    ids = body[at : (at := at + count * ID_BYTES)]
    sizes_at = at + count * 8 * (2 + ranks)
    end = sizes_at + (4 * count * ranks if flags & _HAS_SIZES else 0)
    numbers, rest_at = array("Q", body[at:sizes_at]), end + extents * _SCATTERED_BYTES
    date_and_key = body[rest_at + _DOUBT.size :][: _DATE_AND_KEY.size]
    if len(date_and_key) == _DATE_AND_KEY.size and date_and_key.endswith(_DATE_AND_KEY_TAG):
        date_s, key_id, _ = _DATE_AND_KEY.unpack(date_and_key)
        origin = origin._replace(date_s=date_s, key_id=key_id)
    starts, stamps, sums = numbers[:count], numbers[count : 2 * count], numbers[2 * count :]
    segment = Segment(origin, ids, starts, stamps, sums, _entries(record), retained_s=retained_s)
    segment.is_passed_on = body.startswith(_PASSED_ON, rest_at)
    if extents:
        _decode_scattered(array("Q", body[end:rest_at]), starts, record.shown, arena)
    if flags & _HAS_SIZES:
        segment.sizes = array("I", body[sizes_at:end])
        stored = segment.stored_sizes(0, count)
        segment.footprints = array("Q", map(arena.footprint_at, starts, stored))
    # Cut, from the end, after each fork point and wherever a shown block meets one that is not.
    cuts = (record.shown ^ record.shown >> 1 | record.forks) & (1 << count - 1) - 1
    segments = []
    while True:
        last, at = segment.count - 1, cuts.bit_length()
        part = segment.split(at) if at else segment
        if record.shown >> last & 1:
            part.branches = Branches(is_fork=True) if record.forks >> last & 1 else None
            segments.append(part)
        if not at:
            return segments[::-1], body[rest_at:]
        cuts ^= 1 << at - 1


def _decode_scattered(numbers: Numbers, starts: Numbers, shown: int, arena: Arena) -> None:
    at = 0
    for start, same in groupby(numbers[::3]):
        extents = numbers[at : at + 3 * len(list(same))]
        at += len(extents)
        del extents[::3]
        if shown >> starts.index(start) & 1:
            arena.scattered[start] = extents
