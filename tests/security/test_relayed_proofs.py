"""Whoever is dialled cannot pass the caller's proof on, and an operator's own proxy still works."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import NAMESPACE, agreed
from proxy import Proxy
from raw import RawLink

from kvpact import Executor, HostPool
from kvpact.net.address import split_address
from kvpact.net.links import Refusal
from kvpact.net.proofs import Challenge, Hello, Proof, prove
from kvpact.net.query import node_stats
from kvpact.protocol.messages import PURPOSE
from kvpact.protocol.version import PROTOCOL_VERSION

SECRET = "correct-horse-battery"


def pass_on(listener, node, **changes):
    """What a node says to a mock that relays its caller's handshake, with a changed hello."""
    with RawLink(listener.accept()[0]) as caller, RawLink(node.address) as callee:
        hello = caller.receive(Hello)
        for field, value in changes.items():
            setattr(hello, field, value)
        callee.send(hello)
        caller.send(callee.receive(Challenge))
        callee.send(caller.receive(Proof))
        return callee.receive(Proof | Refusal)


def test_a_proof_for_one_node_does_not_open_another(cluster):
    node = cluster.node(env={"KVPACT_SECRET": SECRET})
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        mock = f"127.0.0.1:{listener.getsockname()[1]}"
        for changes, reason in [
            ({}, "wrong address"),
            ({"reached": node.address}, "wrong secret"),
            ({"dialled": node.address}, "wrong secret"),
        ]:
            threads.submit(node_stats, mock, SECRET, 10)
            assert pass_on(listener, node, **changes).reason.startswith(reason)


def test_a_proof_for_a_rank_does_not_open_a_node(cluster):
    down, up = cluster.address(), cluster.address()
    node = cluster.node(env={"KVPACT_SECRET": SECRET, "KVPACT_ALIASES": down})
    options = {"namespace": NAMESPACE, "generation": "g", "secret": SECRET, "store": node.address}
    with (
        Executor(HostPool(1, 1), ranks=[down, up], rank=1, **options),
        socket.create_server(split_address(down)) as listener,
    ):
        assert pass_on(listener, node, purpose=PURPOSE).reason.startswith("wrong secret")


@pytest.mark.parametrize(
    ("dialled", "reached", "admitted"),
    [
        ("any.name:{port}", "127.0.0.1:{port}", True),
        ("any.name:80", "203.0.113.1:80", True),
        ("any.name:81", "203.0.113.1:81", False),
        ("our.name:{port}", "203.0.113.2:{port}", True),
        ("our.name:{port}", "127.0.0.2:{port}", False),  # somebody else on the node's machine
    ],
)
def test_a_node_knows_which_addresses_are_its_own(cluster, dialled, reached, admitted):
    """The addresses are only named in the hello. Every connection is to the node itself."""
    node = cluster.node(env={"KVPACT_SECRET": SECRET})
    port = split_address(node.address)[1]
    node.kill()
    node.env["KVPACT_ALIASES"] = f"203.0.113.1:80, OUR.name:{port}"
    node.start()
    addresses = dialled.format(port=port), reached.format(port=port)
    hello = Hello(PROTOCOL_VERSION, PURPOSE, bytes(16), *addresses)
    with RawLink(node.address) as link:
        link.send(hello)
        link.send(prove([SECRET.encode()], "caller", hello, link.receive(Challenge), b""))
        assert isinstance(link.receive(Proof | Refusal), Proof) == admitted


def test_the_refusal_says_how_to_let_a_proxy_through(cluster):
    node = cluster.node(env={"KVPACT_SECRET": SECRET})
    with Proxy(node.address) as proxy:
        with pytest.raises(ConnectionError, match=f"KVPACT_ALIASES={proxy.address}$"):
            node_stats(proxy.address, SECRET)
        node.kill()
        node.env["KVPACT_ALIASES"] = proxy.address
        node.start()
        assert node_stats(proxy.address, SECRET).capacity_bytes


def test_advertised_addresses_work_behind_proxies(cluster):
    inner = [cluster.address() for _ in range(3)]
    node, *ranks = (cluster.enter_context(Proxy(address)).address for address in inner)
    store = node.replace("127.0.0.1", "localhost")
    flags = ["--listen", inner[0], "--advertise", store]
    cluster.node("1MiB", *flags, env={"KVPACT_SECRET": SECRET})
    options = {"namespace": NAMESPACE, "generation": "g", "secret": SECRET, "store": store}
    executors = [
        cluster.enter_context(Executor(HostPool(1, 1), ranks=ranks, rank=n, listen=at, **options))
        for n, at in enumerate(inner[1:])
    ]
    for executor in executors:
        executor.wait_ready(30)
    assert agreed([each.offload(1, [b"a"], [0], if_absent=True) for each in executors]).ok == (
        True,
    )
