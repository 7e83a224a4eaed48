"""Staged writes, and where their slices lie. Pure: no I/O and no clock.

Each sender chooses by itself whether to code its slices, and their sizes are known only as they
come. If a write's first part is plain, it takes the room of a whole plain block, and all plain
parts go there. Any other takes just the room that it needs. When all have come, the pieces are
joined where they lie, and what is unused is freed. No byte is moved.

Where room is tight, a coded part goes into the plain block too. That is not the rule, since it
leaves gaps that are too short to be of much use.
"""

from array import array
from collections.abc import Callable
from itertools import chain, compress

from msgspec import Struct, field
from msgspec.structs import replace

from kvpact.node.memory.arena import GRAIN_BYTES, Arena, Lengths, Numbers, footprint
from kvpact.node.memory.extents import Band, bands_of, listed_extents
from kvpact.node.memory.segment import Origin, block_sizes
from kvpact.protocol.messages import Part
from kvpact.sizes import ALL_PLAIN, Extent

_Pick = Callable[[Numbers], Numbers]
"""Of numbers that are equally many for each block, those of some blocks."""


class Share(Struct, gc=False):
    """One band of each of some blocks that may have coded slices."""

    band: Band
    sizes: Numbers  # of its slices
    starts: Numbers = ALL_PLAIN  # of its own room; none if it lies in that of the plain blocks
    footprints: Numbers = ALL_PLAIN

    @property
    def lengths(self) -> list[int]:
        return block_sizes(self.sizes, self.band.slices)

    def fits_in_place(self, slice_bytes: int) -> bool:
        """Whether it would leave no gap inside a grain that the next slice has a part of."""
        plain_bytes = self.band.slices * slice_bytes
        most_bytes = plain_bytes - (self.band.offset + plain_bytes) % GRAIN_BYTES
        return all(length <= most_bytes or length == plain_bytes for length in self.lengths)

    def extents(self, arena: Arena, plain_starts: Numbers) -> list[list[Extent]]:
        """For each block."""
        starts, offset = (self.starts, 0) if self.starts else (plain_starts, self.band.offset)
        pairs = zip(starts, self.lengths, strict=True)
        return [arena.slices([start], offset, length) for start, length in pairs]


def shares_of(part: Part, sizes: Numbers) -> list[Share]:
    """With no room of their own. `sizes` are as in a frame."""
    starts = range(0, len(sizes), len(part.ranks))
    return [
        Share(b, array("I", b"".join([sizes[n + b.at : n + b.at + b.slices] for n in starts])))
        for b in bands_of(part)
    ]


class Writes(Struct, eq=False, gc=False):
    """Staged writes whose slices have so far come together. Their ids differ.

    Ranks mostly send the same batches. Where one does not, the writes are split.
    """

    tag: bytes  # of their offload
    positions: list[int]
    ids: list[bytes]
    starts: Numbers  # in the arena; none while each share has its own room
    sums: Numbers  # one for each rank of each block
    missing: int  # ranks whose slices have not arrived in full
    begun: int = 0  # ranks whose slices have started to arrive, as bits
    arriving: int = 0  # those of them that are still being copied in, and so hold the space
    order: int = 0  # rises with the writes that become complete; 0 until these do
    entries: Numbers = field(default_factory=lambda: array("Q"))  # in the ledger, once complete
    sizes: Numbers = ALL_PLAIN  # as in `Segment`
    footprints: Numbers = ALL_PLAIN
    parts: tuple[Part, ...] = ()  # the plain ones in the room at `starts`
    shares: tuple[Share, ...] = ()
    retained_s: float = 0.0  # as in `Segment`, once they are complete
    origin: Origin | None = None  # unless it is their offload's: see `Staging.origin_of`
    is_promised: bool = False  # a caller has been told of that retention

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
        by_rank = {share.band.rank: share for share in self.shares}
        by_band = [by_rank[band.rank].extents(arena, self.starts) for band in bands_of(part)]
        return [extent for block in zip(*by_band, strict=True) for extent in chain(*block)]

    def join(self, arena: Arena, origin: Origin) -> bool:
        """All parts have come, and some are in shares. False if they make no block."""
        count, ranks, shares = len(self.ids), origin.ranks, list(self.shares)
        if shares[0].band.slices == ranks:
            (whole,), self.shares = shares, ()
            self.starts, self.footprints, self.sizes = whole.starts, whole.footprints, whole.sizes
            return True
        for part in self.parts:
            shares += shares_of(part, array("I", [part.slice_bytes]) * (count * len(part.ranks)))
        shares.sort(key=lambda share: share.band.rank)
        bands = [share.band for share in shares if not share.starts]
        lengths = zip(*[share.lengths for share in shares if not share.starts], strict=True)
        if not all(kept := [_stretches(bands, each) for each in lengths]):
            return False
        self.sizes = array("I", [0]) * (count * ranks)
        for share in shares:
            for at in range(slices := share.band.slices):
                self.sizes[share.band.rank + at :: ranks] = share.sizes[at::slices]
        blocks = zip(*[share.extents(arena, self.starts) for share in shares], strict=True)
        for start, stretches in zip(self.starts, kept, strict=True):
            arena.free_all_but(start, origin.size, stretches)
        for starts, _ in self.room(origin.size):
            arena.dissolve(starts)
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
                Share(s.band, *map(pick, (s.sizes, s.starts, s.footprints))) for s in self.shares
            )


def _stretches(bands: list[Band], lengths: tuple[int, ...]) -> list[Extent]:
    """What bands of so many stored bytes fill of a plain block. None unless they lie in the order
    of their ranks, and share a grain only where one goes straight on into the next rank."""
    stretches: list[Extent] = []
    next_rank = end = 0
    for (_, rank, slices, offset), length in zip(bands, lengths, strict=True):
        if stretches and (rank, offset) == (next_rank, end):
            stretches[-1] = stretches[-1][0], stretches[-1][1] + length
        elif offset >= footprint(end):
            stretches.append((offset, length))
        else:
            return []
        next_rank, end = rank + slices, offset + length
    return stretches
