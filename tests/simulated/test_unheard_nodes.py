"""An earlier expiry reaches every earlier write of its blocks, wherever that lies."""

from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact import Kind, Reason, Verdict
from kvpact.executor.transfer.expiry_rounds import ExpiryRounds
from kvpact.node.disk.tier import Tier
from kvpact.node.index.keeper import Keeper
from kvpact.protocol import expiries
from kvpact.protocol.revocations import Log
from kvpact.timing import RECOVERY_S
from simulation.bugs import _disable as disable
from simulation.bugs import _edit as edit
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.places import moved_to
from simulation.retention import _call as call
from simulation.world import Setup, running

AWAY_S = 8


def store(world, chain, replica, **terms):
    """Returns the exact keys. Only a hit that is given an expiry may fail for another node."""
    for _ in range(20):
        keys = call(world, Kind.MATCH, chain, replica).first.completion.keys
        found = call(world, Kind.LOOKUP, keys, replica).first.completion.ok
        done = call(world, Kind.OFFLOAD, keys, replica, **terms).first.completion
        may_fail = [is_hit and terms.get("expire_s") is not None for is_hit in found]
        outcomes = zip(done.ok, done.reasons, may_fail, strict=True)
        if all(ok or (may and reason is Reason.NODE_UNHEALTHY) for ok, reason, may in outcomes):
            return done.exact_keys
    raise AssertionError("a node that is away fails expiring offloads")


def simulate(seed, away):
    clock = Clock(seed, given={"shape": ("apart", "together")[seed % 2]})
    setup = Setup(ranks=2, replicas=2, nodes=2, durable=True, drives=int(away == "power"))
    with running(clock, setup) as world:
        rng, (writer, other), faults = clock.rng, world.replicas, Faults(world)
        world.wait_healthy()
        # Each chain has blocks on both nodes.
        again, meanwhile, untouched = (tuple(world.fresh_keys(20)) for _ in range(3))
        first = store(world, again, other, expire_s=rng.choice((None, 600)))
        kept = store(world, untouched, other)
        clock.run(clock.now + 2)
        node, expire_s = rng.choice(world.nodes), rng.choice((1, 2 * AWAY_S))
        if away == "cut":
            for rank in writer.ranks:
                world.network.cut(rank.name, node.name, AWAY_S)
        else:
            faults.restart_now(node, AWAY_S)
        if away == "power":
            node.lose_power()
        for chain in (again, meanwhile):
            store(world, chain, writer, expire_s=expire_s if chain is again else 0.1)
        gone_s = clock.now + expire_s
        clock.run(clock.now + 0.2)
        kept += store(world, meanwhile, other)
        clock.run(max(clock.now + AWAY_S + 1, gone_s + 0.01))
        world.wait_healthy()
        hits = [call(world, Kind.RELOAD, keys, other).first.completion.ok for keys in (first, kept)]
        world.checks.require(not any(hits[0]), "expired", "the first write is served")
        world.checks.require(all(hits[1]), "saved means readable", "another write has gone")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("away", ["restart", "power", "cut"])
def test_the_earlier_time_holds_for_a_write_on_a_node_that_was_away(away, seed):
    simulate(seed, away)


def test_no_read_overtakes_the_many_expiries_that_a_node_is_owed():
    """K610."""
    clock = Clock(0, given={"shape": "together"})
    with running(clock, Setup(ranks=2, replicas=1, nodes=2, durable=True, drives=0)) as world:
        (replica,) = world.replicas
        world.wait_healthy()
        last, earlier, untouched = (tuple(world.fresh_keys(20)) for _ in range(3))
        first, kept = store(world, last, replica), store(world, untouched, replica)
        clock.run(clock.now + 2)
        Faults(world).restart_now(world.nodes[0], 10 * AWAY_S)
        back_s = clock.now + 10 * AWAY_S
        for chain in [earlier] * 200 + [last]:
            store(world, chain, replica, expire_s=1 if chain is last else 600)
        assert clock.now + 1 < back_s
        clock.run(back_s)
        reasons = ()
        while reasons != (Reason.ABSENT,) * len(first) + (None,) * len(kept):
            reasons = call(world, Kind.LOOKUP, first + kept).first.completion.reasons
            assert None not in reasons[: len(first)] and clock.now < back_s + RECOVERY_S


BUGS = {
    "restart": (partial(disable, ExpiryRounds, "is_needed"), "expired"),
    "power": (partial(patch.object, Tier, "ids_named", lambda *_: []), "expired"),
}


