"""Two live processes claim one rank."""

import os
import signal
import time

import pytest
from cluster import eventually


def stores(replica):
    return replica.run("offload", [b"key"], [0]).ok[0]


@pytest.mark.slow
@pytest.mark.parametrize("size", [2, 3])
def test_a_replaced_rank_that_thaws_does_not_disturb_the_new_one(cluster, size):
    replica = cluster.replica(size)
    old = cluster.enter_context(replica.ranks[-1])
    os.kill(pid := old.stats().executor_pid, signal.SIGSTOP)
    try:
        replica.ranks[-1] = replica.open_rank(size - 1, listen=cluster.address())
        eventually(lambda: stores(replica))
    finally:
        os.kill(pid, signal.SIGCONT)
    eventually(lambda: stores(replica) and "replaced" in old.stats().obstacle)
    until_s = time.monotonic() + 2
    while time.monotonic() < until_s:
        assert not old.stats().ready
        stores(replica)  # which checks that the ranks agree


@pytest.mark.slow
def test_a_newcomer_waits_while_another_process_answers_at_the_ranks_address(cluster):
    replica = cluster.replica(3)
    newcomer = cluster.enter_context(replica.open_rank(2, listen=cluster.address()))
    eventually(lambda: "another process is rank 2" in newcomer.stats().obstacle)
    with pytest.raises(TimeoutError, match="another process is rank 2"):
        newcomer.wait_ready(2)
    eventually(lambda: stores(replica))
    replica.ranks[2].close()
    replica.ranks[2] = newcomer
    eventually(lambda: stores(replica))
