"""Two processes have copies of one directory, and each has stored blocks (K698)."""

import shutil

import pytest
from cluster import eventually
from membership.blocks import real, stop, store_all

from kvpact.protocol.version import NAMES_LEVEL
from simulation.membership import World
from simulation.membership.stories import form


def write_some(world):
    for kind in ("plain", "plain", "chain", "chain"):
        world.finish(world.replicas[0], world.traffic.write(world.replicas[0], kind, 16))


def copy_during_a_pause(world, first, pause_s):
    """The first stores blocks after the copy is made, and the copy while the first is paused."""
    copy = first.directory.copy(world.rng)
    write_some(world)
    world.disturb()
    first.pause(pause_s)
    twin = world.start(first, world.new_host(), copy)
    world.load(pause_s + 5, write_chance=0.5)
    world.wait(pause_s + 10)
    return twin


@pytest.mark.slow
@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("pause_s", [6, 25])
@pytest.mark.parametrize("seed", range(2))
def test_the_one_that_gives_way_joins_under_a_new_id_and_no_block_is_lost(seed, pause_s, is_large):
    with World(seed) as world:
        if is_large:
            world.make_large()
        first = max(nodes := form(world, durable=True), key=lambda each: each.name)
        name, twin = first.name, copy_during_a_pause(world, first, pause_s)
        assert first.alive and twin.alive and [first.name, twin.name].count(name) == 1
        world.settle(30)
        world.require_all_blocks()
        assert len(world.map.members) == len(nodes) + 1
        renamed, before = twin if first.name == name else first, world.map.members
        world.disturb()
        renamed.stop(), world.start(renamed)
        world.settle()
        assert world.map.members == before
        world.require_all_blocks()


@pytest.mark.slow
def test_it_joins_under_a_new_id_before_an_upgrade_is_finished():
    with World(0) as world:
        first = form(world, 3, durable=True)[0]
        first.node.level.in_force, first.node.level.presume = NAMES_LEVEL, lambda _: None
        world.wait(1)
        assert copy_during_a_pause(world, first, 25).alive and first.alive
        world.settle(30)
        world.require_all_blocks()


@real
def test_real_twins_end_as_two_nodes(store, tmp_path):
    first, _ = store.durable(2, tmp_path)
    replica = store.replica()
    stop(first)
    shutil.copytree(tmp_path / "node0", tmp_path / "copy")
    first.start()
    earlier = store_all(replica, 60)
    first.pause()
    twin = store.node("--data-dir", tmp_path / "copy")
    eventually(lambda: twin.address in store.map.nodes, 60)
    later = store_all(replica, 60)
    first.resume()
    store.admin.wait_even(3, 120)
    eventually(lambda: earlier.is_whole(replica, 60) and later.is_whole(replica, 60), 60)
    names = {member.name for member in store.map.members}
    stop(first, twin), first.start(), twin.start()
    eventually(lambda: earlier.is_whole(replica, 60) and later.is_whole(replica, 60), 60)
    assert {member.name for member in store.map.members} == names
