"""K181: a verdict outlives its replica, if that could reach any other node."""

from itertools import product

import pytest
from open_bugs import open_bug, promised
from simulated.test_verdict_delivery import about_to_write, at_first_verdict, served

from kvpact import Kind
from kvpact.keys.forms import inexact
from kvpact.node.serve import entrusted
from kvpact.timing import COURIER_S
from simulation.membership import World
from simulation.membership.stories import _write_with_an_ambush, form, heal


@pytest.mark.parametrize("away_s", [0, 3, COURIER_S + 20])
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


def without_its_verdict(world):
    """Returns a node that died with a complete write, whose replica has died too."""
    world.copies, absent = 1, []
    form(world, 4, durable=True)
    _write_with_an_ambush(world, lambda n: (absent.append(n), world.clock.after(0, n.kill)))
    for rank in (writer := world.replicas.pop(0)).ranks:
        for host in [node.host for node in world.nodes] + ["elsewhere"]:
            world.network.cut(rank.name, host, 2 * COURIER_S)
    writer.end()
    return absent[0]


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("away_s", [0, 30])
def test_in_a_store_with_a_map(away_s, moves):
    with World(0) as world:
        absent = without_its_verdict(world)
        world.wait(away_s)
        world.start(absent, "elsewhere" if moves else None)
        world.wait(5)
        heal(world)
        assert not any(node.index.awaits_verdicts or node.index._by_tag for node in world.living())


def test_a_full_table_drops_no_verdict_that_is_owed(monkeypatch):
    """K1345. It drops each as soon as it is not."""
    monkeypatch.setattr(entrusted, "MAX_VERDICTS", 0)
    with World(0) as world:
        absent = without_its_verdict(world)
        world.wait(30)
        world.start(absent, "elsewhere")
        world.wait(5)
        heal(world)
        assert not any(node.index.awaits_verdicts or node.index._by_tag for node in world.living())
        tables = [own for node in world.living() for own in node.node.entrusted._stores.values()]
        assert tables and not any(own.verdicts for own in tables)


def test_an_exact_key_without_any_verdict_outlasts_a_drain():
    """Its replica is cut off from every node."""

    def cut_off():
        for rank, node in product(writer.ranks, nodes):
            world.network.cut(rank.name, node.host, 2 * COURIER_S)

    def store():
        keys = (yield "match", [b"a", b"b"]).keys
        at_first_verdict(world, cut_off)
        return (yield "offload", keys, range(2)).exact_keys

    def reload(keys):
        return (yield "reload", keys, range(2)).ok

    with World(0) as world:
        world.copies = 1
        nodes, writer, reader = [world.join() for _ in range(2)], world.replica(), world.replica()
        world.settle()
        keys = world.finish(writer, store())
        world.replicas.pop(0).end()
        world.join()
        world.wait(2)
        list(map(world.drain, nodes))
        world.until(lambda: len(world.living()) == 1, 60, "recovery", "the drain has not ended")
        world.wait(3)
        assert all(world.finish(reader, reload(keys)))
        assert not any(world.finish(reader, reload(list(map(inexact, keys)))))


@pytest.mark.parametrize("away_s", [0, 30])
def test_a_trustee_that_is_drained_leaves_its_verdicts_with_another(away_s):
    with World(0) as world:
        absent = without_its_verdict(world)
        trustees = world.living()
        world.wait(away_s)
        heirs = [world.join(durable=True) for _ in range(2)]
        world.wait(2)
        list(map(world.drain, trustees))
        world.until(lambda: world.living() == heirs, 90, "recovery", "the drain has not ended")
        world.start(absent)
        world.wait(10)
        assert not any(node.index.awaits_verdicts or node.index._by_tag for node in world.living())


@open_bug("K181: it reports before the silence is known")
def test_an_offload_that_another_fault_has_hurried_leaves_its_verdict_with_a_trustee():
    with about_to_write(ranks=1, nodes=3, durable=True, poll_lags_s=(0,)) as (world, writer):
        (silent, dead, _), [rank] = world.nodes, writer.ranks
        keys, lost = world.keys_on(silent, 2), world.keys_on(dead, 1)
        dead.crash()
        at_first_verdict(world, lambda: world.network.cut(rank.name, silent.name, 2 * COURIER_S))
        offload = world.run(writer, Kind.OFFLOAD, keys + lost)
        assert offload.first.ok[:2] == (True, True) and offload.ended_s - offload.began_s < 0.5
        world.clock.run(world.clock.now + 0.01)
        for node in world.nodes:
            world.network.cut(rank.name, node.name, 2 * COURIER_S)
        rank.crash(2 * COURIER_S), dead.start()
        world.clock.run(world.clock.now + 9)
        promised(served(world, keys) is offload)
