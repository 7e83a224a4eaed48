"""An earlier expiry reaches nodes and drives that were away, however little room the log has."""

from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught
from simulated.test_unheard_nodes import AWAY_S, debts_of, hits, store_of, store_on, wait

from kvpact import Kind
from kvpact.executor.transfer.expiry_rounds import ExpiryRounds
from kvpact.executor.transfer.nodes import Nodes
from kvpact.protocol import debts, expiries
from kvpact.protocol.dates import Dates
from kvpact.protocol.messages import ExecutorGreeting
from kvpact.protocol.revocations import Log
from kvpact.protocol.version import TERMS_LEVEL
from kvpact.timing import RECOVERY_S
from simulation.absences import absences
from simulation.faults import Faults
from simulation.mixed import mixed
from simulation.places import moved_to
from simulation.retention import _call as call
from simulation.scenarios import simulate

full_log = patch.multiple(debts, MOST_DEBTS=0, ASSURED_DEBTS=0)
quick_horizons = patch.multiple(expiries, ROUND_S=1, SKEW_S=0.02)


def no_room(test):
    """Not even for the blankets of bills."""
    return full_log(patch.object(debts, "MOST_ALIASED", 0)(test))


@pytest.mark.parametrize("seed", [*range(6), 62, 106, 192])
def test_no_write_outlasts_the_time_of_its_block(seed):
    assert simulate(seed, scenario=absences).counts["reads of expired blocks"]


BUGS = {
    "kvpact.node.disk.arrears.Marks.void": {"room": 0},
    "kvpact.node.serve.shortenings.Shortenings.pay_on": {"faults": ["drive out"]},
    "kvpact.node.volume.dates.Dates._go_on_from": {"faults": ["date back"]},
}


@pytest.mark.parametrize("function", BUGS)
def test_a_planted_bug_is_caught(function):
    run = partial(simulate, scenario=absences, **BUGS[function])
    assert_caught(partial(patch, function, lambda *_: None), "expired", run, 20)


def reboot(world, node, seconds):
    Faults(world).restart_now(node, seconds)
    node.lose_power()


def split(world, seconds):
    """The first replica reaches only the second node, and the second only the first."""
    for replica, node in zip(world.replicas, world.nodes, strict=True):
        for rank in replica.ranks:
            world.network.cut(rank.name, node.name, seconds)
            world.network.cut(node.name, rank.name, seconds)


def passing_on(node):
    return [until_s for log in node.back_up()[1].logs.values() for until_s in Log(log).passing]


@pytest.mark.parametrize("how", ["death", "pause", "cut"])
@no_room
@quick_horizons
def test_a_node_that_was_owed_too_much_drops_just_what_may_have_been_shortened(how):
    """K541."""
    with store_of(3, drives=1) as world:
        chain, (own, away, third) = world.fresh_keys(4), world.nodes
        writes = [store_on(world, away, chain), store_on(world, third, world.fresh_keys(4))]
        writes.append(store_on(world, away, world.fresh_keys(4), expire_s=500))
        wait(world, 2)
        Faults(world).lose_nodes([away], how, AWAY_S)
        assert all(store_on(world, own, chain, expire_s=600).ok)
        wait(world, AWAY_S + RECOVERY_S)
        writes.append(store_on(world, away, world.fresh_keys(4)))
        for _ in range(2):
            assert [hits(world, each) for each in writes] == [0, 4, 4, 4]
            wait(world, 2)
            reboot(world, away, 1)
            wait(world, RECOVERY_S)
        assert not any(map(passing_on, world.nodes))


@no_room
def test_its_blocks_that_have_two_copies_come_back():
    with store_of(2, drives=1) as world:
        own, away = world.nodes
        paired = store_on(world, away, world.fresh_keys(4), copies=2)
        Faults(world).lose_nodes([away], "pause", 3)
        assert all(store_on(world, own, world.fresh_keys(4), expire_s=1).ok)
        wait(world, 2 * RECOVERY_S)
        Faults(world).restart_now(own, 100)
        assert hits(world, paired) == 4


