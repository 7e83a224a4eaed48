"""Matches that wait for their chain: under faults, with bugs planted, and in great numbers."""

from collections import Counter
from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact import Kind
from kvpact.executor.matching.waiting import QUESTIONS_PER_S, Wait
from kvpact.executor.matching.walk import Walk
from kvpact.executor.transfer.walks import Walks
from simulation.bugs import _edit
from simulation.clock import Clock
from simulation.scenarios import simulate
from simulation.waits import start_waiting, waits
from simulation.world import Setup, running


@pytest.mark.parametrize("first", [0, 8])
def test_a_wait_ends_with_its_last_block_or_with_its_time(first):
    runs = [simulate(seed, scenario=waits, ranks=1 + seed % 3) for seed in range(first, first + 8)]
    counts = sum((run.counts for run in runs), Counter())
    assert counts["waits that hit"] and counts["waits that ran out"] and counts["faults"]
    assert counts["miss: cancelled"] and counts["miss: deadline"]


BUGS = {
    "a silent node ends it": (
        Wait,
        "_walked",
        "and now < self._until_s",
        "and now < self._until_s and result.plan.miss != codes.NODE_UNHEALTHY",
    ),
    "it ignores the deadline": (Wait, "stop", "self._until_s = -inf", "pass"),
    "it looks only where a run would begin": (
        Walk,
        "next_places",
        "q.covers(hits)",
        "q.head == hits",
    ),
}


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug):
    run = partial(simulate, scenario=waits, ranks=2, nodes=5)
    assert_caught(partial(_edit, *BUGS[bug]), "waiting", run, 50)


def start_many(world, count, wait_s):
    world.wait_healthy()
    replica = world.replicas[0]
    return [start_waiting(world, replica, world.fresh_keys(2), wait_s) for _ in range(count)]


def test_many_waits_share_a_budget_of_questions_and_still_end_on_time():
    with running(clock := Clock(0), Setup(ranks=2, nodes=2)) as world:
        matches = start_many(world, 400, 2.0)
        clock.run(clock.now + 0.2)
        with patch.object(Walks, "walk", autospec=True, side_effect=Walks.walk) as ask:
            clock.run(clock.now + 0.5)
        assert 400 < ask.call_count < 1.05 * QUESTIONS_PER_S  # two executors, for half a second
        offload = world.store_chain(world.replicas[0], world.fresh_keys(3))
        assert offload.ok and offload.ended_s - offload.match.began_s < 0.05
        assert all(2.0 <= world.finish(each).ended_s - each.began_s < 2.1 for each in matches)


def test_waits_that_pile_up_on_a_busy_core_are_no_overload():
    with running(clock := Clock(0), Setup(ranks=1)) as world:
        world.wait_healthy()
        world.ranks[0].executor.starve(0.01, 0.3)
        for _ in range(60):
            match = start_waiting(world, world.replicas[0], world.fresh_keys(1), 30)
            assert match.unanimous
            clock.run(clock.now + 0.1)


def test_a_wait_is_no_sign_that_a_slow_link_holds_operations_up():
    with running(clock := Clock(0), Setup(ranks=2)) as world:
        [match], [replica] = start_many(world, 1, 30), world.replicas
        world.network.slow(replica.ranks[1].name, 8, 0.25)
        clock.run(clock.now + 12)
        assert not match.first
        keys = world.match(replica, match.keys).first.completion.keys
        world.start(replica, Kind.OFFLOAD, keys)
        assert world.finish(match).ok
