"""Open bugs of the links' security. The README describes each."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from raw import RawLink

from kvpact.wire.proofs import Challenge, Hello, Proof
from kvpact.wire.query import node_stats
from kvpact.wire.store_messages import AskStats, NodeStats


@pytest.mark.xfail(reason="K26", strict=True, raises=pytest.fail.Exception)
def test_a_proxy_without_the_secret_cannot_add_a_request_to_a_link(cluster):
    with socket.create_server(("127.0.0.1", 0)) as proxy, ThreadPoolExecutor() as threads:
        alias = f"127.0.0.1:{proxy.getsockname()[1]}"
        node = cluster.node(env={"KVPACT_SECRET": "secret", "KVPACT_ALIASES": alias})
        threads.submit(node_stats, alias, "secret")
        with RawLink(proxy.accept()[0]) as to_caller, RawLink(node.address) as to_node:
            to_node.send(to_caller.receive(Hello))
            to_caller.send(to_node.receive(Challenge))
            to_node.send(to_caller.receive(Proof))
            to_node.receive(Proof)
            to_node.send(AskStats(0))
            with pytest.raises(ConnectionError):
                to_node.receive(NodeStats)
