"""One replica's trouble costs the others no block."""

import pytest

from simulation.checks import Violation
from simulation.rivals import failed_rival, stuck_replica
from simulation.scenarios import simulate

SEEDS = range(8)


@pytest.mark.xfail(strict=True, raises=Violation, reason="its survivors hold the write for ever")
def test_a_stuck_replica_keeps_no_other_from_storing_or_finding_its_blocks():
    for seed in SEEDS:
        simulate(seed, scenario=stuck_replica)


@pytest.mark.xfail(strict=True, raises=Violation, reason="no rank tells the node that it failed")
def test_a_failed_rival_among_ranks_that_share_a_shard_leaves_the_stored_write():
    assert sum(simulate(seed, scenario=failed_rival).counts["failed rivals"] for seed in SEEDS)
