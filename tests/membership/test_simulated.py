"""The shipped nodes and ranks under simulated faults, and the bugs that those must catch."""

from math import inf
from statistics import mean

import pytest
from planted import assert_caught

from kvpact.cluster.etcd.log import EtcdLog
from kvpact.cluster.node import attendance
from kvpact.cluster.timing import PARTING_S, UNPOLLED_S, VISIT_S
from kvpact.keys.identity import generation_id
from kvpact.protocol.revocations import retirement
from simulation.membership import World, simulate
from simulation.membership.bugs import BUGS, planted
from simulation.membership.node import STORE_ID
from simulation.membership.stories import (
    FAILOVER_S,
    RECOVERY_S,
    STORIES,
    form,
    heal,
    require_writes,
)

pytestmark = pytest.mark.slow

# These have many nodes, so each seed takes long.
SEEDS = {story: 1 for story in STORIES if story.startswith("large")}
SEEDS |= {"blind_editors": 2, "large_nuisance": 2, "minority": 4, "power_cut": 5}


@pytest.mark.parametrize(
    ("story", "seed"),
    [(story, seed) for story in STORIES for seed in range(SEEDS.get(story, 10))],
)
def test_the_promises_hold(story, seed):
    counts = simulate(seed, story=STORIES[story])
    assert counts["stored"] and counts["hit"]


SHORT_STORIES = (
    *("rollout", "forgetful", "old_directory", "missed_retirement", "replaced", "straggler"),
    *("long_load", "twins", "late_verdict", "lost_verdict", "swap"),
)


@pytest.mark.parametrize("seed", range(10, 65))
@pytest.mark.parametrize("story", SHORT_STORIES)
def test_the_promises_hold_for_more_seeds_of_short_stories(story, seed):
    test_the_promises_hold(story, seed)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug):
    assert_caught(*planted(bug), 20)


@pytest.mark.parametrize("how", ["lost", "reset"])
@pytest.mark.parametrize("dead", [False, True])
def test_a_fleet_is_back_soon_after_an_outage_and_does_not_storm_etcd(how, dead):
    calls = []

    def run(seconds):
        for _ in range(seconds):
            before = world.counts["calls to etcd"]
            world.wait(1)
            calls.append(world.counts["calls to etcd"] - before)

    with World(1) as world:
        nodes = [world.join(durable=False) for _ in range(48)]
        world.wait(5)
        run(2)
        usual = mean(calls)
        world.restore(world.etcd.backup(), 15)
        for node in nodes:
            node.cut_until_s, node.cut_kind = world.etcd.down_until_s, how
        if dead:
            nodes[7].kill()
        run(15 + int(RECOVERY_S))
        assert not any(node.member.trouble for node in world.living())
        assert max(calls[2:17]) < usual and mean(calls[17:]) < 2 * usual


@pytest.mark.parametrize("delay_s", [0.2, 0.38, 0.6, 0.95])
@pytest.mark.parametrize("outage", ["pause", "restart"])
def test_one_slow_link_to_etcd_holds_up_no_change_of_the_map(delay_s, outage):
    with World(0) as world:
        slow, *_, victim = sorted(form(world, 4, replicas=1), key=lambda node: node.name)
        slow.delay_s = delay_s
        world.wait(5)
        if outage == "pause":  # after which etcd drops every node's record
            world.etcd.down_until_s = world.clock.now + 6
        else:
            world.restore(world.etcd.backup(), 6)
        world.wait(6 + RECOVERY_S)
        world.disturb()
        victim.kill()
        require_writes(world, FAILOVER_S)
        assert len(world.map.members) == 3


def test_a_record_that_etcd_drops_early_shortens_no_wait():
    """K1332. The node's address refuses connections, for less than a crash is given."""
    with World(0) as world:
        node, *_ = form(world, 5, durable=True, replicas=1)
        before, world.rejects_until_s = world.map, inf
        world.disturb()
        world.etcd.end_leases()
        node.pause(6.3)
        world.wait(10)
        assert world.map == before


def test_an_editor_that_stood_in_does_not_join_two_silences():
    """K1332. It stands in for the silent node, so it does not see that one return for a second."""
    with World(0) as world:
        node = min(form(world, 4, durable=True, replicas=1), key=lambda each: each.name)
        before, world.rejects_until_s = world.map, inf
        world.disturb()
        node.pause(4)
        world.wait(5)
        world.etcd.end_leases()
        node.pause(5)
        world.wait(10)
        assert world.map == before


def test_a_node_whose_drain_is_undone_as_it_exits_is_not_waited_for():
    with World(0) as world:
        leaver, *_ = form(world, 3, durable=True, replicas=1)
        world.disturb()
        world.drain(leaver)
        world.until(lambda: leaver.member._out_s < inf, 10, "recovery", "it has not left")
        leaver.cut_until_s = world.clock.now + PARTING_S - 0.1  # so it does not hear of this
        leaver.delay_s = 0.5
        world.undo_drain(leaver)
        world.until(lambda: not leaver.alive, 2 * PARTING_S, "recovery", "it has not ended")
        assert leaver.name in world.map.shares()
        world.settle(FAILOVER_S + RECOVERY_S)


def test_a_large_store_at_rest_leaves_etcd_alone_and_still_shares_its_log(monkeypatch):
    monkeypatch.setattr(attendance, "LOOKS_A_SECOND", 0.1)  # as rare for each node as among 1,000
    with World(0) as world:
        world.make_large()
        nodes = form(world, 30, durable=True, replicas=1)
        world.wait(10)
        before = world.counts["calls to etcd"]
        world.wait(10)
        assert world.counts["calls to etcd"] - before < 10 * 2 * len(nodes)  # a regular makes 5
        snapshot = world.direct().snapshot()
        assert len(snapshot.records) <= 8 and len(snapshot.running) == len(nodes)

        in_etcd, on_a_node = (retirement(generation_id(name)) for name in ("one", "another"))
        away = next(node for node in nodes if node.name not in snapshot.records)
        assert away.node.logs.add(STORE_ID, [on_a_node])
        assert EtcdLog(world.direct()).append([in_etcd])
        world.wait(2 * (UNPOLLED_S + VISIT_S) + 2)
        assert not any(node.member.log.lacks([in_etcd, on_a_node]) for node in nodes)


def test_chains_are_found_though_the_maps_that_they_were_placed_by_are_lost():
    """K460: the store had only two nodes then, so some chains lie at homes that few walks ask."""
    with World(0) as world:
        nodes, backup = form(world, 12, durable=True, replicas=1), world.etcd.backup()
        (replica,) = world.replicas
        world.disturb()
        for node in nodes[2:]:
            node.kill()
        require_writes(world, FAILOVER_S)
        nodes[0].pause(8)  # so that writers turn to second homes
        for _ in range(60):
            world.finish(replica, world.traffic.write(replica, "chain"))
        for node in nodes[:2]:
            node.kill()
        world.restore(backup, 0)
        for node in nodes[2:]:
            world.start(node)
        world.until(lambda: world.map.version > 1, FAILOVER_S, "recovery", "no map is put back")
        heal(world)
