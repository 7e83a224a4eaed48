"""Writes that are yet to be given to another node, the most valuable first. Pure."""

import struct
from collections.abc import Iterable

from kvpact.keys.identity import ID_BYTES
from kvpact.node.copy.shelf import Write
from kvpact.protocol.messages import MAX_BATCH_BLOCKS

_WRITE = struct.Struct(f"<{ID_BYTES}sQ")


class Backlog:
    """It is packed, since a node with disks may have millions. Writes of one worth keep their
    order, so the blocks of an offload stay together."""

    def __init__(self) -> None:
        self._by_worth: dict[int, bytearray] = {}

    def __len__(self) -> int:
        return sum(map(len, self._by_worth.values())) // _WRITE.size

    def add(self, writes: Iterable[Write], worth: int) -> None:
        if packed := b"".join([_WRITE.pack(*write) for write in writes]):
            self._by_worth.setdefault(worth, bytearray()).extend(packed)

    def take(self) -> list[Write]:
        """As many as one request may name."""
        taken = bytearray()
        while self._by_worth and (room := MAX_BATCH_BLOCKS * _WRITE.size - len(taken)):
            packed = self._by_worth[worth := max(self._by_worth)]
            taken += packed[:room]
            del packed[:room]
            if not packed:
                del self._by_worth[worth]
        return list(dict.fromkeys(_WRITE.iter_unpack(taken)))  # a disk may have one that memory has
