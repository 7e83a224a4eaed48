"""The order of an offload's claims. Pure: no I/O and no clock.

An offload that meets a rival waits for the rival's verdict. So that no two wait for each other, all
claim one node after another, in one order: by the node's index in the route, then by its address.
"""

from bisect import insort
from collections.abc import Iterable, Sequence
from operator import attrgetter

from kvpact.backends.base import Batch, Task

_order = attrgetter("hop", "node")


class Claims:
    def __init__(self) -> None:
        self._current: dict[Task, Batch] = {}
        self._waiting: dict[Task, list[Batch]] = {}  # never empty

    def current(self, task: Task | None) -> Batch | None:
        """The one that is being made."""
        return self._current.get(task) if task else None

    def waiting(self, task: Task) -> Sequence[Batch]:
        return self._waiting.get(task, ())

    def line_up(self, batches: Iterable[Batch]) -> None:
        for batch in batches:
            insort(self._waiting.setdefault(batch.task, []), batch, key=_order)

    def repeat(self, batch: Batch) -> None:
        """Ahead of all others, since it takes up the current one."""
        self._waiting.setdefault(batch.task, []).insert(0, batch)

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
        if self._current.get(batch.task) is batch:
            del self._current[batch.task]

    def give_up(self, task: Task) -> Sequence[Batch]:
        """Returns those that had not begun."""
        return self._waiting.pop(task, ())
