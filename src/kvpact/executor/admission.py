"""The leader's choice of which offloads and reloads the replica takes on. Pure: no I/O, no clock.

While the store keeps up, everything is admitted, a burst that fills the pool included. Overload
begins when operations have been waiting for a while and more keep coming than end. The replica
then has only as much in flight as the store moves in a short time, and sheds the rest whole, as it
arrives. Reloads have first call on that window, and one offload is always let in. Overload ends
when less is offered than the store has been moving.

Where cores are the limit, shedding an operation takes much of what doing it would. The schedulers
are then told to refuse a share of new requests themselves, all ranks the same ones.

Operations that wait for a late rank or a silent node say nothing about load, and do not count.
"""

from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from itertools import islice
from math import exp, inf

REVIEW_S = 0.05
SAMPLE = 16  # of the operations in flight, at each review
RATE_MEMORY_S = 0.5

# When overload begins. A queue is this many operations, whose typical age is this.
QUEUE_OPERATIONS = 5
WAIT_S = 0.05
PERSIST_S = 0.25  # for which there must have been a queue, with more arriving
GROWTH_OPERATIONS = 4  # in that time
LONG_BACKLOG_S = 0.5  # a store that clears a burst sooner is keeping up
LONG_WAIT_S = 0.25
FULL_POOL = 0.75
RELAPSE_S = 3.0  # for this long after an overload, a growing queue is not waited out
KEPT_BACKLOG_S = 0.1  # of each kind, of what was admitted before it began

# What is in flight during overload: what moves in twice an operation's own time, within bounds.
WINDOW_S = (0.025, 0.25)
CONTENDED = 2.5  # operations take this many times their own time, so others keep the store busy
BEST_MEMORY_S = 30.0

# What the schedulers let through while cores are the limit, as a multiple of what is done.
SURPLUS = 1.25
MIN_WELCOME = 0.02
WELCOME_GAP_S = 0.2

# When it ends. The load on offer is measured over this many operations, within bounds.
OFFER_OPERATIONS = 24
OFFER_S = (0.25, 0.8)


@dataclass(slots=True)
class _Flight:
    reload: bool
    blocks: int
    since_s: float
    counted: bool = True
    has_moved: bool = False


@dataclass(slots=True)
class _Totals:
    """Running totals at one moment."""

    at_s: float = 0.0
    offered_operations: int = 0
    offered: int = 0  # blocks, shed ones included
    matches: int = 0
    moved: int = 0  # blocks
    backlog: float = 0  # blocks in flight, or soon to follow a match


