"""One machine's wrong date or frozen clock serves no block late, and destroys none early."""

import pytest
from simulated.test_unheard_nodes import hits, store_of, store_on, wait

from kvpact import Kind, MissCause, Reason, Verdict
from kvpact.migrations.expiries import OldExpiries
from kvpact.protocol.debts import ALL_TENANTS, NAME_BYTES, Blanket, Debt
from kvpact.protocol.expiries import Outlasting, expiries
from kvpact.timing import RECOVERY_S
from simulation.faults import Faults
from simulation.retention import _call as call

HOUR_S, LONG_S = 3600, 3000
everywhere = pytest.mark.parametrize("tier", ["memory", "drive"])


def reboot(world, node, seconds, ahead_s=0, tier="memory"):
    """No executor that knew the node is left."""
    (faults := Faults(world)).restart_now(node, seconds)
    if tier == "drive":
        node.lose_power()
    else:
        node.files.reboot()
    world.network.ahead_s[node.host] = ahead_s
    wait(world, seconds + 1)
    for rank in world.ranks:
        faults.strike("crash_now", rank, 0)
    wait(world, RECOVERY_S)


def store_for(world, node, *lives_s, **terms):
    stored = [store_on(world, node, world.fresh_keys(4), expire_s=s, **terms) for s in lives_s]
    assert all(all(each.ok) for each in stored)
    wait(world, 2)  # so that drives have them
    return stored


def chain_on(world, node, **terms):
    """One that a match finds there, and its offload."""
    while True:
        before, chain = node.stats().published, world.fresh_keys(4)
        keys = call(world, Kind.MATCH, chain, writer := world.replicas[0]).first.completion.keys
        stored = call(world, Kind.OFFLOAD, keys, writer, **terms).first.completion
        if node.stats().published == before + 4:
            return chain, stored


def all_hits(world, stored):
    return [hits(world, each) for each in stored]


@everywhere
@pytest.mark.parametrize("ahead_s", [0, -30, -HOUR_S, HOUR_S])
def test_a_reboot_with_any_date_adds_no_time_and_takes_none(ahead_s, tier):
    """K638, and K898 with the date far behind."""
    with store_of(2, drives=1) as world:
        stored = store_for(world, node := world.nodes[0], 40, LONG_S)
        for _ in range(2):
            reboot(world, node, 40, ahead_s, tier)
            assert all_hits(world, stored) == [0, 4]
        assert node.stats().hidden_by_date == 4


def test_a_second_reboot_with_a_date_that_is_less_far_behind_takes_no_time():
    """K955."""
    with store_of(2) as world:
        (stored,), began_s = store_for(world, node := world.nodes[0], 120), world.clock.now
        for ahead_s in (-20, -8):
            Faults(world).restart_now(node, 30)
            node.files.reboot()
            world.network.ahead_s[node.host] = ahead_s
            wait(world, 30 + RECOVERY_S)
        for at_s, expected in (115, 4), (119, 0):
            wait(world, began_s + at_s - world.clock.now)
            assert hits(world, stored) == expected


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("is_date_right", [True, False])
def test_a_node_whose_uptime_stands_still_serves_nothing_late(is_date_right, nodes):
    """K956."""
    with store_of(nodes) as world:
        stored = store_for(world, node := world.nodes[0], 10, LONG_S)
        node.process.pause(15)
        world.network.frozen_s[node.host] += 15
        world.network.ahead_s[node.host] += 15 * is_date_right
        wait(world, 15 + RECOVERY_S - 4)
        assert all_hits(world, stored) == [0, 4]


