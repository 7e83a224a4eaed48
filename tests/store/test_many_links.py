"""No step of a node's loop takes longer because it has many links."""

import gc
import socket
import weakref
from collections import Counter
from unittest.mock import patch

from kvpact.net.connection import Connection
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.node.serve.clients import CHECKS_A_TICK
from kvpact.node.serve.session import Session
from kvpact.timing import SWEEP_S, TICK_S
from simulation.clock import Clock
from simulation.network import Network
from simulation.node import NodeHost


class IdleLink:
    closed, host, least_round_trip_s = False, "rank", 0.0


def new_node():
    return NodeHost(Network(Clock(0), None, 0, False), "node", 1 << 20, durable=False)._node


def test_every_link_is_checked_but_few_in_one_turn():
    node, checks = new_node(), []
    for _ in range(10 * CHECKS_A_TICK):
        node._opened(IdleLink(), b"")
    with patch.object(Session, "check_progress", lambda *check: checks.append(check)):
        while node.loop.now < 2 * SWEEP_S:
            node.loop.now += 2 * TICK_S
            node.turn()
    assert {session for session, _ in checks} == set(node.context.clients)
    assert max(Counter(now for _, now in checks).values()) == CHECKS_A_TICK


def test_a_closed_link_leaves_nothing_for_the_collector():
    node, loop, (near, far) = new_node(), Loop(), socket.socketpair()
    link = Connection(loop, pump := Pump(loop, 1), near, None, 100)
    node._opened(link, b"")
    remains = [weakref.ref(link), weakref.ref(link.handler)]
    gc.disable()
    try:
        link.close("idle")
        del link
        assert [each() for each in remains] == [None, None]
    finally:
        gc.enable()
        for each in (far, pump, loop):
            each.close()