@patch.multiple(debts, MOST_DEBTS=32, ASSURED_DEBTS=0)
def test_a_dead_node_neither_grows_the_log_nor_costs_another_its_blocks():
    with store_of(3) as world:
        (own, dead, paused), sizes = world.nodes, set()
        kept = store_on(world, paused, world.fresh_keys(4))
        Faults(world).restart_now(dead, 1000)
        for _ in range(20):
            assert all(store_on(world, own, world.fresh_keys(4), expire_s=60).ok)
            sizes.add(sum(map(len, own.back_up()[1].logs.values())))
        Faults(world).lose_nodes([paused], "pause", 2)
        assert all(store_on(world, own, world.fresh_keys(4), expire_s=60).ok)
        wait(world, RECOVERY_S)
        assert len(sizes) == 5 and hits(world, kept) == 4


@no_room
def test_each_absence_of_a_node_is_paid_for():
    with store_of(3) as world:
        own, dead, away = world.nodes
        Faults(world).restart_now(dead, 1000)  # so no entry leaves the log
        for _ in range(2):
            first = store_on(world, away, chain := world.fresh_keys(4))
            Faults(world).lose_nodes([away], "cut", 3)
            assert all(store_on(world, own, chain, expire_s=1).ok)
            wait(world, RECOVERY_S)
            assert not hits(world, first)


@no_room
def test_a_node_that_misses_the_census_is_reached_without_a_round_for_every_call():
    with store_of(2) as world:
        chain, (own, away) = world.fresh_keys(4), world.nodes
        assert hits(world, first := store_on(world, away, chain, "t"), "t")
        Faults(world).restart_now(away, AWAY_S)
        for _ in range(2):
            assert all(store_on(world, own, world.fresh_keys(4), "t", expire_s=1).ok)
        with patch.object(ExpiryRounds, "begin", None):
            assert all(store_on(world, own, chain, "t", expire_s=1).ok)
        wait(world, AWAY_S + RECOVERY_S)
        assert not hits(world, first, "t")


@pytest.mark.parametrize("is_down", [False, True])
@quick_horizons
def test_it_reaches_a_drive_that_could_not_be_opened(is_down):
    """K811. The rest of the store does not wait for that drive."""
    with store_of(2, drives=1) as world:
        chain, (own, away) = world.fresh_keys(4), world.nodes
        first = store_on(world, away, chain)
        wait(world, 2)
        reboot(world, away, 2)
        away.drives[0].fail(["read"], 3 * RECOVERY_S)
        wait(world, 0 if is_down else AWAY_S)
        assert all(store_on(world, own, chain[:3], expire_s=1).ok)
        wait(world, RECOVERY_S)
        assert not debts_of(own)
        later = store_on(world, away, chain)
        Faults(world).restart_now(away, 1)
        wait(world, 3 * RECOVERY_S)
        assert (hits(world, first), hits(world, later)) == (1, 4) and not passing_on(away)


@quick_horizons
def test_a_replica_of_the_last_release_takes_no_debt_out_of_the_log(monkeypatch):
    """K812. These greet, and add horizons, as that release does."""
    encode = ExecutorGreeting.encode

    def encode_old(greeting):
        greeting.level = TERMS_LEVEL
        return encode(greeting)

    monkeypatch.setattr(ExecutorGreeting, "encode", encode_old)
    monkeypatch.setattr(Nodes, "_add_horizon", lambda nodes, due: nodes.revocations.learn(due))
    with store_of(2) as world:
        chain, (own, away) = world.fresh_keys(4), world.nodes
        first = store_on(world, away, chain)
        Faults(world).restart_now(away, AWAY_S)
        assert all(store_on(world, own, chain, expire_s=1).ok)
        wait(world, AWAY_S + RECOVERY_S)
        assert not hits(world, first)


