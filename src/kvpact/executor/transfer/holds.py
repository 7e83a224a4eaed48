"""Keeps the staged writes of open offloads from expiring, and knows when one may have.

A node drops a staged write that nobody has spoken of for a long time. An offload may take longer
than that on another node, so each rank asks the nodes to hold its writes until the verdict. If
a node has not confirmed that for DOUBT_S, the rank votes no on its blocks, since they may be gone.

`Task.held_s` has, for each node with a staged write, when the node last confirmed it. All times
here are on the network's clock: the node's time goes on while this rank is paused.
"""

from collections.abc import Callable, Sequence
from math import inf

from kvpact import codes
from kvpact.backends.base import Task
from kvpact.timing import DOUBT_S, ORPHANED_S, OVERDUE_S

LOST = -inf


class Holds:
    def __init__(self, clock: Callable[[], float]) -> None:
        self.tasks: dict[Task, None] = {}  # undecided, with a staged write somewhere
        self._clock = clock
        self._review_s = 0.0

    def confirmed(self, task: Task, node: str, at_s: float) -> None:
        """The node had the task's writes at that time, or later. That does not make up for a gap
        in which it may have let a rival overtake them."""
        held_s = task.held_s.get(node, at_s)
        task.held_s[node] = max(held_s, at_s) if self._clock() - held_s < ORPHANED_S else LOST

    def staged(self, task: Task, node: str, at_s: float) -> None:
        self.tasks[task] = None
        self.confirmed(task, node, at_s)

    def due(self) -> dict[str, list[Task]]:
        """By node, the offloads that it should be asked to hold."""
        due: dict[str, list[Task]] = {}
        if (now := self._clock()) < self._review_s:
            return due
        self._review_s = now + OVERDUE_S
        for task in self.tasks:
            for node, held_s in task.held_s.items():
                if held_s != LOST and now - held_s >= OVERDUE_S / 3:
                    due.setdefault(node, []).append(task)
        return due

    def answered(self, node: str, tasks: Sequence[Task], asked_s: float, held: list[bool]) -> None:
        for task, is_held in zip(tasks, held, strict=True):
            if is_held:
                self.confirmed(task, node, asked_s)
            else:
                task.held_s[node] = LOST

    def withdraw_doubtful(self, task: Task, is_busy: Callable[[str], bool]) -> None:
        """Before the vote: turn each yes that a node may no longer back into a no."""
        for node, held_s in task.held_s.items():
            if self._clock() - held_s > DOUBT_S:
                code = codes.OVERLOADED if is_busy(node) else codes.NODE_UNHEALTHY
                for position in task.nodes[node]:
                    if task.codes[position] <= codes.STORED:
                        task.codes[position] = code
