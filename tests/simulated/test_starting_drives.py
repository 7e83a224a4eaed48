"""A node whose drive is slow to open."""

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running


def test_a_node_that_keeps_second_copies_sleeps_while_it_waits_for_its_drive():
    """K569. A simulated process fails the run if it spins."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=2, drives=1)) as world:
        [replica], node = world.replicas, world.nodes[0]
        world.wait_healthy()
        offload = world.history.new(replica, Kind.OFFLOAD, None, world.fresh_keys(8), None)
        offload.terms["copies"] = 2
        replica.ranks[0].submit(offload)
        assert world.finish(offload).ok
        node.crash()
        node.drives[0].hang(5)
        node.start()
        clock.run(clock.now + 10)
        assert node.stats().disk_blocks == 8
