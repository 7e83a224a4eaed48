"""Only dates that half of the machines have read since a call began confirm an expiring write."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest
from simulated.test_dates import HOUR_S, LONG_S, all_hits, chain_on, store_for
from simulated.test_unheard_nodes import hits, store_of, store_on, wait

from kvpact import Kind, Reason, Verdict
from kvpact.backends.native import requests as requests_module
from kvpact.backends.store_date import UNLINKED_VOTE_S
from kvpact.timing import RECOVERY_S, VERDICT_S
from simulation.faults import Faults
from simulation.network import Endpoint
from simulation.retention import _call as call


@contextmanager
def shared_machine(nodes=3, **more):
    """The reader's ranks are on the first node's machine."""
    with store_of(nodes, **more) as world:
        own, reader = Endpoint.machine, world.replicas[1]
        shared = {reader.ranks[0].host.encode(): world.nodes[0].host.encode()}
        with patch.object(Endpoint, "machine", lambda each: shared.get(own(each), own(each))):
            for rank in reader.ranks:
                Faults(world).strike("crash_now", rank, 0)
            wait(world, RECOVERY_S)
            yield world


def stand_still(world, seconds, nodes=1):
    """The reader's machine does, and so many nodes'. To them, all other clocks leap ahead."""
    for other in (*world.nodes[nodes:], world.replicas[0].ranks[0]):
        world.network.frozen_s[other.host] -= seconds


def set_shared_date(world, ahead_s):
    for each in (world.nodes[0], world.replicas[1].ranks[0]):
        world.network.ahead_s[each.host] = ahead_s


def own_call(world, kind, keys, **terms):
    return call(world, kind, keys, world.replicas[1], **terms).first.completion


def requests(nodes):
    return sum(node.stats().requests for node in nodes)


@pytest.mark.parametrize("size", [64, 200_000], ids=["first link", "stripe"])
@pytest.mark.parametrize("fault", [None, "cut", "reset"])
@pytest.mark.parametrize("kind", [Kind.RELOAD, Kind.LOOKUP, Kind.MATCH])
def test_a_machine_with_a_rank_and_a_node_that_has_stood_still_serves_nothing_late(
    kind, fault, size
):
    """K996. One of the other nodes may be away, or their links may have broken meanwhile."""
    with shared_machine(slice_sizes=(size,), capacity_blocks=40, slots=8) as world:
        node = world.nodes[0]
        (lasting,) = store_for(world, node, LONG_S)
        chain, brief = chain_on(world, node, expire_s=10)
        keys = chain if kind is Kind.MATCH else brief.exact_keys
        assert own_call(world, kind, keys).leading_hits == 4
        wait(world, 1)
        if fault == "cut":
            Faults(world).lose_nodes(world.nodes[1:2], "cut", 3)
        for other in world.nodes[1:] if fault == "reset" else ():
            for link in list(other.process.links):
                link.close("stalled")
        stand_still(world, 20)
        assert not own_call(world, kind, keys).leading_hits
        wait(world, 1)
        assert all_hits(world, [brief, lasting]) == [0, 4]


@pytest.mark.parametrize("size", [64, 200_000], ids=["first link", "stripe"])
def test_the_first_read_after_a_pause_misses_only_what_has_expired(size):
    with shared_machine(slice_sizes=(size,), capacity_blocks=40, slots=8) as world:
        brief, lasting = store_for(world, world.nodes[0], 10, LONG_S)
        stand_still(world, 20)
        done = own_call(world, Kind.RELOAD, [*lasting.exact_keys, *brief.exact_keys])
        assert list(done.ok) == [True] * 4 + [False] * 4


@pytest.mark.parametrize(("nodes", "paused"), [(5, 1), (8, 3), (18, 8)])
def test_machines_that_have_stood_still_together_serve_nothing_late(nodes, paused):
    """K1162. With the reader's, they are one fewer than half."""
    with store_of(nodes) as world:
        stored = store_for(world, world.nodes[0], 10, LONG_S)
        assert all_hits(world, stored) == [4, 4]
        stand_still(world, 20, paused)
        assert all_hits(world, stored) == [0, 4]


@pytest.mark.parametrize("answer_s", [0, 0.6])
def test_nor_does_a_short_pause_however_slow_the_witnesses_are(answer_s):
    """K1163."""
    with shared_machine() as world:
        (stored,) = store_for(world, world.nodes[0], 2.2)
        stand_still(world, 0.5)
        for other in world.nodes[1:] if answer_s else ():
            other.process.pause(answer_s)
        assert not hits(world, stored)


def test_an_idle_replica_dials_its_witnesses():
    """K1161. A hasty one closes idle links and dials no others, as in a large store in etcd."""
    with shared_machine(5, hasty=True) as world:
        wait(world, RECOVERY_S)
        stored = store_for(world, world.nodes[0], 10, LONG_S)
        stand_still(world, 20)
        assert all_hits(world, stored) == [0, 4]


@pytest.mark.parametrize("ahead_s", [-HOUR_S, HOUR_S])
def test_a_replica_that_has_forgotten_all_votes_is_still_outvoted(ahead_s):
    """K1161 and K1196."""
    with shared_machine(5, hasty=True) as world:
        stored = store_for(world, node := world.nodes[0], 40, LONG_S)
        Faults(world).reboot(node, 60)
        set_shared_date(world, ahead_s)
        wait(world, 61)
        world.keys_on(node, 1)  # a hasty rank vouches for a node only after its first call there
        wait(world, UNLINKED_VOTE_S + 10)
        assert all_hits(world, stored) == [0, 4]


