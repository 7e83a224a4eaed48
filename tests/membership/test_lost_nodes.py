"""A ban waits for the nodes that etcd has forgotten. Simulated."""

import pytest
from open_bugs import open_bug, promised

from kvpact.cluster.map.registry import publish
from kvpact.cluster.map.shares import renumbered
from kvpact.cluster.map.storemap import names
from simulation.membership import World
from simulation.membership.erasures import ENTRY
from simulation.membership.stories import form

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", range(3))
def test_a_node_that_joined_after_a_backup_is_awaited_though_the_backups_map_wins(seed):
    """K1183."""
    with World(seed) as world:
        nodes, backup = form(world, 2, durable=True), world.etcd.backup()
        away = world.join()
        world.settle()
        latest = world.map.version
        world.disturb()
        for node in [*nodes, away]:
            node.kill()
        world.restore(backup, 0)
        # As a new node does, once a rank has told it of a later version.
        snapshot = world.direct().snapshot()
        assert world.direct().commit(publish(snapshot, renumbered(snapshot.map, latest, world.rng)))
        nodes = [world.start(node) for node in nodes]
        world.wait(15)
        assert all(node.serving for node in nodes)
        assert names(world.map.absent) == {away.name} and not world.revoke(ENTRY)


@open_bug("K1265")
def test_a_ban_waits_for_the_old_nodes_of_an_emptied_etcd():
    with World(0) as world:
        empty, nodes = world.etcd.backup(), form(world, 2, durable=True)
        world.disturb()
        for node in nodes:
            node.kill()
        world.restore(empty, 0)
        first = world.join()
        world.wait(15)
        assert first.serving
        promised(not world.revoke(ENTRY))
