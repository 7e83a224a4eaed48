"""One wrong clock serves no block late and destroys none early, and the checks would notice."""

from collections import Counter
from functools import partial
from types import SimpleNamespace

import pytest
from planted import assert_caught

from simulation import bugs
from simulation.clocks import clocks
from simulation.scenarios import simulate
from simulation.wrong_clocks import WrongClocks

SMALL = {"scenario": clocks, "ranks": 1, "drives": 0, "nodes": 2, "hasty": False}
STEPS = {"events": ["step"]}
REBOOTS = {"events": ["reboot wrong"]}
BUGS = {
    bugs.no_date_hides_a_write: ("expired", {"events": ["reboot", "freeze"]}),
    bugs.store_date_is_the_executors_own: ("saved means readable", REBOOTS | {"whose": "rank"}),
    bugs.reads_go_by_the_earlier_date: ("expired", REBOOTS | {"nodes": 1}),
    bugs.write_takes_a_date_in_doubt: ("saved means readable", STEPS | {"nodes": 1}),
    bugs.store_date_is_always_in_doubt: ("work succeeds", STEPS),
    bugs.one_date_puts_the_others_in_doubt: ("work succeeds", STEPS),
    bugs.node_trusts_a_frozen_executors_date: (
        "saved means readable",
        {"events": ["freeze"], "whose": "rank"},
    ),
    bugs.timer_follows_the_date: ("saved means readable", STEPS | {"whose": "node"}),
}


@pytest.mark.parametrize("nodes", [1, 2, 3])
def test_each_write_is_served_until_its_end_and_no_longer(nodes):
    runs = [simulate(seed, scenario=clocks, nodes=nodes) for seed in range(4)]
    counts = sum((run.counts for run in runs), Counter())
    assert counts["reads of expired blocks"] and counts["reads of living blocks"]
    assert counts["failed: clock"] or nodes > 1


@pytest.mark.slow
@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug):
    promise, given = BUGS[bug]
    assert_caught(bug, promise, partial(simulate, **SMALL | given), 300)


def record_and_call(changes, nodes="bc"):
    """The caller's machine is a."""
    record, machines = WrongClocks(), [SimpleNamespace(host=host) for host in f"a{nodes}"]
    for host, at_s, error_s in changes:
        record.note(host, at_s, at_s, error_s)
    replica = SimpleNamespace(ranks=machines[:1], world=SimpleNamespace(nodes=machines[1:]))
    return record, SimpleNamespace(began_s=10, ended_s=11, replica=replica)


@pytest.mark.parametrize(
    ("changes", "has_three_votes", "doubt_s", "early_s", "late_s"),
    [
        ([], False, 0, 0, 0),
        ([("a", 1, 0.5)], False, 0.5, 0.5, 0),
        ([("a", 1, -60)], False, 60, 1, 0),
        ([("a", 1, -60)], True, 0, 1, 0),
        ([("a", 9.5, -60)], True, 60, 1, 0),
        ([("a", 1, 60), ("a", 9.5, 0)], True, 60, 1, 0),
        ([("a", 1, 60), ("a", 2, 0)], False, 0, 1, 0),
        ([("a", 1, 60), ("a", 2, 0), ("b", 3, 30)], True, 0, 1, 0),
        ([("a", 1, 60), ("b", 3, -30)], True, 90, 90, 90),
        ([("a", 12, 60)], False, 0, 1, 0),
    ],
)
def test_only_dates_that_disagree_are_an_excuse(changes, has_three_votes, doubt_s, early_s, late_s):
    record, call = record_and_call(changes)
    assert record.doubt_s(call, has_three_votes) == doubt_s
    assert (record.early_s(call), record.outvoted_s(call)) == (early_s, late_s)


@pytest.mark.parametrize(
    ("changes", "nodes"),
    [
        ([("a", 1, 60), ("b", 3, 60)], "bcde"),  # three of five are right
        ([("a", 1, 60), ("b", 3, 60), ("b", 9, 0)], "bc"),  # it was over before the call
        ([("a", 1, 60), ("b", 12, 60)], "bc"),  # it began afterwards
        ([("a", 1, 60), ("z", 3, 60)], "bc"),  # another replica's machine has no vote
    ],
)
def test_two_wrong_machines_excuse_no_late_hit_while_most_are_right(changes, nodes):
    record, call = record_and_call(changes, nodes)
    assert not record.outvoted_s(call)
