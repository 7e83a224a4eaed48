"""How busy a node has been, for the walks that choose between two homes. Pure: no I/O and no clock.

A new run brings work for many seconds, and in lumps. With a short memory, a node that has just had
more than its share would look like any other.
"""

from math import exp

MEMORY_S = 10.0  # a second's weight falls to 1/e in this time


class Load:
    def __init__(self) -> None:
        self._bytes = self._seconds = 0.0  # both fade alike, so a young node does not look idle
        self.walks = 0  # that it was reported to since the last `add`

    def report(self) -> int:
        """Bytes a second, in and out. It changes only in `add`, so racing walks choose alike."""
        self.walks += 1
        return int(self._bytes / self._seconds) if self._seconds else 0

    def add(self, moved_bytes: int, seconds: float) -> None:
        """Time in which nobody came does not count. The node may have been out of reach, and must
        not be sent more than its share to make up for that."""
        if moved_bytes or self.walks:
            fade = exp(-seconds / MEMORY_S)
            self._bytes = self._bytes * fade + moved_bytes
            self._seconds = self._seconds * fade + seconds
        self.walks = 0
