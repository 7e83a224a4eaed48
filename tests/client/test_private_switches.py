"""A private name never forms between ranks whose switches leave their weights in doubt."""

import asyncio
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import pytest
from cluster import eventually

from kvpact import Pressure
from kvpact.aio import AsyncExecutor


def stores(replica):
    return replica.run("offload", [b"key"], [0]).ok[0]


def switch(replica, *ranks, **options):
    for rank in ranks:
        replica.ranks[rank].switch_generation(None, **options)


def all_say(replica, text):
    eventually(lambda: all(text in executor.stats().obstacle for executor in replica.ranks))


@pytest.mark.parametrize("before", ["nothing", "a call", "a call on one rank", "a given name"])
@pytest.mark.parametrize(("quick", "slow"), [(0, 1), (1, 0)])
def test_a_rank_that_is_an_update_ahead_is_waited_for(cluster, before, quick, slow):
    replica = cluster.replica(2, generation="g1" if before == "a given name" else None)
    if before == "a call":
        assert stores(replica)
    elif before == "a call on one rank":
        replica.ranks[slow].lookup(next(replica.ids), [b"key"])
    switch(replica, quick, quick, slow)
    all_say(replica, f"switch_generation(None) on rank {slow}")
    call = replica.ranks[quick].offload(next(replica.ids), [b"key"], [0])
    assert call.pressure is Pressure.AWAITING_SWITCH
    switch(replica, slow)
    assert stores(replica.wait_ready())


def test_the_first_update_is_waited_for_even_if_no_call_came_before(cluster):
    replica = cluster.replica(2, generation=None)
    switch(replica, 0)
    assert not stores(replica)


@pytest.mark.parametrize(("repeater", "other"), [(0, 1), (1, 0)])
def test_a_repeated_switch_makes_no_name_at_later_updates_until_the_caller_vouches(
    cluster, repeater, other
):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    switch(replica, repeater, 0, 1)
    for rank in (other, repeater, repeater, other):  # the counts are level after the first
        assert not stores(replica)
        switch(replica, rank)
    assert not stores(replica)
    all_say(replica, f"switch_generation(None, same_weights=True) on rank {other}")
    switch(replica, other, same_weights=True)
    for first in (other, repeater):
        assert stores(replica)
        switch(replica, first)
        assert not stores(replica)
        switch(replica, 1 - first)
    assert stores(replica)


@pytest.mark.parametrize(("quick", "slow"), [(0, 1), (1, 0)])
def test_a_call_in_the_middle_of_an_update_costs_only_that_call(cluster, quick, slow):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    for first in (quick, quick, slow):
        switch(replica, first)
        assert not stores(replica)
        switch(replica, 1 - first)
        assert stores(replica)


@pytest.mark.xfail(strict=True, reason="K206: it looks just like a repeated switch")
@pytest.mark.parametrize("unused_updates", [0, 1])
def test_a_call_in_the_middle_of_an_update_does_no_harm_after_a_name_that_was_never_used(
    cluster, unused_updates
):
    replica = cluster.replica(2, generation=None)
    switch(replica, *[0, 1] * unused_updates, 0)
    stores(replica)
    switch(replica, 1)
    assert stores(replica)


@pytest.mark.xfail(strict=True, reason="K8: it makes the very calls of an update")
def test_a_plain_switch_that_stands_for_no_update_is_not_counted(cluster):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    switch(replica, 0)  # against the manual
    switch(replica, 1)  # to new weights, which rank 0 has yet to load
    assert not stores(replica)


@pytest.mark.xfail(strict=True, reason="K8: they make the very calls of ranks with equal weights")
def test_ranks_that_open_together_with_different_weights_share_no_name(cluster):
    assert not stores(cluster.replica(2, generation=None))


@pytest.mark.parametrize("step", ["cancel_all", "take_all"])
def test_a_switch_that_raised_and_is_made_again_is_one_update(cluster, step):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    interrupted = patch.object(replica.ranks[0]._calls, step, side_effect=KeyboardInterrupt)
    with interrupted, pytest.raises(KeyboardInterrupt):
        switch(replica, 0)
    switch(replica, 0, 1)
    assert stores(replica)


def test_a_cancelled_switch_that_is_made_again_is_one_update(cluster):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)

    async def cancel_and_repeat(executor):
        cache = AsyncExecutor(executor)
        cancelled = asyncio.create_task(cache.switch_generation(None))
        await asyncio.sleep(0)
        cancelled.cancel()
        await asyncio.wait([cancelled])
        eventually(lambda: executor._switched)  # it went on
        await cache.switch_generation(None)

    asyncio.run(cancel_and_repeat(replica.ranks[0]))
    switch(replica, 1)
    assert stores(replica)


