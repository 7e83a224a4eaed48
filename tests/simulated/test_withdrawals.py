"""The blocks of an offload that one rank repeats are withdrawn, whatever else happens."""

from contextlib import contextmanager

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.repeats import repeated_prompts, repeats
from simulation.scenarios import simulate
from simulation.world import Setup, running

KEYS = (b"key",)


@contextmanager
def withdrawn_in_the_end(ranks=2):
    """Yields the world, and a replica's offload that is under way."""
    with running(Clock(0, given={"seal_ambushes": 0}), Setup(ranks, replicas=2)) as world:
        world.wait_healthy()
        yield world, (offload := world.start(world.replicas[0], Kind.OFFLOAD, KEYS))
        world.clock.run(world.clock.now + 5)
        assert offload.ok
        assert not world.finish(world.start(world.replicas[1], Kind.RELOAD, KEYS)).ok


@pytest.mark.parametrize("first", range(0, 120, 30))
def test_the_blocks_are_withdrawn_under_faults(first):
    runs = [simulate(seed, scenario=repeats) for seed in range(first, first + 30)]
    assert sum(run.counts["repeats of stored offloads"] for run in runs) > len(runs) / 2


def test_an_executor_that_is_killed_at_any_step_of_a_repeat_leaves_it_to_its_successor():
    for step in [*range(1, 60, 2), *range(60, 2000, 97)]:
        with withdrawn_in_the_end() as (world, offload):
            rank, faults = world.finish(offload).replica.ranks[1], Faults(world)
            executor = rank.executor
            executor.doom = step, lambda f=faults, r=rank: f.crash_executor_now(r, 0)
            rank.repeat(offload)
        assert not executor.alive


def test_a_switch_between_the_two_attempts_does_not_hide_the_repeat():
    with withdrawn_in_the_end() as (world, offload):
        rank = world.finish(offload).replica.ranks[0]
        rank.switch(1)
        world.clock.run(world.clock.now + 1)
        rank.repeat(offload)


def test_a_rank_that_dies_at_the_error_leaves_the_repeat_to_its_executor():
    with withdrawn_in_the_end() as (world, offload):
        rank = world.finish(offload).replica.ranks[0]
        rank.repeat(offload)
        rank.executor._service.rank_ended(0)


