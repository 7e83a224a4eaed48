"""An offload's verdict reaches its nodes, whatever becomes of the ranks and the links."""

from contextlib import contextmanager, nullcontext
from itertools import count, permutations

import pytest

from kvpact import Kind, Verdict, crashpoints
from kvpact.keys.forms import stamp_of
from kvpact.protocol.messages import PURPOSE, Echo
from kvpact.timing import COURIER_S
from simulation import bugs
from simulation.clock import Clock
from simulation.deliveries import SETTLE_TAG
from simulation.faults import Faults
from simulation.history import Write
from simulation.world import Setup, running

KEYS = (b"key",)
NOTHING, IN_DOUBT = "nothing", "a write that awaits its verdict"


@contextmanager
def about_to_write(seed=0, **setup):
    """Yields the world, and the replica that is to write the key. The node has met both."""
    with running(Clock(seed, given={"seal_ambushes": 0}), Setup(replicas=2, **setup)) as world:
        world.wait_healthy()
        world.store_plain(world.replicas[1], world.fresh_keys(1))
        world.clock.run(world.clock.now + 0.1)
        yield world, world.replicas[0]


def served(world, keys=KEYS):
    """The offload whose write the other replica gets. A plain key needs the verdict."""
    reload = world.finish(world.start(world.replicas[1], Kind.RELOAD, keys))
    if reload.ok:
        return world.history.hits[reload, 0].operation
    in_doubt = any(writes.order for node in world.nodes for writes in node.staged())
    return IN_DOUBT if in_doubt else NOTHING


def until(world, condition):
    while not condition():
        world.clock.step()


def at_first_verdict(world, action):
    def spy(link, frame):
        if link.purpose == PURPOSE and frame.tag == SETTLE_TAG:
            world.network.spy = None
            action()

    world.network.spy = spy


def cut_from_node(world, replica, seconds):
    for rank in replica.ranks:
        world.network.cut(rank.name, world.nodes[0].name, seconds)


def test_a_reload_right_after_stored_hits_though_a_rank_hears_the_verdict_late():
    with about_to_write(ranks=3, backs_off=False) as (world, writer):
        for _ in range(6):  # whichever rank the log's position would choose
            world.network.cut(writer.ranks[0].name, writer.ranks[2].name, 0.45)
            offload = world.run(writer, Kind.OFFLOAD, world.fresh_keys(1))
            assert offload.ok and served(world, offload.keys) is offload
            world.finish(offload)
            world.clock.run(world.clock.now + 0.5)


@pytest.mark.parametrize("ranks_a_shard", [1, 3])
def test_a_replica_that_dies_as_it_reports_stored_loses_nothing(ranks_a_shard):
    with about_to_write(ranks=3, ranks_a_shard=ranks_a_shard, poll_lags_s=(0,)) as (world, writer):
        at_first_verdict(world, lambda: cut_from_node(world, writer, 0.1))
        offload = world.run(writer, Kind.OFFLOAD, KEYS)
        for rank in writer.ranks:
            for link in list(rank.executor.links):
                link.reset()
            rank.crash(60)
        assert offload.ok and served(world) is offload


@pytest.mark.parametrize("ranks", [1, 3])
def test_an_executor_killed_at_any_step_leaves_the_reported_write_readable(ranks):
    outcomes = set()
    steps = count(1, 12)
    while True:
        with about_to_write(ranks=ranks) as (world, writer):
            step = next(steps)
            executors = [rank.executor for rank in writer.ranks]
            faults = Faults(world)
            offload = world.start(writer, Kind.OFFLOAD, KEYS)
            executors[0].doom = step, lambda f=faults, r=writer.ranks[0]: f.crash_executor_now(r, 0)
            world.finish(offload)
            if executors[0].alive:
                break
            world.clock.run(world.clock.now + 2)
            assert served(world) is (offload if offload.ok else NOTHING), step
            outcomes.add(offload.ok)
    assert outcomes == {False, True}


@pytest.mark.parametrize("point", [p for p in crashpoints.EXECUTOR_POINTS if p != "taken"])
def test_a_lone_successor_tells_a_node_that_was_cut_off(point):
    with about_to_write(ranks=1) as (world, writer):
        faults, [rank] = Faults(world), writer.ranks
        offload = world.start(writer, Kind.OFFLOAD, KEYS)
        until(world, lambda: world.history.deliveries.hosts_of(offload))
        cut_from_node(world, writer, 2)
        rank.executor.doom = point, lambda: faults.crash_executor_now(rank, 0)
        world.clock.run(world.clock.now + 4)
        assert rank.api.stats().executor_restarts == 1
        assert served(world) is (offload if Write(offload, 0).stored else NOTHING)


