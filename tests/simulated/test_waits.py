"""Matches that wait for their chain: under faults, with bugs planted, and in great numbers."""

from collections import Counter
from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact import Kind
from kvpact.executor.matching.waiting import QUESTIONS_AT_ONCE, QUESTIONS_PER_S, Wait
from kvpact.executor.matching.walk import Walk
from kvpact.executor.operations.life import Operations
from kvpact.executor.transfer.walks import Walks
from simulation.bugs import _edit
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.retention import _call as call
from simulation.scenarios import simulate
from simulation.waits import PROMPT_S, start_waiting, waits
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


@pytest.mark.parametrize("ending", ["deadline", "silence"])
@pytest.mark.parametrize("expire_s", [0.4, 0.77])
def test_a_wait_has_no_hit_that_has_expired_since_its_last_walk(expire_s, ending):
    """K659."""
    with running(clock := Clock(0, given={"shape": "together"}), Setup(delay_s=0.0005)) as world:
        world.wait_healthy()
        replica, chain = world.replicas[0], tuple(world.fresh_keys(4))
        keys = call(world, Kind.MATCH, chain).first.completion.keys
        assert call(world, Kind.OFFLOAD, keys[:1], expire_s=600).ok
        began_s = call(world, Kind.OFFLOAD, keys[1:2], expire_s=expire_s).began_s
        assert call(world, Kind.MATCH, chain).first.completion.leading_hits == 2
        left_s = began_s + 0.8 - clock.now
        times_s = (5, left_s) if ending == "deadline" else (left_s,)
        match = start_waiting(world, replica, chain, *times_s)
        for node in world.nodes if ending == "silence" else ():
            clock.after(0.3, node.process.pause, 1)
        hits = world.finish(match).first.completion.leading_hits
        assert hits == 1 if ending == "deadline" else hits < 2


def test_a_busy_executors_wait_has_no_hit_that_has_expired_meanwhile():
    """K659."""
    with running(clock := Clock(0), Setup(ranks=1, delay_s=0.0005, slots=200)) as world:
        start_many(world, 300, 2.0)
        replica, chain = world.replicas[0], tuple(world.fresh_keys(4))
        keys = call(world, Kind.MATCH, chain).first.completion.keys
        assert call(world, Kind.OFFLOAD, keys[:1]).ok
        assert call(world, Kind.OFFLOAD, keys[1:2], expire_s=0.71).ok
        match = start_waiting(world, replica, chain, 5, 0.8)
        clock.run(clock.now + 0.68)
        assert world.finish(match).first.completion.leading_hits == 1


@pytest.mark.parametrize("seed", range(3))
def test_a_wait_soon_finds_a_run_that_begins_at_a_new_fork_point(seed):
    """K739."""
    setup = Setup(ranks=1, replicas=2, nodes=9, delay_s=0.0005, slots=200, capacity_blocks=400)
    with running(clock := Clock(seed), setup) as world:
        world.wait_healthy()
        (writer, reader), chain = world.replicas, tuple(world.fresh_keys(16))
        assert world.store_chain(writer, chain[:8]).ok
        match = start_waiting(world, reader, chain, 10)
        clock.run(clock.now + 0.05)
        for _ in range(4):
            world.match(writer, (*chain[:3], *world.fresh_keys(2)))
        keys = world.match(writer, chain[:3]).first.completion.extend(chain[3:])
        offload = world.finish(world.start(writer, Kind.OFFLOAD, keys))
        assert world.finish(match).ok and match.ended_s < offload.ended_s + PROMPT_S


@pytest.mark.parametrize("deadline_s", [None, 0.5])
def test_waits_that_end_together_begin_few_walks_in_one_turn(deadline_s):
    """K738."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=2)) as world:
        world.wait_healthy()
        wait = partial(start_waiting, world, world.replicas[0], wait_s=0.6, deadline_s=deadline_s)
        matches, begun = [wait(world.fresh_keys(2)) for _ in range(400)], [0]
        clock.run(clock.now + 0.2)
        start, work = Walk.start, Operations.work
        with (
            patch.object(Walk, "start", lambda walk: (begun.append(begun.pop() + 1), start(walk))),
            patch.object(Operations, "work", lambda own: (begun.append(0), work(own))),
        ):
            list(map(world.finish, matches))
        assert sum(begun) >= 400 and max(begun) <= QUESTIONS_AT_ONCE


@pytest.mark.parametrize(
    "paused_after_s",
    [0.05, pytest.param(0, marks=pytest.mark.xfail(reason="K795", strict=True, raises=Violation))],
)
def test_a_short_wait_ends_in_time_though_its_node_is_paused(paused_after_s):
    with running(clock := Clock(0), Setup(ranks=1)) as world:
        world.wait_healthy()
        clock.after(paused_after_s, Faults(world).lose_nodes, world.nodes, "pause", 5)
        match = world.finish(start_waiting(world, world.replicas[0], world.fresh_keys(8), 0.2))
        world.checks.require(match.ended_s - match.began_s < 0.2 + 0.3, "waits", match)
