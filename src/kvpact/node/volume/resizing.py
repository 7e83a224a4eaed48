"""Fits a data directory's blocks to another capacity. Pure: no I/O and no clock.

A smaller one keeps the retained blocks first, and then the newest. Those that lie beyond its end
are copied into room that the old ledger shows as free, so that stays true until it is replaced.
"""

from array import array
from collections.abc import Iterator
from mmap import mmap

from kvpact.net._pump import gather, scatter
from kvpact.node.index.pins import MOST_SHARE
from kvpact.node.memory.arena import Arena, footprint
from kvpact.node.memory.segment import Doubt, Segment
from kvpact.node.volume.ledger import Ledger
from kvpact.sizes import format_size

_Held = tuple[Doubt | None, Segment]


def resize(
    blocks: memoryview, old: Ledger, new: Ledger, capacity_bytes: int, date_s: float
) -> None:
    """Fills the `new` ledger. If it raises Unproven or ValueError, it has changed nothing."""
    arena, end = Arena(len(blocks)), Arena(capacity_bytes).capacity_bytes
    held = _read(old, arena)

    def worth(each: _Held) -> tuple[bool, float]:
        _, segment = each
        return segment.retained_s > date_s and not segment.is_passed_on, segment.origin.written_s

    least_bytes = int(sum([each[1].total_bytes for each in held if worth(each)[0]]) / MOST_SHARE)
    if end < min(arena.capacity_bytes, least_bytes):
        raise ValueError(
            f"the node's retained blocks need a --capacity of over {format_size(least_bytes)}; "
            "give that, or remove kvpact.ledger to drop all blocks"
        )
    for doubt, segment in list(_fitting(sorted(held, key=worth, reverse=True), old, arena, end)):
        if not all(_move_below(end, blocks, arena, segment, at) for at in range(segment.count)):
            continue
        if entries := new.add(segment, doubt or Doubt(b"", 0, 0), arena):
            if not doubt:
                new.publish(entries)
            if segment.is_fork:
                new.mark_fork(entries[-1])


def _read(ledger: Ledger, arena: Arena) -> list[_Held]:
    saved = ledger.load()
    held: list[_Held] = list(ledger.read_doubts(saved, arena))
    with mmap(-1, 16 * (saved.blocks + 1)) as unused_hints:
        ledger.list_blocks(saved, unused_hints, arena)
    return held + [(None, each) for record in saved.records for each in ledger.read(record, arena)]


def _fitting(held: list[_Held], ledger: Ledger, arena: Arena, room_bytes: int) -> Iterator[_Held]:
    """The first of them. It removes the others."""
    for doubt, segment in held:
        if segment.total_bytes > room_bytes:
            count = room_bytes // max(segment.footprints or [footprint(segment.origin.size)])
            rest = segment.split(count) if count else segment
            ledger.remove(rest.entries)
            arena.give(rest.starts, rest.lengths)
            if not count:
                continue
        room_bytes -= segment.total_bytes
        yield doubt, segment


def _move_below(end: int, blocks: memoryview, arena: Arena, segment: Segment, at: int) -> bool:
    """False if there is no room, since blocks that lie across the end still have theirs."""
    (size,) = segment.stored_sizes(at, at + 1)
    source = arena.slices([segment.starts[at]], 0, size)
    if max(map(sum, source)) <= end:
        return True
    if arena.free_bytes < footprint(size):
        return False
    extents = array("Q", arena.space.take_extents(footprint(size), 1, 0))
    if len(extents) > 2:
        arena.scattered[extents[0]] = extents
    target = arena.slices(extents[:1], 0, size)
    if has_room := max(map(sum, target)) <= end:
        scatter(blocks, target, memoryview(gather(blocks, source, size)))
        segment.starts[at] = extents[0]
    return has_room
