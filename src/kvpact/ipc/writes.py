"""Which write each of a rank's latest offloads made, and how often the call was repeated. It is in
shared memory, and outlives any executor process. It has one user at a time."""

from kvpact.keys.identity import ID_BYTES

MAX_WRITES = 1 << 15  # twice the names that a scheduler remembers
_WORD_BYTES = 8
_ATTEMPTS_BYTES = MAX_WRITES * ID_BYTES
_REPEATS_AT = _WORD_BYTES + 2 * _ATTEMPTS_BYTES
WRITES_BYTES = _REPEATS_AT + MAX_WRITES * _WORD_BYTES
_NONE = bytes(ID_BYTES)


class Writes:
    def __init__(self, memory: memoryview) -> None:
        """`memory` is all zeroes, or as an earlier user left it."""
        self._count = memory[:_WORD_BYTES].cast("Q")
        self._attempts = memory[_WORD_BYTES:][:_ATTEMPTS_BYTES]
        self._tags = memory[_WORD_BYTES + _ATTEMPTS_BYTES : _REPEATS_AT]
        self._repeats = memory[_REPEATS_AT:WRITES_BYTES].cast("Q")

    def add(self, attempt: bytes, tag: bytes) -> int:
        """In place of the oldest. Returns a number for `forget`."""
        number = self._count[0]
        at = number % MAX_WRITES * ID_BYTES
        self._attempts[at : at + ID_BYTES] = attempt
        self._tags[at : at + ID_BYTES] = tag
        self._repeats[number % MAX_WRITES] = 0
        self._count[0] = number + 1
        return number

    def count_repeat(self, number: int) -> int:
        """Returns how many there have been. `number` is fresh from `latest`."""
        self._repeats[number % MAX_WRITES] += 1
        return self._repeats[number % MAX_WRITES]

    def repeats(self, number: int) -> int:
        """Likewise."""
        return self._repeats[number % MAX_WRITES]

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
