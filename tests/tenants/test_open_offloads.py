"""A quota covers the writes of all a tenant's open offloads."""

from random import Random

import pytest
from indexes import complete, held, revoke, run_of, store

from kvpact.keys.identity import tenant_id
from kvpact.node.index.index import Index
from kvpact.protocol import codes
from kvpact.protocol.revocations import quota
from kvpact.protocol.terms import Terms
from kvpact.timing import ORPHANED_S

SIZE, SMALL = 4096, tenant_id("small")


@pytest.fixture
def index():
    revoke(index := Index(100 * SIZE), quota(SMALL, 1, 20 * SIZE))
    return index


@pytest.mark.parametrize("others_blocks", [60, 75])
def test_bursts_of_a_tenant_with_a_quota_evict_nobody_elses_blocks(index, others_blocks):
    rng = Random(0)
    others = [run_of(rng, 4) for _ in range(others_blocks // 4)]
    for number, blocks in enumerate(others):
        store(index, blocks, SIZE, terms=Terms(tenant=tenant_id(f"other {number % 5}")))
    for _ in range(5):
        burst = [
            complete(index, run_of(rng, 5), SIZE, terms=Terms(tenant=SMALL)) for _ in range(16)
        ]
        assert sum(outcome.count(codes.STORED) for _, outcome in burst) >= 20
        for tag, outcome in burst:
            index.settle(tag, outcome)
        assert all(all(held(index, blocks)) for blocks in others)


def test_a_dead_replicas_writes_do_not_hold_its_tenants_quota(index):
    rng, terms = Random(0), Terms(tenant=SMALL)
    complete(index, run_of(rng, 20), SIZE, terms=terms)
    assert set(complete(index, run_of(rng, 20), SIZE, terms=terms)[1]) == {codes.STORE_FULL}
    for now in (ORPHANED_S, 100):
        index.expire(now)
        assert set(complete(index, run_of(rng, 20), SIZE, now, terms=terms)[1]) == {codes.STORED}
