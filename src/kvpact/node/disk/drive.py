"""One drive's blocks, as a ring of regions. Every call may block, so none is made on the loop.

Why a power cut is safe:
- A header is written only once the blocks and the summary that it counts are synced.
- A region only grows, so a write never changes a byte that its header counts.
- Cells are reused only once their headers are void, and that is synced.
Whatever else happens to the bytes, a read checks them against the entry that it was asked for.

Only bytes that were read and fail their check are damaged. A read that fails says nothing of them.
So cells whose list is *unread* are left as they are, and are listed once it can be read.

The ring passes over *spared* regions, which the loop may add at any time. The loop first adds one
and then asks `will_keep`, and the ring first announces its next cells and then looks. So at least
one of them sees the other.
"""

import errno
import logging
from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from functools import partial
from mmap import MAP_PRIVATE, mmap

from kvpact.node.disk import layout
from kvpact.node.disk.expired_cells import ExpiredCells
from kvpact.node.disk.layout import (
    ENTRY,
    PAGE_BYTES,
    SECTOR_BYTES,
    STORED_ENTRY,
    Change,
    Entry,
    Header,
    Label,
    Region,
    Trailer,
    Wear,
    round_up,
)
from kvpact.node.disk.seam import Device

# A region has room for so many blocks like its first, so little is left over at its end,
REGION_BLOCKS = 16
MOST_REGION_SHARE = 1 / 8  # unless that is more than this share of the drive
# An entry takes about 170 bytes of the node's memory. So a drive holds one block for each so many
# of its bytes at most, unless that is fewer than so many in all.
BYTES_AN_ENTRY, LEAST_ENTRIES = 32 << 10, 1 << 19
HEADERS_A_READ = 256

Block = tuple[Entry, Trailer, Sequence[memoryview]]
Reading = Trailer | OSError | None
"""What came of reading a block. None if it has gone or is damaged."""
Finding = tuple[Header, bytes, int | None] | OSError | None
"""What came of reading a list: a header, and what `_read_summary` gives. None if there is none."""

log = logging.getLogger(__name__)


def read_label(device: Device) -> Label | None:
    """None if the drive is new, or both copies are damaged. It tells whose drive this is."""
    size, failure = device.size(), None
    for at in (0, size - PAGE_BYTES) if size >= PAGE_BYTES else ():
        try:
            if label := layout.parse_label(_read(device, at, PAGE_BYTES)):
                return label
        except OSError as error:
            failure = error
        except ValueError as error:
            raise ValueError(f"cannot use {device.name}: {error}") from None
    if failure:  # it may be another node's, so it must not pass for new
        raise failure
    return None


