"""A link that passes a few bytes does no more harm than one that passes none."""

import io
import itertools
import os
import time

import pytest
from cluster import agreed
from proxy import Proxy
from raw import GENERATION, RawClient, block_id, encode_frame
from writes import new_keys

from kvpact import Reason
from kvpact.executor.transfer.transfers import WINS_BEFORE_OFFERS
from kvpact.protocol import codes
from kvpact.protocol.messages import Claim, Offload, Part, Put
from kvpact.timing import RECOVERY_S, VERDICT_S

KEYS, SLOTS, SLICE_BYTES = [b"%d" % n for n in range(8)], range(8), 1 << 20


@pytest.fixture
def proxy(cluster):
    with Proxy(cluster.node().address) as proxy:
        yield proxy


@pytest.mark.parametrize("kind", ["offload", "reload"])
def test_a_node_that_trickles_fails_its_blocks_in_time_and_is_then_sick(cluster, proxy, kind):
    replica = cluster.replica(ranks=1, slice_bytes=SLICE_BYTES, store=proxy.address)
    assert all(replica.run("offload", KEYS, SLOTS).ok)
    proxy.piece_bytes, proxy.bytes_per_s = 1000, 40_000
    keys = KEYS if kind == "reload" else new_keys(len(KEYS))  # which never get through
    began_s = time.monotonic()
    assert set(agreed(replica.submit(kind, keys, SLOTS), 4).reasons) == {Reason.NODE_UNHEALTHY}
    assert time.monotonic() - began_s < VERDICT_S
    while not 0 < replica.ranks[0].stats().nodes[proxy.address] < 1:  # it is let in by degrees
        assert time.monotonic() - began_s < RECOVERY_S
        replica.run(kind, keys, SLOTS)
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


@pytest.mark.parametrize("kind", ["offload", "reload"])
@pytest.mark.parametrize(("ranks", "nodes"), [(6, 1), (1, 6)])
def test_slow_connections_that_share_a_faster_link_are_waited_for(cluster, ranks, nodes, kind):
    _share_a_link(cluster, ranks, nodes, kind)


def test_so_are_those_of_an_offload_that_expects_to_win_its_claims(cluster):
    _share_a_link(cluster, ranks=1, nodes=3, kind="offload", claims_won=WINS_BEFORE_OFFERS)


def _share_a_link(cluster, ranks, nodes, kind, claims_won=0):
    addresses = [cluster.node().address for _ in range(nodes)]
    proxies = [cluster.enter_context(Proxy(address)) for address in addresses]
    store = ",".join(proxy.address for proxy in proxies)
    replica = cluster.replica(ranks, slots=64, slice_bytes=200_000, store=store)
    keys = {}  # one on each node
    for key in (b"%d" % n for n in itertools.count()):
        before = [sum(proxy.sent_up.values()) for proxy in proxies]
        assert not any(replica.run("lookup", [key] * 500).ok)  # far more bytes than any heartbeat
        sent = [sum(proxies[n].sent_up.values()) - before[n] for n in range(nodes)]
        assert max(sent) > 8000
        keys[sent.index(max(sent))] = key
        if len(keys) == nodes:
            break
    while not all(node.stats().slices_in for node in cluster.nodes):  # so that each link is in use
        assert replica.run("offload", new_keys(1), [0]).ok[0]
    for _ in range(claims_won):
        assert replica.run("offload", new_keys(1), [0]).ok[0]
    if kind == "reload":
        assert all(replica.run("offload", list(keys.values()), range(nodes)).ok)
    for proxy in proxies:
        proxy.piece_bytes, proxy.bytes_per_s = 2000, 60_000
    assert all(replica.run(kind, list(keys.values()), range(nodes)).ok)


@pytest.mark.slow
def test_ranks_that_each_trickle_are_overtaken_though_they_go_on(cluster, proxy):
    shape = {"ranks": 4, "slice_bytes": SLICE_BYTES, "store": proxy.address}
    slow = cluster.replica(**shape)
    slow_links = set(proxy.sent_up)
    healthy = cluster.replica(**shape)
    proxy.piece_bytes, proxy.bytes_per_s, proxy.slowed = 2000, 55_000, slow_links
    overtaken = slow.submit("offload", [b"key"], [0], if_absent=True)
    time.sleep(0.5)
    assert agreed(healthy.submit("offload", [b"key"], [0], if_absent=True), RECOVERY_S).ok[0]
    assert agreed(overtaken, 60).ok[0]  # later than a silent write expires


def test_a_sender_that_never_gives_its_trickle_up_is_overtaken(cluster):
    """As when it is paused, and its kernel goes on sending."""
    address, block = cluster.node().address, block_id("a")
    slow, rival = (Offload(os.urandom(16), GENERATION, 1, 1, SLICE_BYTES) for _ in range(2))
    put = Put(2, slow, Part((0,), (0,), SLICE_BYTES), bytes(2), block)
    frame, began_s = io.BytesIO(encode_frame(put, [bytes(SLICE_BYTES)])), time.monotonic()
    with RawClient(address) as sender, RawClient(address) as other:
        assert sender.ask(Claim(1, slow, bytes(2), block, 60)).codes == bytes([codes.STAGED])
        sender.sock.sendall(frame.read(1000))
        while other.ask(Claim(1, rival, bytes(2), block, 60)).codes != bytes([codes.STAGED]):
            assert time.monotonic() - began_s < RECOVERY_S
            sender.sock.sendall(frame.read(1000))
