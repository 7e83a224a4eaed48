"""Chooses which blocks a full node drops: those that promise the fewest hits for their room.

Blocks are sorted into tiers by how often and how promptly they have come back, counting sightings
from before an eviction. The node counts at what age each tier's blocks are wanted again, evicted
ones included. From that it works out what a block of each tier and age is worth, and evicts the
least worthy first, and of equals the one unused for longest. A block that lies deep in its chain is
worth less, since it is of use only while other nodes keep all that comes before it.

A chain goes from its tail. A block is wanted whenever its successor is, so its tier is no lower;
worth never falls with the tier; depth never falls along a run; and of blocks used together, the
later ones are queued first.

Whatever has been learned, a new block is spared until a tenth of the capacity has been written
after it: published after it, or staged after it and not aborted.

The clock is the count of bytes published. A turnover is one capacity of it.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Iterator
from heapq import merge
from itertools import product
from operator import attrgetter
from typing import NamedTuple

from kvpact.identity import ID_BYTES
from kvpact.store.segment import Segment, common_length

TIERS = 9
PROMPT_TURNOVERS = 3
"""A block that is wanted again at a lower age rises by two tiers, and at a higher one by one.
Past the horizon it keeps its tier, or takes the first if it had none."""
DEPTH_DISCOUNTS = (1.0, 0.87, 0.8, 0.76)
SHALLOW_BLOCKS = 64  # into its offload, for depth 0; each further depth reaches twice as far
FLOOR_SHARE = 0.1
HORIZON_TURNOVERS = 8
"""The greatest age at which reuse is counted. An older block is worth nothing."""
STEPS_PER_TURNOVER = 4
PLANS_PER_TURNOVER = 2
HALF_LIFE_TURNOVERS = 5
HALF_LIFE_SEGMENTS = 600
"""Old traffic counts half after both have been written, so a small node still has a fair sample."""
PRIOR_TURNOVERS = 1.5
"""The weight of a standing guess, beside the counts: blocks seen more often return more often, and
at the same ages as others."""
LEAST_WAITING_SHARE = 0.75  # so that a few late returns do not look like a certainty
GHOST_TURNOVERS = 32
MAX_GHOSTS_BYTES = 128 << 20
GHOST_COST_BYTES = 500  # of the node's own memory, and one more for each of its blocks

_STEPS = HORIZON_TURNOVERS * STEPS_PER_TURNOVER
_PROMPT_STEPS = PROMPT_TURNOVERS * STEPS_PER_TURNOVER
_NEXT_TIER = (*range(1, TIERS), TIERS - 1)
_TIER_AFTER_NEXT = (*_NEXT_TIER[1:], TIERS - 1)
_turn = attrgetter("turn")

_Key = tuple[int, int, int]
"""The step of a segment's last use, its tier and its depth."""
_Cohort = OrderedDict[int, list[Segment]]
"""The segments with one key, by turn. The parts of a segment that was split share its turn, in the
order of their chain."""


class _Ghost(NamedTuple):
    """An evicted segment, filed under its first block."""

    last_bytes: bytes  # of each block's id: enough to tell how much of it has come back
    tier: int
    used_at: int
    evicted_at: int


