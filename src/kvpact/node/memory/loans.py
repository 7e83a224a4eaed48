"""Keeps a block's space from reuse while an answer may still be sent from it. Pure: no I/O and no
clock."""

from array import array
from collections import Counter
from itertools import repeat

from kvpact.node.memory.arena import Arena, Lengths, Numbers


class Loans:
    def __init__(self, arena: Arena) -> None:
        self._arena = arena
        self._answers: Counter[int] = Counter()  # by the start of each block that is lent
        self._gone: dict[int, int] = {}  # the sizes of those that wait only for their loans to end

    def lend(self, loan: Numbers) -> None:
        self._answers.update(loan)

    def take_back(self, loan: Numbers) -> None:
        for start in loan:
            if others := self._answers.pop(start) - 1:
                self._answers[start] = others
            elif size := self._gone.pop(start, 0):
                self._arena.give(array("Q", [start]), size)

    def free(self, starts: Numbers, size: Lengths) -> None:
        """Give these blocks' space back, each as soon as it is not lent."""
        if self._answers and (lent := self._answers.keys() & starts):
            sizes = dict(zip(starts, repeat(size) if isinstance(size, int) else size, strict=False))
            self._gone.update({start: sizes.pop(start) for start in lent})
            starts, size = array("Q", sizes), array("Q", sizes.values())
        self._arena.give(starts, size)
