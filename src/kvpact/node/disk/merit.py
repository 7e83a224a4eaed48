"""Which blocks a drive's budget is spent on. Pure: no I/O and no clock.

A block's *merit* rises with how often it has been wanted. The lower it is, the more of the budget
must be spare. So savings settle where they keep out just what the drive cannot afford, and with
enough of them every block is written. journal/disk-tier.md has the trials.

A handover must lose no block, so its blocks are always written. They use up savings, but leave no
debt, or a join would keep new blocks off the drive for hours. Retained blocks are treated alike.
"""

from math import inf

from kvpact.node.disk.budget import Allowance, Budget
from kvpact.node.disk.drive import Drive
from kvpact.node.disk.layout import Wear
from kvpact.node.index.index import Index
from kvpact.node.index.listing import PLACE_BYTES
from kvpact.node.memory.segment import Segment

# Of blocks that were passed over before, have come back once, and were on another node's disk.
LEAST_MERIT, RETURNED_MERIT, HANDED_MERIT = 0.5, 2.0, 16.0
MOST_LOT = 0.5
RETAINED_MERIT = 15.75  # above that of any block which is merely wanted


def merit_of(segment: Segment) -> float:
    """The lot is the same for all of a run, on all its nodes, so they keep or drop it alike."""
    lot = segment.packed_ids[PLACE_BYTES - 1] / 256
    return min(segment.sightings, HANDED_MERIT - 1) + lot * MOST_LOT


class Spending:
    """One drive's."""

    def __init__(self, drive: Drive, allowance: Allowance, index: Index) -> None:
        self._drive, self._index, self._is_share = drive, index, bool(allowance.share)
        if allowance.share:
            rate, saved_bytes = allowance.share / index.stats.drives, drive.wear.spare_bytes
            saved_bytes = saved_bytes if saved_bytes < inf else 0  # it is new, or had no limit
            budget = Budget(rate, drive.label.capacity_bytes, 0, saved_bytes)
        else:
            saved_s = min(drive.wear.saved_s, index.clock_s)
            budget = Budget.daily(allowance.bytes_a_day, saved_s, drive.wear.spare_bytes)
        self._budget, self._charged_bytes = budget, 0
        memory_bytes = index.arena.capacity_bytes / index.stats.drives
        self._reserve_bytes = min(memory_bytes, budget.most_bytes / 2)  # that new blocks must leave

    @property
    def wear(self) -> Wear:
        return Wear(self._budget.spare_bytes(self._now), self._index.clock_s)

    def allows(self, merit: float) -> bool:
        return merit >= RETAINED_MERIT or self._budget.allows(self._kept_bytes(merit), self._now)

    def take(self, count: int, merit: float) -> bool:
        """For bytes that are about to be written."""
        budget, now = self._budget, self._now
        if merit >= RETAINED_MERIT:
            budget.charge(int(min(count, max(budget.spare_bytes(now), 0))), now)
        elif not budget.take(count, now, self._kept_bytes(merit)):
            return False
        self._charged_bytes += count
        return True

    def settle(self) -> None:
        """After each write, which may have been longer or shorter than what was taken for it."""
        self._budget.charge(self._drive.written_bytes - self._charged_bytes, self._now)
        self._charged_bytes = self._drive.written_bytes

    @property
    def _now(self) -> float:
        return self._index.stats.stored_bytes if self._is_share else self._index.clock_s

    def _kept_bytes(self, merit: float) -> float:
        return self._reserve_bytes * float(2 ** (1 - merit))
