"""The fork points that an executor's walks have met.

Later walks ask ahead about those of shared prefixes, which saves rounds and questions. And a fork
point that both its homes have lost is marked there again by the first walk that remembers it.
"""

from collections import OrderedDict
from dataclasses import dataclass, field
from math import exp, log2

from kvpact.executor.matching.originals import Original

MAX_FORK_POINTS = 1024  # of shared prefixes
MAX_MARKS = 4096
COOLING_WALKS = 256  # of the executor
RECENT_WALKS = 64  # over which a prompt's share of them is taken
MAX_HEAT = 16
FEWEST_SPARES = 3  # fewer would do no better than the two homes

Marked = tuple[int, int, int]
"""The head and the lane of a fork point's run, and the position after it in a walk's chain."""


@dataclass(slots=True)
class Prompt:
    """A prefix that many chains share, and how many *spares* (see `spares.py`) it needs.

    No node knows how often it is read in all. So the spares double whenever the one that was read
    finds the prefix *viral* on its own node, and halve every COOLING_WALKS. They are also kept to
    what this executor's own traffic would justify, if all executors had the same."""

    met_at: int  # among the executor's walks
    share: float = 0.0  # of the recent ones
    heat: float = 0.0  # doublings
    heads: tuple[int, ...] = ()  # of its runs, counted back from its end
    # While it is hot: what its homes last had of it, and the stamps for its spares. They are by its
    # length in the walk's chain, since a walk may begin at any boundary.
    at_homes: dict[int, tuple[list[Original], bytes]] = field(default_factory=dict)

    def meet(self, walk: int) -> None:
        age = walk - self.met_at
        self.met_at, self.heat = walk, max(self.heat - age / COOLING_WALKS, 0)
        self.share = self.share * exp(-age / RECENT_WALKS) + 1 / RECENT_WALKS

    def warm(self, heat: float) -> None:
        """A walk that began at this heat has found it viral. So walks at one time count once."""
        self.heat = min(max(self.heat, heat + 1), MAX_HEAT)

    @property
    def is_hot(self) -> bool:
        return 2**self.heat >= 2 * FEWEST_SPARES

    def spares(self, most: int) -> int:
        """How many there are to be, if `most` would use every node."""
        self.heat = min(self.heat, log2(4 * most))
        count = int(min(2**self.heat / 2, 4 * self.share * most, most))
        return count if count >= FEWEST_SPARES else 0


class Prompts:
    def __init__(self) -> None:
        # By the name of its last block. The most recently met comes last.
        self._shared: OrderedDict[bytes, Prompt] = OrderedDict()
        self._walks = 0
        self.twins: OrderedDict[int, list[int]] = OrderedDict()  # by place, likewise
        self._told: set[int] = set()  # those of them whose nodes know it too
        # For any fork point, likewise: its run's blocks up to it, and its lane.
        self._marks: OrderedDict[bytes, tuple[int, int]] = OrderedDict()

    def has_told_of(self, places: list[int]) -> bool:
        return self._told.issuperset(places) and self.twins[places[0]] == places[1:]

    def note_twins(self, places: list[int], are_told: bool) -> None:
        """They have blocks of one lane, as both homes of a shared prefix do."""
        for place in places:
            self.twins[place] = [other for other in places if other != place]
            self.twins.move_to_end(place)
        (self._told.update if are_told else self._told.difference_update)(places)
        while len(self.twins) > MAX_MARKS:
            self._told.discard(self.twins.popitem(last=False)[0])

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

    def expect(self, names: list[bytes]) -> dict[int, Prompt]:
        """Counts a walk. Returns the shared prefixes of its chain, by their length."""
        self._walks += 1
        expected = {}
        for name in filter(self._shared.__contains__, names):
            (prompt := self._shared[name]).meet(self._walks)
            self._shared.move_to_end(name)
            expected[names.index(name) + 1] = prompt
        return expected

    def add(self, name: bytes) -> Prompt:
        """Of the prefix that ends with this block."""
        if (prompt := self._shared.get(name)) is None:
            prompt = self._shared[name] = Prompt(self._walks)
        if len(self._shared) > MAX_FORK_POINTS:
            self._shared.popitem(last=False)
        return prompt

    def forget(self, name: bytes) -> None:
        self._shared.pop(name, None)
