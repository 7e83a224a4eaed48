"""The checks' own limits, on records that are built by hand."""

from math import inf
from types import SimpleNamespace

import pytest

from kvpact import Kind, crashpoints
from simulation import bugs
from simulation.chains import Chains, Conversations
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.deliveries import Deliveries, Delivery, Shipment, Whole
from simulation.ending import conclude
from simulation.excuses import Excuses
from simulation.faults import Faults
from simulation.history import Fault, History, Write
from simulation.world import Setup, running


def hold_back_a_completion(peer_late_s, until_s, paused=None):
    """A rank gets its completion so long after its submit. `paused` picks a rank from the world,
    which has a short fault after 1 s."""
    clock = Clock(0)
    with running(clock, Setup(ranks=2, replicas=2)) as world:
        world.wait_healthy()
        replica = world.replicas[0]
        first, late = replica.ranks
        clock.run(clock.now + 0.01)  # so that no periodic check falls between 2 s and 2.09 s
        operation = world.history.new(replica, Kind.LOOKUP, 1, [b"key"])
        first.submit(operation)
        clock.after(peer_late_s, late.submit, operation)
        if paused:
            clock.after(1, Faults(world).pause, paused(world), 0.01)
        first.on_results = first.keeper.channel.result_bell.on_ring = lambda: None
        clock.after(until_s, type(first).on_results, first)
        clock.run(clock.now + 4)
        assert not first.calls


@pytest.mark.parametrize(("peer_late_s", "bound_s"), [(0, 2), (0.95, 2.95), (1.05, 2)])
def test_a_completion_is_timed_from_the_last_peer_that_came_in_time(peer_late_s, bound_s):
    hold_back_a_completion(peer_late_s, bound_s - 0.01)
    with pytest.raises(Violation, match="completion"):
        hold_back_a_completion(peer_late_s, bound_s + 0.01)


def test_a_fault_in_another_replica_gives_a_completion_no_more_time():
    hold_back_a_completion(0, 2.5, lambda world: world.replicas[0].ranks[1])
    with pytest.raises(Violation, match="completion"):
        hold_back_a_completion(0, 2.01, lambda world: world.replicas[1].ranks[1])


class Host(SimpleNamespace):
    __hash__ = object.__hash__


def without_verdict(faults=(), killed_s=inf):
    """A write is whole at 1 s. One executor has its verdict at once, and the node never."""
    executor = Host(host="rank0", killed=killed_s < inf, survived=killed_s == inf, died_s=killed_s)
    replica = SimpleNamespace(ranks=[SimpleNamespace(name=f"rank{n}") for n in range(2)])
    delivery = Delivery(Shipment(replica, {executor: 1}), Host(host="node0", died_s=99))
    history = History(Deliveries(None, durable=False))
    history.faults = [Fault(set(hosts.split()), from_s, to_s) for hosts, from_s, to_s in faults]
    return history, Whole(delivery, 0, b"", 1)


def reader(began_s, ended_s):
    first = SimpleNamespace(ended_s=ended_s, completion=SimpleNamespace(generation="weights"))
    return Host(began_s=began_s, first=first)


def may_expire(faults, killed_s=inf, until_s=20):
    history, whole = without_verdict(faults, killed_s)
    return Excuses(history, Setup()).lost(whole, reader(until_s, until_s))


@pytest.mark.parametrize(
    ("faults", "excused"),
    [
        ([("rank0 node0", 1, 11)], True),
        ([("node0", 1, 6), ("rank0", 5, 11)], True),
        ([("rank0 node0", 1, 10.9)], False),
        ([("rank0 node0", 0, 10.5)], False),  # partly before the write
        ([("node0", 1, 7), ("rank0", 1, 7)], False),  # at the same time
        ([("rank0 node1", 1, 18)], False),
        ([("rank1 node0", 1, 18)], False),
        ([("rank0 rank1", 1, 18)], False),  # it had the verdict already
        ([("rank0 node0", 15, 30)], False),  # mostly after the miss
    ],
)
def test_only_10_s_of_faults_between_a_verdict_and_its_node_excuse_a_loss(faults, excused):
    assert may_expire(faults) == excused


def test_no_lost_verdict_excuses_the_miss_of_an_exact_key_unless_the_node_evicts():
    history, whole = without_verdict(killed_s=1)
    assert not Excuses(history, Setup()).gone(whole, reader(20, 20))
    history.evicting_hosts.add("node0")
    assert Excuses(history, Setup()).gone(whole, reader(20, 20))


