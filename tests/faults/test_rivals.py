"""A replica that fails or is stuck half-way through an offload costs the others nothing."""

import os
import signal
import time

import pytest
from cluster import agreed, eventually, pause_executor, resume_executor

from kvpact import Verdict
from kvpact.timing import RECOVERY_S


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize("stored", ["before", "after"])
def test_a_rival_whose_sender_is_killed_costs_no_stored_write(cluster, victim, stored):
    """The ranks are one shard, so one rank's slices would make the write complete."""
    node = cluster.node()
    replica, reader = (cluster.replica(shard=0, peer_timeout_s=20) for _ in range(2))
    for pool in replica.pools + reader.pools:
        pool[0][:], pool[1][:] = b"k" * pool.slice_bytes, b"r" * pool.slice_bytes
    if stored == "before":
        assert replica.run("offload", [b"a"], [0]).verdicts == (Verdict.STORED,)
    call, first = (next(replica.ids), [b"a"], [1]), replica.ranks[victim]
    pid, early = first.stats().executor_pid, first.offload(*call, if_absent=True)
    time.sleep(0.2)
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: first.stats().executor_pid != pid)
    late = [e.offload(*call, if_absent=True) for e in replica.ranks if e is not first]
    assert early.result(20).verdicts == (Verdict.FAILED,)
    for submission in filter(None, late):
        submission.cancel()
        assert submission.result(20).verdicts == (Verdict.FAILED,)
    if stored == "after":
        assert reader.run("reload", [b"a"], [2]).verdicts == (Verdict.MISS,)
        assert reader.run("offload", [b"a"], [0]).verdicts == (Verdict.STORED,)
    assert reader.run("reload", [b"a"], [2]).verdicts == (Verdict.HIT,)
    assert all(pool[2] == b"k" * pool.slice_bytes for pool in reader.pools)
    eventually(lambda: not node.stats().staged_writes, 3)


@pytest.mark.slow
def test_a_replica_that_has_lost_its_majority_keeps_nobody_from_a_prompt_for_long(cluster):
    nodes = [cluster.node() for _ in range(2)]
    stuck, well = (cluster.replica(ranks=2, slots=40) for _ in range(2))
    prompt, slots = [b"%d" % n for n in range(40)], range(40)
    for slot in slots:
        stuck.fill(slot, slot), well.fill(slot, slot)
    call = next(stuck.ids), stuck.run("match", prompt).keys, slots
    pid, voted = stuck.ranks[1].stats().executor_pid, stuck.ranks[1].offload(*call)
    eventually(lambda: sum(node.stats().slices_in for node in nodes) == 40)
    pause_executor(pid)
    try:
        survivor = stuck.ranks[0].offload(*call)
        eventually(lambda: sum(node.stats().slices_in for node in nodes) == 80)

        def stored():
            return all(well.run("offload", well.run("match", prompt).keys, slots).ok)

        eventually(stored, RECOVERY_S)
        assert well.run("match", prompt).leading_hits == 40
    finally:
        resume_executor(pid)
    agreed([survivor, voted])
    assert all(well.run("reload", well.run("match", prompt).keys, slots).ok)
    assert all(well.holds(slot, slot) for slot in slots)
