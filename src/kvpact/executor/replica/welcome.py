"""The share of conversations that a replica takes on while it is short of cores, or jammed. Pure.

Nodes shed what their links cannot carry. But where cores are the limit, shedding an operation costs
much of what doing it would. So the leader has the schedulers turn requests away before they cost
anything: whole conversations, and the same ones on every rank and replica.

Operations also wait for slow nodes, late ranks and rivals, which is no overload. So a wait counts
only as far as the leader's own waits for a core explain it, or if most nodes hold operations up.

A conversation has hits only if the share lets it in at every turn, so the share must be steady. Yet
a flood must be met at once. So the share is the rate that the replica has carried, which moves
slowly, over the rate that is offered, which may jump. It is a little more while the queue is short,
and a little less while it is long.

journal/overload.md has the alternatives and their figures.
"""

from collections import deque
from itertools import islice
from math import exp, inf, sqrt
from typing import NamedTuple

from msgspec import Struct

from kvpact.timing import GOSSIP_S, HEARTBEAT_S, OVERDUE_S, SUSPECT_S, SWEEP_S, TICK_S

REVIEW_S = 2 * TICK_S
WAIT_MEMORY_S, CARRIED_MEMORY_S = 8 * REVIEW_S, 50 * REVIEW_S

# Cores are short while the loop waits for one this much of the time, or runs and waits this much.
WAITING_SHARE, BUSY_SHARE = 0.4, 0.9
LASTING_S = 10 * REVIEW_S  # a briefer shortage is chance
HOPS = 25  # at most this many processes in turn wait for a core during one operation

# Overload begins once this many operations are open, and wait OVERDUE_S for cores.
QUEUE_OPERATIONS = 5
# Or once a longer queue stands at most nodes, and no slices get past it. That is for something
# that no node sees, such as a link that they share. Chance can make one that lasts up to JAM_S,
# but not while FLOOD times as much is offered as has been carried.
JAM_OPERATIONS, JAM_NODES = 16, 8
JAM_S, FLOOD_JAM_S, FLOOD = SUSPECT_S, GOSSIP_S, 2
# Either queue must also have grown after its first moment, since one burst is no overload.
BURST_S, GROWTH, GROWTH_OPERATIONS = 2 * REVIEW_S, 1.1, 4

# The queue that is aimed at is at least this long, in time and in operations. A shorter one lets
# cores idle, and a longer outlasts a chat's pauses. The count keeps the shares of replicas equal,
# and keeps a replica from turning all away where even a lone operation is slow.
AIM_S, AIM_OPERATIONS = HEARTBEAT_S, 3.5
CALM = 1 / 2  # of that; a shorter one is no queue
GAIN = 0.35  # for a queue of twice the aim, about this much less is let in than has been carried
# Peers and nodes would soon be taken for silent, so past this wait the share falls steeply.
BRAKE_S, BRAKE_STEP_S = GOSSIP_S, 2 * REVIEW_S
LOWEST_SHARE, LEAST_CHANGE = 0.01, 0.1
# The offered rate is a mean over so many reviews, unless the latest few differ by more than chance.
RATE_REVIEWS, JUMP_REVIEWS, JUMP_DEVIATIONS = 120, 20, 3.5


class LoopUse(NamedTuple):
    """The leader's loop, since it began."""

    ran_s: float = 0.0
    waited_s: float = 0.0  # for a core
    turns: int = 0


class Queue(NamedTuple):
    """The leader's open operations."""

    length: int = 0
    oldest_s: float = 0.0  # an age
    in_transit: int = 0  # those that wait for nodes, and not for a rival, a rank or a verdict
    slow_nodes: int = 0  # for which some have waited OVERDUE_S
    nodes: int = 0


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


class _Cores:
    """How much of an operation's wait can be for cores."""

    def __init__(self) -> None:
        self._use = LoopUse()
        self._took_s = self._wanted_s = self._waited_s = self._turns = 0.0  # fading sums
        self._short_s = 0.0  # rises while cores are short, and falls twice as fast otherwise

    def add(self, use: LoopUse, took_s: float, fading: float) -> None:
        before, self._use = self._use, use
        waited_s = min(use.waited_s - before.waited_s, took_s)
        wanted_s = min(use.ran_s - before.ran_s + waited_s, took_s)
        self._took_s = self._took_s * fading + took_s
        self._wanted_s = self._wanted_s * fading + wanted_s
        self._waited_s = self._waited_s * fading + waited_s
        self._turns = self._turns * fading + use.turns - before.turns
        short = waited_s > WAITING_SHARE * took_s or wanted_s > BUSY_SHARE * took_s
        step_s = min(took_s, 3 * REVIEW_S) if short else -2 * took_s  # one stall counts for little
        self._short_s = min(max(self._short_s + step_s, 0), 2 * LASTING_S)

    @property
    def have_long_been_short(self) -> bool:
        return self._short_s >= LASTING_S

    @property
    def wait_s(self) -> float:
        if self._wanted_s > BUSY_SHARE * self._took_s:
            return inf  # the loop never rests, so anything may be queued for it
        return HOPS * self._waited_s / max(self._turns, 1)


