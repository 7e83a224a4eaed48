"""A drive takes all of its bytes a day, and no more."""

import random
from math import inf, nan

import pytest

from kvpact.node.disk.budget import DAY_S, SAVED_S, Budget


@pytest.mark.parametrize("seed", range(20))
def test_no_stretch_of_time_takes_more_than_it_earns_and_can_have_saved(seed):
    rng, now, taken = random.Random(seed), 0, []
    budget = Budget.daily(10 * DAY_S, now)
    for _ in range(300):
        now += rng.choice([0, 0, 1, 600, 600, rng.randrange(DAY_S)])
        if budget.take(count := rng.randrange(10 * SAVED_S // 3), now):
            taken.append((now, count))
    assert 20 < len(taken) < 300
    for first, (start, _) in enumerate(taken):
        total = 0
        for at, count in taken[first:]:
            total += count
            assert total <= 10 * min(at, at - start + SAVED_S)


def test_a_busy_drive_gets_all_of_it():
    budget = Budget.daily(DAY_S, 0)
    assert sum(100 * budget.take(100, now) for now in range(0, DAY_S + 1, 30)) == DAY_S


def test_quiet_hours_pay_for_a_peak():
    budget = Budget.daily(DAY_S, 0)
    assert sum(100 * budget.take(100, 9 * DAY_S) for _ in range(1000)) == SAVED_S


def test_a_block_larger_than_the_savings_and_overheads_are_paid_back():
    budget = Budget.daily(DAY_S, 0)
    assert not budget.take(DAY_S, SAVED_S - 1)
    assert budget.take(DAY_S, SAVED_S)
    budget.charge(50, SAVED_S)
    assert not budget.take(1, DAY_S + 50)
    assert budget.take(1, DAY_S + 51)


def test_a_clock_that_goes_back_and_forth_earns_once():
    budget = Budget.daily(DAY_S, 100)
    assert [budget.spare_bytes(now) for now in (110, 0, 110, 111)] == [10, 10, 10, 11]


def test_no_limit_allows_anything_at_once():
    budget = Budget.daily(inf, 0)
    assert all(budget.take(1 << 60, now) for now in (0, 0, 1))


@pytest.mark.parametrize("bytes_a_day", [0, -1, nan])
def test_a_budget_of_nothing_is_refused(bytes_a_day):
    with pytest.raises(ValueError, match="more than 0"):
        Budget.daily(bytes_a_day, 0)
