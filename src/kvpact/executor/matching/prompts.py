"""The shared prefixes that a rank's walks have met, so that later walks can ask ahead.

It saves rounds and questions, and decides nothing: a walk counts an answer that it asked for ahead
only if the nodes confirm the fork point.
"""

from collections import OrderedDict

MAX_FORK_POINTS = 1024


class Prompts:
    def __init__(self) -> None:
        # For each shared fork point, by its block's name: whether it is *viral*, that is, read so
        # often that it is copied beyond its two homes. The most recently met comes last.
        self._is_viral: OrderedDict[bytes, bool] = OrderedDict()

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
