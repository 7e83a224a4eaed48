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

_HEADER = struct.Struct("<Q?")  # as in `Seal`
_RECORD = struct.Struct(f"<{ID_BYTES}sQ")

Record = tuple[bytes, Collection[int]]


class Seal:
    """One that is kept nowhere."""

    ban_count = 0  # of those that were in force. Files with fewer have been put back
    has_old = False  # whether the node may have writes that it withholds

    def read(self) -> Iterator[Record]:
        return iter(())

    def update(self, ban_count: int, has_old: bool) -> None:
        self.ban_count, self.has_old = ban_count, has_old

    def add(self, store_id: bytes, windows: Collection[int]) -> None:
        pass

    def clear(self) -> None:
        """Removes the records."""


class SealInMemory(Seal):
    def __init__(self, token: bytes, is_new: bool, folder: Path = MEMORY) -> None:
        """Raises OSError if it cannot be made, is gone, or belongs to a running node."""
        self._path, self._end = folder / f"kvpact-seal-{token.hex()}", _HEADER.size
        flags = os.O_RDWR | os.O_NOFOLLOW | (os.O_CREAT | os.O_EXCL) * is_new
        self._file = open(os.open(self._path, flags, 0o600), "r+b", buffering=0)  # noqa: SIM115
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.fstat(self._file.fileno()).st_uid != os.geteuid():
                raise PermissionError("anybody can make files there")
            if is_new:
                self._file.write(bytes(_HEADER.size))
            elif len(header := self._file.read(_HEADER.size)) == _HEADER.size:
                self.ban_count, self.has_old = _HEADER.unpack(header)
            else:
                raise FileNotFoundError("it was never written")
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
        os.pwrite(self._file.fileno(), _HEADER.pack(ban_count, has_old), 0)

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

    def remove(self) -> None:
        self._path.unlink(missing_ok=True)
        self.close()
