"""Work that arrives late, or that nobody waits for any more, changes nothing on a server."""

import math
import re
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


def linked(server):
    """The ids of the connections whose last command was a call of the library."""
    clients = server.ask("CLIENT", "LIST")
    return set(re.findall(rb"(?m)^id=(\d+) .* cmd=fcall", clients))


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


def test_a_deadline_in_the_middle_of_a_slice_frees_its_slot_and_closes_no_link(cluster, start):
    (server,) = start()
    proxy = cluster.enter_context(Proxy(server.address))
    replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=1 << 20)
    assert offload(replica, "first")
    links = linked(server)
    proxy.hold(DOWN, after_bytes=600 << 10)
    assert replica.run("reload", [b"a"], [1], deadline_s=0.2).reasons == ("deadline",)
    replica.fill(1, "reused")
    proxy.release()
    assert replica.run("lookup", [b"a"]).ok == (True,)
    assert replica.holds(1, "reused")
    assert linked(server) >= links


@pytest.mark.parametrize("cancelled", [False, True])
def test_an_offload_that_has_ended_gives_its_slots_back_while_its_bytes_move(
    cluster, start, cancelled
):
    (server,) = start()
    proxy = cluster.enter_context(Proxy(server.address))
    replica = cluster.replica(
        ranks=1, store=f"valkey://{proxy.address}", slots=2, slice_bytes=16 << 20
    )
    assert offload(replica, "first")
    replica.fill(1, "ended")
    proxy.bytes_per_s, sent = 8 << 20, sum(proxy.sent_up.values())
    (ended,) = replica.submit("offload", [b"a"], [1], **({} if cancelled else {"deadline_s": 0.3}))
    (other,) = replica.submit("offload", [b"b"], [0])
    if cancelled:
        eventually(lambda: sum(proxy.sent_up.values()) > sent + (1 << 20))
        ended.cancel()
    assert ended.result(10).ok == (False,)
    assert sum(proxy.sent_up.values()) < sent + (16 << 20)
    replica.fill(1, "reused")
    proxy.bytes_per_s = math.inf
    assert other.result(10).ok == (True,)
    assert replica.run("reload", [b"a"], [1]).ok == (True,)
    assert replica.holds(1, "first")
