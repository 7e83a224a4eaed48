"""With no fault, `if_absent` offloads neither stall nor fail."""

from random import Random

import pytest

from kvpact import Kind
from simulation import rank as simulated_rank
from simulation.clock import Clock
from simulation.world import Setup, running


@pytest.mark.parametrize("seed", range(8))
def test_ranks_may_make_labelled_offloads_of_shared_keys_in_any_order(seed):
    rng = Random(seed)
    with running(Clock(seed), Setup(ranks=rng.choice((2, 4)), nodes=2)) as world:
        world.wait_healthy()
        [replica], shared = world.replicas, world.fresh_keys(4)
        chains = [rng.sample(shared, 3) + world.fresh_keys(1) for _ in range(6)]
        offloads = [world.history.new(replica, Kind.OFFLOAD, None, keys, True) for keys in chains]
        for rank in replica.ranks:
            for offload in rng.sample(offloads, len(offloads)):
                rank.submit(offload)
        for offload in offloads:
            assert world.finish(offload).ok and offload.ended_s - offload.began_s < 0.3


def test_a_rank_may_be_late_for_stored_blocks_by_all_of_a_long_peer_timeout(monkeypatch):
    opening = simulated_rank._Executor.__init__
    monkeypatch.setattr(
        simulated_rank._Executor, "__init__", lambda *a, **o: opening(*a, **o, peer_timeout_s=30)
    )
    with running(Clock(0), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica], keys = world.replicas, world.fresh_keys(3)
        assert world.store_plain(replica, keys).ok
        world.checks.throttled_until_s = 60
        offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys, True)
        replica.ranks[0].submit(offload)
        world.clock.run(world.clock.now + 25)
        replica.ranks[1].submit(offload)
        assert world.finish(offload).ok


@pytest.mark.parametrize("if_absent", [False, True])
def test_a_burst_of_offloads_that_share_keys_keeps_its_tail(if_absent):
    with running(Clock(0), Setup(ranks=2, slots=600, delay_s=0.02)) as world:
        world.wait_healthy()
        world.checks.throttled_until_s = 60
        [replica], keys = world.replicas, world.fresh_keys(301)
        pairs = [keys[n : n + 2] for n in range(300)]
        offloads = [world.start(replica, Kind.OFFLOAD, p, if_absent=if_absent) for p in pairs]
        assert all(world.finish(offload).ok for offload in offloads)
        assert offloads[-1].ended_s - offloads[-1].began_s > 3


@pytest.mark.xfail(strict=True, reason="patience for rivals ends at a fixed age")
def test_a_long_line_of_healthy_writers_is_waited_for():
    with running(Clock(0), Setup(ranks=1, replicas=16)) as world:
        world.wait_healthy()
        world.network.slow(world.nodes[0].name, 60, 0.06)
        world.checks.throttled_until_s = 60
        keys, offloads = world.fresh_keys(17), []
        for n, replica in enumerate(world.replicas):
            offloads.append(world.start(replica, Kind.OFFLOAD, keys[n : n + 2], if_absent=True))
            world.clock.run(world.clock.now + 0.005)
        assert all(world.finish(offload).ok for offload in offloads)


def test_ranks_may_make_an_offload_with_an_id_and_a_labelled_one_in_opposite_orders():
    with running(Clock(0), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica], keys = world.replicas, world.fresh_keys(1)
        ids = (next(replica.ids), None)
        offloads = [world.history.new(replica, Kind.OFFLOAD, n, keys, True) for n in ids]
        for rank, order in zip(replica.ranks, (1, -1), strict=True):
            for offload in offloads[::order]:
                rank.submit(offload)
        for offload in offloads:
            assert world.finish(offload).ok and offload.ended_s - offload.began_s < 0.3


@pytest.mark.parametrize("seed", range(30))
def test_ranks_may_mix_offloads_with_ids_and_labels_in_any_order(seed):
    rng = Random(seed)
    with running(Clock(seed), Setup(ranks=rng.choice((2, 4)), nodes=2)) as world:
        world.wait_healthy()
        [replica], shared = world.replicas, world.fresh_keys(4)
        ids = [rng.choice((None, next(replica.ids))) for _ in range(6)]
        chains = [rng.sample(shared, 2) + world.fresh_keys(1) for _ in ids]
        calls = zip(ids, chains, strict=True)
        offloads = [world.history.new(replica, Kind.OFFLOAD, *call, True) for call in calls]
        for rank in replica.ranks:
            rising = (offload for offload in offloads if offload.op_id)
            at_s = world.clock.now
            for offload in rng.sample(offloads, len(offloads)):
                at_s += rng.choice((0, 0, 0.01))
                rank.soon(at_s, rank.submit, next(rising) if offload.op_id else offload)
        world.clock.run(world.clock.now + 0.3)
        assert all(offload.first and offload.ok for offload in offloads)


def test_an_offload_that_a_plain_one_passes_waits_for_its_slow_verdict():
    with running(Clock(0), Setup(ranks=3, replicas=2)) as world:
        world.wait_healthy()
        (plain, passed), keys = world.replicas, world.fresh_keys(1)
        offload = world.history.new(passed, Kind.OFFLOAD, next(passed.ids), keys, True)
        for rank in passed.ranks[:2]:
            rank.submit(offload)
        world.clock.run(world.clock.now + 0.05)
        for rank in plain.ranks[1:]:
            world.network.cut(plain.ranks[0].name, rank.name, 0.4)
        rival = world.start(plain, Kind.OFFLOAD, keys)
        world.clock.run(world.clock.now + 0.05)
        passed.ranks[2].submit(offload)
        assert world.finish(rival).ok and world.finish(offload).ok
