"""Open bugs that follow the loss of ranks. See docs/known-issues.md."""

import pytest

from kvpact import Kind, Verdict
from simulation.clock import Clock
from simulation.world import RECOVERY_BOUND_S, Setup, running

pytestmark = pytest.mark.xfail(reason="K22", strict=True, raises=AssertionError)


def vote_alone(world):
    """The last rank's call, once it has voted yes."""
    [replica] = world.replicas
    world.wait_healthy()
    offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), world.fresh_keys(1))
    call = replica.ranks[2].submit(offload)
    world.clock.run(world.clock.now + 0.2)
    return call


def test_a_rank_whose_peers_stay_away_gets_its_completion():
    with running(clock := Clock(0), Setup(ranks=3)) as world:
        call = vote_alone(world)
        for rank in world.ranks[:2]:
            rank.crash(1000)
        clock.run(clock.now + 60)
        assert call.ended_s < clock.now


def test_a_rank_reports_what_its_peers_did_before_they_restarted():
    with running(clock := Clock(0), Setup(ranks=3)) as world:
        call = vote_alone(world)
        for rank in world.ranks[:2]:
            world.network.cut(rank.name, call.rank.name, 2)
            world.checks.impaired_until_s[call.rank] = clock.now + 2
            rank.submit(call.operation)
        clock.run(clock.now + 0.2)
        if not call.operation.first.ok[0]:
            pytest.fail("the peers did not store it")
        for rank in world.ranks[:2]:
            rank.crash(0.1)
        clock.run(clock.now + RECOVERY_BOUND_S)
        assert call.verdicts == (Verdict.STORED,)
