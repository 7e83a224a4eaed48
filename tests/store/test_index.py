"""The index under random traffic, and what its ledger would give back after a kill anywhere."""

import random
from array import array

import pytest
from indexes import (
    BLOCKS,
    CELLS,
    Disk,
    complete,
    hand_over,
    held,
    retire,
    run_of,
    served,
    store,
    walk,
)
from traffic import Traffic

from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.node.volume.ledger import CELL_BYTES, Unproven
from kvpact.protocol import codes
from kvpact.timing import EXPIRY_S


@pytest.mark.parametrize("durable", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_readers_get_the_write_they_name_or_the_latest_and_no_space_leaks(seed, durable):
    traffic = Traffic(seed, durable)
    for _ in range(600):
        traffic.step()
        traffic.check(traffic.index, alive=True)
    assert traffic.hits and traffic.twins and traffic.completed > 20
    index = traffic.index
    for loan, _ in traffic.lent:
        index.published.take_back(loan)
    for arrival in traffic.in_flight():
        index.broken_off(arrival)
    index.expire(traffic.now + EXPIRY_S + 1)
    retire(index, traffic.generation)
    stats = index.snapshot()
    assert (stats.used_bytes, stats.staged_bytes, stats.staged_writes, stats.blocks) == (0,) * 4
    assert not index.published.holdings and not index.published.policy.held_segments


def test_long_offloads_and_their_fork_points_come_back_after_a_restart():
    rng, disk = random.Random(0), Disk(cells=1000)
    index, chain = disk.open(1 << 20), run_of(rng, 300)
    stamps = store(index, chain)
    for length in (5, 5, 128, 128, 200, 200):
        walk(index, chain[:length] + run_of(rng, 1))
    index.published.drop(chain[250:251], array("Q", stamps[250:251]))
    again = disk.open(1 << 20)
    assert served(again, chain) == served(index, chain) and len(served(again, chain)) == 299
    reach = walk(again, chain[:257])
    assert (reach.held.index(0), reach.forks) == (250, [5, 128, 200])


@pytest.mark.parametrize("length", [1, 7, 1000])
def test_a_full_ledger_evicts(length):
    rng, disk = random.Random(0), Disk()
    index = disk.open(1 << 20)
    for _ in range(1000 // length):
        blocks = run_of(rng, length)
        tag, verdict = complete(index, blocks)
        index.settle(tag, verdict)
        assert held(index, blocks) == [code == codes.STORED for code in verdict]
        assert verdict[0] == codes.STORED
        assert set(verdict) - {codes.STORED} == ({codes.STORE_FULL} if length == 1000 else set())
    again = disk.open(1 << 20)
    assert 0 < again.snapshot().blocks == index.snapshot().blocks < 990
    assert index.snapshot().used_bytes == index.snapshot().blocks * GRAIN_BYTES


def test_a_ledger_that_is_one_change_behind_is_not_believed():
    disk = Disk()
    index = disk.open(1 << 20)
    store(index, BLOCKS[1:])
    earlier = bytes(disk.memory)
    complete(index, BLOCKS[:1])
    disk.memory[:] = earlier
    with pytest.raises(Unproven):
        disk.open(1 << 20)


def test_a_damaged_ledger_is_refused_or_reads_as_it_did():
    rng, disk = random.Random(0), Disk()
    index = disk.open(1 << 20)
    for number, at in enumerate([*range(1, len(BLOCKS), 2)] * 2, 1):
        blocks = BLOCKS[at : at + 3]
        hand_over(index, blocks, range(10 * number, 10 * number + len(blocks)), number)
    complete(index, BLOCKS[:1])
    refused = 0
    for _ in range(1500):
        damaged = disk.copy()
        for _ in range(rng.randint(1, 3)):
            at = rng.choice([rng.randrange(14), CELLS + rng.randrange(14 * CELL_BYTES)])
            junk = rng.choice([b"\0", b"\1", b"\2", b"\3", b"\0" * 4, rng.randbytes(8)])
            damaged.memory[at : at + len(junk)] = junk
        try:
            assert served(damaged.open(1 << 20), BLOCKS) == served(index, BLOCKS)
        except Unproven:
            refused += 1
    assert 500 < refused < 1500


@pytest.mark.parametrize("same_run", [False, True])
def test_a_restart_does_not_make_a_new_block_old(same_run):
    rng, disk = random.Random(0), Disk(cells=1000)
    index = disk.open(100 * GRAIN_BYTES)
    long, short = run_of(rng, 99), run_of(rng, 1)
    new = long[98:] if same_run else short
    for clock_s, blocks in enumerate([long[:49], long[49:98], short, long[98:]]):
        index.clock_s = clock_s
        store(index, blocks)
    index = disk.open(100 * GRAIN_BYTES)
    store(index, run_of(rng, 2))
    assert held(index, new) == [True]
