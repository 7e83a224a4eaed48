"""A node's segments, the least worthy first and the sheltered last. Pure: no I/O and no clock.

Of equals, the one unused for longest comes first. A block that lies deep in its chain is worth
less, since it is of use only while all that comes before it is kept, on other nodes too.

A block that a disk has is worth only the hits that would come after the disk has dropped it, which
are mostly none. Of equals it comes first.

A chain is evicted from its end, never from its middle, for these reasons:

- A block is wanted whenever its successor is, so its tier is no lower, and nor is its worth.
- A later block of a run is at least as deep.
- Of blocks that were used together, the later ones are queued first.
"""

from collections import defaultdict
from collections.abc import Iterator
from heapq import merge
from itertools import chain, filterfalse, islice, product
from operator import attrgetter

from kvpact.node.eviction.worths import HORIZON_STEPS, TIERS, Worths
from kvpact.node.memory.segment import Segment

DEPTH_DISCOUNTS = (1.0, 0.87, 0.8, 0.76)
SHALLOW_BLOCKS = 64  # into its offload, for depth 0; each further depth reaches twice as far

_use_number, _holds = attrgetter("use_number"), attrgetter("holds")

_Cohort = tuple[int, int, int, bool, bool]
"""The step of a segment's last use, its tier, its depth, whether it is costly, and whether it is on
a disk. Segments with the same are worth the same, and stand in one queue."""
_EITHER = False, True
_SHELTERS: list[_Cohort] = [(-1, 0, 0, costly, False) for costly in _EITHER]  # for all sheltered
_PINNED: _Cohort = -2, 0, 0, False, False  # which has no rank


def depth_at(position: int) -> int:
    """For blocks that begin so far into an offload. An offload begins at its chain's first miss,
    so they are at least that far into the chain."""
    return min((position // SHALLOW_BLOCKS).bit_length(), len(DEPTH_DISCOUNTS) - 1)


class Ranking:
    def __init__(self, worths: Worths, step_bytes: int) -> None:
        self.disk_steps = 0  # for which a disk keeps a block
        self._worths = worths
        self._step_bytes = step_bytes
        # Each queue is a linked list, since a large dict would stop the node whenever it grew.
        self._firsts: dict[_Cohort, Segment] = {}
        self._lasts: dict[_Cohort, Segment] = {}
        self._ranks: list[list[_Cohort]] = []
        self._ranked: set[_Cohort] = set()  # all that are in `_ranks`
        self._ranked_step = -1

    def __del__(self) -> None:
        """The collector does not see segments, so it cannot undo their links."""
        for first in self._firsts.values():
            segment: Segment | None = first
            while segment:
                behind, segment.ahead, segment.behind = segment.behind, None, None
                segment = behind

    @property
    def first_sheltered(self) -> Segment | None:
        return min(filter(None, map(self._firsts.get, _SHELTERS)), key=_use_number, default=None)

    def enqueue(self, segment: Segment) -> None:
        cohort = self._cohort(segment)
        if last := self._lasts.get(cohort):
            last.behind, segment.ahead = segment, last
        else:
            self._firsts[cohort] = segment
            if cohort not in self._ranked:
                self.rank_again()
        self._lasts[cohort] = segment

    def dequeue(self, segment: Segment) -> None:
        ahead, behind, cohort = segment.ahead, segment.behind, self._cohort(segment)
        segment.ahead = segment.behind = None
        if ahead:
            ahead.behind = behind
        elif behind:
            self._firsts[cohort] = behind
        if behind:
            behind.ahead = ahead
        elif ahead:
            self._lasts[cohort] = ahead
        else:
            del self._firsts[cohort], self._lasts[cohort]

    def split(self, head: Segment, tail: Segment) -> None:
        """The tail goes just ahead of its head."""
        tail.ahead, tail.behind, head.ahead = head.ahead, head, tail
        if tail.ahead:
            tail.ahead.behind = tail
        else:
            self._firsts[self._cohort(head)] = tail

    def rank_again(self) -> None:
        """At the next need, as when the worths have changed."""
        self._ranked_step = -1

    def firsts(self, clock: int) -> Iterator[Segment]:
        """The first of each queue that is not held, and then the held ones that are first."""
        held = list[Segment]()
        for equals in self._by_rank(clock):
            if any(map(_holds, equals)):
                held += filter(_holds, equals)
                equals = [
                    s for each in equals for s in islice(filterfalse(_holds, queue_from(each)), 1)
                ]
            yield from sorted(equals, key=_use_number)
        yield from held

    def segments(self, clock: int) -> Iterator[Segment]:
        """The held ones come last."""
        for choose in filterfalse, filter:
            for equals in self._by_rank(clock):
                yield from choose(_holds, merge(*map(queue_from, equals), key=_use_number))

    def _by_rank(self, clock: int) -> Iterator[list[Segment]]:
        """The first of each queue. Those of one worth and one step come together."""
        now, firsts = clock // self._step_bytes, self._firsts
        if self._ranked_step != now:
            ranks = defaultdict(list)
            depths, places = range(len(DEPTH_DISCOUNTS)), _EITHER[: 1 + bool(self.disk_steps)]
            coming = product([now], range(TIERS), depths, _EITHER, places)
            for cohort in {*firsts, *coming} - {*_SHELTERS, _PINNED}:
                step, tier, depth, _, on_disk = cohort
                worths, discount = self._worths.by_tier[tier], DEPTH_DISCOUNTS[depth]
                worth = worths[min(now - step, HORIZON_STEPS)] * discount
                at_risk = worths[min(now - step + self.disk_steps * on_disk, HORIZON_STEPS)]
                ranks[at_risk * discount, not on_disk, worth, step].append(cohort)
            self._ranks = [ranks[rank] for rank in sorted(ranks)] + [_SHELTERS]
            self._ranked, self._ranked_step = set(chain(*self._ranks)), now
        for cohorts in self._ranks:
            if equals := [firsts[cohort] for cohort in cohorts if cohort in firsts]:
                yield equals

    def _cohort(self, segment: Segment) -> _Cohort:
        if segment.pinned:
            return _PINNED
        if segment.sheltered:
            return _SHELTERS[segment.costly]
        step = segment.used_at // self._step_bytes
        return step, segment.tier, segment.depth, segment.costly, segment.on_disk


def queue_from(segment: Segment | None) -> Iterator[Segment]:
    while segment:
        yield segment
        segment = segment.behind
