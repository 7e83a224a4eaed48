"""The shipped terms of a fixed list's nodes while their address moves, and planted bugs."""

from types import SimpleNamespace
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact.store import terms
from simulation.clock import Clock
from simulation.membership import addresses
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
    def failed(dial, _):
        dial._term.found_itself(dial._dialled_s, dial._clock())

    return patch.object(terms._Dial, "_failed", failed)


def one_dial_renews_the_term():
    real = terms._Streak.add
    return patch.object(terms._Streak, "add", lambda *dial: max(real(*dial), 1.01 * terms.GAP_S))


def term_is_too_short():
    return patch.object(terms, "TERM_S", 9.5)


@pytest.mark.parametrize(
    ("bug", "promise"),
    [
        (newcomer_does_not_wait, "one owner"),
        (term_never_runs_out, "one owner"),
        (new_term_keeps_old_keys, "one write"),
        (any_failed_dial_keeps_the_term, "one owner"),
        (one_dial_renews_the_term, "one owner"),
        (term_is_too_short, "saved means readable"),
    ],
)
def test_a_planted_bug_is_caught(bug, promise):
    assert_caught(bug, promise, simulate_moves, 100)


def test_a_node_whose_own_dials_are_turned_away_has_no_old_keys_after_another_has_served():
    for away_s in range(7, 15):
        world = SimpleNamespace(clock=(clock := Clock(0)), rng=clock.rng)
        home, other = addresses._Node(world), addresses._Node(world)
        world.target = home
        clock.run(30)
        before, world.target, home.refused_until_s = home.name(), other, 30 + away_s
        clock.run(30 + away_s)
        has_served, world.target = other.name(), home
        clock.run(90)
        assert not (has_served and home.name() == before)


def test_a_term_is_saved_before_a_key_is_named_by_it():
    world = SimpleNamespace(clock=(clock := Clock(0)), rng=clock.rng)
    node = world.target = addresses._Node(world)
    while not (name := node.name()):
        clock.run(clock.now + 0.001)
    node.alive, world.target = False, addresses._Node(world, node)
    assert world.target.name() == name
