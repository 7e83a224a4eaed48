"""A rank takes all that its limit allows, even while its executor is held up."""

import os

import pytest
from cluster import pause_executor, resume_executor

from kvpact import Pressure


@pytest.mark.parametrize(("calls", "blocks"), [(16, 4096), (4096, 16), (4096, 1)])
def test_matches_are_taken_up_to_the_default_limit(cluster, monkeypatch, calls, blocks):
    [executor] = cluster.replica(1).ranks
    hashes = [os.urandom(64) for _ in range(4096)]
    monkeypatch.setattr(executor, "_pressure", lambda: None)  # however long this takes
    pause_executor(pid := executor.stats().executor_pid)
    try:
        assert all(executor.match(None, hashes[:blocks]).accepted for _ in range(calls))
        assert executor.match(None, hashes[:1]).pressure is Pressure.QUEUE_FULL
        assert executor.lookup(None, hashes).accepted
    finally:
        resume_executor(pid)
    for _ in range(calls + 1):
        calls -= len(executor.poll(20))
        if calls < 0:
            break
    assert calls == -1
