"""K873: a shared prompt's retention holds at both its homes, since matches give keys for either."""

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.retention import _call as call
from simulation.world import Setup, running

UNMATCHED = pytest.param(
    1, marks=pytest.mark.xfail(reason="K873", strict=True, raises=AssertionError)
)


@pytest.mark.parametrize("caller", [0, UNMATCHED])
@pytest.mark.parametrize("kind", [Kind.OFFLOAD, Kind.LOOKUP])
def test_a_call_with_the_keys_of_one_home_retains_the_other(kind, caller):
    setup = Setup(ranks=2, replicas=2, nodes=6, capacity_blocks=100, delay_s=0.0005)
    with running(clock := Clock(0), setup) as world:
        world.wait_healthy()
        replica, prompt = world.replicas[0], tuple(world.fresh_keys(4))
        assert world.store_chain(replica, prompt).ok
        for _ in range(20):
            keys = world.match(replica, (*prompt, *world.fresh_keys(1))).first.completion.keys
            clock.run(clock.now + 0.3)
        retaining = call(world, kind, keys[:4], world.replicas[caller], retain_s=600)
        assert all(retaining.first.completion.retained)
        held = [own for node in world.nodes if (own := node.holdings(b"")["memory"])]
        assert len(held) == 2 and all(is_retained for own in held for _, is_retained, _ in own)
