"""Two executors over one pool."""

import sys
from array import array

import pytest

from kvpact import HostPool
from kvpact.client.slots import SlotClaims


def submit(executor, kind, keys, slots):
    options = {"if_absent": True} if kind == "offload" else {}
    return getattr(executor, kind)(1, keys, slots, **options)


@pytest.mark.parametrize("first", ["offload", "reload"])
@pytest.mark.parametrize("second", ["offload", "reload"])
def test_they_share_a_slot_only_for_offloads(cluster, first, second):
    replica = cluster.replica(1)
    [one], pool = replica.ranks, replica.pools[0]
    with replica.open_rank(0, ranks=[cluster.address()]) as other:
        other.wait_ready()
        call = submit(one, first, [b"key"], [1])
        if first != "offload" or second != "offload":
            with pytest.raises(ValueError, match="slot 1 is in use"):
                submit(other, second, [b"a", b"b"], [0, 1])
            assert pool.in_use(range(4)) == {1}
            call.result(10)
        submit(other, second, [b"a", b"b"], [0, 1]).result(10)
        call.result(10)
        assert not pool.in_use(range(4))


def test_other_executors_add_no_python_work_for_each_slot():
    pool, claims = HostPool(4096, 1), [SlotClaims(4096) for _ in range(8)]
    for each in claims:
        pool._watch(each)
    slots = array("I", range(4096)).tobytes()
    for each in claims[1:]:
        each.take(slots, False)
    lines = []

    def trace(frame, event, _):
        lines.append(event)
        return trace

    sys.settrace(trace)
    try:
        claims[0].take(slots, False)
    finally:
        sys.settrace(None)
    assert len(lines) < 200
