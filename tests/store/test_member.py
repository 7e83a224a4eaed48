"""What a node's map changes about whom it admits, and what it answers."""

from array import array
from random import Random
from types import SimpleNamespace

import pytest
from indexes import BLOCKS, store
from msgspec import msgpack

from kvpact.net.links import ProtocolError, Refusal
from kvpact.node.index.index import Index
from kvpact.node.serve.node import Node
from kvpact.protocol import codes
from kvpact.protocol.messages import (
    OF_ANOTHER_STORE,
    STARTING,
    Answer,
    AskLog,
    ExecutorGreeting,
    LogPage,
    Lookup,
    Serial,
)
from kvpact.protocol.revocations import store_id
from kvpact.protocol.version import LEVEL

OWN, ORIGIN = store_id("etcd/own"), 5


class Host:
    """A node with no network, in a map that gives the first two blocks to others."""

    map_version, obstacle, node_id = 7, "", b""

    def __init__(self):
        network = SimpleNamespace(loop=SimpleNamespace(now=0.0), rng=Random(0), machine=bytes)
        network.date = network.clock = network.raw_clock = lambda: 0.0
        network.accept = lambda _, __, admit, opened, ___: vars(self).update(
            admit=admit, opened=opened
        )
        self.node = Node(network, None, None, Index(1 << 20), lambda: 0.0, store_id=OWN)
        self.is_parting = False
        self.node.join(self)

    def elsewhere(self, blocks):
        return set(BLOCKS[:2]).intersection(blocks)

    def admits(self, origin):
        return origin == ORIGIN

    def ask(self, request, greeting=OWN):
        sent = []
        link = SimpleNamespace(
            queued_bytes=0,
            host="rank",
            least_round_trip_s=0.0,
            send=lambda message, _: sent.append(message),
        )
        self.opened(link, greeting)
        link.handler.on_frame(msgpack.encode(request), array("Q"), 0)
        return msgpack.decode(sent[0], type=Answer | LogPage)


def rank(store=OWN, origin=ORIGIN):
    return ExecutorGreeting(Serial(bytes(16), 1), store, origin, LEVEL).encode()


def test_only_a_miss_of_another_nodes_block_is_answered_as_moved():
    stamp, _ = store((host := Host()).node.index, BLOCKS[2:4])
    host.elsewhere = set(BLOCKS[:3]).intersection
    wanted = array("Q", [0, stamp, stamp + 1, stamp, 0]).tobytes()
    blocks = b"".join(BLOCKS[at] for at in (0, 2, 2, 3, 4))
    answer = host.ask(Lookup(1, blocks, False, wanted))
    assert list(answer.codes) == [codes.MOVED, codes.HIT, codes.MOVED, codes.ABSENT, codes.ABSENT]
    assert answer.map_version == 7


@pytest.mark.parametrize("greeting", [rank(store_id("a:1")), rank(origin=6), store_id("a:1")])
def test_callers_of_another_store_are_turned_away(greeting):
    host = Host()
    assert host.admit(greeting).reason == OF_ANOTHER_STORE
    assert not any(isinstance(host.admit(each), Refusal) for each in (rank(), OWN, b""))


def test_a_node_that_may_lack_revocations_serves_its_log_and_no_block():
    host, lookup = Host(), Lookup(1, BLOCKS[2], False)
    with pytest.raises(ProtocolError):
        host.ask(lookup, greeting=b"")
    host.obstacle = "it is merging its log"
    assert host.admit(rank()).reason == STARTING + host.obstacle
    assert not isinstance(host.admit(OWN), Refusal) and host.ask(AskLog(1, bytes(16))).total == 0
    with pytest.raises(ProtocolError):
        host.ask(lookup)
