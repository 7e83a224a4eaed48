"""What a node remembers of blocks that it no longer holds. Pure: no I/O and no clock."""

from collections import deque

from msgspec import Struct

from kvpact.keys.identity import ID_BYTES
from kvpact.node.memory._native import IdTable
from kvpact.node.memory.segment import Period, Segment, common_length

GHOST_COST_BYTES = 400  # of the node's own memory, and one more for each of its blocks
MAX_EXPIRED_AT_ONCE = 4  # for each new ghost, so that no one eviction pays for thousands


class Ghost(Struct, gc=False):
    """A segment that has gone, filed under its first block."""

    first_id: bytes
    last_bytes: bytes  # of each block's id: enough to tell how much of it has come back
    tier: int
    used_at: int
    period: Period | None
    gone_at: int
    sightings: int

    def blocks_in(self, segment: Segment) -> int:
        """For a segment that begins with the same block."""
        return common_length(self.last_bytes, _last_bytes(segment))


def _last_bytes(segment: Segment) -> bytes:
    return segment.packed_ids[ID_BYTES - 1 :: ID_BYTES]


class Ghosts:
    def __init__(self, limit_bytes: int, life_bytes: int) -> None:
        """A ghost lasts until `life_bytes` have been published, unless memory runs short."""
        self.limit_bytes = limit_bytes
        self.by_first_id: IdTable[Ghost] = IdTable()
        self._life_bytes = life_bytes
        self._by_age: deque[Ghost] = deque()  # those that have come back too
        self._bytes = 0

    def add(self, segment: Segment, clock: int) -> None:
        if (first_id := segment.first_id) in self.by_first_id:
            return
        last_bytes, by_age = _last_bytes(segment), self._by_age
        past = segment.tier, segment.used_at, segment.period
        ghost = Ghost(first_id, last_bytes, *past, clock, segment.sightings)
        self.by_first_id.put(first_id, ghost)
        by_age.append(ghost)
        self._bytes += GHOST_COST_BYTES + len(last_bytes)
        for _ in range(MAX_EXPIRED_AT_ONCE):
            if clock - by_age[0].gone_at <= self._life_bytes:
                break
            self._forget_oldest()
        while self._bytes > self.limit_bytes:
            self._forget_oldest()

    def _forget_oldest(self) -> None:
        ghost = self._by_age.popleft()
        self._bytes -= GHOST_COST_BYTES + len(ghost.last_bytes)
        if self.by_first_id.get(ghost.first_id) is ghost:
            self.by_first_id.remove(ghost.first_id)
