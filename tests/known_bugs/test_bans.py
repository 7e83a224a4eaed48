"""Where a banned block can still be served. See the README."""

import pytest
from backups import from_afar
from writes import new_keys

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
def test_a_node_that_was_out_of_a_list_of_two_erases_once_it_is_back(cluster, tmp_path):
    kept, out, spare = (cluster.node().address for _ in range(3))
    writer = cluster.replica(1, 64, store=f"{kept},{out}")
    keys = writer.run("offload", new_keys(64), range(64), tenant="acme").exact_keys
    writer.close()
    cluster.replica(1, store=f"{kept},{spare}")
    from_afar(tmp_path, f"{kept},{spare}", "erase", "acme", "--yes")
    if any(cluster.replica(1, 64, store=f"{kept},{out}").run("reload", keys, range(64)).ok):
        pytest.fail("an erased block is served")
