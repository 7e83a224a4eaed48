"""K492: a node that hands over half of its share does not let a tenant use that room twice."""

import random

import pytest
from indexes import run_of, store

from kvpact.node.copy.shelf import Shelf
from kvpact.node.index.index import Index
from kvpact.protocol.revocations import quota
from kvpact.protocol.terms import Terms

TENANT, SIZE, QUOTA_BLOCKS = b"t" * 12, 4096, 100


class Node:
    def __init__(self, share):
        self.index, self.rng, self.writes = Index(4 << 20), random.Random(0), []
        self.tenants = self.index.published.tenants
        self.index.revoke([quota(TENANT, 1, QUOTA_BLOCKS * SIZE)])
        self.tenants.follow_share(share, share, is_moving=False)

    @property
    def blocks(self):
        return self.tenants.account(TENANT).blocks

    def store(self, count):
        for block in (run_of(self.rng, 1) for _ in range(count)):
            self.writes += zip(
                block, store(self.index, block, SIZE, terms=Terms(TENANT)), strict=True
            )

    def give(self, count, taker):
        shelf, writes = Shelf(self.index, None, float, int), self.writes[-count:]
        shelf.drop(writes, shelf.terms(writes))
        taker.store(count)


def halved(blocks):
    (giver := Node(1.0)).store(blocks)
    giver.tenants.follow_share(0.5, 0.5, is_moving=True)
    return giver, Node(0.5)


@pytest.mark.parametrize("given", [1, 20, 50])
@pytest.mark.parametrize("held", [60, 100])
def test_the_two_nodes_together_keep_all_that_the_quota_allows_and_no_more(held, given):
    giver, taker = halved(held)
    giver.give(given := min(given, held // 2), taker)
    for turn in range(1, 80):
        giver.store(1), taker.store(1)
        giver.tenants.follow_share(0.5, 0.5, is_moving=True)
        assert giver.blocks + taker.blocks == min(held + 2 * turn, QUOTA_BLOCKS)


def test_a_further_step_of_a_long_drain_evicts_nothing():
    giver, _ = halved(100)
    giver.store(300)
    giver.tenants.follow_share(0.0, 0.0, is_moving=True)
    giver.index.published.evictor.trim(0.0)
    assert giver.blocks == QUOTA_BLOCKS / 2


def test_the_next_handover_begins_with_the_whole_part_again():
    giver, taker = halved(100)
    giver.give(50, taker)
    giver.tenants.follow_share(1.0, 1.0, is_moving=True)
    giver.store(50)
    giver.tenants.follow_share(0.0, 0.0, is_moving=True)
    giver.index.published.evictor.trim(0.0)
    assert giver.blocks == QUOTA_BLOCKS
    giver.store(1)
    assert giver.blocks > 0.95 * QUOTA_BLOCKS
