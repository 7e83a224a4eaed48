"""Which write each of the latest offloads made, and how often each rank has repeated the call. Both
are in shared memory, and outlive any executor process. Each has one user at a time."""

from kvpact.keys.identity import ID_BYTES

MAX_WRITES = 1 << 15  # twice the names that a scheduler remembers
_WORD_BYTES = 8
_ATTEMPTS_BYTES = MAX_WRITES * ID_BYTES
WRITES_BYTES = _WORD_BYTES + 2 * _ATTEMPTS_BYTES
REPEATS_BYTES = MAX_WRITES * _WORD_BYTES
_MAX_REPEATS = 1 << 24
_NONE = bytes(ID_BYTES)


class Writes:
    def __init__(self, memory: memoryview) -> None:
        """`memory` is all zeroes, or as an earlier user left it."""
        self._count = memory[:_WORD_BYTES].cast("Q")
        self._attempts = memory[_WORD_BYTES:][:_ATTEMPTS_BYTES]
        self._tags = memory[_WORD_BYTES + _ATTEMPTS_BYTES : WRITES_BYTES]

    def add(self, attempt: bytes, tag: bytes) -> int:
        """In place of the oldest. Returns a number for `forget`."""
        number = self._count[0]
        at = number % MAX_WRITES * ID_BYTES
        self._attempts[at : at + ID_BYTES] = attempt
        self._tags[at : at + ID_BYTES] = tag
        self._count[0] = number + 1
        return number

    def forget(self, number: int) -> None:
        if self._count[0] - number <= MAX_WRITES:
            at = number % MAX_WRITES * ID_BYTES
            self._attempts[at : at + ID_BYTES] = _NONE

    def latest(self, attempt: bytes) -> tuple[int, bytes] | None:
        """Its number, and its write's tag."""
        count = self._count[0]
        attempts = self._attempts[: count * ID_BYTES].tobytes()
        oldest_at = count % MAX_WRITES * ID_BYTES
        if (at := attempts.rfind(attempt, 0, oldest_at)) < 0 and (
            at := attempts.rfind(attempt, oldest_at)
        ) < 0:
            return None
        age = (count - 1 - at // ID_BYTES) % MAX_WRITES
        return count - 1 - age, self._tags[at : at + ID_BYTES].tobytes()


class RepeatCounts:
    """One rank's. Each word has a part of the write's tag above its count, so an offload that takes
    another's place need not clear it. Numbers are fresh from `Writes.latest`."""

    def __init__(self, memory: memoryview) -> None:
        self._words = memory.cast("Q")

    def get(self, number: int, tag: bytes) -> int:
        mark, count = divmod(self._words[number % MAX_WRITES], _MAX_REPEATS)
        return count if mark == int.from_bytes(tag[:5]) else 0

    def add(self, number: int, tag: bytes) -> int:
        """Returns how many there have been."""
        count = min(self.get(number, tag) + 1, _MAX_REPEATS - 1)
        self._words[number % MAX_WRITES] = int.from_bytes(tag[:5]) * _MAX_REPEATS + count
        return count