class Welcome:
    def __init__(self) -> None:
        self._offered_rate, self._cores = _Rate(), _Cores()
        self._carried = 0.0  # requests a second that have lately ended
        self._limited = False
        self._whole_s = 0.0  # for how long the limit has let all in
        self._prompt_s = 0.0  # when slices last moved without a queue
        self._told = 1.0  # the share
        self._jammed = False  # the limit is for a queue that is not for cores
        self._calm_s = 0.0  # for how long there has been no queue of that kind
        self._open_s = self._ended = 0.0  # fading sums: of operations' time, and of their number
        self._reviewed_s = 0.0
        self._shortest = inf  # the queue, since it has been older than BURST_S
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

    def review(self, now: float, queue: Queue, use: LoopUse) -> LoadNews:
        took_s = now - self._reviewed_s
        fading = exp(-took_s / WAIT_MEMORY_S)
        self._cores.add(use, took_s, fading)
        self._open_s = self._open_s * fading + queue.length * took_s
        self._ended = self._ended * fading + self._open + self._arrived - queue.length
        # Operations' ages would show a growing queue late. Its length shows it at once.
        wait_s = self._open_s / (self._ended + 1)
        rate = self._offered_rate.add(self._offered, took_s)
        # The share of the rate is steadier than a count of what was let in.
        let_in = self._told * rate * took_s if self._limited else self._offered
        through = (let_in + self._open - queue.length) / took_s
        self._carried += (through - self._carried) * (1 - exp(-took_s / CARRIED_MEMORY_S))
        if not self._limited:
            self._look_for_overload(now, queue, wait_s, rate)
        own_wait_s = wait_s if self._jammed else min(wait_s, self._cores.wait_s)
        queued = queue.length >= QUEUE_OPERATIONS
        share = self._share(rate, own_wait_s, queued, took_s)
        overloaded = share < 1 or self._shed
        self._reviewed_s, self._open = now, queue.length
        self._offered, self._arrived, self._shed = 0, 0, False
        pressure = 1.0 if overloaded else round(min(wait_s, 0.9), 1) * queued
        short_of_cores = share < 1 and not self._jammed
        return LoadNews(1 - share, pressure, OVERDUE_S if overloaded else 0.0, short_of_cores)

    def _look_for_overload(self, now: float, queue: Queue, wait_s: float, rate: float) -> None:
        starved = (
            self._cores.have_long_been_short
            and queue.length >= QUEUE_OPERATIONS
            and min(wait_s, 2 * queue.oldest_s, self._cores.wait_s) > OVERDUE_S
        )
        jam_s = FLOOD_JAM_S if rate > FLOOD * self._carried else JAM_S
        self._jammed = (
            not starved
            and queue.in_transit >= JAM_OPERATIONS
            and queue.slow_nodes >= min(queue.nodes // 2 + 1, JAM_NODES)
            and min(wait_s, queue.oldest_s) > jam_s
            and now - self._prompt_s > GOSSIP_S
        )
        young = queue.oldest_s < BURST_S
        self._shortest = inf if young else min(self._shortest, queue.length)
        grown = queue.length >= GROWTH * self._shortest + GROWTH_OPERATIONS
        if grown and (starved or self._jammed):
            self._limited, self._calm_s, self._whole_s, self._shortest = True, 0.0, 0.0, inf
            # If the replica was idle, only the last moments tell. A request is up to 3 operations.
            self._carried = max(self._carried, self._ended / WAIT_MEMORY_S / 3)

    def _share(self, rate: float, wait_s: float, queued: bool, took_s: float) -> float:
        if not self._limited:
            return 1.0
        waiting = wait_s * (self._ended + 1) / WAIT_MEMORY_S  # operations, by Little's law
        level = min(wait_s / AIM_S, waiting / AIM_OPERATIONS)
        self._calm_s = 0.0 if level > CALM else self._calm_s + took_s
        excess = level - 1
        brake = max(wait_s - BRAKE_S, 0) / BRAKE_STEP_S if queued and not self._jammed else 0
        if self._calm_s > SWEEP_S:  # the overload is over, so it opens ever faster
            excess, brake = -((self._calm_s / SWEEP_S) ** 2), 0
        self._carried = max(self._carried, LOWEST_SHARE * rate)
        share = self._carried / rate * exp(-GAIN * excess - brake)
        self._whole_s = self._whole_s + took_s if share >= 1 else 0.0
        self._limited = self._whole_s < LASTING_S
        # Each change is a message to every rank, and a chance for them to choose differently.
        if not (share >= 1 or abs(share / self._told - 1) > LEAST_CHANGE):
            return self._told
        self._told = min(max(share, LOWEST_SHARE), 1.0)
        return self._told
