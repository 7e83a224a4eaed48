"""Bugs that long runs of seeds have found, each staged so that it needs no luck."""

from unittest.mock import patch

import pytest
from open_bugs import open_bug, promised

from kvpact import Kind, Reason
from kvpact.executor.transfer.nodes import Nodes
from kvpact.keys.identity import tenant_id
from kvpact.node.copy.service import Copying
from kvpact.node.index.index import Index
from kvpact.protocol.revocations import quota
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.excuses import Excuses
from simulation.faults import Faults
from simulation.history import Write
from simulation.mixed import mixed
from simulation.places import moved_to, nodes_of
from simulation.retention import _call as call
from simulation.revocations import Operator, retire
from simulation.scenarios import simulate
from simulation.starved import starved
from simulation.success import Success
from simulation.world import LARGE_STORE, Setup, running


def offload(world, keys, tenant=None, **terms):
    """The last rank calls last, so its executor is the one to hear that the write is complete."""
    replica = world.replicas[0]
    operation = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys, tenant)
    operation.terms.update(terms)
    for rank in replica.ranks:
        world.clock.run(world.clock.now + 0.05)
        rank.submit(operation)
    return operation


def test_a_hung_drive_fails_no_offload_with_a_shorter_expiry():
    """K566."""
    with running(Clock(0), Setup(ranks=1, drives=1)) as world:
        world.wait_healthy()
        keys = world.fresh_keys(1)
        assert world.finish(offload(world, keys, expire_s=600)).ok
        world.nodes[0].drives[0].hang(3)
        shorter = world.finish(offload(world, keys + world.fresh_keys(1), expire_s=60))
        assert shorter.first.completion.reasons == (Reason.OUTLASTS, None)


def test_a_second_that_only_a_dead_rank_knew_of_hears_the_verdict():
    for usual_second in ("node1", "node2"):  # one of them is
        with running(clock := Clock(0), Setup(ranks=3, nodes=3)) as world:
            world.wait_healthy()
            keys = world.keys_on(world.nodes[0], 1)
            world.network.cut("node0", usual_second, 5)
            operation = offload(world, keys, copies=2)
            while not any(w.order for node in world.nodes[1:] for w in node.staged()):
                assert not operation.first
                clock.step()
            Faults(world).crash_now(world.ranks[-1], 0)
            clock.run(clock.now + 30)
            left = [node.name for node in world.nodes if node.staged()]
            world.checks.require(not left, "bounded state", f"{left} have no verdict")


@pytest.fixture
def refilling(monkeypatch):
    """Nodes say so, as they do for a while after a start, and so readers go on to the seconds."""
    monkeypatch.setattr(Copying, "is_refilling", True)
    monkeypatch.setattr(Copying, "may_lack", lambda *_: True)


def test_a_refilling_nodes_miss_is_not_failed_by_lossy_seconds(refilling, monkeypatch):
    """K571: such a node's link seems full while slices still move on its other connections."""
    monkeypatch.setattr(Nodes, "is_crowded_out", lambda *_: True)
    for seed in range(100):
        with running(Clock(seed), Setup(ranks=1, nodes=3)) as world:
            world.wait_healthy()
            keys = world.keys_on(world.nodes[0], 1)
            assert world.finish(offload(world, world.fresh_keys(1), copies=2)).ok
            for node in world.nodes[1:]:
                world.network.lose(node.name, 5, share=0.5)
            done = world.finish(world.start(world.replicas[0], Kind.LOOKUP, keys)).first.completion
            world.checks.require(done.reasons == (Reason.ABSENT,), "work succeeds", done)


