"""Open bugs of the store node. The README describes each."""

import subprocess
from contextlib import suppress

import pytest
from raw import RawClient, block_id


@pytest.mark.xfail(reason="K24", strict=True, raises=AssertionError)
def test_a_node_outlives_a_full_disk_that_needs_new_space_for_each_write(
    cluster, tmp_path, own_network
):
    """A hole in its ledger stands for a page that a snapshot shares."""
    node = cluster.add_node("1MiB", "--data-dir", tmp_path)
    mounted = f'mount -t tmpfs -o size=8m tmpfs {tmp_path} && exec "$@"'
    node.command[:0] = ["unshare", "-rm", "sh", "-c", mounted, "sh"]
    node.start()
    fill = "fallocate -p -l 1M kvpact.ledger && cat /dev/zero >filler"
    subprocess.run(fill, shell=True, cwd=f"/proc/{node.process.pid}/root{tmp_path}")
    with suppress(ConnectionError), RawClient(node.address) as client:
        client.put(block_id("a"), b"new")
    with suppress(subprocess.TimeoutExpired):
        node.process.wait(1)
    is_alive = node.process.poll() is None
    node.kill()
    assert is_alive
