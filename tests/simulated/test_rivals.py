"""One replica's trouble costs the others no block."""

from simulation.rivals import failed_rival, stuck_replica
from simulation.scenarios import simulate

SEEDS = range(8)


def test_a_stuck_replica_keeps_no_other_from_storing_or_finding_its_blocks():
    for seed in SEEDS:
        simulate(seed, scenario=stuck_replica)


def test_a_failed_rival_among_ranks_that_share_a_shard_leaves_the_stored_write():
    assert sum(simulate(seed, scenario=failed_rival).counts["failed rivals"] for seed in SEEDS)
