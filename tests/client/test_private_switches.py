"""A private name never forms between ranks whose switches leave their weights in doubt."""

import itertools

import pytest
from cluster import eventually

from kvpact import Pressure


def stores(replica):
    return replica.run("offload", [b"key"], [0]).ok[0]


def switch(replica, *ranks, **options):
    for rank in ranks:
        replica.ranks[rank].switch_generation(None, **options)


def all_say(replica, text):
    eventually(lambda: all(text in executor.stats().obstacle for executor in replica.ranks))


@pytest.mark.parametrize("before", ["nothing", "a call", "a call on one rank", "a given name"])
@pytest.mark.parametrize(("quick", "slow"), [(0, 1), (1, 0)])
def test_a_rank_that_is_an_update_ahead_is_waited_for(cluster, before, quick, slow):
    replica = cluster.replica(2, generation="g1" if before == "a given name" else None)
    if before == "a call":
        assert stores(replica)
    elif before == "a call on one rank":
        replica.ranks[slow].lookup(next(replica.ids), [b"key"])
    switch(replica, quick, quick, slow)
    all_say(replica, f"switch_generation(None) on rank {slow}")
    call = replica.ranks[quick].offload(next(replica.ids), [b"key"], [0])
    assert call.pressure is Pressure.AWAITING_SWITCH
    switch(replica, slow)
    assert stores(replica.wait_ready())


def test_the_first_update_is_waited_for_even_if_no_call_came_before(cluster):
    replica = cluster.replica(2, generation=None)
    switch(replica, 0)
    assert not stores(replica)


@pytest.mark.parametrize(("repeater", "other"), [(0, 1), (1, 0)])
def test_a_repeated_switch_makes_no_name_at_later_updates_until_the_caller_vouches(
    cluster, repeater, other
):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    switch(replica, repeater, 0, 1)
    for rank in (other, repeater, repeater, other):  # the counts are level after the first
        assert not stores(replica)
        switch(replica, rank)
    assert not stores(replica)
    all_say(replica, f"switch_generation(None, same_weights=True) on rank {other}")
    switch(replica, other, same_weights=True)
    for first in (other, repeater):
        assert stores(replica)
        switch(replica, first)
        assert not stores(replica)
        switch(replica, 1 - first)
    assert stores(replica)


def test_a_switch_with_the_same_weights_stands_for_no_update(cluster):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    switch(replica, 0, 0, 1, same_weights=True)
    assert stores(replica)
    switch(replica, 0, same_weights=True)
    switch(replica, 1)
    assert not stores(replica)


def test_ranks_that_come_from_different_names_are_not_level(cluster):
    replica = cluster.replica(2, generation="g1")
    replica.ranks[0].switch_generation("g2")
    switch(replica, 0, 1)
    assert not stores(replica)
    switch(replica, 0, 1, same_weights=True)
    assert stores(replica)


def test_ranks_that_make_the_same_switches_get_a_name_whatever_came_before(cluster):
    replica = cluster.replica(2, generation=None)
    for number, names in enumerate(itertools.product([None, "given"], repeat=3)):
        if number % 3 == 0:
            replica.ranks[1].close()
            replica.ranks[1] = replica.open_rank(1)
            switch(replica, 0)
            assert stores(replica.wait_ready())
        for executor in replica.ranks:
            for name in (*names, None):
                executor.switch_generation(name, same_weights=bool(name))
        assert stores(replica.wait_ready())


@pytest.mark.xfail(strict=True, reason="it looks just like the switch that a restart asks for")
def test_a_restarted_rank_is_waited_for_at_the_next_update(cluster):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1)
    all_say(replica, "switch_generation(None) on rank 0")
    switch(replica, 0)  # to new weights, which rank 1 has yet to load
    assert not stores(replica)


@pytest.mark.parametrize("first", [0, 1])
def test_a_restarted_rank_that_was_vouched_for_is_waited_for_at_the_next_update(cluster, first):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1)
    switch(replica, 0, same_weights=True)
    switch(replica.wait_ready(), first)
    assert not stores(replica)
    switch(replica, 1 - first)
    assert stores(replica)
