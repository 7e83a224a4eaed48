"""The metrics agree with `stats()` on whether a rank takes work."""

import pytest
from cluster import eventually
from operations.test_metrics import value


def shows(rank, ready):
    def agree():
        shown = [value(rank.metrics_address, f"kvpact_rank_{n}") for n in ("ready", "pressure")]
        return rank.stats().ready == ready and shown[0] == ready and (ready or shown[1] == 1)

    eventually(agree)


def test_a_rank_is_not_ready_after_a_refused_switch(cluster):
    cluster.node()
    (rank,) = cluster.replica(ranks=1, metrics=0).ranks
    shows(rank, True)
    with pytest.raises(ValueError, match="current"):
        rank.switch_generation("g1")
    shows(rank, False)
    rank.switch_generation("g2")
    shows(rank, True)