@pytest.mark.parametrize("ahead_s", [HOUR_S, -HOUR_S])
@pytest.mark.parametrize("wrong", [0, 1], ids=["giver", "taker"])
def test_a_copy_keeps_its_time_on_a_node_with_another_date(wrong, ahead_s):
    """K545. Two copies that a node missed are brought later, as in a move."""
    with store_of(3) as world:
        Faults(world).restart_now(node := world.nodes[wrong], 0.1)
        node.files.notes.clear()
        world.network.ahead_s[node.host] = ahead_s
        wait(world, RECOVERY_S)
        stored = store_for(world, giver := world.nodes[0], 60, LONG_S, copies=2)
        for each in world.nodes[1:]:
            Faults(world).restart_now(each, 0.1)
            each.lose_power()
            each.files.notes.clear()
        wait(world, 2 * RECOVERY_S)
        assert sum(each.stats().blocks for each in world.nodes[1:]) == 8
        Faults(world).restart_now(giver, 1000)
        wait(world, RECOVERY_S)
        assert all_hits(world, stored) == [4, 4]
        wait(world, 30)
        assert all_hits(world, stored) == [0, 4]


@pytest.mark.parametrize("ahead_s", [HOUR_S, -HOUR_S])
@pytest.mark.parametrize("replica", [0, 1], ids=["writer", "reader"])
def test_a_replicas_date_changes_nothing(replica, ahead_s):
    with store_of(2) as world:
        world.network.ahead_s[world.replicas[replica].ranks[0].host] = ahead_s
        stored = store_for(world, node := world.nodes[0], 40, LONG_S)
        assert all_hits(world, stored) == [4, 4]
        reboot(world, node, 40)
        assert all_hits(world, stored) == [0, 4]


@pytest.mark.parametrize("ahead_s", [HOUR_S, -HOUR_S])
def test_one_machine_after_another_may_be_wrong_while_the_links_stay_open(ahead_s):
    with store_of(2) as world:
        stored = store_for(world, world.nodes[0], LONG_S)
        for host in [*(node.host for node in world.nodes), world.ranks[0].host]:
            world.network.ahead_s.clear()
            world.network.ahead_s[host] = ahead_s
            wait(world, 1)
            stored += store_for(world, world.nodes[0], LONG_S)
            assert set(all_hits(world, stored)) == {4}


@everywhere
def test_a_hidden_block_misses_in_every_way_and_is_stored_anew(tier):
    with store_of(2, drives=1) as world:
        node, plain = world.nodes[0], world.fresh_keys(16)
        chain, first = chain_on(world, node, expire_s=40)
        assert call(world, Kind.MATCH, chain).first.completion.leading_hits == 4
        assert all(call(world, Kind.OFFLOAD, plain, expire_s=40).first.completion.ok)
        wait(world, 2)
        reboot(world, node, 40, tier=tier)
        for kind, keys in [(Kind.LOOKUP, first.exact_keys), (Kind.RELOAD, first.keys)]:
            done = call(world, kind, keys).first.completion
            assert not any(done.ok) and done.miss_cause is MissCause.EXPIRED
        assert not call(world, Kind.MATCH, chain).first.completion.leading_hits
        assert not any(call(world, Kind.RELOAD, plain).first.completion.ok)
        again = call(world, Kind.OFFLOAD, first.keys, expire_s=40).first.completion
        assert set(again.verdicts) == {Verdict.STORED}
        assert all_hits(world, [first, again]) == [0, 4]
        assert all(call(world, Kind.RELOAD, first.keys).first.completion.ok)


def test_a_countdown_to_a_deadline_goes_on_through_a_reboot():
    """The write has more time left on its timer than the call asks for."""
    with store_of(2) as world:
        node, chain, deadline_s = world.nodes[0], world.fresh_keys(4), world.clock.now + 600
        store_on(world, node, chain, expire_s=600)
        reboot(world, node, 100)
        left_s = deadline_s - world.clock.now
        assert set(store_on(world, node, chain, expire_s=left_s).verdicts) == {Verdict.HIT}
        assert set(store_on(world, node, chain, expire_s=left_s - 9).reasons) == {Reason.OUTLASTS}


@pytest.mark.parametrize("ahead_s", [HOUR_S, -HOUR_S])
def test_while_the_date_is_in_doubt_only_expiring_offloads_fail(ahead_s):
    with store_of(1) as world:
        stored = store_for(world, node := world.nodes[0], LONG_S, None)
        world.network.ahead_s[node.host] = ahead_s
        wait(world, 1)
        assert set(store_on(world, node, world.fresh_keys(4), expire_s=9).reasons) == {Reason.CLOCK}
        stored += store_for(world, node, None, retain_s=60)
        assert all_hits(world, stored) == [4 * (ahead_s < 0), 4, 4]
        world.network.ahead_s[node.host] = 0
        wait(world, 1)
        assert all_hits(world, stored + store_for(world, node, LONG_S)) == [4] * 4


