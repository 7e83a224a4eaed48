"""K901: a block that expires during an offload of two copies needs no second one."""

import pytest

from kvpact import Kind, Verdict
from simulation.clock import Clock
from simulation.retention import _call as call
from simulation.world import Setup, running


@pytest.mark.parametrize("terms", [{}, {"expire_s": 600}, {"retain_s": 600}])
def test_an_offload_succeeds_whenever_its_stored_block_expires(terms):
    with running(clock := Clock(0), Setup(ranks=1, nodes=3, delay_s=0.02)) as world:
        world.wait_healthy()
        verdicts = set()
        for ahead_ms in range(0, 100, 2):
            first = call(world, Kind.OFFLOAD, keys := world.fresh_keys(4), expire_s=0.5)
            clock.run(first.began_s + 0.5 - ahead_ms / 1000)
            done = call(world, Kind.OFFLOAD, keys, copies=2, **terms).first.completion
            assert all(done.ok), done.reasons
            verdicts.update(done.verdicts)
        assert verdicts == {Verdict.STORED, Verdict.HIT}
