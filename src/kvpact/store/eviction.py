"""Chooses which blocks a full node drops: an LRU that learns whom to give a head start.

Blocks are sorted into tiers by how often the node has seen them, counting sightings from before an
eviction. Each tier is an LRU queue with a lifetime, and the victim is the segment whose last use
plus its tier's lifetime comes first. With equal lifetimes that is plain LRU, which is how a node
starts. The node counts at what age each tier's blocks are wanted again, evicted ones included, and
twice a turnover shares its capacity out where it would have earned the most hits.

A chain goes from its tail. A block is wanted whenever its successor is, so it was seen at least as
often and as lately; lifetimes never fall with the tier; and of blocks used together, the later
ones are queued first.

Whatever has been learned, a new block is spared until a tenth of the capacity has been written
after it: published after it, or staged after it and not aborted.

The clock is the count of bytes published. A turnover is one capacity of it.
"""

from collections import OrderedDict
from typing import NamedTuple

from kvpact.identity import ID_BYTES
from kvpact.store.segment import Segment, common_length

TIERS = 5
FLOOR_SHARE = 0.1
HORIZON_TURNOVERS = 8
"""The greatest age at which reuse is counted, and so the longest lifetime."""
STEPS_PER_TURNOVER = 4
PLANS_PER_TURNOVER = 2
HALF_LIFE_TURNOVERS = 6
HALF_LIFE_SEGMENTS = 600
"""Old traffic counts half after both have been written, so a small node still has a fair sample."""
GHOST_TURNOVERS = 7
GHOST_COST_BYTES = 500  # of the node's own memory, and one more for each of its blocks

_STEPS = HORIZON_TURNOVERS * STEPS_PER_TURNOVER
_NEXT_TIER = (*range(1, TIERS), TIERS - 1)
_SPARED = TIERS  # the queue of victims that are still too new


class _Ghost(NamedTuple):
    """An evicted segment, filed under its first block."""

    last_bytes: bytes  # of each block's id: enough to tell how much of it has come back
    tier: int
    used_at: int
    evicted_at: int


def _last_bytes(ids: list[bytes]) -> bytes:
    return b"".join(ids)[ID_BYTES - 1 :: ID_BYTES]


