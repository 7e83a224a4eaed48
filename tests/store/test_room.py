"""A node that is short of one kind of room evicts only what gives it that room."""

import random

import pytest
from indexes import Disk, complete, drop, held, run_of, served, store, walk

from kvpact.node.eviction.ranking import Ranking
from kvpact.node.index.costs import SEGMENT_COST_BYTES
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.volume.ledger import Ledger
from kvpact.protocol import codes


@pytest.mark.parametrize(("size", "length"), [(16 << 10, 128), (512, 32), (512, 1)])
def test_a_full_ledger_spares_the_newest_tenth(size, length):
    rng, capacity_bytes = random.Random(0), 8 << 20
    index = Disk(cells=capacity_bytes // 4096).open(capacity_bytes)
    runs, spared = [], max(capacity_bytes // 10 // (size * length), 1)
    for number in range(max(4 * spared, 600)):
        runs.append(run_of(rng, length))
        store(index, runs[-1], size)
        if length > 1:
            index.published.touch([run[0] for run in runs[-100:]], 0)
        assert all(held(index, runs[max(number - spared + 1, 0)]))
    assert index.stats.evicted


def test_blocks_that_outlive_the_rest_of_their_offload_do_not_fill_the_ledger():
    rng, kills = random.Random(0), []
    disk = Disk(cells=200)
    index, kept = disk.open(1 << 30), []
    for _ in range(40):
        blocks, before = run_of(rng, 128), served(index, kept)
        disk.watch = lambda: kills.append(disk.copy())
        store(index, blocks, 16 << 10)
        disk.watch = lambda: None
        while kills:
            assert served(kills.pop().open(1 << 30), kept) == before
        kept += blocks[:40:13]
        drop(index, [block for block in blocks if block not in kept])
        for block in kept[-12::5]:  # these are in records that may have been rewritten
            kept.remove(block)
            drop(index, [block])
    assert all(held(index, kept)) and not index.stats.evicted
    again = disk.open(1 << 30)
    assert served(again, kept) == served(index, kept) and again.snapshot().blocks == len(kept)


@pytest.mark.parametrize("marks_set", [1, 2, 3])
def test_a_kill_while_a_record_is_rewritten_leaves_one_of_the_two(marks_set):
    class Killed(Exception):
        pass

    class Marks:
        def __init__(self, marks):
            self.marks, self.left = marks, marks_set

        def __setitem__(self, cell, mark):
            self.marks[cell], self.left = mark, self.left - 1
            if not self.left:
                raise Killed

    rng, disk = random.Random(0), Disk(cells=60)
    index, blocks = disk.open(1 << 20), run_of(rng, 128)
    store(index, blocks)
    for _ in range(2):
        walk(index, blocks[:5] + run_of(rng, 1))
    drop(index, blocks[:2] + blocks[9:])
    before, ledger = served(index, blocks), index._persistence
    assert isinstance(ledger, Ledger)
    ledger._marks = Marks(ledger._marks)
    with pytest.raises(Killed):
        store(index, run_of(rng, 128))
    for _ in range(2):
        again = disk.open(1 << 20)
        assert served(again, blocks) == before and walk(again, blocks[2:9]).forks == [3]


def test_a_write_for_which_the_ledger_has_no_room_is_refused_and_not_lost():
    disk, blocks = Disk(cells=200), run_of(random.Random(0), 1024)
    index = disk.open(1 << 20)
    tag, verdict = complete(index, blocks)
    assert set(verdict) == {codes.STORED, codes.STORE_FULL}
    index.settle(tag, verdict)
    for seen in (index, disk.open(1 << 20)):
        assert held(seen, blocks) == [code == codes.STORED for code in verdict]


@pytest.mark.parametrize("full", ["lists", "ledger"])
def test_small_blocks_do_not_push_out_large_ones_while_there_is_room(full):
    rng, capacity_bytes = random.Random(0), 16 << 20
    index = Index(capacity_bytes) if full == "lists" else Disk(cells=1000).open(capacity_bytes)
    index.published.evictor.limit_memory(2 << 20)
    large = [run_of(rng, 4) for _ in range(8)]
    for blocks in large:
        store(index, blocks, 128 << 10)
    for _ in range(2000):
        store(index, run_of(rng, 1), 4096)
    assert index.stats.evicted > 500 and all(all(held(index, blocks)) for blocks in large)


def test_lists_that_are_full_of_new_blocks_are_not_searched_at_every_turn(monkeypatch):
    rng, index = random.Random(0), Index(8 << 20)
    index.published.evictor.limit_memory(1 << 20)
    monkeypatch.delattr(Ranking, "segments")  # which visits them all
    for _ in range(4000):
        store(index, run_of(rng, 1))
        index.tidy()
    assert 1638 <= index.snapshot().blocks < 1700


def test_a_chain_that_was_offloaded_block_by_block_resumes_in_linear_time(monkeypatch):
    rng, disk = random.Random(0), Disk(cells=2000)
    index, chain = disk.open(1 << 20), run_of(rng, 256)
    for block in [run_of(rng, 1)[0] for _ in range(200)] + chain:
        store(index, [block])
    index, steps, enqueue = disk.open(1 << 20), [], Ranking.enqueue
    monkeypatch.setattr(Ranking, "enqueue", lambda *given: (steps.append(1), enqueue(*given)))
    assert all(held(index, chain)) and len(steps) <= 2 * len(chain)


@pytest.mark.parametrize("lent", [slice(0, 4), slice(60, 64), slice(126, 128)])
def test_a_reload_holds_only_the_blocks_that_it_is_sending(lent):
    rng, index = random.Random(0), Index(128 << 20)
    blocks = run_of(rng, 128)
    store(index, blocks, 1 << 20)
    sending = served(index, blocks[lent])
    loan = index.published.lend(index.find(blocks[lent], index.order, None, SHOW_ALL)[1])
    store(index, new := run_of(rng, 1), 1 << 20)
    assert sum(held(index, blocks)) == (125 if lent.stop == 128 else 127)
    assert served(index, new)[new[0]][1] not in [extents for _, extents, _ in sending.values()]
    index.published.take_back(loan)
    assert index.snapshot().used_bytes == index.snapshot().blocks << 20


def test_a_ledger_that_a_dead_replica_has_filled_takes_offloads_within_10_s():
    rng, index = random.Random(0), Disk().open(1 << 20)
    for _ in range(200):
        complete(index, run_of(rng, 1))
    assert complete(index, run_of(rng, 1), now=3)[1] == bytes([codes.STORE_FULL])
    assert complete(index, run_of(rng, 1), now=8)[1] == bytes([codes.STORED])


def test_the_lists_stay_bounded_when_reads_cut_long_segments_to_pieces():
    rng, index = random.Random(0), Index(16 << 20)
    index.published.evictor.limit_memory(1 << 20)
    runs = [run_of(rng, 256) for _ in range(16)]
    for blocks in runs:
        store(index, blocks, 4096)
    for blocks in runs[:14]:
        index.published.touch(blocks[::2], 0)
        while index.tidy():
            pass
    assert index.published.policy.held_segments * SEGMENT_COST_BYTES < 1 << 20


def test_an_offload_that_overfills_the_ledger_evicts_no_large_blocks_in_vain():
    rng, index = random.Random(0), Disk(cells=200).open(8 << 20)
    large = [run_of(rng, 1) for _ in range(6)]
    for blocks in large:
        store(index, blocks, 1 << 20)
    assert codes.STORE_FULL in complete(index, run_of(rng, 1024))[1]
    assert all(all(held(index, blocks)) for blocks in large)


def test_a_ledger_that_is_full_of_large_blocks_still_takes_offloads():
    rng, index = random.Random(0), Disk(cells=20).open(64 << 20)
    for _ in range(60):
        store(index, run_of(rng, 1), 1 << 20)
