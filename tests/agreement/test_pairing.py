"""Calls without ids, from the schedulers' counts to the leader's pairs."""

from collections import deque
from random import Random

import pytest

from kvpact import codes
from kvpact.agreement.messages import Entry, Offer
from kvpact.agreement.pairing import Pairer
from kvpact.client.repeats import Repeats

RANKS = 3
OPENED_S = 100.0  # the last rank restarts, and a new epoch begins


def pairings(calls):
    """`calls` has the time, number and rank of offloads of one key, and whether the leader hears
    of each. Returns the numbers that were paired, and those that failed."""
    counts = [Repeats(1.0) for _ in range(RANKS)]
    pairer = Pairer(RANKS, 1.0, lambda entry: None)
    for at_s, number, rank, heard in sorted(calls):
        opened_s = OPENED_S if at_s > OPENED_S else 0
        count = counts[rank].count(0, b"key", int(at_s * 1e9), int(opened_s * 1e9))
        pairer.expire(at_s)
        if heard and opened_s:
            pairer.take(rank, Offer(0, b"key", *count, handle=number), at_s)
    pairer.expire(at_s + 2)
    paired = [pairing.handles for pairing in pairer.pairings if pairing.operation]
    assert all(len(set(numbers)) == 1 for numbers in paired), paired
    failed = {n for pairing in pairer.pairings if not pairing.operation for n in pairing.handles}
    return {numbers[0] for numbers in paired}, failed - {None}


def times(rng):
    """Some calls just before the restart, and later ones at a pace of the seed's choosing."""
    now, mean_gap_s = OPENED_S - rng.uniform(0.1, 4), rng.choice((0.3, 1, 3, 10))
    while now < OPENED_S + 60:
        if abs(now - OPENED_S) > 0.02:
            yield now
        now += 0.02 + rng.expovariate(1 / mean_gap_s)


@pytest.mark.parametrize("seed", range(200))
def test_offloads_are_paired_within_10_s_of_a_restart_however_rare_they_are(seed):
    rng = Random(seed)
    made_s = list(times(rng))
    calls = [
        (at_s + rng.uniform(0, 0.01), number, rank, True)
        for number, at_s in enumerate(made_s)
        for rank in range(RANKS if at_s > OPENED_S else RANKS - 1)
    ]
    paired, _ = pairings(calls)
    assert paired >= {number for number, at_s in enumerate(made_s) if at_s > OPENED_S + 10}


def test_a_call_that_the_leader_never_heard_of_costs_no_later_one():
    calls = [(OPENED_S + 12 * n, n, rank, (n, rank) != (1, 2)) for n in (1, 2) for rank in range(3)]
    assert pairings(calls) == ({2}, {1})


@pytest.mark.parametrize("late_rank", range(RANKS))
def test_a_rest_does_not_pair_a_rank_that_is_one_call_late(late_rank):
    calls = [(OPENED_S - 1, 0, rank, True) for rank in range(RANKS - 1)]
    calls += [
        (OPENED_S + 5 * (number + (rank == late_rank)), number, rank, True)
        for number in (1, 2)
        for rank in range(RANKS)
    ]
    assert pairings(calls) == (set(), {1, 2})


def verdicts(offers, labelled=False, other_calls=False):
    """`offers` has the time and rank of each equal offload of two ranks, whose slices take 3 ms.
    Returns when each verdict was appended, and whether it is `stored`."""
    appended, counts, voting, offers = [], [0, 0], deque(), deque(sorted(offers))
    pairer = Pairer(2, 1.0, lambda entry: appended.append((now, codes.any_yes(entry.codes))))
    for now in (ms / 1000 for ms in range(int(offers[-1][0] * 1000) + 3000)):
        if other_calls:
            pairer.met_s = now - 0.002
        while offers and offers[0][0] <= now:
            rank = offers.popleft()[1]
            pairer.take(rank, Offer(0, b"key", counts[rank], handle=1, labelled=labelled), now)
            counts[rank] += 1
        voting += [(now + 0.003, p.operation) for p in pairer.pairings if p.operation]
        pairer.pairings.clear()
        while voting and voting[0][0] <= now:
            operation = voting.popleft()[1]
            if operation in pairer._undecided:
                pairer.conclude(Entry(operation, codes.whole(codes.STORED)), now)
        pairer.expire(now)
    return appended


