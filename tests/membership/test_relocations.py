"""A node that changes its address while etcd is down is read from there (K882). Simulated."""

import pytest
from membership.test_twins import write_some

from kvpact.protocol.version import NAMES_LEVEL
from simulation.membership import World
from simulation.membership.stories import form

pytestmark = pytest.mark.slow

OUTAGE_S = 60


def begin_outage(world, count=None):
    nodes = form(world, count, durable=True)
    world.disturb(10)
    world.etcd.down_until_s = world.clock.now + OUTAGE_S
    return nodes


def end_outage(world):
    world.disturb()
    world.wait(world.etcd.down_until_s - world.clock.now)
    world.settle(30)
    world.require_all_blocks()


def addresses_of_ranks(world):
    ranks = [rank for replica in world.replicas for rank in replica.ranks]
    return {address for rank in ranks for address in rank.api.stats().nodes}


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_it_is_found_also_after_a_second_move_and_by_a_new_replica(seed, is_large):
    with World(seed) as world:
        if is_large:
            world.make_large()
        node = begin_outage(world, None if is_large else 3)[0]
        for _ in range(2):
            world.disturb(10)
            node.kill()
            node = world.start(node, world.new_host())
            world.wait(25)
            assert node.serving
            world.require_all_blocks()
        world.visit(world.replicas[0].generation, lambda new: read_soon(world, new))
        end_outage(world)
        assert addresses_of_ranks(world) == set(world.map.nodes)


@pytest.mark.parametrize("seed", range(4))
def test_ranks_know_the_new_address_throughout_etcds_return(seed):
    """K1206."""
    with World(seed) as world:
        node = begin_outage(world, 6)[0]
        node.kill()
        moved = world.start(node, world.new_host())
        world.wait(world.etcd.down_until_s - world.clock.now - 1)
        ranks = [rank for replica in world.replicas for rank in replica.ranks]
        world.cut(moved, 3)  # so that the others are in touch before it has registered
        for _ in range(150):
            assert all(moved.address in rank.api.stats().nodes for rank in ranks)
            world.wait(0.1)
        end_outage(world)


def read_soon(world, replica):
    yield 5.0
    yield from world.traffic.read_all(replica)


def test_two_nodes_that_swap_addresses_are_found_and_still_store():
    with World(0) as world:
        one, other, *_ = begin_outage(world, 4)
        one.kill(), other.kill()
        world.start(one, other.host), world.start(other, one.host)
        world.wait(25)
        write_some(world)
        world.require_all_blocks()
        end_outage(world)


def test_it_takes_no_write_of_its_share():
    with World(0) as world:
        node = begin_outage(world, 3)[0]
        node.kill()
        moved = world.start(node, world.new_host())
        world.wait(25)
        world.disturb()
        write_some(world)
        assert moved.address in addresses_of_ranks(world) and not moved.index.stats.published


@pytest.mark.parametrize("pause_s", [0, 6, 20])
@pytest.mark.parametrize("seed", range(2))
def test_a_copy_of_a_node_that_still_runs_costs_no_block(seed, pause_s):
    with World(seed) as world:
        first = begin_outage(world, 3)[0]
        first.pause(pause_s)
        world.disturb(pause_s)
        twin = world.start(first, world.new_host(), first.directory.copy(world.rng))
        world.load(pause_s + 15, write_chance=0.5)
        world.wait(pause_s + 25)
        world.require_all_blocks()
        end_outage(world)
        assert first.alive and twin.alive and first.name != twin.name


def test_a_node_that_takes_the_old_address_gets_its_own_work_afterwards():
    with World(0) as world:
        node = begin_outage(world, 3)[0]
        node.kill()
        world.start(node, world.new_host())
        world.wait(20)
        world.disturb()
        newcomer = world.join(host=node.host)
        end_outage(world)
        write_some(world)
        assert newcomer.index.stats.published and newcomer.record.volume in world.map.members
        world.require_all_blocks()
        world.require_one_copy_of_each()


def test_it_is_read_before_an_upgrade_is_finished():
    """K1206."""
    with World(0) as world:
        node = begin_outage(world, 3)[0]
        node.kill()
        moved = world.start(node, world.new_host())
        moved.node.level.in_force, moved.node.level.presume = NAMES_LEVEL, lambda _: None
        world.wait(25)
        assert moved.serving and moved.address in addresses_of_ranks(world)
