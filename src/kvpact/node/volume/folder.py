"""The files of a data directory or a drive, as one process's own."""

import errno
import fcntl
import os
import stat
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from kvpact.node.volume.notes import CLOCK
from kvpact.node.volume.saved_logs import sync_folder

SECTOR_BYTES = 512


class Files:
    """A folder, which is made if need be. Its files are reached through its descriptor, since its
    path leads to others once a file system is mounted over it."""

    def __init__(self, path: Path, flag: str) -> None:
        self.path, self._flag = path, flag
        path.mkdir(0o700, parents=True, exist_ok=True)
        self._fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self.held = Path(f"/proc/self/fd/{self._fd}")

    def close(self) -> None:
        os.close(self._fd)

    def check_reachable(self, name: str, fd: int) -> None:
        """Raises OSError unless the next start would find this open file."""
        with suppress(FileNotFoundError):
            if os.path.samestat(os.fstat(fd), (self.path / name).lstat()):
                return
        why = "was removed, or a file system was mounted over it; restart the node"
        raise OSError(errno.ESTALE, f"{self.path / name} {why}")

    def check_names(self, names: Iterable[str]) -> None:
        for name in names:
            status = self.status(name)
            if status and not (stat.S_ISREG(status.st_mode) and status.st_uid == os.geteuid()):
                raise ValueError(
                    f"{self.path / name} is not a plain file of this user's; "
                    f"move it, or choose another {self._flag}"
                )

    def status(self, name: str) -> os.stat_result | None:
        with suppress(FileNotFoundError):
            return (self.held / name).lstat()
        return None

    def descriptor(self, name: str, flags: int = 0) -> int:
        try:
            return os.open(self.held / name, os.O_RDWR | os.O_NOFOLLOW | flags, 0o600)
        except OSError as error:
            error.filename = str(self.path / name)
            raise

    def open(self, name: str, flags: int = 0) -> BinaryIO:
        return open(self.descriptor(name, flags), "r+b")

    def read(self, name: str, most_bytes: int = -1) -> bytes:
        """Nothing, if there is no such file."""
        with suppress(FileNotFoundError), self.open(name) as file:
            return file.read(most_bytes)
        return b""

    def replace(self, name: str, data: bytes | memoryview) -> None:
        """Whole or not at all, and synced. A full file system still takes the note of the clock,
        which keeps its size, and without which the next reboot would set the timer back."""
        draft = f"{name}.new"
        self.remove(draft)
        try:
            with self.open(draft, os.O_CREAT | os.O_EXCL) as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
        except OSError as error:
            self.remove(draft)
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            if is_full and name.endswith(CLOCK) and self._overwrite(name, data):
                return
            raise
        self.rename(draft, name)

    def _overwrite(self, name: str, data: bytes | memoryview) -> bool:
        """A file of one sector needs no room for that, and a drive writes a sector whole."""
        if not ((status := self.status(name)) and 0 < status.st_size <= len(data) <= SECTOR_BYTES):
            return False
        with self.open(name) as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        return True

    def rename(self, old: str, new: str) -> None:
        (self.held / old).rename(self.held / new)
        sync_folder(self.held)

    def remove(self, *names: str) -> None:
        for name in names:
            (self.held / name).unlink(missing_ok=True)


class Folder(Files):
    """A data directory. It is locked until `close`."""

    def __init__(self, path: Path) -> None:
        try:
            super().__init__(path, "--data-dir")
        except FileExistsError:
            raise ValueError(f"--data-dir {path} is not a directory") from None
        except OSError as error:
            raise OSError(error.errno, f"cannot use --data-dir {path}: {error.strerror}") from None
        try:
            self.lock(self._fd)
        except ValueError:
            self.close()
            raise

    def lock(self, fd: int) -> None:
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            message = f"another node is using {self.path}; give each its own --data-dir"
            raise ValueError(message) from None
