"""What a node would serve if it were killed at this instant, kept in mapped memory.

A record describes up to RECORD_BLOCKS blocks of one offload, and has two copies of its state:
which of them are shown, and which are fork points. Its mark, one byte, says which copy counts, or
that the record does not. A change is written to the other copy, or into free cells, before the
mark is set, so a kill leaves each change whole or absent.

The *ledger digest* covers all that counts, and is kept apart from the data. Both its old and its
new value are kept while a mark changes, and only the new one afterwards. So a ledger that is
damaged, or behind by even one change, does not match it.

The format. Numbers are little-endian. The ledger is N marks and then N cells of 128 bytes, where N
is the capacity / 4,096, and at least 16,384. A cell is the next cell's number (u32, all ones at the
end) and 124 bytes of a record, which is padded with zeros. The mark of a record's first cell is 2
if its first state counts, 3 if its second does, and otherwise 0.

    blocks                  u8
    two states              each a bitmap of the shown blocks and one of the fork points
    generation, identity    16 bytes each; the body begins here
    block bytes, ranks      u64, u16
    when it was written     f64, in seconds since the machine booted
    scattered extents       u32
    ids                     16 bytes a block
    starts in the arena     u64 a block
    stamps                  u64 a block
    checksums               u64 for each rank of each block
    each scattered extent   its block's start, its offset and its length: u64 each

Mark 1 is a record of version 1, which is still read. It has one block: id and generation (16 bytes
each); stamp, block bytes and order (u64); position, blocks in its offload and ranks (u16); extents
(u32); a checksum a rank (u64); and each extent's offset and length (u64).

The ledger digest is the XOR of an XXH3-64 for each retired id and for each record that counts. A
record's is that of its state, seeded with that of its body, which is seeded with
`first cell * 256 + blocks`. In version 1 it is that of the whole record, seeded with
`first cell * 256 + 1`. native/ledger.c checks it at a start.
"""

import struct
from array import array
from collections.abc import Callable, Iterable, Iterator
from itertools import groupby
from mmap import mmap

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from kvpact.identity import ID_BYTES
from kvpact.store._native import (
    IdTable,
    Space,
    list_records,
    read_cells,
    survey_records,
    untrack,
    write_cells,
)
from kvpact.store.arena import Arena, Numbers
from kvpact.store.forks import Branches
from kvpact.store.segment import NO_IDENTITY, Origin, Saved, Segment

CELL_BYTES = 128
MIN_CELLS = 1 << 14
CAPACITY_BYTES_A_CELL = 4096
RECORD_BLOCKS = 128  # so that both copies of the state lie in the first cell

_UNMARKED, _VERSION_1, _FIRST_COPY, _SECOND_COPY = range(4)
_LAST = 0xFFFF_FFFF
_PIECE_BYTES = CELL_BYTES - 4  # of a record, in one cell
_STATES_AT = 1  # after the number of blocks
_BODY = struct.Struct("<16s16sQHdI")  # an Origin, and the number of scattered extents
_SCATTERED_BYTES = 24  # a block's start, and one of its extents
_VERSION_1_HEAD = struct.Struct("<16s16sQQQHHHI")
_STALE_DIGEST = xxh3_64_intdigest(b"stale")  # of no record, so that none can match it


class Unproven(Exception):
    """Why the data cannot be shown to be current."""


class _Record(Struct, gc=False):
    """Its blocks' entries are `cells[0] * RECORD_BLOCKS` and those that follow."""

    cells: Numbers
    blocks: int  # 0 for a record of version 1, which has one block and no state but its mark
    body_digest: int
    held: int  # as bits, like the next two; the cells are free once no block is held
    shown: int = 0
    forks: int = 0

    def __post_init__(self) -> None:
        untrack(self.cells)

    def state(self) -> bytes:
        size = _mask_bytes(self.blocks)
        return self.shown.to_bytes(size, "little") + self.forks.to_bytes(size, "little")

    def digest(self) -> int:
        """Its part in the ledger digest."""
        if not self.shown:
            return 0
        if not self.blocks:
            return self.body_digest
        return xxh3_64_intdigest(self.state(), self.body_digest)


