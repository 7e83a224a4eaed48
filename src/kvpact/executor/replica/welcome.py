"""The share of conversations that a replica takes on while it is short of cores. Pure.

Nodes shed what their links cannot carry. But where cores are the limit, shedding an operation costs
much of what doing it would. So the leader has the schedulers turn requests away before they cost
anything: whole conversations, and the same ones on every rank and replica.

A conversation has hits only if each of its requests is let in, so the share must be steady. Yet a
flood must be met at once. So the share is a ratio: the rate that the replica has carried, which
moves slowly, over the rate that is offered, which may jump. If it carries 100 requests a second and
400 are offered, a quarter are let in: a little more while the queue is short, and less while it is
long.

No share can keep the wait for a full loop as short as a reload's budget. So the loop drops what it
cannot begin in time (`backlog.py`), and the share is such that this is little.

journal/overload.md has the alternatives and their figures.
"""

from math import exp, inf, log

from msgspec import Struct

from kvpact.executor.replica.offered_rate import OfferedRate
from kvpact.executor.replica.shortage import QUEUE_OPERATIONS, Fading, LoopUse, Shortage
from kvpact.timing import HEARTBEAT_S, OVERDUE_S, RAMP_S, SWEEP_S, TICK_S

# The aim is a queue that is HEARTBEAT_S long and holds at least this many operations. A shorter one
# lets cores idle, and a longer one outlasts a chat's pauses. Without the count, replicas would end
# up with unequal shares, and one on which even a lone operation is slow would turn all away.
AIM_OPERATIONS = 2.5
STEADY_OPERATIONS = 16  # the queue is judged over the time in which so many end
CARRIED_OPERATIONS = 500  # and the rate that is carried over this many, or RAMP_S at most
GAIN = 0.35  # for a queue of twice the aim, about this much less is let in than has been carried
AIM_DROPPED = 0.07  # of the requests that are let in. With fewer, the loop would often idle
LOWEST_SHARE = 0.01
LEAST_EXCESS = log(LOWEST_SHARE / 2) / GAIN  # with which even the lowest share becomes whole
LEAST_CHANGE = 0.15  # ranks hear of a change at different times, and may then choose differently


class LoadNews(Struct, array_like=True, gc=False, tag=32):
    """From the leader, for every rank's scheduler."""

    turned_away: float = 0.0  # the share of conversations
    pressure: float = 0.0  # from 0 to 1
    retry_after_s: float = 0.0
    short_of_cores: bool = False  # that is why they are turned away


class Welcome:
    def __init__(self) -> None:
        self.drops_late = False  # the loop is to drop the requests that it cannot begin in time
        self._offered_rate, self._shortage = OfferedRate(), Shortage()
        self._limited = False
        self._share = 1.0
        self._carried = 0.0  # requests a second that have lately ended
        self._open_time, self._ended = Fading(), Fading()  # of operations
        self._dropped_share = 0.0  # of the requests that have lately been let in
        self._no_drop_s = inf  # for how long none has been dropped
        self._level = 0.0  # the queue that waits for cores, over the aim
        self._calm_s = 0.0  # for how long that has been under a half
        self._reviewed_s, self._open = 0.0, 0  # the last review, and its open operations
        self._offered, self._arrived, self._shed = 0, 0, False  # since then
        self._dropped = 0  # likewise

    @property
    def turns_away(self) -> bool:
        return self._share < 1

    def offered(self) -> None:
        """A new request, whether it was let in or not."""
        self._offered += 1

    def arrived(self) -> None:
        """An operation."""
        self._arrived += 1

    def shed(self) -> None:
        self._shed = True

    def dropped(self) -> None:
        """A request was let in, but the loop never came to it."""
        self._dropped += 1

    def due(self, now: float) -> bool:
        return now - self._reviewed_s >= 2 * TICK_S

    def review(self, now: float, operations: int, oldest_s: float, use: LoopUse) -> LoadNews:
        """So many operations are open, and the oldest has that age."""
        took_s, growth = now - self._reviewed_s, operations - self._open
        rate = self._offered_rate.add(self._offered, took_s)
        # A share of the rate is steadier than a count of what was let in.
        let_in = self._share * rate * took_s if self._limited else self._offered
        carried = (let_in - growth - self._dropped) / took_s
        dropped = self._dropped / max(let_in, self._dropped, 1)
        self._dropped_share = _towards(self._dropped_share, dropped, took_s / OVERDUE_S)
        self._no_drop_s = 0 if dropped else self._no_drop_s + took_s
        memory_s = OVERDUE_S * max(CARRIED_OPERATIONS / (self._ended.total + 1), 1)
        self._carried = _towards(self._carried, carried, took_s / min(memory_s, RAMP_S))
        self._shortage.add(use, took_s)
        self._open_time.add(operations * took_s, took_s)
        self._ended.add(self._arrived - growth, took_s)
        # Operations' ages would show a growing queue late. By Little's law, its length shows it.
        wait_s = self._open_time.total / (self._ended.total + 1)
        self._limited |= self._shortage.is_overload(operations, oldest_s, wait_s)
        self._judge_queue(min(wait_s, self._shortage.wait_s), took_s)
        if self._limited:
            self._choose_share(rate)
        self.drops_late = self._limited and self._shortage.is_lasting
        overloaded = self._share < 1 or self._shed
        self._reviewed_s, self._open = now, operations
        self._offered, self._arrived, self._dropped, self._shed = 0, 0, 0, False
        if overloaded:
            return LoadNews(1 - self._share, 1.0, OVERDUE_S, self._share < 1)
        return LoadNews(pressure=round(min(wait_s, 0.9), 1) * (operations >= QUEUE_OPERATIONS))

    def _judge_queue(self, wait_s: float, took_s: float) -> None:
        ended_per_s = (self._ended.total + 1) / OVERDUE_S
        level = min(wait_s / HEARTBEAT_S, wait_s * ended_per_s / AIM_OPERATIONS)
        # At most 1, since what is dropped has already been taken from the rate that is carried.
        level = max(level, min(self._dropped_share / AIM_DROPPED, 1))
        memory_s = min(STEADY_OPERATIONS / ended_per_s, SWEEP_S)
        self._level = _towards(self._level, level, took_s / memory_s)
        self._calm_s = self._calm_s + took_s if self._limited and level < 1 / 2 else 0.0

    def _choose_share(self, rate: float) -> None:
        excess = self._level - 1
        if self._calm_s > SWEEP_S:  # the shortage is over, so it opens ever faster
            excess = max(-((self._calm_s / SWEEP_S) ** 2), LEAST_EXCESS)
        share = max(self._carried / rate, LOWEST_SHARE) * exp(-GAIN * excess)
        if share >= 1 and excess < 0:
            # In a slight overload, only the drops keep the queue short.
            self._share, self._limited = 1.0, self.drops_late and self._no_drop_s < RAMP_S
        elif abs(share / self._share - 1) > LEAST_CHANGE:
            self._share = min(max(share, LOWEST_SHARE), 1.0)


def _towards(mean: float, sample: float, memories: float) -> float:
    """A fading mean, after a sample that lasted so many times as long as its memory."""
    return mean + (sample - mean) * (1 - exp(-memories))