@pytest.mark.parametrize("calls", [2, 3, 60])
@pytest.mark.parametrize(("period_s", "ahead_s"), [(0.03, 0.01), (0.2, 0.1), (0.9, 0.5)])
def test_a_rank_that_skips_and_is_then_ahead_gets_nothing_stored(calls, period_s, ahead_s):
    offers = [(n * period_s, 0) for n in range(calls)]
    offers += [(n * period_s - ahead_s, 1) for n in range(1, calls)]
    appended = verdicts(offers, other_calls=calls > 2)  # without those, it looks like a steady lag
    assert appended and not any(stored for _, stored in appended)


def test_a_quick_third_call_does_not_end_the_wait_after_a_skip():
    offers = [(0, 0), (0.3, 1), (0.301, 0), (0.304, 1), (0.31, 0)]
    assert [stored for _, stored in verdicts(offers, other_calls=True)] == [False, False]


@pytest.mark.parametrize("late_s", [0.001, 0.05, 0.95])
def test_a_rank_that_is_merely_late_gets_its_block_stored_and_at_once_under_a_label(late_s):
    offers = [(0, 0), (late_s, 1)]
    [(at_s, stored)], [(labelled_s, _)] = verdicts(offers), verdicts(offers, labelled=True)
    assert stored and at_s <= late_s + min(4 * late_s, 0.75) + 0.005
    assert labelled_s <= late_s + 0.005


@pytest.mark.parametrize("period_s", [0.15, 0.3, 1])
def test_a_steady_lag_fails_nothing_and_soon_delays_no_verdict(period_s):
    appended = verdicts([(n * period_s + rank / 10, rank) for n in range(20) for rank in (0, 1)])
    assert [stored for _, stored in appended] == [True] * 20
    assert appended[-1][0] < 19 * period_s + 0.11


@pytest.mark.parametrize("others", range(24))
@pytest.mark.parametrize("new_leader", [False, True])
def test_ranks_that_forget_a_call_at_different_times_still_pair_it(others, new_leader, monkeypatch):
    """Each rank makes one other call before or after it, so it is one place older on some."""
    monkeypatch.setattr("kvpact.client.repeats.MAX_CALLS", 8)
    counts, pairer = [Repeats(1.0) for _ in range(RANKS)], Pairer(RANKS, 1.0, lambda entry: None)
    for number in range(6):
        for rank, repeats in enumerate(counts):
            for keys in [b"key", b"swapped %d" % number][:: -1 if rank and number % 2 else 1]:
                count = repeats.count(0, keys, 1, 0)
                pairer.take(rank, Offer(0, keys, *count, handle=number, labelled=True), 0)
            for other in range(others * (number % 2)):
                repeats.count(0, b"%d %d" % (number, other), 1, 0)
        assert [pairing.handles for pairing in pairer.pairings] == [[number] * RANKS] * 2
        assert all(pairing.operation for pairing in pairer.pairings)
        pairer.pairings.clear()
        if new_leader:
            pairer = Pairer(RANKS, 1.0, lambda entry: None)


@pytest.mark.parametrize("others", range(24))
@pytest.mark.parametrize("ahead", range(2))
@pytest.mark.parametrize("skipped", [False, True])
def test_forgetting_hides_no_rank_that_is_a_call_ahead(others, ahead, skipped, monkeypatch):
    """A rank's call is refused between two epochs, so the new leader first hears of its next.
    One of its two counts is behind, since the ranks once swapped two calls or it skipped one."""
    monkeypatch.setattr("kvpact.client.repeats.MAX_CALLS", 8)
    counts, pairer = [Repeats(1.0) for _ in range(2)], Pairer(2, 1.0, lambda entry: None)
    if skipped:  # so long ago that the key has faded
        counts[0].count(0, b"key", 1, 0)
    for rank, repeats in enumerate(counts):
        pair = [b"key", b"swapped"][:: -1 if rank and not skipped else 1]
        for keys in [b"%d" % n for n in range(8)] + pair:
            repeats.count(0, keys, 1, 0)
        for other in range(others):
            repeats.count(0, b"other %d" % other, 1, 0)
    counts[ahead].count(0, b"key", 1, 0)
    for rank, repeats in enumerate(counts):
        pairer.take(rank, Offer(0, b"key", *repeats.count(0, b"key", 1, 0), handle=rank), 0)
    assert [pairing.operation for pairing in pairer.pairings] == [None]
