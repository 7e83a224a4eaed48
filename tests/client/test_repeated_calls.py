"""A caller repeats an id or a name, after a rank has skipped the first attempt."""

import os
import signal
import time

import pytest
from cluster import agreed, eventually, pause_after_its_vote, resume_executor, together_and_apart
from open_bugs import open_bug, promised
from parallel.stalls import STALL_S

from kvpact import Verdict

NAMINGS = [(7, None), (None, "request")]


def is_mixed(replica):
    hit = all(replica.run("reload", [b"key"], [2]).ok)
    return hit and not (replica.holds(2, "first") or replica.holds(2, "second"))


def first_attempt_on_rank_0(cluster, op_id, label):
    replica = cluster.replica(2, peer_timeout_s=60)
    replica.fill(0, "first"), replica.fill(1, "second")
    return replica, replica.ranks[0].offload(op_id, [b"key"], [0], label=label, if_absent=True)


@together_and_apart
@pytest.mark.parametrize(("op_id", "label"), NAMINGS)
def test_the_repeat_cancels_the_first_attempt(cluster, op_id, label):
    replica, first = first_attempt_on_rank_0(cluster, op_id, label)
    with pytest.raises(ValueError, match=r"new label|does not rise"):
        replica.ranks[0].offload(op_id, [b"key"], [1], label=label, if_absent=True)
    assert first.result(10).ok == (False,)
    agreed([first, replica.ranks[1].offload(op_id, [b"key"], [1], label=label, if_absent=True)])
    assert not is_mixed(replica)


@open_bug("K1: until a rank repeats, this is just like a correct run")
@pytest.mark.parametrize(("op_id", "label"), NAMINGS)
def test_a_second_attempt_is_not_paired_with_a_first_that_no_rank_repeats(
    cluster, stalls, op_id, label
):
    replica = cluster.replica(2, peer_timeout_s=60)
    replica.fill(0, "first"), replica.fill(1, "second")
    with stalls.watch() as calls:
        agreed(
            [
                e.offload(op_id, [b"key"], [e.rank], label=label, if_absent=True)
                for e in replica.ranks
            ]
        )
        promised(not is_mixed(replica))
    calls.skip_if_stalled(STALL_S)


def store_two_attempts(replica, op_id, label, keys=(b"key",)):
    """Rank 1 skips the first attempt. Returns rank 0's second, which is yet to be made."""
    replica.fill(0, "first"), replica.fill(1, "second")
    calls = [
        e.offload(op_id, keys, [e.rank] * len(keys), label=label, if_absent=True)
        for e in replica.ranks
    ]
    assert all(agreed(calls).ok)
    return lambda: repeat(replica.ranks[0], op_id, label, keys)


def repeat(executor, op_id, label, keys=(b"key",)):
    with pytest.raises(ValueError, match=r"new label|does not rise"):
        executor.offload(op_id, keys, [1] * len(keys), label=label, if_absent=True)


def any_hit(replica, keys=(b"key",)):
    return any(replica.run("reload", keys, range(2, 2 + len(keys))).ok)


@together_and_apart
@pytest.mark.parametrize("placed", [False, True])
@pytest.mark.parametrize(("op_id", "label"), NAMINGS)
def test_a_repeat_withdraws_what_was_stored_of_two_attempts(cluster, op_id, label, placed):
    cluster.node(), cluster.node()
    replica, reader = cluster.replica(2, peer_timeout_s=60), cluster.replica(2)
    keys = [b"key %d" % n for n in range(8)]
    keys = replica.run("match", keys).keys if placed else keys
    store_two_attempts(replica, op_id, label, keys)()
    assert not any_hit(replica, keys)
    eventually(lambda: not any_hit(reader, keys))
    assert all(reader.run("offload", keys, range(8), if_absent=True).ok) and any_hit(replica, keys)


@together_and_apart
def test_the_withdrawal_outlasts_a_rank_that_closes_at_the_error_and_a_paused_node(cluster):
    replica, reader = cluster.replica(2), cluster.replica(2)
    second_attempt = store_two_attempts(replica, 7, None)
    cluster.nodes[0].pause()
    try:
        second_attempt()
        replica.close()
    finally:
        cluster.nodes[0].resume()
    eventually(lambda: not cluster.nodes[0].stats().blocks)
    assert not any_hit(reader)


@together_and_apart
@pytest.mark.parametrize("placed", [False, True])
def test_a_successor_withdraws_what_its_predecessor_stored(cluster, placed):
    replica = cluster.replica(2)
    keys = replica.run("match", [b"key"]).keys if placed else [b"key"]
    second_attempt = store_two_attempts(replica, 7, None, keys)
    os.kill(replica.ranks[0].stats().executor_pid, signal.SIGKILL)
    second_attempt()
    eventually(lambda: not cluster.nodes[0].stats().blocks)


