"""The executor process dies or stalls while its rank lives."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import agreed, eventually, pause_executor, resume_executor

from kvpact import Pressure, Verdict
from kvpact.crashpoints import EXECUTOR_POINTS


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def all_ready(replica):
    eventually(lambda: len({(s.ready, s.epoch) for s in (e.stats() for e in replica.ranks)}) == 1)
    return replica.wait_ready()


@pytest.mark.parametrize(
    ("ranks", "victim", "with_ids"), [(3, 0, True), (3, 2, False), (1, 0, True)]
)
def test_a_successor_reports_what_the_peers_do(
    cluster, tmp_path, monkeypatch, ranks, victim, with_ids
):
    monkeypatch.setenv("KVPACT_CRASH_DIR", str(tmp_path))
    replica, reader = cluster.replica(ranks), cluster.replica(ranks)
    executor = replica.ranks[victim]
    for point in EXECUTOR_POINTS:
        if victim and point in ("proposed", "accepted"):
            continue  # the leader's step, and one that a follower outside the majority may skip
        pid, key = executor.stats().executor_pid, point.encode()
        (tmp_path / str(pid)).write_text(point)
        os.kill(pid, signal.SIGUSR1)
        replica.run("lookup", [b"absent"])  # by now it has handled the signal
        replica.fill(0, point)
        op_id, label = (next(replica.ids), None) if with_ids else (None, point)
        done = agreed(
            [e.offload(op_id, [key], [0], label=label, if_absent=True) for e in replica.ranks]
        )
        eventually(lambda: executor.stats().executor_pid != pid)  # noqa: B023
        all_ready(replica)
        assert not done.undecided
        if ranks > 1:
            assert done.ok[0] or point not in ("committed", "reported")
            assert reader.run("reload", [key], [1]).ok == done.ok, point
            assert not done.ok[0] or reader.holds(1, point)
            assert not done.ok[0] or reader.run("reload", done.exact_keys, [1]).ok[0], point
        elif not done.ok[0]:
            assert reader.run("reload", [key], [1]).ok == (False,)


def test_work_resumes_after_the_keeper_is_killed_too(cluster):
    replica = cluster.replica(3)
    pid = replica.ranks[1].stats().executor_pid
    os.killpg(os.getpgid(pid), signal.SIGKILL)
    assert replica.run("offload", [b"a"], [0]).verdicts == (Verdict.FAILED,)
    eventually(lambda: replica.ranks[1].stats().executor_pid != pid)
    assert all_ready(replica).run("offload", [b"a"], [0]).ok == (True,)


def test_a_paused_executor_refuses_work_and_then_agrees(cluster):
    replica = cluster.replica(3)
    paused = replica.ranks[0]
    pid = paused.stats().executor_pid
    pause_executor(pid)
    submissions = replica.submit("offload", [b"a"], [0])
    assert agreed(submissions[1:]).verdicts == (Verdict.FAILED,)
    eventually(lambda: not paused.stats().ready)
    assert replica.submit("lookup", [b"a"])[0].pressure is Pressure.EXECUTOR_DOWN
    resume_executor(pid)
    assert agreed(submissions).verdicts == (Verdict.FAILED,)


def test_without_a_majority_a_yes_vote_waits_and_close_hands_it_back(cluster):
    replica = cluster.replica(3, peer_timeout_s=60)
    pids = [executor.stats().executor_pid for executor in replica.ranks[:2]]
    for pid in pids:
        pause_executor(pid)
    lonely = replica.ranks[2]
    submission = lonely.offload(1, [b"a"], [0], if_absent=True)
    with pytest.raises(TimeoutError):
        submission.result(1.5)
    with pytest.raises(TimeoutError, match="refused until"):
        lonely.switch_generation("g2", timeout_s=0.1)
    (done,) = lonely.close()
    assert (done.undecided, done.ok, done.verdicts) == (True, (False,), (Verdict.UNDECIDED,))
    for pid in pids:
        resume_executor(pid)


def test_a_killed_rank_leaves_no_process(cluster):
    program = f"""
from kvpact import *
executor = Executor(HostPool(1, 1), store={cluster.node().address!r}, rank=0, generation="g",
                    exchange=lambda own: [own], namespace=Namespace("m", "int8"))
executor.wait_ready()
print(executor.stats().executor_pid, flush=True)
input()
"""
    command = [sys.executable, "-c", program]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as rank:
        pid = int(rank.stdout.readline())
        keeper = os.getpgid(pid)
        rank.kill()
    eventually(lambda: not alive(pid) and not alive(keeper))
