"""Which blocks a drive has. Pure: no I/O and no clock, so it can live on the node's loop.

It keeps the entries packed as the summaries have them, since an object for each would take several
times the memory. Every search consults the log, so no revoked block is found, whenever either came.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from kvpact.keys.identity import ID_BYTES
from kvpact.node.disk.layout import ENTRY, Change, Entry, Region
from kvpact.node.memory._native import IdTable
from kvpact.protocol.revocations import Log

GROUP_BYTES = 128 * ENTRY.size  # a search goes through one group


@dataclass(slots=True, eq=False)
class _Group:
    region: Region
    entries: bytes = b""  # the newest first

    def offsets(self, prefix: bytes) -> Iterator[int]:
        """Of the entries that begin so."""
        at = -1
        while (at := self.entries.find(prefix, at + 1)) >= 0:
            if not at % ENTRY.size:
                yield at


class DriveIndex:
    def __init__(self, revoked: Log) -> None:
        self.blocks = 0  # revoked ones too, since they keep their space
        self._revoked = revoked
        self._groups: dict[Region, list[_Group]] = {}
        self._newest: IdTable[_Group] = IdTable()
        self._earlier: dict[bytes, list[_Group]] = {}  # an item for each further entry of an id

    def apply(self, change: Change) -> None:
        """In the order in which the drive told of them."""
        region, entries = change
        if entries is None:
            for group in self._groups.pop(region, []):
                for at in range(0, len(group.entries), ENTRY.size):
                    self._unlist(group.entries[at : at + ID_BYTES], group)
            return
        groups = self._groups.setdefault(region, [])
        for at in reversed(range(0, len(entries), ENTRY.size)):
            if not groups or len(groups[-1].entries) >= GROUP_BYTES:
                groups.append(_Group(region))
            block, group = entries[at : at + ID_BYTES], groups[-1]
            group.entries = entries[at : at + ENTRY.size] + group.entries
            if held := self._newest.get(block):
                self._earlier.setdefault(block, []).append(held)
            self._newest.put(block, group)
            self.blocks += 1

    def find(self, block: bytes, stamp: int = 0) -> tuple[Region, Entry] | None:
        """That write of the block. A stamp of 0 stands for the one that the drive got last."""
        if not (newest := self._newest.get(block)):
            return None
        for group in dict.fromkeys([newest, *reversed(self._earlier.get(block, []))]):
            for at in group.offsets(block):
                entry = Entry._make(ENTRY.unpack_from(group.entries, at))
                if stamp in (0, entry.stamp) and not self._is_revoked(entry):
                    return group.region, entry
        return None

    def discard(self, region: Region, entry: Entry) -> None:
        """Forgets a block that could not be read, if it is still listed."""
        for group in self._groups.get(region, []):
            for at in group.offsets(ENTRY.pack(*entry)):
                group.entries = group.entries[:at] + group.entries[at + ENTRY.size :]
                return self._unlist(entry.id, group)

    def _is_revoked(self, entry: Entry) -> bool:
        return entry.generation in self._revoked.retired or self._revoked.is_withdrawn(entry.stamp)

    def _unlist(self, block: bytes, group: _Group) -> None:
        groups = [*self._earlier.pop(block, []), self._newest[block]]
        groups.remove(group)
        if groups:
            self._newest.put(block, groups.pop())
        else:
            self._newest.remove(block)
        if groups:
            self._earlier[block] = groups
        self.blocks -= 1
