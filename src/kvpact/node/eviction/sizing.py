"""Estimates the hit ratio that a node would have at other sizes. Pure: no I/O and no clock.

The node already sees at what age each tier's blocks are wanted again, evicted ones included. To
keep a tier's blocks from one age to the next is a *stay*: it takes a known room, and earns known
hits. Eviction buys the stays that pay best, so a node of any size is estimated to earn the hits of
the best stays that fit into it. journal/sizing.md compares that with replays.
"""

from bisect import bisect
from collections.abc import Iterable, Iterator

from kvpact.node.eviction.worths import TIERS, worths_by_age

AGE_LIMITS = [2 ** (step / 2) for step in range(-8, 11)]  # in turnovers, from 1/16 to 32
HALF_LIFE_TURNOVERS = 32

Stay = tuple[float, float]
"""Its hits, in bytes, and its room, in bytes times turnovers."""


class Sizing:
    def __init__(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._starts = [0.0, *AGE_LIMITS]
        # Decaying sums of bytes. Each use of a block is a hit or a write, and enters a tier.
        self._hit = 0.0
        self._only_matched = 0.0  # of those hits
        self._entered = [0.0] * TIERS
        self._returned = [[0.0] * len(AGE_LIMITS) for _ in range(TIERS)]
        # Of those, the bytes times the turnovers for which they had waited since that age began.
        self._waited = [[0.0] * len(AGE_LIMITS) for _ in range(TIERS)]

    def count_entry(self, tier: int, size: int) -> None:
        self._entered[tier] += size

    def count_return(self, tier: int, age_bytes: int, size: int, hit: bool) -> None:
        self._hit += size * hit
        turnovers = age_bytes / self._capacity_bytes
        if (age := bisect(AGE_LIMITS, turnovers)) < len(AGE_LIMITS):
            self._returned[tier][age] += size
            self._waited[tier][age] += size * (turnovers - self._starts[age])

    def count_matched(self, size: int) -> None:
        """Count bytes that a match found. A reload takes them off again, with a negative `size`.

        What remains was matched and never reloaded: the engine had the block itself, or read
        another node's copy. Such hits save nothing, so they are left out of the ratios.
        """
        self._only_matched += size

    def decay(self, turnovers: float) -> None:
        kept = 0.5 ** (turnovers / HALF_LIFE_TURNOVERS)
        self._hit *= kept
        self._only_matched *= kept
        for sums in (self._entered, *self._returned, *self._waited):
            sums[:] = [size * kept for size in sums]

    def hit_ratios(self, scales: Iterable[float], age_turnovers: float) -> dict[float, float]:
        """For each multiple of the capacity. At 1 it is what the node has really had. Empty before
        the first use. `age_turnovers` is for how long the node has been counting."""
        if not (wanted := sum(self._entered)):
            return {}
        stays = self._best_stays_first(age_turnovers)
        # The sums cover so many turnovers, and a full node has its capacity in use during each.
        full_room = max(wanted - self._hit, self._capacity_bytes)
        own, most = _hits(stays, full_room), sum(hits for hits, _ in stays)
        ratios = {}
        for scale in scales:
            # The real hits anchor the estimate: it only says how far they move to none or to all.
            hits = _hits(stays, scale * full_room)
            if hits < own:
                hits = self._hit * hits / own
            elif hits > own:
                hits = self._hit + max(most - self._hit, 0) * (hits - own) / (most - own)
            else:
                hits = self._hit
            # Such hits come soon after the last use, so a node of any size would have them.
            saved = max(hits - self._only_matched, 0)
            ratios[scale] = saved / max(wanted - self._only_matched, saved, 1)
        return ratios

    def _best_stays_first(self, age_turnovers: float) -> list[Stay]:
        """As eviction ranks them: worth never falls with the tier, and of equals the older go."""
        ranked, least = [], [0.0] * len(AGE_LIMITS)
        for tier in range(TIERS):
            stays = list(self._stays(tier, age_turnovers))
            least = list(map(max, worths_by_age(stays), least))
            ranked += [(-least[age], age, stay) for age, stay in enumerate(stays)]
        return [stay for _, _, stay in sorted(ranked)]

    def _stays(self, tier: int, age_turnovers: float) -> Iterator[Stay]:
        waiting = self._entered[tier]
        for age, (start, end) in enumerate(zip(self._starts, AGE_LIMITS, strict=False)):
            if start >= age_turnovers:
                return
            hits = self._returned[tier][age]
            waiting = max(waiting - hits, 0)
            # On a young node, only the earlier blocks have had the time to reach this age.
            end = min(end, age_turnovers)
            reached = 1 - (start + end) / 2 / age_turnovers
            yield hits, waiting * reached * (end - start) + self._waited[tier][age] + 1


def _hits(stays: list[Stay], room: float) -> float:
    total = 0.0
    for hits, taken in stays:
        total += hits * min(room / taken, 1)
        if (room := room - taken) <= 0:
            break
    return total
