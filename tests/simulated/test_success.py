"""Promise 7's check: what it notices, and how far its excuses reach."""

from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact import Kind
from kvpact.ipc.channel import SHARES, TURNED_AWAY
from simulation import bugs
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.deadlines import deadlines
from simulation.faults import Faults
from simulation.history import Fault, Write
from simulation.places import nodes_of
from simulation.scenarios import conversations, race, simulate
from simulation.world import Setup, World, running

FAILURES = [
    bugs.every_match_fails,
    bugs.every_call_without_an_id_fails,
    bugs.every_placed_offload_fails,
    bugs.every_placed_reload_is_shed,
    bugs.every_offload_meets_a_rival,
]


@contextmanager
def healthy(**setup):
    with running(Clock(0), Setup(**setup)) as world:
        world.wait_healthy()
        yield world


@pytest.mark.slow
@pytest.mark.parametrize("bug", FAILURES)
def test_work_that_fails_for_no_reason_is_caught_within_20_seeds(bug):
    assert_caught(bug, "work succeeds", partial(simulate, features=False), 20)


@pytest.mark.parametrize("bug", [bugs.every_match_fails, bugs.every_placed_offload_fails])
def test_recovery_is_proved_with_placed_keys_too(bug):
    with bug(), patch.object(World, "judge_work"), pytest.raises(Violation, match="recovery"):
        simulate(0, scenario=race, ranks=1, fault_clusters=0)


@pytest.mark.parametrize(
    ("hosts", "ago_s", "excused"),
    [
        ("replica0-1", 0, True),
        ("node0", 9.9, True),
        ("replica0-0 node0", 0, True),
        ("node0", 10.1, False),
        ("replica0-1", -1, False),  # it came after the failure
        ("node1", 0, False),
        ("replica1-0", 0, False),
        ("replica0-0 node1", 0, False),
        ("replica1-0 node0", 0, False),
    ],
)
def test_only_a_recent_fault_of_its_own_ranks_links_or_nodes_excuses_a_failure(
    hosts, ago_s, excused
):
    with healthy(replicas=2, nodes=2) as world:
        keys = world.keys_on(world.nodes[0], 1)
        at_s = world.clock.now - ago_s
        world.history.faults.append(Fault(set(hosts.split()), at_s, at_s))
        with bugs.every_offload_meets_a_rival():
            world.finish(world.run(world.replicas[0], Kind.OFFLOAD, keys))
        if excused:
            world.judge_work()
        else:
            with pytest.raises(Violation, match="work succeeds"):
                world.judge_work()


def test_a_fault_in_another_replica_excuses_no_short_match():
    with healthy(replicas=2) as world:
        replica, other = world.replicas
        world.store_chain(replica, (b"a", b"b"))
        Faults(world).pause(other.ranks[0], 1)
        with bugs.nodes_find_nothing():
            world.match(replica, (b"a", b"b"))
        with pytest.raises(Violation, match=r"saved means readable.*finds 0 blocks"):
            world.audit()


@pytest.mark.parametrize("scenario", [race, conversations])
def test_an_offloads_nodes_are_those_that_the_network_saw_it_reach(scenario):
    calm = {"fault_clusters": 0, "mischief": 0, "switching": 0, "deadlines": 0, "capacity": 1000}
    history = simulate(1, scenario=scenario, ranks=2, nodes=5, **calm)
    stored = [
        operation
        for operation in history.operations
        if all(Write(operation, position).stored for position in range(len(operation.keys)))
    ]
    assert len(stored) > 10
    for offload in stored:
        assert nodes_of(offload) == history.deliveries.hosts_of(offload)


def call_a_paused_node(deadline_s, pause_s):
    with healthy(delay_s=0.003) as world:
        world.nodes[0].process.pause(pause_s)
        world.finish(world.start(world.replicas[0], Kind.LOOKUP, [b"key"], deadline_s=deadline_s))
        world.judge_work()


