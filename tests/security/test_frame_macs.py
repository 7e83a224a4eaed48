"""With a secret, whoever is on a link's path cannot add, change or repeat a message."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random

import pytest
from raw import PREFIX, RawClient, RawLink, encode_frame

from kvpact.net.proofs import FRAME_MAC_BYTES, Challenge, Hello, Proof
from kvpact.net.query import node_stats
from kvpact.protocol.messages import Answer, Ping
from kvpact.protocol.queries import AskStats, NodeStats

SECRET = "secret"


@contextmanager
def relayed_call(cluster):
    """A call for a node's statistics, and its two links once the handshake has been passed on."""
    with socket.create_server(("127.0.0.1", 0)) as proxy, ThreadPoolExecutor() as threads:
        alias = f"127.0.0.1:{proxy.getsockname()[1]}"
        node = cluster.node(env={"KVPACT_SECRET": SECRET, "KVPACT_ALIASES": alias})
        call = threads.submit(node_stats, alias, SECRET, 10)
        with RawLink(proxy.accept()[0]) as to_caller, RawLink(node.address) as to_node:
            to_node.send(to_caller.receive(Hello))
            to_caller.send(to_node.receive(Challenge))
            to_node.send(to_caller.receive(Proof))
            to_caller.send(to_node.receive(Proof))
            yield call, to_caller, to_node


def next_frame(link):
    prefix = link.read(PREFIX.size)
    return prefix + link.read(PREFIX.unpack(prefix)[0] + FRAME_MAC_BYTES)


def with_one_bit_changed(frame, rng):
    changed = bytearray(frame)
    changed[rng.randrange(PREFIX.size, len(frame))] ^= 1 << rng.randrange(8)
    return changed


def test_a_proxy_without_the_secret_cannot_add_a_request_to_a_link(cluster):
    with relayed_call(cluster) as (_, _, to_node):
        to_node.sock.sendall(encode_frame(AskStats(0)) + bytes(FRAME_MAC_BYTES))
        with pytest.raises(ConnectionError):
            to_node.receive(NodeStats)


@pytest.mark.parametrize("answer", ["as it is", "changed", "the request"])
def test_a_caller_takes_only_the_listeners_own_answer(cluster, answer):
    with relayed_call(cluster) as (call, to_caller, to_node):
        to_node.sock.sendall(request := next_frame(to_caller))
        frame = next_frame(to_node)
        frames = {"changed": with_one_bit_changed(frame, Random(1)), "the request": request}
        to_caller.sock.sendall(frames.get(answer, frame))
        if answer == "as it is":
            assert call.result().capacity_bytes
        else:
            assert "wrong MAC" in str(call.exception())


@pytest.mark.parametrize("fault", ["changed", "repeated", "one is dropped", "from another link"])
def test_a_node_obeys_only_the_frames_that_were_sent_and_in_their_order(cluster, fault):
    address, rng = cluster.node(env={"KVPACT_SECRET": SECRET}).address, Random(fault)
    for _ in range(20):
        with RawClient(address, SECRET.encode()) as one, RawClient(address, SECRET.encode()) as two:
            two.ask(Ping(1))
            first, second, third = (encode_frame(Ping(i), (), one.sent_hash) for i in (1, 2, 3))
            one.sock.sendall(first)
            one.receive(Answer)
            link, frame = {
                "changed": (one, with_one_bit_changed(second, rng)),
                "repeated": (one, first),
                "one is dropped": (one, third),
                "from another link": (two, second),
            }[fault]
            link.sock.sendall(frame)
            with pytest.raises(ConnectionError):
                link.receive(Answer)