def depth_at(position: int) -> int:
    """For blocks that begin so far into an offload. An offload begins at its chain's first miss,
    so they are at least that far into the chain."""
    return min((position // SHALLOW_BLOCKS).bit_length(), len(DEPTH_DISCOUNTS) - 1)


def _unused(segment: Segment) -> bool:
    """Since it was published, as far as the clock can tell."""
    return not segment.tier or (segment.used_at == segment.published_at and not segment.walked)


def _last_bytes(segment: Segment) -> bytes:
    return segment.packed_ids[ID_BYTES - 1 :: ID_BYTES]


class Policy:
    """Tracks one node's published segments."""

    def __init__(self, capacity_bytes: int, ghost_limit_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._floor_bytes = int(capacity_bytes * FLOOR_SHARE) + 1
        self._step_bytes = max(1, capacity_bytes // STEPS_PER_TURNOVER)
        self._plan_every_bytes = max(1, capacity_bytes // PLANS_PER_TURNOVER)
        self._clock = 0
        self.taken_bytes = 0  # by staged writes, less those that were never published
        self.held_bytes = 0
        self.held_segments = 0
        self._cohorts = defaultdict[_Key, _Cohort](OrderedDict)
        self._ranking: list[list[_Key]] = []
        self._ranked_step = -1
        self._turns = 0
        self._ghosts: OrderedDict[bytes, _Ghost] = OrderedDict()
        self._ghost_bytes, self.ghost_limit_bytes = 0, min(ghost_limit_bytes, MAX_GHOSTS_BYTES)

        # Decaying sums of bytes: entering each tier, and wanted again at each age.
        self._entered = [0.0] * TIERS
        self._reused = [[0.0] * _STEPS for _ in range(TIERS)]
        self._planned_at = 0
        self._worths = [[0.0] * (_STEPS + 1) for _ in range(TIERS)]

    def remembers(self, block: bytes) -> bool:
        return block in self._ghosts

    def sort(self, segment: Segment) -> list[Segment]:
        """Give a new segment its tier, splitting it where its blocks differ in their past."""
        ghosts, ids = self._ghosts, segment.ids
        if ghosts.keys().isdisjoint(ids):
            return [segment]
        parts = []
        while True:
            if ghost := ghosts.pop(ids[0], None):
                self._ghost_bytes -= GHOST_COST_BYTES + len(ghost.last_bytes)
                count = common_length(ghost.last_bytes, _last_bytes(segment))
            else:
                count = next((at for at, block in enumerate(ids) if block in ghosts), len(ids))
            rest = segment.split(count) if count < len(ids) else None
            if ghost:
                segment.tier = self._count_reuse(ghost.tier, ghost.used_at, segment.total_bytes)
            parts.append(segment)
            if rest is None:
                return parts
            segment, ids = rest, ids[count:]

    def add(self, segments: list[Segment], earlier: list[Segment]) -> None:
        """An offload was published. `earlier` are held segments that come before it in its run."""
        depth = earlier[-1].depth if earlier else 0
        for segment in segments:
            depth = segment.depth = max(segment.depth, depth)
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
        parts = self._cohorts[self._key(head)][head.turn]
        parts.insert(parts.index(head) + 1, tail)
        self.held_segments += 1

    def remove(self, segment: Segment, remember: bool) -> None:
        """`remember` if its blocks may come back, and would then be worth more than new ones."""
        self._dequeue(segment)
        self.held_bytes -= segment.total_bytes
        self.held_segments -= 1
        ghosts = self._ghosts
        if remember and segment.first_id not in ghosts:
            ghost = _Ghost(_last_bytes(segment), segment.tier, segment.used_at, self._clock)
            ghosts[segment.first_id] = ghost
            self._ghost_bytes += GHOST_COST_BYTES + len(ghost.last_bytes)
        horizon = self._clock - GHOST_TURNOVERS * self._capacity_bytes
        while ghosts and (
            self._ghost_bytes > self.ghost_limit_bytes
            or next(iter(ghosts.values())).evicted_at < horizon
        ):
            self._ghost_bytes -= GHOST_COST_BYTES + len(ghosts.popitem(False)[1].last_bytes)

    def victim(self, incoming_bytes: int = 0) -> Segment | None:
        """The segment whose tail should make room for a write. None if all are too new."""
        long_ago = self._clock - self._floor_bytes
        taken_long_ago = self.taken_bytes + incoming_bytes - self._floor_bytes

        def may_go(segment: Segment) -> bool:
            return segment.published_at <= long_ago or segment.taken_at <= taken_long_ago

        # Blocks that were just matched are about to be reloaded, so they go only if they must.
        for equals in self._ranked():
            for oldest in sorted([next(iter(c.values()))[-1] for c in equals], key=_turn):
                if oldest.used_at <= long_ago or (_unused(oldest) and may_go(oldest)):
                    return oldest
        return next(filter(may_go, self._tails()), None)

    def last_resort(self) -> Segment | None:
        """When there is no victim. If new blocks hold half of the node, one offload alone brought
        most of them, and its blocks count as written after one another. Otherwise staged writes
        fill the node, and their verdicts will make room or move the clock on."""
        if self.held_bytes <= self._capacity_bytes // 2:
            return None
        return min(self._tails(), key=lambda segment: (segment.published_at, segment.turn))

    def _tails(self) -> Iterator[Segment]:
        for equals in self._ranked():
            yield from merge(*[(parts[-1] for parts in c.values()) for c in equals], key=_turn)

    def _ranked(self) -> Iterator[list[_Cohort]]:
        """The cohorts, the least worthy first. Those of one worth and one step come together."""
        now, cohorts = self._clock // self._step_bytes, self._cohorts
        if self._ranked_step != now:
            ranks = defaultdict(list)
            for key in {*cohorts, *product([now], range(TIERS), range(len(DEPTH_DISCOUNTS)))}:
                step, tier, depth = key
                worth = self._worths[tier][min(now - step, _STEPS)]
                ranks[worth * DEPTH_DISCOUNTS[depth], step].append(key)
            self._ranking, self._ranked_step = [ranks[rank] for rank in sorted(ranks)], now
        for keys in self._ranking:
            if equals := [cohorts[key] for key in keys if key in cohorts]:
                yield equals

    def _key(self, segment: Segment) -> _Key:
        return segment.used_at // self._step_bytes, segment.tier, segment.depth

    def _enqueue(self, segment: Segment) -> None:
        self._turns += 1
        segment.turn, segment.used_at = self._turns, self._clock
        self._cohorts[self._key(segment)][self._turns] = [segment]

    def _dequeue(self, segment: Segment) -> None:
        cohort = self._cohorts[key := self._key(segment)]
        if len(parts := cohort[segment.turn]) > 1:
            parts.remove(segment)
        elif len(cohort) > 1:
            del cohort[segment.turn]
        else:
            del self._cohorts[key]

    def _count_reuse(self, tier: int, used_at: int, size: int) -> int:
        """Records that blocks were wanted again, and returns their new tier."""
        age = self._clock // self._step_bytes - used_at // self._step_bytes
        if age >= _STEPS:
            return max(tier, 1)
        self._reused[tier][age] += size
        return _TIER_AFTER_NEXT[tier] if age < _PROMPT_STEPS else _NEXT_TIER[tier]

    def _plan(self) -> None:
        self._planned_at, self._ranked_step = self._clock, -1
        least = [0.0] * (_STEPS + 1)
        # The top tier is left out, since a shared prompt's returns would drown all others.
        even = self._capacity_bytes / _STEPS
        usual = [even + sum(sizes) for sizes in zip(*self._reused[:-1], strict=True)]
        for tier in range(TIERS):
            guessed = PRIOR_TURNOVERS * self._capacity_bytes if tier else 0
            returns = guessed * tier / (tier + 2) / sum(usual)
            reused = [
                own + returns * size for own, size in zip(self._reused[tier], usual, strict=True)
            ]
            worths = _worths(self._entered[tier] + guessed, reused)
            least = self._worths[tier] = list(map(max, worths, least))

        half_life = HALF_LIFE_TURNOVERS + HALF_LIFE_SEGMENTS / self.held_segments
        decay = 0.5 ** (1 / (half_life * PLANS_PER_TURNOVER))
        self._entered = [size * decay for size in self._entered]
        self._reused = [[size * decay for size in ages] for ages in self._reused]


def _worths(entered: float, reused: list[float]) -> list[float]:
    """For each age, the hits that keeping a tier's blocks one step longer earns for its room.

    A lean step is merged with a richer one after it, since a block must live through the first to
    reach the second: a chat is seldom resumed within seconds, and often within minutes. So worth
    never rises with age, and nodes that hold parts of one chain keep or evict them alike.
    """
    stays: list[tuple[float, float, int]] = []  # hits, room and steps; each pays less than the last
    waiting = entered
    for hits in reused:
        room, steps = max(waiting - hits / 2, entered * LEAST_WAITING_SHARE, 1.0), 1
        waiting -= hits
        while stays and stays[-1][0] * room <= hits * stays[-1][1]:
            lean_hits, lean_room, lean_steps = stays.pop()
            hits, room, steps = hits + lean_hits, room + lean_room, steps + lean_steps
        stays.append((hits, room, steps))
    return [hits / room for hits, room, steps in stays for _ in range(steps)] + [0.0]
