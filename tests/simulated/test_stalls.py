"""Waits that come one after another end within the promised 2 s. The world's checks time them."""

from itertools import product

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.places import node_of
from simulation.world import Setup, running


@pytest.mark.parametrize("seed", range(3))
def test_ranks_that_offload_one_key_in_opposite_orders_do_not_wait_for_each_other(seed):
    with running(Clock(seed), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        with_id = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), (b"key",))
        without = world.history.new(replica, Kind.OFFLOAD, None, (b"key",))
        for rank, order in zip(replica.ranks, (1, -1), strict=True):
            for operation in (with_id, without)[::order]:
                rank.submit(operation)
        assert world.finish(with_id).ok and world.finish(without).ok


@pytest.mark.parametrize("late_s", [0.5, 0.85, 1.001, 1.01, 1.02, 1.04])
@pytest.mark.parametrize("early", [0, 1])
def test_a_late_rank_that_then_waits_itself_does_not_hold_its_peer_past_2_s(late_s, early):
    clock = Clock(0)
    with running(clock, Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), (b"key",))
        unpaired = world.history.new(replica, Kind.OFFLOAD, None, (b"key", b"another"))
        replica.ranks[early].submit(offload)
        clock.run(clock.now + late_s)
        for operation in (unpaired, offload):
            replica.ranks[1 - early].submit(operation)
        world.finish(offload)
        assert offload.ok == (late_s < 1)


@pytest.mark.parametrize("skipper", range(2))
def test_a_skipped_offload_without_an_id_holds_up_no_other(skipper):
    with running(Clock(0), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        skipped = world.history.new(replica, Kind.OFFLOAD, None, (b"key",))
        replica.ranks[1 - skipper].submit(skipped)
        same, other = (world.start(replica, Kind.OFFLOAD, (key,)) for key in (b"key", b"other"))
        world.clock.run(world.clock.now + 0.1)
        assert other.ok and same.ok


@pytest.mark.parametrize("late_s", [0.85, 0.99, 1.001, 1.01, 1.02, 1.04])
@pytest.mark.parametrize("early", [0, 1])
def test_a_late_rank_that_repeats_its_call_alone_does_not_hold_its_peer_past_2_s(late_s, early):
    clock = Clock(0)
    with running(clock, Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        call = replica.ranks[early].submit(world.history.new(replica, Kind.OFFLOAD, None, (b"k",)))
        clock.run(clock.now + late_s)
        for operation in (call.operation, world.history.new(replica, Kind.OFFLOAD, None, (b"k",))):
            replica.ranks[1 - early].submit(operation)
        world.finish(call.operation)
        assert call.operation.ok == (late_s < 1)
        assert call.ended_s - call.submitted_s < 2


# The late peer's wait adds to that behind its own unpaired offload, and to six slow messages.
ADDS_UP = pytest.mark.xfail(reason="K393", strict=True, raises=AssertionError)
LATE_CALLS = [
    pytest.param(*case, marks=[ADDS_UP] * (case == (0.99, 1, 0.1, "apart")))
    for case in product([0.99, 1.001, 1.01, 1.02, 1.04], [0, 1], [0, 0.1], ["apart", "together"])
]


@pytest.mark.parametrize(("late_s", "early", "hop_s", "shape"), LATE_CALLS)
def test_a_late_call_without_an_id_that_then_waits_itself_ends_within_2_s(
    late_s, early, hop_s, shape
):
    clock = Clock(0, given={"shape": shape})
    with running(clock, Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        world.network.slow(replica.ranks[0].name, 10, hop_s)
        call = replica.ranks[early].submit(world.history.new(replica, Kind.OFFLOAD, None, (b"k",)))
        clock.run(clock.now + late_s)
        alone = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), (b"k",))
        for operation in (alone, call.operation):
            replica.ranks[1 - early].submit(operation)
        world.finish(call.operation)
        assert call.ended_s - call.submitted_s < 2
        assert late_s < 1 or not call.operation.ok


def line_of_offloads(world):
    """Each shares a block with the one before, and a verdict takes a tenth of a second."""
    world.wait_healthy()
    [replica] = world.replicas
    world.network.slow(replica.ranks[0].name, 10, 0.05)
    world.checks.throttled_until_s = 10  # the tests time them
    keys, offloads = world.fresh_keys(41), []
    for n in range(40):
        offloads.append(
            world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys[n : n + 2])
        )
        for rank in replica.ranks:
            rank.soon(world.clock.now + n / 80, rank.submit, offloads[-1])
    return offloads


def test_a_line_of_offloads_is_stored_however_long_it_is():
    with running(Clock(0), Setup(ranks=2, slots=80)) as world:
        assert all(world.finish(offload).ok for offload in line_of_offloads(world))


@pytest.mark.parametrize("victim", ["node", "rank"])
def test_a_line_of_offloads_ends_within_2_s_of_a_fault(victim):
    clock = Clock(0)
    with running(clock, Setup(ranks=3, slots=80)) as world:
        offloads = line_of_offloads(world)
        clock.run(fault_s := clock.now + 0.5)
        assert sum(not offload.first for offload in offloads) > 10
        (world.nodes[0].process if victim == "node" else world.ranks[2].executor).pause(5)
        clock.run(fault_s + 2)
        assert offloads[0].ok
        assert all(offload.calls[rank].completion for offload in offloads for rank in (0, 1))


