"""Ranks never store or report a mix, whatever they refuse, restart or switch."""

import multiprocessing
import os
import signal
import time

import pytest
from cluster import agreed, eventually

from kvpact import Pressure
from kvpact.client import calls


def test_a_refusal_without_an_id_is_a_vote(cluster):
    writer = cluster.replica(2, max_queued_blocks=2, peer_timeout_s=60)
    reader = cluster.replica(2)
    writer.fill(2, "first"), writer.fill(3, "second")
    filling = [e.offload(None, [b"a", b"b"], [0, 1], label=0) for e in writer.ranks]
    filling[0].result(10)
    first = [e.offload(None, [b"key"], [2], label=1) for e in writer.ranks]
    assert [s.pressure for s in first] == [None, Pressure.QUEUE_FULL]
    filling[1].result(10)
    second = [e.offload(None, [b"key"], [3], label=2) for e in writer.ranks]
    assert (agreed(first).ok, agreed(second).ok) == ((False,), (True,))
    assert reader.run("reload", [b"key"], [0]).ok == (True,)
    assert reader.holds(0, "second")


def stores(replica):
    return replica.run("offload", [b"key"], [0]).ok[0]


def restart(replica, rank):
    replica.ranks[rank].close()
    eventually(lambda: not any(executor.stats().ready for executor in replica.ranks))
    replica.ranks[rank] = replica.open_rank(rank)
    replica.wait_ready()


def test_calls_with_labels_work_at_once_after_a_rank_restarts(cluster):
    replica = cluster.replica(2)
    for label in range(2):
        assert all(agreed([e.offload(None, [b"key"], [0], label=label) for e in replica.ranks]).ok)
        restart(replica, 1)


def test_a_private_name_forms_only_when_every_rank_has_switched_or_opened(cluster):
    replica = cluster.replica(3, generation=None)
    ranks, names = replica.ranks, set()
    for update in ([0, 1, 2], [2, 1, 0], [1, "restart", 0], ["restart", 0, 1]):
        assert stores(replica)
        names.add(ranks[0].generation)
        for step in update:
            if step == "restart":
                restart(replica, 2)
            else:
                ranks[step].switch_generation(None, same_weights="restart" in update)
            if step != update[-1]:
                assert not stores(replica), (update, step)
    assert stores(replica)
    assert len(names | {ranks[0].generation}) == 5


def test_a_name_that_only_one_rank_has_used_is_spent_too(cluster):
    """Its peer may have moved on to other weights, and both then show that they are not ready."""
    replica = cluster.replica(2, generation=None)
    replica.ranks[0].offload(next(replica.ids), [b"key"], [0])
    eventually(lambda: cluster.nodes[0].stats().slices_in)
    replica.ranks[1].switch_generation(None)
    assert not stores(replica)
    assert not any(executor.stats().ready for executor in replica.ranks)
    replica.ranks[0].switch_generation(None)
    assert stores(replica)


def test_a_private_name_outlives_an_executor_process(cluster):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    pid = replica.ranks[1].stats().executor_pid
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: replica.ranks[1].stats().executor_pid != pid)
    eventually(lambda: replica.run("lookup", [b"key"]).ok[0])
    replica.ranks[0].switch_generation(None)
    assert not stores(replica)
    replica.ranks[1].switch_generation(None)
    assert stores(replica)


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


def test_an_offload_with_an_id_does_not_overtake_an_earlier_one_without(cluster):
    replica = cluster.replica(2)
    replica.fill(0, "earlier"), replica.fill(1, "later")
    for key in (b"%d" % i for i in range(20)):
        earlier = [executor.offload(None, [key], [0], label=0) for executor in replica.ranks]
        later = replica.submit("offload", [key], [1])
        assert agreed(earlier).ok == agreed(later).ok == replica.run("reload", [key], [2]).ok
        assert replica.holds(2, "later")
