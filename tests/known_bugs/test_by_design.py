"""Open bugs that need no load: a default, a limit or a simulated run. See docs/known-issues.md."""

import pytest
from cluster import eventually, pause_executor, resume_executor
from raw import RawClient, block_id

from kvpact import Kind
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.scenarios import flooded, simulate
from simulation.world import Setup, running


@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="K27", strict=True, raises=pytest.RaisesExc(Violation, match="goodput"))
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


@pytest.mark.xfail(reason="K377", strict=True, raises=Violation)
def test_an_offload_that_no_fault_touches_succeeds_behind_its_rivals():
    """It waits out a replica whose rank is late, and then meets the complete write of a healthy
    one that has only begun to do the same."""
    with running(clock := Clock(0), Setup(ranks=2, replicas=3, nodes=3)) as world:
        world.wait_healthy()
        late, healthy, victim = world.replicas
        first, second, third = (world.keys_on(node, 1) for node in world.nodes)
        for claimed, replica, keys in (
            (first, victim, first + second),
            (third, healthy, second + third),
        ):
            claim = world.history.new(late, Kind.OFFLOAD, next(late.ids), claimed)
            late.ranks[0].submit(claim)
            clock.after(3, late.ranks[1].submit, claim)
            clock.run(clock.now + 0.05)
            world.start(replica, Kind.OFFLOAD, keys)
            clock.run(clock.now + 0.7)
        clock.run(clock.now + 5)
        world.judge_work()
