"""A connection that loses packets is silent for a while, although its node is well."""

import ctypes
import socket
import struct
import time
from contextlib import closing

import pytest
from cluster import agreed, together_and_apart
from open_bugs import open_bug, promised
from parallel.stalls import NOTED_S
from proxy import Proxy

from kvpact import Reason
from kvpact.net.address import TCP_RTO_MIN_US, listen, numeric_address, tune
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.messages import PURPOSE
from kvpact.timing import NODE_SILENCE_S, PEERS_WORD_S, VERDICT_S

SO_ATTACH_FILTER, RETURN = 26, 6


@pytest.fixture
def slow_reload(cluster, stalls):
    """Starts one of four ranks that takes about so long, and returns the proxy with it."""

    def start(seconds, stall=False):
        proxy = cluster.enter_context(Proxy(cluster.node().address))
        replica = cluster.replica(ranks=4, slice_bytes=100_000 * seconds, store=proxy.address)
        stalls.ok(replica.run, "offload", [b"key"], [0])
        carriers = sum(sent >= 100_000 for sent in proxy.sent_up.values())  # which share the link
        proxy.piece_bytes, proxy.bytes_per_s = 2000, 400_000 / carriers
        if stall:
            proxy.stall(max(proxy.sent_up, key=proxy.sent_up.get))
        return proxy, replica.submit("reload", [b"key"], [0])

    return start


@together_and_apart
def test_a_silent_connection_on_a_slow_link_is_waited_for_while_peers_hear_the_node(slow_reload):
    proxy, reload = slow_reload(3, stall=True)
    time.sleep(NODE_SILENCE_S + PEERS_WORD_S / 3)
    proxy.release()
    assert agreed(reload).ok[0]


@open_bug("K36: it looks like a cut")
@together_and_apart
def test_so_is_one_that_is_silent_for_two_seconds(slow_reload, stalls):
    proxy, reload = slow_reload(3, stall=True)
    with stalls.watch() as call:
        time.sleep(2.5 * NODE_SILENCE_S)
        proxy.release()
        done = agreed(reload)
    promised(done.reasons != (Reason.NODE_UNHEALTHY,))
    call.expect(done.ok[0], done)
    call.skip_if_stalled(NOTED_S)  # an executor leaves its own pauses out of a node's silence


@together_and_apart
def test_but_one_that_is_cut_ends_in_time(slow_reload):
    _, reload = slow_reload(20, stall=True)
    assert agreed(reload, VERDICT_S).reasons == (Reason.NODE_UNHEALTHY,)


def test_a_node_that_answers_on_other_connections_is_not_blamed_for_a_silent_one(cluster):
    proxy = cluster.enter_context(Proxy(cluster.node().address))
    replica = cluster.replica(ranks=2, slice_bytes=2 << 20, store=proxy.address)
    assert replica.run("offload", [b"key"], [0]).ok[0]
    stripes = [each for each, sent in proxy.sent_up.items() if sent >= 2 << 20]
    proxy.piece_bytes, proxy.bytes_per_s = 2000, 400_000
    proxy.stall(stripes[0])
    reload, shares = replica.submit("reload", [b"key"], [0]), set()
    for _ in range(round(VERDICT_S / 0.005)):
        shares.update(*[rank.stats().nodes.values() for rank in replica.ranks])
        time.sleep(0.005)
    assert not agreed(reload).ok[0]
    assert shares == {1}


@together_and_apart
def test_nor_if_no_rank_hears_the_node(slow_reload):
    proxy, reload = slow_reload(20)
    time.sleep(1)
    proxy.bytes_per_s = 500  # so the next piece comes after 4 s
    assert agreed(reload, VERDICT_S).reasons == (Reason.NODE_UNHEALTHY,)


def test_a_lost_request_is_sent_again_at_equal_gaps():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as near,
        listener.accept()[0] as far,
    ):
        tune(near)
        drop_all = ctypes.create_string_buffer(struct.pack("HBBI", RETURN, 0, 0, 0))
        program = struct.pack("HP", 1, ctypes.addressof(drop_all))
        far.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        near.send(b"request")
        time.sleep(NODE_SILENCE_S)
        _, _, tries, _, doublings = near.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 5)
        assert tries and not doublings


def test_both_ends_of_a_link_to_a_node_have_four_tries_before_it_counts_as_silent():
    with listen("127.0.0.1:0", b"") as listener, closing(Loop()) as loop:
        try:
            listener.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)
        except OSError:
            pytest.skip("needs Linux 6.15")
        network, ends = TcpNetwork(loop, pump := Pump(loop, 1), b""), {}
        network.accept(listener, PURPOSE, bytes, ends.__setitem__)
        address = numeric_address(listener.getsockname())
        network.dial(address, PURPOSE, b"", ends.__setitem__, pytest.fail)
        while len(ends) < 2:
            loop.flush()
            loop.run_once(0.1)
        for end in ends:
            first_gap_s = end.sock.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US) / 1e6
            assert (1 + 2 + 4 + 8) * first_gap_s < NODE_SILENCE_S
            end.sock.close()
        pump.close()