def ledger_bytes(capacity_bytes: int) -> int:
    return min(max(capacity_bytes // CAPACITY_BYTES_A_CELL, MIN_CELLS), _LAST) * (1 + CELL_BYTES)


def digest_retired(generations: Iterable[bytes]) -> int:
    digest = 0
    for generation in generations:
        digest ^= xxh3_64_intdigest(generation)
    return digest


class Ledger:
    """The `Persistence` of a node. `memory` is one mark a cell and then the cells; `ledger_digest`
    is two 64-bit words; `append_retired` adds a generation to the list that `load` is given."""

    def __init__(
        self,
        memory: memoryview,
        ledger_digest: memoryview,
        append_retired: Callable[[bytes], None] | None,
    ) -> None:
        self._count = len(memory) // (1 + CELL_BYTES)
        self._marks, self._cells = memory[: self._count], memory[self._count :]
        self._ledger_digest = ledger_digest
        self._append_retired = append_retired
        self._memory = memory
        self._records: IdTable[_Record] = IdTable()  # by the key of their first cell
        self._free_cells = Space(self._count, 1)
        self._stale = False

    def load(self, retired: list[bytes]) -> Saved:
        """Raises Unproven unless the records and `retired` are what the ledger digest says."""
        try:
            digest, records, blocks, oldest_s = survey_records(self._memory, self._free_cells)
        except ValueError:
            raise Unproven("the directory was damaged") from None
        digest ^= digest_retired(retired)
        if digest ^ _STALE_DIGEST in self._ledger_digest:
            raise Unproven("the node was stopped while it dropped blocks that may be stale")
        if digest not in self._ledger_digest:
            raise Unproven("the directory was damaged, or restored from an earlier copy")
        self._ledger_digest[0] = self._ledger_digest[1] = digest
        return Saved(array("I", records), blocks, oldest_s, retired)

    def list_blocks(self, saved: Saved, hints: mmap, arena: Arena) -> None:
        list_records(self._memory, saved.records, hints, arena.space)

    def read(self, record: int, arena: Arena) -> list[Segment]:
        packed_cells, data = read_cells(self._memory, record)
        cells, mark = array("Q", packed_cells), self._marks[record]
        if mark == _VERSION_1:
            digest = xxh3_64_intdigest(data, record << 8 | mark)
            self._records.put(_key(record), _Record(cells, 0, digest, 1, 1))
            return [_decode_version_1(record, data, arena)]
        blocks, size = data[0], _mask_bytes(data[0])
        at, body = _STATES_AT + (mark - _FIRST_COPY) * 2 * size, data[_STATES_AT + 4 * size :]
        shown = int.from_bytes(data[at : at + size], "little")
        forks = int.from_bytes(data[at + size : at + 2 * size], "little")
        found = _Record(cells, blocks, _digest_body(record, blocks, body), shown, shown, forks)
        self._records.put(_key(record), found)
        return _decode(found, body, arena)

    def add(self, segment: Segment, arena: Arena) -> "Numbers | None":
        total, encoded = segment.count, []
        for start in range(0, total, RECORD_BLOCKS):
            stop = min(start + RECORD_BLOCKS, total)
            head = bytes([stop - start]) + bytes(4 * _mask_bytes(stop - start))
            body = _encode(segment, start, stop, arena)
            encoded.append((head, body + bytes(-(len(head) + len(body)) % _PIECE_BYTES)))
        room_bytes = self._free_cells.free_bytes * _PIECE_BYTES
        if sum([len(head) + len(body) for head, body in encoded]) > room_bytes:
            return None
        entries = array("Q")
        for head, body in encoded:
            blocks, data = head[0], head + body
            cells = array("Q", self._free_cells.take(len(data) // _PIECE_BYTES, 1))
            write_cells(self._memory, cells, data)
            digest = _digest_body(cells[0], blocks, body)
            self._records.put(_key(cells[0]), _Record(cells, blocks, digest, (1 << blocks) - 1))
            entries.extend(range(cells[0] * RECORD_BLOCKS, cells[0] * RECORD_BLOCKS + blocks))
        return entries

    def show(self, entries: Numbers) -> None:
        for record, bits in self._by_record(entries):
            self._change(record, record.shown | bits, record.forks)

    def hide(self, entries: Numbers) -> None:
        for record, bits in self._by_record(entries):
            self._change(record, record.shown & ~bits, record.forks)

    def remove(self, entries: Numbers) -> None:
        for record, bits in self._by_record(entries):
            self._change(record, record.shown & ~bits, record.forks)
            record.held &= ~bits
            if not record.held:
                self._records.remove(_key(record.cells[0]))
                self._free_cells.give(record.cells, 1)

    def mark_fork(self, entry: int) -> None:
        cell, at = divmod(entry, RECORD_BLOCKS)
        record = self._records[_key(cell)]
        self._change(record, record.shown, record.forks | 1 << at)

    def retire(self, generation: bytes) -> None:
        if self._append_retired:  # or they are kept elsewhere
            self.begin_change(digest_retired([generation]))
            self._append_retired(generation)
            self.end_change()

    def set_stale(self, stale: bool) -> None:
        if stale != self._stale:
            self._stale = stale
            self.begin_change(_STALE_DIGEST)
            self.end_change()

    def begin_change(self, digest: int) -> None:
        """The ledger digest is about to change by this digest."""
        self._ledger_digest[1] = self._ledger_digest[0] ^ digest

    def end_change(self) -> None:
        self._ledger_digest[0] = self._ledger_digest[1]

    def _by_record(self, entries: Numbers) -> Iterator[tuple[_Record, int]]:
        """The records of these entries, and which of their blocks they are, as bits."""
        masks: dict[int, int] = {}
        for entry in entries:
            cell = entry // RECORD_BLOCKS
            masks[cell] = masks.get(cell, 0) | 1 << entry % RECORD_BLOCKS
        return ((self._records[_key(cell)], bits) for cell, bits in masks.items())

    def _change(self, record: _Record, shown: int, forks: int) -> None:
        cell, old_digest = record.cells[0], record.digest()
        record.shown, record.forks = shown, forks
        if not (difference := old_digest ^ record.digest()):
            return
        if not shown:
            mark = _UNMARKED
        elif not record.blocks:
            mark = _VERSION_1
        else:
            mark = _SECOND_COPY if self._marks[cell] == _FIRST_COPY else _FIRST_COPY
            state = record.state()
            at = cell * CELL_BYTES + 4 + _STATES_AT + (mark - _FIRST_COPY) * len(state)
            self._cells[at : at + len(state)] = state
        self.begin_change(difference)
        self._marks[cell] = mark
        self.end_change()


def _key(cell: int) -> bytes:
    return cell.to_bytes(ID_BYTES)


def _mask_bytes(blocks: int) -> int:
    return -(-blocks // 8)


def _digest_body(first_cell: int, blocks: int, body: bytes) -> int:
    return xxh3_64_intdigest(body, first_cell << 8 | blocks)


def _encode(segment: Segment, start: int, stop: int, arena: Arena) -> bytes:
    starts, ranks = segment.starts[start:stop], segment.origin.ranks
    scattered = array("Q")
    for block_start in filter(arena.scattered.__contains__, starts):
        extents = arena.scattered[block_start]
        numbers = array("Q", [block_start]) * (len(extents) // 2 * 3)
        numbers[1::3], numbers[2::3] = extents[::2], extents[1::2]
        scattered += numbers
    return b"".join(
        [
            _BODY.pack(*segment.origin, len(scattered) // 3),
            segment.packed_ids[start * ID_BYTES : stop * ID_BYTES],
            starts,
            segment.stamps[start:stop],
            segment.sums[start * ranks : stop * ranks],
            scattered,
        ]
    )


def _decode(record: _Record, body: bytes, arena: Arena) -> list[Segment]:
    *fields, extents = _BODY.unpack_from(body)
    origin, count = Origin(*fields), record.blocks
    at = _BODY.size + count * ID_BYTES
    ids = body[_BODY.size : at]
    end = at + count * 8 * (2 + origin.ranks)
    numbers, first = array("Q", body[at:end]), record.cells[0] * RECORD_BLOCKS
    starts, stamps, sums = numbers[:count], numbers[count : 2 * count], numbers[2 * count :]
    segment = Segment(origin, ids, starts, stamps, sums, array("Q", range(first, first + count)))
    if extents:
        scattered = array("Q", body[end : end + extents * _SCATTERED_BYTES])
        _decode_scattered(scattered, starts, record.shown, arena)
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
            return segments[::-1]
        cuts ^= 1 << at - 1


def _decode_scattered(numbers: Numbers, starts: Numbers, shown: int, arena: Arena) -> None:
    at = 0
    for start, same in groupby(numbers[::3]):
        extents = numbers[at : at + 3 * len(list(same))]
        at += len(extents)
        del extents[::3]
        if shown >> starts.index(start) & 1:
            arena.scattered[start] = extents


def _decode_version_1(cell: int, body: bytes, arena: Arena) -> Segment:
    block, generation, stamp, size, _, _, _, ranks, count = _VERSION_1_HEAD.unpack_from(body)
    at = _VERSION_1_HEAD.size + 8 * ranks
    extents = array("Q", body[at : at + 16 * count])
    if count > 1:
        arena.scattered[extents[0]] = extents
    return Segment(
        Origin(generation, NO_IDENTITY, size, ranks, written_s=0.0),
        block,
        extents[:1],
        array("Q", [stamp]),
        array("Q", body[_VERSION_1_HEAD.size : at]),
        array("Q", [cell * RECORD_BLOCKS]),
    )
