"""A rank that comes to a call which has died with an executor hears so at once."""

import pytest

from kvpact import Kind
from kvpact.timing import PEER_TIMEOUT_S
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.world import Setup, running


@pytest.mark.parametrize("shape", ["together", "apart"])
@pytest.mark.parametrize("op_id", [1, None])
@pytest.mark.parametrize("early", [0, 1])
@pytest.mark.parametrize("is_refused", [False, True])
def test_it_waits_for_no_timeout(is_refused, early, op_id, shape):
    """K721."""
    with running(clock := Clock(0, given={"shape": shape, "seal_ambushes": 0}), Setup()) as world:
        world.wait_healthy()
        [replica] = world.replicas
        first, late = replica.ranks[early], replica.ranks[1 - early]
        offload = world.history.new(replica, Kind.OFFLOAD, op_id, world.fresh_keys(1))
        if not is_refused:
            first.submit(offload)
            clock.run(clock.now + 0.1)
        Faults(world).crash_executor_now(first, 0)
        if is_refused:
            while first.api.stats().ready:
                clock.step()
            assert not first.submit(offload).accepted
        clock.run(clock.now + 0.4)
        world.wait_healthy()
        began_s, call = clock.now, late.submit(offload)
        assert not world.finish(offload).ok
        assert call.accepted and call.ended_s < began_s + PEER_TIMEOUT_S / 2