def test_a_date_in_doubt_neither_confirms_an_end_nor_says_that_it_is_too_late():
    with store_of(1) as world:
        (stored,) = store_for(world, node := world.nodes[0], 200)
        reboot(world, node, 100, -HOUR_S)
        for expire_s, reason in (20, Reason.OUTLASTS), (120, Reason.CLOCK), (220, None):
            done = call(world, Kind.LOOKUP, stored.exact_keys, expire_s=expire_s).first.completion
            assert set(done.reasons) == {reason}


def test_dates_that_are_all_set_back_at_a_reboot_hide_what_was_stored_before():
    with store_of(1) as world:
        stored = store_for(world, node := world.nodes[0], 40, LONG_S)
        for rank in world.ranks:
            world.network.ahead_s[rank.host] = -HOUR_S
        reboot(world, node, 40, -HOUR_S)
        assert all_hits(world, stored + store_for(world, node, LONG_S)) == [0, 0, 4]
        world.network.ahead_s.clear()
        wait(world, 1)
        assert all_hits(world, stored) == [0, 4]


def test_a_slew_of_the_date_takes_no_time():
    """K941."""
    with store_of(2) as world:
        reboot(world, node := world.nodes[0], 0, -30)
        stored = store_for(world, node, 40)
        for _ in range(300):
            world.network.slew(node.host, 0.1)
            wait(world, 0.1)
        assert all_hits(world, stored) == [4]


def test_a_slew_of_an_idle_writers_date_adds_no_time():
    with store_of(2) as world:
        for _ in range(300):
            world.network.slew(world.replicas[0].ranks[0].host, 0.1)
            wait(world, 0.1)
        node, chain = world.nodes[0], world.fresh_keys(16)
        stored = call(world, Kind.OFFLOAD, chain, world.replicas[0], expire_s=40).first.completion
        assert all(stored.ok) and node.stats().blocks
        reboot(world, node, 40)
        assert not hits(world, stored)


def test_a_date_that_is_set_right_long_after_a_reboot_hides_nothing():
    """K1194. All machines' dates had been fast."""
    with store_of(2) as world:
        reboot(world, node := world.nodes[0], 40)
        hosts = [each.host for each in (*world.nodes, *world.ranks)]
        world.network.ahead_s.update(dict.fromkeys(hosts, 5))
        stored = store_for(world, node, LONG_S)
        world.network.ahead_s.clear()
        wait(world, 1)
        assert all_hits(world, stored) == [4]


@pytest.mark.parametrize("life_s", [LONG_S, 40, None])
@pytest.mark.parametrize("form", ["entry", "debt", "blanket"])
def test_an_earlier_expiry_of_0_11_holds_on_a_node_that_has_rebooted(form, life_s):
    """K1168. Its time is a date, and the timer is behind that by the reboot."""
    with store_of(2) as world:
        reboot(world, host := world.nodes[0], 50)
        (stored,), node = store_for(world, host, life_s), host._node
        writes = [write for some in node.index.published.scan() for s in some for write in s.writes]
        date_s = node.timer.with_date()[0]
        old = OldExpiries(node.context, node.logs, host.files.volume, [], host.files.notes)
        if form == "entry":
            entries = expiries([Outlasting(stamp) for _, stamp in writes], date_s + 10)
        elif form == "debt":
            debts = [Debt(block[-NAME_BYTES:], date_s, date_s + 10) for block, _ in writes]
            entries = old._pay(b"", [debt.entry(b"", 0) for debt in debts])
        else:
            entries = old._drop([old.on_timer(Blanket(ALL_TENANTS, b"", date_s, date_s + 10))])
        node.index.revoke(entries)
        assert hits(world, stored) == (0 if form == "blanket" else 4)
        wait(world, 10)
        assert not hits(world, stored)
