"""Checks a block's bytes against its checksums, as a reader would. Pure: no I/O and no clock."""

from array import array

from kvpact.backends._blocks import salts
from kvpact.net._pump import mix_stored_checksums
from kvpact.node.memory.segment import Segment
from kvpact.sizes import Extent


def is_surely_sound(segment: Segment, at: int, memory: memoryview, extents: list[Extent]) -> bool:
    """A node is not told where a block's slices begin, so it can check only those of one size."""
    ranks = segment.origin.ranks
    slice_bytes, odd = divmod(segment.origin.size, ranks)
    own = slice(at * ranks, (at + 1) * ranks)
    sums, sizes = segment.sums[own], segment.sizes[own] or array("I", [slice_bytes]) * ranks
    if odd or max(sizes) > slice_bytes:
        return False
    mix_stored_checksums(memory, extents, slice_bytes, sums, sizes)
    stamp = segment.stamps[at : at + 1]
    return sums.tobytes() == salts(segment.ids[at], stamp, bytes(range(ranks)))
