"""A private name never forms between ranks that have made different numbers of switches."""

import itertools

import pytest
from cluster import eventually

from kvpact import Pressure


def stores(replica):
    return replica.run("offload", [b"key"], [0]).ok[0]


@pytest.mark.parametrize("before", ["nothing", "a call", "a call on one rank", "a given name"])
@pytest.mark.parametrize("ahead", [0, 1])
def test_a_rank_that_is_an_update_ahead_is_waited_for(cluster, before, ahead):
    replica = cluster.replica(2, generation="g1" if before == "a given name" else None)
    quick, slow = replica.ranks[ahead], replica.ranks[1 - ahead]
    if before == "a call":
        assert stores(replica)
    elif before == "a call on one rank":
        slow.lookup(next(replica.ids), [b"key"])
    quick.switch_generation(None)
    for _ in range(2):
        assert not stores(replica)
        quick.switch_generation(None)
        slow.switch_generation(None)
        awaited = f"switch_generation(None) on rank {slow.rank}"
        for executor in replica.ranks:
            eventually(lambda e=executor, text=awaited: text in e.stats().obstacle)
        assert {s.pressure for s in replica.submit("lookup", [b"key"])} == {
            Pressure.AWAITING_SWITCH
        }
    slow.switch_generation(None)
    assert stores(replica.wait_ready())


def test_ranks_that_make_the_same_switches_get_a_name_whatever_came_before(cluster):
    replica = cluster.replica(2, generation=None)
    for number, names in enumerate(itertools.product([None, "given"], repeat=3)):
        for executor in replica.ranks:
            for name in (*names, None):
                executor.switch_generation(name, same_weights=True)
        assert stores(replica.wait_ready())
        if number % 3 == 2:
            replica.ranks[1].close()
            replica.ranks[1] = replica.open_rank(1)
            replica.ranks[0].switch_generation(None)
            assert stores(replica.wait_ready())
