"""What walks learn about where chains part."""

import random
from array import array
from itertools import pairwise

import pytest
from indexes import complete, hand_over, run_of, store, walk

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.memory.forks import COPY_GAP_S, SHARED_CHAINS, SHARED_WINDOW_S, VIRAL_COPY_GAP_S
from kvpact.protocol.messages import HELD, PENDING


class Walker:
    def __init__(self):
        self.rng, self.index, self.now = random.Random(0), Index(1 << 20), 0.0
        self.chain = run_of(self.rng, 20)
        store(self.index, self.chain)

    def walk(self, blocks):
        return walk(self.index, blocks, self.now)

    def branch(self, length):
        return self.chain[:length] + run_of(self.rng, 3, self.chain[0][:4])


@pytest.fixture
def walker():
    return Walker()


def test_the_second_way_on_from_a_block_makes_a_fork_point_in_that_very_answer(walker):
    first = walker.branch(8)
    assert [walker.walk(first).forks for _ in range(5)] == [[]] * 5
    reach = walker.walk(walker.branch(8))
    assert (reach.held.count(HELD), reach.forks) == (8, [8])
    reach = walker.walk(walker.chain)
    assert (reach.held.count(HELD), reach.forks) == (20, [8])


def test_it_takes_three_chains_that_end_at_a_block(walker):
    assert [walker.walk(walker.chain[:8]).forks for _ in range(3)] == [[], [], [8]]


def test_an_agent_that_drops_its_last_block_each_turn_makes_no_fork(walker):
    chain = walker.chain
    for _ in range(30):
        chain = chain[:-1] + run_of(walker.rng, 4, chain[0][:4])
        reach = walker.walk(chain)
        assert (reach.held.count(HELD), reach.forks, reach.shared) == (len(chain) - 4, [], 0)
        store(walker.index, chain[-4:])


def test_a_fork_point_stays_one_when_its_block_is_written_again(walker):
    walker.walk(walker.branch(8)), walker.walk(walker.branch(8))
    later = list(range(1, len(walker.chain) + 1))
    hand_over(walker.index, walker.chain, later, written_s=1)
    reach = walker.walk(walker.chain)
    assert (reach.forks, list(array("Q", reach.stamps))) == ([8], later)


def test_a_block_is_pending_only_while_its_write_may_have_been_agreed(walker):
    index, longer = walker.index, walker.branch(20)
    tag, verdict = complete(index, longer[20:])
    assert index.holdings(longer, index.order, (), SHOW_ALL) == (HELD * 20 + PENDING * 3, {tag})
    assert index.holdings(longer, index.order, {tag}, SHOW_ALL) == (HELD * 20 + bytes(3), {tag})
    index.settle(tag, verdict)
    assert index.holdings(longer, index.order, (), SHOW_ALL) == (HELD * 23, set())


def test_a_prefix_is_shared_only_while_many_different_chains_pass_it(walker):
    regulars = [walker.branch(8) for _ in range(SHARED_CHAINS - 1)]
    assert not any(walker.walk(chain).shared for chain in regulars * 20)
    assert walker.walk(walker.branch(8)).shared == walker.walk(walker.chain).shared == 8
    walker.now += SHARED_WINDOW_S
    assert not walker.walk(walker.branch(8)).shared


@pytest.mark.parametrize(("others", "gap_s"), [(30, COPY_GAP_S), (0, VIRAL_COPY_GAP_S)])
def test_one_walker_at_a_time_is_asked_to_copy_once_a_prefix_has_been_shared_for_a_second(
    walker, others, gap_s
):
    shared_s, copies_s = [], []
    for step in range(640):
        walker.now = step / 128
        for _ in range(others):
            walker.walk(run_of(walker.rng, 1))
        reach = walker.walk(walker.branch(8))
        shared_s += [walker.now] * bool(reach.shared)
        copies_s += [walker.now] * reach.copy
    assert copies_s[0] == shared_s[0] + COPY_GAP_S
    assert {later - earlier for earlier, later in pairwise(copies_s)} == {gap_s}


def test_one_walker_a_second_is_told_that_a_chain_is_hot_once_it_has_come_back_twice(walker):
    assert [walker.walk(walker.chain).hot for _ in range(4)] == [False, False, True, False]
    walker.now += COPY_GAP_S
    assert walker.walk(walker.chain).hot


def test_a_walk_does_not_split_a_lane_at_the_blocks_of_other_lanes(walker):
    dealt = [block for own in walker.chain for block in (own, *run_of(walker.rng, 3))]
    assert walker.walk(dealt).held.count(HELD) == 20
    assert walker.index.published.policy.held_segments == 1


@pytest.mark.parametrize(("others", "viral"), [(3, 8), (30, 0)])
def test_a_prefix_is_viral_only_with_a_large_part_of_the_walks(walker, others, viral):
    for _ in range(100):
        walker.now += 0.05
        for _ in range(others):
            walker.walk(run_of(walker.rng, 2))
        reach = walker.walk(walker.branch(8))
    assert (reach.shared, reach.viral) == (8, viral)


def test_a_node_says_when_it_remembers_the_block_that_is_missing(walker):
    for _ in range(30):
        store(walker.index, run_of(walker.rng, 100))
    reach = walker.walk(walker.chain)
    assert (reach.held.count(HELD), reach.remembered) == (0, True)
    assert not walker.walk(walker.branch(0)).remembered
