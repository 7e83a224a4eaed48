"""The order of a replica's offloads of one plain key."""

import os
import signal
from math import inf
from random import Random

import pytest
from cluster import agreed, eventually

from kvpact.executor.operations.offload_order import OffloadOrder


def enter(order, handle, keys):
    order.enter(handle, bytes(map(len, keys)), b"".join(keys), op_id=handle)


@pytest.mark.parametrize("seed", range(20))
def test_an_offload_starts_only_when_all_earlier_ones_of_its_keys_have_ended(seed):
    rng, order, undecided = Random(seed), OffloadOrder(), {}
    started = order.freed
    for turn in range(150):
        if turn < 40:
            undecided[turn] = [bytes([rng.randrange(12)]) for _ in range(rng.randint(1, 3))]
            enter(order, turn, undecided[turn])
            if not order.holds_up(turn):
                started.append(turn)
        earlier = set()
        for handle, keys in undecided.items():
            assert handle not in started or earlier.isdisjoint(keys)
            assert order.holds_up(handle) == (handle not in started)
            earlier.update(keys)
        cancelled = rng.sample(list(undecided), bool(undecided) and rng.random() < 0.2)
        for handle in cancelled + [h for h in started if rng.random() < 0.6]:
            if undecided.pop(handle, None):
                order.leave(handle, turn)
    assert not undecided and len(started) == len(set(started))
    assert not (order._offloads or order._latest)


def test_a_line_gets_further_only_while_its_first_offload_does():
    order = OffloadOrder()
    for handle, keys in enumerate([[b"a"], [b"a", b"b"], [b"b"], [b"c"]]):
        enter(order, handle, keys)
    order.pass_on_progress({0: 5.0, 1: 9.0, 2: 9.0, 3: 9.0}.get)
    assert [order.moved_s(handle) for handle in (1, 2, 3)] == [5.0, 5.0, -inf]
    order.leave(0, -inf)  # it failed
    assert (order.holds_up(1), order.holds_up(2), order.moved_s(2)) == (False, True, 5.0)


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
        assert not replica.ranks[0].offload(7, [b"refused"], [0]).accepted
        replica.ranks[1] = replica.open_rank(1)
    replica.wait_ready()
    calls = [rank.offload(None, [b"other"], [0], label="later") for rank in replica.ranks]
    assert all(agreed(calls, timeout_s=8).ok)
