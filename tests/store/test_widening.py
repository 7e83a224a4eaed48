"""A node lets more be in flight while cores, and not its link, are the limit."""

from random import Random
from types import SimpleNamespace

from kvpact.node.index.index import Index
from kvpact.node.serve.node import Node


def test_windows_widen_only_while_threads_wait_and_most_when_many_of_them_copy():
    network = SimpleNamespace(loop=SimpleNamespace(now=0.0), rng=Random(0), accept=lambda *_: None)
    network.date = network.clock = network.raw_clock = lambda: 0.0
    network.machine = bytes
    node, widenings = Node(network, None, None, Index(1 << 20), lambda: 0.0), []
    for running, waiting in ((6, 0), (1, 1), (6, 1)):
        node.used_cores(running, waiting)
        widenings.append(node.context.inbound.path.widening)
    assert 1 == widenings[0] < widenings[1] < widenings[2]