@pytest.mark.parametrize(
    ("bug", "deadline_s", "promise"),
    [
        (bugs.deadlines_are_ignored, 0.05, "^deadline"),
        (bugs.deadlines_come_at_once, 0.3, "^work succeeds"),
    ],
)
def test_a_call_ends_neither_after_its_deadline_nor_for_it_too_soon(bug, deadline_s, promise):
    call_a_paused_node(deadline_s, pause_s=0.15)
    with bug(), pytest.raises(Violation, match=promise):
        call_a_paused_node(deadline_s, pause_s=0.15)


def test_calls_with_deadlines_get_what_had_come_and_blame_no_node():
    for seed in range(8):
        assert simulate(seed, scenario=deadlines).counts["deadlines judged"]


def test_work_on_a_healthy_node_goes_on_while_most_nodes_are_away():
    with healthy(nodes=3) as world:
        *away, left = world.nodes
        keys = world.keys_on(left, 20)
        for node in away:
            node.crash()
            world.history.faults.append(Fault({node.name}, world.clock.now, 60))
        for key in keys:
            world.clock.run(world.clock.now + 0.1)
            world.store_plain(world.replicas[0], [key])
        world.judge_work()


def test_a_queue_at_one_node_sheds_no_work_of_another():
    with healthy(nodes=2, slice_sizes=(16 << 10,), slots=400) as world:
        slow = world.nodes[0]
        keys = zip(*(world.keys_on(node, 100) for node in world.nodes), strict=True)
        world.network.throttle([slow.name], 10 * world.setup.block_bytes)
        world.history.faults.append(Fault({slow.name}, world.clock.now, 60))
        world.checks.throttled_until_s = 60
        for pair in keys:
            for key in pair:
                world.start(world.replicas[0], Kind.OFFLOAD, [key])
            world.clock.run(world.clock.now + 0.02)
        world.judge_work()


def test_a_writer_waits_for_a_rival_that_is_only_just_in_time():
    with healthy(replicas=2, ranks_a_shard=2) as world:
        slow, other = world.replicas
        for key in world.fresh_keys(8):  # which of two writers waits for longer is drawn
            rival = world.history.new(slow, Kind.OFFLOAD, next(slow.ids), [key])
            slow.ranks[0].submit(rival)
            world.clock.after(0.8, slow.ranks[1].submit, rival)
            world.clock.run(world.clock.now + 0.05)
            world.start(other, Kind.OFFLOAD, [key])
            world.clock.run(world.clock.now + 2)
        world.judge_work()


def test_a_chain_of_writers_waits_for_as_long_as_the_first_gets_further():
    """Each has a block that the next wants, on the node before the one on which it waits itself."""
    with healthy(replicas=6, nodes=7, ranks=1, slice_sizes=(128 << 10,)) as world:
        keys = [world.keys_on(node, 1) for node in world.nodes[:-1]]
        keys.append(world.keys_on(world.nodes[-1], 40))
        world.network.throttle([world.nodes[-1].name], 10 * world.setup.block_bytes)
        world.checks.throttled_until_s, offloads = 60, []
        for n, replica in reversed(list(enumerate(world.replicas))):
            offloads.append(world.start(replica, Kind.OFFLOAD, keys[n] + keys[n + 1]))
            world.clock.run(world.clock.now + 0.05)
        assert all(world.finish(offload).ok for offload in offloads)
        assert offloads[-1].ended_s - offloads[-1].began_s > 3


def test_a_leader_that_dies_while_it_turns_work_away_leaves_none_refused():
    with healthy() as world:
        [replica] = world.replicas
        keeper = replica.ranks[0].keeper
        keeper.channel.words[TURNED_AWAY] = SHARES
        keeper.lose_executor(0.01)
        world.clock.run(world.clock.now + 2)
        assert world.store_plain(replica, [b"key"]).ok
