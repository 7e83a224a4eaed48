"""Keeps the staged writes of open offloads from expiring, and knows when one may have.

A node drops a staged write that nobody has spoken of for a long time. An offload may take longer
than that on another node, so each rank asks the nodes to hold its writes until the verdict. If
a node has not confirmed that for DOUBT_S, the rank votes no on its blocks, since they may be gone.

All times here are on the network's clock: the node's time goes on while this rank is paused.
"""

from collections.abc import Callable, Sequence
from math import inf

from kvpact.backends.task import Task
from kvpact.protocol import codes
from kvpact.timing import DOUBT_S, HEARTBEAT_S, ORPHANED_S, OVERDUE_S

LOST = -inf


class Holds:
    def __init__(self, clock: Callable[[], float]) -> None:
        # For each undecided offload: when each node with a staged write last confirmed it.
        self._held_s: dict[Task, dict[str, float]] = {}
        self._told_s: dict[Task, float] = {}  # its `moved_s`, as those nodes last heard it
        self._clock = clock
        self._review_s = 0.0

    @property
    def idle(self) -> bool:
        return not self._held_s

    def staged(self, task: Task, node: str, at_s: float) -> None:
        """The node had the task's writes at that time, or later. That does not make up for a gap
        in which it may have let a rival overtake them."""
        nodes = self._held_s.setdefault(task, {})
        held_s = nodes.get(node, at_s)
        nodes[node] = max(held_s, at_s) if self._clock() - held_s < ORPHANED_S else LOST

    def forget(self, task: Task) -> None:
        self._held_s.pop(task, None)
        self._told_s.pop(task, None)

    def to_tell_of_progress(self, task: Task) -> Sequence[str]:
        """This offload waits for a rival that has got further. The nodes on which it has staged
        writes should hear so, or offloads that wait for it there would stop waiting."""
        if task.progress.moved_s <= self._told_s.get(task, 0.0) + HEARTBEAT_S / 2:
            return ()
        self._told_s[task] = task.progress.moved_s
        return list(self._held_s.get(task, ()))

    def due(self) -> dict[str, list[Task]]:
        """By node, the offloads that it should be asked to hold."""
        due: dict[str, list[Task]] = {}
        if (now := self._clock()) < self._review_s:
            return due
        self._review_s = now + OVERDUE_S
        for task, nodes in self._held_s.items():
            for node, held_s in nodes.items():
                if held_s != LOST and now - held_s >= OVERDUE_S / 3:
                    due.setdefault(node, []).append(task)
        return due

    def answered(self, node: str, tasks: Sequence[Task], asked_s: float, held: list[bool]) -> None:
        for task, is_held in zip(tasks, held, strict=True):
            if task not in self._held_s:  # its verdict has come meanwhile
                continue
            if is_held:
                self.staged(task, node, asked_s)
            else:
                self._held_s[task][node] = LOST

    def withdraw_doubtful(self, task: Task, is_busy: Callable[[str], bool]) -> None:
        """Before the vote: turn each yes that a node may no longer back into a no."""
        for node, held_s in self._held_s.get(task, {}).items():
            if self._clock() - held_s > DOUBT_S:
                code = codes.OVERLOADED if is_busy(node) else codes.NODE_UNHEALTHY
                if held_s == LOST and task.terms:  # a well node ends erased and expired writes
                    code = codes.INCOMPLETE_WRITE
                for position in task.nodes[node]:
                    if task.codes[position] <= codes.STORED:
                        task.codes[position] = code