class Policy:
    """Tracks one node's published segments."""

    def __init__(self, capacity_bytes: int, ghost_memory_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._floor_bytes = int(capacity_bytes * FLOOR_SHARE) + 1
        self._step_bytes = max(1, capacity_bytes // STEPS_PER_TURNOVER)
        self._plan_every_bytes = max(1, capacity_bytes // PLANS_PER_TURNOVER)
        self._clock = 0
        self.taken_bytes = 0  # by staged writes, less those that were never published
        self.held_bytes = 0
        self.held_segments = 0
        # The parts of a segment that was split share its turn, in the order of their chain.
        self._queues = [OrderedDict[int, list[Segment]]() for _ in range(TIERS + 1)]
        self._turns = 0
        self._ghosts: OrderedDict[bytes, _Ghost] = OrderedDict()
        self._ghost_room_bytes = ghost_memory_bytes  # what is left of it

        # Decaying sums of bytes: written, entering each tier, and wanted again at each age.
        self._written = 0.0
        self._entered = [0.0] * TIERS
        self._reused = [[0.0] * _STEPS for _ in range(TIERS)]
        self._planned_at = 0
        self._lifetimes = [0] * TIERS

    def remembers(self, block: bytes) -> bool:
        return block in self._ghosts

    def sort(self, segment: Segment) -> list[Segment]:
        """Give a new segment its tier, splitting it where its blocks differ in their past."""
        ghosts = self._ghosts
        if ghosts.keys().isdisjoint(segment.ids):
            return [segment]
        parts = []
        while True:
            ids = segment.ids
            if ghost := ghosts.pop(ids[0], None):
                self._ghost_room_bytes += GHOST_COST_BYTES + len(ghost.last_bytes)
                count = common_length(ghost.last_bytes, _last_bytes(ids))
            else:
                count = next((at for at, block in enumerate(ids) if block in ghosts), len(ids))
            rest = segment.split(count) if count < len(ids) else None
            if ghost:
                segment.tier = self._count_reuse(ghost.tier, ghost.used_at, segment.total_bytes)
            parts.append(segment)
            if rest is None:
                return parts
            segment = rest

    def add(self, segments: list[Segment], earlier: list[Segment]) -> None:
        """An offload was published. `earlier` are held segments that come before it in its run."""
        for segment in segments:
            size = segment.total_bytes
            self._clock += size
            self.held_bytes += size
            self._entered[segment.tier] += size
        self.held_segments += len(segments)
        for segment in reversed(segments):
            segment.published_at, segment.taken_at = self._clock, self.taken_bytes
            self._enqueue(segment)
        for segment in reversed(earlier):
            self._dequeue(segment)
            self._enqueue(segment)
        if self._clock - self._planned_at >= self._plan_every_bytes:
            self._plan()

    def touch(self, segments: list[Segment]) -> None:
        """A stretch of a chain was matched, reloaded or offered again."""
        for segment in reversed(segments):
            size = segment.total_bytes
            self._dequeue(segment)
            segment.tier = self._count_reuse(segment.tier, segment.used_at, size)
            self._entered[segment.tier] += size
            self._enqueue(segment)

    def split(self, head: Segment, tail: Segment) -> None:
        parts = self._queues[head.queue][head.turn]
        parts.insert(parts.index(head) + 1, tail)
        self.held_segments += 1

    def remove(self, segment: Segment, remember: bool) -> None:
        """`remember` if its blocks may come back, and would then be worth more than new ones."""
        self._dequeue(segment)
        self.held_bytes -= segment.total_bytes
        self.held_segments -= 1
        ghosts = self._ghosts
        if remember and segment.ids[0] not in ghosts:
            ghost = _Ghost(_last_bytes(segment.ids), segment.tier, segment.used_at, self._clock)
            ghosts[segment.ids[0]] = ghost
            self._ghost_room_bytes -= GHOST_COST_BYTES + len(ghost.last_bytes)
        horizon = self._clock - GHOST_TURNOVERS * self._capacity_bytes
        while ghosts and (
            self._ghost_room_bytes < 0 or next(iter(ghosts.values())).evicted_at < horizon
        ):
            self._ghost_room_bytes += GHOST_COST_BYTES + len(ghosts.popitem(False)[1].last_bytes)

    def victim(self, incoming_bytes: int = 0) -> Segment | None:
        """The segment whose tail should make room for a write. None if all are too new."""
        published_by = self._clock - self._floor_bytes
        taken_by = self.taken_bytes + incoming_bytes - self._floor_bytes

        def may_go(segment: Segment) -> bool:
            return segment.published_at <= published_by or segment.taken_at <= taken_by

        spared = self._queues[_SPARED]
        if spared and may_go(oldest := next(iter(spared.values()))[-1]):
            return oldest
        while queue := self._soonest_queue():
            turn, parts = next(iter(queue.items()))
            if may_go(parts[-1]):
                return parts[-1]
            spared[turn] = queue.pop(turn)
            for part in parts:
                part.queue = _SPARED
        return None

    def last_resort(self) -> Segment | None:
        """When there is no victim. If new blocks hold half of the node, one offload alone brought
        most of them, and its blocks count as written after one another. Otherwise staged writes
        fill the node, and their verdicts will make room or move the clock on."""
        if self.held_bytes <= self._capacity_bytes // 2:
            return None
        lasts = (parts[-1] for parts in self._queues[_SPARED].values())
        return min(lasts, key=lambda segment: segment.published_at)

    def _enqueue(self, segment: Segment) -> None:
        self._turns += 1
        segment.queue, segment.turn, segment.used_at = segment.tier, self._turns, self._clock
        self._queues[segment.tier][self._turns] = [segment]

    def _dequeue(self, segment: Segment) -> None:
        queue = self._queues[segment.queue]
        parts = queue[segment.turn]
        if len(parts) == 1:
            del queue[segment.turn]
        else:
            parts.remove(segment)

    def _count_reuse(self, tier: int, used_at: int, size: int) -> int:
        """Records that blocks were wanted again, and returns their new tier."""
        step = (self._clock - used_at) // self._step_bytes
        if step < _STEPS:
            self._reused[tier][step] += size
        return _NEXT_TIER[tier]

    def _soonest_queue(self) -> OrderedDict[int, list[Segment]] | None:
        soonest, soonest_due = None, 0
        for queue, lifetime in zip(self._queues, self._lifetimes, strict=False):
            if queue:
                due = queue[next(iter(queue))][0].used_at + lifetime
                if soonest is None or due < soonest_due:
                    soonest, soonest_due = queue, due
        return soonest

    def _plan(self) -> None:
        self._written += self._clock - self._planned_at
        self._planned_at = self._clock
        # What is held, not the capacity: staged writes take a share of that.
        room = self._written * self.held_bytes / self._step_bytes
        steps = _rising_lifetimes(room, self._entered, self._reused)
        self._lifetimes = [int(step * self._step_bytes) for step in steps]

        half_life = HALF_LIFE_TURNOVERS + HALF_LIFE_SEGMENTS / self.held_segments
        decay = 0.5 ** (1 / (half_life * PLANS_PER_TURNOVER))
        self._written *= decay
        self._entered = [size * decay for size in self._entered]
        self._reused = [[size * decay for size in ages] for ages in self._reused]


class _Extension(NamedTuple):
    """Keeping a tier's blocks some steps longer: the bytes hit, and the byte-steps of room used."""

    hits: float
    room: float
    steps: int


def _extensions(entered: float, reused: list[float]) -> list[_Extension]:
    """A tier's successive extensions, each paying less than the last.

    A lean step is merged with a richer one after it, since a block must live through the first to
    reach the second: a chat is seldom resumed within seconds, and often within minutes.
    """
    extensions: list[_Extension] = []
    waiting = entered
    for hits in reused:
        room, steps = max(waiting - hits / 2, 1.0), 1
        waiting -= hits
        while extensions and extensions[-1].hits * room <= hits * extensions[-1].room:
            lean = extensions.pop()
            hits, room, steps = hits + lean.hits, room + lean.room, steps + lean.steps
        extensions.append(_Extension(hits, room, steps))
    return extensions


def _share_out(room: float, entered: list[float], reused: list[list[float]]) -> list[float]:
    """Each tier's lifetime in steps, from buying the best-paying extensions until room runs out."""
    offers = [
        (tier, extension)
        for tier in range(len(entered))
        for extension in _extensions(entered[tier], reused[tier])
        if extension.hits
    ]
    offers.sort(key=lambda offer: offer[1].room / offer[1].hits)
    lifetimes = [0.0] * len(entered)
    for tier, extension in offers:
        lifetimes[tier] += extension.steps * min(1.0, room / extension.room)
        room -= extension.room
        if room <= 0:
            break
    return lifetimes


def _rising_lifetimes(room: float, entered: list[float], reused: list[list[float]]) -> list[float]:
    """Shares the room out, treating a tier as one with the next wherever it would outlive it."""
    lifetimes = _share_out(room, entered, reused)
    for low in range(len(entered) - 1):
        if lifetimes[low] > lifetimes[low + 1]:
            entered, reused = entered.copy(), reused.copy()
            entered[low] += entered.pop(low + 1)
            reused[low] = [a + b for a, b in zip(reused[low], reused.pop(low + 1), strict=True)]
            lifetimes = _rising_lifetimes(room, entered, reused)
            lifetimes.insert(low, lifetimes[low])
            break
    return lifetimes
