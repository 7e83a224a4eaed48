"""Where a banned block can still be served. See the README."""

import shutil

import pytest
from backups import back_up, from_afar, machine
from cluster import eventually
from disk.nodes import disk_flags
from membership.blocks import stop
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
@pytest.mark.xfail(reason="K6", strict=True, raises=pytest.fail.Exception)
def test_a_node_that_withholds_its_blocks_repairs_no_copy_of_them(cluster, tmp_path):
    restored, emptied, away = machine(cluster, tmp_path / "a"), cluster.node(), cluster.node()
    writer = cluster.replica(ranks=1, slots=64)
    keys = writer.run("offload", new_keys(64), range(64), copies=2).exact_keys
    writer.close()
    restore = back_up(restored)
    from_afar(tmp_path, cluster.store, "retire", "g1", "--force")
    restore(), emptied.kill(), away.kill()
    emptied.env["XDG_CACHE_HOME"] = str(tmp_path / "new")
    restored.start(), emptied.start()
    reader = cluster.replica(ranks=1, slots=64)
    eventually(lambda: emptied.stats().blocks)
    if any(reader.run("reload", keys, range(64)).ok):
        pytest.fail("a retired block is served")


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


@pytest.mark.slow
@pytest.mark.xfail(reason="K900", strict=True, raises=pytest.fail.Exception)
def test_a_drive_that_is_restored_into_a_new_container_serves_nothing_erased(cluster, tmp_path):
    (drive := tmp_path / "drive").mkdir()
    node, other = cluster.node("4MiB", *disk_flags(drive)), cluster.node()
    writer = cluster.replica(1, 64)
    keys = writer.run("offload", new_keys(64), range(64), tenant="acme").exact_keys
    eventually(lambda: node.stats().disk_blocks == node.stats().blocks)
    writer.close(), stop(node)
    shutil.copytree(drive, tmp_path / "backup")
    node.start()
    cluster.replica(1, 64).close()
    from_afar(tmp_path, cluster.store, "erase", "acme", "--yes")
    other.kill(), stop(node)
    shutil.rmtree(drive), shutil.copytree(tmp_path / "backup", drive)
    node.env["XDG_CACHE_HOME"] = str(tmp_path / "new")
    node.start()
    if any(cluster.replica(1, 64).run("reload", keys, range(64)).ok):
        pytest.fail("an erased block is served")
