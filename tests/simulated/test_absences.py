"""Every write keeps its own time, while nodes and drives are away and calls ask for other times."""

from functools import partial

import pytest
from planted import assert_caught
from simulated.test_unheard_nodes import AWAY_S, hits, store_of, store_on, wait

from kvpact import Kind, Reason
from kvpact.timing import RECOVERY_S
from simulation import bugs
from simulation.absences import absences
from simulation.faults import Faults
from simulation.mixed import mixed
from simulation.retention import _call as call
from simulation.scenarios import simulate

BUGS = {
    bugs.longer_write_is_a_hit: "expired",
    bugs.later_call_ends_a_longer_write: "saved means readable",
    bugs.write_outlasts_its_own_life: "outlasts",
    bugs.writes_end_early: "saved means readable",
}


@pytest.mark.parametrize("seed", [*range(6), 62, 106, 192])
def test_each_write_is_served_until_its_own_end_and_no_longer(seed):
    counts = simulate(seed, scenario=absences).counts
    assert counts["reads of expired blocks"] and counts["reads of living blocks"]


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug):
    assert_caught(bug, BUGS[bug], partial(simulate, scenario=absences), 20)


def reboot(world, node, seconds):
    Faults(world).restart_now(node, seconds)
    node.lose_power()


def flood(world, node):
    for _ in range(8):
        keys = store_on(world, node, world.fresh_keys(10)).exact_keys
        call(world, Kind.RELOAD, [key for key in keys if key] or world.fresh_keys(1))


@pytest.mark.parametrize(
    ("how", "drives"), [("death", 0), ("death", 1), ("pause", 0), ("cut", 2), ("reboot", 2)]
)
def test_a_node_that_was_away_keeps_all_its_blocks_also_after_a_restart(how, drives):
    """However many calls with a shorter life it has missed, and though their executors are gone."""
    with store_of(2, drives=drives) as world:
        chain, (own, away), faults = world.fresh_keys(4), world.nodes, Faults(world)
        writes = [store_on(world, away, c, retain_s=900) for c in (world.fresh_keys(4), chain)]
        wait(world, 2)
        reboot(world, away, AWAY_S) if how == "reboot" else faults.lose_nodes([away], how, AWAY_S)
        for each in [*(world.fresh_keys(4) for _ in range(20)), chain[:3]]:
            assert all(store_on(world, own, each, expire_s=1).ok)
        for rank in world.replicas[0].ranks:
            faults.strike("crash_now", rank, 0)
        for _ in range(2):
            wait(world, AWAY_S + RECOVERY_S)
            assert [hits(world, each) for each in writes] == [4, 4]
            reboot(world, away, 1) if drives else faults.restart_now(away, 1)


def test_expiring_offloads_add_nothing_to_the_log_while_a_node_is_dead():
    with store_of(3) as world:
        (own, dead, _), chain, sizes = world.nodes, world.fresh_keys(4), set()
        store_on(world, own, chain)
        Faults(world).restart_now(dead, 1000)
        for expire_s in range(60, 40, -1):
            done = store_on(world, own, chain + world.fresh_keys(4), expire_s=expire_s)
            assert done.reasons == (Reason.OUTLASTS,) * 4 + (None,) * 4
            sizes.add(sum(map(len, own.back_up()[1].logs.values())))
        assert len(sizes) == 1


@pytest.mark.parametrize(("expire_s", "reason"), [(5, Reason.OUTLASTS), (600, None)])
def test_a_write_that_only_a_drive_has_is_judged_by_its_own_end(expire_s, reason):
    with store_of(1, drives=1) as world:
        chain, (node,) = world.fresh_keys(4), world.nodes
        first = store_on(world, node, chain, expire_s=600)
        wait(world, 2)
        reboot(world, node, 1)
        wait(world, RECOVERY_S)
        assert store_on(world, node, chain, expire_s=expire_s).reasons == (reason,) * 4
        wait(world, 10)
        assert hits(world, first) == 4


def test_new_blocks_are_stored_though_one_nodes_drive_is_sick():
    """The run that showed K836."""
    simulate(25, scenario=mixed, quota=20, pairing=0.5, flood=True)
