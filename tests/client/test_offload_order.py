"""The order of a replica's offloads of one plain key."""

import os
import signal
from itertools import combinations
from math import inf
from random import Random

import pytest
from cluster import agreed, eventually

from kvpact.agreement.messages import NO_ID, Offer
from kvpact.agreement.pairing import Pairer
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


@pytest.mark.parametrize("seed", range(200))
def test_ranks_start_offloads_in_one_order_that_keeps_what_all_of_them_submitted(seed):
    """Even calls have ids. Odd ones have names, and each rank submits those where it likes."""
    rng, ranks, pairer = Random(seed), range(2), Pairer(2, inf)
    keys = {call: bytes(rng.sample(range(3), rng.randint(1, 2))) for call in range(7)}
    submits = [[0, 2, 4, 6] for _ in ranks]  # by handle
    for own in submits:
        for name in (1, 3, 5):
            own.insert(rng.randint(0, len(own)), name)
    orders, starts, ended = [OffloadOrder() for _ in ranks], [[] for _ in ranks], set()
    made, heard, last_id, known = [0, 0], [0, 0], [NO_ID, NO_ID], [set(), set()]
    for _ in range(500):
        order, step = orders[rank := rng.choice(ranks)], rng.random()
        if step < 0.4 and (handle := made[rank]) < len(keys):
            made[rank] += 1
            call = submits[rank][handle]
            op_id = None if call % 2 else call
            order.enter(handle, b"\1" * len(keys[call]), keys[call], op_id, last_id[rank])
            if op_id is None:
                pairer.take(rank, Offer(0, bytes([call]), handle, last_id[rank]), 0, 0)
            else:
                order.passed(op_id, 0)
                last_id[rank] = op_id
                known[rank].add(handle)
        elif step < 0.8 and heard[rank] < len(pairer.pairings):
            pairing = pairer.pairings[heard[rank]]
            heard[rank] += 1
            order.paired(pairing.handles[rank], pairing.after, inf, pairing.all_after)
            known[rank].add(pairing.handles[rank])
        elif busy := [handle for handle in starts[rank] if (rank, handle) not in ended]:
            ended.add((rank, handle := rng.choice(busy)))
            order.leave(handle, 0)
        starts[rank] += [h for h in known[rank] - {*starts[rank]} if not order.holds_up(h)]
    started = [[submits[rank][handle] for handle in starts[rank]] for rank in ranks]
    assert [len(own) for own in started] == [len(keys)] * 2
    for one, other in combinations(keys, 2):
        if set(keys[one]) & set(keys[other]):
            [goes_first] = {own.index(one) < own.index(other) for own in started}
            assert goes_first in {own.index(one) < own.index(other) for own in submits}


def test_a_named_offload_does_not_wait_for_the_id_that_an_earlier_one_follows():
    order = OffloadOrder()
    for handle, after in enumerate([9, 4]):
        order.enter(handle, b"\1", bytes([handle]), None)
        order.paired(handle, after, inf)
    order.passed(4, 0)
    assert (order.freed, order.holds_up(0), order.holds_up(1)) == ([1], True, False)


def test_an_offload_of_another_key_does_not_reverse_a_label_and_an_id(cluster):
    replica = cluster.replica(2)
    replica.fill(0, "old")
    replica.fill(1, "new")
    for turn in range(20):
        key, calls = b"%d" % turn, []
        three = [(None, [key], [0], turn), (turn, [key], [1], None), (None, [b"other"], [2], turn)]
        for rank, own in zip(replica.ranks, (three, [three[2], *three[:2]]), strict=True):
            calls += [rank.offload(*call, label=label) for *call, label in own]
        assert all(all(call.result(10).ok) for call in calls)
        assert all(replica.run("reload", [key], [3]).ok) and replica.holds(3, "new")


def test_a_label_that_a_rank_skipped_does_not_hold_up_the_next_one_after_an_id(cluster):
    replica = cluster.replica(2, peer_timeout_s=15)
    replica.ranks[0].offload(None, [b"key"], [0], label="skipped")
    assert all(replica.run("offload", [b"other"], [1]).ok)
    calls = [rank.offload(None, [b"key"], [2], label="next") for rank in replica.ranks]
    assert all(agreed(calls, timeout_s=8).ok)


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
