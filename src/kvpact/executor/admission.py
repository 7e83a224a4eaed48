"""The leader's choice of which offloads and reloads the replica takes on. Pure: no I/O, no clock.

While the store keeps up, everything is admitted, a burst that fills the pool included. Overload
begins when operations have been waiting for a while and more keep coming than end. The replica
then has only as much in flight as the store moves in a short time, and sheds the rest whole, as it
arrives. Reloads have first call on that window, and one offload is always let in. Overload ends
when less is offered than the store has been moving.

Operations that wait for a late rank or a silent node say nothing about load, and do not count.
"""

from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice
from math import exp, inf

REVIEW_S = 0.05
SAMPLE = 16  # of the operations in flight, at each review
RATE_MEMORY_S = 1.0
OFFER_MEMORY_S = 0.4

# When overload begins.
QUEUE_OPERATIONS = 4
WAIT_S = 0.1  # the typical age of operations in flight, from which they are said to wait
PERSIST_S = 0.25  # for which they must have waited, with the backlog not shrinking
LONG_WAIT_S = 0.25
LONG_BACKLOG_S = 1.5
FULL_POOL = 0.75
RELAPSE_S = 3.0  # for this long after an overload, a burst is not waited out
KEPT_BACKLOG_S = 0.5  # of offloads, once it has begun

# What is in flight during overload.
WINDOW_S = (0.025, 0.25)
MIN_OPERATIONS = 2
BEST_MEMORY_S = 30.0


@dataclass(slots=True)
class _Flight:
    reload: bool
    blocks: int
    since_s: float
    counted: bool = True


@dataclass(slots=True)
class _Spell:
    """A time of waiting that is not overload yet."""

    since_s: float
    backlog: int  # blocks in flight, at its start
    arrived: int = 0  # blocks, since


