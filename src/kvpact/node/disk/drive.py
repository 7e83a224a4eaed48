"""One drive's blocks, as a ring of regions. Every call may block, so a `Worker` makes them.

Why a power cut is safe:
- A header is written only once the blocks and the summary that it counts are synced.
- A region only grows, so a write never changes a byte that its header counts.
- Cells are reused only once their headers are void, and that is synced.
Whatever else happens to the bytes, a read checks them against the entry that it was asked for.
"""

import logging
import secrets
from collections.abc import Callable, Sequence
from contextlib import suppress
from mmap import MAP_PRIVATE, mmap
from typing import Protocol

from kvpact.node.disk import layout
from kvpact.node.disk.layout import (
    ENTRY,
    PAGE_BYTES,
    SECTOR_BYTES,
    Change,
    Entry,
    Label,
    Region,
    Trailer,
    round_up,
)

# A region has room for so many blocks like its first, so little is left over at its end,
REGION_BLOCKS = 16
MOST_REGION_SHARE = 1 / 8  # unless that is more than this share of the drive

log = logging.getLogger(__name__)


class Device(Protocol):
    """As `DriveFile`. Buffers are views of single bytes, and are moved whole."""

    name: str

    def size(self) -> int: ...
    def resize(self, size: int) -> None: ...
    def read(self, at: int, buffers: Sequence[memoryview]) -> None: ...
    def write(self, at: int, buffers: Sequence[memoryview]) -> None: ...
    def sync(self) -> None: ...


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
    """For one thread at a time. `tell` gets each change, beginning with all that the drive has."""

    def __init__(
        self, device: Device, node_id: bytes, capacity_bytes: int, tell: Callable[[Change], None]
    ) -> None:
        self.written_bytes = 0  # by this process, with all overheads
        self._device, self._tell = device, tell
        self._regions: dict[int, Region] = {}  # by each of their cells
        self._last = Region(0, 0, 0)  # the newest
        self._end: int | None = None  # of its blocks; None if it takes no more
        self._summary = b""  # of those that are committed
        self._pending: list[bytes] = []  # the entries of the others
        self.label = self._take_over(
            layout.new_label(node_id, secrets.randbits(64), capacity_bytes)
        )
        self._scan()

    def append(self, entry: Entry, trailer: Trailer, data: Sequence[memoryview]) -> bool:
        """False if the block is too large for this drive. It counts from the next `commit` on, and
        `data` is free at once."""
        _check_size(entry, data)
        if self._cells_for(entry.footprint) > self.label.cells:
            return False
        if (start := self._room_for(entry)) is None:
            self.commit()
            self._begin(entry.footprint)
            start = 0
        entry = entry._replace(sector=start // SECTOR_BYTES)
        packed = _aligned(entry.footprint - entry.size)
        packed[:] = layout.pack_trailer(self.label, entry, trailer, data)
        self._end = entry.end  # first, so that a bad sector is not tried again
        self._write(self.label.cell_at(self._last.first) + start, [*data, packed])
        self._pending.append(ENTRY.pack(*entry))
        return True

    def commit(self) -> None:
        """Makes the appended blocks outlast a power cut, and then tells of them."""
        if not self._pending:
            return
        region, new = self._last, b"".join(reversed(self._pending))
        # A failed sync forgets its writes, and the next one succeeds. So a failure ends the region.
        end, self._end, self._pending = self._end, None, []
        summary = new + self._summary
        pages = summary.rjust(round_up(len(summary), PAGE_BYTES), b"\0")
        changed = memoryview(pages)[: len(pages) - len(self._summary) // PAGE_BYTES * PAGE_BYTES]
        self._write(self.label.cell_at(region.stop) - len(pages), [changed])
        self._device.sync()
        header = layout.pack_header(self.label, region, summary)
        self._write(self.label.header_at(region.first), [memoryview(header)])
        self._device.sync()
        self._end, self._summary = end, summary
        self._tell(Change(region, new))

    def read(self, region: Region, entry: Entry, into: Sequence[memoryview]) -> Trailer | None:
        """All of the block's slices, in one read. None if it has gone or is damaged, and then
        `into` may hold anything."""
        _check_size(entry, into)
        if self._regions.get(region.first) != region:
            return None
        packed = _aligned(entry.footprint - entry.size)
        at = self.label.cell_at(region.first) + entry.sector * SECTOR_BYTES
        self._device.read(at, [*into, packed])
        return layout.parse_trailer(self.label, entry, bytes(packed), into)

    def _take_over(self, label: Label) -> Label:
        device, found = self._device, read_label(self._device)
        if found and found.node_id != label.node_id:
            raise ValueError(
                f"{device.name} belongs to node {found.node_id.hex()}, and this is node "
                f"{label.node_id.hex()}; give it to that node, or remove it"
            )
        if found and found.capacity_bytes == label.capacity_bytes:
            label = found
        elif device.size():
            log.warning("starting empty in %s: it is damaged, or had another capacity", device.name)
        try:
            if device.size() != label.capacity_bytes:
                device.resize(label.capacity_bytes)
            for at in (0, label.capacity_bytes - PAGE_BYTES):
                self._write(at, [memoryview(layout.pack_label(label))])
                device.sync()  # also of all that a killed process has left in the cache
        except OSError:
            if label is not found:  # or it can still give its blocks, though it takes no more
                raise
        return label

    def _scan(self) -> None:
        label, headers = self.label, []
        for cell in range(label.cells):
            with suppress(OSError):
                page = _read(self._device, label.header_at(cell), PAGE_BYTES)
                if header := layout.parse_header(label, cell, page):
                    headers.append(header)
        for region, length, check in sorted(headers):
            self._claim(region)
            self._last, self._end = region, None
            with suppress(OSError):
                self._summary = _read(self._device, label.cell_at(region.stop) - length, length)
                self._end = layout.parse_summary(label, region, self._summary, check)
            if self._end is None:
                log.warning("region %d of %s is damaged", region.number, self._device.name)
            else:
                self._tell(Change(region, self._summary))

    def _room_for(self, entry: Entry) -> int | None:
        """Where it would begin in the newest region."""
        if self._end is None:
            return None
        start = round_up(self._end, entry.grain_bytes)
        summary_bytes = len(self._summary) + (len(self._pending) + 1) * ENTRY.size
        needed = start + entry.footprint + round_up(summary_bytes, PAGE_BYTES)
        room = (self._last.stop - self._last.first) * self.label.cell_bytes
        return start if needed <= room else None

    def _cells_for(self, block_bytes: int) -> int:
        return -(-(block_bytes + PAGE_BYTES) // self.label.cell_bytes)

    def _begin(self, block_bytes: int) -> None:
        cells, least = self.label.cells, self._cells_for(block_bytes)
        wanted = min(self._cells_for(REGION_BLOCKS * block_bytes), int(cells * MOST_REGION_SHARE))
        first = self._last.stop if self._last.stop + least <= cells else 0
        region = Region(self._last.number + 1, first, min(first + max(least, wanted), cells))
        # If these cells fail, the next region begins after them.
        self._last, self._end, self._summary = region, None, b""
        void = memoryview(bytes((region.stop - first) * PAGE_BYTES))
        self._write(self.label.header_at(first), [void])
        self._device.sync()
        self._claim(region)
        self._end = 0

    def _claim(self, region: Region) -> None:
        for cell in range(region.first, region.stop):
            if old := self._regions.get(cell):
                for each in range(old.first, old.stop):
                    del self._regions[each]
                self._tell(Change(old, None))
            self._regions[cell] = region

    def _write(self, at: int, buffers: Sequence[memoryview]) -> None:
        self._device.write(at, buffers)
        self.written_bytes += sum(map(len, buffers))


def _check_size(entry: Entry, buffers: Sequence[memoryview]) -> None:
    if (size := sum(map(len, buffers))) != entry.size:
        raise ValueError(f"the block has {entry.size} bytes, and its buffers have {size}")


def _aligned(size: int) -> memoryview:
    return memoryview(mmap(-1, size, MAP_PRIVATE))


def _read(device: Device, at: int, size: int) -> bytes:
    buffer = bytearray(size)
    device.read(at, [memoryview(buffer)])
    return bytes(buffer)
