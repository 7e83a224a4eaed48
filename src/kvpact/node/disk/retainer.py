"""Passes the promise of retention from memory to the drives. Pure: no I/O and no clock.

A segment stays pinned until drives have committed all its blocks with its time. So whatever goes
wrong on the way, memory still keeps the promise. If a drive then loses them, or cannot be read,
memory takes the promise back for those that it still has.
"""

from heapq import heappop, heappush
from itertools import count

from kvpact.node.disk.bay import Bay, find
from kvpact.node.disk.writer import Writer
from kvpact.node.index.published import Published
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Segment, shared_ids
from kvpact.timing import COMMIT_S, DRIVE_REST_S, RECOVERY_S

# A drive's share for retention, over that of memory. Its ring copies those blocks at every round.
DRIVES_PART = 0.5
FIRST_GAP_S = COMMIT_S / 4  # between two looks at a segment. It grows up to RECOVERY_S
GAP_GROWTH = 1.5
TURN_BLOCKS = 256


class Retainer:
    def __init__(self, bays: list[Bay], published: Published, writer: Writer) -> None:
        self._bays, self._published, self._writer = bays, published, writer
        self._now, self._serials = 0.0, count()
        self._unreadable: set[Bay] = set()
        # A heap: when to look at some writes, how long it will have waited for that, and whether a
        # move has brought them.
        self._due: list[tuple[float, int, float, bool, bytes, Numbers]] = []
        for segment in published.pins.segments:  # that the ledger has given
            self._look_later(segment, FIRST_GAP_S, is_handed=False)

    def add(self, segment: Segment) -> None:
        is_handed = self._writer.is_moving_in
        if not segment.on_disk:
            self._writer.offer_retained(segment, is_handed)
        self._look_later(segment, 0.0 if segment.on_disk else FIRST_GAP_S, is_handed)

    def turn(self, now: float) -> bool:
        """True if the next should follow at once."""
        self._now, blocks = now, 0
        unreadable = {bay for bay in self._bays if bay.unreadable_s > DRIVE_REST_S}
        self._published.pins.may_lack_some |= bool(unreadable - self._unreadable)
        self._unreadable = unreadable
        while self._due and self._due[0][0] <= now and blocks < TURN_BLOCKS:
            _, _, gap_s, is_handed, packed_ids, stamps = heappop(self._due)
            blocks += len(stamps)
            for segment in self._published.isolate_exactly(shared_ids(packed_ids), stamps):
                if segment.pinned and self._is_taken_over(segment, gap_s > COMMIT_S, is_handed):
                    self._published.pass_on(segment)
                elif segment.pinned:
                    next_s = min(max(GAP_GROWTH * gap_s, FIRST_GAP_S), RECOVERY_S)
                    self._look_later(segment, next_s, is_handed)
        return blocks >= TURN_BLOCKS

    def _look_later(self, segment: Segment, gap_s: float, is_handed: bool) -> None:
        writes = is_handed, segment.packed_ids, segment.stamps
        heappush(self._due, (self._now + gap_s, next(self._serials), gap_s, *writes))

    def _is_taken_over(self, segment: Segment, is_overdue: bool, is_handed: bool) -> bool:
        found = find(self._bays, segment.ids, segment.stamps, range(segment.count))
        spots = [spot for _, spot in found]
        if len(spots) < segment.count:
            if is_overdue or segment.on_disk:
                self._writer.offer_retained(segment, is_handed)
            return False
        keeping = segment.keeping
        is_kept = all(
            bay.amend(region, entry, keeping, is_promised=True) for bay, region, entry in spots
        )
        if is_overdue and not is_kept:  # the ring cannot spare the place where it lies
            self._writer.offer_retained(segment, is_handed)
        return is_kept and all(bay.has_saved(region, entry) for bay, region, entry in spots)
