"""Writing to an index and reading it, with no network."""

from array import array
from itertools import count

from kvpact import codes
from kvpact.wire.store_messages import MAX_BATCH_BLOCKS, Offload

BLOCKS = [bytes([n // 5] * 4 + [n] * 12) for n in range(1, 10)]  # two runs

_tags = count(1)


def complete(index, blocks, size=1, now=0.0):
    """Send a one-rank offload's slices. Returns its tag, and a code a block."""
    offload = Offload(next(_tags).to_bytes(7) + bytes(9), b"g" * 16, len(blocks), 1, size)
    staging, outcome = index.begin(offload, now), b""
    for at in range(0, len(blocks), MAX_BATCH_BLOCKS):
        batch = blocks[at : at + MAX_BATCH_BLOCKS]
        arrival = index.stage(staging, list(range(at, at + len(batch))), batch, 0, now)
        outcome += index.staged(arrival, array("Q", [0] * len(batch)))
    return offload.tag, outcome


def store(index, blocks, size=1):
    tag, outcome = complete(index, blocks, size)
    assert set(outcome) == {codes.STORED}
    index.settle(tag, outcome)


def held(index, blocks):
    return [code == codes.HIT for code in index.find(blocks, index.order)[0]]


def served(index, blocks):
    """The stamp, extents and sums of each block that a reader would get."""
    found = {}
    for _, segment, start, stop in index.find(blocks, index.order)[1]:
        size, ranks = segment.origin.size, segment.origin.ranks
        for at in range(start, stop):
            extents = index.arena.slices([segment.starts[at]], 0, size)
            sums = list(segment.sums[at * ranks : (at + 1) * ranks])
            found[segment.ids[at]] = (segment.stamps[at], extents, sums)
    return found


def run_of(rng, length, place=None):
    place = place or rng.randbytes(4)
    return [place + rng.randbytes(12) for _ in range(length)]
