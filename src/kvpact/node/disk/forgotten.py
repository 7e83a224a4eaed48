"""The writes that a drive's index has dropped, but that a start would list again. Pure.

No search finds them, but an earlier expiry of release 0.11 must reach them until their region is
overwritten.
"""

import struct
from collections.abc import Iterator
from math import inf

from kvpact.node.disk.layout import Entry, Region
from kvpact.protocol.debts import NAME_BYTES

STEP_WRITES = 128
# Its region's number, when it began, and the entry's fields that matter.
_WRITE = struct.Struct("<Qd16sQB12sI")


class Forgotten:
    def __init__(self) -> None:
        self._by_name: dict[bytes, bytes] = {}  # packed
        self._names: dict[Region, bytearray] = {}

    def add(self, region: Region, entry: Entry, begun_s: float) -> None:
        name, terms = (
            entry.id[-NAME_BYTES:],
            (entry.flags, entry.padded_tenant, entry.expiry_second),
        )
        packed = _WRITE.pack(region.number, begun_s, entry.id, entry.stamp, *terms)
        self._by_name[name] = self._by_name.get(name, b"") + packed
        self._names.setdefault(region, bytearray()).extend(name)

    def overwrite(self, region: Region) -> Iterator[None]:
        """A few at each step."""
        names = self._names.pop(region, b"")
        for count, (name,) in enumerate(struct.iter_unpack(f"{NAME_BYTES}s", names), 1):
            writes = _WRITE.iter_unpack(self._by_name.pop(name, b""))
            if left := [_WRITE.pack(*each) for each in writes if each[0] != region.number]:
                self._by_name[name] = b"".join(left)
            if not count % STEP_WRITES:
                yield

    def lies_before(self, region: Region, block: bytes, stamp: int) -> bool:
        """Whether an older region still has that write."""
        writes = _WRITE.iter_unpack(self._by_name.get(block[-NAME_BYTES:], b""))
        return any(each[0] < region.number and each[2:4] == (block, stamp) for each in writes)

    def named(self, names: list[bytes], begun_by_s: float = inf) -> list[Entry]:
        """They have only their ids, stamps, tenants and expiries."""
        return [
            Entry(block, stamp, b"", b"", 0, 0, flags, tenant, expiry_second=second)
            for packed in filter(None, map(self._by_name.get, names))
            for _, begun_s, block, stamp, flags, tenant, second in _WRITE.iter_unpack(packed)
            if begun_s <= begun_by_s
        ]

    def writes_of(self, block: bytes, begun_by_s: float) -> list[Entry]:
        return [
            entry for entry in self.named([block[-NAME_BYTES:]], begun_by_s) if entry.id == block
        ]