def test_a_block_that_only_its_second_has_does_not_count_as_retained(refilling):
    """K570. Once its owner has stopped refilling, no reader would ask the second."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=2)) as world:
        [replica] = world.replicas
        world.wait_healthy()
        keys = world.match(replica, chain := world.fresh_keys(1)).first.completion.keys
        [host] = world.history.deliveries.hosts_of(world.finish(offload(world, keys, copies=2)))
        clock.run(clock.now + 5)
        [index] = [node._node.index for node in world.nodes if node.name == host]
        assert index.published.evictor.evict(world.capacity_bytes, index.clock_s)
        match = world.history.new(replica, Kind.MATCH, next(replica.ids), chain, None)
        match.chain, match.terms["retain_s"] = match.keys, 600
        replica.ranks[0].submit(match)
        assert world.finish(match).ok and not any(match.first.completion.retained)


def come_back_empty(world, node, keys):
    """A first call tells it of the other nodes, and then it has time to be filled again."""
    Faults(world).restart_now(node, 1)
    world.clock.run(world.clock.now + 10)
    world.finish(world.start(world.replicas[0], Kind.LOOKUP, keys))
    world.clock.run(world.clock.now + 20)


def test_an_exact_key_finds_a_second_copy_that_never_heard_its_verdict():
    with running(clock := Clock(0), Setup(ranks=1, nodes=2)) as world:
        world.wait_healthy()
        keys = world.keys_on(owner := world.nodes[0], 1)
        with patch.object(Index, "settle"):  # as if the replica had died with its verdict unsent
            stored = world.finish(offload(world, keys, copies=2))
            clock.run(clock.now + 1)
        assert stored.ok
        come_back_empty(world, owner, keys)
        read = world.start(world.replicas[0], Kind.RELOAD, stored.first.completion.exact_keys)
        world.checks.require(world.finish(read).ok, "saved means readable", read.first.completion)


def test_a_second_copy_that_a_quota_has_no_room_for_is_not_sent_for_ever():
    with running(clock := Clock(0), Setup(ranks=1, nodes=2)) as world:
        world.wait_healthy()
        paired = world.finish(offload(world, keys := world.fresh_keys(1), "acme", copies=2))
        [full] = [n for n in world.nodes if n.name not in world.history.deliveries.hosts_of(paired)]
        match = world.match(world.replicas[0], world.fresh_keys(4), "acme")
        retained = moved_to(full, match.first.completion.keys, match)
        assert world.finish(offload(world, retained, "acme", retain_s=600)).ok
        Operator(world, quota(tenant_id("acme"), 1, 4 * world.setup.block_bytes), lambda: None)
        clock.run(clock.now + 1)
        world.finish(offload(world, keys, "acme"))  # a use, of which the other node is told
        clock.run(clock.now + 30)
        sent = world.history.deliveries.copied_blocks(full.name, clock.now - 10, clock.now)
        world.checks.require(sent <= 1, "bounded state", f"it is sent {sent} times in 10 s")


def test_a_node_that_restarts_while_its_clocks_are_frozen_still_evicts():
    """Seed 33159. Its date was then before 1970, where every write counts as retained."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=1, capacity_blocks=3)) as world:
        world.wait_healthy()
        world.network.frozen_s["node0"] = 60
        Faults(world).restart_now(world.nodes[0], 0.1)
        clock.run(clock.now + 10)
        for _ in range(10):
            assert world.finish(offload(world, world.fresh_keys(1))).ok
            clock.run(clock.now + 1)


@pytest.mark.xfail(reason="K950", strict=True, raises=Violation)
def test_a_node_that_is_being_greeted_gets_work_though_the_only_other_has_died():
    """Seed 39608. A new link waits for the logs of the other nodes."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=2)) as world:
        [rank], [replica], (linked, other) = world.ranks, world.replicas, world.nodes
        answered = Nodes.answered

        def answered_by_one(nodes, address):
            """The other link's wait goes on."""
            if address == linked.address:
                answered(nodes, address)

        with patch.object(Nodes, "answered", answered_by_one):
            world.wait(lambda: rank.up and rank.api.stats().ready, 1, "recovery", "it is not ready")
            world.start(replica, Kind.LOOKUP, world.fresh_keys(1))
            Faults(world).restart_now(linked, 3)
            clock.run(clock.now + 0.05)
            calls = [world.start(replica, Kind.LOOKUP, [key]) for key in world.fresh_keys(16)]
        spared = [each for each in map(world.finish, calls) if nodes_of(each) == {other.name}]
        assert spared
        Success(world.history, world.setup).check(spared)


FLAW = pytest.mark.xfail(reason="a flaw of the simulation", strict=True, raises=Violation)


