"""Blocks with two copies under simulated faults, and the bugs that those must catch."""

from functools import partial

import pytest
from planted import assert_caught

from simulation.membership import simulate
from simulation.membership.copies import BUGS, STORIES

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("story", STORIES)
def test_the_promises_hold(story, seed):
    counts = simulate(seed, story=STORIES[story])
    assert counts["stored"] and counts["hit"]


@pytest.mark.timeout(300)
@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug):
    plant, promise, story = BUGS[bug]
    assert_caught(plant, promise, partial(simulate, story=STORIES[story]), 20)