class Admission:
    def __init__(self, pool_slots: int, is_moving: Callable[[int], bool]) -> None:
        """`is_moving` says whether an operation waits for nothing but a working store."""
        self.overloaded = False
        self.pressure = 0.0  # from 0 to 1, by how long operations wait
        self.welcome = 1.0  # the share of new requests that the schedulers let through
        self._welcome_from = _Totals()  # when that was last changed
        self._pool_slots = pool_slots
        self._is_moving = is_moving
        self._flights: OrderedDict[int, _Flight] = OrderedDict()  # by handle, oldest first
        # Of the counted flights: offloads, and then reloads.
        self._operations = [0, 0]
        self._blocks = [0, 0]
        self._matches: set[int] = set()  # the handles of those in flight
        self._totals = _Totals()
        self._history: deque[_Totals] = deque()  # at recent reviews, the latest first
        self._queue_from: _Totals | None = None  # when the queue formed, while there is one
        self._overloaded_s = -inf
        # Sums that fade as work is done: blocks moved, and the seconds with work in flight.
        self._moved = self._busy_s = self._faded_s = 0.0
        self._mean_blocks = 1.0  # of an operation
        self._latency_s = 0.0  # of an operation of that size
        self._best = [inf, inf]  # seconds a block of the quickest operation, lately and before
        self._best_from_s = 0.0

    @property
    def retry_after_s(self) -> float:
        """About when an operation that is now in flight will have made room."""
        return min(max(self._latency_s, 0.005), 1.0)

    def admit(self, handle: int, reload: bool, blocks: int, now: float) -> bool:
        if not self._flights:
            self._fade(now)
        totals = self._totals
        totals.offered_operations += 1
        totals.offered += blocks
        self._mean_blocks += (blocks - self._mean_blocks) / min(totals.offered_operations, 16)
        if self.overloaded and not self._has_room(reload):
            return False
        flight = self._flights[handle] = _Flight(reload, blocks, now)
        self._count(flight, 1)
        return True

    def matching(self, handle: int) -> None:
        """A match is never shed. But on a full link its answers queue behind slices, and what
        seems a lull is then requests that wait for those."""
        self._matches.add(handle)
        self._totals.matches += 1

    def ended(self, handle: int, moved_blocks: int, now: float) -> None:
        self._matches.discard(handle)
        if handle not in self._flights:
            return
        if len(self._flights) == 1:
            self._fade(now)
        flight = self._flights.pop(handle)
        if flight.counted:
            self._count(flight, -1)
        self._moved += moved_blocks
        self._totals.moved += moved_blocks
        if moved_blocks >= self._mean_blocks / 2:
            block_s = (now - flight.since_s) / moved_blocks
            self._best[0] = min(self._best[0], block_s)
            self._latency_s += (block_s * self._mean_blocks - self._latency_s) / 4

    def review(self, now: float, starved: bool) -> list[int]:
        """Returns the operations to shed although they were admitted, because overload has begun
        and they are far back in the queue."""
        totals, shed = self._totals, []
        if now - totals.at_s < REVIEW_S:
            return []
        self._fade(now)
        if now - self._best_from_s > BEST_MEMORY_S:
            self._best, self._best_from_s = [inf, self._best[0]], now
        waiting, wait_s = self._measure_queue(now)
        # Where slices move quickly, a match that waits does so for a silent node.
        held_up = len(self._matches) * (self._latency_s > 2 * WAIT_S)
        waiting += held_up
        totals.at_s, totals.backlog = now, sum(self._blocks) + held_up * self._mean_blocks
        if self.overloaded:
            self._overloaded_s = now
            self.overloaded = waiting >= QUEUE_OPERATIONS and wait_s > 2 * WAIT_S
            self._adjust_welcome(starved)
            self.overloaded |= self.welcome < 1 or self._offered_rate() > self._rate
        elif waiting < QUEUE_OPERATIONS or wait_s < WAIT_S:
            self._queue_from = None
        elif self._queue_from is None:
            self._queue_from = replace(totals)
        elif self._is_overload(self._queue_from, waiting, wait_s):
            shed = self._far_back(self._queue_from)
            self.overloaded, self._queue_from, self._welcome_from = True, None, replace(totals)
        if self._queue_from and totals.backlog < self._queue_from.backlog / 2:
            self._queue_from = replace(totals)  # a burst is draining
        self._history.appendleft(replace(totals))
        while now - self._history[-1].at_s > OFFER_S[1]:
            self._history.pop()
        self.pressure = 1.0 if self.overloaded else min(wait_s / LONG_WAIT_S, 0.9) * (waiting > 1)
        return shed

    @property
    def _rate(self) -> float:
        """Blocks a second, while there is work."""
        return self._moved / self._busy_s if self._busy_s else 0.0

    def _offered_rate(self) -> float:
        totals, then = self._totals, _Totals(-inf)
        for then in self._history:
            enough = totals.offered_operations - then.offered_operations >= OFFER_OPERATIONS
            if enough and totals.at_s - then.at_s >= OFFER_S[0]:
                break
        return (totals.offered - then.offered) / (totals.at_s - then.at_s)

    def _adjust_welcome(self, starved: bool) -> None:
        now, then = self._totals, self._welcome_from
        passed_s, operations = (
            now.at_s - then.at_s,
            now.offered_operations - then.offered_operations,
        )
        if passed_s < WELCOME_GAP_S * (1 if operations >= 2 * QUEUE_OPERATIONS else 2):
            return
        change = SURPLUS * self._rate * passed_s / max(now.offered - then.offered, 1)
        change = min(max(change, 0.3), 4)
        if not starved:  # a moment's wait for a core must not turn requests away for good
            change = max(change, SURPLUS)
        self.welcome = min(max(self.welcome * change, MIN_WELCOME), 1.0)
        self._welcome_from = replace(now)

    def _has_room(self, reload: bool) -> bool:
        own_s = min(self._best) * self._mean_blocks
        window = self._rate * min(max(2 * own_s, WINDOW_S[0]), WINDOW_S[1])
        least = 1 if self._latency_s > CONTENDED * own_s else 2
        if self.welcome < 1:  # so little arrives now that the store would idle without a queue
            least = QUEUE_OPERATIONS - 1
        offloads, reloads = self._operations
        if reload:
            return reloads < least or self._blocks[True] + self._mean_blocks / 2 < window
        fits = sum(self._blocks) + self._mean_blocks / 2 < window
        return not offloads or offloads + reloads < least or fits

    def _is_overload(self, start: _Totals, waiting: int, wait_s: float) -> bool:
        now = self._totals
        lasted_s, growth = now.at_s - start.at_s, now.backlog - start.backlog
        growing = growth >= GROWTH_OPERATIONS * self._mean_blocks
        relapse = now.at_s - self._overloaded_s < RELAPSE_S
        if relapse and growing:
            return True
        lately = self._history[min(2, len(self._history) - 1)]
        if lasted_s < PERSIST_S or (now.offered, now.matches) == (lately.offered, lately.matches):
            return False
        if growing and now.backlog > LONG_BACKLOG_S * self._rate_since(start):
            return True
        # A scheduler whose pool is full cannot make the queue grow.
        full = now.backlog > FULL_POOL * self._pool_slots
        deep = wait_s > LONG_WAIT_S and waiting >= 3 * QUEUE_OPERATIONS
        steady = self._offered_rate() > 0.9 * self._rate
        return (full or deep) and steady and now.offered - start.offered > self._pool_slots

    def _rate_since(self, start: _Totals) -> float:
        return (self._totals.moved - start.moved) / (self._totals.at_s - start.at_s)

    def _far_back(self, start: _Totals) -> list[int]:
        kept_blocks = max(KEPT_BACKLOG_S * self._rate_since(start), self._mean_blocks)
        ahead, far = [0, 0], []
        for handle, flight in self._flights.items():
            if ahead[flight.reload] > kept_blocks:
                far.append(handle)
            ahead[flight.reload] += flight.blocks
        return far

    def _fade(self, now: float) -> None:
        passed_s, self._faded_s = now - self._faded_s, now
        if any(self._operations):
            # Long operations end seldom, so their rate needs a longer memory.
            left = exp(-passed_s / max(RATE_MEMORY_S, 3 * self._latency_s))
            self._moved, self._busy_s = self._moved * left, self._busy_s * left + passed_s

    def _measure_queue(self, now: float) -> tuple[int, float]:
        """About how many operations wait for the store, and their median age."""
        flights = self._flights
        step = 1 if self.overloaded and len(flights) <= 8 * SAMPLE else len(flights) // SAMPLE + 1
        ages = []
        for handle, flight in islice(flights.items(), 0, None, step):
            # On a full link every node is silent at times, so one sign of progress is enough.
            young = now - flight.since_s < max(REVIEW_S, 3 * self._latency_s * self.overloaded)
            flight.has_moved = flight.has_moved or (not young and self._is_moving(handle))
            moving = young or flight.has_moved
            if moving != flight.counted:
                flight.counted = moving
                self._count(flight, 1 if moving else -1)
            if moving:
                ages.append(now - flight.since_s)
        return len(ages) * step, ages[len(ages) // 2] if ages else 0.0

    def _count(self, flight: _Flight, sign: int) -> None:
        self._operations[flight.reload] += sign
        self._blocks[flight.reload] += sign * flight.blocks
