"""The order of an offload's claims. Pure: no I/O and no clock.

An offload that meets a rival waits for the rival's verdict. So that no two wait for each other, all
claim one node after another, in one order: by the node's index in the route, then by its address.

But routes differ between maps, and only addresses are in the same order for all. So any circle of
waiters has one that has *turned back*: it waits at a node whose address is not above all that it
has claimed before. If its rival stands still, it writes beside that one, and both may be `stored`.
"""

from bisect import insort
from collections.abc import Iterable, Sequence
from operator import attrgetter

from kvpact.backends.task import CLAIM, Batch, Task
from kvpact.timing import OVERDUE_S

_order = attrgetter("hop", "node")


class Claims:
    def __init__(self) -> None:
        self._current: dict[Task, Batch] = {}
        self._waiting: dict[Task, list[Batch]] = {}  # never empty
        self._highest: dict[Task, str] = {}  # of the addresses of its claims that have ended
        self._repeating: set[Batch] = set()

    def current(self, task: Task | None) -> Batch | None:
        """The one that is being made."""
        return self._current.get(task) if task else None

    def waiting(self, task: Task) -> Sequence[Batch]:
        return self._waiting.get(task, ())

    def line_up(self, batches: Iterable[Batch]) -> None:
        for batch in batches:
            insort(self._waiting.setdefault(batch.task, []), batch, key=_order)

    def repeat(self, claim: Batch, positions: Sequence[int]) -> None:
        """Ask again for these blocks of the current claim, ahead of all others."""
        task, node = claim.task, claim.node
        is_stuck = node <= self._highest.get(task, "") and claim.rival_still_s > OVERDUE_S
        again = Batch(task, node, CLAIM, positions, claim.hop, claim.trip, is_stuck)
        self._waiting.setdefault(task, []).insert(0, again)
        self._repeating.add(claim)

    def begin_next(self, task: Task) -> Batch | None:
        """None while one is being made, or none is left."""
        if task in self._current or (waiting := self._waiting.get(task)) is None:
            return None
        batch = self._current[task] = waiting.pop(0)
        if not waiting:
            del self._waiting[task]
        return batch

    def ended(self, batch: Batch) -> None:
        """Any batch may be given."""
        if self._current.get(task := batch.task) is batch:
            del self._current[task]
            if batch in self._repeating:
                self._repeating.remove(batch)
            else:
                self._highest[task] = max(self._highest.get(task, ""), batch.node)

    def forget(self, task: Task) -> None:
        """It makes no more claims."""
        self._highest.pop(task, None)

    def give_up(self, task: Task) -> Sequence[Batch]:
        """Returns those that had not begun."""
        return self._waiting.pop(task, ())
