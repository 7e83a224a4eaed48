"""Quotas hold in memory and on drives, and the simulation notices if they do not."""

from collections import Counter
from functools import partial
from random import Random

import pytest
from indexes import held, run_of, store
from planted import assert_caught
from simulated.test_mixed import PLAIN

from kvpact.node.disk.shares import Shares
from kvpact.node.eviction.tenants import Tenants
from kvpact.node.index.index import Index
from kvpact.protocol.revocations import quota
from kvpact.protocol.terms import Terms
from simulation.bugs import _disable as disable
from simulation.scenarios import simulate

pytestmark = pytest.mark.slow

AT_QUOTA = PLAIN | {"quota": 4, "drives": 1, "flood": True}


def test_blocks_that_were_retained_before_a_quota_came_go_once_their_time_is_over():
    """K568."""
    index, tenant = Index(1 << 20), b"t" * 12
    store(index, blocks := run_of(Random(0), 10), 4096, terms=Terms(tenant, retain_s=64))
    index.revoke([quota(tenant, 1, 4 * 4096)])
    for index.clock_s, count in ((63, 10), (65, 4)):
        while index.tidy():
            pass
        assert sum(held(index, blocks)) == count


def test_quotas_hold():
    runs = [simulate(seed, **AT_QUOTA | {"retaining": 0.9}) for seed in range(3)]
    counts = sum((run.counts for run in runs), Counter())
    assert counts["quotas judged in memory"] and counts["quotas judged in drives"]


@pytest.mark.parametrize("part", [(Tenants, "excess"), (Shares, "_is_over_quota")])
def test_a_tier_that_ignores_a_quota_is_caught(part):
    assert_caught(partial(disable, *part), "quota", partial(simulate, **AT_QUOTA), 20)
