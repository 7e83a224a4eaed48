"""Replicas with different numbers of ranks race for blocks of four shards, under every fault."""

from collections import Counter
from functools import partial

import pytest
from planted import assert_caught

from kvpact.backends.slices import Slots
from simulation.bugs import _edit
from simulation.scenarios import conversations, race, simulate

run = partial(simulate, ranks=4)


@pytest.mark.parametrize("sizes", [(1, 2, 4), (3, 2), (2, 6)], ids=["even", "uneven", "twins"])
def test_the_promises_hold(sizes):
    given = {"replica_sizes": sizes, "fault_clusters": 2}
    runs = [run(seed, scenario=race if seed else conversations, **given) for seed in range(6)]
    counts = sum((each.counts for each in runs), Counter())
    assert counts["faults"] and counts["stored"]
    hits = [(reload, write) for each in runs for (reload, _), write in each.hits.items()]
    assert any(reload.replica.size != write.operation.replica.size for reload, write in hits)


def test_shards_that_change_places_within_a_slot_are_caught():
    """Replicas of one size would never notice."""
    bug = partial(_edit, Slots, "by_shard", "return pools", "return pools[::-1]")
    assert_caught(bug, "one write", partial(run, scenario=race, replica_sizes=(1, 2)), 20)
