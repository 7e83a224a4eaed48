"""Offloads of one key from one replica, in whatever order its ranks make them."""

import os
import signal
from random import Random

import pytest
from cluster import agreed, eventually, together_and_apart

from kvpact import Verdict


@together_and_apart
@pytest.mark.parametrize("seed", range(3))
def test_one_offload_of_a_key_is_stored_and_the_others_hit_it(cluster, seed):
    """Even calls have ids. Odd ones have labels, and each rank makes those where it likes."""
    replica, rng = cluster.replica(2), Random(seed)
    for number in range(5):
        replica.fill(number, number)
    for turn in range(10):
        key, calls = b"%d" % turn, [[] for _ in range(5)]
        for rank in replica.ranks:
            order = [0, 2, 4]
            for labelled in (1, 3):
                order.insert(rng.randint(0, len(order)), labelled)
            for number in order:
                op_id, label = (None, number) if number % 2 else (5 * turn + number, None)
                calls[number].append(
                    rank.offload(op_id, [key], [number], label=label, if_absent=True)
                )
        dones = [agreed(each) for each in calls]
        [writer] = [n for n, done in enumerate(dones) if done.verdicts != (Verdict.HIT,)]
        assert dones[writer].verdicts == (Verdict.STORED,)
        assert len({done.exact_keys for done in dones}) == 1
        assert all(replica.run("reload", [key], [5]).ok) and replica.holds(5, writer)


def offload(executor, key, label):
    return executor.offload(None, [key], [0], label=label, if_absent=True)


@together_and_apart
def test_a_label_that_a_rank_skipped_does_not_hold_up_the_next_one_after_an_id(cluster):
    replica = cluster.replica(2, peer_timeout_s=15)
    offload(replica.ranks[0], b"key", "skipped")
    assert all(replica.run("offload", [b"other"], [1]).ok)
    assert all(agreed([offload(rank, b"key", "next") for rank in replica.ranks], timeout_s=8).ok)


@together_and_apart
@pytest.mark.parametrize("restarted", ["executor", "rank"])
def test_a_labelled_offload_waits_for_no_id_from_before_a_restart(cluster, restarted):
    replica = cluster.replica(2, peer_timeout_s=15)
    assert all(replica.run("offload", [b"early"], [0]).ok)
    if restarted == "executor":
        os.kill(pid := replica.ranks[1].stats().executor_pid, signal.SIGKILL)
        eventually(lambda: replica.ranks[1].stats().executor_pid not in (pid, 0, None))
    else:
        replica.ranks[1].close()
        eventually(lambda: not replica.ranks[0].stats().ready)
        assert not replica.ranks[0].offload(7, [b"refused"], [0], if_absent=True).accepted
        replica.ranks[1] = replica.open_rank(1)
    calls = [offload(rank, b"other", "later") for rank in replica.wait_ready().ranks]
    assert all(agreed(calls, timeout_s=8).ok)
