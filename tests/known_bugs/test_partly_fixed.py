"""What remains of bugs that are fixed in part. See the README.

Only a test's last line may fail. It has an error of its own, since the rigs assert too.
"""

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.retention import _call as call
from simulation.waits import start_waiting
from simulation.world import Setup, running


class RemainderError(Exception):
    pass


def remainder_of(bug, strict=True):
    return pytest.mark.xfail(reason=bug, raises=RemainderError, strict=strict)


def given(holds, otherwise):
    if not holds:
        pytest.fail(otherwise)


def promised(holds, otherwise):
    if not holds:
        raise RemainderError(otherwise)


@remainder_of("K659")
def test_a_waiting_match_has_no_hit_that_has_expired_since_its_last_walk():
    with running(Clock(0, given={"shape": "together"}), Setup()) as world:
        world.wait_healthy()
        replica, chain = world.replicas[0], tuple(world.fresh_keys(4))
        keys = call(world, Kind.MATCH, chain).first.completion.keys
        offload = call(world, Kind.OFFLOAD, keys[:2], expire_s=0.4)
        given(call(world, Kind.MATCH, chain).first.completion.leading_hits == 2, "not stored")
        match = world.finish(start_waiting(world, replica, chain, wait_s=5, deadline_s=0.8))
        given(match.ended_s > offload.ended_s + 0.6, "the match has not waited")
        given(not call(world, Kind.MATCH, chain).first.completion.leading_hits, "not expired")
        promised(not match.first.completion.leading_hits, "expired blocks hit")
