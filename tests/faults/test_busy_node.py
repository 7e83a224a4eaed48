"""A node with seconds of requests to read is overloaded, and not sick."""

import socket
import time
from contextlib import suppress

import pytest
from raw import RawClient, encode_frame

from kvpact import Reason
from kvpact.protocol.messages import Lookup


@pytest.mark.slow
def test_a_node_that_is_far_behind_has_work_shed_and_is_not_blamed(cluster):
    node = cluster.node()
    replica = cluster.replica(ranks=1)
    assert replica.run("offload", [b"key"], [0]).ok[0]
    others = [cluster.enter_context(RawClient(node.address)) for _ in range(200)]
    requests = encode_frame(Lookup(1, bytes(16), False)) * 6000
    node.pause()
    for other in others:
        other.sock.settimeout(0)
        with suppress(BlockingIOError):
            other.sock.send(requests, socket.MSG_DONTWAIT)
    node.resume()
    until_s = time.monotonic() + 3
    while not (done := replica.run("reload", [b"key"], [1])).ok[0] or time.monotonic() < until_s:
        assert done.reasons[0] in (None, Reason.OVERLOADED)
    assert replica.ranks[0].stats().nodes[node.address] == 1
