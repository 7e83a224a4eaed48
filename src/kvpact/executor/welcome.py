"""The share of conversations that a replica takes on. Pure: no I/O and no clock.

Nodes shed the operations that their links cannot carry. But a chat whose last turn was shed has
nothing to reload, and where cores are short, shedding an operation costs much of what doing it
would. So while either goes on, the leader has the schedulers turn away whole conversations, the
same ones on every rank and replica, until the rest are served promptly.
"""

from msgspec import Struct

from kvpact.timing import OVERDUE_S

# The level is the share that is let in. It has room above 1, so that a few shed operations, as
# from one slow node, turn nobody away.
TOP_LEVEL, LOWEST_LEVEL = 2.0, 0.02
AFTER_SHED, AFTER_SERVED = 0.85, 1.02  # its change; they balance when one operation in 9 is shed
CUT = (0.4, 0.85)  # the bounds of its change while operations wait for cores
RISE, CALM_RISE = 1.1, 1.5  # at a review that finds no queue, with cores short or not
CALM_REVIEWS = 4  # since an operation was last shed, before it rises by itself
QUEUE_OPERATIONS = 5  # fewer than this are no queue, however long they take
SLOW_REVIEWS = 2  # in a row; one burst is no overload


class LoadNews(Struct, array_like=True, gc=False, tag=32):
    """From the leader, for every rank's scheduler."""

    turned_away: float = 0.0  # the share of conversations
    pressure: float = 0.0  # from 0 to 1
    retry_after_s: float = 0.0


class Welcome:
    def __init__(self) -> None:
        self._level = TOP_LEVEL
        self._reviewed_s = 0.0
        self._slow_reviews = 0
        self._calm_reviews = CALM_REVIEWS
        # Since the last review.
        self._arrived = self._ended = 0

    def arrived(self) -> None:
        self._arrived += 1

    def ended(self, shed: bool) -> None:
        if shed:
            self._calm_reviews = 0
        else:
            self._ended += 1
        if shed or self._calm_reviews < CALM_REVIEWS:
            self._change(AFTER_SHED if shed else AFTER_SERVED)

    def due(self, now: float) -> bool:
        return now - self._reviewed_s >= OVERDUE_S

    def review(self, now: float, ages_s: list[float], starved: bool) -> LoadNews:
        """`ages_s` are of the open operations, the oldest first. `starved` says that this process
        has had to wait for a core."""
        wait_s = ages_s[len(ages_s) // 2] if len(ages_s) >= QUEUE_OPERATIONS else 0.0
        slow = starved and wait_s > OVERDUE_S / 2
        growing = self._arrived > 0.9 * self._ended and self._arrived > 0
        self._slow_reviews = self._slow_reviews + 1 if slow and growing else 0
        self._calm_reviews += 1
        if self._slow_reviews >= (SLOW_REVIEWS if self._level >= 1 else 1):
            self._level = min(self._level, 1.0)
            self._change(min(max(0.9 * self._ended / self._arrived, CUT[0]), CUT[1]))
        elif not slow and self._calm_reviews > CALM_REVIEWS:
            self._change(RISE if starved else CALM_RISE)
        self._reviewed_s, self._arrived, self._ended = now, 0, 0
        overloaded = self._level < 1 or self._calm_reviews <= CALM_REVIEWS
        pressure = 1.0 if overloaded else round(min(wait_s, 0.9), 1)
        return LoadNews(max(1 - self._level, 0.0), pressure, OVERDUE_S if overloaded else 0.0)

    def _change(self, factor: float) -> None:
        self._level = min(max(self._level * factor, LOWEST_LEVEL), TOP_LEVEL)
