"""K696: a reload waits for as long as its drive gets on with the reads before it."""

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running


def test_reloads_that_queue_for_a_slow_drive_miss_nothing():
    setup = Setup(ranks=1, drives=1, slice_sizes=(2048,), slots=400, capacity_blocks=100)
    with running(clock := Clock(0), setup) as world:
        world.wait_healthy()
        [replica], [node] = world.replicas, world.nodes
        stored = [world.store_plain(replica, world.fresh_keys(10)) for _ in range(40)]
        clock.run(clock.now + 5)
        node.drives[0].slow_down(60, 0.15)
        reloads = [world.start(replica, Kind.RELOAD, each.keys) for each in stored[:24]]
        assert all(world.finish(reload).ok for reload in reloads)
