"""`--data-dir`: the files that let a node's blocks outlive its process.

The blocks and the ledger are mapped and never synced, so they survive a kill and not a reboot. A
node resumes only if the header, the witness and the ledger together show that these very files
are the last that served this address, unchanged since.

    kvpact.json       the `Header`
    kvpact.blocks     the arena
    kvpact.ledger     as ledger.py describes
    kvpact.retired    16-byte generation ids, padded with zeros to 1 MiB; synced at each change
    kvpact.checks     the CRC-32 of each of those, as u32, padded to 256 KiB; for a start without
                      the ledger digest
    kvpact.terms      JSON, then spaces: a `SavedTerm` by address
    kvpact.moved      only while the ledger of an earlier format is enlarged: its new beginning

The witness, /dev/shm/kvpact-witness-SEAT, is a 16-byte token and then, as u64: the ledger digest
twice, the time of displacement, a count of writes, and its network's number. The two digests differ
only during a change. The token is a digest of the header's file, digested again with the inode
number and birth time of the witness and of the tally, /dev/shm/kvpact-tally-SEAT@COUNT[-REMARK].
/dev/shm/kvpact-retired-SEAT repeats the retired ids. SEAT is PORT-IP, or as seats.py describes. All
files have mode 0600.
"""

import errno
import fcntl
import logging
import os
import socket
import stat
import time
from array import array
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from math import inf
from pathlib import Path
from resource import RLIMIT_AS, RLIMIT_FSIZE, getrlimit
from typing import BinaryIO

import msgspec
import psutil

from kvpact.identity import ID_BYTES, digest
from kvpact.linux import is_in_memory, write_in_place
from kvpact.memory import HUGE_PAGE_BYTES, Region, available_bytes
from kvpact.sizes import format_size
from kvpact.store import small_ledgers
from kvpact.store.index import MAX_RETIRED, Index
from kvpact.store.ledger import (
    CELL_BYTES,
    Backing,
    Ledger,
    Unproven,
    digest_retired,
    first_cells,
    ledger_bytes,
)
from kvpact.store.own_addresses import first_stamps, stamped_before
from kvpact.store.retired import (
    CHECK_BYTES,
    CHECKS_BYTES,
    RETIRED_BYTES,
    RetiredCopy,
    checks_of,
    parse_retired,
    undamaged,
)
from kvpact.store.rivals import note_rivals
from kvpact.store.seats import Seat
from kvpact.store.segment import Saved
from kvpact.store.terms import SavedTerm
from kvpact.store.witness import (
    TOKEN_BYTES,
    Witness,
    check_witness_room,
    revoke_witnesses,
    take_seat,
    upgrade_mark,
)
from kvpact.wire.address import join_address

# Version 4 has no seat, another witness, and a smaller ledger. Version 3 also has no records in
# doubt. Version 2 also lacks two more fields of the header, and its readers would serve plain keys
# under names that have ended. Version 1 also has other records, which the ledger still reads.
FORMAT_VERSION = 5
HEADER, BLOCKS, LEDGER, RETIRED = FILES = (
    "kvpact.json",
    "kvpact.blocks",
    "kvpact.ledger",
    "kvpact.retired",
)
TERMS = "kvpact.terms"  # directories of earlier releases may lack it
CHECKS = "kvpact.checks"  # likewise
MOVED = "kvpact.moved"
MAX_HEADER_BYTES = 4096
TERMS_BYTES = 8192
RENAME_NS = 20_000_000  # between the times that one rename sets; two of the kernel's longest ticks
WORKING_BYTES = 16 << 20  # the least that a node needs beside its arena and its program
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")

log = logging.getLogger(__name__)


class _Versioned(msgspec.Struct):
    kvpact_data_version: int


