"""An open bug of a path that is broken one way. It is simulated."""

from math import inf

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running


def seconds_out_of_use(open_way):
    """Of 20, in which the link of one node of four carries 500 KB/s, but for its `open_way`."""
    setup = Setup(ranks=1, nodes=4, slice_sizes=(16 << 10,), slots=4000, capacity_blocks=5000)
    with running(clock := Clock(0), setup) as world:
        (replica,), node, network = world.replicas, world.nodes[0], world.network
        world.wait_healthy()
        world.checks.throttled_until_s = inf
        stored = world.store_plain(replica, world.fresh_keys(16))
        network.throttle([node.name], 500e3)
        del getattr(network, open_way)[node.name]
        out_s = 0
        for _ in range(200):
            world.start(replica, Kind.OFFLOAD, world.fresh_keys(8))
            world.start(replica, Kind.RELOAD, stored.keys)
            clock.run(clock.now + 0.1)
            out_s += 0.1 * (replica.ranks[0].api.stats().nodes[node.address] < 1)
        return out_s


@pytest.mark.xfail(reason="K966", strict=True, raises=pytest.fail.Exception)
def test_a_node_whose_link_is_broken_inbound_is_taken_out_of_use():
    outbound_s, inbound_s = seconds_out_of_use("_inward"), seconds_out_of_use("_outward")
    assert outbound_s > 10
    if inbound_s <= 10:
        pytest.fail(f"it is out for {inbound_s:.1f} s, and {outbound_s:.1f} s the other way")
