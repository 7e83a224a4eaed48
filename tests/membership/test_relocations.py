"""K882: a node changes its address while etcd is down."""

import pytest
from cluster import eventually
from membership.blocks import COUNT, real, store_all

from simulation.membership import World
from simulation.membership.stories import form


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_it_is_found_wherever_it_goes_and_once_etcd_is_back(seed):
    with World(seed) as world:
        node = first = form(world, 3, durable=True)[0]
        world.etcd.down_until_s = world.clock.now + 100
        for host in (world.new_host(), first.host, world.new_host()):
            world.disturb(20)
            node.kill()
            node = world.start(node, host)
            world.wait(30)
            world.require_all_blocks()
        world.disturb(20)
        world.wait(20)
        world.settle()
        world.require_all_blocks()


@pytest.mark.slow
def test_a_copy_draws_no_caller_from_its_original():
    with World(0) as world:
        first = form(world, 3, durable=True)[0]
        world.etcd.down_until_s = world.clock.now + 600
        twin = world.start(first, world.new_host(), first.directory.copy(world.rng))
        world.wait(15)
        assert not twin.member._relocations.latest


@real
def test_running_and_new_replicas_find_it(store_alone, tmp_path):
    store = store_alone
    node = store.durable(3, tmp_path)[0]
    blocks = store_all(replica := store.replica())
    store.members[0].kill(), node.kill()
    node.move_to(store.cluster.address())
    node.start()
    eventually(lambda: blocks.hits(replica) == COUNT, 60)
    later = store.replica()
    eventually(lambda: blocks.hits(later) == COUNT, 60)
    more = store_all(later)
    store.members[0].start()
    eventually(lambda: store.share_of(node), 60)
    eventually(lambda: blocks.hits(later) == more.hits(replica) == COUNT, 60)
