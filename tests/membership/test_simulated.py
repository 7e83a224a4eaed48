"""The shipped membership code under simulated faults, and the bugs that those must catch."""

import zlib
from dataclasses import replace
from functools import partial
from math import inf
from statistics import mean
from unittest.mock import patch

import pytest
from msgspec import json, msgpack, structs
from planted import assert_caught

from kvpact.membership import editor, fence, history, lease, probes, silences, storemap
from kvpact.membership.etcd import Etcd
from kvpact.membership.registry import MAP, NODES, WAITING, Change, Snapshot
from simulation.membership import World, simulate
from simulation.membership.stories import (
    RECOVERY_S,
    blackout,
    breaks,
    comeback,
    last_map,
    nuisance,
    restart_in_blackout,
    restore,
    storm,
    straggler,
    undone,
)

SEEDS_TO_CATCH_A_BUG = 400


@pytest.mark.parametrize(
    "seeds", [range(5), pytest.param(range(5, 150), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_the_promises_hold_through_membership_faults(seeds):
    runs = [simulate(seed) for seed in seeds]
    assert all(run["hit"] and run["stored"] for run in runs)
    assert sum(run["maps"] for run in runs) > 2 * len(runs)


@pytest.mark.parametrize(
    "seeds", [range(4), pytest.param(range(4, 60), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_evicted_nodes_stay_out_while_they_flap_and_then_serve_their_shares_in_time(seeds):
    assert all(simulate(seed, story=comeback)["maps"] > 2 for seed in seeds)


def test_a_node_that_restarts_during_an_outage_costs_no_block():
    assert all(simulate(seed, story=straggler)["hit"] for seed in range(10))


def test_placed_keys_are_served_and_stored_through_an_outage():
    assert all(simulate(seed, story=blackout)["placed hit with no lease"] for seed in range(10))


def test_nodes_that_restart_during_an_outage_serve_and_plain_keys_return_in_time():
    runs = [simulate(seed, story=restart_in_blackout) for seed in range(10)]
    assert all(run["placed hit with no lease"] for run in runs)


def test_an_heir_that_missed_the_last_map_before_an_outage_learns_it_from_the_others():
    assert all(simulate(seed, story=last_map)["placed hit with no lease"] for seed in range(6))


def test_an_empty_node_begins_a_new_tenure_if_etcd_has_lost_the_map_that_it_inherited():
    world = World(0)
    try:
        world.notes_are_current = True
        world.clock.run(3)
        node, backup, before = world.nodes[0], world.etcd.backup(), world.snapshot().map
        world.join()
        world.clock.run(8)
        for each in world.living():
            world.restart(each, 1, with_blocks=False)
        world.restore(backup, 0)
        world.clock.run(20)
        assert world.snapshot().map.tenure_of[node.address] != before.tenure_of[node.address]
    finally:
        for node in world.nodes:
            node.end()


@pytest.mark.parametrize("drops_given", [False, True])
def test_a_node_whose_last_map_was_undone_brings_back_no_replaced_write(drops_given):
    def story(world):
        undone(world, drops_given)

    assert all(simulate(seed, story=story)["placed hit"] for seed in range(4))


def test_a_drain_does_not_wait_for_a_node_whose_probation_never_ends():
    world = World(0)
    try:
        world.join()
        world.clock.run(3)
        flapper, leaver = world.living()[:2]
        flapper.alive = False
        world.clock.run(13)
        for second in range(12):
            world.start(flapper, with_blocks=False)
            flapper = world.nodes[-1]
            if second == 2:
                world.drain(leaver)
            world.clock.run(world.clock.now + 1)
            flapper.alive = False
        assert flapper.address in world.snapshot().alive
        assert not {flapper.address, leaver.address} & set(world.snapshot().map.nodes)
    finally:
        for node in world.nodes:
            node.end()


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("locked_out", [False, True])
def test_a_drain_does_not_wait_for_a_node_that_is_restarting(seed, locked_out):
    world = World(seed)
    try:
        world.join()
        world.clock.run(3)
        resting, leaver = world.rng.sample(world.living(), 2)
        share = world.snapshot().map.shares()[resting.address]
        resting.locked_out = locked_out
        if not locked_out:
            resting.stop_for_restart()
        world.clock.run(6)
        world.drain(leaver)
        world.clock.run(3 + RECOVERY_S)
        shares = world.snapshot().map.shares()
        assert leaver.address not in shares and shares[resting.address] == share
        world.restart(resting, 0, with_blocks=True)
        world.clock.run(3 + 2 * RECOVERY_S)
        snapshot = world.snapshot()
        assert storemap.is_even(snapshot.map, snapshot.capacities(sorted(shares)))
    finally:
        for node in world.nodes:
            node.end()


def test_a_store_of_the_first_release_keeps_its_blocks_when_its_nodes_restart_slowly():
    world = World(0)
    for node in (nodes := world.living()):
        node.alive = False
    record = {"incarnation": "old", "lineage": "contents", "applied": 1}
    records = {
        NODES + n.address: json.encode(record | {"seat": n.applicant.socket_id}) for n in nodes
    }
    owners = [index % len(nodes) for index in range(4096)]
    fields = {"version": 1, "nodes": [node.address for node in nodes], "owners": owners}
    fields |= {"since": [1] * 4096, "handover": 0, "lost": []}
    world.operator.commit(Change(put=records | {MAP: zlib.compress(msgpack.encode(fields))}))
    for node in nodes:
        node.applicant = node.applicant._replace(capacity_bytes=1)
        node.fence.lease = fence.Lease(
            inf, fence.salts_of(world.snapshot().map, node.address, "contents", True)
        )
        for block in world.blocks:
            world.write(node, block, 0)
        world.restart(node, 12 * nodes.index(node), with_blocks=True)
    world.clock.run(70)
    assert world.snapshot().map.era and world.everywhere(world.read)


@pytest.mark.parametrize("seed", range(4))
def test_a_read_from_before_a_restore_is_not_believed(seed):
    """A node joins after the backup, and its reads go on showing the etcd that was lost."""
    world = World(seed)
    try:
        world.clock.run(3)
        world.traffic(40, writes=True)
        backup = world.etcd.backup()
        world.join()
        world.clock.run(15)
        newcomer = world.nodes[-1]
        assert newcomer.address in world.snapshot().map.nodes
        newcomer.stale, newcomer.stale_until_s = world.etcd.backup(), 25
        world.restore(backup, 0)
        world.clock.run(60)
        assert world.everywhere(world.write)
    finally:
        for node in world.nodes:
            node.end()


@pytest.mark.parametrize("seed", range(6))
def test_a_stopped_node_does_not_keep_the_others_waiting_after_a_pause_of_etcd(seed):
    world = World(seed)
    try:
        world.clock.run(3)
        world.rng.choice(world.living()).stop_for_restart()
        world.etcd.down_until_s = healed_s = 11
        world.clock.run(healed_s + RECOVERY_S)
        assert all(node.fence.leased for node in world.living())
    finally:
        for node in world.nodes:
            node.end()


@pytest.mark.parametrize("how", ["held", "reset"])
@pytest.mark.parametrize("dead", [0, 1])
def test_a_fleet_serves_again_soon_after_an_outage_and_does_not_storm_etcd(how, dead):
    world, calls = World(1), []

    def run(seconds):
        for _ in range(seconds):
            before = world.counts["calls to etcd"]
            world.clock.run(world.clock.now + 1)
            calls.append(world.counts["calls to etcd"] - before)

    try:
        while len(world.nodes) < 48:
            world.join()
        world.clock.run(5)
        run(2)
        usual = mean(calls)
        world.restore(world.etcd.backup(), 15)
        for node in world.nodes:
            node.cut_until_s, node.cut_kind = world.etcd.down_until_s, how
        world.nodes[7].alive = not dead
        run(15 + int(RECOVERY_S))
        assert all(node.fence.leased for node in world.living())
        assert max(calls[2:17]) < usual
        assert mean(calls[17:]) < 2 * usual  # each node must register again, and answer the roll
    finally:
        for node in world.nodes:
            node.end()


def around(owner, name, wrapper):
    """`wrapper` is given the real function, and then its arguments."""
    real = getattr(owner, name)
    return patch.object(owner, name, lambda *args, **named: wrapper(real, *args, **named))


def lease_never_checked():
    return around(
        fence.MapFence,
        "apply",
        lambda real, me, new, *rest: real(me, new._replace(until_s=inf), *rest),
    )


def lease_counted_from_the_reply():
    return around(
        lease.LeaseKeeper,
        "observe",
        lambda real, me, seen, _, now, refusing: real(me, seen, now, now, refusing),
    )


def lease_rests_on_a_plain_read():
    return patch.object(Etcd, "_current_revision", lambda me: me._transact({}).header)


def any_read_is_believed():
    return patch.object(Etcd, "_is_current", lambda *_: True)


def etcds_lease_is_trusted():
    return patch.object(silences, "LEASE_OVER_S", 0)


def eviction_ignores_a_revival():
    def careless(real, me, snapshot, *rest):
        change = real(me, snapshot, *rest)
        return change and replace(change, expect=snapshot.unchanged(MAP))

    return around(editor.MapEditor, "_evict", careless)


def handover_does_not_wait():
    return patch.object(Snapshot, "handed_over", True)


def regained_range_keeps_its_blocks():
    return patch.object(fence, "digest", lambda *_: b"the same")


def second_machine_does_not_wait():
    return around(
        lease.LeaseKeeper,
        "__init__",
        lambda real, me, node, *rest: real(me, node._replace(socket_id=""), *rest),
    )


def retire_is_not_learned():
    return around(
        fence.MapFence,
        "apply",
        lambda real, me, new, held, _, id_: real(me, new, held, frozenset(), id_),
    )


def outage_counts_as_silence():
    return patch.object(silences.Silences, "forget", lambda me: None)


def planned_restart_counts_as_a_crash():
    return patch("simulation.membership.node.RESTART_S", 0)


def going_back_is_not_noticed():
    return patch.object(history.Memory, "contradicts", lambda *_: False)


def returning_node_trusts_etcd():
    def at_once(real, *args):
        change = real(*args)
        put = (
            {key: value for key, value in change.put.items() if WAITING not in key}
            if change
            else {}
        )
        return change and replace(change, put=put)

    return around(lease.LeaseKeeper, "_register", at_once)


def roll_call_does_not_wait_for_the_absent():
    return patch.object(history, "LEASE_OVER_S", -1)


def a_majority_may_keep_the_era():
    def call(real, snapshot, *rest):
        change, members = real(snapshot, *rest), snapshot.map.nodes if snapshot.map else ()
        witnesses = [n for n, answer in snapshot.waiting.items() if answer.remembers]
        if change and not snapshot.restored and 2 * len(witnesses) > len(members) > 0:
            return replace(change, put={})
        return change

    return around(lease, "close_roll_call", call)


def any_answer_vouches():
    return around(
        lease.LeaseKeeper,
        "_answer",
        lambda real, *args: structs.replace(real(*args), remembers=True),
    )


def steps_are_a_second_apart():
    return patch.object(editor, "ROUND_S", 1.0)


def there_is_no_probation():
    return patch.object(lease, "PROBATION_S", 0)


def first_to_return_takes_the_others_shares():
    def greedy(real, old, capacities, silent, rng, expected, spared):
        return real(
            old,
            {n: c for n, c in capacities.items() if n not in expected},
            silent,
            rng,
            spared=spared,
        )

    return around(storemap, "step", greedy)


def silent_node_is_not_awaited():
    return patch.object(silences.Silences, "awaited", lambda me: set())


def patience_leaves_no_time_to_reach_etcd():
    return patch.object(silences, "RECOVERY_S", 8.5)


def roll_call_empties_the_store_during_a_break():
    def hasty(real, *args):
        with silent_node_is_not_awaited():
            return real(*args)

    return around(lease, "close_roll_call", hasty)


def refusals_are_ignored():
    return patch.object(probes.Probes, "refusing", lambda me: set())


def a_refusal_is_taken_as_proof():
    def at_once(real, me):
        return {node: 1 for node in me._silent_s() if node in me._refusing} | real(me)

    return around(silences.Silences, "stopped", at_once)


def placed_key_follows_its_range():
    return patch.object(storemap.StoreMap, "unmoved", lambda *_: [True])


def tenure_is_not_checked():
    def any_will_do(real, me, blocks, tenure=0):
        return real(me, blocks, (tenure > 0 and me.permit.tenure) or tenure)

    return around(fence.MapFence, "names", any_will_do)


def new_machine_takes_old_keys():
    return around(
        storemap,
        "begin_tenure",
        lambda real, old, *rest: structs.replace(real(old, *rest), since=old.since),
    )


def map_is_known_by_its_version():
    return patch.object(storemap.StoreMap, "descends_from", lambda me, seen, _: seen <= me.version)


def undone_map_keeps_its_blocks():
    return patch.object(history.Memory, "was_undone", lambda *_: False)


def placed_keys_end_with_the_era():
    return patch.object(storemap, "forget_plain_keys", storemap.begin_era)


def another_machines_note_is_believed():
    def adopt(real, keeper, node, memory, *rest):
        last = memory.last and structs.replace(memory.last, socket_id=node.socket_id)
        return real(keeper, node, structs.replace(memory, last=last), *rest)

    return around(lease.LeaseKeeper, "__init__", adopt)


def restarted_node_waits_for_etcd():
    return around(
        history.Memory, "after", lambda real, *args: structs.replace(real(*args), last=None)
    )


def silent_member_is_awaited_after_an_outage():
    return around(
        lease.LeaseKeeper,
        "_answer",
        lambda real, *args: structs.replace(real(*args), saw_outage=False),
    )


def slow(*case):
    return pytest.param(*case, marks=pytest.mark.slow)


@pytest.mark.timeout(600)
@pytest.mark.parametrize(
    ("bug", "story", "promise"),
    [
        (lease_never_checked, storm, "one owner"),
        slow(lease_counted_from_the_reply, storm, "one owner"),
        slow(lease_rests_on_a_plain_read, storm, "one owner"),
        slow(any_read_is_believed, storm, "one owner"),
        (etcds_lease_is_trusted, storm, "one owner"),
        slow(eviction_ignores_a_revival, storm, "one owner"),
        (handover_does_not_wait, storm, "one owner"),
        slow(regained_range_keeps_its_blocks, storm, "one write"),
        slow(second_machine_does_not_wait, storm, "one owner"),
        slow(retire_is_not_learned, storm, "retired"),
        slow(outage_counts_as_silence, nuisance, "steady map"),
        slow(planned_restart_counts_as_a_crash, nuisance, "steady map"),
        (going_back_is_not_noticed, restore, "one write"),
        slow(returning_node_trusts_etcd, restore, "one write"),
        (roll_call_does_not_wait_for_the_absent, straggler, "steady map"),
        slow(a_majority_may_keep_the_era, restore, "one write"),
        slow(any_answer_vouches, restore, "one write"),
        slow(steps_are_a_second_apart, comeback, "recovery"),
        slow(there_is_no_probation, comeback, "steady map"),
        slow(first_to_return_takes_the_others_shares, comeback, "no storm"),
        (silent_node_is_not_awaited, breaks, "steady map"),
        slow(patience_leaves_no_time_to_reach_etcd, breaks, "steady map"),
        slow(roll_call_empties_the_store_during_a_break, breaks, "steady map"),
        slow(refusals_are_ignored, breaks, "recovery"),
        slow(a_refusal_is_taken_as_proof, storm, "one owner"),
        (placed_key_follows_its_range, storm, "one placed write"),
        slow(tenure_is_not_checked, storm, "one placed write"),
        slow(new_machine_takes_old_keys, storm, "one placed write"),
        slow(map_is_known_by_its_version, restore, "one placed write"),
        slow(undone_map_keeps_its_blocks, undone, "one placed write"),
        (placed_keys_end_with_the_era, blackout, "no etcd"),
        slow(another_machines_note_is_believed, storm, "one placed write"),
        (restarted_node_waits_for_etcd, restart_in_blackout, "no etcd"),
        (silent_member_is_awaited_after_an_outage, restart_in_blackout, "recovery"),
    ],
)
def test_a_planted_bug_is_caught(bug, story, promise):
    assert_caught(bug, promise, partial(simulate, story=story), SEEDS_TO_CATCH_A_BUG)
