"""The blocks that a node has lost while it takes copies, in bounded memory.

The first are kept by name. Each later one only sets a bit, which other blocks may share. Those then
pass for lost too, which costs their copies and is never wrong.
"""

from zlib import crc32

MAX_NAMED = 1 << 18  # of about 100 bytes of the node's own memory each
BITS = 1 << 27  # so a million more losses cost under 1% of the copies


class Losses:
    def __init__(self) -> None:
        self._named: set[bytes] = set()
        self._bits = bytearray()

    def note(self, names: list[bytes]) -> None:
        if len(self._named) < MAX_NAMED:
            return self._named.update(names)
        self._bits = self._bits or bytearray(BITS // 8)
        for name in names:
            byte, bit = _place(name)
            self._bits[byte] |= bit

    def __contains__(self, name: bytes) -> bool:
        byte, bit = _place(name)
        return name in self._named or bool(self._bits and self._bits[byte] & bit)


def _place(name: bytes) -> tuple[int, int]:
    byte, bit = divmod(crc32(name) % BITS, 8)
    return byte, 1 << bit