@pytest.mark.parametrize("away", BUGS)
def test_a_planted_bug_is_caught(away, monkeypatch):
    """With no room in the executor, the log alone must do."""
    monkeypatch.setattr("kvpact.executor.transfer.owed_expiries.MOST_OWED_BYTES", 0)
    assert_caught(*BUGS[away], partial(simulate, away=away), 3)


@contextmanager
def store_of(nodes, shape="together", **more):
    setup = Setup(ranks=2, replicas=2, nodes=nodes, durable=True, **more)
    with running(Clock(0, given={"shape": shape}), setup) as world:
        world.wait_healthy()
        yield world


def store_on(world, node, chain, tenant=None, **terms):
    match = call(world, Kind.MATCH, chain, world.replicas[0], tenant)
    keys = moved_to(node, match.first.completion.keys, match)
    return call(world, Kind.OFFLOAD, keys, world.replicas[0], tenant, **terms).first.completion


def wait(world, seconds):
    world.clock.run(world.clock.now + seconds)


def hits(world, stored, tenant=None):
    reload = call(world, Kind.RELOAD, stored.exact_keys, world.replicas[1], tenant)
    return sum(reload.first.completion.ok)


def debts_of(node):
    return sum(Log(entries).debts.count for entries in node.back_up()[1].logs.values())


@pytest.mark.parametrize("shape", ["apart", "together"])
@pytest.mark.parametrize("first_s", [None, 600])
@pytest.mark.parametrize("is_stored", [False, True])
def test_it_reaches_a_write_at_another_place(is_stored, first_s, shape):
    """K627, and K635 if the offload's own node lacks the blocks."""
    with store_of(3, shape) as world:
        chain, (own, other, _) = world.fresh_keys(4), world.nodes
        first = store_on(world, other, chain, expire_s=first_s)
        if is_stored:
            store_on(world, own, chain, expire_s=first_s)
        assert all(store_on(world, own, chain[:3], expire_s=1).ok) and hits(world, first) == 4
        wait(world, 1)
        assert hits(world, first) == 1 and not any(map(debts_of, world.nodes))


def test_a_lookup_takes_it_to_blocks_that_it_does_not_find():
    with store_of(2) as world:
        first = store_on(world, world.nodes[0], chain := world.fresh_keys(4))
        keys = moved_to(world.nodes[1], first.exact_keys, call(world, Kind.MATCH, chain))
        reasons = call(world, Kind.LOOKUP, keys, expire_s=0).first.completion.reasons
        assert set(reasons) == {Reason.ABSENT} and not hits(world, first)


def test_it_reaches_a_node_to_which_no_executor_has_a_link():
    """K634."""
    with store_of(4, hasty=True) as world:
        chain, (own, other, *_) = world.fresh_keys(4), world.nodes
        first, _ = (store_on(world, node, chain, expire_s=600) for node in (other, own))
        wait(world, 5)
        keys = moved_to(own, first.exact_keys, world.history.operations[0])
        assert call(world, Kind.OFFLOAD, keys, world.replicas[0], expire_s=1).ok
        wait(world, 5)
        assert not hits(world, first)


@pytest.mark.parametrize("how", ["death", "pause"])
@pytest.mark.parametrize("expire_s", [60, 600])
def test_only_a_hit_that_is_shortened_needs_all_nodes(expire_s, how):
    with store_of(3) as world:
        old, new, (own, away, _) = world.fresh_keys(1), world.fresh_keys(1), world.nodes
        assert all(store_on(world, own, old, expire_s=600).ok)
        Faults(world).lose_nodes([away], how, AWAY_S)
        verdicts = store_on(world, own, old + new, expire_s=expire_s).verdicts
        assert verdicts == (Verdict.HIT if expire_s == 600 else Verdict.FAILED, Verdict.STORED)
        assert debts_of(own) == (expire_s < 600)


@pytest.mark.parametrize("drives", [0, 1])
@patch.multiple(expiries, ROUND_S=1, SKEW_S=0.02)
def test_a_debt_outlasts_its_replica_and_stays_until_it_is_paid(drives):
    """K541 and K636."""
    with store_of(2, drives=drives) as world:
        chain, (own, away), faults = world.fresh_keys(4), world.nodes, Faults(world)
        first = store_on(world, away, chain)
        wait(world, 2)
        faults.restart_now(away, 3 * AWAY_S)
        if drives:
            away.lose_power()
        assert all(store_on(world, own, chain[:3], expire_s=1).ok)
        for rank in world.ranks:
            rank.machine.log_copy.entries.clear()
            faults.strike("crash_now", rank, 0)
        wait(world, 2 * AWAY_S)
        assert debts_of(own) == 3
        for _ in range(100):
            assert hits(world, first) <= 1
            wait(world, 0.2)
        assert hits(world, first) == 1 and not any(map(debts_of, world.nodes))