@pytest.mark.parametrize("broken_s", [1, 9.5, 60])
@pytest.mark.parametrize("ranks", [1, 3])
def test_a_verdict_outlasts_close_and_a_broken_link(ranks, broken_s):
    with about_to_write(ranks=ranks) as (world, writer):
        at_first_verdict(world, lambda: cut_from_node(world, writer, broken_s))
        offload = world.finish(world.start(writer, Kind.OFFLOAD, KEYS))
        for rank in writer.ranks:
            rank.restart(None)
        world.clock.run(world.clock.now + 0.5)
        assert not any(rank.up for rank in writer.ranks)
        world.clock.run(world.clock.now + broken_s + 0.5)
        assert offload.ok and served(world) is offload


def test_close_gives_up_on_a_node_that_stays_away():
    with about_to_write(ranks=1) as (world, writer):
        at_first_verdict(world, lambda: cut_from_node(world, writer, 60))
        world.finish(world.start(writer, Kind.OFFLOAD, KEYS))
        writer.ranks[0].restart(None)
        world.clock.run(world.clock.now + 12)
        assert not writer.ranks[0].up


def test_a_rank_that_outlives_the_prober_tells_the_node():
    with about_to_write(ranks=3) as (world, writer):
        at_first_verdict(world, lambda: cut_from_node(world, writer, 6))
        offload = world.finish(world.start(writer, Kind.OFFLOAD, KEYS))
        world.clock.run(world.clock.now + 4)
        [standing] = writer.ranks[0].executor._service._nodes._view.nodes.values()
        for index in {0, standing.prober}:
            writer.ranks[index].crash(60)
        world.clock.run(world.clock.now + 4)
        assert offload.ok and served(world) is offload


@pytest.mark.parametrize("pause_s", [35, 100])
def test_a_verdict_waits_for_a_paused_node_however_long(pause_s):
    with about_to_write() as (world, writer):

        def pause():
            world.nodes[0].process.pause(pause_s)
            cut_from_node(world, writer, pause_s)

        at_first_verdict(world, pause)
        offload = world.finish(world.start(writer, Kind.OFFLOAD, KEYS))
        world.clock.run(world.clock.now + pause_s + 2)
        assert offload.ok and served(world) is offload


@pytest.mark.parametrize("how", ["deadline", "cancel"])
def test_a_caller_can_end_the_wait_for_the_nodes(how):
    with about_to_write(ranks=1) as (world, writer):
        at_first_verdict(world, lambda: world.nodes[0].process.pause(0.7))
        deadline_s = 0.05 if how == "deadline" else None
        offload = world.start(writer, Kind.OFFLOAD, KEYS, deadline_s=deadline_s)
        if how == "cancel":
            world.clock.after(0.05, writer.ranks[0].cancel, offload.calls[0])
        assert world.finish(offload).ok and offload.ended_s - offload.began_s < 0.06


@pytest.mark.parametrize("bug", [None, bugs.walk_leaves_a_home_that_awaits_a_verdict])
def test_a_match_waits_for_a_verdict_that_was_reported_before_its_node_had_it(bug):
    with (bug or nullcontext)(), about_to_write(ranks=1) as (world, writer):
        chain = world.fresh_keys(3)
        keys = world.match(writer, chain).first.completion.keys
        at_first_verdict(world, lambda: cut_from_node(world, writer, 0.15))
        assert world.finish(world.start(writer, Kind.OFFLOAD, keys, deadline_s=0.02)).ok
        assert world.match(world.replicas[1], chain).ok == (bug is None)


def test_the_ranks_of_a_reload_that_waits_for_a_verdict_share_one_echo_to_each_writer():
    with about_to_write(ranks=4) as (world, writer):
        echoes = []

        def count_echoes(link, frame):
            if link.process is world.nodes[0].process and frame.tag == Echo.__struct_config__.tag:
                echoes.append(frame)

        offload = world.start(writer, Kind.OFFLOAD, KEYS)
        until(world, lambda: world.history.deliveries.hosts_of(offload))
        cut_from_node(world, writer, 0.5)
        world.network.spy = count_echoes
        served(world)
        assert len(echoes) == len(writer.ranks)