@pytest.mark.parametrize("ahead", [0, 1])
def test_a_debt_goes_by_the_clock_of_the_node_that_is_away(ahead):
    """K545."""
    with store_of(2) as world:
        chain, (own, away) = world.fresh_keys(4), world.nodes
        world.network.ahead_s[world.nodes[ahead].host] = 3600
        Faults(world).restart_now(world.nodes[ahead], 0.1)
        wait(world, RECOVERY_S)
        first = store_on(world, away, chain)
        Faults(world).restart_now(away, 2)
        assert all(store_on(world, own, chain, expire_s=20).ok)
        wait(world, 19)
        assert hits(world, first) == 4
        wait(world, 1.1)
        assert not any(call(world, Kind.LOOKUP, first.exact_keys).first.completion.ok)


def test_another_node_keeps_the_debt_if_the_first_cannot_save_it():
    """K836."""
    with store_of(3, drives=1) as world:
        own, away, third = world.nodes
        store_on(world, own, world.fresh_keys(1), expire_s=600)
        wait(world, 2)
        Faults(world).restart_now(away, AWAY_S)
        own.drives[0].hang(5)
        assert all(store_on(world, own, world.fresh_keys(2), expire_s=60).ok)
        assert debts_of(third)


def test_it_reaches_a_write_that_a_drive_has_forgotten_but_not_overwritten():
    """K856. A quota or a handover makes it forget."""
    with store_of(1, drives=1) as world:
        chain, (node,) = world.fresh_keys(4), world.nodes
        first = store_on(world, node, chain)
        wait(world, 2)
        reboot(world, node, 1)
        wait(world, RECOVERY_S)
        tier = node._node.context.tier
        for entry in [entry for some in tier.scan() for entry in some]:
            tier.discard([entry.id], [entry.stamp])
        assert not hits(world, first) and all(store_on(world, node, chain[:3], expire_s=1).ok)
        reboot(world, node, 1)
        wait(world, RECOVERY_S)
        assert hits(world, first) == 1


def test_new_blocks_are_stored_though_one_node_cannot_log_their_expiry():
    """The run that showed K836."""
    simulate(25, scenario=mixed, quota=20, pairing=0.5, flood=True)


def flood(world, node):
    for _ in range(8):
        keys = store_on(world, node, world.fresh_keys(10)).exact_keys
        call(world, Kind.RELOAD, [key for key in keys if key] or world.fresh_keys(1))


def test_it_reaches_a_write_that_is_on_its_way_to_a_hung_drive():
    """K872."""
    with store_of(2, drives=1, capacity_blocks=40) as world:
        chain, (own, other) = world.fresh_keys(4), world.nodes
        store_on(world, own, world.fresh_keys(1), expire_s=1)
        wait(world, 3)
        other.drives[0].hang(6)
        first = store_on(world, other, chain)
        wait(world, 1.5)
        flood(world, other)
        assert not hits(world, first) and all(store_on(world, own, chain[:3], expire_s=1).ok)
        wait(world, 2 * RECOVERY_S)
        assert hits(world, first) == 1


def hits_after_a_late_debt(reboots):
    """Of an earlier and a later write, that are only on a drive by then."""
    with store_of(2, drives=1, capacity_blocks=40) as world:
        chain, (own, away), (_, other) = world.fresh_keys(4), world.nodes, world.replicas
        match = call(world, Kind.MATCH, chain, other)
        earlier = store_on(world, away, chain[:2])
        split(world, 30)
        keys = moved_to(own, match.first.completion.keys, match)
        assert call(world, Kind.OFFLOAD, keys, other, expire_s=0.1).ok
        later = store_on(world, away, chain)
        wait(world, 2)
        reboot(world, away, 1) if reboots else flood(world, away)
        assert not debts_of(away)
        wait(world, 30 + RECOVERY_S)
        assert debts_of(away) or not debts.MOST_DEBTS
        return [hits(world, earlier), hits(world, later)]


