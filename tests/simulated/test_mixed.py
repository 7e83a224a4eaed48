"""All features together under faults, in both simulations, and that the audit knows each."""

from collections import Counter
from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact.executor.operations import tasks
from kvpact.executor.transfer.seconds import Seconds
from kvpact.node.eviction.policy import Policy
from kvpact.node.index.index import Index
from kvpact.node.serve.amendments import Amending
from kvpact.protocol.revocations import Log
from simulation import bugs, membership
from simulation.bugs import _disable as disable
from simulation.bugs import _edit as edit
from simulation.membership.mixed import STORIES
from simulation.mixed import mixed
from simulation.scenarios import FEATURES, SCENARIOS, scenario_of, simulate
from simulation.workload import Traffic

pytestmark = pytest.mark.slow

PLAIN = {"scenario": mixed, "ranks": 1, "sizes": (), "replicas": 2, "nodes": 2, "traffic": Traffic}
PLAIN |= {"capacity": 4000, "slice_sizes": (24,), "tenants": 1}
PLAIN |= dict.fromkeys(("retaining", "pairing", "expiring", "flood", "quota", "erasures"), 0)
PLAIN |= dict.fromkeys(("drives", "fault_clusters", "switching", "mischief"), 0)
ERASES_NOTHING = partial(edit, Log, "erases", "write.era <", "0 >")
# Each with the promise that it breaks, and what a run needs to show that.
# fmt: off
BUGS = {
    "tenants share ids": (
        partial(patch.object, tasks, "tenant_scope", lambda scope, _: scope),
        "tenants", {"tenants": 2},
    ),
    "an erasure does nothing": (ERASES_NOTHING, "erased", {"erasures": 1}),
    "a longer write is a hit": (bugs.longer_write_is_a_hit, "expired", {"expiring": 0.3}),
    "a write outlasts its own life": (
        bugs.write_outlasts_its_own_life, "outlasts", {"expiring": 0.9},
    ),
    "a call ends a longer write": (
        bugs.later_call_ends_a_longer_write, "saved means readable", {"expiring": 0.3},
    ),
    "a node forgets a hit that is evicted before it gets its time (K532)": (
        partial(patch.object, Index, "found_lately", lambda *_: []),
        "work succeeds", {"expiring": 0.5, "quota": 4, "replicas": 3, "delay_s": 0.02},
    ),
    "a flood evicts retained blocks": (
        partial(disable, Policy, "pin"),
        "saved means readable", {"retaining": 0.3, "flood": True, "capacity": 30},
    ),
    "a new write must last until a later rounding of its time": (
        partial(edit, Amending, "_code", "and is_new", "and False"), "retained", {"retaining": 1},
    ),
    "a second copy is neither made nor read": (
        partial(disable, Seconds, "begin_offload"),
        "saved means readable",
        {"pairing": 1, "faults": ["restart_node"], "fault_clusters": 1, "durable": False},
    ),
}
# fmt: on


def test_the_promises_hold_on_a_fixed_list():
    runs = [simulate(seed, scenario=mixed) for seed in range(12)]
    counts = sum((run.counts for run in runs), Counter())
    judged = "reads of expired blocks", "reads of erased blocks", "retentions judged", "faults"
    assert all(map(counts.get, judged))


@pytest.mark.parametrize("seed", range(3))
def test_an_offload_of_two_copies_ends_in_2_s_while_nodes_cannot_reach_each_other(seed):
    """K531. It waits for a rival, and then for two seconds in turn."""
    given = {"pairing": 1, "nodes": 4, "replicas": 3, "racks": 0, "delay_s": 0.02}
    given |= {"faults": ["cut_between_nodes"], "fault_clusters": 5, "long_faults": True}
    simulate(seed, **PLAIN | given)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("story", STORIES)
def test_the_promises_hold_in_a_map(story, seed):
    assert membership.simulate(seed, story=STORIES[story])["hit"]


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name):
    bug, promise, given = BUGS[name]
    assert_caught(bug, promise, partial(simulate, **PLAIN | given), 40)


@pytest.mark.parametrize(
    ("bug", "promise"),
    [(bugs.longer_write_is_a_hit, "expired"), (bugs.write_outlasts_its_own_life, "outlasts")],
)
def test_a_planted_bug_is_caught_in_a_map(bug, promise):
    assert_caught(bug, promise, partial(membership.simulate, story=STORIES["mixed_planned"]), 40)


def test_default_seeds_run_the_features_and_leave_the_other_seeds_as_they_are():
    pairs = [(scenario_of(seed), scenario_of(seed, features=False)) for seed in range(1000)]
    assert {drawn for drawn, basic in pairs if drawn is not basic} == FEATURES.keys()
    assert {basic for _, basic in pairs} <= SCENARIOS.keys()
