"""Whom the map of a simulated store lets in, and whom it remembers."""

import pytest
from msgspec import structs

from kvpact.cluster.map.storemap import names
from kvpact.cluster.node.member import Member
from kvpact.protocol.version import LEVEL
from simulation.membership import World, simulate
from simulation.membership.etcd import Server
from simulation.membership.stories import SILENT_FAILOVER_S, form, stopped_leaver

pytestmark = pytest.mark.slow


@pytest.fixture
def world():
    with World(0) as world:
        yield world


def die(world, node):
    world.disturb()
    node.kill(loses_power=True, silent_s=100)
    world.until(lambda: world.map.absent, SILENT_FAILOVER_S, "recovery", "it is not evicted")


def test_a_restored_etcd_revives_no_dead_node(world):
    """K719."""
    nodes, backup = form(world, 4, durable=True), world.etcd.backup()
    die(world, nodes[0])
    world.settle()
    before = world.map
    world.restore(backup, 0)
    world.wait(5)
    assert world.map.version > before.version and world.map.members == before.members


def test_a_copy_that_starts_while_the_original_is_paused_gives_way(world):
    """K698."""
    first = form(world, 3, durable=True)[0]
    world.disturb()
    first.pause(6)
    name = first.name
    twin = world.start(first, world.new_host(), first.directory.copy(world.rng))
    world.wait(12)
    assert first.name == name != twin.name and first.alive and twin.alive
    world.settle()
    world.require_all_blocks()


def test_a_copy_does_not_replace_an_original_that_has_only_lost_etcd(world):
    """K698."""
    first, before = form(world, 3, durable=True)[0], world.map
    first.isolate(20)
    world.wait(5)
    twin = world.start(first, world.new_host(), first.directory.copy(world.rng))
    world.wait(5)
    assert twin.was_refused and world.map == before


def test_a_store_that_is_founded_anew_remembers_its_dead_and_drained_nodes(world):
    """K734."""
    dead, drained, *others = form(world, 4, durable=True)
    world.drain(drained)
    world.settle()
    die(world, dead)
    for node in others:
        node.stop()
    world.restore(Server(world.clock), 0)
    world.join()
    world.wait(3)
    for node in others:
        world.start(node)
    world.wait(5)
    assert names(world.map.absent) == {dead.name} and names(world.map.drained) == {drained.name}


def test_a_node_below_the_level_in_force_stays_out_until_it_is_upgraded(world):
    """K712."""
    old = form(world, 3, durable=True)[0]
    world.edit(lambda draft: setattr(draft, "upgraded_to", LEVEL))

    def view():
        own = Member.view(old.member)
        return own._replace(record=structs.replace(own.record, level=LEVEL - 1))

    world.disturb()
    old.stop()
    old = world.start(old)
    old.member.view = view
    world.until(lambda: not old.alive, 15, "recovery", "it keeps its share")
    world.settle()
    world.require_all_blocks()
    world.start(old)
    world.wait(2)
    world.settle()
    assert old.name in names(world.map.members)


def test_a_newcomer_gets_no_share_before_it_can_serve(world):
    others = [node.host for node in form(world, 3, durable=True)]
    newcomer = world.join()
    world.part([newcomer.host], others, 5)
    while not newcomer.serving:
        assert not world.map.shares().get(newcomer.name)
        world.wait(0.05)


def test_an_empty_node_that_cannot_reach_the_others_can_be_drained(world):
    """K779."""
    leaver, *others = [world.join() for _ in range(3)]
    world.settle()
    world.part([leaver.host], [node.host for node in others], 100)
    world.drain(leaver)
    world.until(lambda: not leaver.alive, 30, "recovery", "the drain has not ended")


def test_a_dead_leaver_that_returns_while_etcd_is_away_ends(world):
    """K786. It misses the only map that makes it a member again."""
    leaver = form(world, 3, durable=True)[0]
    die(world, leaver)
    world.drain(leaver)
    world.wait(1)
    world.etcd.down_until_s = world.clock.now + 8
    again = world.start(leaver, world.new_host())
    world.wait(7)
    assert not again.writes()
    world.edit(lambda draft: draft.forget(leaver.name))
    world.until(lambda: not again.alive, 10, "recovery", "it has not ended")


@pytest.mark.parametrize("seed", [6, 8])
def test_a_drain_outlasts_the_cut_of_a_newcomer_that_is_its_heir(seed):
    simulate(seed, story=lambda world: stopped_leaver(world, lets_it_join=True))
