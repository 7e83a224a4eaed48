"""One replica's trouble costs the others no block."""

from contextlib import contextmanager

import pytest

from kvpact import Kind, Reason, Verdict
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.rivals import failed_rival, stuck_replica
from simulation.scenarios import simulate
from simulation.success import STUCK_RIVAL_S
from simulation.world import Setup, running

SEEDS = range(8)


def test_a_stuck_replica_keeps_no_other_from_storing_or_finding_its_blocks():
    for seed in SEEDS:
        simulate(seed, scenario=stuck_replica)


def test_a_failed_rival_among_ranks_that_share_a_shard_leaves_the_stored_write():
    assert sum(simulate(seed, scenario=failed_rival).counts["failed rivals"] for seed in SEEDS)


def test_restarts_of_its_node_do_not_renew_a_dead_writers_hold_on_its_block():
    with running(Clock(0), Setup(ranks=1, replicas=2, durable=True)) as world:
        world.wait_healthy()
        (dead, rival), [node], keys = world.replicas, world.nodes, world.fresh_keys(1)
        stuck = offload(world, dead, keys)
        while not world.history.deliveries.hosts_of(stuck):
            world.clock.step()
        dead.ranks[0].crash(60)
        world.clock.run(world.clock.now + STUCK_RIVAL_S - 4)
        node.crash(), node.start()
        world.clock.run(world.clock.now + 4)
        assert node.stats().staged_writes == 1
        assert world.store_plain(rival, keys).first.verdicts == (Verdict.STORED,)


@contextmanager
def far_apart(hop_s, keys_a_node, **setup):
    """A healthy world in which every message takes so long, and some keys of each of its nodes."""
    with running(Clock(0), Setup(**setup)) as world:
        world.wait_healthy()
        keys = [world.keys_on(node, keys_a_node) for node in world.nodes]
        for host in (*world.ranks, *world.nodes):
            world.network.slow(host.name, 60, hop_s / 2)
        yield world, keys


def offload(world, replica, keys):
    return world.start(replica, Kind.OFFLOAD, keys)


@pytest.mark.parametrize("healthy_from_s", [1.24, 1.28, 1.32])
def test_a_writer_that_has_waited_out_a_stuck_rival_still_waits_for_a_healthy_one(healthy_from_s):
    with far_apart(0.02, 1, replicas=3, ranks=1, nodes=2) as (world, [first, second]):
        (stuck, writer, healthy), clock = world.replicas, world.clock
        rival = offload(world, stuck, first)
        while not world.history.deliveries.hosts_of(rival):
            clock.step()
        Faults(world).pause(stuck.ranks[0], 5)
        waiting = offload(world, writer, first + second)
        clock.after(healthy_from_s, offload, world, healthy, second)
        assert world.finish(waiting).first.completion.reasons == (Reason.RIVAL_WRITE, None)


def test_a_line_of_writers_that_fail_one_after_another_holds_nobody_up_for_2_s():
    """Each wins the block, moves slices to a slow node for a while, and is cancelled."""
    sizes = (128 << 10,)
    with far_apart(0.002, 40, replicas=9, ranks=1, nodes=2, slice_sizes=sizes) as (world, keys):
        (*doomed, last), clock, wanted = world.replicas, world.clock, keys[0][:1]
        world.network.throttle([world.nodes[1].name], 10 * world.setup.block_bytes)
        world.checks.throttled_until_s = 60
        for n, replica in enumerate(doomed, 1):
            call = offload(world, replica, wanted + keys[1]).calls[0]
            clock.after(0.4 * n, call.rank.cancel, call)
            clock.run(clock.now + 0.01)
        waiting = world.finish(offload(world, last, wanted))
        assert waiting.ended_s - waiting.began_s < 2


def test_a_line_at_a_node_with_no_room_does_not_try_writer_by_writer():
    with far_apart(0.04, 2, replicas=16, capacity_blocks=1) as (world, [[filler, wanted]]):
        stuck, *writers = world.replicas
        held = world.history.new(stuck, Kind.OFFLOAD, next(stuck.ids), [filler])
        stuck.ranks[0].submit(held)  # which takes all the room, until its peer is found late
        world.clock.run(world.clock.now + 0.2)
        for operation in [offload(world, writer, [wanted]) for writer in writers]:
            assert world.finish(operation).first.completion.reasons == (Reason.STORE_FULL,)
            assert operation.ended_s - operation.began_s < 0.7


def test_a_line_of_writers_on_slow_paths_holds_nobody_up_for_2_s():
    """Each wants a block of the one before it, and only then goes on to the second node. None
    stands still for long, and none fails. The world's checks time them."""
    with far_apart(0.05, 11, replicas=10, ranks=1, nodes=2) as (world, [first, second]):
        for n, replica in enumerate(world.replicas):
            last = offload(world, replica, [*first[n : n + 2], second[n]])
            world.clock.run(world.clock.now + 0.01)
        world.finish(last)


def test_a_fault_that_one_rank_has_met_limits_the_wait_of_those_in_line_behind_it():
    """The line moves all the while, but it is a slow node that makes it long."""
    sizes = (128 << 10,)
    with far_apart(0.002, 40, replicas=2, nodes=3, slice_sizes=sizes) as (world, keys):
        (first, second), (_, lost, slow) = world.replicas, world.nodes
        world.network.throttle([slow.name], 10 * world.setup.block_bytes)
        world.checks.throttled_until_s = 60
        world.network.cut(first.ranks[1].name, lost.name, 10)
        world.finish(world.start(first, Kind.RELOAD, keys[1][:1]))
        offload(world, first, keys[0][:1] + keys[1][:1] + keys[2])
        world.clock.run(world.clock.now + 0.05)
        waiting = world.finish(offload(world, second, keys[0][:1]))
        assert waiting.ended_s - waiting.began_s < 2


def test_a_writer_waits_for_a_rival_whose_second_copy_is_on_a_slow_link():
    """K526."""
    sizes = (128 << 10,)
    with far_apart(0.002, 30, replicas=2, ranks=1, nodes=2, slice_sizes=sizes) as (world, keys):
        world.network.throttle([world.nodes[1].name], 10 * world.setup.block_bytes)
        world.checks.throttled_until_s, both = 60, []
        for replica in world.replicas:
            both.append(world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys[0]))
            both[-1].terms = {"copies": 2}
            replica.ranks[0].submit(both[-1])
            world.clock.run(world.clock.now + 0.1)
        first, _ = map(world.finish, both)
        assert first.ended_s - first.began_s > 2.5
        assert [set(each.first.verdicts) for each in both] == [{Verdict.STORED}, {Verdict.HIT}]


def test_racing_offloads_of_two_copies_succeed_with_no_fault():
    """K526."""
    simulate(23648)
