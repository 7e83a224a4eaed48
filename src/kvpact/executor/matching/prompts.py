"""The fork points that an executor's walks have met.

Later walks ask ahead about those of shared prefixes, which saves rounds and questions. And a fork
point that both its homes have lost is marked there again by the first walk that remembers it.
"""

from collections import OrderedDict

MAX_FORK_POINTS = 1024  # of shared prefixes
MAX_MARKS = 4096

Marked = tuple[int, int, int]
"""The head and the lane of a fork point's run, and the position after it in a walk's chain."""


class Prompts:
    def __init__(self) -> None:
        # For each shared fork point, by its block's name: whether it is *viral*, that is, read so
        # often that it is copied beyond its two homes. The most recently met comes last.
        self._is_viral: OrderedDict[bytes, bool] = OrderedDict()
        # For any fork point, likewise: its run's blocks up to it, and its lane.
        self._marks: OrderedDict[bytes, tuple[int, int]] = OrderedDict()

    def recall(self, names: list[bytes]) -> set[Marked]:
        marked = set()
        for name in filter(self._marks.__contains__, names):
            position, (in_run, lane) = names.index(name) + 1, self._marks[name]
            marked.add((position - in_run, lane, position))
        return marked

    def remember(self, names: list[bytes], marked: set[Marked]) -> None:
        for head, lane, position in sorted(marked):
            self._marks[name := names[position - 1]] = position - head, lane
            self._marks.move_to_end(name)
        while len(self._marks) > MAX_MARKS:
            self._marks.popitem(last=False)

    def expect(self, names: list[bytes]) -> tuple[list[int], int]:
        """The positions in this chain that follow such a fork point, and the last viral one."""
        forks, viral = [], 0
        for name in filter(self._is_viral.__contains__, names):
            forks.append(names.index(name) + 1)
            if self._is_viral[name]:
                viral = forks[-1]
        return forks, viral

    def learn(self, names: list[bytes], expected: list[int], found: list[int], viral: int) -> None:
        for position in expected:
            self._is_viral.pop(names[position - 1], None)
        for position in found:
            self._is_viral[names[position - 1]] = position <= viral
        while len(self._is_viral) > MAX_FORK_POINTS:
            self._is_viral.popitem(last=False)
