"""K965: a node judges each turn by the round trip of its own path."""

from contextlib import contextmanager
from math import inf

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running

SLICE_BYTES = 64 << 10


@contextmanager
def far_and_near(round_trip_s, node_bytes_per_s):
    shape = {"slice_sizes": (SLICE_BYTES,), "slots": 600, "capacity_blocks": 5000}
    setup = Setup(ranks=1, replicas=2, node_bytes_per_s=node_bytes_per_s, delay_s=0.0002, **shape)
    with running(Clock(0), setup) as world:
        (far, near), (node,) = world.replicas, world.nodes
        path = far.ranks[0].host, node.name
        world.network.path_delays_s |= dict.fromkeys((path, path[::-1]), round_trip_s / 2)
        world.wait_healthy()
        world.checks.throttled_until_s = inf
        yield world, far, near


def took_s(operation):
    assert operation.ok
    return operation.ended_s - operation.began_s


def far_call_s(kind, is_beside_a_near_replica):
    """16 MiB over a round trip of 40 ms, on a link that takes 0.17 s for that."""
    with far_and_near(0.04, 100e6) as (world, far, near):
        for _ in range(5):
            if is_beside_a_near_replica:
                world.finish(world.start(near, Kind.RELOAD, store(world, near, 16).keys))
            call = store(world, far, 256)
            if kind is Kind.RELOAD:
                call = world.finish(world.start(far, kind, call.keys))
        return took_s(call)


def store(world, replica, blocks):
    return world.store_plain(replica, world.fresh_keys(blocks))


@pytest.mark.parametrize("kind", [Kind.OFFLOAD, Kind.RELOAD])
def test_a_near_replica_does_not_slow_a_far_one_on_an_idle_link(kind):
    assert far_call_s(kind, True) < 1.5 * far_call_s(kind, False)


def test_nothing_is_shed_at_a_fifth_of_the_link_after_one_near_call():
    with far_and_near(0.08, 25e6) as (world, far, near):
        store(world, near, 16)
        offloads = []
        for _ in range(100):
            offloads.append(world.start(far, Kind.OFFLOAD, world.fresh_keys(8)))
            world.clock.run(world.clock.now + 0.1)
        assert max(took_s(world.finish(each)) for each in offloads) < 1
