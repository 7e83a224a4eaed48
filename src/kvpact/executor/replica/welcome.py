"""The share of conversations that a replica takes on while it is short of cores, or jammed. Pure.

Nodes shed what their links cannot carry. But where cores are the limit, shedding an operation costs
much of what doing it would. So the leader has the schedulers turn requests away before they cost
anything: whole conversations, and the same ones on every rank and replica.

A conversation has hits only if the share lets it in at every turn, so the share must be steady. Yet
a flood must be met at once. So the share is a rate that the replica can carry, which moves slowly
until operations wait about AIM_S, over the rate that is offered, which may jump.

journal/overload.md has the alternatives and their figures.
"""

from collections import deque
from itertools import islice
from math import exp, sqrt

from msgspec import Struct

from kvpact.timing import GOSSIP_S, OVERDUE_S, SUSPECT_S, SWEEP_S, TICK_S

REVIEW_S = 2 * TICK_S
AIM_S = OVERDUE_S * 2 / 3  # a shorter wait lets cores idle, and a longer outlasts a chat's pauses
CALM = 1 / 2  # of AIM_S; a shorter wait is no queue
QUEUE_OPERATIONS = 5  # nor are fewer than these, however long they take
WAIT_MEMORY_S, USUAL_MEMORY_S = 8 * REVIEW_S, 40 * REVIEW_S
# Such a queue, if no slices get past it, is for something that no node sees, such as a link that
# they share. It counts like one for cores.
JAM_OPERATIONS, JAM_S = 16, SUSPECT_S
SLOW_REVIEWS = 2  # at which calls still come faster than they end; one burst is no overload
# For a wait of twice the aim, the share is this much less at once, and the rate so much a second.
AT_ONCE, A_SECOND = 0.5, 0.2
# Peers and nodes would soon be taken for silent, so past this wait the share falls steeply.
BRAKE_S, BRAKE_STEP_S = GOSSIP_S, 2 * REVIEW_S
LOWEST_SHARE, LEAST_CHANGE = 0.01, 0.1
# The offered rate is a mean over so many reviews, unless the latest few differ by more than chance.
RATE_REVIEWS, JUMP_REVIEWS, JUMP_DEVIATIONS = 120, 20, 3.5


class LoadNews(Struct, array_like=True, gc=False, tag=32):
    """From the leader, for every rank's scheduler."""

    turned_away: float = 0.0  # the share of conversations
    pressure: float = 0.0  # from 0 to 1
    retry_after_s: float = 0.0
    short_of_cores: bool = False  # that is why they are turned away


class _Rate:
    """Of things that come at random: steady while it is, and quick to follow a jump."""

    def __init__(self) -> None:
        self._periods: deque[tuple[int, float]] = deque(maxlen=RATE_REVIEWS)  # the latest first

    def add(self, count: int, took_s: float) -> float:
        periods = self._periods
        periods.appendleft((count, took_s))
        counts, spans_s = zip(*periods, strict=True)
        rate, count, took_s = max(sum(counts), 1) / sum(spans_s), 0, 0.0
        for kept, (more, more_s) in enumerate(islice(periods, JUMP_REVIEWS), 1):
            count, took_s = count + more, took_s + more_s
            # The square root of a random count has a deviation of a half, whatever its mean.
            if abs(sqrt(count + 3 / 8) - sqrt(rate * took_s + 3 / 8)) > JUMP_DEVIATIONS / 2:
                self._periods = deque(islice(periods, kept), RATE_REVIEWS)
                return max(count, 1) / took_s
        return float(rate)


