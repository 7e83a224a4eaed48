"""A caller repeats an id or a name, after a rank has skipped the first attempt."""

import os
import signal
import time

import pytest
from cluster import agreed, eventually

NAMINGS = [(7, None), (None, "request")]


def is_mixed(replica):
    hit = all(replica.run("reload", [b"key"], [2]).ok)
    return hit and not (replica.holds(2, "first") or replica.holds(2, "second"))


def first_attempt_on_rank_0(cluster, op_id, label):
    replica = cluster.replica(2, peer_timeout_s=60)
    replica.fill(0, "first"), replica.fill(1, "second")
    return replica, replica.ranks[0].offload(op_id, [b"key"], [0], label=label)


@pytest.mark.parametrize(("op_id", "label"), NAMINGS)
def test_the_repeat_cancels_the_first_attempt(cluster, op_id, label):
    replica, first = first_attempt_on_rank_0(cluster, op_id, label)
    with pytest.raises(ValueError, match=r"new label|does not rise"):
        replica.ranks[0].offload(op_id, [b"key"], [1], label=label)
    assert first.result(10).ok == (False,)
    agreed([first, replica.ranks[1].offload(op_id, [b"key"], [1], label=label)])
    assert not is_mixed(replica)


@pytest.mark.xfail(strict=True, reason="until a rank repeats, this is just like a correct run")
@pytest.mark.parametrize(("op_id", "label"), NAMINGS)
def test_a_second_attempt_is_not_paired_with_a_first_that_no_rank_repeats(cluster, op_id, label):
    replica, first = first_attempt_on_rank_0(cluster, op_id, label)
    agreed([first, replica.ranks[1].offload(op_id, [b"key"], [1], label=label)])
    assert not is_mixed(replica)


@pytest.mark.xfail(strict=True, reason="the repeat may not wait for its cancel to be heard")
def test_a_repeat_that_has_raised_keeps_a_later_call_from_the_first_attempt(cluster):
    replica = cluster.replica(3, peer_timeout_s=60)
    replica.fill(0, "first"), replica.fill(1, "second")
    *others, repeater = replica.ranks
    first = repeater.offload(7, [b"key"], [0])
    eventually(lambda: cluster.nodes[0].stats().slices_in)
    time.sleep(0.3)  # for its vote
    os.kill(pid := repeater.stats().executor_pid, signal.SIGSTOP)
    try:
        with pytest.raises(ValueError, match="does not rise"):
            repeater.offload(7, [b"key"], [1])
        agreed([executor.offload(7, [b"key"], [1]) for executor in others])
    finally:
        os.kill(pid, signal.SIGCONT)
    assert first.result(10).ok == (False,)
