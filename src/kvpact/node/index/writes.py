"""Staged writes, and where their slices lie. Pure: no I/O and no clock.

Each sender chooses by itself whether to code its slices, and their sizes are known only as they
come. If a write's first part is plain, it takes the room of a whole plain block, and all plain
parts go there. Any other takes just the room that it needs, its *shares*. When all have come, the
pieces are joined where they lie, and what is unused is freed. No byte is moved.
"""

from array import array
from collections.abc import Callable
from itertools import chain, compress

from msgspec import Struct, field
from msgspec.structs import replace

from kvpact.node.memory.arena import Arena, Lengths, Numbers, footprint
from kvpact.node.memory.extents import Band, bands_of, listed_extents
from kvpact.node.memory.segment import Origin, block_sizes
from kvpact.protocol.messages import Part
from kvpact.sizes import ALL_PLAIN, Extent

_Pick = Callable[[Numbers], Numbers]
"""Of numbers that are equally many for each block, those of some blocks."""


class Share(Struct, gc=False):
    """One band of each of some blocks, in room of its own."""

    rank: int  # its first
    starts: Numbers
    footprints: Numbers
    sizes: Numbers  # of its slices

    @property
    def slices(self) -> int:
        return len(self.sizes) // len(self.starts)

    def extents(self, arena: Arena) -> list[list[Extent]]:
        """For each block."""
        pairs = zip(self.starts, block_sizes(self.sizes, self.slices), strict=True)
        return [arena.slices([start], 0, size) for start, size in pairs]


class Writes(Struct, eq=False, gc=False):
    """Staged writes whose slices have so far come together. Their ids differ.

    Ranks mostly send the same batches. Where one does not, the writes are split.
    """

    tag: bytes  # of their offload
    positions: list[int]
    ids: list[bytes]
    starts: Numbers  # in the arena; none while they have only shares
    sums: Numbers  # one for each rank of each block
    missing: int  # ranks whose slices have not arrived in full
    begun: int = 0  # ranks whose slices have started to arrive, as bits
    arriving: int = 0  # those of them that are still being copied in, and so hold the space
    order: int = 0  # rises with the writes that become complete; 0 until these do
    entries: Numbers = field(default_factory=lambda: array("Q"))  # in the ledger, once complete
    sizes: Numbers = ALL_PLAIN  # as in `Segment`
    footprints: Numbers = ALL_PLAIN
    parts: tuple[Part, ...] = ()  # that lie in the room at `starts`
    shares: tuple[Share, ...] = ()

    def room(self, size: int) -> list[tuple[Numbers, Lengths]]:
        """What they hold of the arena, if a plain block has this size."""
        shares = [(share.starts, share.footprints) for share in self.shares]
        return [(self.starts, self.footprints or size), *shares]

    def total_bytes(self, size: int) -> int:
        """Of that room."""
        in_shares = sum([sum(share.footprints) for share in self.shares])
        return in_shares + (sum(self.footprints) or len(self.starts) * footprint(size))

    def extents(self, arena: Arena, part: Part) -> list[Extent]:
        """Where a part that has been given room is to go."""
        if part in self.parts:
            return listed_extents(arena, self.starts, part)
        by_rank = {share.rank: share for share in self.shares}
        by_band = [by_rank[band.rank].extents(arena) for band in bands_of(part)]
        return [extent for block in zip(*by_band, strict=True) for extent in chain(*block)]

    def join(self, arena: Arena, origin: Origin) -> bool:
        """All parts have come, and some are in shares. False if they make no block."""
        count, ranks, shares = len(self.ids), origin.ranks, self.shares
        if shares[0].slices == ranks:
            (whole,), self.shares = shares, ()
            self.starts, self.footprints, self.sizes = whole.starts, whole.footprints, whole.sizes
            return True
        bands = [(band, part.slice_bytes) for part in self.parts for band in bands_of(part)]
        if (kept := _stretches(sorted(bands, key=lambda pair: pair[0].rank))) is None:
            return False
        pieces = {share.rank: share.extents(arena) for share in shares}  # and then by block
        self.sizes = array("I", [0]) * (count * ranks)
        for share in shares:
            for at in range(share.slices):
                self.sizes[share.rank + at :: ranks] = share.sizes[at :: share.slices]
            arena.dissolve(share.starts)
        for band, slice_bytes in bands:
            stretch = band.offset, band.slices * slice_bytes
            pieces[band.rank] = [arena.slices([start], *stretch) for start in self.starts]
            for rank in range(band.rank, band.rank + band.slices):
                self.sizes[rank::ranks] = array("I", [slice_bytes]) * count
        for start in self.starts:
            arena.free_all_but(start, origin.size, kept)
        arena.dissolve(self.starts)
        blocks = zip(*[pieces[rank] for rank in sorted(pieces)], strict=True)
        self.starts = array("Q", [arena.join(chain(*block)) for block in blocks])
        stored = block_sizes(self.sizes, ranks)
        self.footprints = array("Q", map(arena.footprint_at, self.starts, stored))
        self.parts = self.shares = ()
        return True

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
        if self.shares:
            self.shares = tuple(
                Share(s.rank, pick(s.starts), pick(s.footprints), pick(s.sizes))
                for s in self.shares
            )


def _stretches(bands: list[tuple[Band, int]]) -> list[Extent] | None:
    """What these bands, each with its slice size, fill of a plain block. None unless they lie in
    the order of their ranks, and share a grain only with the very next rank."""
    stretches: list[Extent] = []
    next_rank = end = 0
    for band, slice_bytes in bands:
        offset, length = band.offset, band.slices * slice_bytes
        if stretches and (band.rank, offset) == (next_rank, end):
            stretches[-1] = stretches[-1][0], stretches[-1][1] + length
        elif offset >= footprint(end):
            stretches.append((offset, length))
        else:
            return None
        next_rank, end = band.rank + band.slices, offset + length
    return stretches
