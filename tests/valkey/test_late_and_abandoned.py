"""Work that arrives late, or that nobody waits for any more, changes nothing on a server."""

import time

import pytest
from cluster import eventually
from proxy import DOWN, UP, Proxy

from kvpact.backends.valkey.keys import key_in_slot, write_key
from kvpact.backends.valkey.library import FUNCTION, LIBRARY

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
SLICE_BYTES = 256 << 10


def offload(replica, label):
    replica.fill(0, label)
    return replica.run("offload", [b"a"], [0]).ok == (True,)


def test_slices_that_arrive_on_a_replaced_link_make_no_write(cluster, start):
    (server,) = start()
    proxy = cluster.enter_context(Proxy(server.address))
    replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=4096)
    assert offload(replica, "first")
    for connection in list(proxy.sent_up):
        proxy.stall(connection)
    assert not offload(replica, "late")
    # The server forgets the abort, as it does after 16,384 others.
    for first in range(0, 1 << 15, 1 << 10):
        keys = [key_in_slot(0, b"%d" % n) for n in range(first, first + (1 << 10))]
        eventually(lambda: offload(replica, "newest"))
        server.ask("FCALL", FUNCTION, 0, "abort", b" ".join(keys), "1" * 16 * len(keys))
    hsets = server.calls("hset")
    proxy.release()
    eventually(lambda: server.calls("hset") > hsets)
    time.sleep(0.1)
    assert replica.run("reload", [b"a"], [1]).ok == (True,)
    assert replica.holds(1, "newest")
    assert all(server.ask("TTL", key) > 0 for key in server.ask("KEYS", "*"))


def test_a_sender_that_dies_between_its_slices_leaves_no_key_for_ever(cluster, start):
    (server,) = start()
    proxy = cluster.enter_context(Proxy(server.address))
    replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=SLICE_BYTES)
    assert offload(replica, "first")
    proxy.hold(UP, after_bytes=3 * SLICE_BYTES)
    replica.submit("offload", [b"%d" % n for n in range(8)], range(8))
    eventually(lambda: server.ask("DBSIZE") >= 3)
    assert all(server.ask("TTL", key) > 0 for key in server.ask("KEYS", "*"))


def test_a_complete_write_waits_for_its_verdict_as_long_as_a_block_lives(start):
    (server,) = start()
    server.ask("FUNCTION", "LOAD", LIBRARY)
    key = key_in_slot(0, b"block")

    def call(step, stamp):
        server.ask("FCALL", FUNCTION, 0, step, key, f"{stamp:016x}", 1, "g")

    for stamp in (1 << 32, 2 << 32):
        server.ask("HSET", write_key(key, stamp), "slice", "bytes")
        for step in ("put", "put", "hold"):
            call(step, stamp)
            assert server.ask("TTL", write_key(key, stamp)) > 365 * 86400
    call("publish", 2 << 32)
    assert server.ask("KEYS", "*") == [key]


def test_reloads_that_have_ended_are_not_fetched(cluster, start):
    (server,) = start()
    proxy = cluster.enter_context(Proxy(server.address))
    replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=SLICE_BYTES)
    assert offload(replica, "first")
    proxy.hold(DOWN)
    for _ in range(20):
        assert replica.run("reload", [b"a"], [1], deadline_s=0.01).ok == (False,)
    proxy.release()
    eventually(lambda: replica.run("lookup", [b"a"]).ok == (True,))
    assert server.calls("hmget") <= 2
