"""A slice that fails its checksum at a reader costs its block only if the node's copy is bad."""

import time

import pytest
from cluster import eventually
from durable import durable_node, flip
from proxy import Proxy

from kvpact import Reason
from kvpact.node.index.damage import SHUNNED_S


@pytest.mark.parametrize("slice_bytes", [4096, 100_000])
def test_damage_on_the_way_to_a_reader_loses_no_block(cluster, slice_bytes):
    proxy = cluster.enter_context(Proxy(cluster.node("1MiB").address))
    replica = cluster.replica(2, 2, slice_bytes, store=proxy.address)
    replica.fill(0, "x")
    assert all(replica.run("offload", [b"a"], [0]).ok)
    proxy.damaged = bytes(replica.pools[1][0][:8])
    assert not any(replica.run("reload", [b"a"], [1]).ok)
    proxy.damaged = b""
    assert all(replica.run("reload", [b"a"], [1]).ok) and replica.holds(1, "x")


def test_a_block_that_is_damaged_on_the_node_can_be_stored_again(cluster, tmp_path):
    node = durable_node(cluster, tmp_path)
    replica = cluster.replica(2)
    assert all(replica.run("offload", [b"a"], [0]).ok)
    flip(tmp_path / "kvpact.blocks", 5000)
    assert not any(replica.run("reload", [b"a"], [1]).ok)
    eventually(lambda: not node.stats().blocks)
    assert replica.run("lookup", [b"a"]).reasons == (Reason.ABSENT,)


def with_two_copies(cluster, tmp_path):
    """Returns a replica, and the block's two nodes with their files, the owner first."""
    nodes = {durable_node(cluster, tmp_path / name): tmp_path / name for name in "ab"}
    replica = cluster.replica(2, machines=1)
    replica.fill(0, "x")
    eventually(lambda: all(replica.run("offload", [b"a"], [0], if_absent=True, copies=2).ok))
    order = sorted(nodes, key=lambda node: -node.stats().slices_in)
    return replica, {node: nodes[node] / "kvpact.blocks" for node in order}


def damage(replica, file):
    """Wherever the block lies, and an attempt that failed may have left it."""
    data, at = file.read_bytes(), 0
    while (at := data.find(own := bytes(replica.pools[1][0]), at)) >= 0:
        flip(file, at)
        at += len(own)


@pytest.mark.slow
def test_a_block_that_is_damaged_on_its_owner_is_read_from_its_second_and_restored(
    cluster, tmp_path
):
    """K551."""
    replica, files = with_two_copies(cluster, tmp_path)
    owner, second = files

    def is_read():
        replica.fill(1, "y")
        (reason,) = replica.run("reload", [b"a"], [1]).reasons
        assert reason not in (Reason.CHECKSUM, Reason.ABSENT)
        return reason is None and replica.holds(1, "x")

    damage(replica, files[owner])
    damaged_s = time.monotonic()
    eventually(lambda: is_read() and owner.stats().copied_in_bytes, 60)
    assert time.monotonic() - damaged_s > SHUNNED_S / 2
    second.kill()
    eventually(is_read, 60)


@pytest.mark.slow
def test_a_block_whose_copies_are_both_damaged_can_be_stored_again(cluster, tmp_path):
    replica, files = with_two_copies(cluster, tmp_path)
    for file in files.values():
        damage(replica, file)

    def is_gone():
        assert not any(replica.run("reload", [b"a"], [1]).ok)
        return not any(node.stats().blocks for node in files)

    eventually(is_gone, 60)
    eventually(lambda: all(replica.run("offload", [b"a"], [0], if_absent=True, copies=2).ok), 60)
    eventually(lambda: all(replica.run("reload", [b"a"], [1]).ok) and replica.holds(1, "x"))
