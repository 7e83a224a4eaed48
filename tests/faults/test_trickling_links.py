"""A link that passes a few bytes does no more harm than one that passes none."""

import time

import pytest
from cluster import agreed
from proxy import Proxy

from kvpact import Reason
from kvpact.timing import RECOVERY_S, VERDICT_S

KEYS, SLOTS, SLICE_BYTES = [b"%d" % n for n in range(8)], range(8), 1 << 20


@pytest.fixture
def proxy(cluster):
    with Proxy(cluster.node("64MiB", "--fixed-address").address) as proxy:
        yield proxy


@pytest.mark.parametrize("kind", ["offload", "reload"])
def test_a_node_that_trickles_fails_its_blocks_in_time_and_is_then_sick(cluster, proxy, kind):
    replica = cluster.replica(ranks=1, slice_bytes=SLICE_BYTES, store=proxy.address)
    assert all(replica.run("offload", KEYS, SLOTS).ok)
    proxy.piece_bytes, proxy.bytes_per_s = 1000, 40_000
    began_s = time.monotonic()
    assert set(agreed(replica.submit(kind, KEYS, SLOTS), 4).reasons) == {Reason.NODE_UNHEALTHY}
    assert time.monotonic() - began_s < VERDICT_S
    while not 0 < replica.ranks[0].stats().nodes[proxy.address] < 1:  # it is let in by degrees
        assert time.monotonic() - began_s < RECOVERY_S
        replica.run(kind, KEYS, SLOTS)
        time.sleep(0.02)


def test_a_replica_whose_link_trickles_keeps_no_other_from_storing_its_blocks(cluster, proxy):
    slow = cluster.replica(ranks=1, slice_bytes=SLICE_BYTES, store=proxy.address)
    slow_links = set(proxy.sent_up)
    healthy = cluster.replica(ranks=1, slice_bytes=SLICE_BYTES, store=proxy.address)
    keys = slow.run("match", KEYS).keys
    proxy.piece_bytes, proxy.bytes_per_s, proxy.slowed = 1000, 40_000, slow_links
    slow.submit("offload", keys, SLOTS)
    time.sleep(0.2)
    assert all(agreed(healthy.submit("offload", keys, SLOTS), RECOVERY_S).ok)
