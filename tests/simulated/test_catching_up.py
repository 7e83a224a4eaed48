"""Ranks get back in step soon after a fault, whatever it has left behind."""

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.world import RECOVERY_BOUND_S, Setup, running


@pytest.mark.parametrize(("ranks", "victim"), [(2, 0), (2, 1), (8, 5)])
@pytest.mark.parametrize("fault", ["pause", "crash_keeper", "partition"])
def test_callers_that_wait_for_each_labelled_call_catch_up(fault, ranks, victim):
    clock = Clock(0)
    with running(clock, Setup(ranks)) as world:
        world.wait_healthy()
        [replica], operations = world.replicas, []

        def call(rank, number):
            if number == len(operations):
                key = world.fresh_keys(1)
                operations.append(world.history.new(replica, Kind.OFFLOAD, None, key))
            rank.submit(operations[number], then=lambda _: go_on(rank, number + 1))

        def go_on(rank, number):
            clock.at(max(clock.now + 0.002, began_s + number / 50), call, rank, number)

        began_s = clock.now
        for rank in replica.ranks:
            call(rank, 0)
        clock.run(clock.now + 0.5005)
        (faults := Faults(world)).disarm()
        faults.strike(fault, replica.ranks[victim], 3)
        clock.run(clock.now + 3 + RECOVERY_BOUND_S)
        assert len(operations) > 600
        assert all(operation.ok for operation in operations[-20:-2])


def test_a_switch_takes_effect_soon_after_a_cut_between_followers():
    clock = Clock(0)
    with running(clock, Setup(3)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        assert world.store_plain(replica, world.fresh_keys(1)).ok
        names = [rank.name for rank in replica.ranks[1:]]
        world.network.cut(*names, 28), world.network.cut(*reversed(names), 28)
        for rank in replica.ranks:
            rank.soon(clock.now, rank.switch, 1)
        clock.run(clock.now + 28 + RECOVERY_BOUND_S)
        assert world.store_plain(replica, world.fresh_keys(1)).ok