def test_a_rank_that_has_returned_to_a_name_is_not_level_with_one_that_has_just_left_it(cluster):
    replica = cluster.replica(2, generation="g1")
    switch(replica, 0, 1)
    for executor in replica.ranks:
        executor.switch_generation("g1", same_weights=True)
        executor.switch_generation(None)
        assert stores(replica) == (executor.rank == 1)


def test_a_switch_with_the_same_weights_stands_for_no_update(cluster):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    switch(replica, 0, 0, 1, same_weights=True)
    assert stores(replica)
    switch(replica, 0, same_weights=True)
    switch(replica, 1)
    assert not stores(replica)


def test_ranks_that_come_from_different_names_are_not_level(cluster):
    replica = cluster.replica(2, generation="g1")
    replica.ranks[0].switch_generation("g2")
    switch(replica, 0, 1)
    assert not stores(replica)
    switch(replica, 0, 1, same_weights=True)
    assert stores(replica)


def test_ranks_that_make_the_same_switches_get_a_name_whatever_came_before(cluster):
    replica = cluster.replica(2, generation=None)
    for number, names in enumerate(itertools.product([None, "given"], repeat=3)):
        if number % 3 == 0:
            replica.ranks[1].close()
            replica.ranks[1] = replica.open_rank(1)
            switch(replica, 0, same_weights=True)
            assert stores(replica.wait_ready())
        for executor in replica.ranks:
            for name in (*names, None):
                executor.switch_generation(name, same_weights=bool(name))
        assert stores(replica.wait_ready())


@pytest.mark.parametrize("used", [False, True])
@pytest.mark.parametrize("order", [(0, 1, 0, 1), (1, 0, 0, 1)])
def test_no_plain_switch_brings_a_restarted_rank_in(cluster, used, order):
    replica = cluster.replica(2, generation=None)
    assert not used or stores(replica)
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1)
    all_say(replica, "switch_generation(None, same_weights=True) on rank 0")
    for rank in order:
        assert not stores(replica)
        switch(replica, rank)
    all_say(replica, "switch_generation(None, same_weights=True) on rank 0, 1")
    switch(replica, 0, 1, same_weights=True)
    assert stores(replica)


@pytest.mark.parametrize("vouching", [(0,), (0, 1), (1, 0)])
def test_the_restarted_rank_may_vouch_too_or_not(cluster, vouching):
    replica = cluster.replica(2, generation=None)
    for _ in range(2):
        assert stores(replica.wait_ready())
        replica.ranks[1].close()
        replica.ranks[1] = replica.open_rank(1)
        replica.wait_ready()
        switch(replica, *vouching, same_weights=True)
    assert stores(replica.wait_ready())


def test_ranks_that_all_restart_one_after_another_need_the_word_too(cluster):
    replica = cluster.replica(3, generation=None)
    assert stores(replica)
    for rank in range(3):
        replica.ranks[rank].close()
        replica.ranks[rank] = replica.open_rank(rank)
        assert not stores(replica.wait_ready())
    switch(replica, 0, 1, 2, same_weights=True)
    assert stores(replica)


def test_ranks_that_all_restart_together_need_no_word(cluster):
    replica = cluster.replica(3, generation=None)
    assert stores(replica)
    replica.close()
    replica.ranks = [replica.open_rank(rank) for rank in range(3)]
    assert stores(replica.wait_ready())


@pytest.mark.parametrize("used", [False, True])
def test_a_rank_that_restarts_under_a_name_which_its_peers_have_left_needs_the_word(cluster, used):
    replica = cluster.replica(2, generation="g1")
    switch(replica, 0, 1)
    assert not used or stores(replica)
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1)
    replica.wait_ready()
    for rank in (1, 0, 1):
        switch(replica, rank)
        assert not stores(replica)
    all_say(replica, "switch_generation(None, same_weights=True) on rank 0, 1")
    switch(replica, 0, 1, same_weights=True)
    assert stores(replica)


@pytest.mark.parametrize("vouched", [False, True])
def test_a_rank_that_restarts_under_the_current_name_needs_the_word_for_a_private_one(
    cluster, vouched
):
    """An update may have passed it by while it was down, and have yet to reach its peer."""
    replica = cluster.replica(2, generation="g1")
    restart(replica, 1)
    assert stores(replica)
    switch(replica, 0, 1, same_weights=vouched)
    assert stores(replica) == vouched


def test_a_peers_word_does_not_make_a_restarted_ranks_count_from_a_name_good(cluster):
    replica = cluster.replica(2, generation="g1")
    switch(replica, 0, 0, 1, 1)
    restart(replica, 1)
    switch(replica, 1)  # to the weights of the second update
    switch(replica, 0, same_weights=True)
    switch(replica, 1)
    assert not stores(replica)


