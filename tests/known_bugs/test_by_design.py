"""Open bugs that need no load: a default, or a simulated run. The README describes each."""

from collections import Counter
from types import SimpleNamespace

import pytest
from raw import RawLink

from kvpact.timing import TERM_S
from kvpact.wire.links import Refusal
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.membership import addresses
from simulation.scenarios import flooded, simulate


@pytest.mark.xfail(reason="K2", strict=True, raises=Violation)
def test_an_address_that_returns_for_a_moment_has_one_owner():
    addresses.simulate_moves(392)


@pytest.mark.xfail(reason="K5", strict=True, raises=AssertionError)
def test_a_node_that_was_frozen_with_its_clock_serves_no_plain_key_after_another_has():
    clock = Clock(0)
    world = SimpleNamespace(clock=clock, rng=clock.rng, counts=Counter())
    frozen, other = addresses._Node(world), addresses._Node(world)
    world.target = frozen
    clock.run(2 * TERM_S)
    before, stopped_s = frozen.name(), frozen.clock()
    frozen.paused_until_s, world.target = 6 * TERM_S, other
    clock.run(6 * TERM_S)
    frozen.clock = lambda: stopped_s
    assert not (before and other.name() and frozen.name() == before)


@pytest.mark.xfail(reason="K26", strict=True, raises=AssertionError)
def test_a_node_with_default_settings_turns_a_caller_without_a_secret_away(cluster):
    with RawLink(cluster.node().address) as stranger:
        assert isinstance(stranger.shake_hands(), Refusal)


@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="K27", strict=False, raises=Violation)
@pytest.mark.parametrize("seed", [2, 5])
def test_a_flood_leaves_nine_tenths_of_the_goodput(seed):
    simulate(seed, scenario=flooded)
