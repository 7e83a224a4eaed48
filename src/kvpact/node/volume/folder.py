"""The files of a data directory, as one process's own."""

import fcntl
import os
import stat
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from kvpact.node.volume.saved_logs import sync_folder


class Folder:
    """It is made if need be, and locked until `close`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            path.mkdir(0o700, parents=True, exist_ok=True)
            self._fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        except FileExistsError:
            raise ValueError(f"--data-dir {path} is not a directory") from None
        except OSError as error:
            raise OSError(error.errno, f"cannot use --data-dir {path}: {error.strerror}") from None
        try:
            self.lock(self._fd)
        except ValueError:
            self.close()
            raise

    def close(self) -> None:
        os.close(self._fd)

    def lock(self, fd: int) -> None:
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            message = f"another node is using {self.path}; give each its own --data-dir"
            raise ValueError(message) from None

    def check_names(self, names: Iterable[str]) -> None:
        for name in names:
            status = self.status(name)
            if status and not (stat.S_ISREG(status.st_mode) and status.st_uid == os.geteuid()):
                raise ValueError(
                    f"{self.path / name} is not a plain file of this user's; "
                    "move it, or choose another --data-dir"
                )

    def status(self, name: str) -> os.stat_result | None:
        with suppress(FileNotFoundError):
            return (self.path / name).lstat()
        return None

    def descriptor(self, name: str, flags: int = 0) -> int:
        return os.open(self.path / name, os.O_RDWR | os.O_NOFOLLOW | flags, 0o600)

    def open(self, name: str, flags: int = 0) -> BinaryIO:
        return open(self.descriptor(name, flags), "r+b")

    def read(self, name: str, most_bytes: int = -1) -> bytes:
        """Nothing, if there is no such file."""
        with suppress(FileNotFoundError), self.open(name) as file:
            return file.read(most_bytes)
        return b""

    def replace(self, name: str, data: bytes | memoryview) -> None:
        """Whole or not at all, and synced."""
        draft = f"{name}.new"
        self.remove(draft)
        try:
            with self.open(draft, os.O_CREAT | os.O_EXCL) as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            self.remove(draft)
            raise
        self.rename(draft, name)

    def rename(self, old: str, new: str) -> None:
        (self.path / old).rename(self.path / new)
        sync_folder(self.path)

    def remove(self, *names: str) -> None:
        for name in names:
            (self.path / name).unlink(missing_ok=True)
