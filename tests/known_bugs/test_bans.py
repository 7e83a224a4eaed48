"""Where a banned block can still be served. See the README."""

import pytest
from membership.blocks import stop
from writes import new_keys

from kvpact.cli import main
from simulation.checks import Violation
from simulation.membership import World
from simulation.membership.stories import form


@pytest.mark.slow
@pytest.mark.xfail(reason="K867", strict=True, raises=pytest.RaisesExc(Violation, match="serve"))
def test_a_node_that_was_given_up_on_serves_no_rank_that_is_cut_off_with_it():
    with World(0) as world:
        node, *others = form(world, 3, durable=True, replicas=1)
        world.disturb()
        world.cut(node, 60)
        world.part([node.host], ["operator"], 60)
        world.part(world.rank_hosts(), [other.host for other in others], 60)
        world.until(lambda: world.map.absent, 20, "recovery", "it is not evicted")
        world.drain(node)
        world.edit(lambda draft: draft.forget(node.name))
        assert world.retire(world.replicas[0].generation)
        world.finish(world.replicas[0], world.traffic.read_all(world.replicas[0]))


@pytest.mark.slow
@pytest.mark.xfail(reason="K853", strict=True, raises=pytest.fail.Exception)
def test_a_node_of_a_list_that_the_others_have_forgotten_erases_once_it_is_back(cluster):
    kept, out, spare = (cluster.node() for _ in range(3))
    first, second = (f"{kept.address},{other.address}" for other in (out, spare))
    writer = cluster.replica(1, 64, store=first)
    keys = writer.run("offload", new_keys(64), range(64), tenant="acme").exact_keys
    writer.close(), stop(kept), kept.start()
    cluster.replica(1, store=second)
    assert main(["erase", "acme", "--yes", "--store", second]) == 0
    if any(cluster.replica(1, 64, store=first).run("reload", keys, range(64)).ok):
        pytest.fail("an erased block is served")
