"""A node that is slow, or never gets going, holds up nobody else."""

import pytest

from kvpact.membership.lease import keep_while_loading
from kvpact.membership.timing import RESTART_S
from simulation.membership import World
from simulation.membership.stories import FAILOVER_S, FORMED_S, SILENT_FAILOVER_S


@pytest.fixture
def world(seed):
    world = World(seed)
    world.join()
    world.clock.run(FORMED_S)
    yield world
    for node in world.nodes:
        node.end()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("delay_s", [0.2, 0.3, 0.38, 0.45, 0.6, 0.75, 0.95])
@pytest.mark.parametrize("outage", ["pause", "restart"])
@pytest.mark.parametrize("place", [0, -1], ids=["first", "last"])
def test_one_slow_link_to_etcd_keeps_no_other_node_from_its_lease(world, delay_s, place, outage):
    slow = world.nodes[place]
    slow.delay_s = delay_s
    world.clock.run(10)
    if outage == "pause":  # after which etcd drops every node's key
        world.etcd.down_until_s = 16
    else:
        world.restore(world.etcd.backup(), 6)
    world.clock.run(16 + FAILOVER_S)
    assert all(node.fence.leased for node in world.nodes if node is not slow)


def load(world, node, name, seconds):
    for _ in range(seconds):
        world.clock.run(world.clock.now + 1)
        if change := keep_while_loading(world.snapshot(), node.applicant, name):
            world.operator.commit(change)


@pytest.mark.parametrize("seed", range(2))
def test_a_long_load_keeps_a_nodes_ranges_and_endless_failed_ones_do_not(world):
    node = world.nodes[0]
    node.alive = False
    load(world, node, "long", 100)
    assert node.address in world.snapshot().map.nodes
    for start in range(10):
        load(world, node, f"failed {start}", 2)
    assert node.address not in world.snapshot().map.nodes


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("together", [True, False])
def test_nodes_with_no_directory_keep_the_map_only_if_they_stop_together(world, together):
    for node in world.living():
        node.alive, node.applicant = False, node.applicant._replace(keeps_blocks=False)
        world.start(node, with_blocks=False)
        world.clock.run(world.clock.now + 1)
    first, *others = world.living()
    for node in [first, *others] if together else others[:1]:
        node.stop_for_restart()
    world.start(first, with_blocks=False)
    world.clock.run(world.clock.now + (RESTART_S / 2 if together else SILENT_FAILOVER_S))
    assert (others[0].address in world.snapshot().map.nodes) == together