@pytest.mark.parametrize("twice", [False, True])
def test_a_write_that_loses_most_of_its_executors_fails_and_leaves_nothing_in_doubt(twice):
    with about_to_write(ranks=3) as (world, writer):
        faults, offload = Faults(world), world.start(writer, Kind.OFFLOAD, KEYS)
        for rank, other in permutations(writer.ranks, 2):  # all vote, and no vote arrives
            world.network.cut(rank.name, other.name, 0.1)
        until(world, lambda: world.history.deliveries.hosts_of(offload))
        world.clock.run(world.clock.now + 0.005)
        faults.crash_executor_now(writer.ranks[0], 0)
        world.clock.run(world.clock.now + 0.01)
        faults.crash_executor_now(writer.ranks[1], 0)
        faults.crash_executor_now(writer.ranks[0], 0)
        calls = world.finish(offload).calls.values()
        assert not any(call.completion.undecided or any(call.ok) for call in calls)
        if twice:
            faults.crash_executor_now(writer.ranks[2], 0)
        world.clock.run(world.clock.now + 2)
        assert served(world) is NOTHING


def test_a_successor_that_outlives_the_prober_tells_the_only_node():
    with about_to_write(ranks=3) as (world, writer):
        at_first_verdict(world, lambda: cut_from_node(world, writer, 8))
        offload = world.finish(world.start(writer, Kind.OFFLOAD, KEYS))
        world.clock.run(world.clock.now + 4)
        [standing] = writer.ranks[0].executor._service._nodes._view.nodes.values()
        heir = writer.ranks[2 if standing.prober == 1 else 1]
        Faults(world).crash_executor_now(heir, 0)
        world.clock.run(world.clock.now + 1.5)
        for rank in writer.ranks:
            if rank is not heir:
                rank.crash(60)
        world.clock.run(world.clock.now + 5)
        assert offload.ok and served(world) is offload


def test_ranks_that_all_close_in_a_signal_handler_leave_no_write_in_doubt():
    with about_to_write(ranks=3) as (world, writer):
        world.network.slow(writer.ranks[0].name, 1, 0.02)
        offload = world.start(writer, Kind.OFFLOAD, KEYS)
        until(world, lambda: world.history.deliveries.hosts_of(offload))
        world.clock.run(world.clock.now + 0.025)
        for rank in writer.ranks:
            rank._block(lambda _, api: api._calls.halt())
        world.clock.run(world.clock.now + 2)
        assert world.nodes[0].stats().staged_writes == 0


def test_ranks_that_share_a_shard_keep_no_verdicts_for_a_node_that_was_sent_nothing():
    with about_to_write(ranks=3, ranks_a_shard=3, nodes=2) as (world, writer):
        node, clock = world.nodes[0], world.clock
        node.process.pause(20.5)
        healed_s, owed = clock.now + 20.5, []
        while clock.now < healed_s - 0.5:
            world.start(writer, Kind.OFFLOAD, world.fresh_keys(4))
            clock.run(clock.now + 0.1)
            owed.append(sum(len(r.executor._service._verdicts._debts) for r in writer.ranks))
        assert max(owed[50:]) <= max(owed[:50]) + len(writer.ranks)


def close_while_cut_off(world, replica):
    for rank in replica.ranks:
        for other in replica.ranks:
            if other is not rank:
                world.network.cut(rank.name, other.name, 60)
        world.checks.impaired_until_s[rank] = world.clock.now + 60
        rank.soon(world.clock.now + 0.1, rank.restart, None)
    world.clock.run(world.clock.now + 8)


@pytest.mark.parametrize(("ranks", "ranks_a_shard"), [(2, 1), (3, 1), (2, 2)])
def test_ranks_that_close_while_cut_off_at_any_step_leave_the_reported_write_readable(
    ranks, ranks_a_shard
):
    outcomes = set()
    for step in range(40):
        with about_to_write(ranks=ranks, ranks_a_shard=ranks_a_shard) as (world, writer):
            offload = world.start(writer, Kind.OFFLOAD, KEYS)
            world.clock.run(world.clock.now + step / 4000)
            close_while_cut_off(world, writer)
            verdicts = frozenset(call.verdicts[0] for call in offload.calls.values())
            assert served(world) is (offload if Verdict.STORED in verdicts else NOTHING), step
            outcomes.add(verdicts)
    assert {Verdict.STORED} in outcomes and {Verdict.UNDECIDED} in outcomes


