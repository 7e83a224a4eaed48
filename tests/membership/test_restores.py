"""Who may vouch for an etcd that could have been restored, and what that costs."""

from contextlib import nullcontext
from unittest.mock import patch

import pytest
from msgspec import structs
from planted import assert_caught

from kvpact.membership import storemap
from kvpact.membership.continuity import Continuity
from kvpact.membership.lease import keep_while_loading
from kvpact.membership.registry import PROCESSES, Change
from kvpact.membership.timing import LEASE_S
from simulation.checks import Violation
from simulation.membership import World, simulate
from simulation.membership.stories import (
    FAILOVER_S,
    FORMED_S,
    RECOVERY_S,
    restore,
    stand_ins,
    succession,
    swap,
    unbroken,
)


def eviction_opens_at_once():
    return patch.object(storemap, "seize", lambda new, _: new)


def any_process_of_etcd_is_proof():
    return patch.object(Continuity, "is_proved", lambda *_: True)


def an_earlier_look_is_proof():
    real = Continuity.is_proved
    return patch.object(Continuity, "is_proved", lambda me, snapshot, _: real(me, snapshot, 0))


def era_forgets_its_past():
    real = storemap.begin_era
    return patch.object(
        storemap,
        "begin_era",
        lambda *args, **named: structs.replace(real(*args, **named), past_eras=()),
    )


