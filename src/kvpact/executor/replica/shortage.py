"""Whether the leader's operations wait for cores, or for a link that all nodes share. Pure.

No node sees either. Operations also wait for slow nodes, late ranks and rivals, and that is no
reason to refuse others. So a long wait alone proves nothing: each cause needs evidence of its own.
"""

from enum import Enum, auto
from math import exp, inf
from typing import NamedTuple

from kvpact.timing import GOSSIP_S, HEARTBEAT_S, OVERDUE_S, SUSPECT_S

# Cores are short while the loop waits for one this much of the time, or runs and waits this much.
WAITING_SHARE, BUSY_SHARE = 0.4, 0.9
HOPS = 25  # at most this many processes wait for a core in turn during one operation
QUEUE_OPERATIONS = 5  # fewer are no queue, however long they take
JAM_OPERATIONS = 16
JAM_NODES = 8  # so many slow ones are as good as most
GROWTH = 1.1  # of a queue after its first moment, which shows that it is more than one burst


class Shortage(Enum):
    CORES = auto()
    LINK = auto()


class LoopUse(NamedTuple):
    """The leader's loop, since it began."""

    ran_s: float = 0.0
    waited_s: float = 0.0  # for a core
    turns: int = 0


class Queue(NamedTuple):
    """The leader's open operations. The last three are counted once the oldest is GOSSIP_S old."""

    length: int = 0
    oldest_s: float = 0.0  # an age
    in_transit: int = 0  # those that wait for nodes, and not for a rival, a rank or a verdict
    slow_nodes: int = 0  # to or from which some slices are overdue
    nodes: int = 0

    @property
    def is_wide(self) -> bool:
        return self.slow_nodes >= min(self.nodes // 2 + 1, JAM_NODES)


class Fading:
    """A sum that forgets in about OVERDUE_S."""

    def __init__(self) -> None:
        self.total = 0.0

    def add(self, value: float, took_s: float) -> None:
        self.total = self.total * exp(-took_s / OVERDUE_S) + value


class Cores:
    """What the kernel's count of the loop's own waits says of the cores that it shares."""

    def __init__(self) -> None:
        self._use = LoopUse()
        self._time, self._wanted, self._waited, self._turns = (Fading() for _ in range(4))
        self._short_s = 0.0  # rises while cores are short, and falls twice as fast otherwise

    def add(self, use: LoopUse, took_s: float) -> None:
        before, self._use = self._use, use
        waited_s = min(use.waited_s - before.waited_s, took_s)
        wanted_s = min(use.ran_s - before.ran_s + waited_s, took_s)
        self._time.add(took_s, took_s)
        self._wanted.add(wanted_s, took_s)
        self._waited.add(waited_s, took_s)
        self._turns.add(use.turns - before.turns, took_s)
        short = waited_s > WAITING_SHARE * took_s or wanted_s > BUSY_SHARE * took_s
        step_s = min(took_s, HEARTBEAT_S) if short else -2 * took_s  # one stall counts for little
        self._short_s = min(max(self._short_s + step_s, 0), SUSPECT_S)

    @property
    def are_short(self) -> bool:
        """For longer than chance would have them. Much later, peers would be taken for silent."""
        return self._short_s >= SUSPECT_S / 2

    @property
    def wait_s(self) -> float:
        """The most that an operation can now be waiting for cores."""
        if self._wanted.total > BUSY_SHARE * self._time.total:
            return inf  # the loop never rests, so anything may be queued for it
        return HOPS * self._waited.total / max(self._turns.total, 1)


class Lookout:
    """Says when a shortage begins."""

    def __init__(self) -> None:
        self.cores = Cores()
        self.prompt_s = 0.0  # when an offload or a reload last succeeded before it was overdue
        self._shortest = inf  # the queue's length, since its first moment

    def look(self, now: float, queue: Queue, wait_s: float, flooded: bool) -> Shortage | None:
        """`flooded` says that far more is offered than the replica has lately carried."""
        young = queue.oldest_s < HEARTBEAT_S
        self._shortest = inf if young else min(self._shortest, queue.length)
        if queue.length < GROWTH * self._shortest + QUEUE_OPERATIONS - 1:
            return None
        if self.cores.are_short and min(wait_s, self.cores.wait_s) > OVERDUE_S:
            return Shortage.CORES
        # On a link that is nearly full, chance alone makes queues of up to a second.
        long = min(wait_s, queue.oldest_s) > (GOSSIP_S if flooded else SUSPECT_S)
        jammed = long and queue.is_wide and queue.in_transit >= JAM_OPERATIONS
        return Shortage.LINK if jammed and now - self.prompt_s > GOSSIP_S else None
