"""A ban from another fixed list hides blocks and destroys none, and the checks would notice."""

from functools import partial

import pytest
from planted import assert_caught

from simulation import bugs
from simulation.foreign_bans import foreign_bans
from simulation.scenarios import simulate

BUGS = {
    bugs.notice_hides_nothing: "revoked",
    bugs.node_gives_no_notice: "revoked",
    bugs.foreign_ban_enters_the_log: "saved means readable",
    bugs.notice_outlasts_its_node: "saved means readable",
}


@pytest.mark.parametrize("retires", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_its_blocks_miss_until_the_node_that_has_it_is_emptied(seed, retires):
    counts = simulate(seed, scenario=foreign_bans, retires=retires).counts
    assert counts["reads of hidden blocks"] and counts["reads of spared blocks"]


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug):
    assert_caught(bug, BUGS[bug], partial(simulate, scenario=foreign_bans), 20)
