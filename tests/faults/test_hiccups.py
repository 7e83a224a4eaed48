"""A pause that is too short to count as silence costs nothing once it is over."""

import os
import signal
import time

import pytest
from cluster import agreed


@pytest.mark.slow
@pytest.mark.parametrize("paused", [0, 2])
def test_a_hiccup_that_is_over_ends_no_epoch(cluster, paused):
    replica = cluster.replica(3, peer_timeout_s=20)
    before = replica.ranks[paused].stats()
    os.kill(before.executor_pid, signal.SIGSTOP)
    time.sleep(0.55)
    os.kill(before.executor_pid, signal.SIGCONT)
    early = [replica.ranks[rank].offload(1, [b"key"], [0], if_absent=True) for rank in (0, 2)]
    time.sleep(1.6)
    assert all(agreed([*early, replica.ranks[1].offload(1, [b"key"], [0], if_absent=True)]).ok)
    assert replica.ranks[paused].stats().epoch == before.epoch
