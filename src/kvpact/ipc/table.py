"""A dictionary that outlives its process, however that dies. It has one writer at a time.

Each change is appended to a log in shared memory. Once the log is mostly out of date, the entries
are copied to the memory's other half, and a single word then says that the log is there.
"""

from kvpact.ipc.ring import Ring
from kvpact.keys.identity import ID_BYTES

_WORD_BYTES = 8
_RECORD_BYTES = ID_BYTES + 12  # besides the value: its key, and the ring's header
_SHORT_LOG_BYTES = 64 << 10  # is never copied. Pages beyond the log take no memory.


class Table:
    """Keys have ID_BYTES. Values are not empty."""

    def __init__(self, memory: memoryview) -> None:
        """`memory` is all zeroes, or as an earlier table left it. If that is still in use, this
        one has the entries of some moment, and must only be read."""
        self.entries: dict[bytes, bytes] = {}  # the oldest first
        self._copies = memory[:_WORD_BYTES].cast("Q")
        self._half_bytes = half = (len(memory) - _WORD_BYTES) // 2
        self._halves = [Ring(memory[_WORD_BYTES + n * half :][:half]) for n in range(2)]
        self._used_bytes = self._start = self._end = 0
        copies = None
        while copies != self._copies[0]:
            self.entries, self._used_bytes = {}, 0
            self._begin(copies := self._copies[0])
            while found := self._log.read(self._end):
                record, self._end = found
                self._apply(record[:ID_BYTES], record[ID_BYTES:])

    def has_room(self, value: bytes) -> bool:
        """For a new entry. Half of the log is kept free, so that it is seldom copied."""
        return self._used_bytes + _RECORD_BYTES + len(value) <= self._half_bytes // 2

    def put(self, key: bytes, value: bytes) -> None:
        """A new entry needs room. Entries may grow only to twice that in all."""
        self._apply(key, value)
        is_stale = self._end - self._start > max(4 * self._used_bytes, _SHORT_LOG_BYTES)
        if is_stale or not self._append(key + value):
            self._copy()

    def remove(self, key: bytes) -> None:
        self.put(key, b"")

    def _apply(self, key: bytes, value: bytes) -> None:
        if earlier := self.entries.get(key):
            self._used_bytes -= _RECORD_BYTES + len(earlier)
        if value:
            self.entries[key] = value
            self._used_bytes += _RECORD_BYTES + len(value)
        elif earlier:
            del self.entries[key]

    def _begin(self, copies: int) -> None:
        """Each log has positions of its own, so the records of earlier ones do not count."""
        self._log = self._halves[copies % 2]
        self._start = self._end = copies * self._half_bytes

    def _append(self, record: bytes) -> bool:
        end = self._log.write(self._end, record, self._start)
        self._end = end or self._end
        return end is not None

    def _copy(self) -> None:
        self._begin(self._copies[0] + 1)
        self._append(bytes(ID_BYTES))  # changes nothing, but ends a copy that a crash cut short
        for key, value in self.entries.items():
            fits = self._append(key + value)
            assert fits, "the entries take half of a log at most"
        self._copies[0] += 1