def test_the_death_of_all_who_had_a_verdict_excuses_a_loss_only_10_s_later():
    assert may_expire([], killed_s=1, until_s=11)
    assert not may_expire([], killed_s=1, until_s=10.9)


@pytest.mark.parametrize(("killed_s", "excused"), [(1.5, True), (21, False)])
def test_a_death_excuses_no_miss_that_came_before_it(killed_s, excused):
    history, whole = without_verdict(killed_s=killed_s)
    assert Excuses(history, Setup()).hidden(whole, reader(2, 2.2)) == excused
    assert may_expire([], killed_s) == excused


@pytest.mark.parametrize(("damaged_s", "excused"), [(2, True), (4, False)])
def test_a_damaged_slice_excuses_no_miss_that_came_before_it(damaged_s, excused):
    history, whole = without_verdict()
    offload = history.new(None, Kind.OFFLOAD, 1, [b"key"])
    whole.delivery.shipment.operations.append(offload)
    history.corrupted = {Write(offload, 0): damaged_s}
    assert Excuses(history, Setup()).lost(whole, reader(3, 3)) == excused


def test_a_nodes_death_excuses_no_short_match_of_a_chain_that_was_stored_again():
    clock = Clock(0, given={"mischief": 0})
    with running(clock, Setup(ranks=1)) as world:
        [replica], [node] = world.replicas, world.nodes
        source = Conversations(replica, Chains(clock), until_s=0)

        def serve():
            world.wait_healthy()
            source.serve((b"a", b"b"))
            clock.run(clock.now + 1)

        serve()
        node.crash()
        node.start()
        clock.run(clock.now + 1)
        serve()
        world.history.calm_from_s = clock.now
        serve()
        world.audit()
        with bugs.nodes_find_nothing():
            serve()
        with pytest.raises(Violation, match=r"saved means readable.*finds 0 blocks"):
            world.audit()


def kill_at_the_verdict(taken_in, saves):
    """The leader's executor is killed as it takes an offload's verdict in, or just after that. Its
    peers die then too. Unless it `saves` the verdict, its successor cannot tell the node."""
    with running(Clock(0), Setup(ranks=3)) as world:
        world.wait_healthy()
        leader, *peers = world.ranks
        service, faults = leader.executor._service, Faults(world)
        operations, verdicts = service.operations, service._verdicts
        decide, enter, save = operations.decide, operations._save, verdicts._save

        def doctored_enter(operation, outcome):
            if outcome.codes:
                crashpoints.reach("taking in")
            if saves or not outcome.codes:
                enter(operation, outcome)

        def doctored_save(entry, verdict):
            entry.verdict = verdict
            if saves:
                save(entry, verdict)

        def doctored_decide(verdict):
            decide(verdict)
            crashpoints.reach("taken in")

        def kill():
            faults.crash_executor_now(leader, 0)
            for peer in peers:
                faults.crash_now(peer, 0)

        operations._save, operations.decide = doctored_enter, doctored_decide
        verdicts._save = doctored_save
        leader.executor.doom = "taken in" if taken_in else "taking in", kill
        world.store_plain(leader.replica, world.fresh_keys(1))
        faults.disarm()
        world.clock.run(faults.end_s)
        conclude(world)
        return world.nodes[0].stats().staged_writes


def test_a_lost_verdict_is_excused_only_if_its_executor_was_killed_as_it_took_that_in():
    assert kill_at_the_verdict(taken_in=False, saves=True) == 1
    assert kill_at_the_verdict(taken_in=True, saves=True) == 0
    with pytest.raises(Violation, match="bounded state"):
        kill_at_the_verdict(taken_in=True, saves=False)


@pytest.mark.parametrize(
    ("host", "from_s", "to_s", "excused"),
    [
        ("node0", 29, 31, True),
        ("node0", 5, inf, True),  # damage
        ("node0", 5, 19, False),  # it has had 10 s to recover
        ("node0", 31, 40, False),
        ("node1", 29, 31, False),
    ],
)
def test_only_a_drive_that_is_sick_now_excuses_a_retained_blocks_miss(host, from_s, to_s, excused):
    history, whole = without_verdict()
    whole.delivery.node.died_s = 2  # which excuses nothing
    whole.delivery.shipment.operations.append(history.new(None, Kind.OFFLOAD, 1, [b"key"]))
    history.drive_faults = [Fault({host}, from_s, to_s)]
    excuses, call = Excuses(history, Setup(durable=True, drives=1)), reader(30, 30)
    excuses.terms.retained_since_s, call.ended_s = lambda *_: 1, 30
    assert excuses._is_retained(whole, call) != excused
