"""K877 and K898: a node withholds the blocks whose times it does not know, until it does."""

from unittest.mock import patch

import pytest
from simulated.test_absences import flood, full_log, reboot
from simulated.test_unheard_nodes import AWAY_S, hits, store_of, store_on, wait

from kvpact import Kind
from kvpact.executor.transfer import bills
from kvpact.node.serve import arrears, withholding
from kvpact.timing import RECOVERY_S
from simulation.faults import Faults
from simulation.places import moved_to
from simulation.retention import _call as call


@pytest.fixture(autouse=True)
def only_bills_tell(monkeypatch):
    monkeypatch.setattr("kvpact.executor.transfer.owed_expiries.MOST_OWED_BYTES", 0)


def held_back():
    return patch.object(bills.Bills, "tick", lambda _: None)


def end_executors(world):
    for rank in world.replicas[0].ranks:
        Faults(world).strike("crash_now", rank, 0)


def miss_a_call(world, how="death"):
    """Returns two writes of the second node. The call gives three of the last one's blocks 1 s."""
    chain, (own, away) = world.fresh_keys(4), world.nodes
    writes = [store_on(world, away, each, retain_s=900) for each in (world.fresh_keys(4), chain)]
    wait(world, 2)
    if how == "reboot":
        reboot(world, away, AWAY_S)
    else:
        Faults(world).lose_nodes([away], how, AWAY_S)
    for each in world.fresh_keys(4), chain[:3]:
        assert all(store_on(world, own, each, expire_s=1).ok)
    return writes


def hits_of(world, writes):
    wait(world, AWAY_S + RECOVERY_S)
    return [hits(world, each) for each in writes]


@pytest.mark.parametrize(
    ("how", "drives"), [("death", 0), ("death", 1), ("pause", 0), ("cut", 2), ("reboot", 2)]
)
@full_log
@patch.object(bills, "PAGE_NAMES", 1)
def test_only_the_blocks_in_the_bill_end_also_after_a_restart(how, drives):
    with store_of(2, drives=drives) as world:
        writes = miss_a_call(world, how)
        assert hits_of(world, writes) == [4, 1]
        Faults(world).restart_now(world.nodes[1], 1)
        if drives:
            world.nodes[1].lose_power()
        assert hits_of(world, writes) == [4, 1]


@pytest.mark.parametrize(("how", "drives"), [("death", 0), ("reboot", 1)])
@full_log
def test_withheld_blocks_stay_retained_and_can_be_shortened(how, drives):
    with store_of(2, drives=drives, capacity_blocks=40) as world:
        with held_back():
            writes = miss_a_call(world, how)
            assert hits_of(world, writes) == [0, 0]
            flood(world, world.nodes[1])
            call(world, Kind.LOOKUP, writes[0].exact_keys[3:], expire_s=0)
        assert hits_of(world, writes) == [3, 1]


@pytest.mark.parametrize("drives", [0, 1])
@full_log
def test_a_restart_before_the_bill_revives_nothing(drives):
    with store_of(2, drives=drives) as world:
        with held_back():
            writes = miss_a_call(world)
            assert hits_of(world, writes) == [0, 0]
            Faults(world).restart_now(world.nodes[1], 1)
            assert hits_of(world, writes) == [0, 0]
        assert hits_of(world, writes)[1] <= 1


@pytest.mark.parametrize("down_s", [1, AWAY_S])
@pytest.mark.parametrize(("room", "kept"), [(1000, [4, 1]), (300, [0, 0])])
@full_log
def test_a_drive_that_opens_late_is_told_the_names_that_its_node_has_kept(room, kept, down_s):
    with patch.object(arrears, "MOST_KEPT_BYTES", room), store_of(2, drives=1) as world:
        chain, (own, away) = world.fresh_keys(4), world.nodes
        writes = [store_on(world, away, each) for each in (world.fresh_keys(4), chain)]
        wait(world, 2)
        reboot(world, away, down_s)
        away.drives[0].fail(["read"], 4 * RECOVERY_S)
        wait(world, AWAY_S - 2)
        for each in world.fresh_keys(4), chain[:3]:
            assert all(store_on(world, own, each, expire_s=1).ok)
        wait(world, 4 * RECOVERY_S)
        for _ in range(2):
            assert hits_of(world, writes) == kept
            reboot(world, away, 1)


@full_log
@patch.object(withholding, "BILL_WAIT_S", 30)
def test_one_bill_does_not_stand_for_another_that_is_lost():
    with store_of(2) as world:
        match = call(world, Kind.MATCH, world.fresh_keys(4), other := world.replicas[1])
        writes, (own, away) = miss_a_call(world), world.nodes
        keys = moved_to(own, match.first.completion.keys, match)
        assert call(world, Kind.OFFLOAD, keys, other, expire_s=1).ok
        end_executors(world)
        assert all(hits_of(world, writes) == [0, 0] for _ in range(3))
        assert not away.stats().blocks


@full_log
@patch.object(bills, "MOST_BILLED_BYTES", 300)
def test_the_rest_of_a_bill_that_has_overflowed_lifts_nothing():
    with store_of(2) as world:
        writes = miss_a_call(world)
        assert all(store_on(world, world.nodes[0], world.fresh_keys(1), expire_s=1).ok)
        assert hits_of(world, writes) == [0, 0]