@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("room", [0, debts.MOST_DEBTS])
def test_a_late_debt_ends_only_the_earlier_writes_on_a_drive(reboots, room):
    """K871."""
    with patch.multiple(debts, MOST_DEBTS=room):
        assert hits_after_a_late_debt(reboots) == [0, 2]


@no_room
def test_a_blanket_spares_later_writes_that_have_the_life_of_its_calls():
    with store_of(2) as world:
        (own, away), (_, other) = world.nodes, world.replicas
        match = call(world, Kind.MATCH, world.fresh_keys(4), other)
        split(world, AWAY_S)
        keys = moved_to(own, match.first.completion.keys, match)
        assert call(world, Kind.OFFLOAD, keys, other, expire_s=600).ok
        later = [store_on(world, away, world.fresh_keys(4), expire_s=s) for s in (600, 601)]
        wait(world, AWAY_S + RECOVERY_S)
        assert [hits(world, each) for each in later] == [4, 0]


@no_room
def test_a_blanket_stands_for_no_later_call_with_a_shorter_life():
    with store_of(2) as world:
        chain, (own, away), (_, other) = world.fresh_keys(4), world.nodes, world.replicas
        matches = [call(world, Kind.MATCH, each, other) for each in (world.fresh_keys(4), chain)]
        first, second = (moved_to(own, each.first.completion.keys, each) for each in matches)
        split(world, 30)
        assert call(world, Kind.OFFLOAD, first, other, expire_s=50).ok
        wait(world, 22)
        longer = store_on(world, away, chain, expire_s=50)
        assert call(world, Kind.OFFLOAD, second, other, expire_s=30).ok
        wait(world, 31)
        assert not hits(world, longer)


@pytest.mark.parametrize("ahead_s", [0, 3600])
def test_a_debt_covers_a_write_just_before_its_call_though_greetings_came_late(
    ahead_s, monkeypatch
):
    note, measure = Dates.note, Dates.measure
    monkeypatch.setattr(Dates, "note", lambda *said: note(*said[:-1], said[-1] + 0.5))
    monkeypatch.setattr(Dates, "measure", lambda *said: measure(*said[:-1], said[-1] + 0.5))
    with store_of(2) as world:
        chain, (own, away) = world.fresh_keys(4), world.nodes
        world.network.ahead_s[away.host] = ahead_s
        Faults(world).restart_now(away, 0.1)
        wait(world, RECOVERY_S)
        first = store_on(world, away, chain)
        Faults(world).restart_now(away, 2)
        assert all(store_on(world, own, chain, expire_s=1).ok)
        wait(world, RECOVERY_S)
        assert not hits(world, first)


@patch.object(debts, "MOST_DEBTS_IN_CENSUS", 0)
def test_a_node_that_misses_the_census_drops_nothing_while_the_log_has_room():
    with store_of(2) as world:
        own, away = world.nodes
        kept = store_on(world, away, world.fresh_keys(4), "t")
        Faults(world).restart_now(away, AWAY_S)
        assert all(store_on(world, own, world.fresh_keys(1), "t", expire_s=60).ok)
        wait(world, AWAY_S + RECOVERY_S)
        assert hits(world, kept, "t") == 4


def test_a_shortened_block_lasts_no_longer_on_a_node_that_is_behind():
    """K545."""
    with store_of(2) as world:
        chain, (own, _) = world.fresh_keys(4), world.nodes
        world.network.ahead_s[own.host] = 3600
        Faults(world).restart_now(own, 0.1)
        wait(world, RECOVERY_S)
        first = store_on(world, own, chain)
        assert all(store_on(world, own, chain[:3], expire_s=20).ok)
        assert all(store_on(world, own, chain, copies=2).ok)
        Faults(world).restart_now(own, 100)
        assert hits(world, first) == 4
        wait(world, 20)
        assert hits(world, first) == 1