@pytest.mark.parametrize("story", [swap, succession])
@pytest.mark.parametrize(
    "seeds", [range(3), pytest.param(range(3, 40), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_a_restore_that_few_could_notice_brings_back_no_replaced_write(story, seeds):
    assert all(simulate(seed, story=story)["hit"] for seed in seeds)


@pytest.mark.parametrize(
    ("bug", "story"),
    [
        (eviction_opens_at_once, swap),
        (era_forgets_its_past, succession),
        (any_process_of_etcd_is_proof, restore),
    ],
)
def test_those_stories_catch_a_planted_bug(bug, story):
    assert_caught(bug, "one write", lambda seed: simulate(seed, story=story), 40)


@pytest.fixture
def world():
    """Of at least three nodes, with every block stored."""
    world = World(0)
    world.join()
    world.clock.run(FORMED_S)
    assert world.everywhere(world.write)
    yield world
    for node in world.nodes:
        node.end()


def others_keep_their_blocks(world, before, lost):
    world.blocks = [b for b in world.blocks if world.address_of(before, b) != lost.address]
    assert world.blocks
    return world.everywhere(world.read, 0)


@pytest.mark.parametrize("empty_first", [False, True])
@pytest.mark.parametrize("away_s", [0.5, 3, 2 * LEASE_S])
def test_a_node_that_starts_empty_at_a_joint_restart_costs_only_its_own_blocks(
    world, away_s, empty_first
):
    before, (empty, *others) = world.snapshot().map, world.living()
    for node in world.living():
        node.stop_for_restart()
    world.restart(empty, 0 if empty_first else away_s + 1, with_blocks=False)
    for node in others:
        world.restart(node, away_s, with_blocks=True)
    world.clock.run(world.clock.now + away_s + FAILOVER_S)
    assert others_keep_their_blocks(world, before, empty)


@pytest.mark.parametrize("bug", [None, an_earlier_look_is_proof])
def test_a_process_of_etcd_that_was_seen_before_a_restore_proves_nothing(world, bug):
    (*sleepers, knower), backup = world.living(), world.etcd.backup()
    for node in sleepers:
        node.pause(2 * FAILOVER_S)
    world.clock.run(world.clock.now + 2 * FAILOVER_S - 1)
    assert world.everywhere(world.write)
    knower.alive = False
    world.restore(backup, 0)
    with bug() if bug else nullcontext(), pytest.raises(Violation) if bug else nullcontext():
        world.clock.run(world.clock.now + 2 * FAILOVER_S)
        for block in world.blocks:
            for node in sleepers:
                world.read(node, block, world.clock.now, 0)


def test_a_pause_just_after_etcds_answer_is_not_taken_for_an_outage(world):
    node, now = world.nodes[0], world.nodes[0].now()
    snapshot = world.snapshot()
    node.keeper.observe(snapshot, now, now + 9, ())
    assert not node.keeper._answer("", snapshot).saw_outage


def test_old_keys_that_are_written_into_a_running_etcd_bring_back_no_replaced_write(world):
    (*sleepers, knower), keys = world.living(), world.etcd.backup()._keys
    for node in sleepers:
        node.pause(2 * FAILOVER_S)
    world.clock.run(world.clock.now + 2 * FAILOVER_S - 1)
    assert world.everywhere(world.write)
    knower.alive = False
    steps = [{"request_delete_range": {"key": key}} for key in world.etcd._keys]
    for key, (pair, lease) in keys.items():
        steps += [{"request_put": {"key": key, "value": pair.value}}] * (not lease)
    world.etcd.call("kv/txn", {"success": steps})
    world.clock.run(world.clock.now + 2 * FAILOVER_S)
    assert not any(world.read(n, b, world.clock.now, 0) for n in sleepers for b in world.blocks)


def test_a_joint_restart_waits_for_a_node_that_is_still_loading(world):
    slow, *others = world.living()
    for node in world.living():
        node.stop_for_restart()
    for node in others:
        world.restart(node, 2 * LEASE_S, with_blocks=True)
    world.restore(world.etcd.backup(), 1)
    world.clock.run(world.clock.now + 55)
    for _ in range(30):
        world.operator.commit(keep_while_loading(world.snapshot(), slow.applicant, "a load"))
        world.clock.run(world.clock.now + 1)
    world.start(slow, with_blocks=True)
    world.clock.run(world.clock.now + FAILOVER_S)
    assert world.everywhere(world.read, 0)


@pytest.mark.parametrize(
    "seeds", [range(6), pytest.param(range(6, 80), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_nodes_keep_their_plain_keys_whoever_is_missing_if_etcd_never_stopped(seeds):
    assert sum(simulate(seed, story=unbroken)["hit"] for seed in seeds)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it equals their eviction and a restore of etcd"
)
@pytest.mark.parametrize("restarts", [True, False], ids=["restarted", "behind a proxy"])
def test_a_node_that_dies_while_etcd_is_away_costs_only_its_own_plain_keys(world, restarts):
    before, dead = world.snapshot().map, world.nodes[0]
    world.etcd.down_until_s, world.etcd.shows_process = world.clock.now + 7, restarts
    if restarts:
        world.restore(world.etcd.backup(), 7)
    dead.alive = False
    world.clock.run(world.clock.now + 7 + 2 * FAILOVER_S)
    assert others_keep_their_blocks(world, before, dead)


@pytest.mark.xfail(reason="K214", strict=True, raises=AssertionError)
def test_a_node_that_is_empty_at_the_upgrade_costs_only_its_own_plain_keys(world):
    before, empty = world.snapshot().map, world.nodes[0]
    for node in world.living():
        node.stop_for_restart()
        world.restart(node, 2 * LEASE_S, with_blocks=node is not empty)
    world.operator.commit(Change(delete=(PROCESSES,)))  # as up to release 0.4
    world.clock.run(world.clock.now + 2 * LEASE_S + FAILOVER_S)
    assert others_keep_their_blocks(world, before, empty)


def test_a_store_keeps_older_releases_out_once_all_its_nodes_are_upgraded():
    def opened():
        return world.etcd._keys.get(b"/kvpact/store/opened", [None])[0]

    with patch.object(World, "protocol", 0):
        world = World(0)
        world.join()
        world.clock.run(FORMED_S)
    try:
        for node in world.living():
            assert opened() is None or opened().value.isdigit()  # as those releases read it
            node.stop_for_restart()
            node.applicant = node.applicant._replace(protocol=1)
            world.start(node, with_blocks=True)
            world.clock.run(world.clock.now + 2)
        assert not opened().value.isdigit()
        world.join()
        world.clock.run(world.clock.now + 5)
        assert world.snapshot().handed_over and not opened().value.isdigit()
        before, world.protocol = world.snapshot().map, 0
        world.join()
        world.clock.run(world.clock.now + 5)
        assert world.snapshot().map == before and "upgrade" in world.nodes[-1].keeper.obstacle
    finally:
        for node in world.nodes:
            node.end()


def test_a_node_serves_no_placed_key_that_a_stand_in_wrote_again_while_etcd_was_away(world):
    before, first = world.snapshot().map, world.nodes[0]
    world.placed.blocks = [b for b in world.blocks if world.address_of(before, b) == first.address]
    world.restore(world.etcd.backup(), 60)
    assert world.placed.everywhere(before, before, write=True)
    first.alive = False
    world.stand_in(first, "a container", keeps_blocks=True)
    world.clock.run(world.clock.now + 2)
    world.placed.everywhere(before, before, write=True)
    world.nodes[-1].alive = False
    world.return_to(first)
    world.clock.run(world.clock.now + 2)
    assert world.placed.everywhere(before, before, write=False)  # which checks each hit


@pytest.mark.parametrize(
    "seeds", [range(4), pytest.param(range(4, 60), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_containers_that_take_turns_at_a_socket_serve_no_replaced_write(seeds):
    assert all(simulate(seed, story=stand_ins)["placed hit"] for seed in seeds)


@pytest.mark.parametrize(
    "restarts",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="the silent node may be behind a short break",
            ),
        ),
    ],
    ids=["paused", "all restarted"],
)
def test_plain_keys_return_in_time_if_a_node_falls_silent_while_etcd_is_away(world, restarts):
    silent, *others = world.living()
    world.etcd.down_until_s = healed_s = world.clock.now + 7
    if restarts:
        world.restore(world.etcd.backup(), 7)
        for node in others:
            world.restart(node, 2, with_blocks=True)
    world.clock.after(1, silent.lose_power)
    world.clock.run(healed_s + RECOVERY_S)
    assert all(node.fence.leased for node in world.living())
