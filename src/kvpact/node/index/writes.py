"""Staged writes, and where their slices lie. Pure: no I/O and no clock."""

from array import array
from collections.abc import Callable
from itertools import chain, compress

from msgspec import Struct, field
from msgspec.structs import replace

from kvpact.net.transfer import ALL_PLAIN
from kvpact.node.memory.arena import Lengths, Numbers, footprint

_Pick = Callable[[Numbers], Numbers]
"""Of numbers that are equally many for each block, those of some blocks."""


class Writes(Struct, eq=False, gc=False):
    """Staged writes whose slices have so far come together. Their ids differ.

    Ranks mostly send the same batches. Where one does not, the writes are split.
    """

    tag: bytes  # of their offload
    positions: list[int]
    ids: list[bytes]
    starts: Numbers  # in the arena
    sums: Numbers  # one for each rank of each block
    missing: int  # ranks whose slices have not arrived in full
    begun: int = 0  # ranks whose slices have started to arrive, as bits
    arriving: int = 0  # those of them that are still being copied in, and so hold the space
    order: int = 0  # rises with the writes that become complete; 0 until these do
    entries: Numbers = field(default_factory=lambda: array("Q"))  # in the ledger, once complete
    sizes: Numbers = ALL_PLAIN  # as in `Segment`
    footprints: Numbers = ALL_PLAIN

    def room(self, size: int) -> list[tuple[Numbers, Lengths]]:
        """What they hold of the arena, if a plain block has this size."""
        return [(self.starts, self.footprints or size)]

    def total_bytes(self, size: int) -> int:
        """Of that room."""
        return sum(self.footprints) or len(self.starts) * footprint(size)

    def select(self, chosen: list[bool]) -> "Writes":
        def pick(numbers: Numbers) -> Numbers:
            rows = zip(*[iter(numbers)] * (len(numbers) // len(chosen)), strict=True)
            return array(numbers.typecode, chain.from_iterable(compress(rows, chosen)))

        positions, ids = list(compress(self.positions, chosen)), list(compress(self.ids, chosen))
        some = replace(self, positions=positions, ids=ids)
        some._narrow(pick)
        return some

    def keep(self, kept: slice, rest: slice) -> "Writes":
        """Keep some, and return the rest."""
        others = replace(self)
        self._cut(kept)
        others._cut(rest)
        return others

    def _cut(self, kept: slice) -> None:
        start, stop, _ = kept.indices(count := len(self.ids))
        self.positions, self.ids = self.positions[kept], self.ids[kept]
        self._narrow(lambda all_: all_[start * len(all_) // count : stop * len(all_) // count])

    def _narrow(self, pick: _Pick) -> None:
        self.starts, self.sums, self.entries = map(pick, (self.starts, self.sums, self.entries))
        if self.sizes:
            self.sizes, self.footprints = pick(self.sizes), pick(self.footprints)
