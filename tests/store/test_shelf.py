"""Copies from one real index to another, while the taker writes, evicts and is killed."""

import time
from itertools import count
from random import Random
from types import SimpleNamespace

import pytest
from indexes import Disk, complete, held, run_of, served, store, walk
from msgspec import structs
from raw import RawClient, block_id

from kvpact import codes
from kvpact.store import losses
from kvpact.store.rewinds import Leads, Rewinds
from kvpact.store.shelf import Shelf
from kvpact.timing import EXPIRY_S, RECOVERY_S
from kvpact.wire._pump import gather, scatter
from kvpact.wire.links import ProtocolError
from kvpact.wire.stamps import first_stamp
from kvpact.wire.store_messages import PIECE_BYTES, AskCopies, AskState, Copies

CAPACITY_BYTES = 4 << 20
_seeds = count()


class Side:
    def __init__(self, disk=None):
        self.disk = disk or Disk(cells=2000)
        self.index = self.disk.open(CAPACITY_BYTES)
        self.region = SimpleNamespace(view=memoryview(bytearray(CAPACITY_BYTES)))
        self.loop, self.clock = SimpleNamespace(now=0.0), lambda: 0.0
        self.rewinds = Rewinds(Leads())
        self.shelf = Shelf(self, Random(next(_seeds)))
        self.shelf.watch(True)

    def store(self, blocks, size):
        store(self.index, blocks, size)
        for stamp, extents, _ in served(self.index, blocks).values():
            scatter(self.region.view, extents, memoryview(Random(stamp).randbytes(size)))

    def contents(self, blocks):
        return {
            block: (stamp, sums, gather(self.region.view, extents, sum(n for _, n in extents)))
            for block, (stamp, extents, sums) in served(self.index, blocks).items()
        }


def copying(giver, taker):
    """Yields between the pieces."""
    names, offset = [name for some in giver.shelf.scan() for name in some], 0
    while names:
        finished, piece = giver.shelf.read(names[:256], offset)
        yield
        ids = [piece.ids[at : at + 16] for at in range(0, len(piece.ids), 16)] if piece else []
        offset = taker.shelf.write(ids, piece) if piece else None
        names, offset = (names[finished:], 0) if offset is None else (names, offset)