@pytest.mark.parametrize("ranks", [2, 3, 4])
def test_ranks_that_close_together_with_no_fault_all_get_their_verdicts_at_once(ranks):
    for seed in range(60):
        with about_to_write(seed, ranks=ranks) as (world, writer):
            clock, rng = world.clock, world.clock.rng
            offloads = [world.start(writer, Kind.OFFLOAD, world.fresh_keys(1)) for _ in range(3)]
            for rank in writer.ranks:
                rank.soon(clock.now + rng.uniform(0, 0.004), rank.restart, None)
            clock.run(clock.now + 0.3)
            assert not any(rank.up for rank in writer.ranks), seed
            calls = [call for offload in offloads for call in offload.calls.values()]
            assert not any(call.completion.undecided for call in calls), seed


@pytest.mark.parametrize("lacking", ["a rank lives on", "the node restarts"])
def test_a_write_that_all_ranks_end_undecided_always_leaves_nothing_in_doubt(lacking):
    with about_to_write(ranks=3, durable=True) as (world, writer):
        clock, [node], (*others, last) = world.clock, world.nodes, writer.ranks
        offload = world.start(writer, Kind.OFFLOAD, KEYS)
        until(world, lambda: world.history.deliveries.hosts_of(offload))
        for rank, other in permutations(writer.ranks, 2):
            world.network.cut(rank.name, other.name, 5)
            world.checks.impaired_until_s[rank] = clock.now + 60
        for rank in others:
            rank.soon(clock.now + 0.1, rank.restart, 3 if lacking == "a rank lives on" else None)
        clock.run(clock.now + 4)
        if lacking == "the node restarts":
            node.crash(), node.start(), last.restart(None)
        clock.run(clock.now + 20)
        if not all(call.completion.undecided for call in offload.calls.values()):
            pytest.fail("the scene could not be set")
        assert served(world) is NOTHING


def test_an_exact_key_outlasts_the_courier_however_long_the_node_is_away():
    """Any other key needs the verdict, which is lost. So the block can be stored again."""
    with about_to_write(ranks=1) as (world, writer):
        at_first_verdict(world, lambda: cut_from_node(world, writer, COURIER_S + 20))
        offload = world.finish(world.start(writer, Kind.OFFLOAD, KEYS))
        assert offload.ok
        writer.ranks[0].restart(None)
        world.clock.run(world.clock.now + COURIER_S + 25)
        assert served(world, offload.first.completion.exact_keys) is offload
        assert served(world) is IN_DOUBT
        again = world.store_plain(world.replicas[1], KEYS)
        assert served(world) is again
        assert served(world, offload.first.completion.exact_keys) is offload


def test_a_match_keeps_its_exact_hits_if_its_link_breaks_while_it_waits_for_a_verdict():
    with about_to_write(ranks=1) as (world, writer):
        reader, chain = world.replicas[1], world.fresh_keys(3)
        stored = world.store_chain(writer, chain[:2])
        keys = world.match(writer, chain).first.completion.keys[2:]
        at_first_verdict(world, lambda: cut_from_node(world, writer, 1))
        assert world.finish(world.start(writer, Kind.OFFLOAD, keys, deadline_s=0.02)).ok
        match = world.start(reader, Kind.MATCH, chain)
        world.clock.run(world.clock.now + 0.02)
        assert not match.first
        for link in list(reader.ranks[0].executor.links):
            link.reset()
        exact_keys = world.finish(match).first.completion.exact_keys
        assert list(map(stamp_of, exact_keys[:2])) == list(
            map(stamp_of, stored.first.completion.exact_keys)
        )


def test_a_result_that_waits_for_its_node_is_reported_before_the_next_epoch():
    """A successor would take its saved verdict for that of a new operation with the same id."""
    with about_to_write(ranks=2) as (world, writer):
        at_first_verdict(world, lambda: cut_from_node(world, writer, 0.7))
        offload, leader = world.start(writer, Kind.OFFLOAD, KEYS), writer.ranks[0]
        world.clock.run(world.clock.now + 0.05)
        assert not any(call.completion for call in offload.calls.values())
        epochs = len(leader.rosters)
        Faults(world).strike("reset_peer_link", leader, 0)
        world.clock.run(world.clock.now + 0.4)
        assert len(leader.rosters) > epochs
        assert all(call.completion and all(call.ok) for call in offload.calls.values())
