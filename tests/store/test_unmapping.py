"""A node on a disk keeps few of its pages mapped, since each one delays its exit."""

import tempfile
from pathlib import Path

import psutil
import pytest
from cluster import eventually
from durable import durable_node

from kvpact.node.memory.unmapping import MOST_MAPPED_BYTES

SLOTS, SLICE_BYTES = 32, 2 << 20


@pytest.mark.slow
def test_a_full_node_has_little_left_to_unmap_and_all_of_its_blocks(cluster):
    folder = cluster.enter_context(tempfile.TemporaryDirectory(dir=Path(__file__).parent))
    node = durable_node(cluster, folder, 4 * MOST_MAPPED_BYTES)
    replica, slots = cluster.replica(1, SLOTS, SLICE_BYTES), range(SLOTS)
    process = psutil.Process(node.process.pid)
    before_bytes = process.memory_info().shared
    batches = [[b"%d %d" % (batch, slot) for slot in slots] for batch in range(14)]
    for keys in batches:
        replica.fill(0, keys[0])
        eventually(lambda keys=keys: all(replica.run("offload", keys, slots).ok))
    eventually(lambda: process.memory_info().shared < before_bytes + 1.2 * MOST_MAPPED_BYTES, 5)
    for keys in batches:
        eventually(lambda keys=keys: all(replica.run("reload", keys, slots).ok))
        assert replica.holds(0, keys[0])
