"""Shares follow memory alone. See the README."""

import pytest
from disk.nodes import Stored, disk_flags, quiet_folder
from membership.blocks import real


@real
@pytest.mark.xfail(reason="K918", strict=True, raises=pytest.fail.Exception)
def test_a_node_with_more_memory_takes_no_more_than_it_can_hold(cluster):
    root = quiet_folder(cluster)
    cluster.add_etcd([cluster.address()], root)
    nodes = [cluster.add_node("1MiB", *disk_flags(root / n, capacity="32MiB")) for n in "ab"]
    cluster.start()
    replica = cluster.replica(1, 8, 64 << 10)
    chains = [Stored(replica, 4, *nodes) for _ in range(96)]
    cluster.node("8MiB", *disk_flags(root / "c", capacity="8MiB"))
    cluster.etcd.admin().wait_even(3, 60)
    if lost := sum(4 - chain.hits(replica) for chain in chains):
        pytest.fail(f"the join has lost {lost} blocks")
