"""Ranks that make different numbers of private switches."""

import pytest


def stores(replica):
    return replica.run("offload", [b"key"], [0]).ok[0]


@pytest.mark.xfail(strict=True, reason="it looks just like a rank that has repeated a switch")
def test_a_rank_that_is_an_update_ahead_is_waited_for(cluster):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    for rank in (0, 0, 1):
        replica.ranks[rank].switch_generation(None)
    assert not stores(replica)


@pytest.mark.parametrize("repeater", [0, 1])
def test_a_repeated_switch_does_not_put_later_updates_out_of_step(cluster, repeater):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    for rank in (repeater, 0, 1):
        replica.ranks[rank].switch_generation(None)
    assert stores(replica)
    for first in (1 - repeater, repeater):
        replica.ranks[first].switch_generation(None)
        assert not stores(replica)
        replica.ranks[1 - first].switch_generation(None)
        assert stores(replica)