@pytest.mark.parametrize("first", [Kind.RELOAD, Kind.OFFLOAD])
def test_a_node_that_returns_with_a_wrong_date_costs_an_idle_replica_nothing(first):
    """K1196."""
    with store_of(5, hasty=True) as world:
        (stored,) = store_for(world, node := world.nodes[0], LONG_S)
        keys = store_on(world, node, world.fresh_keys(4), expire_s=0).keys
        wait(world, RECOVERY_S)
        Faults(world).restart_now(node, 1)
        world.network.ahead_s[node.host] = HOUR_S
        wait(world, RECOVERY_S)
        if first is Kind.OFFLOAD:
            stored = own_call(world, Kind.OFFLOAD, keys, expire_s=60)
            assert set(stored.verdicts) == {Verdict.STORED}
        assert hits(world, stored) == 4


def test_a_restart_elsewhere_hides_nothing_beside_a_wrong_date():
    """K1197."""
    with shared_machine(4) as world:
        world.network.ahead_s[world.nodes[1].host] = -HOUR_S
        stored = store_for(world, world.nodes[0], LONG_S)
        Faults(world).restart_now(world.nodes[2], 0.1)
        until_s = world.clock.now + 1.2
        while world.clock.now < until_s:
            assert all_hits(world, stored) == [4]


@pytest.mark.parametrize("terms", [{}, {"retain_s": 600}, {"copies": 2}])
def test_an_offload_after_a_pause_finds_no_block_that_has_expired(terms):
    """K1195."""
    with shared_machine() as world:
        (brief,) = store_for(world, world.nodes[0], 10)
        stand_still(world, 20)
        for reason in (Reason.CLOCK, None):
            done = own_call(world, Kind.OFFLOAD, brief.keys, **terms)
            assert set(done.reasons) == {reason} and Verdict.HIT not in done.verdicts
            wait(world, 1)
        assert hits(world, done) == 4


def test_an_offload_after_a_pause_gives_its_writes_the_right_date():
    with shared_machine() as world:
        keys = chain_on(world, world.nodes[0], expire_s=0)[1].keys
        stand_still(world, 20)
        done = own_call(world, Kind.OFFLOAD, keys, expire_s=10)
        assert set(done.verdicts) == {Verdict.STORED}
        wait(world, 9)
        assert hits(world, done) == 4


@pytest.mark.parametrize("how", ["death", "pause", "cut"])
def test_without_witnesses_only_expiring_calls_fail(how):
    """K1164. To the machine that is left, this looks just like a pause of its own."""
    with shared_machine() as world:
        stored = store_for(world, node := world.nodes[0], LONG_S, None)
        keys = store_on(world, node, world.fresh_keys(4), expire_s=0).keys
        Faults(world).lose_nodes(world.nodes[1:], how, 8)
        for _ in range(10):
            began_s = world.clock.now
            assert all_hits(world, stored) == [0, 4]
            done = own_call(world, Kind.LOOKUP, [*stored[1].exact_keys, *stored[0].exact_keys])
            assert list(done.ok) == [True] * 4 + [False] * 4
            assert set(own_call(world, Kind.OFFLOAD, keys, expire_s=9).reasons) == {Reason.CLOCK}
            assert world.clock.now - began_s < VERDICT_S
            wait(world, 0.2)
        wait(world, 8 + RECOVERY_S)
        assert all_hits(world, stored) == [4, 4]


@pytest.mark.parametrize("how", ["death", "pause", "cut"])
@pytest.mark.parametrize("nodes", [3, 7])
def test_half_of_the_machines_are_enough(nodes, how):
    with shared_machine(nodes) as world:
        stored = store_for(world, world.nodes[0], LONG_S)
        Faults(world).lose_nodes(world.nodes[(nodes + 1) // 2 :], how, 8)
        for _ in range(20):
            assert all_hits(world, stored) == [4]
            wait(world, 0.2)


def test_only_calls_that_meet_an_expiring_write_ask_other_nodes():
    with shared_machine() as world:
        asked = []
        for stored in store_for(world, world.nodes[0], None, LONG_S):
            before = requests(world.nodes[1:])
            assert all_hits(world, [stored] * 10) == [4] * 10
            assert all(own_call(world, Kind.OFFLOAD, stored.keys).ok)
            asked.append(requests(world.nodes[1:]) - before)
        assert asked == [0, 11]


def test_a_reload_that_is_answered_in_turns_goes_on_after_a_write_that_has_ended():
    """K1334. Its first turns are passed on before any has met an expiring write."""
    with shared_machine(slice_sizes=(200_000,), capacity_blocks=60, slots=32) as world:
        stored = store_for(world, world.nodes[0], *[None] * 5, 10, None, LONG_S)
        keys = [key for each in stored for key in each.exact_keys]
        keys[20:28] = [keys[20 + at] for at in (0, 4, 1, 5, 2, 6, 3, 7)]
        stand_still(world, 20)
        with patch.object(requests_module, "most_blocks", lambda task: 2):
            done = own_call(world, Kind.RELOAD, keys)
        assert list(done.ok) == [True] * 20 + [False, True] * 4 + [True] * 4
