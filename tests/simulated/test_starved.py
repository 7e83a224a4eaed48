"""Processes that wait for cores are slow, and not sick. The world's checks judge that."""

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.scenarios import simulate
from simulation.starved import SHARES, starve, starved
from simulation.world import Setup, running


@pytest.mark.parametrize("hasty", [False, True])  # then links also close, and open again
def test_a_node_that_shares_too_few_cores_with_its_ranks_is_not_taken_for_sick(hasty):
    for seed in range(6):
        simulate(seed, scenario=starved, ranks=3, share=min(SHARES), hasty=hasty)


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
