"""An offload that gives its request's age is as old as that request, for an erasure."""

import time

import pytest

from kvpact import Reason
from kvpact.cli import main

KEYS = [b"%d" % number for number in range(4)]


def offload(replica, tenant, since):
    return replica.run("offload", KEYS, range(4), tenant=tenant, age_s=time.monotonic() - since)


def check_erasure_covers_earlier_requests(replica, store, stalls):
    came_at = time.monotonic()
    assert not replica.run("match", KEYS, tenant="acme").leading_hits
    assert main(["erase", "acme", "--store", store, "--yes"]) == 0
    with stalls.watch() as call:
        late = offload(replica, "acme", came_at)
    assert not any(late.ok) and not any(replica.run("lookup", KEYS, tenant="acme").ok)
    call.expect(set(late.reasons) == {Reason.CANCELLED}, late)
    stalls.ok(offload, replica, "bolt", came_at)


@pytest.mark.parametrize("machines", [1, 2])
def test_an_erasure_covers_the_offloads_of_earlier_requests_only(cluster, stalls, machines):
    cluster.node()
    replica = cluster.replica(2, machines=machines)
    check_erasure_covers_earlier_requests(replica, cluster.store, stalls)
    stalls.ok(offload, replica, "acme", time.monotonic())


@pytest.mark.parametrize("age_s", [-1, float("nan"), "1"])
def test_a_wrong_age_is_refused(cluster, age_s):
    cluster.node()
    with pytest.raises((TypeError, ValueError), match="age_s"):
        cluster.replica(1).run("offload", KEYS, range(4), age_s=age_s)
