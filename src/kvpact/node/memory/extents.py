"""Where one rank's slices of some blocks lie in a node's arena."""

from functools import lru_cache

from kvpact.net.transfer import Extents, pack_spans
from kvpact.node.memory.arena import Arena, Numbers
from kvpact.protocol.messages import Part


def slice_extents(arena: Arena, starts: Numbers, part: Part) -> Extents:
    if arena.scattered:
        return arena.slices(starts, part.offsets[0], part.slice_bytes)
    return _spans(part.offsets[0], part.slice_bytes), starts


@lru_cache(1024)
def _spans(offset: int, slice_bytes: int) -> bytes:
    """The arena as a pool with a slot at every byte, which leaves the arithmetic to the pump."""
    return pack_spans([(offset, slice_bytes, 1)])