@pytest.mark.parametrize("size", [1, 5000, PIECE_BYTES, 2 * PIECE_BYTES + 7])
def test_copies_keep_their_bytes_stamps_and_fork_points_through_a_restart(size):
    giver, taker, rng = Side(), Side(), Random(0)
    chain = run_of(rng, min(300, CAPACITY_BYTES // size // 2))
    giver.store(chain, size)
    for _ in range(2):
        walk(giver.index, chain[:2] + run_of(rng, 1))
    giver = Side(giver.disk) if size == 1 else giver  # whose records are still unread
    list(copying(giver, taker))
    assert taker.contents(chain) == giver.contents(chain) and all(held(taker.index, chain))
    again = taker.disk.open(CAPACITY_BYTES)
    assert served(again, chain) == served(taker.index, chain)
    assert walk(again, chain).forks == [2]


@pytest.mark.parametrize("seed", range(30))
def test_a_copy_never_replaces_or_outlives_a_write_that_the_taker_took(seed):
    rng, giver, taker = Random(seed), Side(), Side()
    blocks, stored, failed, in_doubt = [b for _ in range(12) for b in run_of(rng, 2)], set(), [], []
    for at in range(0, len(blocks), 2):
        giver.store(blocks[at : at + 2], rng.choice([100, 100, PIECE_BYTES + 1]))
    old = giver.contents(blocks)

    def check(index):
        found = served(index, sorted(stored))
        assert all(found[block][0] != old[block][0] for block in found)

    def give_verdicts():
        while in_doubt:
            tag, verdict = in_doubt.pop(rng.randrange(len(in_doubt)))
            taker.index.settle(tag, verdict)

    taker.disk.watch = lambda: check(taker.disk.copy().open(CAPACITY_BYTES))
    for _ in copying(giver, taker):
        block, fate = rng.choice(blocks), rng.choice(["stored", "failed", "evicted", "abandoned"])
        tag, verdict = complete(taker.index, [block])
        if fate == "failed":
            failed.append(block)
            in_doubt.append((tag, codes.whole(codes.CANCELLED)))
            continue
        stored.add(block)
        in_doubt.append((tag, verdict))
        if fate == "abandoned":
            taker.index.withdraw_in_doubt(block, first_stamp(tag))
        elif fate == "evicted":
            give_verdicts()
            for segment in list(taker.index.published._isolate([block])):
                taker.index.published._evict_tail(segment, 0, 0.0)
        check(taker.index)
    give_verdicts()
    check(taker.index)
    untouched = [block for block in blocks if block not in stored]
    assert taker.contents(untouched) == {block: old[block] for block in untouched}
    taker.index.expire(EXPIRY_S + 1)
    taker.index.retire(b"g" * 16)
    assert taker.index.snapshot().used_bytes == taker.index.snapshot().staged_writes == 0


def test_a_copy_that_was_withdrawn_before_it_came_is_refused():
    giver, taker, blocks = Side(), Side(), run_of(Random(0), 2)
    giver.store(blocks, 10)
    taker.index.withdraw_in_doubt(blocks[0], served(giver.index, blocks)[blocks[0]][0])
    list(copying(giver, taker))
    assert held(taker.index, blocks) == [False, True]


def test_a_taker_that_cannot_name_all_that_it_lost_refuses_only_those_copies(monkeypatch):
    monkeypatch.setattr(losses, "MAX_NAMED", 2)
    giver, taker, rng = Side(), Side(), Random(0)
    blocks, others = run_of(rng, 5), run_of(rng, 5)
    giver.store(others, 10)
    for side in giver, taker:
        side.store(blocks, 10)
    for block in blocks:
        taker.index.withdraw([block])
    list(copying(giver, taker))
    assert not any(held(taker.index, blocks)) and all(held(taker.index, others))


def test_the_retirement_of_many_blocks_costs_a_taker_no_copy(monkeypatch):
    monkeypatch.setattr(losses, "MAX_NAMED", 2)
    monkeypatch.setattr(losses, "BITS", 8)
    giver, taker, rng = Side(), Side(), Random(0)
    giver.store(blocks := run_of(rng, 200), 10)
    for retired in (run_of(rng, 100) for _ in range(2)):
        for side in giver, taker:
            store(side.index, retired, generation=b"r" * 16)
    taker.index.retire(b"r" * 16)
    list(copying(giver, taker))
    assert all(held(taker.index, blocks)) and not any(held(taker.index, retired))


@pytest.mark.parametrize(("noticed_s", "taken"), [(5, True), (15, False)])
def test_a_taker_that_may_be_back_from_a_snapshot_since_its_last_map_takes_no_copy(
    noticed_s, taken
):
    giver, taker, blocks = Side(), Side(), run_of(Random(0), 2)
    giver.store(blocks, 10)
    taker.clock = lambda: 10.0
    taker.shelf.note_map()
    assert not taker.rewinds.note(1000, 1) and taker.rewinds.note(1060, noticed_s)
    taker.shelf.watch(True)
    list(copying(giver, taker))
    assert held(taker.index, blocks) == [taken] * 2


def test_a_takers_date_shows_a_giver_that_it_may_be_back_from_a_snapshot(cluster):
    address, block = cluster.node().address, block_id("a")
    with RawClient(address) as client:
        client.ask(AskState(1, time.time()))
        client.store(block, b"old")
    with RawClient(address) as taker:
        taker.send(AskCopies(b"", "taker:1", unix_s=time.time() + 60))
        taker.receive(Copies)
        assert taker.get(block, 3) is None


def test_a_long_block_that_the_giver_loses_half_way_leaves_nothing():
    giver, taker, blocks = Side(), Side(), run_of(Random(0), 2)
    giver.store(blocks, 3 * PIECE_BYTES)
    for number, _ in enumerate(copying(giver, taker)):
        if number == 1:
            giver.index.withdraw(blocks[:1])
    assert taker.contents(blocks) == giver.contents(blocks[1:])
    assert taker.index.snapshot().used_bytes == 3 * PIECE_BYTES


@pytest.mark.parametrize("field", ["stamps", "sums", "forks", "data"])
def test_a_piece_that_does_not_add_up_is_refused(field):
    giver, blocks = Side(), run_of(Random(0), 2)
    giver.store(blocks, 10)
    _, piece = giver.shelf.read(blocks, 0)
    with pytest.raises(ProtocolError):
        Side().shelf.write(blocks, structs.replace(piece, **{field: getattr(piece, field)[1:]}))


def test_blocks_that_may_be_from_a_snapshot_are_not_given():
    giver, taker, rng = Side(), Side(), Random(0)
    giver.store(earlier := run_of(rng, 2), 100)
    giver.index.clock_s = giver.rewinds.suspected_s = 1e9
    giver.store(later := run_of(rng, 2), 100)
    list(copying(giver, taker))
    assert all(held(taker.index, later)) and not any(held(taker.index, earlier))


def test_a_handover_does_not_wait_for_ever_for_a_suspicion_to_end():
    side = Side()
    assert not side.shelf.is_unsure
    assert not side.rewinds.note(1000, 1) and side.rewinds.note(1060, 5)
    side.clock = lambda: 5 + RECOVERY_S
    assert side.shelf.is_unsure
    side.clock = lambda: 5 + 2 * RECOVERY_S
    assert not side.shelf.is_unsure
