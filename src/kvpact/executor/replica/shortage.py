"""Whether the leader's operations wait for cores. Pure.

Operations also wait for slow nodes, full links, late ranks and rivals, and that is no reason to
refuse others. So a long wait alone proves nothing. The evidence is the kernel's count of how long
the leader's own loop waits for a core, which the other processes on those cores share, or else
that the loop itself does not keep up.
"""

from math import exp, inf
from typing import NamedTuple

from kvpact.timing import HEARTBEAT_S, OVERDUE_S, SUSPECT_S

# Cores are short while the loop waits for one this much of the time, or runs and waits this much.
WAITING_SHARE, BUSY_SHARE = 0.4, 0.9
HOPS = 25  # at most this many processes wait for a core in turn during one operation
QUEUE_OPERATIONS = 5  # fewer are no queue, however long they take
GROWTH = 1.1  # of a queue after its first moment, which shows that it is more than one burst


class LoopUse(NamedTuple):
    """The leader's loop, since it began."""

    ran_s: float = 0.0
    waited_s: float = 0.0  # for a core
    turns: int = 0
    behind_s: float = 0.0  # for how long an operation has now been waiting for it


class Fading:
    """A sum that forgets in about OVERDUE_S."""

    def __init__(self) -> None:
        self.total = 0.0

    def add(self, value: float, took_s: float) -> None:
        self.total = self.total * exp(-took_s / OVERDUE_S) + value


class Shortage:
    def __init__(self) -> None:
        self._use = LoopUse()
        self._time, self._wanted, self._waited, self._turns = (Fading() for _ in range(4))
        self._short_s = 0.0  # rises while cores are short, and falls twice as fast otherwise
        self._shortest = inf  # the queue's length, since its first moment

    def add(self, use: LoopUse, took_s: float) -> None:
        before, self._use = self._use, use
        waited_s = min(use.waited_s - before.waited_s, took_s)
        wanted_s = min(use.ran_s - before.ran_s + waited_s, took_s)
        self._time.add(took_s, took_s)
        self._wanted.add(wanted_s, took_s)
        self._waited.add(waited_s, took_s)
        self._turns.add(use.turns - before.turns, took_s)
        short = waited_s > WAITING_SHARE * took_s or wanted_s > BUSY_SHARE * took_s
        short |= use.behind_s > took_s
        step_s = min(took_s, HEARTBEAT_S) if short else -2 * took_s  # one stall counts for little
        self._short_s = min(max(self._short_s + step_s, 0), SUSPECT_S)

    @property
    def wait_s(self) -> float:
        """The most that an operation can now be waiting for cores."""
        if self._wanted.total > BUSY_SHARE * self._time.total:
            return inf  # the loop never rests, so anything may be queued for it
        return self._use.behind_s + HOPS * self._waited.total / max(self._turns.total, 1)

    @property
    def is_lasting(self) -> bool:
        """Longer than chance would make it. Much later, peers would be taken for silent."""
        return self._short_s >= SUSPECT_S / 2

    def is_overload(self, operations: int, oldest_s: float, wait_s: float) -> bool:
        """Ask at each review, with the open operations' count, greatest age and usual wait."""
        self._shortest = inf if oldest_s < HEARTBEAT_S else min(self._shortest, operations)
        grown = operations >= GROWTH * self._shortest + QUEUE_OPERATIONS - 1
        waits = max(min(wait_s, self.wait_s), self._use.behind_s) > OVERDUE_S
        return grown and self.is_lasting and waits
