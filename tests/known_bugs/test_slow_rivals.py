"""A rival on a distant link counts as a long transfer, for which others wait longer."""

from itertools import product

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running


def wait_s(hop_s, later_s):
    setup = Setup(ranks=1, replicas=2, nodes=3, slots=400, slice_sizes=(8 << 10,))
    with running(clock := Clock(0), setup) as world:
        world.wait_healthy()
        (distant, near), keys = world.replicas, [world.keys_on(node, 48) for node in world.nodes]
        world.network.slow(distant.ranks[0].name, 60, hop_s)
        world.checks.throttled_until_s = 60
        world.start(distant, Kind.OFFLOAD, [key for own in keys for key in own])
        clock.run(clock.now + later_s)
        waiting = world.finish(world.start(near, Kind.OFFLOAD, keys[0]))
        return waiting.ended_s - waiting.began_s


@pytest.mark.xfail(reason="K546", strict=True, raises=pytest.fail.Exception)
def test_a_rival_whose_round_trips_are_slow_holds_nobody_up_for_2_s():
    if any(wait_s(*case) > 2 for case in product((0.22, 0.19, 0.16), (0.7, 0.6, 0.3))):
        pytest.fail("it waits for over 2 s")
