"""`--data-dir`: a node's id, its blocks and its logs, which outlive its process.

A node is its directory, at whatever address and on whatever machine. Blocks never change, so the
files need no proof of being current: a copy or a backup has right blocks, only fewer.

The blocks and the ledger are mapped, and synced only when the node stops. They outlast a kill and a
clean reboot. After a power cut the ledger seldom matches its digest, and the node then starts
without blocks. `unsynced.py` has what it does otherwise.

    kvpact.json       the `Header`
    kvpact.blocks     the arena
    kvpact.ledger     as ledger.py describes
    kvpact.digest     the ledger digest twice, as u64. The two differ only during a change
    kvpact.log        as saved_logs.py describes
    kvpact.note-NAME  what other parts of the node keep

All files have mode 0600.
"""

import errno
import logging
import os
import re
import time
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from math import inf
from mmap import MAP_PRIVATE, mmap
from pathlib import Path
from resource import RLIMIT_AS, RLIMIT_FSIZE, getrlimit
from typing import Annotated

import msgspec
import psutil

from kvpact.keys.identity import ID_BYTES
from kvpact.linux import boot_id, is_in_memory, write_in_place
from kvpact.memory import HUGE_PAGE_BYTES, Region, available_bytes
from kvpact.node.index.staging import Abstentions
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.node.memory.segment import Saved
from kvpact.node.volume.folder import Folder
from kvpact.node.volume.ledger import (
    CELL_BYTES,
    LEDGER_WORDS,
    Backing,
    Ledger,
    Unproven,
    first_cells,
    ledger_bytes,
)
from kvpact.node.volume.notes import CLOCK, GUESS
from kvpact.node.volume.resizing import resize
from kvpact.node.volume.saved_logs import ROOM_BYTES, LogFile, SavedLogs, spare_path
from kvpact.node.volume.timer import timer_by
from kvpact.node.volume.unsynced import ANCHOR, USE, drop_unsound
from kvpact.node.volume.volume import NO_ID, earlier_guess, only_id
from kvpact.node.volume.write_through import STEP_BYTES, write_through
from kvpact.protocol.version import ENDS_LEVEL, LEVEL, NAMES_LEVEL, OLDEST_LEVEL, TERMS_LEVEL
from kvpact.sizes import format_size
from kvpact.timing import DRIVE_REST_S

# By the level in force. The number keeps earlier releases out, even where no file differs.
FORMATS = {OLDEST_LEVEL: 7, TERMS_LEVEL: 8, NAMES_LEVEL: 9, ENDS_LEVEL: 10, LEVEL: 11}
FORMAT_VERSION = FORMATS[LEVEL]
HEADER, BLOCKS, LEDGER, DIGEST, LOG = FILES = (
    "kvpact.json",
    "kvpact.blocks",
    "kvpact.ledger",
    "kvpact.digest",
    "kvpact.log",
)
READ_TRIES = 4
MAX_HEADER_BYTES = 4096
MAX_ABSTENTIONS = 1 << 14
WORKING_BYTES = 16 << 20  # the least that a node needs beside its arena and its program
UNREADABLE = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

log = logging.getLogger(__name__)


class Versioned(msgspec.Struct):
    kvpact_data_version: int


class Header(Versioned):
    id: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}\Z")]
    capacity_bytes: int
    earlier_address: str = ""  # by which the map knew the node, if that was before nodes had ids

    def save(self, folder: Folder) -> None:
        folder.replace(HEADER, msgspec.json.encode(self) + b"\n")


def renumber(folder: Folder, version: int) -> None:
    """In place and within one sector, so this cannot be torn and works on a full disk. A second
    digit takes the room of the final newline, so the file's size stays too."""
    text = folder.read(HEADER, MAX_HEADER_BYTES)
    if found := re.search(rb'"kvpact_data_version"\s*:\s*(\d+)', text):
        new = text[: found.start(1)] + b"%d" % version + text[found.end() :].rstrip()
        with folder.open(HEADER) as file:
            os.pwrite(file.fileno(), new.ljust(len(text), b"\n"), 0)
            os.fsync(file.fileno())


def _file_sizes(capacity_bytes: int) -> dict[str, int]:
    return {BLOCKS: capacity_bytes, LEDGER: ledger_bytes(capacity_bytes), DIGEST: 8 * LEDGER_WORDS}


def _drafts(capacity_bytes: int | str) -> tuple[str, str]:
    """Of the ledger and its digest."""
    return f"{LEDGER}.for-{capacity_bytes}", f"{DIGEST}.for-{capacity_bytes}"


