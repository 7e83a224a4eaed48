"""The bytes on a drive. Pure: no I/O and no clock.

    a label | a header for each cell | the cells | the label again

A label and a header take a page each. A *region* is one cell, or several in a row if its blocks are
large, and has the header of its first. Its blocks lie from its start on. Its *summary*, an entry
for each block, grows back from its end, so the newest entry comes first. A block is its slices and
then a trailer.

Numbers are little-endian, and the structs below follow the order of the classes' fields. Each
*check* is an XXH3-64. All but the label's are seeded with the label's salt, so nothing that was
written under an earlier label counts. A label ends with its own check, and a header with its
summary's and then its own. A trailer begins with one of the entry, the slices and its own rest.
"""

import struct
from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from xxhash import xxh3_64, xxh3_64_intdigest

from kvpact.keys.identity import ID_BYTES
from kvpact.sizes import MAX_RANKS, format_size

MAGIC, VERSION = b"kvpact.d", 1
SECTOR_BYTES, PAGE_BYTES = 512, 4096
LEAST_CELL_BYTES, MOST_CELL_BYTES, WANTED_CELLS = 64 << 10, 1 << 30, 64
PAGED_BYTES = 256 << 10  # blocks of this size and more take whole pages, and others whole sectors

ENTRY = struct.Struct("<16sQ16s16sQB16sIddI")
_LABEL = struct.Struct("<8sI16sQQQ")  # MAGIC and VERSION come first, in every version
_HEADER = struct.Struct("<QIIIQ")  # a Region, the number of its entries, and their check
_CHECK = struct.Struct("<Q")
_TRAILER = "<dIQ{0}Q{0}I"  # for a number of ranks; it follows the check


class Label(NamedTuple):
    node_id: bytes
    salt: int
    capacity_bytes: int
    cell_bytes: int

    @property
    def cells(self) -> int:
        return (self.capacity_bytes - 2 * PAGE_BYTES) // (self.cell_bytes + PAGE_BYTES)

    def header_at(self, cell: int) -> int:
        return (1 + cell) * PAGE_BYTES

    def cell_at(self, cell: int) -> int:
        return self.header_at(self.cells) + cell * self.cell_bytes


class Region(NamedTuple):
    number: int  # rises with each that is begun
    first: int
    stop: int  # the cell after its last


class Change(NamedTuple):
    region: Region
    entries: bytes | None  # that it has gained, the newest first; None if it has gone


class Entry(NamedTuple):
    """What a node knows of a block without reading it."""

    id: bytes
    stamp: int
    generation: bytes
    identity: bytes
    size: int  # of all its slices, as they are stored
    ranks: int
    tenant: bytes = bytes(ID_BYTES)
    epoch: int = 0  # the tenant's
    expires_s: float = inf  # in Unix time, like the next
    retained_s: float = 0.0
    sector: int = 0  # where it begins in its region; the drive chooses

    @property
    def footprint(self) -> int:
        """Its bytes on a drive."""
        trailer_bytes = _CHECK.size + struct.calcsize(_TRAILER.format(self.ranks))
        return round_up(self.size + trailer_bytes, self.grain_bytes)

    @property
    def grain_bytes(self) -> int:
        return PAGE_BYTES if self.size >= PAGED_BYTES else SECTOR_BYTES

    @property
    def end(self) -> int:
        return self.sector * SECTOR_BYTES + self.footprint


class Trailer(NamedTuple):
    """What is needed only with a block's slices, and so takes no memory while it is on a drive."""

    written_s: float
    depth: int  # in its chain
    plain_bytes: int  # of the block, before any compression
    sums: tuple[int, ...]  # each rank's own checksum
    slice_bytes: tuple[int, ...]  # each rank's, as stored


def round_up(count: int, grain: int) -> int:
    return count + -count % grain


