"""Whole replicas whose leaders have to wait for a core. All times are simulated."""

import pytest

from kvpact import Kind, Pressure
from simulation.chains import Chains, Conversations
from simulation.clock import Clock
from simulation.overload import (
    _ORDERLY,
    BLOCK_BYTES,
    CAPACITY_BLOCKS_PER_S,
    USUAL,
    _Load,
    _setup,
)
from simulation.world import Setup, running

pytestmark = pytest.mark.slow


def starve(world, when):
    """The leaders' loops wait for a core at the times that `when` picks. Nothing is slowed."""
    waited_s = 0.0

    def count():
        nonlocal waited_s
        waited_s += 0.01 * when(world.clock.now)
        world.clock.after(0.01, count)

    count()
    for replica in world.replicas:
        replica.ranks[0].executor._service.core_use = lambda: (0.0, waited_s)


def charge_for_operations(executor, cost_s):
    """Its loop is busy for so long with each that it begins."""
    service, begin = executor._service, executor._service.operations._begin
    service.core_use = lambda: (executor.ran_s, 0.0)

    def begin_slowly(handle):
        executor.ran_s += cost_s
        executor.paused_until_s = max(executor.paused_until_s, executor.clock.now) + cost_s
        begin(handle)

    service.operations._begin = begin_slowly


def turned_away(world):
    leaders = (replica.ranks[0].api for replica in world.replicas)
    return sum(leader.stats().refusals[Pressure.OVERLOADED] for leader in leaders)


@pytest.mark.parametrize("silent", [False, True])
def test_a_slow_or_silent_node_and_moments_without_a_core_turn_nobody_away(silent):
    with running(Clock(0, given=_ORDERLY), _setup(ranks=2, nodes=8)) as world:
        load, victim = _Load(world, 0), world.nodes[0]
        starve(world, lambda now: now % 1 < 0.3)
        load.run(USUAL, 1)
        world.checks.throttled_until_s = float("inf")
        if silent:
            victim.process.pause(5)
        else:
            world.network.throttle([victim.name], 10 * BLOCK_BYTES)
        load.run(2 * USUAL, 5)  # only the victim's link has a limit
        assert turned_away(world) == 0


@pytest.mark.parametrize("starved", [False, True])
def test_offloads_and_reloads_are_both_served_under_overload(starved):
    with running(Clock(0, given=_ORDERLY), _setup(ranks=2, nodes=4)) as world:
        load, hosts = _Load(world, 0), [node.name for node in world.nodes]
        world.network.throttle(hosts, CAPACITY_BLOCKS_PER_S * BLOCK_BYTES, duplex=False)
        starve(world, lambda _: starved)
        world.checks.throttled_until_s = float("inf")
        load.run(3, 4)
        during = load.measure(*load.run(3, 4))
        assert (turned_away(world) > 0) == starved
    assert 0.1 < 1 - during.prefix_hits / during.goodput < 0.85
    assert during.goodput > 0.8 * CAPACITY_BLOCKS_PER_S


@pytest.mark.parametrize("load", [1.3, 3])
def test_a_full_loop_serves_on_time_what_it_lets_in_and_stays_full(load):
    capacity = 500  # requests a second, each a match and an offload
    setup = Setup(ranks=1, slots=4096, capacity_blocks=8192, slice_sizes=(24,), delay_s=0.0002)
    with running(Clock(0, given=_ORDERLY), setup) as world:
        world.wait_healthy()
        clock, [replica], chains = world.clock, world.replicas, Chains(world.clock)
        source, world.checks.throttled_until_s = Conversations(replica, chains, 0), float("inf")
        charge_for_operations(replica.ranks[0].executor, 1 / (2 * capacity))

        def matches(load, seconds):
            first = len(world.history.operations)
            for _ in range(round(load * capacity * seconds)):
                source.serve(chains.fresh(1, 1))
                clock.run(clock.now + 1 / (load * capacity))
            return [each for each in world.history.operations[first:] if each.kind is Kind.MATCH]

        matches(load, 2)
        during = matches(load, 1)
        matches(0.5, 2)
        after = matches(0.5, 0.5)
        clock.run(clock.now + 1)
    calls = [each.calls[0] for each in during]
    assert max(call.ended_s - call.submitted_s for call in calls) < 0.05
    assert sum(not call.completion.pressure for call in calls) > 0.9 * capacity
    assert not any(each.calls[0].completion.pressure for each in after)
