"""Where a banned block can still be served, or the doubt about one costs hits. See
docs/known-issues.md."""

import pytest
from backups import back_up, machine
from open_bugs import open_bug, promised
from writes import new_keys

from kvpact import Kind
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.membership import World
from simulation.membership.stories import form
from simulation.revocations import retire
from simulation.world import Setup, running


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


@open_bug("K1158")
def test_a_rank_that_takes_its_result_after_a_ban_reports_no_hit():
    with running(Clock(0, given={"shape": "together"}), Setup()) as world:
        world.wait_healthy()
        replica, keys = world.replicas[0], world.fresh_keys(4)
        assert world.store_plain(replica, keys).ok
        paused = replica.ranks[1]
        paused._blocked = True
        reload = world.start(replica, Kind.RELOAD, keys)
        world.clock.run(world.clock.now + 0.1)
        assert all(reload.calls[0].ok) and reload.calls[1].completion is None
        retire(world, paused.generation)
        paused._blocked = False
        paused._poll()
        promised(not any(reload.calls[1].ok))


@open_bug("K1200")
def test_a_list_serves_its_blocks_after_all_nodes_rebooted_and_one_stays_away(
    cluster, tmp_path, stalls
):
    """To a node, a restore is as a reboot is."""
    node, away = (machine(cluster, tmp_path / name) for name in "ab")
    replica = cluster.replica(ranks=1, slots=64)
    keys = stalls.ok(replica.run, "offload", new_keys(64), range(64)).exact_keys
    replica.close(), away.kill(), back_up(node)(), node.start()
    replica = cluster.replica(ranks=1, slots=64)
    assert node.stats().blocks
    promised(any(replica.run("reload", keys, range(64)).ok))


@open_bug("K1352")
def test_a_rebooted_node_serves_its_blocks_though_another_has_never_run(cluster, tmp_path):
    node, _ = (machine(cluster, tmp_path / name) for name in "ab")
    cluster.add_node("4MiB")
    replica = cluster.replica(ranks=1, slots=64)
    stored = sum(replica.run("offload", keys := new_keys(64), range(64)).ok)
    replica.close(), back_up(node)(), node.start()
    replica = cluster.replica(ranks=1, slots=64)
    assert node.stats().blocks
    promised(sum(replica.run("reload", keys, range(64)).ok) == stored)
