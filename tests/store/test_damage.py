"""A slice that fails its checksum at a reader costs its block only if the node's copy is bad."""

import pytest
from cluster import eventually
from durable import durable_node, flip
from proxy import Proxy

from kvpact import Reason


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
