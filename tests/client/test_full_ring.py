"""What the scheduler asks for while its executor is held up, and its ring is full."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest
from cluster import agreed, eventually, pause_executor, resume_executor, together_and_apart

from kvpact.ipc.records import LOOKUP, Cancel, Refused


@contextmanager
def full_ring(executor):
    pause_executor(pid := executor.stats().executor_pid)
    try:
        # Neither does anything. With small ones alone, it takes so long that peers give up.
        for filler in (Refused(LOOKUP, 0, bytes(4096), by_all=True), Cancel(0)):
            while executor._calls.send(filler):
                pass
        yield
    finally:
        resume_executor(pid)


@together_and_apart
def test_every_cancel_gets_through(cluster):
    replica = cluster.replica(2, peer_timeout_s=60)
    first, second = replica.ranks
    calls = [first.offload(None, [b"%d" % n], [0], label=n, if_absent=True) for n in range(100)]
    with full_ring(first):
        for call in calls * 2:
            call.cancel()
    for n, call in enumerate(calls):
        assert call.result(10).ok == (False,)
        assert agreed(
            [call, second.offload(None, [b"%d" % n], [0], label=n, if_absent=True)]
        ).ok == (False,)


def test_a_private_switch_gets_through(cluster):
    replica = cluster.replica(1, generation=None)
    [executor] = replica.ranks
    assert all(replica.run("offload", [b"key"], [0]).ok)
    with full_ring(executor), patch.object(executor._calls, "send", lambda *_: False):
        executor.switch_generation(None)
    eventually(lambda: all(replica.run("offload", [b"key"], [0]).ok))


@together_and_apart
def test_a_repeat_gets_through(cluster):
    replica = cluster.replica(2)
    assert all(
        agreed(
            [executor.offload(7, [b"key"], [0], if_absent=True) for executor in replica.ranks]
        ).ok
    )
    with full_ring(replica.ranks[1]), pytest.raises(ValueError, match="does not rise"):
        replica.ranks[1].offload(7, [b"key"], [0], if_absent=True)
    eventually(lambda: not cluster.nodes[0].stats().blocks)
