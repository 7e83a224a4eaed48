"""What goes wrong only if an executor serves other ranks than its predecessor did."""

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running


def test_a_node_that_an_executor_of_fewer_ranks_found_sick_is_probed_by_the_next():
    with running(clock := Clock(0, given={"shape": "halves"}), Setup(ranks=4)) as world:
        world.wait_healthy()
        [replica], [node], (*_, lowest, other) = world.replicas, world.nodes, world.ranks
        lowest.crash(6)
        world.network.cut(other.name, node.name, 7)
        clock.run(clock.now + 5)
        [standing] = other.executor._service._nodes._view.nodes.values()
        assert standing.prober == other.index
        clock.run(clock.now + 2)
        world.wait_healthy()
        assert world.run(replica, Kind.OFFLOAD, [b"key"]).ok
