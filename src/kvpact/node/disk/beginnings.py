"""When a drive's writes began. Pure: no I/O and no clock.

An entry does not say, so that is known only for what this process has written. An earlier expiry
of release 0.11 goes by it, since it spares the writes after its call.
"""

from array import array
from bisect import bisect_right
from collections.abc import Iterable
from math import inf

from kvpact.node.disk.layout import ENTRY, Entry, Region


class Beginnings:
    def __init__(self) -> None:
        # By id and then by stamp: the writes that are on their way to the drive, with their times.
        self.coming: dict[bytes, dict[int, tuple[Entry, float]]] = {}
        # The sectors at which the time changes, and the times from there on.
        self._by_region: dict[Region, tuple[array[int], array[float]]] = {}

    def expect(self, writes: Iterable[tuple[Entry, float]]) -> None:
        for write in writes:
            self.coming.setdefault(write[0].id, {})[write[0].stamp] = write

    def place(self, region: Region, entries: bytes) -> None:
        """These have been written, the newest first."""
        sectors, times_s = self._by_region.setdefault(region, (array("I", [0]), array("d", [-inf])))
        for block, stamp, *_, sector in reversed([*ENTRY.iter_unpack(entries)]):
            write = self.coming.get(block, {}).get(stamp)
            if (time_s := write[1] if write else -inf) != times_s[-1]:
                sectors.append(sector)
                times_s.append(time_s)

    def overwrite(self, region: Region) -> None:
        self._by_region.pop(region, None)

    def of(self, region: Region, entry: Entry) -> float:
        """Before all time, if it is not known."""
        if region not in self._by_region:
            return -inf
        sectors, times_s = self._by_region[region]
        return times_s[bisect_right(sectors, entry.sector) - 1]
