"""The bytes on a drive. Pure: no I/O and no clock.

    a label | a header for each cell | the cells | the label again

A label and a header take a page each. A *region* is one cell, or several in a row if its blocks are
large, and has the header of its first. Its blocks lie from its start on. Its *summary*, an entry
for each block, grows back from its end, so the newest entry comes first. A block is its slices and
then a trailer.

Numbers are little-endian, and the structs below follow the order of the classes' fields. Each
*check* is an XXH3-64. All but the label's are seeded with the label's salt, so nothing that was
written under an earlier label counts. A label ends with its own check, and a header with its
summary's and then its own. A trailer begins with one of the entry and its own rest, which is seeded
with one of the slices.

An entry of size 0 is a *note*: it amends the retention and the pair of an earlier entry of the same
write, which the ring therefore overwrites first. A block's check takes those two fields for 0.
A note whose identity is GIVEN_AWAY says instead that the write has moved to another node. For
release 0.12 it amends nothing.

A stored entry has no room for a write's store date and key id. So a run of entries that share them
follows a *heading*: a copy of the first with no size and no ranks, which has the two in place of
its id and the run's length in place of its stamp. Release 0.11 takes that for a note on a write
that it lacks, so a node can go back. Outside a summary, each entry has both fields itself.

A label's version says which level was in force when it was made, so that releases of earlier levels
refuse it. Version 1 becomes 2 before the drive gets an entry with terms. Nothing else differs.
"""

import struct
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import groupby
from math import ceil, inf
from typing import NamedTuple

from xxhash import xxh3_64, xxh3_64_intdigest

from kvpact.keys.identity import ID_BYTES
from kvpact.node.volume.volume import NO_ID as NO_ID
from kvpact.protocol.keeping import Keeping
from kvpact.protocol.version import ENDS_LEVEL, NAMES_LEVEL, OLDEST_LEVEL, TERMS_LEVEL
from kvpact.sizes import MAX_RANKS, format_size

MAGIC, PLAIN_VERSION, TERMS_VERSION, VERSION = b"kvpact.d", 1, 2, 4
VERSIONS = {  # by the level that brought each
    OLDEST_LEVEL: PLAIN_VERSION,
    TERMS_LEVEL: TERMS_VERSION,
    NAMES_LEVEL: 3,
    ENDS_LEVEL: VERSION,
}
SECTOR_BYTES, PAGE_BYTES = 512, 4096
LEAST_CELL_BYTES, MOST_CELL_BYTES, WANTED_CELLS = 64 << 10, 1 << 30, 64
PAGED_BYTES = 256 << 10  # blocks of this size and more take whole pages, and others whole sectors

LONG_HASH_BYTES = 256 << 10  # worth giving up the GIL for, and waiting to get it back

ENTRY = struct.Struct("<16sQ16s16sQBB12sIIIIdQI")
STORED_ENTRY = struct.Struct("<16sQ16s16sQBB12sIIIII")  # without the date and the key
TICKS = 128  # in a second
NEVER = (1 << 32) - 1
GIVEN_AWAY = b"it is given away"
_NO_TERMS = bytes(12), 0, 0, NEVER, 0, inf, 0
_DATE_AND_KEY = struct.Struct("<dQ")
_NO_DATE_OR_KEY = _DATE_AND_KEY.pack(inf, 0)
_RANKS_AT, _DATE_AT = 64, 94
WRITE = struct.Struct("<16sQ")  # what an entry begins with
HOLDING = struct.Struct("<24x16s16sQ2x12sI32x")  # its generation, identity, size, tenant and era
_AMENDED_BYTES = *range(82, 86), *range(90, 94)  # where its pair and its retention lie
_EXTENT = struct.Struct("<56xQB29xI")  # a stored entry's size, ranks and sector
_EXPIRY = struct.Struct("<86xI24x")
_SIZE = struct.Struct("<56xQ50x")
_LABEL = struct.Struct("<8sI16sQQQ")  # MAGIC and VERSION come first, in every version
_HEADER = struct.Struct("<QIIIQQdd")  # as `Header`, but with the number of entries for their bytes
_CHECK = struct.Struct("<Q")
_TRAILER = struct.Struct("<dIQ?")  # it follows the check. The last says whether there are sizes


