"""The files that a node has on a drive, as a `Device`. Any call may raise OSError, or hang."""

import errno
import fcntl
import os
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from math import inf
from pathlib import Path
from threading import Lock

from kvpact.linux import write_in_place
from kvpact.node.disk.log import DriveLog
from kvpact.node.disk.seam import Record
from kvpact.node.volume.folder import Files
from kvpact.node.volume.notes import NAMES
from kvpact.node.volume.saved_logs import sync_folder

NAME, LOG_NAME = "kvpact.disk", "kvpact.disk-log"
NOTE = "kvpact.disk-note-"  # and its name, as in `volume/notes.py`
MOST_BUFFERS = 1024  # that Linux takes in one call


class DriveFile(ExitStack):
    """It is made if need be, and locked until `close`.

    Aligned calls bypass the page cache, which would only hold a second copy of the node's memory.
    The kernel refuses the others, and they go through the cache.
    """

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.name = str(folder / NAME)
        self._log: DriveLog
        self._has_read_log = False
        self._to_seal, self._sealing = b"", Lock()
        self._is_cached = False  # some call has gone through the page cache
        self.files = Files(folder, "--disk")
        self.callback(self.files.close)
        self._log_path = self.files.held / LOG_NAME
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            self._cached = self._direct = self._open(os.O_CREAT)
            self.files.check_names((NAME, LOG_NAME))
            try:
                fcntl.flock(self._cached, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ValueError(
                    f"{self.name} is in use; stop its node, or give each drive its own folder"
                ) from None
            with suppress(OSError):  # not every file system has it
                self._direct = self._open(os.O_DIRECT)
            os.posix_fadvise(self._cached, 0, 0, os.POSIX_FADV_RANDOM)
            write_in_place(self._cached)
            sync_folder(self.files.held)
            on_failure.pop_all()

    def size(self) -> int:
        return os.fstat(self._cached).st_size

    def empty(self) -> None:
        os.ftruncate(self._cached, 0)

    def fill_holes(self) -> None:
        """Of a sparse copy. If there is no room for that, it can still give its blocks."""
        if 0 < os.fstat(self._cached).st_blocks * 512 < self.size():
            with suppress(OSError):
                self.resize(self.size())

    def resize(self, size: int) -> None:
        """Takes all of the space at once, so that others cannot. If that fails, nothing changes."""
        before = self.size()
        # ext4 takes all the space that there is before it fails, and others' writes then fail too.
        if size > self._room_bytes():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        try:
            os.posix_fallocate(self._cached, 0, size)
        except OSError:
            os.ftruncate(self._cached, before)
            raise
        os.ftruncate(self._cached, size)

    def read(self, at: int, buffers: Sequence[memoryview]) -> None:
        self._move(os.preadv, at, buffers)
        if self._is_cached or self._direct == self._cached:
            os.posix_fadvise(self._cached, at, sum(map(len, buffers)), os.POSIX_FADV_DONTNEED)

    def write(self, at: int, buffers: Sequence[memoryview]) -> None:
        self._move(os.pwritev, at, buffers)

    def sync(self) -> None:
        try:
            os.fdatasync(self._cached)
        finally:  # after a failure, the cache has pages that the drive lacks
            os.posix_fadvise(self._cached, 0, 0, os.POSIX_FADV_DONTNEED)
        self.files.check_reachable(NAME, self._cached)

    def next_data(self, at: int) -> int:
        return os.lseek(self._cached, at, os.SEEK_DATA)  # a label ends the file, so there is some

    def read_log(self) -> tuple[list[Record], bool]:
        self._log, self._has_read_log = DriveLog(self._log_path), True
        return list(self._log.records), self._log.is_whole

    def mend_log(self) -> None:
        self._log.mend()

    def add_to_log(self, records: list[Record]) -> None:
        self._log.add(records)
        self.seal()
        self.files.check_reachable(NAME, self._cached)

    @property
    def sealed(self) -> bytes | None:
        """When the log was read. Empty if its seal was broken, and None if it had none."""
        return self._log.sealed

    def seal(self, content: bytes = b"") -> None:
        """By default with the last content. Any thread may call it."""
        with self._sealing:
            self._to_seal = content or self._to_seal
            if self._to_seal and self._has_read_log:
                self._log.seal(self._to_seal)

    def read_notes(self) -> dict[str, bytes]:
        notes = {}
        for name in NAMES:
            with suppress(OSError):  # a bad sector there must not keep the drive out
                notes[name] = self.files.read(NOTE + name)
        return {name: data for name, data in notes.items() if data}

    def write_note(self, name: str, data: bytes) -> None:
        self.files.replace(NOTE + name, data)

    def _room_bytes(self) -> float:
        with suppress(OSError):  # not every file system tells
            if (space := os.fstatvfs(self._cached)).f_blocks:
                return space.f_bavail * space.f_frsize + os.fstat(self._cached).st_blocks * 512
        return inf

    def _open(self, flags: int) -> int:
        fd = self.files.descriptor(NAME, flags)
        self.callback(os.close, fd)
        return fd

    def _move(
        self,
        call: Callable[[int, list[memoryview], int], int],
        at: int,
        buffers: Sequence[memoryview],
    ) -> None:
        left, end = list(filter(None, buffers)), at + sum(map(len, buffers))
        while left:
            try:
                moved = call(self._direct, left[:MOST_BUFFERS], at)
            except OSError as error:
                if error.errno != errno.EINVAL:
                    raise
                self._is_cached = True
                moved = call(self._cached, left[:MOST_BUFFERS], at)
            if not moved:
                raise OSError(errno.EIO, f"{self.name} ends too soon")
            if (at := at + moved) == end:
                return
            while left and moved >= len(left[0]):
                moved -= len(left.pop(0))
            if moved:
                left[0] = left[0][moved:]
