"""Leads reads of exact keys to the copies that matches have chosen. Pure: no I/O and no clock.

A key names its block's original (see `matching/originals.py`). A *shortcut* is another place at
which a match has found the same write. A read tries that first, and asks the key's own place for
what it does not get there. It takes only the write with the key's stamp, so a shortcut that is
wrong, lost or unknown to other ranks costs time and no more. Offloads take none.
"""

import struct
from array import array
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import groupby

from msgspec.structs import replace

from kvpact.backends.task import Stretch, Task
from kvpact.keys.identity import ID_BYTES
from kvpact.protocol import codes

MAX_WRITES = 1 << 16  # that have shortcuts
MAX_UNREAD = 64  # matches of one stretch whose choices wait for a read

_NAME_IN_ID = f"4x{ID_BYTES - 4}s"
_NOT_FOUND = bytes(
    code in (codes.ABSENT, codes.NODE_UNHEALTHY, codes.CHECKSUM) for code in range(256)
)


@dataclass(slots=True, eq=False)
class _Choices:
    """For consecutive blocks. Many matches give the same keys, and each read takes the choice of
    another, so that a burst spreads out. None stands for the keys' own place."""

    stamps: "array[int]"
    unread: deque[int | None] = field(default_factory=lambda: deque(maxlen=MAX_UNREAD))
    last: int | None = None

    def take(self) -> int | None:
        if self.unread:
            self.last = self.unread.pop()
        return self.last


class Shortcuts:
    def __init__(self) -> None:
        self._choices: dict[int, _Choices] = {}  # by stamp
        self._taken: dict[Task, tuple[Task, list[tuple[Stretch, _Choices]]]] = {}

    def note(self, packed_stamps: bytes, shortcuts: Sequence[Stretch]) -> None:
        """Of a match's hits."""
        known = self._choices
        if not (shortcuts or known):
            return
        if len(known) > MAX_WRITES:
            known.clear()
        stamps, at = array("Q", packed_stamps), 0
        for place, start, stop in shortcuts:
            self._note_direct(stamps[at:start])
            own, at = stamps[start:stop], stop
            choices = known.get(own[0]) if own else None
            if choices is None or choices.stamps != own:
                known.update(dict.fromkeys(own, choices := _Choices(own)))
            choices.unread.append(place)
        self._note_direct(stamps[at:])

    def _note_direct(self, stamps: "array[int]") -> None:
        for choices in dict.fromkeys(map(self._choices.get, stamps)):
            if choices:
                choices.unread.append(None)

    def take(self, task: Task) -> Task:
        """The read that is to be made first. It shares the task's codes, batches and progress."""
        amends = task.terms and task.terms.amendment
        if not (self._choices and task.wanted) or amends:
            return task
        stretches, taken = list[Stretch](), list[tuple[Stretch, _Choices]]()
        chosen: dict[_Choices | None, int | None] = {None: None}
        for place, at, stop in task.stretches:
            for choices, same in groupby(task.wanted[at:stop], self._choices.get):
                start, at = at, at + len(list(same))
                if choices and choices not in chosen:
                    chosen[choices] = choices.take()
                other = chosen[choices]
                stretches.append((place if other is None else other, start, at))
                if choices and other not in (None, place):
                    taken.append(((place, start, at), choices))
        if not taken:
            return task
        names = struct.unpack(_NAME_IN_ID * task.count, task.ids)
        ids = [place.to_bytes(4, "little").join((b"", *names[a:b])) for place, a, b in stretches]
        first = replace(task, ids=b"".join(ids), stretches=stretches)
        self._taken[first] = task, taken
        return first

    def own_places(self, first: Task) -> set[int]:
        """Of the keys for which that read takes shortcuts."""
        return {place for (place, _, _), _ in self._taken.get(first, (first, ()))[1]}

    def ended(self, first: Task) -> tuple[Task, list[Stretch]]:
        """The task that `take` was given, and those of its blocks that are still to be read."""
        task, taken = self._taken.pop(first, (first, ()))
        left = []
        for (place, at, stop), choices in () if task.stopped else taken:
            for is_left, same in groupby(task.codes[at:stop].translate(_NOT_FOUND)):
                start, at = at, at + len(list(same))
                if is_left:
                    choices.last = None
                    left.append((place, start, at))
                    task.fail(range(start, at), codes.NODE_UNHEALTHY)
                    for position in task.causes.keys() & range(start, at):
                        del task.causes[position]
        return task, left
