"""Identities that share a node: each does about as well as under LRU, whatever the others do."""

import random
from collections import Counter, OrderedDict

import pytest
from indexes import held, store

from kvpact.node.eviction.lru import Period
from kvpact.node.index.index import Index

KIB = 1 << 10
CAPACITY_BYTES = 4096 * KIB
REQUESTS = 3600  # of each identity


class Lru:
    def __init__(self):
        self.sizes, self.used_bytes = OrderedDict(), 0

    def serve(self, identity, size, chain):
        hits = [*(block in self.sizes for block in chain), False].index(False)
        for block in reversed(chain):
            self.used_bytes += size - self.sizes.pop(block, 0)
            self.sizes[block] = size
        while self.used_bytes > CAPACITY_BYTES:
            self.used_bytes -= self.sizes.popitem(last=False)[1]
        return hits


class Node:
    def __init__(self):
        self.index = Index(CAPACITY_BYTES)

    def serve(self, identity, size, chain):
        hits = [*held(self.index, chain), False].index(False)
        self.index.published.touch(chain[:hits], 0)
        if chain[hits:]:
            store(self.index, chain[hits:], size, identity=identity)
        return hits


def fresh(rng, count):
    return [rng.randbytes(16) for _ in range(count)]


def documents_and_scraps(rng):
    texts = [fresh(rng, 2) for _ in range(192)]
    return 16 * KIB, [rng.choice(texts) if at % 2 else fresh(rng, 1) for at in range(REQUESTS)]


def loop(rng):
    """It would gain from more room than LRU gives it."""
    texts = [fresh(rng, 2) for _ in range(150)]
    return 16 * KIB, [texts[at % len(texts)] for at in range(REQUESTS)]


def scan(rng):
    return 16 * KIB, [fresh(rng, 2) for _ in range(REQUESTS)]


def chats(rng, returning_share=1.0):
    """Two turns, 60 requests apart."""
    chains = []
    for at in range(REQUESTS):
        returns = at // 60 % 2 and rng.random() < returning_share
        chains.append((chains[at - 60] if returns else []) + fresh(rng, 4))
    return KIB // 2, chains


def rare_chats(rng):
    """Its blocks earn fewer hits for their room than those of any busy neighbour."""
    return chats(rng, returning_share=0.1)


def hits_of(cache, tenants):
    hits = Counter()
    for at in range(REQUESTS):
        for number, (size, chains) in enumerate(tenants):
            hits[number] += cache.serve(number.to_bytes(16), size, chains[at])
    return hits


@pytest.mark.parametrize("small", [chats, rare_chats])
@pytest.mark.parametrize("large", [documents_and_scraps, loop, scan])
def test_no_identity_does_much_worse_than_under_lru(large, small):
    rng = random.Random(0)
    tenants = [large(rng), small(rng)]
    ours, lru = hits_of(Node(), tenants), hits_of(Lru(), tenants)
    assert lru[1] > 100
    assert all(ours[number] >= 0.9 * lru[number] for number in lru), (ours, lru)


def test_an_identity_that_did_well_for_long_is_sheltered_soon_after_a_neighbour_comes():
    rng, node = random.Random(0), Node()
    size, alone = chats(rng)
    for chain in alone:
        node.serve((1).to_bytes(16), size, chain)
    tenants = [documents_and_scraps(rng), chats(rng)]
    assert hits_of(node, tenants)[1] >= 0.9 * hits_of(Lru(), tenants)[1]


def test_one_unlucky_miss_does_not_make_a_node_an_lru_for_good():
    """Few chats return soon enough for an LRU, so keeping up with one would never repay it."""
    rng, node, lru, identity = random.Random(0), Node(), Lru(), bytes(16)
    texts, size = [fresh(rng, 2) for _ in range(40)], 16 * KIB
    node.index.published.policy._lru.compare(identity, 4 * size, Period(size), False, 0)
    chains = [fresh(rng, 2) if at % 5 else texts[at // 5 % 40] for at in range(REQUESTS)]
    assert sum(lru.serve(identity, size, chain) for chain in chains) == 0
    assert sum(node.serve(identity, size, chain) for chain in chains) > 1000