def new_label(node_id: bytes, salt: int, capacity_bytes: int) -> Label:
    """A region is reused whole, so even a small drive has many."""
    cell_bytes = (capacity_bytes // PAGE_BYTES - 2) // WANTED_CELLS * PAGE_BYTES - PAGE_BYTES
    cell_bytes = min(max(cell_bytes, LEAST_CELL_BYTES), MOST_CELL_BYTES)
    label = Label(node_id, salt, capacity_bytes - capacity_bytes % PAGE_BYTES, cell_bytes)
    if label.cells < 1:
        least = format_size(LEAST_CELL_BYTES + 3 * PAGE_BYTES)
        raise ValueError(f"a drive needs a capacity of {least} or more")
    return label


def pack_label(label: Label) -> bytes:
    return _seal(_LABEL.pack(MAGIC, VERSION, *label), 0)


def parse_label(page: bytes) -> Label | None:
    """None if it is damaged. Raises ValueError if another version wrote it."""
    if not page.startswith(MAGIC) or not _is_sealed(page, 0):
        return None
    _, version, *fields = _LABEL.unpack_from(page)
    if version != VERSION:
        raise ValueError(f"its format version is {version}, and this kvpact reads {VERSION}")
    label = Label(*fields)
    is_sound = label.cell_bytes and not label.cell_bytes % PAGE_BYTES and label.cells > 0
    return label if is_sound else None


def pack_header(label: Label, region: Region, summary: bytes) -> bytes:
    check = xxh3_64_intdigest(summary, label.salt)
    return _seal(_HEADER.pack(*region, len(summary) // ENTRY.size, check), label.salt)


def parse_header(label: Label, cell: int, page: bytes) -> tuple[Region, int, int] | None:
    """The region, and the length and check of its summary. None if it is void or damaged."""
    if not _is_sealed(page, label.salt):
        return None
    number, first, stop, entries, check = _HEADER.unpack_from(page)
    length = entries * ENTRY.size
    fits = cell == first < stop <= label.cells and length <= (stop - first) * label.cell_bytes
    return (Region(number, first, stop), length, check) if fits else None


def parse_summary(label: Label, region: Region, summary: bytes, check: int) -> int | None:
    """Where the region's blocks end. None if it is damaged."""
    if len(summary) % ENTRY.size or xxh3_64_intdigest(summary, label.salt) != check:
        return None
    entries = list(map(Entry._make, ENTRY.iter_unpack(summary)))
    end = max([entry.end for entry in entries], default=0)
    room = (region.stop - region.first) * label.cell_bytes
    return end if end + round_up(len(summary), PAGE_BYTES) <= room else None


def pack_trailer(label: Label, entry: Entry, trailer: Trailer, data: Sequence[memoryview]) -> bytes:
    """It fills the rest of the block's footprint."""
    names = entry.id, entry.generation, entry.identity, entry.tenant
    if any(len(name) != ID_BYTES for name in names) or not 0 < entry.ranks <= MAX_RANKS:
        raise ValueError(f"a block needs ids of {ID_BYTES} bytes, and 1 to {MAX_RANKS} ranks")
    if not len(trailer.sums) == len(trailer.slice_bytes) == entry.ranks:
        raise ValueError("a block needs a checksum and a slice's size for each rank")
    numbers = *trailer[:3], *trailer.sums, *trailer.slice_bytes
    rest = struct.pack(_TRAILER.format(entry.ranks), *numbers)
    rest = rest.ljust(entry.footprint - entry.size - _CHECK.size, b"\0")
    return _block_check(label, entry, data, rest) + rest


def parse_trailer(
    label: Label, entry: Entry, packed: bytes, data: Sequence[memoryview]
) -> Trailer | None:
    """None unless these are the very bytes that were written with this entry."""
    check, rest = packed[: _CHECK.size], packed[_CHECK.size :]
    if check != _block_check(label, entry, data, rest):
        return None
    written_s, depth, plain_bytes, *each = struct.unpack_from(_TRAILER.format(entry.ranks), rest)
    sums, slice_bytes = tuple(each[: entry.ranks]), tuple(each[entry.ranks :])
    return Trailer(written_s, depth, plain_bytes, sums, slice_bytes)


def _block_check(label: Label, entry: Entry, data: Sequence[memoryview], rest: bytes) -> bytes:
    state = xxh3_64(ENTRY.pack(*entry), label.salt)
    for part in data:
        state.update(part)
    state.update(rest)
    return _CHECK.pack(state.intdigest())


def _seal(fields: bytes, seed: int) -> bytes:
    """A page of which only the first sector matters, since a drive writes a sector whole."""
    body = fields.ljust(SECTOR_BYTES - _CHECK.size, b"\0")
    return (body + _CHECK.pack(xxh3_64_intdigest(body, seed))).ljust(PAGE_BYTES, b"\0")


def _is_sealed(page: bytes, seed: int) -> bool:
    return page[:SECTOR_BYTES] == _seal(page[: SECTOR_BYTES - _CHECK.size], seed)[:SECTOR_BYTES]
