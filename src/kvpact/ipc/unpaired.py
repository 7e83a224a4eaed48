"""The names of a rank's latest calls that failed before they were paired. They are in the rank's
shared memory, since its executor is replaced just when a peer is most likely to fall behind."""

from kvpact.keys.identity import ID_BYTES

MAX_UNPAIRED = 16384
_WORD_BYTES = 8
_NAME_BYTES = 1 + ID_BYTES  # with its kind
UNPAIRED_BYTES = _WORD_BYTES + MAX_UNPAIRED * _NAME_BYTES


class UnpairedNames:
    def __init__(self, memory: memoryview) -> None:
        self._count = memory[:_WORD_BYTES].cast("Q")
        self._names = memory[_WORD_BYTES:UNPAIRED_BYTES]

    def add(self, kind: int, name: bytes) -> None:
        """In place of the oldest."""
        at = self._count[0] % MAX_UNPAIRED * _NAME_BYTES
        self._names[at : at + _NAME_BYTES] = kind.to_bytes() + name
        self._count[0] += 1

    def all(self) -> list[tuple[int, bytes]]:
        """The oldest first."""
        data = self._names[: self._count[0] * _NAME_BYTES].tobytes()
        oldest_at = self._count[0] % MAX_UNPAIRED * _NAME_BYTES
        data = data[oldest_at:] + data[:oldest_at]
        return [(data[n], data[n + 1 : n + _NAME_BYTES]) for n in range(0, len(data), _NAME_BYTES)]
