"""The shipped terms of a fixed list's nodes while their address moves, and planted bugs."""

from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact.store import terms
from simulation.membership.addresses import simulate_moves


@pytest.mark.parametrize(
    "seeds", [range(5), pytest.param(range(5, 200), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_no_replaced_write_is_served_while_an_address_moves(seeds):
    assert all(simulate_moves(seed)["hit"] for seed in seeds)


def newcomer_does_not_wait():
    return patch.object(terms, "NEWCOMER_S", 0)


def term_never_runs_out():
    return patch.object(terms.Term, "salt", lambda term, _: term._salt or None)


def new_term_keeps_old_keys():
    return patch.object(terms, "salted", lambda ids, _: [ids])


def any_failed_dial_keeps_the_term():
    return patch.object(terms._Dial, "got_through", True)


def one_dial_renews_the_term():
    real = terms._Streak.add
    return patch.object(terms._Streak, "add", lambda *dial: max(real(*dial), 1.01 * terms.GAP_S))


def only_finding_itself_keeps_the_term():
    return patch.object(terms.Term, "found_nobody", lambda *_: None)


@pytest.mark.parametrize(
    ("bug", "promise"),
    [
        (newcomer_does_not_wait, "one owner"),
        (term_never_runs_out, "one owner"),
        (new_term_keeps_old_keys, "one write"),
        (any_failed_dial_keeps_the_term, "one write"),
        (one_dial_renews_the_term, "one owner"),
        (only_finding_itself_keeps_the_term, "saved means readable"),
    ],
)
def test_a_planted_bug_is_caught(bug, promise):
    assert_caught(bug, promise, simulate_moves, 100)
