"""Fits a data directory's blocks to another capacity. Pure: no I/O and no clock.

A smaller one keeps the retained blocks first, and then the newest. What lies beyond its end
is copied into room that the old ledger shows as free, so that stays true until it is replaced.
"""

from array import array
from collections.abc import Iterator
from itertools import chain
from mmap import mmap

from kvpact.net._pump import gather, scatter
from kvpact.node.index.pins import MOST_SHARE
from kvpact.node.memory._native import cut
from kvpact.node.memory.arena import GRAIN_BYTES, Arena, footprint
from kvpact.node.memory.segment import Doubt, Segment
from kvpact.node.volume.ledger import Ledger
from kvpact.sizes import format_size

_Held = tuple[Doubt | None, Segment]


def resize(
    blocks: memoryview, old: Ledger, new: Ledger, capacity_bytes: int, timer_s: float
) -> None:
    """Fills the `new` ledger. If it raises Unproven or ValueError, it has changed nothing."""
    arena, end = Arena(len(blocks)), Arena(capacity_bytes).capacity_bytes
    held = read_all(old, arena)

    def worth(each: _Held) -> tuple[bool, bool, float]:
        """A drive that has taken over a retention may be gone, which nobody knows yet."""
        _, segment = each
        is_retained = segment.retained_s > timer_s
        return is_retained and not segment.is_passed_on, is_retained, segment.origin.written_s

    least_bytes = int(sum([each[1].total_bytes for each in held if worth(each)[0]]) / MOST_SHARE)
    if end < min(arena.capacity_bytes, least_bytes):
        raise ValueError(
            f"the node's retained blocks need a --capacity of over {format_size(least_bytes)}; "
            "give that, or remove kvpact.ledger to drop all blocks"
        )
    for doubt, segment in list(_fitting(sorted(held, key=worth, reverse=True), old, arena, end)):
        for at in range(segment.count):
            _move_below(end, blocks, arena, segment, at)
        if entries := new.add(segment, doubt or Doubt(b"", 0, 0), arena):
            if not doubt:
                new.publish(entries)
            if segment.is_fork:
                new.mark_fork(entries[-1])


def read_all(ledger: Ledger, arena: Arena) -> list[_Held]:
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


def _move_below(end: int, blocks: memoryview, arena: Arena, segment: Segment, at: int) -> None:
    """Only its grains beyond the end move, so there is room for all blocks that fit."""
    (size,), start = segment.stored_sizes(at, at + 1), segment.starts[at]
    old, new = arena.scattered.get(start, (start, footprint(size))), list[tuple[int, int]]()
    for offset, length in zip(old[::2], old[1::2], strict=True):
        staying = min(max(end - offset, 0), length)
        new += [(offset, staying)] * (staying > 0)
        if moving := length - staying:
            lead = (offset + staying) % GRAIN_BYTES
            room = array("Q", arena.space.take_extents(footprint(lead + moving), 1, 0))
            new += (target := cut(room, lead, moving))
            data = gather(blocks, [(offset + staying, moving)], moving)
            scatter(blocks, target, memoryview(data))
    if arena.scattered.pop(start, None) or len(new) > 1:
        arena.scattered[new[0][0]] = array("Q", chain(*new))
    segment.starts[at] = new[0][0]
