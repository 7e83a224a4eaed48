"""K181: a verdict outlives its replica, if that could reach any other node."""

import pytest
from simulated.test_verdict_delivery import about_to_write, at_first_verdict, served

from kvpact import Kind
from kvpact.timing import COURIER_S
from simulation.membership import World
from simulation.membership.stories import _write_with_an_ambush, form, heal


@pytest.mark.parametrize("away_s", [3, COURIER_S + 20])
@pytest.mark.parametrize("trustee_restarts", [False, True])
def test_on_a_fixed_list(trustee_restarts, away_s):
    with about_to_write(ranks=1, nodes=2, durable=True, poll_lags_s=(0,)) as (world, writer):
        absent, trustee = world.nodes
        keys = world.keys_on(absent, 2)
        at_first_verdict(world, lambda: world.clock.after(0, absent.crash))
        assert (offload := world.run(writer, Kind.OFFLOAD, keys)).ok
        for node in world.nodes:
            world.network.cut(writer.ranks[0].name, node.name, 2 * COURIER_S)
        writer.ranks[0].crash(2 * COURIER_S)
        world.clock.run(world.clock.now + away_s)
        if trustee_restarts:
            trustee.crash(), trustee.start()
        absent.start()
        world.clock.run(world.clock.now + 6)
        assert served(world, keys) is offload


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("away_s", [0, 30])
def test_in_a_store_with_a_map(away_s, moves):
    with World(0) as world:
        world.copies, absent = 1, []
        form(world, 4, durable=True)
        _write_with_an_ambush(world, lambda n: (absent.append(n), world.clock.after(0, n.kill)))
        for rank in (writer := world.replicas.pop(0)).ranks:
            for host in [node.host for node in world.nodes] + ["elsewhere"]:
                world.network.cut(rank.name, host, 2 * COURIER_S)
        writer.end()
        world.wait(away_s)
        world.start(absent[0], "elsewhere" if moves else None)
        world.wait(5)
        heal(world)
        assert not any(node.index.awaits_verdicts or node.index._by_tag for node in world.living())