def test_ranks_may_switch_before_they_have_met(cluster):
    replica = cluster.replica(2, generation=None, ready=False)
    switch(replica, 0, 1)
    assert stores(replica.wait_ready())


@pytest.mark.parametrize("first", [0, 1])
def test_a_restarted_rank_that_was_vouched_for_is_waited_for_at_the_next_update(cluster, first):
    replica = cluster.replica(2, generation=None)
    assert stores(replica)
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1)
    switch(replica, 0, same_weights=True)
    switch(replica.wait_ready(), first)
    assert not stores(replica)
    switch(replica, 1 - first)
    assert stores(replica)


def restart(replica, rank):
    replica.ranks[rank].close()
    replica.ranks[rank] = replica.open_rank(rank)
    replica.wait_ready()


def vouch_with_a_call_in_between(replica):
    *quick, slow = range(len(replica.ranks))
    switch(replica, *quick, same_weights=True)
    replica.ranks[0].lookup(next(replica.ids), [b"key"])
    switch(replica, slow, same_weights=True)


@pytest.mark.parametrize("before", ["opening", "a restart", "a call between the words"])
@pytest.mark.parametrize("slow", [0, -1])
@pytest.mark.parametrize("ranks", [2, 4])
def test_the_word_on_every_rank_and_a_barrier_make_a_name_though_a_rank_lags(
    cluster, ranks, slow, before
):
    replica, barrier = cluster.replica(ranks, generation=None), threading.Barrier(ranks)
    if before != "opening":
        assert stores(replica)
        restart(replica, ranks - 1)
    if before == "a call between the words":
        vouch_with_a_call_in_between(replica)

    def as_in_the_manual(executor, op_id):
        barrier.wait(30)
        time.sleep(0.05 * (executor is replica.ranks[slow]))
        executor.switch_generation(None, same_weights=True)
        barrier.wait(30)
        return executor.offload(op_id, [b"key"], [0]).result(10).ok[0]

    with ThreadPoolExecutor(ranks) as threads:
        for _ in range(2):
            assert all(threads.map(as_in_the_manual, replica.ranks, [next(replica.ids)] * ranks))


@pytest.mark.parametrize("before", ["opening", "a restart", "an update", "an odd switch"])
@pytest.mark.parametrize("ranks", [2, 3])
def test_the_word_on_every_rank_needs_no_barrier(cluster, ranks, before):
    replica = cluster.replica(ranks, generation=None)
    if before == "a restart":
        restart(replica, ranks - 1)
    elif before != "opening":
        assert stores(replica)
        switch(replica, *range(ranks) if before == "an update" else [ranks - 1])
    for _ in range(2):
        vouch_with_a_call_in_between(replica)
        assert stores(replica.wait_ready())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K281: it looks like a third round")
def test_the_word_needs_no_barrier_though_no_call_has_followed_the_last(cluster):
    replica = cluster.replica(2, generation=None)
    switch(replica, 0, 1, 0, same_weights=True)
    stores(replica)
    switch(replica, 1, same_weights=True)
    assert stores(replica)


def test_one_ranks_word_makes_no_new_name_once_all_have_vouched_and_used_the_last(cluster):
    replica = cluster.replica(2, generation=None)
    for first in (0, 1, 1):
        assert stores(replica)
        switch(replica, first, same_weights=True)
        assert not stores(replica)
        switch(replica, 1 - first, same_weights=True)
    assert stores(replica)


def test_the_word_for_one_restart_does_not_bring_in_the_next(cluster):
    replica = cluster.replica(2, generation=None)
    stores(replica)
    restart(replica, 1)
    switch(replica, 0, 1, same_weights=True)
    switch(replica, 0)  # to new weights, with which it restarts
    restart(replica, 0)
    assert not stores(replica)
    switch(replica, 1)
    switch(replica, 0, 1, same_weights=True)
    assert stores(replica)


@pytest.mark.parametrize("peer", ["has yet to leave the name", "loses its executor"])
def test_a_rank_that_restarts_under_a_name_which_it_has_left_always_needs_the_word(cluster, peer):
    replica = cluster.replica(2, generation="g1")
    if peer == "loses its executor":
        switch(replica, 1, 0)
        restart(replica, 1)
        os.kill(replica.ranks[0].stats().executor_pid, signal.SIGKILL)
        eventually(lambda: replica.ranks[0].stats().executor_restarts)
    else:
        switch(replica, 1)
        restart(replica, 1)
        switch(replica, 0)
    switch(replica.wait_ready(), 1)  # the second update, which rank 0 has yet to load
    assert not stores(replica.wait_ready())
