"""A path whose delay varies is no full link. The world's checks judge that."""

from statistics import mean

import pytest

from kvpact import Kind
from simulation import bugs
from simulation.clock import Clock
from simulation.world import Setup, running


@pytest.mark.parametrize("seed", range(8))
def test_a_burst_over_an_uneven_path_with_no_limit_is_not_shed(seed):
    setup = Setup(8, 2, slice_sizes=(700,), slots=400, delay_s=0.02, hasty=True)
    with running(Clock(seed), setup) as world:
        world.wait_healthy()
        offloads = []
        for n in range(24):
            offloads.append(world.start(world.replicas[n % 2], Kind.OFFLOAD, world.fresh_keys(16)))
            world.clock.run(world.clock.now + 0.03)
        assert all(world.finish(offload).ok for offload in offloads)


def later_offloads_s(seed):
    setup = Setup(8, slice_sizes=(700,), delay_s=0.02, hasty=True)
    with running(Clock(seed), setup) as world:
        world.wait_healthy()
        offloads = [world.store_plain(world.replicas[0], world.fresh_keys(6)) for _ in range(30)]
        return mean(offload.ended_s - offload.began_s for offload in offloads[10:])


@pytest.mark.slow
def test_the_window_opens_on_an_uneven_path_although_the_link_is_never_full_for_long():
    assert mean(map(later_offloads_s, range(8))) < 0.1
    with bugs.uneven_path_is_taken_for_slow():
        assert mean(map(later_offloads_s, range(8))) > 0.1