@pytest.mark.parametrize(("drives", "restarts"), [(0, 0), (1, 0), (1, 1), (1, 2)])
def test_blocks_that_expire_wait_for_the_date_to_be_set_after_a_reboot(drives, restarts):
    with store_of(1, drives=drives) as world:
        (node,), writes = world.nodes, []
        node.keep_clock()
        for lives_s in [5], [9000], [None], [None, 5], [None, 9000]:
            chain = world.fresh_keys(4)
            writes += [store_on(world, node, chain, expire_s=each) for each in lives_s][:1]
        wait(world, 2)
        if drives:
            reboot(world, node, 60)
        else:  # as with a data directory on a disk
            Faults(world).restart_now(node, 60)
            node._boots += 1
        world.network.ahead_s[node.host] = -3600
        wait(world, 60)
        assert hits_of(world, writes) == [0, 0, 4, 0, 0]
        if restarts:
            Faults(world).restart_now(node, 1)
            assert hits_of(world, writes) == [0, 0, 4, 0, 0]
        if restarts == 2:
            Faults(world).restart_now(node, 1)
        world.network.ahead_s.clear()
        for _ in range(2):
            assert hits_of(world, writes) == [0, 4, 4, 0, 4]
            Faults(world).restart_now(node, 1)


def reboot_behind(world, behind_s, *lives_s):
    """For a minute. Returns a write with each of these lives."""
    (node,) = world.nodes
    node.keep_clock()
    writes = [store_on(world, node, world.fresh_keys(4), expire_s=each) for each in lives_s]
    wait(world, 2)
    Faults(world).restart_now(node, 60)
    if node.drives:
        node.lose_power()
    else:
        node._boots += 1
    world.network.ahead_s[node.host] = -behind_s
    wait(world, 60)
    return writes


@pytest.mark.parametrize("drives", [0, 1])
@patch.object(withholding, "DATE_WAIT_S", 5)
def test_they_wait_for_as_long_as_that_takes(drives):
    with store_of(1, drives=drives) as world:
        writes = reboot_behind(world, 3600, 50, 9000)
        assert hits_of(world, writes) == [0, 0]
        world.network.ahead_s.clear()
        assert hits_of(world, writes) == [0, 4]


@pytest.mark.parametrize("drives", [0, 1])
def test_a_reboot_that_an_executor_has_timed_counts_once_and_in_full(drives):
    """K638."""
    with store_of(1, drives=drives) as world:
        writes = reboot_behind(world, 55, 50, 110)
        assert hits_of(world, writes) == [0, 4]
        world.network.ahead_s.clear()
        assert hits_of(world, writes) == [0, 4]
        assert hits_of(world, writes) == [0, 0]


def test_an_old_link_times_a_reboot_as_well_as_a_new_one(monkeypatch):
    """K638. The allowance for the pace of clocks is 1,000 times the real one."""
    monkeypatch.setattr("kvpact.protocol.dates.LEAST_PACE", 0.9)
    with store_of(1) as world:
        wait(world, 300)
        assert hits_of(world, reboot_behind(world, 55, 50, 110)) == [0, 4]


@pytest.mark.parametrize(("whose", "ahead_s"), [("replica", -15), ("replica", 0), ("node", 15)])
def test_a_slew_of_a_date_does_not_lengthen_a_reboot(whose, ahead_s):
    """K939. It makes a wrong date right, or a right one wrong."""
    with store_of(1) as world:
        network, (node,) = world.network, world.nodes
        hosts = {rank.host for rank in world.ranks} if whose == "replica" else {node.host}
        network.ahead_s.update(dict.fromkeys(hosts, ahead_s))
        Faults(world).restart_now(node, 1)
        wait(world, RECOVERY_S)
        node.keep_clock()
        Faults(world).restart_now(node, 60)
        node._boots += 1
        for host in hosts:
            network.slew(host, -ahead_s or 15)
        wait(world, 60 + RECOVERY_S)
        assert all(store_on(world, node, world.fresh_keys(1)).ok)
        assert node._dates.clock() == pytest.approx(node._endpoint.date(), rel=0, abs=0.25)


@pytest.mark.parametrize("slewed_s", [10, 15, 20])
@pytest.mark.parametrize("is_running", [True, False])
def test_a_slew_of_the_nodes_date_does_not_count_its_timed_reboot_again(is_running, slewed_s):
    """K941. Only what goes beyond its lag moves the clock."""
    with store_of(1) as world:
        (node,), network = world.nodes, world.network
        lead_s = node._endpoint.date() - world.clock.now
        assert hits_of(world, reboot_behind(world, 15, 50, 110)) == [0, 4]
        if not is_running:
            Faults(world).restart_now(node, RECOVERY_S)
        times_s = []
        for _ in range(10 * slewed_s):
            network.slew(node.host, 0.1)
            times_s.append(node._dates.clock())
            wait(world, 0.01 if not is_running else 1.2)
        wait(world, RECOVERY_S)
        right_s = world.clock.now + lead_s + max(slewed_s - 15, 0)
        assert node._dates.clock() == pytest.approx(right_s, rel=0, abs=0.25)
        assert times_s == sorted(times_s)