@pytest.mark.parametrize("gaps_s", [(0, 0), (0, 0.1), (0.1, 0), (0.1, 0.1)])
def test_repeats_that_every_rank_makes_twice_change_nothing(gaps_s):
    with running(clock := Clock(0), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        offload = world.finish(world.start(replica, Kind.OFFLOAD, KEYS, with_id=False))
        for rank, gap_s in zip(replica.ranks, gaps_s, strict=True):
            rank.repeat(offload)
            clock.after(gap_s, rank.repeat, offload)
        clock.run(clock.now + 3)
        assert world.finish(world.start(replica, Kind.RELOAD, KEYS)).ok


@pytest.mark.parametrize("order", [(0, 0, 1), (0, 1, 0)])
def test_a_rank_that_repeats_less_often_than_its_peer_has_skipped_an_attempt(order):
    with withdrawn_in_the_end() as (world, offload):
        for index in order:
            world.finish(offload).replica.ranks[index].repeat(offload)
            world.clock.run(world.clock.now + 0.2)


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_the_copies_are_withdrawn_under_faults(first):
    runs = [simulate(seed, scenario=repeated_prompts) for seed in range(first, first + 10)]
    assert sum(run.counts["repeats of copied prompts"] for run in runs) > len(runs) / 3


def test_the_copies_of_a_shared_prompt_are_withdrawn_with_it():
    with running(clock := Clock(0), Setup(ranks=2, replicas=2, nodes=8)) as world:
        world.wait_healthy()
        (writer, reader), prompt = world.replicas, world.fresh_keys(8)
        offload = world.store_chain(writer, prompt)
        for _ in range(100):
            world.match(reader, prompt + world.fresh_keys(4))
            clock.run(clock.now + 0.02)
        writer.ranks[0].repeat(offload)
        clock.run(clock.now + 5)
        assert not world.match(reader, prompt).first.completion.leading_hits


@pytest.mark.parametrize("late", range(3))
def test_a_node_that_hears_of_the_withdrawal_late_refills_no_other(late):
    with running(clock := Clock(0), Setup(ranks=2, replicas=2, nodes=3)) as world:
        world.wait_healthy()
        (writer, reader), prompt = world.replicas, world.fresh_keys(8)
        offload = world.store_chain(writer, prompt)

        def chat(seconds):
            for _ in range(20 * seconds):
                match = world.match(reader, prompt + world.fresh_keys(1))
                clock.run(clock.now + 0.05)
            return match.first.completion.leading_hits

        assert chat(3)
        world.network.cut(writer.ranks[0].name, world.nodes[late].name, 3)
        writer.ranks[0].repeat(offload)
        chat(8)
        assert not any(node.stats().blocks for node in world.nodes)


def test_a_repeat_on_every_rank_changes_nothing_though_each_closes_at_the_error():
    with running(clock := Clock(0), Setup(ranks=2, replicas=2)) as world:
        world.wait_healthy()
        writer, reader = world.replicas
        offload = world.store_plain(writer, KEYS)
        for rank in writer.ranks:
            rank.repeat(offload)
            rank.restart(None)
            clock.run(clock.now + 0.02)
        clock.run(clock.now + 3)
        assert world.finish(world.start(reader, Kind.RELOAD, KEYS)).ok


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("skippers", [0, 1])
def test_ranks_that_repeat_amid_closes_and_broken_links_lose_only_a_mixed_block(seed, skippers):
    with running(clock := Clock(seed, given={"seal_ambushes": 0}), Setup(4, replicas=2)) as world:
        world.wait_healthy()
        (writer, reader), faults, rng = world.replicas, Faults(world), clock.rng
        offload = world.store_plain(writer, KEYS)
        for rank in rng.sample(writer.ranks, 4 - skippers):
            if clock.chance(0.3):
                faults.reset_peer_link(rank, 0)
            rank.repeat(offload)
            if clock.chance(0.7):
                rank.restart(None)
            clock.run(clock.now + rng.uniform(0, 0.15))
        clock.run(clock.now + 3)
        assert world.finish(world.start(reader, Kind.RELOAD, KEYS)).ok == (not skippers)


def test_a_repeat_on_every_rank_changes_nothing_though_an_executor_has_just_died():
    with running(clock := Clock(0), Setup(ranks=2, replicas=2)) as world:
        world.wait_healthy()
        writer, reader = world.replicas
        offload = world.store_plain(writer, KEYS)
        Faults(world).crash_executor_now(writer.ranks[1], 0)
        clock.run(clock.now + 0.005)
        for rank in writer.ranks:
            rank.repeat(offload)
        clock.run(clock.now + 3)
        assert world.finish(world.start(reader, Kind.RELOAD, KEYS)).ok


@pytest.mark.parametrize("replaced", [False, True])
def test_repeats_on_every_rank_change_nothing_whatever_executor_counts_them(replaced):
    with running(clock := Clock(0), Setup(ranks=2, replicas=2)) as world:
        world.wait_healthy()
        writer, reader = world.replicas
        offload = world.store_plain(writer, KEYS)
        clock.prefer({"seal_ambushes": 0})  # they kill ranks, which then have nothing to repeat
        for kill in (replaced, False):
            for rank in writer.ranks:
                rank.repeat(offload)
            clock.run(clock.now + 2)
            if kill:
                Faults(world).crash_executor_now(writer.ranks[1], 0)
            clock.run(clock.now + 3)
        assert world.finish(world.start(reader, Kind.RELOAD, KEYS)).ok