@pytest.mark.parametrize("is_away", [False, pytest.param(True, marks=FLAW)])
def test_a_seconds_backup_undoes_only_a_retention_that_its_owner_may_have_missed(is_away):
    """Seed 28421."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=2, durable=True)) as world:
        world.wait_healthy()
        (owner, second), faults = world.nodes, Faults(world)
        keys = world.keys_on(owner, 1)
        stored = world.finish(offload(world, keys, copies=2, retain_s=8))
        clock.run(clock.now + 1)
        put_back = faults.back_up(second)
        if is_away:
            faults.restart_now(owner, 3)
        clock.run(clock.now + 1)
        renewal = call(world, Kind.LOOKUP, stored.first.completion.exact_keys, retain_s=600)
        assert all(renewal.first.completion.retained)
        put_back()
        clock.run(clock.now + 20)
        reader = call(world, Kind.LOOKUP, stored.first.completion.exact_keys)
        [whole] = world.history.deliveries.of(Write(stored, 0))
        is_demanded = Excuses(world.history, world.setup)._is_retained(whole, reader)
        world.checks.require(is_demanded != is_away, "retained", "the check misjudges the backup")


@pytest.mark.slow
@pytest.mark.xfail(reason="K953", strict=False, raises=pytest.RaisesExc(Violation, match="quota"))
def test_a_node_is_within_its_part_of_a_quota_a_minute_after_the_only_fault():
    """Its cause is not known, so it is not staged yet. Since 0.12 this seed draws another run."""
    simulate(901899)


@open_bug("K1333")
def test_a_restored_node_serves_no_new_write_of_a_generation_that_an_absent_node_knows_is_retired():
    with running(clock := Clock(0), Setup(ranks=1, nodes=2, durable=True)) as world:
        world.wait_healthy()
        (restored, away), [rank], faults = world.nodes, world.ranks, Faults(world)
        keys, put_back = world.keys_on(restored, 4), faults.back_up(restored)
        retire(world, rank.generation)
        world.history.revoked.clear()  # or the run would end at the offload, before any hit
        faults.restart_now(away, 60)
        rank.machine.log_copy.entries.clear()
        faults.strike("crash_now", rank, 0)
        put_back()
        clock.run(clock.now + 15)
        call(world, Kind.OFFLOAD, keys)
        promised(not any(call(world, Kind.RELOAD, keys).first.ok))


@pytest.mark.parametrize("seed", range(4))
def test_a_lasting_block_hits_though_its_neighbour_expires_during_the_reload(seed):
    """K1334. The node answers in several parts, and each has blocks of both kinds."""
    setup = Setup(ranks=1, nodes=2, delay_s=0.02, slice_sizes=(32 << 10,))
    with running(clock := Clock(seed), setup) as world:
        world.wait_healthy()
        keys = world.keys_on(world.nodes[0], 48)
        assert call(world, Kind.OFFLOAD, keys[::2]).ok
        for key in keys[1::2]:
            assert call(world, Kind.OFFLOAD, [key], expire_s=5).ok
        until_s = clock.now + 5
        while clock.now < until_s:
            assert all(call(world, Kind.RELOAD, keys).first.ok[::2])


@pytest.mark.slow
@open_bug("K1331")
def test_no_node_is_taken_for_slow_when_a_shortage_of_cores_ends():
    """About one such run in three shows it."""
    for seed in range(30):
        try:
            simulate(seed, (trace := []).append, scenario=starved, ranks=1, share=1 / 40, nodes=2)
        finally:  # the bug may also make a later call miss
            promised(not any("far slower than other nodes" in line for line in trace), seed)


@pytest.mark.slow
@pytest.mark.xfail(reason="K1335", strict=True, raises=pytest.RaisesExc(Violation, match="quota"))
def test_the_nodes_of_a_large_store_in_racks_keep_to_their_parts_of_a_quota_of_pairs():
    """Most such runs show it."""
    given = {"scenario": mixed, "nodes": LARGE_STORE, "racks": 3, "ranks": 1, "sizes": ()}
    given |= {"replicas": 1, "quota": 4, "flood": True, "pairing": 0.9, "capacity": 160}
    given |= dict.fromkeys(("drives", "fault_clusters", "erasures", "retaining"), 0)
    for seed in range(10):
        simulate(seed, delay_s=0.003, **given)
