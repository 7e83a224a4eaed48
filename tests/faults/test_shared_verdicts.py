"""An executor that serves several ranks dies at each step of an operation."""

import os
import signal

import psutil
import pytest
from cluster import agreed, eventually, pause_keeper

from kvpact import Reason, Verdict
from kvpact.crashpoints import EXECUTOR_POINTS


@pytest.fixture
def arm(tmp_path, monkeypatch):
    """Has a rank's executor die at a point, and returns its pid."""
    monkeypatch.setenv("KVPACT_CRASH_DIR", str(tmp_path))

    def arm(replica, rank, point):
        pid = replica.ranks[rank].stats().executor_pid
        (tmp_path / str(pid)).write_text(point)
        os.kill(pid, signal.SIGUSR1)
        return pid

    return arm


def await_successor(replica, rank, pid):
    eventually(lambda: replica.ranks[rank].stats().executor_pid != pid)
    eventually(lambda: len({(s.ready, s.epoch) for s in (e.stats() for e in replica.ranks)}) == 1)
    replica.wait_ready()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("machines", "victim", "with_ids"), [(1, 0, True), (1, 0, False), (2, 0, False), (2, 2, True)]
)
def test_all_ranks_report_one_verdict_and_the_store_agrees(
    cluster, arm, machines, victim, with_ids
):
    """With two machines, one of the executors has a majority of the three ranks."""
    replica, reader = cluster.replica(3, machines=machines), cluster.replica(3, machines=1)
    assert len({e.stats().executor_pid for e in replica.ranks}) == machines
    skipped = ("proposed", "accepted") if victim else ()  # the leader commits without it
    for point in [point for point in EXECUTOR_POINTS if point not in skipped]:
        pid, keys = arm(replica, victim, point), [point.encode()]
        replica.fill(0, point)
        op_id, label = (next(replica.ids), None) if with_ids else (None, point)
        done = agreed(
            [e.offload(op_id, keys, [0], label=label, if_absent=True) for e in replica.ranks]
        )
        await_successor(replica, victim, pid)
        assert not done.undecided
        assert done.ok[0] or point not in ("committed", "reported")
        assert reader.run("reload", keys, [1]).ok == done.ok, point
        assert not done.ok[0] or reader.holds(1, point)
        assert not done.ok[0] or reader.run("reload", done.exact_keys, [1]).ok[0], point


@pytest.mark.parametrize("point", ["committed", "reported"])
def test_a_successor_gives_all_ranks_the_keys_of_a_match_and_the_hits_of_a_reload(
    cluster, arm, point
):
    replica = cluster.replica(3, machines=1)
    replica.fill(0, "block")
    replica.run("offload", replica.run("match", [b"hash"]).keys, [0])
    pid = arm(replica, 0, point)
    [keys] = {call.result(20).exact_keys for call in replica.submit("match", [b"hash"])}
    await_successor(replica, 0, pid)
    pid = arm(replica, 0, point)
    assert replica.run("reload", keys, [1]).ok == (True,) and replica.holds(1, "block")
    await_successor(replica, 0, pid)


@pytest.mark.parametrize(("point", "verdict"), [("transferred", "failed"), ("reported", "stored")])
def test_ranks_that_close_at_the_crash_agree_and_none_is_undecided(cluster, arm, point, verdict):
    replica = cluster.replica(3, machines=1)
    keeper = os.getpgid(pid := arm(replica, 0, point))
    pause_keeper(keeper)  # so that no successor comes first
    calls = replica.submit("offload", [b"key"], [0])
    eventually(lambda: psutil.Process(pid).status() == psutil.STATUS_ZOMBIE)
    for executor in reversed(replica.ranks):
        executor.close()
    assert agreed(calls).verdicts == (verdict,)


@pytest.mark.slow
def test_a_rank_that_does_not_poll_holds_up_no_other(cluster):
    replica = cluster.replica(3, machines=1, max_queued_blocks=4)
    first, second, idle = replica.ranks
    stored = replica.submit("offload", [b"key"], [0])
    assert agreed(stored[:2]).verdicts == (Verdict.STORED,)
    idle.lookup(1 << 40, [b"key"])
    for op_id in range(0, 30_000, 3):  # more results than a ring holds
        calls = [e.lookup(op_id + n, [b"key"]) for n in range(3) for e in (first, second)]
        assert agreed(calls).reasons == (Reason.PEER_SKIPPED,)
    assert agreed(stored).verdicts == (Verdict.STORED,)
