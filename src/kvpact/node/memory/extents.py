"""Where a part of some blocks lies in a node's arena."""

from array import array
from functools import lru_cache
from typing import NamedTuple

from kvpact.node.memory.arena import Arena, Numbers
from kvpact.node.memory.segment import Segment
from kvpact.protocol.messages import Part
from kvpact.sizes import Extent

RECENT_PARTS = 1024


class Band(NamedTuple):
    """Slices that follow one another both in a part and in its block."""

    at: int  # in the part
    rank: int
    slices: int
    offset: int  # in a plain block


@lru_cache(RECENT_PARTS)
def bands_of(part: Part) -> tuple[Band, ...]:
    bands: list[Band] = []
    following = None
    for at, (rank, offset) in enumerate(zip(part.ranks, part.offsets, strict=True)):
        if (rank, offset) == following:
            bands[-1] = bands[-1]._replace(slices=bands[-1].slices + 1)
        else:
            bands.append(Band(at, rank, 1, offset))
        following = rank + 1, offset + part.slice_bytes
    return tuple(bands)


@lru_cache(RECENT_PARTS)
def rank_bits(ranks: tuple[int, ...]) -> int:
    return sum({1 << rank for rank in ranks})


@lru_cache(RECENT_PARTS)
def lies_within(part: Part, ranks: int, block_bytes: int) -> bool:
    return max(part.ranks) < ranks and max(part.offsets) + part.slice_bytes <= block_bytes


def of_part(numbers: Numbers, ranks: int, part: Part) -> Numbers:
    """From one number for each rank of some blocks, those of the part's slices."""
    if bands_of(part)[0].slices == (width := len(part.ranks)) == ranks:
        return numbers
    own = numbers[:1] * (len(numbers) // ranks * width)
    for at, rank in enumerate(part.ranks):
        own[at::width] = numbers[rank::ranks]
    return own


def listed_extents(arena: Arena, starts: Numbers, part: Part) -> list[Extent]:
    """Of plain blocks."""
    return [
        extent
        for start in starts
        for band in bands_of(part)
        for extent in arena.slices([start], band.offset, band.slices * part.slice_bytes)
    ]


def stored_extents(
    arena: Arena, segment: Segment, start: int, stop: int, part: Part
) -> tuple[list[Extent], Numbers]:
    """Of some of a segment's blocks, plain or not. With the stored size of each slice."""
    if not segment.sizes:
        sizes = array("I", [part.slice_bytes]) * (len(part.ranks) * (stop - start))
        return listed_extents(arena, segment.starts[start:stop], part), sizes
    extents, sizes, bands, ranks = [], array("I"), bands_of(part), segment.origin.ranks
    for block in range(start, stop):
        held = segment.sizes[block * ranks : (block + 1) * ranks]
        for _, rank, slices, _ in bands:
            sizes += (wanted := held[rank : rank + slices])
            extents += arena.slices([segment.starts[block]], sum(held[:rank]), sum(wanted))
    return extents, sizes
