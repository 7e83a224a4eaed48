"""Processes that wait for cores are slow, and not sick. The world's checks judge that."""

from math import inf

import pytest

from kvpact import Kind, Reason
from simulation.clock import Clock
from simulation.scenarios import simulate
from simulation.starved import SHARES, starve, starved
from simulation.world import Setup, running


@pytest.mark.parametrize("hasty", [False, True])  # then links also close, and open again
def test_a_node_that_shares_too_few_cores_with_its_ranks_is_not_taken_for_sick(hasty):
    for seed in range(6):
        simulate(seed, scenario=starved, ranks=3, share=min(SHARES), hasty=hasty)


def test_a_rank_that_is_too_starved_to_find_a_node_silent_waits_for_it():
    with running(Clock(0), Setup(ranks=1)) as world:
        world.wait_healthy()
        [replica], [node] = world.replicas, world.nodes
        replica.ranks[0].executor.starve(0.003, 1 / 40)
        world.checks.throttled_until_s = 60
        node.process.pause(2.5)  # as if it were waiting for the same cores
        reload = world.finish(world.start(replica, Kind.RELOAD, [b"key"]))
        assert reload.first.completion.reasons == (Reason.ABSENT,)


def test_a_silent_node_costs_a_starved_rank_no_block_on_the_others():
    with running(Clock(0), Setup(ranks=1, nodes=2, slots=64)) as world:
        world.wait_healthy()
        [replica], keys = world.replicas, world.fresh_keys(32)
        replica.ranks[0].executor.starve(0.001, 1 / 40)
        world.checks.throttled_until_s = 60
        min(world.nodes, key=lambda node: node.address).process.pause(60)  # it is claimed first
        offload = world.finish(world.start(replica, Kind.OFFLOAD, keys))
        assert set(offload.first.completion.reasons) == {None, Reason.NODE_UNHEALTHY}


@pytest.mark.parametrize("share", SHARES)
def test_a_node_that_stops_is_found_out_however_short_the_cores_are(share):
    with running(Clock(0), Setup(ranks=3)) as world:
        world.wait_healthy()
        [replica], [node], clock = world.replicas, world.nodes, world.clock
        starve(world, share)
        world.checks.throttled_until_s = 60
        node.process.pause(60)
        world.start(replica, Kind.RELOAD, [b"key"])
        clock.run(clock.now + 3)
        assert all(rank.api.stats().nodes[node.address] == 0 for rank in world.ranks)


@pytest.mark.parametrize("gap_s", [0.3, 0.5, 0.7])
@pytest.mark.parametrize("slice_bytes", [64, 128 << 10])
def test_a_node_that_seldom_gets_a_core_is_not_taken_for_sick_while_links_open(gap_s, slice_bytes):
    """Links close between the calls, and each step of opening one takes a whole gap."""
    setup = Setup(ranks=2, slice_sizes=(slice_bytes,), hasty=True)
    with running(clock := Clock(0), setup) as world:
        world.wait_healthy()
        [replica], [node] = world.replicas, world.nodes
        world.checks.throttled_until_s = inf
        began_s = clock.now
        for turn in range(1000):
            clock.after(turn * gap_s, node.process.pause, gap_s - 1e-6)
        for tenth in range(10):  # of a gap, after which the call comes
            clock.run(began_s + (20 * (tenth + 1) + tenth / 10 + 0.01) * gap_s)
            assert world.store_plain(replica, world.fresh_keys(2)).ok
            assert world.healthy()
            clock.run(began_s + (20 * (tenth + 1.6) + tenth / 10 + 0.01) * gap_s)
            match = world.finish(world.start(replica, Kind.MATCH, world.fresh_keys(1)))
            assert match.first.completion.reasons == (Reason.ABSENT,)
