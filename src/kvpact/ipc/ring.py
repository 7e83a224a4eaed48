"""A queue of records in shared memory, for one writer and one reader.

Each record follows its length and a checksum that is seeded with its position. It counts as
written once that matches. So no memory fence is needed on any processor, and a writer that dies
half-way leaves nothing: its successor finds the end by reading to it. Positions count bytes and
never wrap.
"""

from functools import partial

from kvpact.ipc._ring import read_record as read_record
from kvpact.ipc._ring import write_record as write_record

HEADER_BYTES = 12


class Ring:
    def __init__(self, memory: memoryview) -> None:
        self.memory, self.size = memory, len(memory)
        self.write = partial(write_record, memory)
        self.read = partial(read_record, memory)

    def end(self, position: int) -> int:
        while found := self.read(position):
            position = found[1]
        return position


class Cell:
    """One value that its writer replaces. A reader that catches it half-written gets None."""

    def __init__(self, memory: memoryview) -> None:
        self._ring = Ring(memory)

    def put(self, value: bytes) -> None:
        if self._ring.write(0, value, 0) is None:
            raise ValueError(f"{len(value)} bytes do not fit a cell of {self._ring.size}")

    def get(self) -> bytes | None:
        found = self._ring.read(0)
        return found[0] if found else None
