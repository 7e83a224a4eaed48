"""Estimates what larger disks, or a larger budget, would gain. Pure: no I/O and no clock.

It follows a sample of the blocks, chosen by their ids. When one has to be stored again, its past
shows whether either would have kept it.
"""

from collections import OrderedDict

from kvpact.keys.identity import ID_BYTES
from kvpact.protocol.queries import NodeStats

MOST_SAMPLED = 1 << 12  # under a megabyte
_LOTS = 1 << 64


class Gains:
    def __init__(self, capacity_bytes: int, stats: NodeStats) -> None:
        """`capacity_bytes` is that of all the drives."""
        self._capacity_bytes, self._stats = capacity_bytes, stats
        self._one_in = 1
        # By their lots, the oldest first: the bytes that had been stored before each, or written.
        self._unwritten, self._written = OrderedDict[int, int](), OrderedDict[int, int]()

    def count_new(self, packed_ids: bytes) -> None:
        stats = self._stats
        for lot in self._sample(packed_ids):
            self._forget_old()
            if self._unwritten.pop(lot, None) is not None:
                stats.missed_for_budget += self._one_in
            elif (before := self._written.pop(lot, None)) is not None:
                was_overwritten = stats.disk_bytes_written - before > self._capacity_bytes / 2
                stats.missed_for_space += self._one_in * was_overwritten
            self._unwritten[lot] = stats.stored_bytes

    def count_written(self, packed_ids: bytes) -> None:
        for lot in self._sample(packed_ids):
            self._forget_old()
            self._unwritten.pop(lot, None)
            self._written.pop(lot, None)
            self._written[lot] = self._stats.disk_bytes_written

    def _sample(self, packed_ids: bytes) -> list[int]:
        lots = memoryview(packed_ids).cast("Q")[1 :: ID_BYTES // 8]
        return list(filter((_LOTS // self._one_in).__gt__, lots))

    def _forget_old(self) -> None:
        for past, least in (
            (self._unwritten, self._stats.stored_bytes - self._capacity_bytes),
            (self._written, self._stats.disk_bytes_written - 2 * self._capacity_bytes),
        ):
            while past and next(iter(past.values())) < least:
                past.popitem(last=False)
        if len(self._unwritten) + len(self._written) > MOST_SAMPLED:
            self._one_in *= 2
            for past in (self._unwritten, self._written):
                for lot in [lot for lot in past if lot >= _LOTS // self._one_in]:
                    del past[lot]
