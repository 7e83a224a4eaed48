"""What a node leaves in its machine's memory for its next process.

No backup or snapshot of a volume can bring an earlier state of it back, and a reboot ends it. It
outlasts a kill, and needs no sync. Whatever part of it is lost only makes the node withhold more.

The file has a header, and then records: a store's id, a count, and so many windows of stamps. A
record with none says that the store's log is whole.
"""

import fcntl
import os
import struct
from array import array
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path

from kvpact.keys.identity import ID_BYTES

MEMORY = Path("/dev/shm")

_HEADER = struct.Struct(f"<{ID_BYTES}sQ?")  # as in `Seal`
_RECORD = struct.Struct(f"<{ID_BYTES}sQ")

Record = tuple[bytes, Collection[int]]


class Seal:
    """One that is kept nowhere."""

    token = b""  # of the last start that found no seal. Empty if there was none in this boot
    ban_count = 0  # of those that were in force. Files with fewer have been put back
    has_old = False  # whether the node has, or had, writes that are not new

    def begin(self, token: bytes, has_old: bool) -> None:
        """In place of all that it had."""
        self.clear()
        self.token = token
        self.update(0, has_old)

    def read(self) -> Iterator[Record]:
        return iter(())

    def update(self, ban_count: int, has_old: bool) -> None:
        self.ban_count, self.has_old = ban_count, has_old

    def add(self, store_id: bytes, windows: Collection[int]) -> None:
        pass

    def clear(self) -> None:
        """Removes the records."""


class SealInMemory(Seal):
    def __init__(self, node_id: bytes, folder: Path = MEMORY) -> None:
        """Raises OSError if it cannot be made, or belongs to a running node."""
        path, self._end = folder / f"kvpact-seal-{node_id.hex()}", _HEADER.size
        fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
        self._file = open(fd, "r+b", buffering=0)  # noqa: SIM115
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.fstat(fd).st_uid != os.geteuid():
                raise PermissionError("anybody can make files there")
            os.posix_fallocate(fd, 0, _HEADER.size)
            token, self.ban_count, self.has_old = _HEADER.unpack(os.pread(fd, _HEADER.size, 0))
            self.token = token if any(token) else b""
        except OSError:
            self._file.close()
            raise

    def read(self) -> Iterator[Record]:
        """Before `add`, which then writes over a last record that is torn."""
        self._file.seek(0)
        data = self._file.readall()
        while (start := self._end + _RECORD.size) <= len(data):
            store_id, count = _RECORD.unpack_from(data, self._end)
            if start + 8 * count > len(data):
                break
            self._end = start + 8 * count
            yield store_id, array("Q", data[start : self._end])
        self._file.truncate(self._end)

    def update(self, ban_count: int, has_old: bool) -> None:
        """In place, so it needs no room."""
        super().update(ban_count, has_old)
        os.pwrite(self._file.fileno(), _HEADER.pack(self.token, ban_count, has_old), 0)

    def add(self, store_id: bytes, windows: Collection[int]) -> None:
        record = _RECORD.pack(store_id, len(windows)) + array("Q", windows).tobytes()
        with suppress(OSError):  # the memory is full
            if os.pwrite(self._file.fileno(), record, self._end) == len(record):
                self._end += len(record)
            else:
                self._file.truncate(self._end)

    def clear(self) -> None:
        self._end = self._file.truncate(_HEADER.size)

    def close(self) -> None:
        self._file.close()