@contextmanager
def new_ledger(folder: Folder, capacity_bytes: int, name: str, digest: str) -> Iterator[Ledger]:
    """An empty one, which is then saved in the files with these names."""
    size, words = ledger_bytes(capacity_bytes), memoryview(bytearray(8 * LEDGER_WORDS))
    memory = memoryview(mmap(-1, size, MAP_PRIVATE | 0x4000))  # NORESERVE
    yield (ledger := Ledger(memory, words.cast("Q")))
    # `DataDirectory` says why a ledger has memory up to the end of a huge page.
    used = memory[: ledger.used_bytes + -ledger.used_bytes % HUGE_PAGE_BYTES]
    for each, data, file_bytes in [(digest, words, len(words)), (name, used, size)]:
        folder.remove(each)
        with folder.open(each, os.O_CREAT) as file:
            write_in_place(file.fileno())
            file.write(data)
            file.truncate(file_bytes)
            os.fsync(file.fileno())


class DataDirectory(ExitStack):
    """Locks the directory, and resumes from it or starts it afresh."""

    id: bytes
    saved_id: bytes  # NO_ID while that is a guess
    level: int
    earlier_address: str
    region: Region
    ledger: Ledger
    saved: Saved
    checked_bytes = 0  # by all calls of `sync_blocks`
    logs: dict[bytes, list[bytes]]
    _digest: memoryview
    _dated_digest = b""

    def __init__(
        self,
        path: Path,
        capacity_bytes: int,
        disk_ids: Mapping[str, bytes] = {},
        watch: Callable[[Region], None] = lambda _: None,
        first_level: int = LEVEL,
        new_id: bytes = b"",
        is_guess: bool = False,
    ) -> None:
        """`disk_ids` are those on the node's disks, by folder. It takes theirs, or must have it.
        `watch` gets each mapping before anything is written to it.
        `first_level` is that of a new directory.
        `new_id` is for when no folder has one. It is not saved if it `is_guess`."""
        super().__init__()
        self.path, self.level = path, first_level
        self._watch = watch
        self._capacity_bytes = capacity_bytes
        self._sizes = _file_sizes(capacity_bytes)
        self._folder = Folder(path)
        self.callback(self._folder.close)
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            self._load(disk_ids, new_id or os.urandom(ID_BYTES), is_guess)
            on_failure.pop_all()

    @property
    def abstentions(self) -> Abstentions:
        with suppress(*UNREADABLE):
            return msgspec.json.decode(self.read_note("abstentions"), type=Abstentions)
        return []

    def save_abstentions(self, abstentions: Abstentions) -> None:
        """If that fails, a restart leaves their writes in doubt."""
        with suppress(OSError):
            self.write_note("abstentions", msgspec.json.encode(abstentions[-MAX_ABSTENTIONS:]))

    def append_log(self, store_id: bytes, entries: Iterable[bytes]) -> None:
        """Synced. Raises OSError."""
        self.saved_logs.append_log(store_id, entries)

    def mark_level(self, level: int) -> None:
        """Synced. Raises OSError."""
        if level > self.level:
            renumber(self._folder, FORMATS[level])
            self.level = level

    def save_id(self) -> None:
        """A drive has shown that it is no mere guess."""
        with suppress(OSError):
            if self.saved_id == NO_ID and (header := self._read_header()):
                header.id = self.id.hex()
                header.save(self._folder)
                self.saved_id = self.id

    def sync_blocks(self) -> None:
        """Raises OSError. It may take long, and any thread may call it."""
        for count in write_through(self.region):
            self.checked_bytes += count
        self._folder.check_reachable(BLOCKS, self.region.fd)

    def sync_for_good(self) -> None:
        """Once no listed block will change. It spares the next boot a check of them all."""
        with suppress(OSError):
            for name in self._sizes:
                with self._folder.open(name) as file:
                    os.fsync(file.fileno())
            self._folder.remove(f"kvpact.note-{USE}")

    def date_files(self) -> None:
        """If they have changed. Backups go by their times, which writes to a mapping leave."""
        if (digest := bytes(self._digest)) != self._dated_digest:
            with suppress(OSError):
                for name in self._sizes:
                    os.utime(self._folder.held / name)
                self._dated_digest = digest

    def read_note(self, name: str) -> bytes:
        return self._folder.read(f"kvpact.note-{name}")

    def write_note(self, name: str, data: bytes) -> None:
        """Whole or not at all, and synced. Raises OSError. Threads may write different notes."""
        self._folder.replace(f"kvpact.note-{name}", data)

    def _load(self, disk_ids: Mapping[str, bytes], new_id: bytes, is_guess: bool) -> None:
        folder = self._folder
        folder.check_names(FILES)
        header, log_file = self._read_header(), LogFile(folder.held / LOG)
        own_id = bytes.fromhex(header.id) if header else NO_ID
        own = {} if own_id == NO_ID else {f"--data-dir {self.path}": own_id}
        known_id = only_id({**own, **disk_ids})
        self.id = known_id or earlier_guess(self.read_note(GUESS)) or new_id
        self.saved_id = node_id = NO_ID if is_guess and not known_id else self.id
        if header and own_id != node_id:
            header.id = node_id.hex()
            with suppress(OSError):  # the drives have it
                header.save(folder)
        try:
            if header is None:
                is_new = not any(map(folder.status, FILES))
                raise Unproven("the directory is new" if is_new else f"{HEADER} is damaged")
            self.saved = self._resume(header, log_file)
            log.info("resuming with %d blocks from %s", self.saved.blocks, self.path)
        except Unproven as why:
            header = header or Header(FORMATS[self.level], node_id.hex(), 0)
            self._start_afresh(header, log_file)
            self.saved = Saved(array("I"), 0, inf)
            log.warning("starting empty in %s: %s", self.path, why)
        self._note_use()
        self.earlier_address = header.earlier_address
        self.level = min(n for n in FORMATS if FORMATS[n] == header.kvpact_data_version)
        self.saved_logs = SavedLogs(log_file, spare_path(self.id.hex()))
        self.logs = self.saved_logs.logs
        self.region = self._map(BLOCKS)
        self.callback(self.region.close)

    def _read_header(self) -> Header | None:
        text = self._folder.read(HEADER, MAX_HEADER_BYTES)
        try:
            version = msgspec.json.decode(text, type=Versioned).kvpact_data_version
            if version in FORMATS.values():
                return msgspec.json.decode(text, type=Header)
        except UNREADABLE:
            if text and not any(map(self._folder.status, FILES[1:])):
                raise ValueError(
                    f"{self.path / HEADER} is not a store node's; choose another --data-dir"
                ) from None
            return None
        raise ValueError(
            f"{self.path} has data format version {version}, and this kvpact reads 1 to "
            f"{FORMAT_VERSION}; run the kvpact that wrote it, or remove its kvpact.* files"
        )

    def _resume(self, header: Header, log_file: LogFile) -> Saved:
        self._finish_resizing(header.capacity_bytes)
        if header.capacity_bytes != self._capacity_bytes:
            self._resize(header)
        self._check_sizes(self._sizes)
        if not log_file.is_whole:  # it may have revoked some of the blocks
            raise Unproven(f"{LOG} is missing or damaged")
        # A copy that was made of hard links is another directory, with these very files.
        self._folder.lock(self.enter_context(self._folder.open(LEDGER)).fileno())
        self._allocate()  # a tool may have punched holes since
        self._check_readable(LEDGER)
        self._check_readable(DIGEST)
        last_use = self._last_use()
        with self._folder.open(BLOCKS) as blocks:
            is_on_disk = not is_in_memory(blocks.fileno())
            if last_use not in (b"", self._this_use()):
                log.info("checking the blocks in %s, which was not closed cleanly", self.path)
                if lost := drop_unsound(self._map_ledger(), blocks.fileno(), self._capacity_bytes):
                    log.warning("dropping %d blocks that fail the check", lost)
        self.ledger = self._map_ledger()
        return self.ledger.load()._replace(may_be_stale=is_on_disk and not last_use)

    def _this_use(self) -> bytes:
        """No copy can set the time at which a file's status changed, even over that very file."""
        anchor = self._folder.status(f"kvpact.note-{ANCHOR}")
        return f"{boot_id()} {anchor and (anchor.st_ino, anchor.st_ctime_ns)}".encode()

    def _last_use(self) -> bytes:
        with suppress(OSError):
            return self.read_note(USE)
        return b"unreadable"

    def _note_use(self) -> None:
        """Before anything is written to the blocks."""
        with suppress(OSError):  # a full disk must not keep the node from serving
            if self._last_use() != self._this_use():
                self.write_note(ANCHOR, b"")
                self.write_note(USE, self._this_use())

    def _check_sizes(self, sizes: dict[str, int]) -> None:
        for name, size in sizes.items():
            status = self._folder.status(name)
            if status is None or status.st_size != size:
                raise Unproven(f"{name} is missing or resized")

    def _resize(self, header: Header) -> None:
        """The old files count until the header is saved, and the drafts from then on."""
        folder, old_bytes, new_bytes = self._folder, header.capacity_bytes, self._capacity_bytes
        self._check_room()
        self._check_sizes(_file_sizes(old_bytes))
        self._check_readable(LEDGER)
        self._check_readable(DIGEST)
        log.info("changing the capacity of %s from %s", self.path, format_size(old_bytes))
        with ExitStack() as stack:
            files = [stack.enter_context(folder.open(name)) for name in (BLOCKS, LEDGER, DIGEST)]
            folder.lock(files[1].fileno())
            blocks, cells, words = (memoryview(mmap(file.fileno(), 0)) for file in files)
            (old := Ledger(cells, words.cast("Q"))).load()
            needed, disk = old.used_bytes + 2 * HUGE_PAGE_BYTES, os.statvfs(self.path)
            if disk.f_blocks and disk.f_bavail * disk.f_frsize < needed:
                raise OSError(
                    errno.ENOSPC,
                    f"changing the capacity of {self.path} needs {format_size(needed)} of free "
                    f"space; make room, or remove {LEDGER} to drop all blocks",
                )
            with new_ledger(folder, new_bytes, *_drafts(new_bytes)) as new:
                resize(blocks, old, new, new_bytes, self._timer_s())
            header.capacity_bytes = self._capacity_bytes
            header.save(folder)
            self._finish_resizing(new_bytes)
        self.use_huge_pages(old_bytes + -old_bytes % HUGE_PAGE_BYTES)

    def _timer_s(self) -> float:
        """As far as the node's timer is known to have come."""
        with suppress(OSError):
            return timer_by(self.read_note(CLOCK))
        return time.time()

    def _finish_resizing(self, capacity_bytes: int) -> None:
        """To the header's capacity, if that has been begun."""
        folder, (ledger, digest) = self._folder, _drafts(capacity_bytes)
        if folder.status(digest) and folder.status(BLOCKS):
            with folder.open(BLOCKS) as file:
                file.truncate(capacity_bytes)
                rest = capacity_bytes % GRAIN_BYTES  # is no part of the arena, so no wipe covers it
                os.pwrite(file.fileno(), bytes(rest), capacity_bytes - rest)
                os.fdatasync(file.fileno())
            if folder.status(ledger):
                folder.rename(ledger, LEDGER)
            folder.rename(digest, DIGEST)
        self._remove_drafts()

    def _remove_drafts(self) -> None:
        for pattern in _drafts("*"):
            self._folder.remove(*[path.name for path in self._folder.held.glob(pattern)])

    def _check_readable(self, name: str) -> None:
        """Through a mapping, an error would kill the node. One that passes must cost nothing."""
        with self._folder.open(name) as file:
            at, fd, tries = 0, file.fileno(), READ_TRIES
            while not is_in_memory(fd):
                try:
                    at = os.lseek(fd, at, os.SEEK_DATA)
                    at += len(
                        os.pread(fd, min(STEP_BYTES, os.lseek(fd, at, os.SEEK_HOLE) - at), at)
                    )
                except OSError as error:
                    if error.errno == errno.ENXIO:  # the end
                        return
                    if not (tries := tries - 1):
                        raise Unproven(f"{name} cannot be read: {error.strerror}") from None
                    time.sleep(DRIVE_REST_S / READ_TRIES)

    def _start_afresh(self, header: Header, log_file: LogFile) -> None:
        folder = self._folder
        self._check_room()
        try:
            self._remove_drafts()
            folder.remove(*self._sizes)  # new files, since a hard-linked copy may share the old
            header.capacity_bytes = self._capacity_bytes
            log_file.rewrite()
            header.save(folder)
            for name in self._sizes:  # or a full disk would kill the node at its next write
                with folder.open(name, os.O_CREAT) as file:
                    write_in_place(file.fileno())
            self.use_huge_pages()
            self._allocate()
        except OSError as error:
            folder.remove(*self._sizes)
            message = f"cannot make the files in {self.path}: {error.strerror}"
            raise OSError(error.errno, message) from None
        folder.lock(self.enter_context(folder.open(LEDGER)).fileno())
        self.ledger = self._map_ledger()

    def _check_room(self) -> None:
        """Before anything is removed, so that a mistyped capacity loses nothing."""
        statuses = [self._folder.status(name) for name in self._sizes]
        held = sum(status.st_blocks * 512 for status in statuses if status)
        needed = sum(self._first_sizes().values()) + ROOM_BYTES + MAX_HEADER_BYTES
        disk = os.statvfs(self.path)
        free = disk.f_bavail * disk.f_frsize + held
        if disk.f_blocks and needed > free:
            raise OSError(
                errno.ENOSPC,
                f"{self.path} needs {format_size(needed)} of space, and its file system has "
                f"{format_size(free)} free; lower --capacity or make room",
            )
        needed += WORKING_BYTES
        if needed > (available := available_bytes() + held):
            raise OSError(
                errno.ENOMEM,
                f"{self.path} needs {format_size(needed)} of memory, and "
                f"{format_size(available)} are available; lower --capacity",
            )
        largest = max(self._sizes.values())
        address_space = psutil.Process().memory_info().vms + needed
        address_space += self._sizes[LEDGER] - self._first_sizes()[LEDGER]
        for limit, flag, size in [(RLIMIT_AS, "v", address_space), (RLIMIT_FSIZE, "f", largest)]:
            if 0 <= getrlimit(limit)[0] < size:
                raise OSError(
                    errno.ENOMEM,
                    f"{self.path} needs a `ulimit -{flag}` of {format_size(size)}; "
                    "raise it, or lower --capacity",
                )

    def _map(self, name: str) -> Region:
        self._watch(region := Region(self._folder.descriptor(name)))
        return region

    def _map_ledger(self) -> Ledger:
        cells, words = self._map(LEDGER), self._map(DIGEST)
        backing = Backing(self._first_safe_cells(), self._grow_ledger)
        self._digest = words.view.cast("Q")
        ledger = Ledger(cells.view, self._digest, backing)
        cells.close()
        words.close()
        return ledger

    def _first_safe_cells(self) -> int:
        """A disk's pages are cached in pieces as large as a huge page, and a write needs space for
        all of its piece. If the disk is full, one that reaches into a hole would kill the node."""
        first_bytes, marks = self._first_sizes()[LEDGER], self._sizes[LEDGER] // (1 + CELL_BYTES)
        with self._folder.open(LEDGER) as file:
            if not is_in_memory(file.fileno()) and first_bytes < self._sizes[LEDGER]:
                first_bytes -= first_bytes % HUGE_PAGE_BYTES
        return (first_bytes - marks) // CELL_BYTES

    def _grow_ledger(self, end_bytes: int, more_bytes: int) -> bool:
        start = end_bytes - more_bytes
        end_bytes = min(end_bytes + -end_bytes % HUGE_PAGE_BYTES, self._sizes[LEDGER])
        with suppress(OSError), self._folder.open(LEDGER) as file:
            if available_bytes() > end_bytes - start + WORKING_BYTES:
                os.posix_fallocate(file.fileno(), start, end_bytes - start)
                return True
        return False

    def _first_sizes(self) -> dict[str, int]:
        """How much of each file has memory from the start."""
        cells = self._sizes[LEDGER] // (1 + CELL_BYTES)
        first_bytes = cells + min(cells, first_cells(self._capacity_bytes)) * CELL_BYTES
        return self._sizes | {LEDGER: first_bytes}

    def _allocate(self) -> None:
        for name, size in self._first_sizes().items():
            with self._folder.open(name) as file:
                # Allocating visits every page, even of a file that lacks none: 1 s for 24 GiB.
                status = os.fstat(file.fileno())
                if min(status.st_size, status.st_blocks * 512) < size:
                    os.posix_fallocate(file.fileno(), 0, size)
                if status.st_size < self._sizes[name]:
                    file.truncate(self._sizes[name])

    def use_huge_pages(self, kept_bytes: int = 0) -> None:
        """For new blocks on a tmpfs. With small pages, a node takes 0.1 s a GiB just to exit."""
        with self._folder.open(BLOCKS, os.O_CREAT) as file:
            file.truncate(self._capacity_bytes)
            # Written through the file, a page that does not fit is an error and not a signal.
            for offset in range(kept_bytes, self._capacity_bytes, HUGE_PAGE_BYTES):
                os.pwrite(file.fileno(), b"\0", offset)
        region = Region(self._folder.descriptor(BLOCKS))
        region.use_huge_pages(kept_bytes)
        region.close()
