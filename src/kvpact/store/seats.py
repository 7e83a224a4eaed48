"""Tells apart the files in /dev/shm of nodes that listen on the same address at the same time.

Containers may share /dev/shm and each have the same inner address. So a node holds a *seat* at its
address, and names its files after it. The first is PORT-IP, and the next PORT-IP+1. Holding one is
a lock on a byte of the folder, which leaves no file and ends with the process.
"""

import fcntl
import os
import socket
import struct
from collections.abc import Iterable
from contextlib import suppress
from io import FileIO
from pathlib import Path

from kvpact.identity import digest

FOLDER = Path("/dev/shm")

_LOCK = struct.Struct("hhqqi4x")  # a struct flock


def seat_name(listener: socket.socket, number: int = 0) -> str:
    host, port = listener.getsockname()[:2]
    return f"{port}-{host}+{number}" if number else f"{port}-{host}"


def is_held(name: str) -> bool:
    fd = os.open(FOLDER, os.O_RDONLY)
    try:
        return _others_hold(fd, name)
    finally:
        os.close(fd)


class Seat:
    def __init__(self, listener: socket.socket, numbers: Iterable[int]) -> None:
        """The first of these that nobody holds. They must not run out."""
        self._fd = os.open(FOLDER, os.O_RDONLY)
        for number in numbers:
            self.number, self.name = number, seat_name(listener, number)
            _lock(self._fd, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, self.name)
            if not _others_hold(self._fd, self.name):
                break
            _lock(self._fd, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, self.name)

    def path(self, kind: str) -> Path:
        return FOLDER / f"kvpact-{kind}-{self.name}"

    def close(self) -> None:
        os.close(self._fd)


def open_own(path: Path, flags: int) -> FileIO:
    """Anybody can make files in FOLDER."""
    file = FileIO(os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600))
    if os.fstat(file.fileno()).st_uid != os.geteuid():
        file.close()
        raise PermissionError("it is another user's")
    return file


def _others_hold(fd: int, name: str) -> bool:
    """A folder takes only shared locks, so this asks what would stand in an exclusive one's way.
    A lock on more than the byte is some other program's."""
    kind, length = _lock(fd, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, name)
    return kind != fcntl.F_UNLCK and length == 1


def _lock(fd: int, command: int, kind: int, name: str) -> tuple[int, int]:
    request = _LOCK.pack(kind, os.SEEK_SET, int.from_bytes(digest("seat", name)[:7]), 1, 0)
    with suppress(OSError):  # a sandbox may have no such locks, and then all seats seem free
        kind, _, _, length, _ = _LOCK.unpack(fcntl.fcntl(fd, command, request))
        return kind, length
    return fcntl.F_UNLCK, 0
