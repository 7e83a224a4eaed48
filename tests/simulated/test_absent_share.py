"""A node that is absent costs its own share and no more."""

import pytest

from simulation.clock import Clock
from simulation.world import Setup, running


@pytest.mark.slow
@pytest.mark.parametrize("nodes", [8, 16])
def test_an_absent_node_leaves_the_others_their_shares(nodes):
    """K967."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=nodes, capacity_blocks=5000)) as world:
        (replica,), (dead, *living) = world.replicas, world.nodes
        world.wait_healthy()
        dead.crash()
        for _ in range(20):
            world.store_chain(replica, world.fresh_keys(1))
            clock.run(clock.now + 0.1)
        chains = [world.fresh_keys(64) for _ in range(200)]
        assert all(world.store_chain(replica, chain).ok for chain in chains)
        shares = sorted(node.stats().bytes_in for node in living)
        assert all(world.match(replica, chain).ok for chain in chains)
    mean = sum(shares) / len(shares)
    assert 0.7 * mean < shares[0] and shares[-1] < 1.3 * mean
