"""A data directory on a file system that needs new space for each write, and has none."""

import subprocess

import pytest
from raw import RawClient, block_id


@pytest.mark.parametrize("size", [100, 1 << 20], ids=["copied", "received in place"])
@pytest.mark.parametrize("hole", ["-l 1M kvpact.ledger", "-l 4M kvpact.blocks"])
def test_a_node_outlives_a_full_disk_that_needs_new_space_for_each_write(
    cluster, tmp_path, own_network, hole, size
):
    """A hole stands for pages that a snapshot shares."""
    node = cluster.add_node("4MiB", "--data-dir", tmp_path)
    mounted = f'mount -t tmpfs -o size=12m tmpfs {tmp_path} && exec "$@"'
    node.command[:0] = ["unshare", "-rm", "sh", "-c", mounted, "sh"]
    node.start()
    fill = f"fallocate -p {hole} && cat /dev/zero >filler"
    subprocess.run(fill, shell=True, cwd=f"/proc/{node.process.pid}/root{tmp_path}")
    for name in "ab":
        with RawClient(node.address) as client:
            client.store(block_id(name), name.encode() * size)
            assert client.get(block_id(name), size) == name.encode() * size
