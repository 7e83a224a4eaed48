"""`deadline_s=` brings a rank's vote forward."""

import math
import time

import pytest
from cluster import agreed, together_and_apart

from kvpact import Reason

CALLS = {"offload": {"slots": [0], "if_absent": True}, "reload": {"slots": [0]}, "lookup": {}}


@together_and_apart
@pytest.mark.parametrize("kind", CALLS)
def test_a_call_that_cannot_be_voted_on_ends_at_its_deadline(cluster, kind):
    executor = cluster.replica(2, peer_timeout_s=60).ranks[0]  # its peer never makes the call
    submission = getattr(executor, kind)(None, [b"key"], label=1, deadline_s=0.05, **CALLS[kind])
    assert submission.result(20).reasons == (Reason.DEADLINE,)
    assert executor.stats().reasons["deadline"] == 1


@together_and_apart
@pytest.mark.parametrize("label", [None, "request"])
def test_a_match_with_no_time_at_all_gives_keys_that_can_be_used(cluster, label):
    ranks = cluster.replica(2, peer_timeout_s=60).ranks
    op_id = None if label else 1
    matches = [rank.match(op_id, [b"hash"], label=label, deadline_s=0) for rank in ranks]
    keys = matches[0].result(20).keys
    offloads = [rank.offload(1, keys, [0]) for rank in ranks]
    assert all(all(offload.result(20).ok) for offload in offloads)


@together_and_apart
@pytest.mark.parametrize("deadline_s", [30, math.inf])
def test_a_distant_deadline_changes_nothing(cluster, deadline_s):
    replica = cluster.replica(2)
    assert all(agreed(replica.submit("offload", [b"key"], [0], deadline_s=deadline_s)).ok)


def test_a_bad_deadline_raises_and_changes_nothing(cluster):
    [executor] = cluster.replica(1).ranks
    for bad, error in ((-1, ValueError), (math.nan, ValueError), ("1", TypeError)):
        with pytest.raises(error, match="deadline_s"):
            executor.reload(1, [b"key"], [0], deadline_s=bad)
    assert executor.reload(1, [b"key"], [0]).result(20).reasons == (Reason.ABSENT,)


@together_and_apart
@pytest.mark.parametrize("hasty", [0, 1])
def test_one_ranks_deadline_ends_its_peers_wait_for_a_paused_node(cluster, hasty):
    """Without it they would wait until the node is taken for silent, and blame it."""
    well, paused = cluster.node(), cluster.node()
    replica, key_on = cluster.replica(3), {}
    for key in (bytes([n]) for n in range(32)):
        before = well.stats().slices_in
        assert all(replica.run("offload", [key], [0]).ok)
        key_on[well if well.stats().slices_in > before else paused] = key
    keys = [key_on[well], key_on[paused]]
    paused.pause()
    reloads = [
        executor.reload(1, keys, [0, 1], deadline_s=0.3 if rank == hasty else None)
        for rank, executor in enumerate(replica.ranks)
    ]
    assert agreed(reloads).reasons == (None, Reason.DEADLINE)
    assert all(min(executor.stats().nodes.values()) == 1 for executor in replica.ranks)


@together_and_apart
@pytest.mark.parametrize("hasty", [0, 1, 2])
def test_a_deadline_that_comes_before_a_labelled_call_is_paired_reaches_the_peers(cluster, hasty):
    node = cluster.node()
    ranks = cluster.replica(3, peer_timeout_s=60).ranks
    node.pause()
    first = ranks[hasty].match(None, [b"hash"], label="request", deadline_s=0)
    time.sleep(0.1)
    rest = [rank.match(None, [b"hash"], label="request") for rank in ranks if rank.rank != hasty]
    assert agreed([first, *rest]).reasons == (Reason.DEADLINE,)
