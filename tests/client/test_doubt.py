"""Ranks never store or report a mix, whatever they refuse, restart or switch."""

import multiprocessing
import os
import signal
import time

import pytest
from cluster import agreed, eventually

from kvpact import Pressure, Reason, Verdict
from kvpact.client import calls


def test_a_refusal_without_an_id_is_a_vote(cluster):
    writer = cluster.replica(2, max_queued_blocks=2, peer_timeout_s=60)
    reader = cluster.replica(2)
    writer.fill(2, "first"), writer.fill(3, "second")
    filling = [e.offload(None, [b"a", b"b"], [0, 1], label=0, if_absent=True) for e in writer.ranks]
    filling[0].result(10)
    first = [e.offload(None, [b"key"], [2], label=1, if_absent=True) for e in writer.ranks]
    assert [s.pressure for s in first] == [None, Pressure.QUEUE_FULL]
    filling[1].result(10)
    second = [e.offload(None, [b"key"], [3], label=2, if_absent=True) for e in writer.ranks]
    assert (agreed(first).ok, agreed(second).ok) == ((False,), (True,))
    assert reader.run("reload", [b"key"], [0]).ok == (True,)
    assert reader.holds(0, "second")


def stores(replica):
    return replica.run("offload", [b"new %d" % next(replica.ids)], [0]).ok[0]


def restart(replica, rank):
    replica.ranks[rank].close()
    eventually(lambda: not any(executor.stats().ready for executor in replica.ranks))
    replica.ranks[rank] = replica.open_rank(rank)
    replica.wait_ready()


def test_calls_with_labels_work_at_once_after_a_rank_restarts(cluster):
    replica = cluster.replica(2)
    for label in range(2):
        keys = [b"key %d" % label]
        offloads = [e.offload(None, keys, [0], label=label, if_absent=True) for e in replica.ranks]
        assert agreed(offloads).verdicts == (Verdict.STORED,)
        restart(replica, 1)


def test_nothing_is_stored_while_the_ranks_name_different_weights(cluster):
    replica = cluster.replica(3)
    for number, update in enumerate(([0, 1, 2], [2, 1, 0], [1, "restart", 0], ["restart", 0, 1])):
        assert stores(replica)
        name = replica.options["generation"] = f"update {number}"
        for step in update:
            if step == "restart":
                restart(replica, 2)
            else:
                replica.ranks[step].switch_generation(name)
            if step != update[-1]:
                assert not stores(replica), (update, step)
    assert stores(replica)


def test_a_private_name_outlives_an_executor_process(cluster):
    replica = cluster.replica(1, generation=None)
    [executor] = replica.ranks
    assert all(replica.run("offload", [b"key"], [0]).ok)
    os.kill(pid := executor.stats().executor_pid, signal.SIGKILL)
    eventually(lambda: executor.stats().executor_pid != pid)
    eventually(lambda: replica.run("lookup", [b"key"]).ok[0])
    executor.switch_generation(None)
    assert replica.run("lookup", [b"key"]).reasons == (Reason.ABSENT,)


def test_a_poll_after_a_recovery_does_a_bounded_amount_of_work(cluster, monkeypatch):
    executor = cluster.replica(3, peer_timeout_s=60).ranks[1]
    submissions = [executor.lookup(i, [b"key"]) for i in range(1000)]  # the peers lag
    time.sleep(0.2)
    decided, decide = [], calls.OpenCalls._decide
    monkeypatch.setattr(calls.OpenCalls, "_decide", lambda *a: decided.append(decide(*a)))
    os.kill(executor.stats().executor_pid, signal.SIGKILL)
    taken, deadline_s = 0, time.monotonic() + 20
    while taken < len(submissions) and time.monotonic() < deadline_s:
        taken += len(executor.poll())
        assert len(decided) <= calls.MAX_POLL_CALLS
        decided.clear()
    assert taken == len(submissions)


def use_in_child(executor, told, done):
    with pytest.raises(RuntimeError, match="parent"):
        executor.lookup(1, [b"key"])
    executor.close()
    told.set()
    done.wait(30)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_neither_ends_the_executor_nor_keeps_its_port(cluster):
    replica = cluster.replica(1)
    context = multiprocessing.get_context("fork")
    told, done = context.Event(), context.Event()
    child = context.Process(target=use_in_child, args=(replica.ranks[0], told, done))
    child.start()
    try:
        assert told.wait(20)
        assert stores(replica)
        restart(replica, 0)
        assert stores(replica)
    finally:
        done.set()
        child.join()
