"""Complete writes whose verdicts do not come, and which of them a full node may evict. Pure: no I/O
and no clock.

An offload that has been silent for EXPIRY_S is an *orphan*. It has only its complete writes left,
and keeps them until its verdict comes or their room is needed. Nobody waits for it.

The node cannot tell a dead replica from a broken link. After a death it must take offloads again
within 10 s, and behind a broken link the writes may have been reported `stored`. So it treats them
as it would if they were published: it evicts no more than it needs, the oldest first, and none
until a tenth of its capacity has been written after it, nor while it is retained.
"""

from collections import OrderedDict
from collections.abc import Collection, Iterator
from itertools import starmap
from math import inf

from kvpact.node.eviction.policy import FLOOR_SHARE
from kvpact.node.index.staging import Staging
from kvpact.node.index.writes import Writes
from kvpact.node.memory.arena import Arena, footprint
from kvpact.timing import ORPHANED_S

LEAST_SHARE = 1 / 128  # of the capacity, since each search looks at all staged writes


class Orphans:
    def __init__(self) -> None:
        self.by_tag: OrderedDict[bytes, Staging] = OrderedDict()  # the longest silent first
        self.positions = 0  # of them all

    @property
    def oldest(self) -> Staging | None:
        return next(iter(self.by_tag.values()), None)

    def next_to_go(self, clock_s: float) -> tuple[Staging, Writes] | None:
        """The last writes of the oldest, of those that are not retained."""
        for orphan in self.by_tag.values():
            if orphan.spared_until_s <= clock_s:
                for writes in reversed(orphan.writes.values()):
                    if not _is_retained(writes, clock_s):
                        return orphan, writes
                orphan.spared_until_s = min(each.retained_s for each in orphan.writes.values())
        return None

    def add(self, staging: Staging) -> None:
        staging.spared_until_s = -inf
        self.by_tag[staging.offload.tag] = staging
        self.positions += staging.positions

    def take(self, tag: bytes) -> Staging | None:
        if staging := self.by_tag.pop(tag, None):
            self.positions -= staging.positions
        return staging


def evictable(
    stagings: Collection[Staging],
    asking: Staging,
    wanted_bytes: int,
    arena: Arena,
    now: float,
    clock_s: float,
) -> Iterator[tuple[Staging, Writes, int]]:
    """Writes, and how many of the first of them the caller is to free before it asks for more.
    `stagings` has the longest silent first."""
    if arena.free_bytes >= wanted_bytes or now - next(iter(stagings)).heard_s < ORPHANED_S:
        return
    enough_bytes = max(wanted_bytes, int(arena.capacity_bytes * LEAST_SHARE))
    staged = [(staging, writes) for staging in stagings for writes in staging.distinct_writes()]
    orphans = [(s, w) for s, w in staged if now - s.heard_s >= ORPHANED_S and not w.arriving]
    orphans = [(s, w) for s, w in orphans if not _is_retained(w, clock_s)]
    # The offload that needs the room is written after them, as far as it can fit. Other live ones
    # do not count, since their verdicts will make room.
    room_bytes = arena.capacity_bytes - sum(starmap(_bytes, staged)) + sum(starmap(_bytes, orphans))
    later_bytes = min(wanted_bytes, room_bytes)
    later_bytes += sum(_bytes(asking, writes) for writes in asking.distinct_writes())
    later_bytes += sum(_bytes(staging, writes) for staging, writes in orphans if writes.order)
    for staging, writes in sorted(orphans, key=lambda pair: pair[1].order):
        size, count = footprint(staging.origin.size), len(writes.ids)
        if writes.order:  # an incomplete write comes first, and was never reported `stored`
            count = min(count, int((later_bytes - arena.capacity_bytes * FLOOR_SHARE) // size))
            later_bytes -= _bytes(staging, writes)
        count = min(count, -((arena.free_bytes - enough_bytes) // size))
        if count > 0:
            yield staging, writes, count


def _is_retained(writes: Writes, clock_s: float) -> bool:
    return writes.order > 0 and writes.retained_s > clock_s


def _bytes(staging: Staging, writes: Writes) -> int:
    return writes.total_bytes(staging.origin.size)