class Drive:
    """Any number of threads may read, while one appends and commits. `tell` gets each change,
    beginning with all that the drive has."""

    def __init__(
        self, device: Device, new: Label, tell: Callable[[Change], None], keeps_blocks: bool = True
    ) -> None:
        """It gets the `new` label, and so is empty, unless it has one of that node and capacity."""
        self.written_bytes = 0  # by this process, with all overheads
        self.wear = Wear()  # as it was found, or is to be saved
        # The ring never overwrites those in the first, and the others only if it has nowhere else.
        self.spared: list[Container[Region]] = []
        # Have got retained blocks in this call, so the loop has yet to spare them. It clears this.
        self.unheard: set[Region] = set()
        self.listed: Callable[[Region], bytes] = lambda _: b""  # a region's entries, by the index
        self.unread: dict[int, range] = {}  # by a header's cell: those that its region may have
        self.expiries = ExpiredCells()
        self._notes = b""  # that the start found, and that may be for the blocks of those
        self._earlier_bytes = 0
        self._device, self._tell = device, tell
        self._regions: dict[int, Region] = {}  # by each of their cells
        self._committed: dict[Region, int] = {}  # where the blocks end that outlast a power cut
        self._summaries: dict[Region, tuple[int, int]] = {}  # the length and check of each
        self._doubted: dict[Region, int] = {}  # the lengths of those whose commit may have landed
        self._last = Region(0, 0, 0)  # the newest
        self._next = self._last  # as last announced
        self._end: int | None = None  # of its blocks; None if it takes no more
        self._entries = 0  # that it has, without headings
        self._summary = b""  # of those that are committed
        self._pending: list[bytes] = []  # the summaries of the others, one for each write
        self.had_bytes = device.size() > 0  # of which no entry need tell
        self.label = self._take_over(new, keeps_blocks)
        self.cell_entries = max(
            self.label.cell_bytes // BYTES_AN_ENTRY, LEAST_ENTRIES // self.label.cells, 1
        )
        self._scan()

    @property
    def lifetime_bytes(self) -> int:
        return self._earlier_bytes + self.written_bytes

    @property
    def newest(self) -> Region:
        return self._last

    @property
    def awaits_commit(self) -> bool:
        return bool(self._pending)

    @property
    def position(self) -> tuple[int, int]:
        """A region's number and a sector. All blocks so far lie before it."""
        number, end = self._last.number, self._end
        return (number + 1, 0) if end is None else (number, end // SECTOR_BYTES)

    def has_committed(self, region: Region, entry: Entry) -> bool:
        """It makes no call."""
        return entry.end <= self._committed.get(region, 0)

    def will_keep(self, region: Region) -> bool:
        """For a region that is spared by now: whether that was in time. It makes no call."""
        number, first, stop = self._next
        is_next = number > region.number and first < region.stop and region.first < stop
        return not is_next and self._regions.get(region.first) == region

    def cost_bytes(self, footprint: int) -> int:
        """The room that such a block takes. A cell holds only so many entries, and a region of few
        blocks may leave much unused. It makes no call."""
        label = self.label
        if REGION_BLOCKS * footprint <= label.cell_bytes:
            return max(footprint, label.cell_bytes // self.cell_entries)
        size_bytes = self._region_cells(footprint) * label.cell_bytes
        count = (size_bytes - PAGE_BYTES) // footprint
        return size_bytes // count if count < REGION_BLOCKS else footprint

    def append(self, blocks: Sequence[Block]) -> None:
        """They can be read at once, and outlast a power cut from the next `commit` on."""
        for entry, _, data in blocks:
            _check_size(entry, data)
            if not self.label.fits(entry.footprint):
                raise ValueError(f"a block of {entry.size} bytes is too large for the drive")
        if self.label.version < layout.TERMS_VERSION and any(
            entry.has_terms for entry, _, _ in blocks
        ):
            self._write_label(label := self.label._replace(version=layout.TERMS_VERSION))
            self.label = label
        while blocks:
            if not (count := self._append_in_a_row(blocks)):
                self.commit()
                self._begin(blocks[0][0].footprint)
            blocks = blocks[count:]

    def commit(self) -> None:
        """Makes the appended blocks outlast a power cut."""
        if not self._pending:
            return
        region, new = self._last, b"".join(reversed(self._pending))
        # A failed sync forgets its writes, and the next one succeeds. So a failure ends the region.
        end, self._end, self._pending = self._end, None, []
        summary = new + self._summary
        pages = summary.rjust(round_up(len(summary), PAGE_BYTES), b"\0")
        changed = memoryview(pages)[: len(pages) - len(self._summary) // PAGE_BYTES * PAGE_BYTES]
        try:
            self._write(self.label.cell_at(region.stop) - len(pages), [changed])
            self._device.sync()
            header = layout.pack_header(self.label, region, summary, self.lifetime_bytes, self.wear)
            self._write(self.label.header_at(region.first), [memoryview(header)])
            self._device.sync()
        except OSError:
            self._doubted[region] = len(summary)
            self._tell(Change(region, layout.entries_of(new), are_lost=True))
            raise
        self._end, self._summary, self._committed[region] = end, summary, end or 0
        self._summaries[region] = len(summary), layout.summary_check(self.label, summary)

    def read(
        self, region: Region, blocks: Sequence[tuple[Entry, Sequence[memoryview]]]
    ) -> list[Reading]:
        """Blocks that lie in a row, in one read if that succeeds. The buffers of a block without
        a trailer may hold anything. Raises OSError if the whole drive fails."""
        if self._regions.get(region.first) != region:
            return [None] * len(blocks)
        return self._read_any(region, blocks)

    def _read_any(
        self, region: Region, blocks: Sequence[tuple[Entry, Sequence[memoryview]]]
    ) -> list[Reading]:
        try:
            return self._read_row(region, blocks)
        except OSError:
            self.probe()
        readings: list[Reading] = []
        for block in blocks:
            try:
                readings += self._read_row(region, [block])
            except OSError as error:
                self.probe()
                readings.append(error)
        return readings

    def probe(self) -> None:
        """Raises OSError if the drive fails as a whole."""
        if self._device.size() < self.label.capacity_bytes:
            raise OSError(errno.EIO, f"{self._device.name} ends too soon")
        read_label(self._device)

    def load(
        self, region: Region, entries: Sequence[Entry]
    ) -> list[tuple[Entry, Reading, Sequence[memoryview]]]:
        """As `read`, of any blocks, and into buffers of their own. If the ring has begun to reuse
        their region, it still gets those that have not been overwritten."""
        room, at = _aligned(sum([entry.size for entry in entries])), 0
        rows: list[list[tuple[Entry, list[memoryview]]]] = []
        for entry in entries:
            if not rows or rows[-1][-1][0].end != entry.sector * SECTOR_BYTES:
                rows.append([])
            rows[-1].append((entry, [room[at : (at := at + entry.size)]]))
        return [
            (entry, reading, data)
            for row in rows
            for (entry, data), reading in zip(row, self._read_any(region, row), strict=True)
        ]

    def read_unread(self, gives_up: bool) -> dict[int, Finding]:
        """Those that can be read by now, by cell. Raises OSError if the whole drive fails."""
        findings: dict[int, Finding] = {}
        for cell in list(self.unread):
            try:
                header = next(iter(self._read_headers(cell, cell + 1)), None)
                findings[cell] = header and (header, *self._read_summary(*header[:3]))
            except OSError as error:
                self.probe()
                if gives_up:
                    findings[cell] = error
        return findings

    def list_unread(self, findings: dict[int, Finding]) -> None:
        """It takes turns with `append` and `commit`."""
        for cell, found in findings.items():
            if cell not in self.unread:
                continue
            if isinstance(found, OSError):
                log.warning("giving up the blocks at cell %d of %s", cell, self._device.name)
                with suppress(OSError):  # if this fails too, the next start tries the list again
                    self._write(self.label.header_at(cell), [_aligned(PAGE_BYTES)])
            elif found:
                region = found[0].region
                owners = set(map(self._regions.get, range(region.first, region.stop)))
                if owners <= {None, region}:  # or a later one has taken its place
                    self._claim(region)
                    self._list(*found, self._notes)
            del self.unread[cell]
        self._notes = self._notes if self.unread else b""

    # For `wipe.py`, which takes turns with `append` and `commit`.

    def version_at(self, cell: int) -> object:
        """It changes whenever `entries_at` may. It makes no call."""
        region = self._regions.get(cell)
        return (region, len(self._summary), len(self._pending)) if region == self._last else region

    def entries_at(self, cell: int) -> tuple[Region, bytes, int]:
        """The cell's region, the entries of its blocks, and the length of its summary. If that
        cannot be read or is damaged, the index still knows which blocks are wanted."""
        if (region := self._regions.get(cell)) is None:
            return Region(0, cell, cell + 1), b"", 0
        length, check = self._summaries.get(region, (0, 0))
        kept_bytes = self._doubted.get(region, length)
        if region == self._last:
            summary = b"".join(reversed(self._pending)) + self._summary
            return region, layout.entries_of(summary), kept_bytes
        with suppress(OSError):
            if length and (summary := self._read_summary(region, length, check)[0]):
                return region, layout.entries_of(summary), kept_bytes
        self.commit()  # the index has dropped the copies that those blocks replace
        return region, self.listed(region), kept_bytes

    def next_data(self, at: int) -> int:
        return self._device.next_data(at)

    def zero(self, at: int, size: int) -> None:
        """The budget is not charged, or a retirement would keep new blocks out for hours."""
        with suppress(OSError):
            self._device.read(at, [found := _aligned(size)])  # of which no copy may stay behind
            if bytes(size).startswith(found):
                return
        self._device.write(at, [_aligned(size)])
        self._earlier_bytes += size

    def sync(self) -> None:
        self.commit()  # which knows what a failed sync does to its blocks
        self._device.sync()

    def _append_in_a_row(self, blocks: Sequence[Block]) -> int:
        """With one write, as many of the first as the newest region takes without a gap."""
        if self._end is None:
            return 0
        cells = self._last.stop - self._last.first
        placed: list[tuple[Entry, Sequence[memoryview]]] = []
        first = end = round_up(self._end, blocks[0][0].grain_bytes)
        rows = (len(self._summary) + sum(map(len, self._pending))) // STORED_ENTRY.size
        for entry, _, data in blocks[: max(cells * self.cell_entries - self._entries, 0)]:
            rows += 1 + layout.needs_heading(entry, placed[-1][0] if placed else None)
            stop = end + entry.footprint
            needed = stop + round_up(rows * STORED_ENTRY.size, PAGE_BYTES)
            if end % entry.grain_bytes or needed > cells * self.label.cell_bytes:
                break
            placed.append((Entry(*entry[:-1], end // SECTOR_BYTES), data))
            end = stop
        if placed:
            buffers, trailers = _interleaved(placed)
            for (entry, data), (_, trailer, _), room in zip(placed, blocks, trailers, strict=False):
                packed = layout.pack_trailer(self.label, entry, trailer, data)
                room[: len(packed)] = packed
            entries = b"".join([ENTRY.pack(*entry) for entry, _ in reversed(placed)])
            self.expiries.note(self._last, layout.first_expiry_s(entries))
            self._end = end  # first, so that a bad sector is not tried again
            self._write(self.label.cell_at(self._last.first) + first, buffers)
            self._pending.append(layout.summary_of(entry for entry, _ in placed))
            self._entries += len(placed)
            if any(entry.retained_s and entry.size for entry, _ in placed):
                self.unheard.add(self._last)
            self._tell(Change(self._last, entries))
        return len(placed)

    def _take_over(self, label: Label, keeps_blocks: bool) -> Label:
        device, found = self._device, read_label(self._device)
        if found and found.node_id == layout.NO_ID:
            found = found._replace(node_id=label.node_id)
        if found and label.node_id not in (found.node_id, layout.NO_ID):
            raise ValueError(
                f"{device.name} belongs to node {found.node_id.hex()}, and this is node "
                f"{label.node_id.hex()}; give it to that node, or remove it"
            )
        if found and keeps_blocks and found.capacity_bytes == label.capacity_bytes:
            label = found
        elif device.size():
            why = "it is damaged, or had another capacity" if keeps_blocks else "its log is damaged"
            log.warning("starting empty in %s: %s", device.name, why)
        try:
            if device.size() != label.capacity_bytes:
                device.resize(label.capacity_bytes)
            self._write_label(label)
        except OSError:
            if label is not found:  # or it can still give its blocks, though it takes no more
                raise
        return label

    def _write_label(self, label: Label) -> None:
        for at in (0, label.capacity_bytes - PAGE_BYTES):
            self._write(at, [memoryview(layout.pack_label(label))])
            self._device.sync()  # also of all that a killed process has left in the cache

    def _scan(self) -> None:
        cells = self.label.cells
        headers = sorted(self._headers(0, cells))
        for cell in self.unread:
            stop = min(cell + max(int(cells * MOST_REGION_SHARE), 1), cells)
            starts = [each.region.first for each in headers if each.region.first > cell]
            self.unread[cell] = range(cell, min([stop, *starts]))
        may_lack_newest = bool(self.unread)
        for header in headers:
            region, _, _, self._earlier_bytes, self.wear = header
            self._claim(region)
            try:
                self._last, (self._summary, self._end) = region, self._read_summary(*header[:3])
                self._entries = self._list(header, self._summary, self._end)
            except OSError:
                self.probe()
                self.unread[region.first] = range(region.first, region.stop)
                self._close(region._replace(first=region.stop))
            if self.unread:
                self._notes += layout.notes_in(layout.entries_of(self._summary))
        if may_lack_newest:  # whose number must not be used again
            self._close(self._last._replace(number=self._last.number + cells))
        if self.unread:
            log.warning("cannot read %d lists of %s yet", len(self.unread), self._device.name)

    def _close(self, last: Region) -> None:
        """The next block begins a region after this one."""
        self._last, self._end, self._summary, self._entries = last, None, b"", 0

    def _list(self, header: Header, summary: bytes, end: int | None, notes: bytes = b"") -> int:
        """Returns how many entries it has."""
        region, entries = header.region, layout.entries_of(summary)
        if end is None:
            log.warning("region %d of %s is damaged", region.number, self._device.name)
        else:
            self._committed[region], self._summaries[region] = end, header[1:3]
            self.expiries.note(region, layout.first_expiry_s(entries))
            self._tell(Change(region, entries, notes=notes, committed_s=header.wear.saved_s))
        return len(entries) // ENTRY.size

    def _read_summary(self, region: Region, length: int, check: int) -> tuple[bytes, int | None]:
        """With where the region's blocks end. Nothing and None if it is damaged."""
        paged = round_up(length or 1, PAGE_BYTES)
        pages = _read(self._device, self.label.cell_at(region.stop) - paged, paged)
        end = layout.parse_summary(self.label, region, summary := pages[paged - length :], check)
        return (b"", None) if end is None else (summary, end)

    def _headers(self, first: int, stop: int) -> list[Header]:
        """Of these cells, in few reads. A bad sector leaves only its own `unread`."""
        middle = (first + stop) // 2
        if stop - first <= HEADERS_A_READ:
            try:
                return self._read_headers(first, stop)
            except OSError:
                self.probe()
        if middle == first:
            self.unread[first] = range(first, stop)
            return []
        return self._headers(first, middle) + self._headers(middle, stop)

    def _read_headers(self, first: int, stop: int) -> list[Header]:
        pages = _read(self._device, self.label.header_at(first), (stop - first) * PAGE_BYTES)
        each = (pages[at : at + SECTOR_BYTES] for at in range(0, len(pages), PAGE_BYTES))
        headers = map(partial(layout.parse_header, self.label), range(first, stop), each)
        return list(filter(None, headers))

    def _read_row(
        self, region: Region, blocks: Sequence[tuple[Entry, Sequence[memoryview]]]
    ) -> list[Reading]:
        buffers, trailers = _interleaved(blocks)
        at = self.label.cell_at(region.first) + blocks[0][0].sector * SECTOR_BYTES
        self._device.read(at, buffers)
        return [
            layout.parse_trailer(self.label, entry, bytes(packed), into)
            for (entry, into), packed in zip(blocks, trailers, strict=True)
        ]

    def _region_cells(self, block_bytes: int) -> int:
        label = self.label
        wanted = label.cells_for(REGION_BLOCKS * block_bytes)
        return max(min(wanted, int(label.cells * MOST_REGION_SHARE)), label.cells_for(block_bytes))

    def _begin(self, block_bytes: int) -> None:
        region = self._next_region(
            self.label.cells_for(block_bytes), self._region_cells(block_bytes)
        )
        first = region.first
        self._close(region)  # in case these cells fail
        void = memoryview(bytes((region.stop - first) * PAGE_BYTES))
        self._write(self.label.header_at(first), [void])
        self._device.sync()
        self._claim(region)
        self._end = 0

    def _next_region(self, least: int, wanted: int) -> Region:
        """Of so many cells."""
        cells = self.label.cells
        unread = {cell for some in self.unread.values() for cell in some}
        for avoided in self.spared, self.spared[:1]:
            first = self._last.stop
            for _ in range(cells):
                first = first if first + least <= cells else 0
                region = Region(self._last.number + 1, first, min(first + wanted, cells))
                self._next = region
                spared = [
                    at
                    for at in range(first, region.stop)
                    if at in unread
                    or self._regions.get(at) in self.unheard
                    or any(self._regions.get(at) in each for each in avoided)
                ]
                if (stop := min(spared, default=region.stop)) >= first + least:
                    self._next = region._replace(stop=stop)
                    return self._next
                first = stop + 1
        self._next = self._last
        raise OSError(errno.ENOSPC, "retained blocks lie in all its regions")

    def _claim(self, region: Region) -> None:
        for cell in range(region.first, region.stop):
            if (old := self._regions.get(cell)) and old != region:
                for each in range(old.first, old.stop):
                    del self._regions[each]
                for known in (self._committed, self._summaries, self._doubted):
                    known.pop(old, None)
                self.unread.pop(old.first, None)
                self._tell(Change(old, None))
            self._regions[cell] = region

    def _write(self, at: int, buffers: Sequence[memoryview]) -> None:
        self._device.write(at, buffers)
        self.written_bytes += sum(map(len, buffers))


def _check_size(entry: Entry, buffers: Sequence[memoryview]) -> None:
    if (size := sum(map(len, buffers))) != entry.size:
        raise ValueError(f"the block has {entry.size} bytes, and its buffers have {size}")


def _interleaved(
    blocks: Sequence[tuple[Entry, Sequence[memoryview]]],
) -> tuple[list[memoryview], list[memoryview]]:
    """All the buffers of blocks that lie in a row, and those of them that are for the trailers."""
    sizes = [entry.footprint - entry.size for entry, _ in blocks]
    room, at, buffers, trailers = _aligned(sum(sizes)), 0, list[memoryview](), []
    for (_, data), size in zip(blocks, sizes, strict=True):
        trailers.append(trailer := room[at : (at := at + size)])
        buffers += *data, trailer
    return buffers, trailers


def _aligned(size: int) -> memoryview:
    return memoryview(mmap(-1, size, MAP_PRIVATE))


def _read(device: Device, at: int, size: int) -> bytes:
    device.read(at, [buffer := _aligned(size)])
    return bytes(buffer)
