"""Learns what a node's blocks are worth. Pure: no I/O and no clock.

Blocks are sorted into *tiers* by how often and how promptly they have come back, counting sightings
from before an eviction. The node counts at what age each tier's blocks are wanted again, evicted
ones included. From that it works out a block's *worth* for each tier and age: the hits that
keeping it longer will earn for the room that it takes.

Time is the count of bytes that the node has published. A *turnover* is one capacity of it, and a
*step* a quarter of that.
"""

from collections.abc import Iterable, Iterator

TIERS = 9
STEPS_PER_TURNOVER = 4
PROMPT_STEPS = 3 * STEPS_PER_TURNOVER
"""A block that is wanted again at a lower age rises by two tiers, and at a higher one by one."""
HORIZON_STEPS = 8 * STEPS_PER_TURNOVER
"""An older block is worth nothing. If it returns it keeps its tier, or takes the first."""
HALF_LIFE_TURNOVERS = 5
HALF_LIFE_SEGMENTS = 600
"""Old traffic counts half after both have been written, so a small node still has a fair sample."""
PRIOR_TURNOVERS = 1.5
"""The weight of a standing guess, beside the counts: blocks seen more often return more often, and
at the same ages as others."""
LEAST_WAITING_SHARE = 0.75  # so that a few late returns do not look like a certainty


def tier_after(tier: int, age_steps: int) -> int:
    """For a block that is wanted again."""
    if age_steps >= HORIZON_STEPS:
        return max(tier, 1)
    return min(tier + (2 if age_steps < PROMPT_STEPS else 1), TIERS - 1)


class Worths:
    def __init__(self, capacity_bytes: int) -> None:
        self.by_tier = [[0.0] * (HORIZON_STEPS + 1) for _ in range(TIERS)]  # and then by age
        self.hit_bytes_a_step = 0.0  # lately, if nothing were evicted
        self._steps = 0.0  # that the sums below cover
        self._capacity_bytes = capacity_bytes
        # Decaying sums of bytes: entering each tier, and wanted again at each age.
        self._entered = [0.0] * TIERS
        self._returned = [[0.0] * HORIZON_STEPS for _ in range(TIERS)]

    def count_entry(self, tier: int, size: int) -> None:
        self._entered[tier] += size

    def count_return(self, tier: int, age_steps: int, size: int) -> None:
        if age_steps < HORIZON_STEPS:
            self._returned[tier][age_steps] += size

    def learn(self, steps: int, held_segments: int) -> None:
        """Work the worths out again, `steps` after the last time. They never fall with the tier."""
        least = [0.0] * (HORIZON_STEPS + 1)
        # The top tier is left out, since a shared prompt's returns would drown all others.
        even = self._capacity_bytes / HORIZON_STEPS
        usual = [even + sum(sizes) for sizes in zip(*self._returned[:-1], strict=True)]
        for tier in range(TIERS):
            guessed = PRIOR_TURNOVERS * self._capacity_bytes if tier else 0
            guessed_share = guessed * tier / (tier + 2) / sum(usual)
            returned = [
                own + guessed_share * size
                for own, size in zip(self._returned[tier], usual, strict=True)
            ]
            rooms = _rooms(self._entered[tier] + guessed, returned)
            worths = [*worths_by_age(zip(returned, rooms, strict=True)), 0.0]
            least = self.by_tier[tier] = list(map(max, worths, least))

        half_life = HALF_LIFE_TURNOVERS + HALF_LIFE_SEGMENTS / held_segments
        decay = 0.5 ** (steps / STEPS_PER_TURNOVER / half_life)
        self.hit_bytes_a_step = sum(map(sum, self._returned)) / (self._steps + steps)
        self._steps = (self._steps + steps) * decay
        self._entered = [size * decay for size in self._entered]
        self._returned = [[size * decay for size in ages] for ages in self._returned]


def _rooms(entered: float, returned: list[float]) -> Iterator[float]:
    """For each age, the room that keeping a tier's blocks one step longer takes."""
    waiting = entered
    for hits in returned:
        yield max(waiting - hits / 2, entered * LEAST_WAITING_SHARE, 1.0)
        waiting -= hits


def worths_by_age(ages: Iterable[tuple[float, float]]) -> list[float]:
    """Given the hits and the room of each age in turn, returns the worth at each.

    A lean age is merged with a richer one after it, since a block must live through the first to
    reach the second: a chat is seldom resumed within seconds, and often within minutes. So worth
    never rises with age, and nodes that hold parts of one chain keep or evict them alike.
    """
    stays: list[tuple[float, float, int]] = []  # hits, room and ages; each pays less than the last
    for hits, room in ages:
        count = 1
        while stays and stays[-1][0] * room <= hits * stays[-1][1]:
            lean_hits, lean_room, lean_count = stays.pop()
            hits, room, count = hits + lean_hits, room + lean_room, count + lean_count
        stays.append((hits, room, count))
    return [hits / room for hits, room, count in stays for _ in range(count)]
