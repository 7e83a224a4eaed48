"""The share of conversations that a replica takes on while it is short of cores. Pure.

Nodes shed what their links cannot carry. But where cores are the limit, shedding an operation costs
much of what doing it would. So the leader has the schedulers turn requests away before they cost
anything: whole conversations, and the same ones on every rank and replica.

The longer operations wait, the smaller the share. That leaves a short queue at any load, so the
cores never idle, and the share comes back as soon as the queue has gone.
"""

from msgspec import Struct

from kvpact.timing import OVERDUE_S

HALVING = 1 / 3  # of OVERDUE_S: each such wait beyond OVERDUE_S halves the share
LOWEST_SHARE = 0.02
RISE, CALM_RISE = 1.3, 2.5  # the most that it grows at a review, with cores short or not
QUEUE_OPERATIONS = 5  # fewer than this are no queue, however long they take
SLOW_REVIEWS = 2  # in a row, with more calls coming; one burst is no overload


class LoadNews(Struct, array_like=True, gc=False, tag=32):
    """From the leader, for every rank's scheduler."""

    turned_away: float = 0.0  # the share of conversations
    pressure: float = 0.0  # from 0 to 1
    retry_after_s: float = 0.0


class Welcome:
    def __init__(self) -> None:
        self._share = 1.0
        self._reviewed_s = 0.0
        self._slow_reviews = 0
        self._open = 0  # operations, at the last review
        self._arrived, self._shed = 0, False  # since then

    def arrived(self) -> None:
        self._arrived += 1

    def shed(self) -> None:
        self._shed = True

    def due(self, now: float) -> bool:
        return now - self._reviewed_s >= OVERDUE_S / 2

    def review(self, now: float, ages_s: list[float], starved: bool) -> LoadNews:
        """`ages_s` are of the open operations, the oldest first. `starved` says that this process
        has had to wait for a core."""
        wait_s = ages_s[len(ages_s) // 2] if len(ages_s) >= QUEUE_OPERATIONS else 0.0
        # Ages show a growing queue late, so the share would swing. Its length shows it at once.
        ended = max(self._open + self._arrived - len(ages_s), 1)
        next_wait_s = len(ages_s) * (now - self._reviewed_s) / ended
        queued = wait_s > 0 and (self._share < 1 or ages_s[0] > OVERDUE_S)
        slow = starved and queued and next_wait_s > OVERDUE_S
        self._slow_reviews = self._slow_reviews + 1 if slow and self._arrived else 0
        share = min(self._share * (RISE if starved else CALM_RISE), 1.0)
        if slow and (self._share < 1 or self._slow_reviews >= SLOW_REVIEWS):
            share = min(share, 0.5 ** ((next_wait_s / OVERDUE_S - 1) / HALVING))
        self._share = max(share, LOWEST_SHARE)
        overloaded = self._share < 1 or self._shed
        self._reviewed_s, self._open, self._arrived, self._shed = now, len(ages_s), 0, False
        pressure = 1.0 if overloaded else round(min(wait_s, 0.9), 1)
        return LoadNews(1 - self._share, pressure, OVERDUE_S if overloaded else 0.0)
