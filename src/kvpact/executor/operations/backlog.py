"""Operations that wait for the executor's own loop.

A loop that began all calls as they came would, under a flood, have ever longer turns. An operation
takes several turns, so those under way would time out, after most of their work. So each turn
begins only a few. Those that follow a match go first, and new requests wait, at no cost.

Under a lasting overload that wait would make every request late. So a line whose first request is
late may then not grow: each new request pushes out the oldest. The loop still never lacks work.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterator

BEGUN_A_TURN = 16  # more would save little, since a turn costs far less than one operation
NEW_A_TURN = 4  # at least. A request is followed by two calls, so those still cannot pile up
# A match and its reload take about seven turns, which must then fit a reload's budget.
BEGUN_IN_OVERLOAD = 8
SHORT_LINE = 4  # of new requests. Chance makes such a line, and two turns take it


class Backlog:
    def __init__(self) -> None:
        self.waiting: dict[int, OrderedDict[int, None]] = {}  # each handle's line
        self._lines = OrderedDict[int, None](), OrderedDict[int, None]()
        self._arrivals = 0  # of new requests, since the last `take_some`

    def firsts(self) -> list[int]:
        """Of each line."""
        return [next(iter(line)) for line in self._lines if line]

    def add(self, handle: int, is_new_request: bool) -> None:
        self._arrivals += is_new_request and handle not in self.waiting
        line = self.waiting[handle] = self._lines[is_new_request]
        line[handle] = None

    def remove(self, handle: int) -> None:
        del self.waiting.pop(handle)[handle]

    def push_out(self, is_late: Callable[[int], bool]) -> Iterator[int]:
        """Removes the oldest new requests that are late: at most one for each that has come."""
        new = self._lines[True]
        for _ in range(min(self._arrivals, len(new) - SHORT_LINE)):
            if not is_late(handle := next(iter(new))):
                return
            self.remove(handle)
            yield handle

    def take_some(self, most: int = BEGUN_A_TURN) -> Iterator[int]:
        (following, new), self._arrivals = self._lines, 0
        least_new = most * NEW_A_TURN // BEGUN_A_TURN
        for left in range(most, 0, -1):
            if not self.waiting:
                return
            line = (following or new) if left > least_new else (new or following)
            handle = line.popitem(last=False)[0]
            del self.waiting[handle]
            yield handle