class Header(_Versioned):
    capacity_bytes: int
    address: str
    boot_id: str
    inodes: list[int]  # the device, the directory, the blocks and the ledger
    nonce: str  # 16 random bytes, in hex
    first_stamps: list[int] = []  # see own_addresses.py
    fixed_address: bool = False  # the flag, which changes the names of plain keys
    seat: int = 0  # see seats.py
    # So many of the retired ids, from the first, date from before it came to this address.
    foreign_retired: int | msgspec.UnsetType = msgspec.UNSET


class DataDirectory(ExitStack):
    """Locks the directory, and resumes from it or starts it afresh. `listener` is already bound,
    so no other node can serve the address meanwhile."""

    region: Region
    index: Index
    resumed: bool
    seat: Seat
    retired_copy: RetiredCopy
    server: bytes  # a random name for these blocks, which is new whenever the node starts empty
    first_stamps: list[int]
    foreign_retired: dict[bytes, None]  # as in `Header`; they may be another store's

    def __init__(
        self,
        path: Path,
        capacity_bytes: int,
        listener: socket.socket,
        fixed_address: bool = False,
        in_etcd: bool = False,
    ) -> None:
        """Its retired generations are a fixed list's. A node `in_etcd` neither obeys them nor adds
        to them, since its directory may have served another store, or may yet."""
        super().__init__()
        self._in_etcd = in_etcd
        self._path = path
        self._capacity_bytes = capacity_bytes
        self._listener = listener
        self._fixed_address = fixed_address
        self.first_stamps = first_stamps(listener)
        self.terms: dict[str, SavedTerm] = {}
        self._sizes = {BLOCKS: capacity_bytes, LEDGER: ledger_bytes(capacity_bytes)}
        self._fd = _lock(path)
        self.callback(os.close, self._fd)
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            try:
                self._load()
            except OSError as error:
                if error.filename:  # relative to the directory, so it says little alone
                    error.filename = str(path / error.filename)
                raise
            on_failure.pop_all()

    def save_terms(self, terms: dict[str, SavedTerm]) -> None:
        """Needs no new space, since the file is made with the others. A failure only lets the saved
        ones run out."""
        with suppress(OSError), open(self._open(TERMS, os.O_CREAT), "r+b") as file:
            file.write(msgspec.json.encode(terms).ljust(TERMS_BYTES))

    def _load(self) -> None:
        self._check_names()
        self._retired = parse_retired(self._read(RETIRED, RETIRED_BYTES))
        self.seat = take_seat(self._listener, self._read_last_header())
        self.callback(self.seat.close)
        self._witness = Witness(self._listener, self.seat)
        self.retired_copy = RetiredCopy(self._listener, seat=self.seat.number)
        try:
            ledger, saved = self._resume()
            self.resumed = True
            log.info("resuming with %d blocks from %s", saved.blocks, self._path)
        except Unproven as why:
            self.resumed, ledger = False, self._start_afresh()
            saved = Saved(array("I"), 0, inf, self._retired)
            log.warning("starting empty in %s: %s", self._path, why)
        self.save_terms(self.terms)
        self.retired_copy.add(self._retired[len(self.foreign_retired) :])
        if self.foreign_retired and not self._in_etcd:
            log.warning(
                "refusing %d generations that were retired while %s served another address; if "
                "that was another store, empty it",
                len(self.foreign_retired),
                self._path,
            )
        self._save_checks()
        self._retired_fd = self._open(RETIRED)
        self.callback(os.close, self._retired_fd)
        self.region = Region(self._open(BLOCKS))
        self.callback(self.region.close)
        self.index = Index(self._capacity_bytes, ledger)
        self.index.restore(saved._replace(retired=[]) if self._in_etcd else saved)

    def _read_last_header(self) -> int | None:
        """Returns its seat, if that is still its own."""
        self.foreign_retired = {}
        with suppress(Unproven):
            header = self._parse_header(self._read(HEADER, MAX_HEADER_BYTES))
            is_here = header.address == self._address()
            foreign = self._retired[: header.foreign_retired or 0] if is_here else self._retired
            self.foreign_retired = dict.fromkeys(foreign)
            if is_here and header.boot_id == BOOT_ID.read_text().strip():
                return header.seat
        return None

    def _resume(self) -> tuple[Ledger, Saved]:
        text = self._read(HEADER, MAX_HEADER_BYTES)
        header = self._parse_header(text)
        if header.boot_id != BOOT_ID.read_text().strip():
            raise Unproven("the machine has rebooted, or the directory is another machine's")
        if header.address != self._address():
            raise Unproven(f"its blocks were served at {header.address}")
        if header.capacity_bytes != self._capacity_bytes:
            raise Unproven(f"its capacity was {header.capacity_bytes} bytes")
        if header.kvpact_data_version < 3:
            made_s = os.lstat(HEADER, dir_fd=self._fd).st_mtime
            header.first_stamps = stamped_before(self.first_stamps, made_s)
            header.fixed_address = self._fixed_address
        if header.fixed_address != self._fixed_address:
            raise Unproven("--fixed-address was added or taken away")
        earlier_bytes = [ledger_bytes(self._capacity_bytes, version) for version in (3, 4)]
        if (status := self._status(LEDGER)) and status.st_size in earlier_bytes:
            self._sizes[LEDGER] = status.st_size
        for name, size in (self._sizes | {RETIRED: RETIRED_BYTES}).items():
            status = self._status(name)
            if status is None or status.st_size != size:
                raise Unproven(f"the directory was damaged: {name} is missing or resized")
        if header.inodes != self._inodes():
            raise Unproven("the directory or one of its files is a copy")
        if header.kvpact_data_version < FORMAT_VERSION:
            text = self._upgrade(header, text)
        self._witness.open(digest(text, size=TOKEN_BYTES))
        self._enlarge_ledger()
        self._allocate()  # a tool may have punched holes since
        ledger = self._map_ledger()
        saved = ledger.load(self._retired)
        revoke_witnesses(self._listener, self.seat, resumes=True)
        # One that has been displaced now stands in for its own stand-in.
        note_rivals(self._listener, self.seat, resumes=not self._witness.is_displaced)
        if self._witness.is_displaced:
            saved = saved._replace(displaced_s=time.clock_gettime(time.CLOCK_BOOTTIME))
            ledger.displace(saved.displaced_s)
            log.warning("forgetting plain keys: another container's node has served this address")
        self.server, self.first_stamps = bytes.fromhex(header.nonce), header.first_stamps
        with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            saved_terms = self._read(TERMS, TERMS_BYTES)
            self.terms = msgspec.json.decode(saved_terms, type=dict[str, SavedTerm])
        return ledger, saved

    def _upgrade(self, header: Header, text: bytes) -> bytes:
        """Returns the header's new text. A kill at any step loses nothing."""
        upgraded = upgrade_mark(digest(header.nonce))
        may_be_unsealed = self._header_is_untouched() and not upgraded.exists()
        words = self._witness.read_earlier_format(digest(text, size=TOKEN_BYTES), may_be_unsealed)
        header.kvpact_data_version = FORMAT_VERSION
        text = self._write_header(header, words)
        upgraded.touch(0o600)
        return text

    def _enlarge_ledger(self) -> None:
        """If there is no room for that, a later start tries again."""
        small_bytes, full_bytes = self._sizes[LEDGER], ledger_bytes(self._capacity_bytes)
        if small_bytes < full_bytes and not self._status(MOVED):
            try:
                with open(self._open(LEDGER), "rb") as small:
                    self._sizes[LEDGER] = full_bytes
                    self._check_room(more_bytes=small_ledgers.used_bytes(small))
                    with self._replacing(MOVED) as moved:
                        small_ledgers.lay_out(small, moved, full_bytes)
            except OSError as error:
                if not self._status(MOVED):
                    self._sizes[LEDGER] = small_bytes
                    return log.warning("keeping the smaller ledger of an earlier format: %s", error)
        if self._status(MOVED):
            self._sizes[LEDGER] = full_bytes
            with open(self._open(MOVED), "rb") as moved, open(self._open(LEDGER), "r+b") as ledger:
                small_ledgers.put_back(moved, ledger, full_bytes)
            os.unlink(MOVED, dir_fd=self._fd)

    def _header_is_untouched(self) -> bool:
        """A node renames it into place, which changes the directory too. A restore writes it."""
        changed_ns = os.lstat(HEADER, dir_fd=self._fd).st_ctime_ns
        return changed_ns <= os.fstat(self._fd).st_mtime_ns + RENAME_NS

    def _parse_header(self, text: bytes) -> Header:
        if self._is_new():
            raise Unproven("the directory is new")
        try:
            version = msgspec.json.decode(text, type=_Versioned).kvpact_data_version
            if 1 <= version <= FORMAT_VERSION:
                return msgspec.json.decode(text, type=Header)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            if text and not any(map(self._status, FILES[1:])):
                raise ValueError(
                    f"{self._path / HEADER} is not a store node's; choose another --data-dir"
                ) from None
            raise Unproven(f"the directory was damaged: {HEADER} cannot be read") from None
        raise ValueError(
            f"{self._path} has data format version {version}, and this kvpact reads up to "
            f"{FORMAT_VERSION}; run the kvpact that wrote it, or remove its kvpact.* files"
        )

    def _start_afresh(self) -> Ledger:
        self._sizes[LEDGER] = ledger_bytes(self._capacity_bytes)
        self._check_room()
        revoke_witnesses(self._listener, self.seat)
        note_rivals(self._listener, self.seat, resumes=False)
        if self._is_new():  # it begins another store, which owes nothing to the last one here
            self.retired_copy.clear()
        if len(checks := self._read(CHECKS, CHECKS_BYTES)) == CHECKS_BYTES:
            self._retired = undamaged(self._retired, checks)
        own = self.retired_copy.generations
        foreign = [
            name for name in self._retired if name in self.foreign_retired and name not in own
        ]
        self.foreign_retired = dict.fromkeys(foreign[: MAX_RETIRED - len(own)])
        self._retired = list(self.foreign_retired | own | dict.fromkeys(self._retired))[
            :MAX_RETIRED
        ]
        try:
            self._remove_data()  # new files, since a hard-linked copy may share the old ones
            with self._replacing(RETIRED) as retired:
                retired.write(b"".join(self._retired).ljust(RETIRED_BYTES, b"\0"))
            for name in self._sizes:  # or a full disk would kill the node at its next write
                with open(self._open(name, os.O_CREAT), "r+b") as file:
                    write_in_place(file.fileno())
            self.use_huge_pages()
            self._allocate()
            boot_id, self.server = BOOT_ID.read_text().strip(), os.urandom(ID_BYTES)
            header = Header(
                FORMAT_VERSION,
                self._capacity_bytes,
                self._address(),
                boot_id,
                self._inodes(),
                self.server.hex(),
                self.first_stamps,
                self._fixed_address,
                self.seat.number,
                len(self.foreign_retired) or msgspec.UNSET,
            )
            text = self._write_header(
                header, 2 * digest_retired(self._retired).to_bytes(8, "little")
            )
        except OSError as error:
            self._remove_data()
            message = f"cannot make the files in {self._path}: {error.strerror}"
            raise OSError(error.errno, message) from None
        self._witness.open(digest(text, size=TOKEN_BYTES))
        return self._map_ledger()

    def _write_header(self, header: Header, ledger_words: bytes) -> bytes:
        """And prepares its witness. Returns its text."""
        text = msgspec.json.encode(header) + b"\n"
        self._witness.prepare(digest(text, size=TOKEN_BYTES), ledger_words)
        with self._replacing(HEADER) as file:
            file.write(text)
        return text

    def _check_room(self, more_bytes: int = 0) -> None:
        """Before anything is removed, so that a mistyped capacity loses nothing."""
        statuses = [self._status(name) for name in self._sizes]
        held = sum(status.st_blocks * 512 for status in statuses if status)
        needed = sum(self._first_sizes().values()) + RETIRED_BYTES + CHECKS_BYTES
        needed += TERMS_BYTES + MAX_HEADER_BYTES + more_bytes
        disk = os.fstatvfs(self._fd)
        free = disk.f_bavail * disk.f_frsize + held
        if disk.f_blocks and needed > free:
            raise OSError(
                errno.ENOSPC,
                f"{self._path} needs {format_size(needed)} of space, and its file system has "
                f"{format_size(free)} free; lower --capacity or make room",
            )
        check_witness_room(self.seat)
        needed += WORKING_BYTES
        if needed > (available := available_bytes() + held):
            raise OSError(
                errno.ENOMEM,
                f"{self._path} needs {format_size(needed)} of memory, and "
                f"{format_size(available)} are available; lower --capacity",
            )
        largest = max(self._sizes.values())
        address_space = psutil.Process().memory_info().vms + needed
        address_space += self._sizes[LEDGER] - self._first_sizes()[LEDGER]
        for limit, flag, size in [(RLIMIT_AS, "v", address_space), (RLIMIT_FSIZE, "f", largest)]:
            if 0 <= getrlimit(limit)[0] < size:
                raise OSError(
                    errno.ENOMEM,
                    f"{self._path} needs a `ulimit -{flag}` of {format_size(size)}; "
                    "raise it, or lower --capacity",
                )

    def _save_checks(self) -> None:
        """In place, so it needs no new space. A file that is cut short counts as none."""
        with suppress(OSError), open(self._open(CHECKS, os.O_CREAT), "r+b") as file:
            file.write(checks_of(self._retired).ljust(CHECKS_BYTES, b"\0"))
            file.flush()
            os.fdatasync(file.fileno())

    def _append_retired(self, generation: bytes) -> None:
        with suppress(OSError), open(self._open(CHECKS), "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), checks_of([generation]), len(self._retired) * CHECK_BYTES)
            os.fdatasync(file.fileno())
        os.pwrite(self._retired_fd, generation, len(self._retired) * ID_BYTES)
        self._retired.append(generation)
        os.fdatasync(self._retired_fd)
        self.retired_copy.add([generation])

    def _is_new(self) -> bool:
        return not any(map(self._status, FILES))

    def _check_names(self) -> None:
        for name in (*FILES, TERMS, CHECKS, MOVED):
            status = self._status(name)
            if status and not (stat.S_ISREG(status.st_mode) and status.st_uid == os.geteuid()):
                raise ValueError(
                    f"{self._path / name} is not a plain file of this user's; "
                    "move it, or choose another --data-dir"
                )

    def _address(self) -> str:
        return join_address(*self._listener.getsockname()[:2])

    def _inodes(self) -> list[int]:
        folder = os.fstat(self._fd)
        files = [os.lstat(name, dir_fd=self._fd).st_ino for name in self._sizes]
        return [folder.st_dev, folder.st_ino, *files]

    def _map_ledger(self) -> Ledger:
        region, words = Region(self._open(LEDGER)), self._witness.ledger_words
        append_retired = None if self._in_etcd else self._append_retired
        backing = Backing(self._first_safe_cells(), self._grow_ledger)
        ledger = Ledger(region.view, words, append_retired, self._witness.count_write, backing)
        region.close()
        return ledger

    def _first_safe_cells(self) -> int:
        """A disk's pages are cached in pieces as large as a huge page, and a write needs space for
        all of its piece. If the disk is full, one that reaches into a hole would kill the node."""
        first_bytes, marks = self._first_sizes()[LEDGER], self._sizes[LEDGER] // (1 + CELL_BYTES)
        with open(self._open(LEDGER), "rb") as file:
            if not is_in_memory(file.fileno()) and first_bytes < self._sizes[LEDGER]:
                first_bytes -= first_bytes % HUGE_PAGE_BYTES
                is_sparse = os.fstat(file.fileno()).st_blocks * 512 < self._sizes[LEDGER]
                if is_sparse and (used_bytes := small_ledgers.used_bytes(file)) > first_bytes:
                    self._grow_ledger(used_bytes, 1)  # earlier releases filled part of a piece
        return (first_bytes - marks) // CELL_BYTES

    def _grow_ledger(self, end_bytes: int, more_bytes: int) -> bool:
        start = end_bytes - more_bytes
        end_bytes = min(end_bytes + -end_bytes % HUGE_PAGE_BYTES, self._sizes[LEDGER])
        with suppress(OSError), open(self._open(LEDGER), "r+b") as file:
            if available_bytes() > end_bytes - start + WORKING_BYTES:
                os.posix_fallocate(file.fileno(), start, end_bytes - start)
                return True
        return False

    def _first_sizes(self) -> dict[str, int]:
        """How much of each file has memory from the start."""
        cells = self._sizes[LEDGER] // (1 + CELL_BYTES)
        first_bytes = cells + min(cells, first_cells(self._capacity_bytes)) * CELL_BYTES
        return self._sizes | {LEDGER: first_bytes}

    def _status(self, name: str) -> os.stat_result | None:
        with suppress(FileNotFoundError):
            return os.lstat(name, dir_fd=self._fd)
        return None

    def _open(self, name: str, flags: int = 0) -> int:
        return os.open(name, os.O_RDWR | os.O_NOFOLLOW | flags, 0o600, dir_fd=self._fd)

    def _read(self, name: str, most_bytes: int) -> bytes:
        with suppress(FileNotFoundError), open(self._open(name), "rb") as file:
            return file.read(most_bytes)
        return b""

    def _allocate(self) -> None:
        for name, size in self._first_sizes().items():
            with open(self._open(name, os.O_CREAT), "r+b") as file:
                # Allocating visits every page, even of a file that lacks none: 1 s for 24 GiB.
                status = os.fstat(file.fileno())
                if min(status.st_size, status.st_blocks * 512) < size:
                    os.posix_fallocate(file.fileno(), 0, size)
                if status.st_size < self._sizes[name]:
                    file.truncate(self._sizes[name])

    def use_huge_pages(self) -> None:
        """For new blocks on a tmpfs. With small pages, a node takes 0.1 s a GiB just to exit."""
        with open(self._open(BLOCKS, os.O_CREAT), "r+b", buffering=0) as file:
            file.truncate(self._capacity_bytes)
            # Written through the file, a page that does not fit is an error and not a signal.
            for offset in range(0, self._capacity_bytes, HUGE_PAGE_BYTES):
                os.pwrite(file.fileno(), b"\0", offset)
        region = Region(self._open(BLOCKS))
        region.use_huge_pages()
        region.close()

    def _remove_data(self) -> None:
        for name in (*self._sizes, TERMS, CHECKS, MOVED, "kvpact.new"):
            with suppress(FileNotFoundError):
                os.unlink(name, dir_fd=self._fd)

    @contextmanager
    def _replacing(self, name: str) -> Iterator[BinaryIO]:
        """Whole, or not at all."""
        with suppress(FileNotFoundError):
            os.unlink("kvpact.new", dir_fd=self._fd)
        try:
            with open(self._open("kvpact.new", os.O_CREAT | os.O_EXCL), "wb") as file:
                yield file
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            with suppress(OSError):
                os.unlink("kvpact.new", dir_fd=self._fd)
            raise
        os.rename("kvpact.new", name, src_dir_fd=self._fd, dst_dir_fd=self._fd)
        os.fsync(self._fd)


def _lock(path: Path) -> int:
    try:
        path.mkdir(0o700, parents=True, exist_ok=True)
        fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ValueError(f"another node is using {path}; give each its own --data-dir") from None
    except FileExistsError:
        raise ValueError(f"--data-dir {path} is not a directory") from None
    except OSError as error:
        raise OSError(error.errno, f"cannot use --data-dir {path}: {error.strerror}") from None
    return fd
