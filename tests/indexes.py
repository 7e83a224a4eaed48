"""Writing to an index and reading it, with no network."""

from array import array
from itertools import count
from math import inf

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.memory.segment import NO_IDENTITY, Origin
from kvpact.node.volume.ledger import CELL_BYTES, LEDGER_WORDS, Ledger
from kvpact.protocol import codes
from kvpact.protocol.messages import MAX_BATCH_BLOCKS, SUCCESSOR_BYTES, Offload, Part
from kvpact.protocol.revocations import retirement
from kvpact.protocol.stamps import first_stamp

BLOCKS = [bytes([n // 5] * 4 + [n] * 12) for n in range(1, 10)]  # two runs

CELLS = 120

_tags = count(1)


class Disk:
    """A ledger's memory. `watch` is called at every instant at which a kill would differ."""

    def __init__(self, watch=lambda: None, cells=CELLS):
        self.memory = bytearray(cells * (1 + CELL_BYTES))
        self.ledger_digest = memoryview(bytearray(8 * LEDGER_WORDS)).cast("Q")
        self.log = []  # the entries that a node would have saved beside it
        self.watch = watch

    def open(self, capacity_bytes):
        disk = self

        class Watched(Ledger):
            def begin_change(self, digest):
                disk.watch()
                super().begin_change(digest)
                disk.watch()

            def end_change(self):
                disk.watch()
                super().end_change()

        ledger = Watched(memoryview(self.memory), self.ledger_digest)
        index = Index(capacity_bytes, ledger)
        index.restore(ledger.load())
        index.revoke(self.log)
        return index

    def copy(self):
        other = Disk(cells=len(self.memory) // (1 + CELL_BYTES))
        other.memory[:], other.ledger_digest[:] = self.memory, self.ledger_digest
        other.log = [*self.log]
        return other


def part_of(rank):
    """An index looks at no more of a plain part than its ranks."""
    return Part((rank,), (0,), 1)


def complete(
    index,
    blocks,
    size=1,
    now=0.0,
    generation=b"g" * 16,
    identity=NO_IDENTITY,
    terms=None,
    stamps=(),
    date_s=inf,
):
    """Send a one-rank offload, with `stamps` for a copy. Returns its tag, and a code a block.
    With no store date, its writes are as release 0.11 made them."""
    offload = Offload(next(_tags).to_bytes(7) + bytes(9), generation, len(blocks), 1, size, terms)
    staging, outcome = index.begin(offload, now, identity, date_s), b""
    for at in range(0, len(blocks), MAX_BATCH_BLOCKS):
        batch = blocks[at : at + MAX_BATCH_BLOCKS]
        positions, own = list(range(at, at + len(batch))), array("Q", stamps[at : at + len(batch)])
        arrival = index.stage(staging, positions, batch, part_of(0), now, own)
        outcome += index.staged(arrival, array("Q", [0] * len(batch)))
    return offload.tag, outcome


def store(index, blocks, size=1, **names):
    """Returns the writes' stamps."""
    tag, outcome = complete(index, blocks, size, **names)
    assert set(outcome) == {codes.STORED}
    index.settle(tag, outcome)
    return stamps_of(tag, len(blocks))


def stamps_of(tag, blocks):
    return [first_stamp(tag) + at for at in range(blocks)]


def hand_over(index, blocks, stamps, written_s=0.0, size=1, generation=b"g" * 16, now=0.0):
    """As another node does. Each write's one sum is its stamp."""
    origin = Origin(generation, NO_IDENTITY, size, 1, written_s)
    if reserved := index.reserve(origin, blocks, array("Q", stamps), now):
        staging, writes = reserved
        writes.sums[:] = array("Q", [stamps[at] for at in writes.positions])
        index.adopt(staging, 0)


def drop(index, blocks):
    """The latest write of each."""
    index.published.drop(blocks, array("Q", [0] * len(blocks)))


def offer(index, blocks, size=1):
    """As `store`, for blocks of which some may be held."""
    tag, outcome = complete(index, blocks, size)
    assert set(outcome) <= {codes.STORED, codes.HIT}
    index.settle(tag, outcome)


def revoke(index, *entries, disk=None):
    if disk:
        disk.log += entries
    index.revoke(list(entries))


def retire(index, generation, disk=None):
    revoke(index, retirement(generation), disk=disk)


def held(index, blocks, wanted=()):
    return [
        code == codes.HIT
        for code in index.find(blocks, index.order, array("Q", wanted), SHOW_ALL)[0]
    ]


def walk(index, blocks, now=0.0):
    """As a node answers when it is asked about a whole chain."""
    successors = b"".join(block[-SUCCESSOR_BYTES:] for block in blocks[1:]) + bytes(SUCCESSOR_BYTES)
    holdings, _ = index.holdings(blocks, index.order, (), SHOW_ALL)
    return index.published.walk(blocks, holdings, successors, now, index.clock_s)


def served(index, blocks, wanted=()):
    """The stamp, extents and sums of each block that a reader would get."""
    found = {}
    for _, segment, start, stop in index.find(blocks, index.order, array("Q", wanted), SHOW_ALL)[1]:
        size, ranks = segment.origin.size, segment.origin.ranks
        for at in range(start, stop):
            extents = index.arena.slices([segment.starts[at]], 0, size)
            sums = list(segment.sums[at * ranks : (at + 1) * ranks])
            found[segment.ids[at]] = (segment.stamps[at], extents, sums)
    return found


def run_of(rng, length, place=None):
    place = place or rng.randbytes(4)
    return [place + rng.randbytes(12) for _ in range(length)]


def stamps(index, blocks, wanted=()):
    return [stamp for stamp, _, _ in served(index, blocks, wanted).values()]
