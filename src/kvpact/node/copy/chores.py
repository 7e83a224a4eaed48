"""Work that waits for other nodes, written as generators that run on the node's loop. Pure.

A *chore* yields a number to sleep for so many seconds, or a `Pending` to be sent its result.
"""

from collections import deque
from collections.abc import Callable, Generator
from heapq import heappop, heappush
from itertools import count
from math import inf
from typing import Any, TypeVar

T = TypeVar("T")


class Pending:
    """A result that comes later."""

    def __init__(self) -> None:
        self.is_over = False
        self.result: Any = None
        self._then: list[Callable[[], None]] = []

    def end(self, result: object = None) -> None:
        """Only the first call counts."""
        if not self.is_over:
            self.is_over, self.result = True, result
            while self._then:
                self._then.pop(0)()

    def then(self, call: Callable[[], None]) -> None:
        if self.is_over:
            call()
        else:
            self._then.append(call)


Chore = Generator[Pending | float, Any, T]
_Step = tuple[Chore[Any], Pending, object]
"""A chore, its own result, and what it is sent next."""


class Chores:
    """They run only in `turn`, so none runs in the middle of a request."""

    def __init__(self) -> None:
        self.due_s = inf  # when `turn` next has something to do
        self._ready: deque[_Step] = deque()
        self._asleep: list[tuple[float, int, _Step]] = []  # a heap
        self._serials = count()

    def start(self, chore: Chore[Any]) -> Pending:
        self._wake((chore, outcome := Pending(), None))
        return outcome

    def turn(self, now: float) -> None:
        while self._asleep and self._asleep[0][0] <= now:
            self._ready.append(heappop(self._asleep)[2])
        while self._ready:
            self._advance(*self._ready.popleft(), now)
        self.due_s = self._asleep[0][0] if self._asleep else inf

    def _wake(self, step: _Step) -> None:
        self._ready.append(step)
        self.due_s = -inf

    def _advance(self, chore: Chore[Any], outcome: Pending, sent: object, now: float) -> None:
        try:
            step = chore.send(sent)
        except StopIteration as stop:
            return outcome.end(stop.value)
        if isinstance(step, Pending):
            step.then(lambda: self._wake((chore, outcome, step.result)))
        else:
            heappush(self._asleep, (now + step, next(self._serials), (chore, outcome, None)))


class Permits:
    """Lets so many go on at a time, in the order in which they ask."""

    def __init__(self, most: int) -> None:
        self._free = most
        self._line: deque[Pending] = deque()

    def take(self) -> Pending:
        self._line.append(permit := Pending())
        self._hand_out()
        return permit

    def give_back(self) -> None:
        self._free += 1
        self._hand_out()

    def _hand_out(self) -> None:
        if self._free and self._line:
            self._free -= 1
            self._line.popleft().end()
