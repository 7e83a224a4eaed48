"""A block that is agreed `stored` is readable, however its links and its offload fared."""

import time

import pytest
from cluster import agreed, eventually, together_and_apart
from proxy import UP, Proxy

from kvpact import Verdict
from kvpact.timing import EXPIRY_S

KEYS = [b"key %d" % n for n in range(32)]
SLOTS = range(len(KEYS))


@pytest.fixture
def open_offload(cluster):
    """One node has all its slices, and waits for the verdict, since the other is paused. An offload
    claims its blocks node by node, in the order of their addresses, so the paused one is last."""
    nodes = {cluster.enter_context(Proxy(n.address)): n for n in (cluster.node(), cluster.node())}
    (proxy, healthy), (last, slow) = sorted(nodes.items(), key=lambda pair: pair[0].address)
    replica = cluster.replica(ranks=1, slots=len(KEYS), store=f"{proxy.address},{last.address}")
    slow.pause()  # which holds the verdict back for a timeout
    offloads = replica.submit("offload", KEYS, SLOTS)
    eventually(lambda: 0 < (stats := healthy.stats()).staged_writes == stats.slices_in)
    return replica, offloads, proxy, slow


def test_stored_blocks_hit_although_their_link_broke_before_the_verdict(open_offload):
    replica, offloads, proxy, slow = open_offload
    time.sleep(0.15)
    proxy.swallowing = True
    proxy.cut()
    stored = list(agreed(offloads).ok)
    proxy.swallowing = False
    slow.resume()

    assert any(stored)
    eventually(lambda: list(replica.run("reload", KEYS, SLOTS).ok) == stored)


def test_a_verdict_that_was_lost_in_a_socket_is_sent_again(open_offload):
    replica, offloads, proxy, slow = open_offload
    proxy.hold(UP)
    stored = list(agreed(offloads).ok)
    eventually(lambda: proxy.held_bytes)
    proxy.cut()
    proxy.release()
    slow.resume()

    assert any(stored)
    eventually(lambda: list(replica.run("reload", KEYS, SLOTS).ok) == stored)


@pytest.mark.slow
def test_the_slices_of_an_open_offload_do_not_expire(cluster):
    """Rank 1 comes so late that rank 0's slices would have expired."""
    node = cluster.node()
    replica = cluster.replica(ranks=2, slots=len(KEYS), peer_timeout_s=60)
    op_id = next(replica.ids)
    early = replica.ranks[0].offload(op_id, KEYS, SLOTS, if_absent=True)
    time.sleep(EXPIRY_S + 2)
    assert all(agreed([early, replica.ranks[1].offload(op_id, KEYS, SLOTS, if_absent=True)]).ok)
    assert all(replica.run("reload", KEYS, SLOTS).ok) and not node.stats().expired


@pytest.mark.parametrize("size", [4096, 256 << 10])
@together_and_apart
def test_of_a_replicas_two_offloads_of_one_key_the_first_is_stored(cluster, size):
    replica = cluster.replica(ranks=2, slots=3, slice_bytes=size)
    replica.fill(0, "first")
    replica.fill(1, "second")
    for key in KEYS:
        both = [replica.submit("offload", [key], [n], if_absent=True) for n in (0, 1)]
        first, second = map(agreed, both)
        assert (first.verdicts, second.verdicts) == ((Verdict.STORED,), (Verdict.HIT,))
        assert first.exact_keys == second.exact_keys
        assert replica.run("reload", [key], [2]).ok == (True,) and replica.holds(2, "first")
