"""Bounds how long an operation may stand still, whatever it waits for. Pure: no I/O, no clock.

Each wait has its own timeout: for a late rank, for an earlier offload of the same key, for a silent
node. One operation can meet several in a row, and their sum would pass the promised 2 s. So time
spent standing still is added up, and time spent moving is taken off again. An operation that keeps
moving may take as long as it needs. But as the 2 s draw near, a smaller sum ends one that is
standing still just then.
"""

from collections.abc import Callable, Iterable

from kvpact.health.patience import SHORTEST_TIMEOUT_S

REVIEW_S = 0.1
STILL_S = 0.2  # a node tells of slices that are still arriving only ten times a second
MARGIN_S = 0.3  # beyond the longest single wait that is no fault
LAST_CALL_S = (0.2, 0.7)  # the ages beyond that limit at which the next one applies
LAST_CALL_LIMIT_S = 0.5
SLOTS_BACK_S = 1.7  # after the call; leaves time for the verdict
GRACE_S = (0.05, SHORTEST_TIMEOUT_S)


def grace_s(age_s: float) -> float:
    """How long a cancelled operation's batch may stay in its link before that is closed."""
    return min(max(SLOTS_BACK_S - age_s, GRACE_S[0]), GRACE_S[1])


class Stalls:
    def __init__(self, peer_timeout_s: float, age_s: Callable[[int], float] = lambda _: 0) -> None:
        """`age_s` gives the time since an operation's call, by its handle."""
        self._age_s = age_s
        self._limit_s = max(peer_timeout_s, 1.0) + MARGIN_S
        self._still_s: dict[int, float] = {}  # by handle
        self._reviewed_s = 0.0

    def due(self, now: float) -> bool:
        return now - self._reviewed_s >= REVIEW_S

    def review(self, still: Iterable[int], now: float) -> list[int]:
        """Given the operations that stand still now, returns those that have for too long."""
        step_s, self._reviewed_s = min(now - self._reviewed_s, 2 * REVIEW_S), now
        before = self._still_s
        self._still_s = {handle: s - step_s for handle, s in before.items() if s > step_s}
        overdue = []
        for handle in still:
            self._still_s[handle] = before.get(handle, -step_s / 2) + step_s
            last_call = LAST_CALL_S[0] <= self._age_s(handle) - self._limit_s <= LAST_CALL_S[1]
            if self._still_s[handle] >= (LAST_CALL_LIMIT_S if last_call else self._limit_s):
                overdue.append(handle)
        return overdue
