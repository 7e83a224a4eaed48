"""Some neighbouring entries of a drive's index. Pure: no I/O and no clock."""

from array import array
from collections.abc import Iterator
from dataclasses import dataclass, field

from kvpact.node.disk.layout import ENTRY, Region

GROUP_BYTES = 128 * ENTRY.size  # a search goes through one group


@dataclass(slots=True, eq=False)
class Group:
    """Each sequence has an item for each entry, the newest first."""

    region: Region
    entries: bytes = b""
    marks: bytearray = field(default_factory=bytearray)  # once any has one
    _begun_s: float = 0.0
    _after_s: "array[float]" = field(default_factory=lambda: array("f"))  # see `written_s`
    _used_s: "array[float] | None" = None  # once any has been used

    @property
    def written_s(self) -> "array[float]":
        """When each was, or its latest note."""
        return array("d", [self._begun_s + after_s for after_s in self._after_s])

    @property
    def used_s(self) -> "array[float]":
        return self._used_s or self.written_s

    def offsets(self, prefix: bytes) -> Iterator[int]:
        """Of the entries that begin so."""
        at = -1
        while (at := self.entries.find(prefix, at + 1)) >= 0:
            if not at % ENTRY.size:
                yield at

    def find_after(self, block: bytes, offset: int) -> int:
        """An offset of that block. A chain's blocks mostly lie in a row."""
        if offset and self.entries.startswith(block, offset - ENTRY.size):
            return offset - ENTRY.size
        return next(self.offsets(block))

    def add(self, entries: bytes, since_s: float, step_s: float) -> float:
        """They were written at such steps. Returns when the last was."""
        count = len(entries) // ENTRY.size
        times = array("d", [since_s + step_s * number for number in range(count, 0, -1)])
        self._begun_s = self._begun_s if self.entries else since_s
        self.entries, self.marks = (
            entries + self.entries,
            self.marks and bytearray(count) + self.marks,
        )
        self._after_s = array("f", [time_s - self._begun_s for time_s in times]) + self._after_s
        self._used_s = times + self._used_s if self._used_s else None
        return times[0]

    def remove(self, start: int, stop: int) -> None:
        """The entries between these offsets."""
        self.entries = self.entries[:start] + self.entries[stop:]
        some = slice(start // ENTRY.size, stop // ENTRY.size)
        del self.marks[some], self._after_s[some]
        if self._used_s:
            del self._used_s[some]

    def mark(self, number: int, mark: int) -> None:
        """As in `DriveIndex.find`."""
        self.marks = self.marks or bytearray(len(self._after_s))
        self.marks[number] = mark

    def use(self, number: int, used_s: float) -> None:
        self._used_s = self._used_s or self.written_s
        self._used_s[number] = used_s

    def note_written(self, number: int, written_s: float, is_use: bool) -> None:
        self.use(number, written_s if is_use else self.used_s[number])
        self._after_s[number] = written_s - self._begun_s
