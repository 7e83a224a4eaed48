"""A node's estimates for other capacities, against nodes that have them."""

import random

import pytest
from indexes import held, offer, run_of
from reuse import agents, chat, passing_fashions, read_twice

from kvpact.node.index.index import Index
from kvpact.protocol.queries import HIT_RATIOS

SIZE = 4096


def replay(chains, capacity_blocks):
    """The node's counters, and the share of the blocks that requests really found."""
    index, hits = Index(int(capacity_blocks) * SIZE), 0
    for chain in chains:
        prefix = [*held(index, chain), False].index(False)
        index.published.touch(chain[:prefix], 0)
        if chain[prefix:]:
            offer(index, chain[prefix:], SIZE)
        hits += prefix
    return index.snapshot(), hits / sum(map(len, chains))


@pytest.mark.parametrize(
    ("workload", "capacity_blocks"),
    [(chat, 800), (agents, 400), (read_twice, 400), (passing_fashions, 400)],
)
def test_the_estimates_are_close_to_what_nodes_of_those_sizes_hit(workload, capacity_blocks):
    chains = workload(random.Random(5))
    stats, _ = replay(chains, capacity_blocks)
    real = {scale: replay(chains, scale * capacity_blocks)[1] for scale in HIT_RATIOS}
    assert real[4] - real[0.5] > 0.25
    estimates = {scale: getattr(stats, field) for scale, field in HIT_RATIOS.items()}
    assert estimates == pytest.approx(real, abs=0.1)


def test_a_node_that_has_room_to_spare_expects_nothing_from_more():
    stats, real = replay(agents(random.Random(5)), 100_000)
    assert [getattr(stats, field) for field in HIT_RATIOS.values()] == [pytest.approx(real)] * 4
    assert not stats.missed_evicted


def test_a_held_block_is_no_miss_and_an_evicted_one_is_told_from_a_new_one():
    rng, index = random.Random(0), Index(20 * SIZE)
    first = run_of(rng, 10)
    for blocks in (first, first, run_of(rng, 20), first[:4] + run_of(rng, 3)):
        offer(index, blocks, SIZE)
    assert (index.stats.missed_new, index.stats.missed_evicted) == (33, 4)
