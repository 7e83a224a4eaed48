"""Operations that wait for the executor's own loop.

A loop that began all calls as they came would, under a flood, have ever longer turns. An operation
takes several turns, so those under way would time out, after most of their work. So each turn
begins only a few. Those that follow a match go first, and new requests wait, at no cost.
"""

from collections import OrderedDict
from collections.abc import Iterator

BEGUN_A_TURN = 16  # more would save little, since a turn costs far less than one operation
NEW_A_TURN = 4  # at least. A request is followed by two calls, so those still cannot pile up


class Backlog:
    def __init__(self) -> None:
        self.waiting: dict[int, OrderedDict[int, None]] = {}  # each handle's line
        self._lines = OrderedDict[int, None](), OrderedDict[int, None]()

    def firsts(self) -> list[int]:
        """Of each line."""
        return [next(iter(line)) for line in self._lines if line]

    def add(self, handle: int, is_new_request: bool) -> None:
        line = self.waiting[handle] = self._lines[is_new_request]
        line[handle] = None

    def remove(self, handle: int) -> None:
        del self.waiting.pop(handle)[handle]

    def take_some(self) -> Iterator[int]:
        following, new = self._lines
        for left in range(BEGUN_A_TURN, 0, -1):
            if not self.waiting:
                return
            line = (following or new) if left > NEW_A_TURN else (new or following)
            handle = line.popitem(last=False)[0]
            del self.waiting[handle]
            yield handle
