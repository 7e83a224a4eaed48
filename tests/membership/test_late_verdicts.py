"""A `stored` write leaves its doubt wherever it is by the time its verdict can be given."""

import pytest
from greenlet import greenlet

from kvpact.timing import EXPIRY_S
from simulation.membership import World
from simulation.membership.stories import _write_with_an_ambush, form, heal


def replace_executors(replica, after_s):
    for keeper in {rank._system.keeper: None for rank in replica.ranks}:
        keeper.lose_executor(after_s)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_a_verdict_that_reaches_a_node_as_its_drain_ends(seed, restarts):
    """The node has said that it holds nothing, and the map without it is on its way."""
    with World(seed) as world:
        form(world, 3, durable=True, replicas=1)
        victims, ranks = [], world.rank_hosts()

        def cut_off(node):
            victims.append(node)
            world.part(ranks, [node.host], 4 * EXPIRY_S)

        _write_with_an_ambush(world, cut_off)
        world.drain(victim := victims[0])
        world.wait(EXPIRY_S - 5)
        # The ranks hear of no further map until they have given the verdict.
        others = [node.host for node in world.living() if node is not victim]
        world.part(ranks, others, 4 * EXPIRY_S)
        world.ranks_cut_until_s = world.clock.now + 4 * EXPIRY_S
        while victim.address in world.map.nodes:
            world.wait(0.001)
        victim.member._adopt = lambda *_: None
        if restarts:
            victim.kill()
            victim = world.start(victim)
            victim.member._adopt = lambda *_: None
        victim.member._giver._give = lambda *_: (yield 1.0) or False  # it has no time left for that
        world.wait(4 * EXPIRY_S)
        assert not victim.index.stats.staged_writes, "it has had the verdict"
        victim.stop()
        world.settle()
        world.require_all_blocks()


@pytest.mark.parametrize("seed", range(3))
def test_nodes_that_swap_addresses_while_the_executors_are_replaced(seed):
    with World(seed) as world:
        nodes = form(world, 8, durable=True, replicas=1)

        def kill_all(_):
            world.clock.after(0.5, replace_executors, world.replicas[0], 2)
            for node, other in zip(nodes, nodes[1:] + nodes[:1], strict=True):
                world.clock.after(0, node.kill)
                world.clock.after(1, world.start, node, other.host)

        _write_with_an_ambush(world, kill_all)
        world.wait(4)
        heal(world)


@pytest.mark.parametrize("heir", ["a successor", "a courier"])
def test_a_swap_whose_second_half_comes_after_the_executors_have_gone(heir):
    """The node that lacks the verdict is evicted meanwhile, so all nodes of the map have had it."""
    with World(0) as world:
        nodes, victims = form(world, 3, durable=True, replicas=1), []

        def displace(node):
            other = next(each for each in nodes if each is not node)
            victims.extend((node, other.host))
            for each in (node, other):
                world.clock.after(0, each.kill)
            world.clock.after(1, world.start, other, node.host)

        _write_with_an_ambush(world, displace)
        world.settle()
        if heir == "a successor":
            replace_executors(world.replicas[0], 0.1)
        else:
            for rank in world.replicas[0].ranks:
                greenlet(rank.api.close).switch()
            world.replica()  # while there is one to take its size from, or it might share no block
            del world.replicas[0]
        world.wait(3)
        world.start(*victims)
        world.settle()
        world.wait(1)
        world.require_all_blocks()
