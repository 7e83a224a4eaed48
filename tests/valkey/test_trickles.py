"""A server whose link passes a few bytes holds no operation up."""

import time

import pytest
from cluster import agreed
from proxy import Proxy

from kvpact import Reason
from kvpact.timing import VERDICT_S

pytestmark = pytest.mark.valkey


@pytest.mark.parametrize("kind", ["offload", "reload"])
def test_a_server_that_trickles_fails_its_blocks_in_time(cluster, start, kind):
    with Proxy(start()[0].address) as proxy:
        replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=1 << 20)
        assert replica.run("offload", [b"key"], [0]).ok[0]
        proxy.piece_bytes, proxy.bytes_per_s = 1000, 40_000
        key, began_s = b"key" if kind == "reload" else b"new", time.monotonic()
        assert agreed(replica.submit(kind, [key], [0]), 4).reasons == (Reason.NODE_UNHEALTHY,)
        assert time.monotonic() - began_s < VERDICT_S


def test_slow_connections_that_share_a_faster_link_are_waited_for(cluster, start):
    """Only a reload, since the proxy's buffers would hide an offload's progress."""
    with Proxy(start()[0].address) as proxy:
        replica = cluster.replica(ranks=6, store=f"valkey://{proxy.address}", slice_bytes=200_000)
        assert replica.run("offload", [b"key"], [0]).ok[0]
        proxy.piece_bytes, proxy.bytes_per_s = 2000, 60_000
        assert replica.run("reload", [b"key"], [0]).ok[0]
