"""Racks are lost and prompts go viral in both simulations, and their planted bugs are caught."""

from functools import partial

import pytest
from planted import assert_caught

from simulation import membership, racks
from simulation.membership import racks as mapped
from simulation.scenarios import simulate

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("scenario", [racks.lost_rack, racks.viral_prompt, racks.late_news])
def test_the_promises_hold_on_a_fixed_list(scenario, seed):
    assert simulate(seed, scenario=scenario).counts["matches judged"]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("story", mapped.STORIES)
def test_the_promises_hold_in_a_map(story, seed):
    assert membership.simulate(seed, story=mapped.STORIES[story])["hit"]


@pytest.mark.timeout(300)
@pytest.mark.parametrize("name", racks.BUGS)
def test_a_planted_bug_is_caught_on_a_fixed_list(name):
    bug, promise, given = racks.BUGS[name]
    assert_caught(bug, promise, partial(simulate, ranks=1, **given), 20)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("name", mapped.BUGS)
def test_a_planted_bug_is_caught_in_a_map(name):
    assert_caught(*mapped.BUGS[name], partial(membership.simulate, story=mapped.lost_rack), 20)
