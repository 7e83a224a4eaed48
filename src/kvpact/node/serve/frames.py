"""Where the slices of a frame lie in the arena, as the pump is told."""

from functools import lru_cache

from kvpact.net.transfer import DISCARD, Extents, pack_spans
from kvpact.node.index.staging import Arrival
from kvpact.node.memory.arena import Arena, Numbers
from kvpact.node.memory.extents import RECENT_PARTS, bands_of, listed_extents
from kvpact.protocol import codes
from kvpact.protocol.messages import Part


def slice_extents(arena: Arena, starts: Numbers, part: Part) -> Extents:
    """Of plain blocks."""
    if arena.scattered and not arena.scattered.keys().isdisjoint(starts):
        return listed_extents(arena, starts, part)
    return _spans(part), starts


def arrival_extents(arena: Arena, arrival: Arrival, sizes: Numbers) -> Extents:
    """Where the frame's bytes go. `sizes` are those that `Index.stage` was given."""
    part, at, extents = arrival.part, 0, []
    if len(arrival.starts) == len(arrival.outcome):
        return slice_extents(arena, arrival.starts, part)
    while at < len(arrival.outcome):
        if arrival.outcome[at] == codes.STAGED:
            writes = arrival.staging.writes[arrival.positions[at]]
            extents += writes.extents(arena, part)
            at += len(writes.ids)
        else:
            own_sizes = sizes[at * len(part.ranks) : (at + 1) * len(part.ranks)]
            extents.append((DISCARD, sum(own_sizes) or part.size))
            at += 1
    return extents


@lru_cache(RECENT_PARTS)
def _spans(part: Part) -> bytes:
    """The arena as a pool with a slot at every byte, which leaves the arithmetic to the pump."""
    return pack_spans([(band.offset, band.slices * part.slice_bytes, 1) for band in bands_of(part)])