def test_old_messages_read_after_a_pause_do_not_keep_a_dead_link_between_ranks():
    clock = Clock(0, given={"seal_ambushes": 0})
    with running(clock, Setup(ranks=2, backs_off=True)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        leader, follower = replica.ranks
        Faults(world).pause(leader, 3.4)
        offload = world.start(replica, Kind.OFFLOAD, (b"key",))
        clock.run(clock.now + 0.3)
        world.network.cut(follower.name, leader.name, 3.1)  # TCP next retries after 6.2 s
        clock.run(clock.now + 0.3)
        Faults(world).pause(follower, 2.8)
        healed_s = clock.now + 2.8
        world.finish(offload)
        assert clock.now < healed_s + 2


def test_a_link_that_was_cut_under_news_of_another_node_is_replaced_before_it_is_needed():
    clock = Clock(0)
    with running(clock, Setup(ranks=1, nodes=2, backs_off=True)) as world:
        world.wait_healthy()
        [replica], [rank], (restarted, neighbour) = world.replicas, world.ranks, world.nodes
        keys = world.keys_on(neighbour, 1)
        assert world.run(replica, Kind.OFFLOAD, keys).ok
        clock.run(clock.now + 1)
        world.network.cut(rank.name, neighbour.name, 4.5)
        restarted.crash(), restarted.start()
        clock.run(clock.now + 4.5)
        world.wait_healthy()
        assert world.run(replica, Kind.RELOAD, keys).ok


@pytest.mark.parametrize("hop_s", [0.2, 0.3])
def test_slow_links_between_ranks_that_were_closed_as_silent_open_again(hop_s):
    clock = Clock(0, given={"seal_ambushes": 0})
    with running(clock, Setup(ranks=3)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        for rank in replica.ranks:
            world.network.slow(rank.name, 60, hop_s / 2)
        Faults(world).pause(replica.ranks[0], 1.5)
        clock.run(clock.now + 1.5)
        assert not world.healthy()
        world.wait_healthy()


@pytest.mark.parametrize("silent", range(1, 8))
def test_a_match_ends_within_2_s_with_what_it_has_however_many_nodes_are_silent(silent):
    with running(Clock(silent), Setup(ranks=2, nodes=8, hasty=True)) as world:
        world.wait_healthy()
        [replica], chain = world.replicas, world.fresh_keys(60)
        stored = world.store_chain(replica, chain)
        world.clock.run(world.clock.now + 0.1)
        first = node_of(stored.keys[0], stored)
        for node in [node for node in world.nodes if node.name != first][:silent]:
            node.process.pause(5)
        assert world.match(replica, chain).first.completion.leading_hits


@pytest.mark.parametrize("seed", range(4))
def test_a_link_that_was_cut_as_it_opened_is_replaced_before_it_is_needed(seed):
    """News of the next node goes into it while its own first probe is still open."""
    clock = Clock(seed, given={"seal_ambushes": 0})
    with running(clock, Setup(ranks=1, nodes=2, backs_off=True)) as world:
        world.wait_healthy()
        [replica], [rank], (node, neighbour) = world.replicas, world.ranks, world.nodes
        keys = world.keys_on(node, 1)
        world.network.slow(neighbour.name, 1, 0.005)
        Faults(world).crash_executor_now(rank, 0)
        while node.name not in rank.executor.heard_s:
            clock.step()
        world.network.cut(rank.name, node.name, 7)  # TCP next retries after 12.6 s
        clock.run(clock.now + 7)
        world.wait_healthy()
        assert world.store_plain(replica, keys).ok


def test_echoes_from_a_node_that_cannot_hear_a_rank_do_not_hide_its_silence():
    """Readers of a write whose verdict is cut off make the node send its writer echoes."""
    with running(Clock(0), Setup(ranks=1, replicas=2)) as world:
        world.wait_healthy()
        (writer, reader), [node], clock = world.replicas, world.nodes, world.clock
        offload = world.start(writer, Kind.OFFLOAD, [b"key"])
        while not world.history.deliveries.hosts_of(offload):
            clock.step()
        world.network.cut(writer.ranks[0].name, node.name, 5)
        world.start(writer, Kind.LOOKUP, [b"other"])
        for after_s in (0.1, 0.3, 0.5):
            clock.after(after_s, world.start, reader, Kind.RELOAD, [b"key"])
        clock.run(clock.now + 1)
        assert writer.ranks[0].api.stats().nodes[node.address] == 0


def test_a_late_ranks_call_meets_its_deadline_behind_one_that_its_peer_has_not_made():
    """K751."""
    setup = Setup(ranks=2, delay_s=0.0002, poll_lags_s=(0,))
    with running(clock := Clock(0, given={"shape": "together"}), setup) as world:
        world.wait_healthy()
        [replica], (early, late) = world.replicas, world.ranks
        for _ in range(5):
            alone, shared = (
                world.history.new(replica, Kind.OFFLOAD, None, world.fresh_keys(1)) for _ in "ab"
            )
            shared.deadline_s = 0.002
            early.submit(shared)
            while not shared.first:
                clock.step()
            late.submit(alone)
            call = late.submit(shared)
            world.finish(shared)
            assert call.ended_s - call.submitted_s < 0.01
