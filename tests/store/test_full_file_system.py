"""A data directory on a file system that needs new space for each write, and has none."""

import subprocess
from pathlib import Path

import pytest
from cluster import eventually
from raw import RawClient, block_id

from kvpact.cli.survey import Survey
from kvpact.protocol import codes
from kvpact.protocol.copies import Check, Known
from kvpact.protocol.keeping import Amendment
from kvpact.protocol.messages import Lookup, Settle

FULL = codes.whole(codes.STORE_FULL)


def node_on_a_small_disk(cluster, tmp_path):
    node = cluster.add_node("4MiB", "--data-dir", tmp_path)
    mounted = f'mount -t tmpfs -o size=12m tmpfs {tmp_path} && exec "$@"'
    node.command[:0] = ["unshare", "-rm", "sh", "-c", mounted, "sh"]
    node.start()
    return node, Path(f"/proc/{node.process.pid}/root{tmp_path}")


@pytest.mark.parametrize("size", [100, 1 << 20], ids=["copied", "received in place"])
@pytest.mark.parametrize("hole", ["-l 1M kvpact.ledger", "-o 4K -l 4M kvpact.blocks"])
def test_a_node_outlives_a_full_disk_that_needs_new_space_for_each_write(
    cluster, tmp_path, own_network, hole, size
):
    """K899: it confirms nothing more. A hole stands for pages that a snapshot shares."""
    node, folder = node_on_a_small_disk(cluster, tmp_path)
    with RawClient(node.address, greeting=bytes(16)) as client:
        # A hole in the ledger damages what it has.
        old = client.store(block_id("old"), b"o" * 2048) if "blocks" in hole else 0
        unsettled = client.put(block_id("unsettled"), b"u" * 2048) if old else b""
    fill = f"fallocate -p {hole} && cat /dev/zero >filler"
    subprocess.run(fill, shell=True, cwd=folder)
    with RawClient(node.address, greeting=bytes(16)) as client:
        for name in "ab":
            tag = client.put(block_id(name), name.encode() * size)
            assert client.last.codes == FULL
            client.settle(tag, codes.STORE_FULL)
            assert client.get(block_id(name), size) is None
        if old:
            write = block_id("old"), old.to_bytes(8, "little")
            assert client.get(block_id("old"), 2048) == b"o" * 2048
            retain = Lookup(1, write[0], False, write[1], Amendment(retain_s=60))
            assert client.ask(retain).codes == FULL
            assert client.ask(Check(1, b"", [Known(*write)])).codes[0] == codes.NODE_UNHEALTHY
            for _ in range(2):
                assert client.ask(Settle(unsettled, codes.whole(codes.STORED), 1)).codes == FULL


def node_whose_disk_is_full(cluster, tmp_path):
    node, folder = node_on_a_small_disk(cluster, tmp_path)
    with RawClient(node.address) as client:
        client.store(block_id("old"), b"o" * 2048)
    fill = "fallocate -p -o 4K -l 4M kvpact.blocks && cat /dev/zero >filler"
    subprocess.run(fill, shell=True, cwd=folder)
    with RawClient(node.address) as client:
        client.settle(client.put(block_id("a"), b"a" * (1 << 20)), codes.STORE_FULL)
    return node, folder


def test_status_names_a_node_that_takes_no_block(cluster, tmp_path, own_network):
    """K926."""
    node, _ = node_whose_disk_is_full(cluster, tmp_path)
    status = Survey(node.address, 60).look()
    (node,) = status.nodes
    assert not status.well and node.health == "degraded" and "make room" in node.cause


def test_a_node_takes_blocks_again_once_its_disk_has_room(cluster, tmp_path, own_network):
    """K926."""
    node, folder = node_whose_disk_is_full(cluster, tmp_path)
    (folder / "filler").unlink()

    eventually(lambda: Survey(node.address, 60).look().well, 60)
    with RawClient(node.address) as client:
        client.store(block_id("b"), b"b" * 100)
        assert client.get(block_id("b"), 100) == b"b" * 100
        assert client.get(block_id("old"), 2048) == b"o" * 2048
        assert client.get(block_id("a"), 1 << 20) is None
    assert node.process.poll() is None
