"""When a node updates the load that it tells to walks."""

import random
from types import SimpleNamespace

import pytest

from kvpact.store.index import Index
from kvpact.store.node import STALE_LOAD_WALKS, SWEEP_S, Node

CAPACITY = 1 << 30


def node_after(walks, written_bytes, seconds):
    loop = SimpleNamespace(now=0.0, flush=lambda: None)
    network = SimpleNamespace(loop=loop, rng=random.Random(0), accept=lambda *_: None)
    node = Node(network, None, None, Index(CAPACITY), lambda: loop.now)
    node.index.stats.bytes_in, loop.now = written_bytes, seconds
    for _ in range(walks):
        node.load.report()
    node.turn()
    return node


def test_after_a_few_walks_the_load_waits_for_the_sweep_so_that_racing_walks_choose_alike():
    assert node_after(STALE_LOAD_WALKS - 1, 1000, SWEEP_S / 10).load.report() == 0
    assert node_after(STALE_LOAD_WALKS - 1, 1000, SWEEP_S).load.report() == 1000 / SWEEP_S


@pytest.mark.parametrize(("walks", "size"), [(STALE_LOAD_WALKS, 1000), (1, CAPACITY // 16)])
def test_a_flood_shows_at_once_and_is_counted_once(walks, size):
    node = node_after(walks, size, SWEEP_S / 10)
    assert node.load.report() == pytest.approx(10 * size / SWEEP_S, abs=1)
    node.loop.now = SWEEP_S
    node.turn()
    assert 0.9 * size < node.load.report() * SWEEP_S <= size
