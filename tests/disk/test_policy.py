"""Which blocks the drives get and keep, and which memory drops."""

import random
from array import array

import pytest
from disk.tiers import Rig
from indexes import hand_over, run_of

from kvpact.node.disk.budget import SAVED_S, Allowance
from kvpact.timing import COMMIT_S

BLOCK_BYTES = 4096 + 512  # on a drive


@pytest.fixture
def rng():
    return random.Random(0)


def flood(rig, rng, blocks):
    chains = [run_of(rng, 4) for _ in range(blocks // 4)]
    for chain in chains:
        rig.store(chain)
    return chains


def on_disk(rig, blocks):
    return len(list(rig.tier.find(blocks, None, range(len(blocks)))))


def test_a_restart_neither_refills_the_budget_nor_forgets_the_wear(rng):
    rig = Rig(allowance=Allowance(4 * 100 * BLOCK_BYTES))  # it can save 100 blocks
    flood(rig, rng, 200)
    rig.settle(COMMIT_S)
    worn_bytes = rig.stats.disk_lifetime_bytes
    assert 50 < rig.stats.disk_blocks < 100
    for _ in range(2):
        rig.restart()
        flood(rig, rng, 200)
        rig.settle(COMMIT_S)
    assert worn_bytes <= rig.stats.disk_lifetime_bytes <= 100 * BLOCK_BYTES


def test_what_was_declined_is_written_once_there_is_budget_to_spare(rng):
    rig = Rig(allowance=Allowance(4 * 100 * BLOCK_BYTES))
    last = flood(rig, rng, 400)[-1]
    assert not on_disk(rig, last)
    rig.settle(SAVED_S)
    assert on_disk(rig, last) == 4


def test_a_scarce_budget_goes_to_chains_that_have_come_back_and_is_kept_to(rng):
    rig, chats, scanned, hits = Rig(allowance=Allowance(share=0.1)), [], [], 0
    for _ in range(25):  # each chat has five turns, at gaps of four times memory
        chats.append(run_of(rng, 8))
        for age, chat in enumerate(reversed(chats[-5:])):
            hits += all(rig.reload(chat)) and age >= 2
            rig.store(chat)
        scanned += flood(rig, rng, 128)
    assert hits >= 0.9 * (23 + 22 + 21)
    assert sum(on_disk(rig, chain) for chain in scanned) < 0.05 * 4 * len(scanned)
    assert 0.08 < rig.stats.disk_bytes_written / rig.stats.stored_bytes <= 0.1


def test_a_chain_that_the_budget_cuts_short_has_its_head_on_the_disk(rng):
    rig, chain = Rig(64, allowance=Allowance(4 * 50 * BLOCK_BYTES)), run_of(rng, 60)
    rig.store(chain)
    assert 10 < (count := on_disk(rig, chain)) < 50
    assert on_disk(rig, chain[:count]) == count


def test_blocks_from_another_nodes_disk_are_written_though_new_ones_are_not(rng):
    rig, chain = Rig(allowance=Allowance(BLOCK_BYTES)), run_of(rng, 4, bytes(4))
    flood(rig, rng, 200)
    hand_over(rig.index, chain, stamps := array("Q", [1, 2, 3, 4]))
    rig.settle()
    assert not on_disk(rig, chain)
    rig.tier.writer.offer_handed(b"".join(chain), stamps)
    assert rig.tier.writer.is_behind_a_handover
    rig.settle()
    assert on_disk(rig, chain) == 4 and not rig.tier.writer.is_behind_a_handover


def test_memory_drops_first_what_a_disk_has(rng, as_a_large_node):
    rig = Rig(128, 8 << 20, Allowance(4 * 400 * BLOCK_BYTES))
    chains = flood(rig, rng, 800)
    only_here = [c for c in chains if all(rig.in_memory(c)) and not on_disk(rig, c)]
    assert len(only_here) >= 30
    assert all(all(rig.reload(chain)) for chain in chains[:64])  # twice the memory
    assert sum(all(rig.has(chain)) for chain in only_here) >= 0.8 * len(only_here)
    assert all(all(rig.has(chain)) for chain in chains[-3:])  # under a tenth was written since


def test_a_chain_in_use_outlasts_many_rounds_of_the_ring_and_is_written_once_in_each(rng):
    rig, read, claimed, idle = Rig(disk_bytes=1 << 20), *(run_of(rng, 8) for _ in range(3))
    for chain in (read, claimed, idle):
        rig.store(chain)
    for _ in range(20):  # a round takes 190 blocks
        flood(rig, rng, 48)
        assert all(rig.reload(read)) and not rig.store(claimed)
    assert not any(rig.has(idle))
    assert rig.stats.disk_bytes_written < 1.45 * 20 * 48 * BLOCK_BYTES


def test_blocks_are_carried_into_the_next_round_only_as_far_as_the_budget_allows(rng):
    rig = Rig(disk_bytes=1 << 20, allowance=Allowance(share=0.5))
    chains = []
    for _ in range(300):
        chains = [chain for chain in chains if on_disk(rig, chain)] + flood(rig, rng, 4)
        for chain in chains:
            rig.tier.keep(chain)
        assert rig.stats.disk_bytes_written <= 0.5 * rig.stats.stored_bytes
    assert rig.stats.disk_bytes_written > 2 << 20


@pytest.mark.parametrize(
    ("share", "gap", "for_space", "for_budget"),
    [
        (None, 60, 0, 0),
        (None, 260, 1, 0),
        (None, 600, 0, 0),
        (0.001, 100, 0, 1),
        (0.001, 400, 0, 0),
    ],
)
def test_a_miss_counts_as_a_gain_only_of_what_would_have_kept_it(
    rng, share, gap, for_space, for_budget
):
    rig, chain = Rig(disk_bytes=1 << 20, allowance=Allowance(share=share)), run_of(rng, 8)
    rig.store(chain)
    flood(rig, rng, gap)
    rig.store(chain)
    assert rig.stats.missed_for_space == 8 * for_space
    assert rig.stats.missed_for_budget == 8 * for_budget