class Label(NamedTuple):
    node_id: bytes
    salt: int
    capacity_bytes: int
    cell_bytes: int
    version: int = PLAIN_VERSION

    @property
    def cells(self) -> int:
        return (self.capacity_bytes - 2 * PAGE_BYTES) // (self.cell_bytes + PAGE_BYTES)

    def header_at(self, cell: int) -> int:
        return (1 + cell) * PAGE_BYTES

    def cell_at(self, cell: int) -> int:
        return self.header_at(self.cells) + cell * self.cell_bytes

    def cells_for(self, block_bytes: int) -> int:
        return -(-(block_bytes + PAGE_BYTES) // self.cell_bytes)

    def fits(self, block_bytes: int) -> bool:
        return self.cells_for(block_bytes) <= self.cells


class Region(NamedTuple):
    number: int  # rises with each that is begun
    first: int
    stop: int  # the cell after its last


class Wear(NamedTuple):
    """A drive's budget, so that a restart neither gains nor loses any. A new drive's is full."""

    spare_bytes: float = inf
    saved_s: float = inf  # when that was so, in Unix time


class Header(NamedTuple):
    region: Region
    summary_bytes: int
    summary_check: int
    lifetime_bytes: int  # that had been written to the drive
    wear: Wear


class Change(NamedTuple):
    region: Region
    entries: bytes | None  # that it has gained, the newest first; None if it has gone
    are_lost: bool = False  # it has lost those entries instead, since their commit failed
    notes: bytes = b""  # for a region that is listed late: those that may have been overwritten
    committed_s: float | None = None  # the Unix time of its header, if a start has found it


class Entry(NamedTuple):
    """What a node knows of a block without reading it."""

    id: bytes
    stamp: int
    generation: bytes
    identity: bytes
    size: int  # of all its slices, as they lie in memory
    ranks: int
    flags: int = 0  # 1 for a fork point, plus twice the ticks after its `expiry_second`
    padded_tenant: bytes = bytes(12)
    era: int = 0  # the tenant's
    pair: int = 0
    expiry_second: int = NEVER  # in Unix time, like the next
    retained_s: int = 0
    date_s: float = inf  # as in `Origin`, like the next
    key_id: int = 0
    sector: int = 0  # where it begins in its region; the drive chooses

    @property
    def is_fork(self) -> bool:
        return bool(self.flags & 1)

    @property
    def tenant(self) -> bytes:
        return self.padded_tenant if any(self.padded_tenant) else b""

    @property
    def keeping(self) -> Keeping:
        return Keeping(self.expires_s, self.retained_s, self.pair, self.date_s)

    @property
    def expires_s(self) -> float:
        second = self.expiry_second
        return inf if second == NEVER else second + (self.flags >> 1) / TICKS

    @property
    def has_terms(self) -> bool:
        return self.flags > 1 or self[7:14] != _NO_TERMS

    def kept(self, keeping: Keeping) -> "Entry":
        """With these terms. Each time is rounded to its safe side."""
        expires_s, retained_s, pair, date_s = keeping
        second, ticks = divmod(int(max(min(expires_s, NEVER), 0) * TICKS), TICKS)
        flags, retained_s = self.flags & 1 | ticks << 1, ceil(max(min(retained_s, NEVER), 0))
        return self._replace(
            flags=flags, pair=pair, expiry_second=second, retained_s=retained_s, date_s=date_s
        )

    @property
    def footprint(self) -> int:
        """Its bytes on a drive."""
        return _footprint(self.size, self.ranks)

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
    sums: bytes  # each rank's own checksum, as u64
    sizes: bytes  # of each rank's slice as it is stored, as u32; empty if all are plain


def any_amended(entries: bytes) -> bool:
    """Whether any of these packed entries has a retention or a pair."""
    return any(entries[at :: ENTRY.size].strip(b"\0") for at in _AMENDED_BYTES)


def first_expiry_s(entries: bytes) -> float:
    """Of these packed entries, rounded down."""
    second = min(_EXPIRY.iter_unpack(entries), default=(NEVER,))[0]
    return inf if second == NEVER else second


def notes_in(entries: bytes) -> bytes:
    sizes = zip(range(0, len(entries), ENTRY.size), _SIZE.iter_unpack(entries), strict=True)
    return b"".join([entries[at : at + ENTRY.size] for at, (size,) in sizes if not size])


def needs_heading(entry: Entry, previous: Entry | None) -> bool:
    own = _date_and_key(entry)
    return own != (inf, 0) and (previous is None or own != _date_and_key(previous))


def summary_of(entries: Iterable[Entry]) -> bytes:
    """Of entries in the order of their blocks."""
    rows: list[bytes] = []
    for date_and_key, same in groupby(entries, _date_and_key):
        run = list(same)
        if needs_heading(run[0], None):
            # It keeps the first's place and what a ban goes by, so that a wipe spares no more for
            # it. A note is known for one only if it has a retention.
            packed = _DATE_AND_KEY.pack(*date_and_key)
            heading = run[0]._replace(id=packed, stamp=len(run), size=0, ranks=0, retained_s=1)
            rows.append(_stored(heading))
        rows += map(_stored, run)
    return b"".join(reversed(rows))


def entries_of(summary: bytes) -> bytes:
    """Packed as ENTRY, the newest first."""
    size = STORED_ENTRY.size
    if 0 not in summary[_RANKS_AT::size]:  # the usual case, at less cost
        cuts = range(_DATE_AT - size, len(summary), size)
        return _NO_DATE_OR_KEY.join([summary[max(at, 0) : at + size] for at in cuts])
    rows, date_and_key, left = list[bytes](), _NO_DATE_OR_KEY, 0
    for at in reversed(range(0, len(summary), size)):
        row = summary[at : at + size]
        if any(_EXTENT.unpack(row)[:2]):
            own, left = date_and_key if left > 0 else _NO_DATE_OR_KEY, left - 1
            rows.append(row[:_DATE_AT] + own + row[_DATE_AT:])
        else:
            date_and_key, left = WRITE.unpack_from(row)
    return b"".join(reversed(rows))


def _date_and_key(entry: Entry) -> tuple[float, int]:
    """A note needs neither."""
    return (entry.date_s, entry.key_id) if entry.size else (inf, 0)


def _stored(entry: Entry) -> bytes:
    return STORED_ENTRY.pack(*entry[:12], entry.sector)


def round_up(count: int, grain: int) -> int:
    return count + -count % grain


@lru_cache(1024)
def _footprint(size: int, ranks: int) -> int:
    trailer_bytes = _CHECK.size + _TRAILER.size + (8 + 4) * ranks
    return round_up(size + trailer_bytes, PAGE_BYTES if size >= PAGED_BYTES else SECTOR_BYTES)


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
    return _seal(_LABEL.pack(MAGIC, label.version, *label[:-1]), 0)


def parse_label(page: bytes) -> Label | None:
    """None if it is damaged. Raises ValueError if another version wrote it."""
    if not page.startswith(MAGIC) or not _is_sealed(page, 0):
        return None
    _, version, *fields = _LABEL.unpack_from(page)
    if version not in VERSIONS.values():
        raise ValueError(f"its format version is {version}, and this kvpact reads 1 to {VERSION}")
    label = Label(*fields)._replace(version=version)
    is_sound = label.cell_bytes and not label.cell_bytes % PAGE_BYTES and label.cells > 0
    return label if is_sound else None


def summary_check(label: Label, summary: bytes) -> int:
    return xxh3_64_intdigest(summary, label.salt)


def pack_header(
    label: Label, region: Region, summary: bytes, lifetime_bytes: int, wear: Wear
) -> bytes:
    entries, check = len(summary) // STORED_ENTRY.size, summary_check(label, summary)
    return _seal(_HEADER.pack(*region, entries, check, lifetime_bytes, *wear), label.salt)


def parse_header(label: Label, cell: int, page: bytes) -> Header | None:
    """None if it is void or damaged."""
    if not _is_sealed(page, label.salt):
        return None
    number, first, stop, entries, check, lifetime_bytes, *wear = _HEADER.unpack_from(page)
    region, length = Region(number, first, stop), entries * STORED_ENTRY.size
    fits = cell == first < stop <= label.cells and length <= (stop - first) * label.cell_bytes
    return Header(region, length, check, lifetime_bytes, Wear(*wear)) if fits else None


def parse_summary(label: Label, region: Region, summary: bytes, check: int) -> int | None:
    """Where the region's blocks end. None if it is damaged."""
    if len(summary) % STORED_ENTRY.size or summary_check(label, summary) != check:
        return None
    extents = _EXTENT.iter_unpack(summary)
    end = max([at * SECTOR_BYTES + _footprint(size, ranks) for size, ranks, at in extents] or [0])
    room = (region.stop - region.first) * label.cell_bytes
    return end if end + round_up(len(summary), PAGE_BYTES) <= room else None


def pack_trailer(label: Label, entry: Entry, trailer: Trailer, data: Sequence[memoryview]) -> bytes:
    """Zeros follow it, to the end of the block's footprint."""
    names = len(entry.id), len(entry.generation), len(entry.identity)
    if names != (ID_BYTES,) * 3 or not 0 < entry.ranks <= MAX_RANKS:
        raise ValueError(f"a block needs ids of {ID_BYTES} bytes, and 1 to {MAX_RANKS} ranks")
    if len(trailer.sums) != 8 * entry.ranks or len(trailer.sizes) not in (0, 4 * entry.ranks):
        raise ValueError("a block needs a checksum for each rank, and a size for each or for none")
    rest = _TRAILER.pack(*trailer[:3], bool(trailer.sizes)) + trailer.sums + trailer.sizes
    return _block_check(label, entry, data, rest) + rest


def parse_trailer(
    label: Label, entry: Entry, packed: bytes, data: Sequence[memoryview]
) -> Trailer | None:
    """None unless these are the very bytes that were written with this entry."""
    written_s, depth, plain_bytes, has_sizes = _TRAILER.unpack_from(packed, _CHECK.size)
    sums_at = _CHECK.size + _TRAILER.size
    sizes_at = sums_at + 8 * entry.ranks
    end = sizes_at + 4 * entry.ranks * has_sizes
    if not packed.startswith(_block_check(label, entry, data, packed[_CHECK.size : end])):
        return None
    return Trailer(written_s, depth, plain_bytes, packed[sums_at:sizes_at], packed[sizes_at:end])


def _block_check(label: Label, entry: Entry, data: Sequence[memoryview], rest: bytes) -> bytes:
    if len(data) == 1 and entry.size < LONG_HASH_BYTES:
        seed = xxh3_64_intdigest(data[0], label.salt)
    else:
        state = xxh3_64(seed=label.salt)
        for part in data:
            state.update(part)
        seed = state.intdigest()
    if entry.retained_s or entry.pair:
        entry = entry._replace(retained_s=0, pair=0)
    return _CHECK.pack(xxh3_64_intdigest(_stored(entry) + rest, seed))


def _seal(fields: bytes, seed: int) -> bytes:
    """A page of which only the first sector matters, since a drive writes a sector whole."""
    body = fields.ljust(SECTOR_BYTES - _CHECK.size, b"\0")
    return (body + _CHECK.pack(xxh3_64_intdigest(body, seed))).ljust(PAGE_BYTES, b"\0")


def _is_sealed(page: bytes, seed: int) -> bool:
    return page[:SECTOR_BYTES] == _seal(page[: SECTOR_BYTES - _CHECK.size], seed)[:SECTOR_BYTES]
