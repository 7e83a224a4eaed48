"""A node gets one request for all of an executor's ranks."""

import time

import pytest
from cluster import agreed
from proxy import Proxy
from spreads import SHARDS, check_that_all_spreads_share_blocks

from kvpact import Reason
from kvpact.timing import VERDICT_S


@pytest.mark.parametrize("shards", SHARDS)
@pytest.mark.parametrize("slice_bytes", [1000, 40_001, 1_500_001])
def test_replicas_share_blocks_however_their_ranks_are_spread(cluster, slice_bytes, shards):
    node = cluster.node()
    check_that_all_spreads_share_blocks(cluster, node.address, slice_bytes, SHARDS[shards])
    assert node.stats().bytes_in == 4 * len(set(SHARDS[shards])) * slice_bytes


def test_a_small_reload_is_one_request_on_one_link(cluster):
    node, replica = cluster.node(), cluster.replica(8, machines=1)
    assert all(replica.run("offload", [b"a", b"b"], [0, 1]).ok)
    before = node.stats()
    for _ in range(20):
        assert all(replica.run("reload", [b"a", b"b"], [2, 3]).ok)
    after = node.stats()
    assert after.slices_out - before.slices_out == 20 * 2 * 8
    assert after.requests - before.requests < 3 * 20  # with a receipt for each, at most
    assert after.connections <= 3  # with those that ask for these figures


def test_one_ranks_damaged_slice_is_a_miss_for_all(cluster):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(4, slice_bytes=1000, machines=1, store=proxy.address)
    for slot in range(3):
        replica.fill(slot, slot)
    assert all(replica.run("offload", keys := [b"a", b"b", b"c"], range(3)).ok)
    proxy.damaged = bytes(replica.pools[2][1][100:116])
    assert replica.run("reload", keys, range(3)).reasons == (None, Reason.CHECKSUM, None)
    proxy.damaged = b""
    assert all(replica.run("reload", keys, range(3)).ok), "the node's own copy was sound"
    assert all(replica.holds(slot, slot) for slot in range(3))


@pytest.mark.cores(2)
@pytest.mark.parametrize("kind", ["reload", "offload"])
def test_a_stripe_that_stalls_holds_up_no_question_and_no_completion(cluster, kind):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(4, 4, 2 << 20, machines=1, store=proxy.address)
    replica.fill(0, "stored")
    assert all(replica.run("offload", [b"a"], [0]).ok)
    proxy.stall(max(proxy.sent_up, key=proxy.sent_up.get))
    began_s = time.monotonic()
    stalled = replica.submit(kind, [b"a" if kind == "reload" else b"b"], [1])
    assert replica.run("lookup", [b"a"]).ok == (True,)
    assert agreed(stalled).reasons == (Reason.NODE_UNHEALTHY,)
    assert time.monotonic() - began_s < VERDICT_S
    replica.fill(1, "the scheduler's again")
    proxy.release()
    time.sleep(0.3)
    assert replica.holds(1, "the scheduler's again")
