"""When a crowded node gives up writes whose verdicts have not come."""

import random
from array import array

import pytest
from indexes import BLOCKS, complete, hand_over, held, part_of, run_of

from kvpact.node.index.index import Index
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload
from kvpact.timing import VERDICT_S


def half_written(index, now=0.0):
    staging = index.begin(Offload(b"h" * 16, b"g" * 16, 1, 2, 2), now)
    index.staged(index.stage(staging, [0], BLOCKS[:1], part_of(0), now), array("Q", [0]))
    return staging.offload.tag


def test_a_silent_incomplete_write_gives_way_when_its_space_is_needed():
    index = Index(GRAIN_BYTES)
    tag, later_s = half_written(index), VERDICT_S + 0.1
    assert index.hold(tag, 1) == codes.STAGED
    assert complete(index, BLOCKS[1:2], now=later_s)[1] == bytes([codes.STORE_FULL])
    assert complete(index, BLOCKS[1:2], now=1 + later_s)[1] == bytes([codes.STORED])
    assert index.hold(tag, 4) == codes.ABSENT


def test_a_complete_write_outlasts_a_long_offload_and_a_broken_link_on_a_crowded_node():
    index = Index(20 * GRAIN_BYTES)
    tag, verdict = complete(index, BLOCKS[:1])
    crowd, _ = complete(index, run_of(random.Random(0), 19))
    for now in range(60 + 13):
        index.hold(crowd, now)
        if now < 60:
            assert index.hold(tag, now) == codes.STAGED
        index.expire(now)
        assert complete(index, BLOCKS[1:2], now=now)[1] == bytes([codes.STORE_FULL])
    index.settle(tag, verdict)
    assert held(index, BLOCKS[:1]) == [True]


@pytest.mark.parametrize("offloads", [1, 20])
def test_a_node_full_of_writes_whose_replica_died_takes_offloads_within_10_s(offloads):
    rng, index = random.Random(0), Index(20 * GRAIN_BYTES)
    for _ in range(offloads):
        complete(index, run_of(rng, 20 // offloads))
    assert complete(index, BLOCKS[:1], now=3)[1] == bytes([codes.STORE_FULL])
    assert complete(index, BLOCKS[:1], now=8)[1] == bytes([codes.STORED])


def test_dead_replicas_that_reach_the_limit_on_staged_blocks_stop_offloads_for_under_10_s(
    monkeypatch,
):
    monkeypatch.setattr("kvpact.node.index.index.MAX_OPEN_POSITIONS", 100)
    rng, index = random.Random(0), Index(10_000 * GRAIN_BYTES)
    blocks = run_of(rng, 60)
    tag, verdict = complete(index, blocks)
    complete(index, run_of(rng, 60))
    offload = Offload(b"t" * 16, b"g" * 16, 1, 1, 1)
    assert index.begin(offload, 3) == codes.STORE_FULL
    index.settle(*complete(index, BLOCKS[:1], now=8))
    assert held(index, BLOCKS[:1]) == [True]
    complete(index, run_of(rng, 100), now=8)
    assert index.begin(offload, 8) == codes.STORE_FULL  # there is still a limit
    index.settle(tag, verdict)  # it was only a broken link after all
    assert all(held(index, blocks))


def filled_without_verdicts(rng, offloads):
    """A node of 100 blocks, its blocks from the oldest, and the verdicts that it has not heard."""
    index, runs = Index(100 * GRAIN_BYTES), [run_of(rng, 100 // offloads) for _ in range(offloads)]
    verdicts = [complete(index, run) for run in runs]
    return index, [block for run in runs for block in run], verdicts


@pytest.mark.parametrize("offloads", [1, 2, 100])
@pytest.mark.parametrize("new_blocks", [1, 9, 60, 100])
def test_a_full_node_behind_a_broken_link_evicts_only_what_new_blocks_need(offloads, new_blocks):
    rng = random.Random(0)
    index, blocks, verdicts = filled_without_verdicts(rng, offloads)
    assert complete(index, run_of(rng, new_blocks), now=8)[1] == bytes([codes.STORED]) * new_blocks
    assert index.hold(verdicts[0][0], 9) == codes.ABSENT
    for tag, verdict in verdicts:
        index.settle(tag, verdict)
    assert held(index, blocks) == [False] * new_blocks + [True] * (100 - new_blocks)
    assert index.snapshot().evicted == index.snapshot().staged_writes == new_blocks


@pytest.mark.parametrize("offloads", [1, 100])
def test_a_node_full_of_writes_without_verdicts_spares_the_newest_tenth(offloads):
    rng = random.Random(0)
    index, blocks, verdicts = filled_without_verdicts(rng, offloads)
    for number in range(200):  # of two ranks, of which one never sends: so nothing is written
        offload = Offload(number.to_bytes(16), b"g" * 16, 1, 2, GRAIN_BYTES)
        arrival = index.stage(index.begin(offload, 8), [0], run_of(rng, 1), part_of(0), 8)
        index.staged(arrival, array("Q", [0]))
    for tag, verdict in verdicts:
        index.settle(tag, verdict)
    assert held(index, blocks) == [False] * 91 + [True] * 9  # the block that asks is the tenth


def test_a_failed_rival_that_fills_the_node_leaves_the_stored_block_for_10_s():
    rng, index = random.Random(0), Index(100 * GRAIN_BYTES)
    tag, _ = complete(index, run_of(rng, 98) + BLOCKS[:1])
    hand_over(index, BLOCKS[:1], [1])
    assert complete(index, run_of(rng, 5), now=8)[1] == bytes([codes.STORED]) * 5
    index.settle(tag, codes.whole(codes.CANCELLED))
    assert held(index, BLOCKS[:1]) == [True]


def test_the_incomplete_writes_of_a_silent_offload_give_way_before_its_complete_ones():
    index, blocks = Index(100 * GRAIN_BYTES), run_of(random.Random(0), 100)
    staging = index.begin(Offload(b"t" * 16, b"g" * 16, 100, 2, GRAIN_BYTES), 0)
    for rank, count in enumerate((100, 1)):
        arrival = index.stage(staging, list(range(count)), blocks[:count], part_of(rank), 0)
        index.staged(arrival, array("Q", [0] * count))
    assert complete(index, run_of(random.Random(1), 99), now=8)[1] == bytes([codes.STORED]) * 99
    index.settle(b"t" * 16, bytes([codes.STORED] + [codes.INCOMPLETE_WRITE] * 99))
    assert held(index, blocks[:1]) == [True]