class Admission:
    def __init__(self, pool_slots: int, is_moving: Callable[[int], bool]) -> None:
        """`is_moving` says whether an operation waits for nothing but a working store."""
        self.overloaded = False
        self.pressure = 0.0  # from 0 to 1, by how long operations wait
        self._pool_slots = pool_slots
        self._is_moving = is_moving
        self._flights: OrderedDict[int, _Flight] = OrderedDict()  # by handle, oldest first
        # Of the counted flights: offloads, and then reloads.
        self._operations = [0, 0]
        self._blocks = [0, 0]
        self._spell: _Spell | None = None
        self._overloaded_s = -inf
        self._reviewed_s = 0.0
        # Sums that decay with time: blocks moved, the seconds with work in flight, blocks offered.
        self._moved = self._busy_s = self._offered = 0.0
        self._mean_blocks = 1.0  # of an operation
        self._latency_s = 0.0
        self._best = [inf, inf]  # seconds a block of the quickest operation, lately and before
        self._best_from_s = 0.0

    @property
    def retry_after_s(self) -> float:
        """About when an operation that is now in flight will have made room."""
        return min(max(self._latency_s, 0.005), 1.0)

    def admit(self, handle: int, reload: bool, blocks: int, now: float) -> bool:
        if not self._flights:
            self._age(now)
        self._offered += blocks
        self._mean_blocks += (blocks - self._mean_blocks) / 16
        if self._spell:
            self._spell.arrived += blocks
        if self.overloaded and not self._has_room(reload):
            return False
        flight = self._flights[handle] = _Flight(reload, blocks, now)
        self._count(flight, 1)
        return True

    def ended(self, handle: int, moved_blocks: int, now: float) -> None:
        if handle not in self._flights:
            return
        if len(self._flights) == 1:
            self._age(now)
        flight = self._flights.pop(handle)
        if flight.counted:
            self._count(flight, -1)
        self._moved += moved_blocks
        if moved_blocks >= self._mean_blocks / 2:
            self._best[0] = min(self._best[0], (now - flight.since_s) / moved_blocks)
            self._latency_s += (now - flight.since_s - self._latency_s) / 8

    def review(self, now: float) -> list[int]:
        """Returns the offloads to shed although they were admitted, because overload has begun and
        they are far back in the queue."""
        if now - self._reviewed_s < REVIEW_S and self._flights and not self.overloaded:
            return []
        self._age(now)
        if now - self._best_from_s > BEST_MEMORY_S:
            self._best, self._best_from_s = [inf, self._best[0]], now
        waiting, wait_s = self._measure_queue(now)
        if self.overloaded:
            self._overloaded_s = now
            backlog_s = sum(self._blocks) / max(self._rate, 1e-9)
            self.overloaded = self._offered / OFFER_MEMORY_S > self._rate or (
                waiting > QUEUE_OPERATIONS and backlog_s > LONG_BACKLOG_S
            )
        elif self._begins(waiting, wait_s, now):
            self.overloaded, self.pressure, self._spell = True, 1.0, None
            return self._far_back()
        self.pressure = (
            1.0 if self.overloaded else min(wait_s / LONG_WAIT_S / 2, 0.9) * (waiting > 1)
        )
        return []

    @property
    def _rate(self) -> float:
        """Blocks a second, while there is work."""
        return self._moved / self._busy_s if self._busy_s else 0.0

    def _has_room(self, reload: bool) -> bool:
        best_s = min(self._best) * self._mean_blocks
        window = self._rate * min(max(2 * best_s, WINDOW_S[0]), WINDOW_S[1])
        offloads, reloads = self._operations
        if reload:
            return reloads < MIN_OPERATIONS or self._blocks[True] < window
        return not offloads or offloads + reloads < MIN_OPERATIONS or sum(self._blocks) < window

    def _age(self, now: float) -> None:
        passed_s, self._reviewed_s = now - self._reviewed_s, now
        self._offered *= exp(-passed_s / OFFER_MEMORY_S)
        if any(self._operations):
            decay = exp(-passed_s / RATE_MEMORY_S)
            self._moved, self._busy_s = self._moved * decay, self._busy_s * decay + passed_s

    def _measure_queue(self, now: float) -> tuple[float, float]:
        """About how many operations wait for the store, and their median age."""
        flights = self._flights
        step = 1 if self.overloaded and len(flights) <= 8 * SAMPLE else len(flights) // SAMPLE + 1
        ages = []
        for handle, flight in islice(flights.items(), 0, None, step):
            moving = now - flight.since_s < REVIEW_S or self._is_moving(handle)
            if moving != flight.counted:
                flight.counted = moving
                self._count(flight, 1 if moving else -1)
            if moving:
                ages.append(now - flight.since_s)
        return len(ages) * step, ages[len(ages) // 2] if ages else 0.0

    def _begins(self, waiting: float, wait_s: float, now: float) -> bool:
        backlog = sum(self._blocks)
        full = backlog > FULL_POOL * self._pool_slots
        if waiting < QUEUE_OPERATIONS or wait_s < (WAIT_S / 4 if full else WAIT_S):
            self._spell = None
            return False
        spell = self._spell = self._spell or _Spell(now, backlog)
        keeps_coming = spell.arrived >= QUEUE_OPERATIONS * self._mean_blocks
        growing = (
            self._offered / OFFER_MEMORY_S > 0.9 * self._rate and backlog >= 0.8 * spell.backlog
        )
        if now - spell.since_s < PERSIST_S or not (keeps_coming and growing):
            return False
        if backlog > LONG_BACKLOG_S * self._rate:
            return True
        past_a_burst = spell.arrived > self._pool_slots or now - self._overloaded_s < RELAPSE_S
        deep = wait_s > LONG_WAIT_S and waiting >= 3 * QUEUE_OPERATIONS
        return past_a_burst and (full or deep)

    def _far_back(self) -> list[int]:
        ahead, far = 0, []
        offloads = ((handle, f) for handle, f in self._flights.items() if not f.reload)
        for place, (handle, flight) in enumerate(offloads):
            if place >= MIN_OPERATIONS and ahead > KEPT_BACKLOG_S * self._rate:
                far.append(handle)
            ahead += flight.blocks
        return far

    def _count(self, flight: _Flight, sign: int) -> None:
        self._operations[flight.reload] += sign
        self._blocks[flight.reload] += sign * flight.blocks
