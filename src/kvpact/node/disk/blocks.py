"""Turns a segment's blocks into what a drive stores, and back. Pure: no I/O and no clock."""

from array import array
from collections.abc import Sequence

from kvpact.node.disk.drive import Block
from kvpact.node.disk.layout import Entry, Trailer
from kvpact.node.memory.arena import Arena, footprint
from kvpact.node.memory.segment import Origin, Segment


def views(memory: memoryview, arena: Arena, start: int, size: int) -> list[memoryview]:
    """A block's bytes, and then some up to a whole sector, as direct I/O needs."""
    if start not in arena.scattered:
        return [memory[start : start + footprint(size)]]
    extents = [memory[at : at + length] for at, length in arena.slices([start], 0, size)]
    return [*extents, memoryview(bytearray(footprint(size) - size))]


def blocks_of(
    segment: Segment, numbers: list[int], memory: memoryview, arena: Arena
) -> list[Block]:
    generation, identity, plain_bytes, ranks, written_s = segment.origin[:5]
    ids, sums, sizes = segment.ids, segment.sums.tobytes(), segment.sizes.tobytes()
    stored, blocks = segment.stored_sizes(0, segment.count), list[Block]()
    fork = segment.count - 1 if segment.is_fork else -1
    for n in numbers:
        size = footprint(stored[n])
        entry = Entry(ids[n], segment.stamps[n], generation, identity, size, ranks, n == fork)
        each = sums[8 * ranks * n : 8 * ranks * (n + 1)], sizes[4 * ranks * n : 4 * ranks * (n + 1)]
        trailer = Trailer(written_s, segment.depth, plain_bytes, *each)
        if stored[n] < size and (start := segment.starts[n]) not in arena.scattered:
            # What an earlier block has left there must not reach a drive, where no wipe looks.
            memory[start + stored[n] : start + size] = bytes(size - stored[n])
        blocks.append((entry, trailer, views(memory, arena, segment.starts[n], stored[n])))
    if segment.has_terms:
        return [(_with_terms(entry, segment), trailer, data) for entry, trailer, data in blocks]
    return blocks


def footprint_of(segment: Segment) -> int:
    """Of its largest block, on a drive."""
    return footprint_on_drive(max(segment.stored_sizes(0, segment.count)), segment.origin.ranks)


def footprint_on_drive(stored_bytes: int, ranks: int) -> int:
    return Entry(b"", 0, b"", b"", footprint(stored_bytes), ranks).footprint


def block_of_note(note: Entry) -> Block:
    return note, Trailer(0.0, 0, 0, bytes(8 * note.ranks), b""), []


def _with_terms(entry: Entry, segment: Segment) -> Entry:
    origin = segment.origin
    return entry._replace(
        padded_tenant=origin.tenant or entry.padded_tenant, era=origin.era, key_id=origin.key_id
    ).kept(segment.keeping)


def origin_of(entry: Entry, trailer: Trailer) -> Origin:
    plain = entry.generation, entry.identity, trailer.plain_bytes, entry.ranks, trailer.written_s
    if not entry.has_terms:
        return Origin(*plain)
    return Origin(
        *plain, entry.tenant, entry.era, entry.pair, entry.expires_s, entry.date_s, entry.key_id
    )


def segment_of(
    entries: Sequence[Entry], trailers: Sequence[Trailer], starts: Sequence[int]
) -> Segment:
    """For blocks that have been read, of one origin and retention. All have sizes, or none has."""
    segment = Segment(
        origin_of(entries[0], trailers[0]),
        b"".join([entry.id for entry in entries]),
        array("Q", starts),
        array("Q", [entry.stamp for entry in entries]),
        array("Q", b"".join([trailer.sums for trailer in trailers])),
    )
    if trailers[0].sizes:
        segment.sizes = array("I", b"".join([trailer.sizes for trailer in trailers]))
        segment.footprints = array("Q", [entry.size for entry in entries])
    segment.depth, segment.retained_s = trailers[0].depth, entries[0].retained_s
    segment.is_passed_on = segment.retained_s > 0
    segment.on_disk = segment.from_disk = segment.unserved = True
    return segment
