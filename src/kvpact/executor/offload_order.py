"""Makes a replica's offloads of one key take effect in the order in which they were submitted.

A node orders the writes of a block by when they become complete, and decides a claim when its
first rank asks. Neither follows the order of submission, since ranks and links run at their own
pace. So an offload that shares a block with an earlier one starts only once that one has its
verdict. By then the earlier write is complete or can never be published.

Placed keys need no order, since they are written once, and so their offloads do not come here.
"""

from collections import deque
from collections.abc import Callable
from itertools import repeat

from msgspec import Struct, field

from kvpact.backends.base import Task


class _Turn(Struct, eq=False):
    task: Task
    start: Callable[[], None]
    earlier: int = 0  # turns that share a block with it and have not left
    later: "list[_Turn]" = field(default_factory=list)  # those that count it in their `earlier`
    decided: bool = False  # it leaves once it is decided and nothing is earlier


class OffloadOrder:
    def __init__(self) -> None:
        self._turns: dict[Task, _Turn] = {}  # of undecided offloads
        self._latest: dict[bytes, _Turn] = {}  # for each block, the last turn that has not left
        self._followed: dict[_Turn, None] = {}  # the turns that have later ones
        self._free: deque[_Turn] = deque()  # nothing is earlier: each is to start or to leave

    def enter(self, task: Task, start: Callable[[], None]) -> None:
        """Calls `start` now or later, unless the task is decided first."""
        turn = self._turns[task] = _Turn(task, start)
        latest = self._latest
        if latest and not latest.keys().isdisjoint(task.blocks):
            for earlier in dict.fromkeys(filter(None, map(latest.get, task.blocks))):
                earlier.later.append(turn)
                self._followed[earlier] = None
                turn.earlier += 1
        latest.update(zip(task.blocks, repeat(turn)))
        if not turn.earlier:
            start()

    def decided(self, task: Task) -> None:
        if turn := self._turns.pop(task, None):
            turn.decided = True
            if not turn.earlier and turn not in self._free:
                self._free.append(turn)
                if len(self._free) == 1:  # or else a caller further up is at work on them
                    self._advance()

    def held_up(self, is_still: Callable[[Task], bool]) -> list[Task]:
        """The offloads that wait for one that does not move, or that only awaits its verdict. Over
        slow links a line of those takes long, and ranks that submit two in opposite orders would
        wait for ever."""
        unvisited = []
        for turn in self._followed:
            if not turn.earlier and (not turn.task.batches or is_still(turn.task)):
                unvisited += turn.later
        found: dict[_Turn, None] = {}
        while unvisited:
            if (later := unvisited.pop()) not in found:
                found[later] = None
                unvisited += later.later
        return [later.task for later in found if later.task.batches]

    def _advance(self) -> None:
        while self._free:
            turn = self._free[0]
            if not turn.decided:
                turn.start()
            if turn.decided:
                self._leave(turn)
            self._free.popleft()

    def _leave(self, turn: _Turn) -> None:
        latest, blocks = self._latest, turn.task.blocks
        if turn.later:
            del self._followed[turn]
            blocks = [block for block in blocks if latest[block] is turn]
        deque(map(latest.pop, blocks, repeat(None)), maxlen=0)
        for later in turn.later:
            later.earlier -= 1
            if not later.earlier:
                self._free.append(later)
