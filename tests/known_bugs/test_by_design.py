"""Open bugs that need no load: a default, a limit or a simulated run. The README describes each."""

import pytest
from cluster import eventually, pause_executor, resume_executor
from raw import RawClient, block_id

from simulation.checks import Violation
from simulation.scenarios import flooded, race, simulate


@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="K27", strict=False, raises=Violation)
@pytest.mark.parametrize("seed", [2, 5])
def test_a_flood_leaves_nine_tenths_of_the_goodput(seed):
    simulate(seed, scenario=flooded)


@pytest.mark.xfail(reason="K181", strict=True, raises=AssertionError)
def test_a_write_whose_whole_replica_died_before_telling_its_node_is_readable(cluster):
    """Its ranks may have reported it `stored`. Only a reader with its exact key can prove that."""
    address, block = cluster.node().address, block_id("a")
    with RawClient(address) as writer:
        writer.put(block, b"new")
    with RawClient(address) as reader:
        eventually(lambda: reader.get(block, 3), timeout_s=12)


@pytest.mark.xfail(reason="K99", strict=True, raises=AssertionError)
def test_short_matches_are_taken_up_to_the_limit_on_hashes(cluster, monkeypatch):
    (rank,) = cluster.replica(ranks=1, max_queued_blocks=16).ranks
    monkeypatch.setattr(rank, "_pressure", lambda: None)  # however long this takes
    pause_executor(pid := rank.stats().executor_pid)
    try:
        assert all(rank.match(None, [b"hash"]).accepted for _ in range(32))
    finally:
        resume_executor(pid)


@pytest.mark.timeout(900)
@pytest.mark.xfail(reason="K377", strict=True, raises=Violation)
def test_an_offload_that_no_fault_touches_succeeds_behind_its_rivals():
    """Three replicas with late ranks race on a tiny node. About one seed in 800 fails, and
    which one changes with the code."""
    given = {"scenario": race, "ranks": 3, "replicas": 3, "private_replicas": 0, "capacity": 3}
    given |= {"slice_sizes": (24,), "ranks_a_shard": 1, "queue": None, "fault_clusters": 0}
    given |= {"keys": 8, "own_keys": 0, "turnover": 0, "longest_gap_s": 0.1, "without_id": 0}
    given |= {"mischief": 0.3, "slips": ["late"], "deadlines": 0, "switching": 0}
    for seed in range(183, 900):
        simulate(seed, **given)
