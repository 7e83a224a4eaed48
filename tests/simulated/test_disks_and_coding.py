"""The simulation reaches the disk tier and the codec. The world's checks judge them."""

from collections import Counter

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.disks import disks
from simulation.scenarios import simulate
from simulation.world import Setup, running


def test_coded_blocks_come_back_from_drives_after_faults():
    given = {"scenario": disks, "lossy": False, "slice_sizes": (2048,), "compressible": 0.5}
    counts = sum((simulate(seed, ranks=2, **given).counts for seed in range(3)), Counter())
    assert counts["faults"] and counts["coded slices"] and counts["bytes read from drives"]
    assert counts["reads of blocks that were safe on disk"]


@pytest.mark.parametrize("first", [1, 0])
def test_blocks_of_plain_and_coded_slices_fill_a_node_whichever_come_first(first):
    setup = Setup(ranks=2, capacity_blocks=10, slice_sizes=(16, 8192), compressible=1)
    with running(Clock(0), setup) as world:
        world.wait_healthy()
        [replica] = world.replicas
        offload = world.history.new(replica, Kind.OFFLOAD, 1, world.fresh_keys(10))
        replica.ranks[first].submit(offload)
        world.clock.run(world.clock.now + 0.1)
        replica.ranks[1 - first].submit(offload)
        assert world.finish(offload).ok
