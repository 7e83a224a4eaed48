"""Which running requests a step can pass over.

A decoding request fills a block only once in so many steps. Looking at each of hundreds in every
step would cost the scheduler more than their offloads do.
"""

from collections import defaultdict
from itertools import filterfalse


class Resting:
    """Waking a request early is always safe: it is only looked at."""

    def __init__(self, tokens_a_step: int) -> None:
        self._tokens_a_step = tokens_a_step  # the most that a decoding request computes
        self._step = 0
        self._requests: set[str] = set()
        self._by_last_step: dict[int, list[str]] = defaultdict(list)

    def rest(self, request_id: str, tokens: int) -> None:
        """Pass over a decoding request until it may have computed so many more tokens."""
        if (steps := (tokens - 1) // self._tokens_a_step) > 0:
            self._requests.add(request_id)
            self._by_last_step[self._step + steps].append(request_id)

    def wake(self, request_id: str) -> None:
        self._requests.discard(request_id)

    def wake_all(self) -> None:
        self._requests.clear()

    def begin_step(self, scheduled: dict[str, int]) -> list[str]:
        """Those of the scheduled requests that are not resting, in vLLM's order."""
        self._requests.difference_update(self._by_last_step.pop(self._step, ()))
        self._step += 1
        return list(filterfalse(self._requests.__contains__, scheduled))