class Welcome:
    def __init__(self) -> None:
        self._offered_rate = _Rate()
        self._usual = 0.0  # requests a second, while all were let in
        self._allowed: float | None = None  # requests a second; None while there is no limit
        self._prompt_s = 0.0  # when slices last moved without a queue
        self._told = 1.0  # the share
        self._jammed = False  # the limit is for a queue that is not for cores
        self._calm_s = 0.0  # for how long there has been no queue of that kind
        self._open_s = self._ended = 0.0  # fading sums: of operations' time, and of their number
        self._reviewed_s, self._slow_reviews = 0.0, 0
        self._open = 0  # operations, at the last review
        self._offered, self._arrived, self._shed = 0, 0, False  # since then

    def offered(self) -> None:
        """A new request, whether it was let in or not."""
        self._offered += 1

    def arrived(self) -> None:
        """An operation."""
        self._arrived += 1

    def moved(self, took_s: float, now: float) -> None:
        """An offload or a reload has succeeded."""
        if took_s < OVERDUE_S:
            self._prompt_s = now

    def shed(self) -> None:
        self._shed = True

    def due(self, now: float) -> bool:
        return now - self._reviewed_s >= REVIEW_S

    def review(
        self, now: float, open_operations: int, oldest_s: float, starved: bool, held_up: int = 0
    ) -> LoadNews:
        """`oldest_s` is the age of the oldest open operation. `starved` says that this process has
        had to wait for a core. `held_up` operations wait for a rival or a rank, which is no jam."""
        took_s = now - self._reviewed_s
        fading = exp(-took_s / WAIT_MEMORY_S)
        self._open_s = self._open_s * fading + open_operations * took_s
        self._ended = self._ended * fading + self._open + self._arrived - open_operations
        # Operations' ages would show a growing queue late. Its length shows it at once.
        wait_s = self._open_s / (self._ended + 1)
        queued = open_operations >= QUEUE_OPERATIONS
        rate = self._offered_rate.add(self._offered, took_s)
        if self._allowed is None:
            jam = open_operations - held_up >= JAM_OPERATIONS and min(wait_s, oldest_s) > JAM_S
            self._jammed = jam and not starved and now - self._prompt_s > GOSSIP_S
            slow = self._jammed or (starved and queued and min(wait_s, 2 * oldest_s) > OVERDUE_S)
            grows = self._arrived and open_operations >= self._open
            self._slow_reviews = self._slow_reviews + bool(grows) if slow else 0
            if self._slow_reviews >= SLOW_REVIEWS:
                # A request is up to three operations.
                self._allowed = min(rate, max(self._usual, self._ended / WAIT_MEMORY_S / 3))
            else:
                weight = 1 - exp(-took_s / USUAL_MEMORY_S)
                self._usual += (self._offered / took_s - self._usual) * weight
        pressed = (starved or self._jammed) and wait_s > CALM * AIM_S
        self._calm_s = 0.0 if pressed else self._calm_s + took_s
        share = self._share(rate, wait_s, queued, took_s)
        overloaded = share < 1 or self._shed
        self._reviewed_s, self._open = now, open_operations
        self._offered, self._arrived, self._shed = 0, 0, False
        pressure = 1.0 if overloaded else round(min(wait_s, 0.9), 1) * queued
        short_of_cores = share < 1 and not self._jammed
        return LoadNews(1 - share, pressure, OVERDUE_S if overloaded else 0.0, short_of_cores)

    def _share(self, rate: float, wait_s: float, queued: bool, took_s: float) -> float:
        if self._allowed is None:
            return 1.0
        excess, brake = min(wait_s / AIM_S - 1, 1), max(wait_s - BRAKE_S, 0) / BRAKE_STEP_S
        if self._calm_s > SWEEP_S:  # the overload is over, so it opens ever faster
            excess, brake = -((self._calm_s / SWEEP_S) ** 2), 0
        self._allowed = max(self._allowed * exp(-A_SECOND * excess * took_s), LOWEST_SHARE * rate)
        share = self._allowed / rate * exp(-AT_ONCE * excess - brake * queued)
        if share >= 1 and (self._allowed > rate or self._calm_s > SWEEP_S):
            self._usual, self._allowed, self._slow_reviews = max(rate, self._allowed), None, 0
        # Each change is a message to every rank, and a chance for them to choose differently.
        if not (share >= 1 or abs(share / self._told - 1) > LEAST_CHANGE):
            return self._told
        self._told = min(max(share, LOWEST_SHARE), 1.0)
        return self._told
