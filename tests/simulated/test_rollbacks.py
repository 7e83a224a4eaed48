"""Ranks that switch one after another give a match the same keys, with no time to confer."""

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.world import Setup, running


def switch_in_turn(world, ranks, weights):
    """Each rank serves a request just before its switch, and matches straight after it."""
    [replica], clock = world.replicas, world.clock
    replica.weights = weights
    match = world.history.new(replica, Kind.MATCH, None, world.fresh_keys(2))
    match.chain = match.keys
    for rank in ranks:
        rank.submit(world.history.new(replica, Kind.LOOKUP, None, [b"key"]))
        rank.soon(clock.now, rank.switch, weights, 0)
        rank.soon(clock.now, rank.submit, match)
        clock.run(clock.now + 0.1)
    return world.finish(match).first.completion


@pytest.mark.parametrize("restarted", [None, 0, 1, 2])
def test_the_first_match_after_a_staggered_rollback_succeeds(restarted):
    with running(Clock(0), Setup(ranks=3)) as world:
        world.wait_healthy()
        for step, weights in enumerate([1, 0, 1, 0, 1]):
            if step == 3 and restarted is not None:
                Faults(world).crash_now(world.ranks[restarted], 0)
                world.wait_healthy()
                world.ranks[restarted].names_held |= world.ranks[restarted - 1].names_held
            assert switch_in_turn(world, world.ranks, weights).end.placed
