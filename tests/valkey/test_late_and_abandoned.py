"""Work that arrives late, or that nobody waits for any more, changes nothing on a server."""

import math
import re
import time

import pytest
from cluster import eventually
from proxy import DOWN, UP, Proxy

from kvpact.backends.valkey.keys import key_in_slot, write_key
from tests.valkey.steps import call, complete, found, step, write

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
SLICE_BYTES = 256 << 10


def offload(replica, label):
    replica.fill(0, label)
    return replica.run("offload", [b"a"], [0]).ok == (True,)


def sent_bytes(server):
    return int(re.search(rb"total_net_output_bytes:(\d+)", server.ask("INFO", "stats"))[1])


def linked(server):
    """The ids of the connections whose last command was a call of the library."""
    clients = server.ask("CLIENT", "LIST")
    return set(re.findall(rb"(?m)^id=(\d+) .* cmd=fcall", clients))


class StallsInASlice(Proxy):
    """Stalls all links in the middle of the first slice. It takes in the rest of that, which
    might otherwise never leave the sender, and passes it on at `release`."""

    has_stalled = False

    def _send(self, source, sink, data):
        if not self.has_stalled and self.sent_up.get(source, 0) > 100 << 10:
            self.has_stalled = True
            for connection in list(self.sent_up):
                self.stall(connection)
            while more := source.recv(64 << 10):
                data += more
            with self._changed:
                self._changed.wait_for(lambda: not self._stalled)
        super()._send(source, sink, data)


def test_slices_that_arrive_on_a_replaced_link_make_no_write(cluster, start):
    (server,) = start()
    proxy = cluster.enter_context(StallsInASlice(server.address))
    replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=SLICE_BYTES)
    replica.fill(0, "late")
    assert replica.run("offload", [b"a"], [0]).ok == (False,) and proxy.has_stalled
    write(replica, "other", [b"b"])
    # The server forgets the abort, as it does after 65,536 others.
    for first in range(0, 1 << 16, 1 << 10):
        keys = [key_in_slot(0, b"%d" % n) for n in range(first, first + (1 << 10))]
        call(server, "abort", b" ".join(keys), "".join(f"{first + n:016x}" for n in range(1 << 10)))
    hsets = server.calls("hset")
    proxy.release()
    eventually(lambda: server.calls("hset") > hsets)
    time.sleep(0.1)
    assert sum(server.ask("HEXISTS", key, "stamp") for key in server.ask("KEYS", "*")) == 1
    write(replica, "newest", [b"a"])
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
    server.connect()
    complete(server, key := key_in_slot(0, b"block"), 1)
    for name in ("put", "hold"):
        step(server, name, key, 1, "g", 1)
        assert server.ask("TTL", write_key(key, 1)) > 365 * 86400
    step(server, "publish", key, 1)
    assert server.ask("KEYS", "*") == [key]


def test_reloads_that_have_ended_are_not_fetched(cluster, start):
    (server,) = start()
    proxy = cluster.enter_context(Proxy(server.address))
    replica = cluster.replica(ranks=1, store=f"valkey://{proxy.address}", slice_bytes=SLICE_BYTES)
    assert offload(replica, "first")
    proxy.hold(DOWN)
    before = sent_bytes(server)
    for _ in range(20):
        assert replica.run("reload", [b"a"], [1], deadline_s=0.01).ok == (False,)
    proxy.release()
    eventually(lambda: replica.run("lookup", [b"a"]).ok == (True,))
    assert sent_bytes(server) - before < 3 * SLICE_BYTES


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
    (ended,) = replica.submit("offload", [b"c"], [1], **({} if cancelled else {"deadline_s": 0.3}))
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
    assert found(replica, [b"c"]) == {None}