def store_again_behind_a_partition(seed):
    with store_of(2) as world:
        chain, (own, away), (writer, other) = world.fresh_keys(4), world.nodes, world.replicas
        match = call(world, Kind.MATCH, chain)
        for replica, node in (writer, away), (other, own):
            for rank in replica.ranks:
                world.network.cut(rank.name, node.name, AWAY_S)
                world.network.cut(node.name, rank.name, AWAY_S)
        assert all(store_on(world, own, chain, expire_s=0.1).ok) and debts_of(own)
        later = call(world, Kind.OFFLOAD, moved_to(away, match.first.completion.keys, match), other)
        assert not debts_of(away)
        wait(world, AWAY_S + RECOVERY_S)
        is_kept = debts_of(away) and hits(world, later.first.completion) == 4
        world.checks.require(is_kept, "saved means readable", "a late debt ends a later write")


def test_a_late_debt_ends_no_later_write():
    bug = partial(edit, Keeper, "outlasting", "<= begun_by_s", "<= inf")
    assert_caught(bug, "saved means readable", store_again_behind_a_partition, 1)


def test_a_debt_is_paid_only_once():
    """Or a restart would end a later write, whose age its drive does not tell."""
    with store_of(3, drives=1) as world:
        chain, (own, other, away), faults = world.fresh_keys(4), world.nodes, Faults(world)
        faults.restart_now(away, 100)
        assert all(store_on(world, own, chain, expire_s=0.1).ok)
        wait(world, 1)
        later = store_on(world, other, chain)
        wait(world, 2)
        faults.restart_now(other, 1)
        other.lose_power()
        wait(world, RECOVERY_S)
        assert debts_of(other) and hits(world, later) == 4


@patch.multiple("kvpact.protocol.debts", MOST_DEBTS=8, ASSURED_DEBTS=0)
def test_the_executor_keeps_the_debts_that_the_log_has_no_room_for():
    with store_of(2) as world:
        first = store(world, chain := world.fresh_keys(20), world.replicas[0], expire_s=600)
        Faults(world).restart_now(world.nodes[0], AWAY_S)
        assert all(store_on(world, world.nodes[1], world.fresh_keys(9), expire_s=1).ok)
        store(world, chain, world.replicas[0], expire_s=1)
        wait(world, AWAY_S + RECOVERY_S)
        assert not any(call(world, Kind.LOOKUP, first).first.completion.ok)


@pytest.mark.parametrize("why", ["release 0.10", "census"])
def test_the_executor_tells_a_node_for_which_the_log_gets_no_debt(why, monkeypatch):
    if why == "census":
        monkeypatch.setattr("kvpact.protocol.debts.MOST_DEBTS_IN_CENSUS", 0)
    else:
        monkeypatch.setattr("kvpact.backends.native.client.NAMES_LEVEL", 99)
    with store_of(2) as world:
        first = store(world, chain := world.fresh_keys(4), world.replicas[0])
        (home,) = [node for node in world.nodes if node.stats().blocks]
        Faults(world).restart_now(home, AWAY_S)
        store(world, chain, world.replicas[0], expire_s=1)
        wait(world, AWAY_S + RECOVERY_S)
        assert not any(call(world, Kind.LOOKUP, first).first.completion.ok)


@pytest.mark.parametrize("how", ["death", "pause"])
def test_new_blocks_with_a_short_deadline_need_only_their_own_node(how):
    """Though its tenant has stored another block for longer."""
    with store_of(3) as world:
        chain, (own, away, _) = world.fresh_keys(2), world.nodes
        store_on(world, own, world.fresh_keys(1), expire_s=600)
        match = call(world, Kind.MATCH, chain, replica := world.replicas[0])
        keys = moved_to(own, match.first.completion.keys, match)
        Faults(world).lose_nodes([away], how, AWAY_S)
        offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys)
        offload.terms, offload.deadline_s = {"expire_s": 60}, 0.15
        for rank in replica.ranks:
            rank.submit(offload)
        assert world.finish(offload).ok and debts_of(own) == 2


def test_a_repeat_is_no_hit_while_a_longer_write_may_be_on_a_node_that_is_away():
    """K834."""
    with store_of(2) as world:
        chain, (own, away) = world.fresh_keys(2), world.nodes
        store_on(world, away, chain, expire_s=600)
        Faults(world).lose_nodes([away], "cut", AWAY_S)
        assert all(store_on(world, own, chain, expire_s=60).ok)
        assert set(store_on(world, own, chain, expire_s=60).reasons) == {Reason.NODE_UNHEALTHY}
