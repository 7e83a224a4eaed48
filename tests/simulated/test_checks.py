"""The checks' own limits, on records that are built by hand."""

from types import SimpleNamespace

import pytest

from kvpact import Kind
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.deliveries import Delivery, Shipment, Whole
from simulation.excuses import Excuses
from simulation.history import Fault, History
from simulation.world import Setup, running


def hold_back_a_completion(peer_late_s, until_s):
    """A rank gets its completion so long after its submit, with no fault on record."""
    clock = Clock(0)
    with running(clock, Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        first, late = replica.ranks
        clock.run(clock.now + 0.01)  # so that no periodic check falls between 2 s and 2.09 s
        operation = world.history.new(replica, Kind.LOOKUP, 1, [b"key"])
        first.submit(operation)
        clock.after(peer_late_s, late.submit, operation)
        first.on_results = first.keeper.channel.result_bell.on_ring = lambda: None
        clock.after(until_s, type(first).on_results, first)
        clock.run(clock.now + 4)
        assert not first.calls


@pytest.mark.parametrize(("peer_late_s", "bound_s"), [(0, 2), (0.95, 2.95), (1.05, 2)])
def test_a_completion_is_timed_from_the_last_peer_that_came_in_time(peer_late_s, bound_s):
    hold_back_a_completion(peer_late_s, bound_s - 0.01)
    with pytest.raises(Violation, match="completion"):
        hold_back_a_completion(peer_late_s, bound_s + 0.01)


class Host(SimpleNamespace):
    __hash__ = object.__hash__


def may_expire(faults, killed=False, until_s=20):
    """A write is whole at 1 s. One executor has its verdict at once, and the node never."""
    executor = Host(host="rank0", killed=killed, survived=not killed)
    replica = SimpleNamespace(ranks=[SimpleNamespace(name=f"rank{n}") for n in range(2)])
    delivery = Delivery(Shipment(replica, {executor: 1}), Host(host="node0", died_s=99))
    history = History(SimpleNamespace(from_then_on=lambda whole: [whole], on_host=lambda host: []))
    history.faults = [Fault(set(hosts.split()), from_s, to_s) for hosts, from_s, to_s in faults]
    return Excuses(history, Setup()).lost(Whole(delivery, 0, b"", 1), b"key", until_s)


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
    ],
)
def test_only_10_s_of_faults_between_a_verdict_and_its_node_excuse_a_loss(faults, excused):
    assert may_expire(faults) == excused


def test_the_death_of_all_who_had_a_verdict_excuses_a_loss_only_10_s_later():
    assert may_expire([], killed=True, until_s=11)
    assert not may_expire([], killed=True, until_s=10.9)
