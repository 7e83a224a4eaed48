"""The rate of requests: steady while it is, and quick to follow a jump. Pure."""

from collections import deque
from itertools import islice
from math import sqrt

from kvpact.timing import GOSSIP_S, OVERDUE_S

PERIODS = 120  # the rate is a mean over so many, unless the latest show a jump
JUMP_PERIODS = 20
# Requests come at random, so a jump is more than chance would make. They also come in batches, from
# a scheduler that may be late, so it must be large and must last.
JUMP_DEVIATIONS, JUMP_FACTOR = 3.5, 1.7


class OfferedRate:
    def __init__(self) -> None:
        self._periods: deque[tuple[int, float]] = deque(maxlen=PERIODS)  # the latest first

    def add(self, count: int, took_s: float) -> float:
        """So many came in the latest period. Returns the requests a second, which are never 0."""
        periods = self._periods
        periods.appendleft((count, took_s))
        counts, spans_s = zip(*periods, strict=True)
        rate, count, took_s = max(sum(counts), 1) / sum(spans_s), 0, 0.0
        for kept, (more, more_s) in enumerate(islice(periods, JUMP_PERIODS), 1):
            count, took_s = count + more, took_s + more_s
            usual = rate * took_s
            rose = took_s >= OVERDUE_S and count > usual * JUMP_FACTOR
            fell = took_s >= GOSSIP_S and count < usual / JUMP_FACTOR
            # The square root of a random count has a deviation of a half, whatever its mean.
            if (rose or fell) and 2 * abs(sqrt(count) - sqrt(usual)) > JUMP_DEVIATIONS:
                self._periods = deque(islice(periods, kept), PERIODS)
                return max(count, 1) / took_s
        return float(rate)
