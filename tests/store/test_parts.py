"""Blocks that arrive in parts, coded or plain, keep every byte and no more room."""

from array import array
from itertools import accumulate, pairwise
from random import Random

import pytest
from indexes import retire, run_of
from msgspec import structs
from store.sides import PIECE_BYTES
from store.test_shelf import Side, pair

from kvpact.net._pump import gather, scatter
from kvpact.net.links import ProtocolError
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.node.memory.extents import stored_extents
from kvpact.node.serve.frames import arrival_extents
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload, Part
from kvpact.protocol.stamps import first_stamp
from kvpact.sizes import ALL_PLAIN
from kvpact.timing import EXPIRY_S

GENERATION = b"g" * 16


class Write:
    """One offload. A node never decodes, so any shorter bytes do for a coded slice."""

    def __init__(self, rng, count, senders, slice_sizes, coded_share):
        """`senders` has each rank's sender, and `slice_sizes` each sender's."""
        self.rng, self.blocks, self.coded_share = rng, run_of(rng, count), coded_share
        *offsets, size = accumulate([slice_sizes[sender] for sender in senders], initial=0)
        self.offload = Offload(rng.randbytes(16), GENERATION, count, len(senders), size)
        self.parts, self.slices = [], {}  # by position and rank
        self.verdict = bytearray(codes.whole(codes.CANCELLED) * count)
        for sender in sorted(set(senders)):
            ranks = tuple(rank for rank, own in enumerate(senders) if own == sender)
            self.parts.append(Part(ranks, tuple(offsets[r] for r in ranks), slice_sizes[sender]))

    def begin(self, side, part, positions):
        """Returns a function that ends the transfer, or breaks it off."""
        index, rng, size = side.index, self.rng, part.slice_bytes
        names = [(at, rank) for at in positions for rank in part.ranks]
        coded = rng.random() < self.coded_share
        data = [
            rng.randbytes(rng.randint(size * 3 // 5, size * 4 // 5) if coded else size)
            for _ in names
        ]
        self.slices.update(zip(names, data, strict=True))
        sizes = array("I", map(len, data)) if coded else ALL_PLAIN
        blocks = [self.blocks[at] for at in positions]
        arrival = None if coded else index.join(self.offload, positions, blocks, part, 0)
        staging = index.begin(self.offload, 0)
        arrival = arrival or index.stage(staging, positions, blocks, part, 0, sizes=sizes)
        extents = arrival_extents(index.arena, arrival, sizes)

        def end(whole=True):
            scatter(side.region.view, extents, memoryview(b"".join(data)))
            if not whole:
                return index.broken_off(arrival)
            outcome = index.staged(arrival, array("Q", [at << 8 | rank for at, rank in names]))
            for at, code in zip(positions, outcome, strict=True):
                if code == codes.STORED:
                    self.verdict[at] = code

        return end

    def complete(self, side):
        for part in self.rng.sample(self.parts, len(self.parts)):
            self.begin(side, part, list(range(len(self.blocks))))()
        assert set(self.verdict) == {codes.STORED}
        return self

    def settle(self, side):
        side.index.settle(self.offload.tag, bytes(self.verdict))
        return self

    def hits(self, side, index=None):
        """How many of its blocks are served. Each is checked."""
        index, first, hits = index or side.index, first_stamp(self.offload.tag), 0
        stamps = array("Q", range(first, first + len(self.blocks)))
        for at, segment, start, stop in index.find(self.blocks, index.order, stamps, SHOW_ALL)[1]:
            positions, ranks = range(at, at + stop - start), self.offload.ranks
            sums = [n << 8 | rank for n in positions for rank in range(ranks)]
            assert list(segment.sums[start * ranks : stop * ranks]) == sums
            for part in self.parts:
                extents, sizes = stored_extents(index.arena, segment, start, stop, part)
                wanted = [self.slices[n, rank] for n in positions for rank in part.ranks]
                assert list(sizes) == list(map(len, wanted))
                assert gather(side.region.view, extents, sum(sizes)) == b"".join(wanted)
            hits += len(positions)
        return hits


def any_write(rng):
    senders = rng.choices(range(rng.randint(1, 4)), k=rng.randint(1, 6))
    sizes = rng.choices([512, 700, 2048, 3001], k=4)
    return Write(rng, rng.randint(1, 6), senders, sizes, rng.choice([0, 0.5, 1]))


@pytest.mark.parametrize("seed", range(12))
def test_every_byte_is_right_and_no_room_leaks_however_parts_come(seed):
    rng = Random(seed)
    side = Side("a", capacity_bytes=(capacity_bytes := rng.choice([60, 300]) * GRAIN_BYTES))
    index, writes, unsent, ends, loans, hits = side.index, [], [], [], [], 0
    for step in range(1500):
        if len(unsent) < 4:
            writes.append(write := any_write(rng))
            for part in write.parts:
                cuts = sorted({0, rng.randint(0, count := len(write.blocks)), count})
                unsent += [(write, part, list(range(*span))) for span in pairwise(cuts)]
        if ends and rng.random() < 0.6:
            write, end = ends.pop(rng.randrange(len(ends)))
            end(rng.random() < 0.98)
            if rng.random() < 0.02 or all(other is not write for other, *_ in unsent + ends):
                write.settle(side)
                unsent = [each for each in unsent if each[0] is not write]
                loans.append(index.published.lend(index.find(write.blocks, 0, None, SHOW_ALL)[1]))
        else:
            write, *batch = unsent.pop(rng.randrange(len(unsent)))
            ends.append((write, write.begin(side, *batch)))
        if loans and rng.random() < 0.2:
            index.published.take_back(loans.pop(0))
        hits += sum(found := [write.hits(side) for write in writes[-8:]])
        if step % 20 == 0:
            restarted = side.disk.copy().open(capacity_bytes)
            assert [write.hits(side, restarted) for write in writes[-8:]] == found
            retire(restarted, GENERATION)
            assert restarted.arena.free_bytes == capacity_bytes
            assert restarted.published.policy.held_bytes == 0
    for _, end in ends:
        end(whole=False)
    for loan in loans:
        index.published.take_back(loan)
    retire(index, GENERATION)
    assert hits > 100 and index.stats.evicted > 10
    assert index.arena.free_bytes == capacity_bytes and not index.arena.scattered


@pytest.mark.parametrize("coded_share", [1, 0.5])
@pytest.mark.parametrize("senders", [[0] * 8, [0] * 4 + [1] * 4, list(range(8))])
def test_a_full_node_is_full_of_stored_bytes(senders, coded_share):
    rng, side = Random(0), Side("a", capacity_bytes=16 << 20)
    for _ in range(150):
        Write(rng, 4, senders, [16 << 10] * 8, coded_share).complete(side).settle(side)
    (holding,) = side.index.published.holdings.values()
    assert holding.stored_bytes > 0.93 * (16 << 20)


def test_coded_parts_need_no_more_room_than_plain_ones():
    """K433."""
    side = Side("a", capacity_bytes=10 * 4 * 4096)
    write = Write(Random(0), 10, [0, 1, 2, 1], [4096] * 3, 0)
    for part in write.parts:
        write.begin(side, part, list(range(10)))()
        write.coded_share = 1
    assert write.settle(side).hits(side) == 10
    assert side.index.snapshot().used_bytes < 0.9 * side.index.arena.capacity_bytes


@pytest.mark.parametrize("offsets", [(2000, 0), (0, 100), (0, 1001)])
def test_plain_slices_that_cross_beside_a_coded_one_make_no_block(offsets):
    side, write = Side("a"), Write(Random(0), 1, [0, 1, 0], [1000, 1000], 0)
    write.begin(side, Part((0, 2), offsets, 1000), [0])()
    write.coded_share = 1
    write.begin(side, write.parts[1], [0])()
    write.verdict[0] = codes.STORED
    assert not write.settle(side).hits(side) and not side.index.snapshot().used_bytes


@pytest.mark.parametrize("in_doubt", [False, True])
@pytest.mark.parametrize("slice_bytes", [700, PIECE_BYTES // 2, PIECE_BYTES])
def test_coded_blocks_are_handed_over_as_they_are(slice_bytes, in_doubt):
    (giver, taker), rng = pair(), Random(0)
    writes = [Write(rng, 2, [0, 1, 0], [slice_bytes] * 2, share) for share in (1, 0.5)]
    for write in writes:
        write.complete(giver)
        if not in_doubt:
            write.settle(giver)
    giver.index.expire(2 * EXPIRY_S)
    used_bytes = giver.index.snapshot().used_bytes
    giver.give(taker)
    restarted = taker.disk.open(taker.index.arena.capacity_bytes)
    assert [write.hits(taker, restarted) for write in writes] == [2, 2]
    assert taker.index.snapshot().used_bytes <= used_bytes


def test_a_piece_whose_sizes_do_not_add_up_is_refused():
    giver, taker = pair()
    write = Write(Random(0), 2, [0, 0], [1000], 1).complete(giver).settle(giver)
    piece = giver.piece([(block, 0) for block in write.blocks])
    a, b, c, d = array("I", piece.sizes)
    for sizes in ([a, b, c], [0, a + b, c, d], [a + c - 1, b + d - 1, 1, 1]):
        with pytest.raises(ProtocolError):
            taker.hear_of(structs.replace(piece, sizes=array("I", sizes).tobytes()))
    giver.give(taker)
    assert write.hits(taker) == 2