@together_and_apart
def test_the_withdrawal_leaves_a_later_write_of_the_key(cluster):
    replica = cluster.replica(2)
    store_two_attempts(replica, None, "request")()
    retries = [e.offload(None, [b"key"], [1], label="retry", if_absent=True) for e in replica.ranks]
    assert agreed(retries).verdicts == (Verdict.STORED,)
    assert any_hit(replica) and replica.holds(2, "second")


@together_and_apart
@pytest.mark.parametrize(("op_id", "label"), NAMINGS)
def test_a_repeat_on_every_rank_changes_nothing(cluster, op_id, label):
    replica = cluster.replica(3)
    replica.fill(0, "first"), replica.fill(1, "second")
    calls = [e.offload(op_id, [b"key"], [0], label=label, if_absent=True) for e in replica.ranks]
    assert all(agreed(calls).ok)
    for executor in replica.ranks:
        repeat(executor, op_id, label)
    assert any_hit(replica) and replica.holds(2, "first")


@together_and_apart
@pytest.mark.parametrize(("op_id", "label"), NAMINGS)
def test_a_name_that_has_failed_is_not_stored_by_the_rank_that_skipped_it(cluster, op_id, label):
    replica = cluster.replica(2)
    for slot, executor in enumerate(replica.ranks):
        call = executor.offload(op_id, [b"key"], [slot], label=label, if_absent=True)
        assert call.result(10).ok == (False,)
    assert not any_hit(replica)


def repeat_unheard(cluster):
    """Its executor is frozen while the others make the second attempt."""
    replica = cluster.replica(3, peer_timeout_s=60)
    replica.fill(0, "first"), replica.fill(1, "second")
    *others, repeater = replica.ranks
    first = repeater.offload(7, [b"key"], [0], if_absent=True)
    pid = repeater.stats().executor_pid
    pause_after_its_vote(repeater)
    try:
        repeat(repeater, 7, None)
        agreed(calls := [executor.offload(7, [b"key"], [1], if_absent=True) for executor in others])
    finally:
        resume_executor(pid)
    return replica, agreed([first, *calls])


@open_bug("K1")
def test_a_repeat_that_has_raised_keeps_a_later_call_from_the_first_attempt(cluster, stalls):
    with stalls.watch() as calls:
        _, done = repeat_unheard(cluster)
    promised(done.ok == (False,), done)
    calls.skip_if_stalled(STALL_S)


def test_a_repeat_whose_cancel_comes_too_late_withdraws_the_block(cluster):
    replica, _ = repeat_unheard(cluster)
    assert not any_hit(replica)
    eventually(lambda: not cluster.nodes[0].stats().blocks)


@together_and_apart
@pytest.mark.parametrize("early", [0, 1])
def test_a_retry_with_an_id_stores_anew_what_is_being_withdrawn(cluster, early):
    """Rank 1 begins at once, and finds the block there."""
    replica = cluster.replica(2)
    store_two_attempts(replica, 7, None)()
    first = replica.ranks[early].offload(8, [b"key"], [1], if_absent=True)
    time.sleep(0.1)
    second = replica.ranks[1 - early].offload(8, [b"key"], [1], if_absent=True)
    assert agreed([first, second]).verdicts == (Verdict.STORED,)
    assert any_hit(replica) and replica.holds(2, "second")


@together_and_apart
def test_such_a_retry_can_be_cancelled(cluster):
    replica = cluster.replica(2)
    store_two_attempts(replica, 7, None)()
    retries = [e.offload(8, [b"key"], [1], if_absent=True) for e in replica.ranks]
    retries[1].cancel()
    assert agreed(retries).verdicts == (Verdict.FAILED,)
    eventually(lambda: not cluster.nodes[0].stats().blocks)


@together_and_apart
@pytest.mark.parametrize(("op_id", "label"), [(8, None), (None, "retry")])
def test_a_retry_hits_a_first_attempt_that_every_rank_has_repeated(cluster, op_id, label):
    replica = cluster.replica(2)
    store_two_attempts(replica, 7, None)()
    time.sleep(0.1)  # its peer is a little slower
    first = replica.ranks[0].offload(op_id, [b"key"], [1], label=label, if_absent=True)
    repeat(replica.ranks[1], 7, None)
    second = replica.ranks[1].offload(op_id, [b"key"], [1], label=label, if_absent=True)
    assert agreed([first, second]).verdicts == (Verdict.HIT,) and any_hit(replica)
