"""With no fault, `if_absent` offloads neither stall nor fail."""

from contextlib import contextmanager
from itertools import permutations
from random import Random

import pytest

from kvpact import Kind, Reason, Verdict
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
        offloads = [world.history.new(replica, Kind.OFFLOAD, None, keys) for keys in chains]
        for rank in replica.ranks:
            for offload in rng.sample(offloads, len(offloads)):
                rank.submit(offload)
        for offload in offloads:
            assert world.finish(offload).ok and offload.ended_s - offload.began_s < 0.3


@pytest.fixture
def long_peer_timeout(monkeypatch):
    opening = simulated_rank._Executor.__init__
    monkeypatch.setattr(
        simulated_rank._Executor, "__init__", lambda *a, **o: opening(*a, **o, peer_timeout_s=30)
    )


def test_a_rank_may_be_late_for_stored_blocks_by_all_of_a_long_peer_timeout(long_peer_timeout):
    with running(Clock(0), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica], keys = world.replicas, world.fresh_keys(3)
        assert world.store_plain(replica, keys).ok
        world.checks.throttled_until_s = 60
        offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys)
        replica.ranks[0].submit(offload)
        world.clock.run(world.clock.now + 25)
        replica.ranks[1].submit(offload)
        assert world.finish(offload).ok


def test_a_burst_of_offloads_that_share_keys_keeps_its_tail():
    with running(Clock(0), Setup(ranks=2, slots=600, delay_s=0.02)) as world:
        world.wait_healthy()
        world.checks.throttled_until_s = 60
        [replica], keys = world.replicas, world.fresh_keys(301)
        pairs = [keys[n : n + 2] for n in range(300)]
        offloads = [world.start(replica, Kind.OFFLOAD, p) for p in pairs]
        assert all(world.finish(offload).ok for offload in offloads)
        assert sum(o.first.verdicts.count(Verdict.STORED) for o in offloads) == len(keys)


LINES = {
    "each shares a key with the one before": lambda keys, n: keys[n : n + 2],
    "ever longer prefixes": lambda keys, n: keys[: n + 1],
    "ever longer prefixes with ends of their own": lambda keys, n: [*keys[: n + 1], keys[-n - 1]],
    "ever shorter steps": lambda keys, n: keys[n * (80 - n) // 2 : (n + 1) * (79 - n) // 2 + 1],
}


@pytest.mark.parametrize("line", LINES)
@pytest.mark.parametrize(("replicas", "ranks"), [(16, 1), (32, 2)])
def test_a_long_line_of_healthy_writers_is_waited_for(line, replicas, ranks):
    with running(Clock(0), Setup(ranks, replicas, slots=64, capacity_blocks=4000)) as world:
        world.wait_healthy()
        world.network.slow(world.nodes[0].name, 60, 0.06)
        world.checks.throttled_until_s = 60
        keys, offloads = world.fresh_keys(900), []
        for n, replica in enumerate(world.replicas):
            offloads.append(world.start(replica, Kind.OFFLOAD, LINES[line](keys, n)))
            world.clock.run(world.clock.now + 0.005)
        assert all(world.finish(offload).ok for offload in offloads)


@pytest.mark.parametrize("seed", range(12))
def test_many_writers_of_overlapping_keys_all_succeed_and_store_each_once(seed):
    rng = Random(seed)
    setup = Setup(rng.choice((1, 2)), 24, nodes=rng.choice((1, 1, 2)), slots=64, delay_s=0.02)
    with running(Clock(seed), setup) as world:
        world.wait_healthy()
        keys, offloads = world.fresh_keys(60), []
        for n, replica in enumerate(world.replicas):
            own = keys[max(2 * n - rng.choice((1, 2, 8, 60)), 0) : 2 * n + rng.randint(2, 4)]
            offloads.append(world.start(replica, Kind.OFFLOAD, own))
            world.clock.run(world.clock.now + rng.choice((0.002, 0.02)))
        assert all(world.finish(offload).ok for offload in offloads)
        stored = [
            key
            for offload in offloads
            for key, verdict in zip(offload.keys, offload.first.completion.verdicts, strict=True)
            if verdict is Verdict.STORED
        ]
        assert sorted(stored) == sorted({key for offload in offloads for key in offload.keys})


def test_ranks_may_make_an_offload_with_an_id_and_a_labelled_one_in_opposite_orders():
    with running(Clock(0), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica], keys = world.replicas, world.fresh_keys(1)
        ids = (next(replica.ids), None)
        offloads = [world.history.new(replica, Kind.OFFLOAD, n, keys) for n in ids]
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
        offloads = [world.history.new(replica, Kind.OFFLOAD, *call) for call in calls]
        for rank in replica.ranks:
            rising = (offload for offload in offloads if offload.op_id)
            at_s = world.clock.now
            for offload in rng.sample(offloads, len(offloads)):
                at_s += rng.choice((0, 0, 0.01))
                rank.soon(at_s, rank.submit, next(rising) if offload.op_id else offload)
        world.clock.run(world.clock.now + 0.3)
        assert all(offload.first and offload.ok for offload in offloads)


@contextmanager
def overtaken(cut):
    """Two of an offload's three ranks have sent their slices, and then a rival's write is complete.
    `cut` keeps its verdict back. Yields both offloads, once the third rank has made its call."""
    with running(Clock(0), Setup(ranks=3, replicas=2)) as world:
        world.wait_healthy()
        world.checks.throttled_until_s = 60
        (quick, slow), keys = world.replicas, world.fresh_keys(2)
        offload = world.history.new(slow, Kind.OFFLOAD, next(slow.ids), keys)
        for rank in slow.ranks[:2]:
            rank.submit(offload)
        world.clock.run(world.clock.now + 1.05)
        cut(world.network, *(rank.name for rank in quick.ranks))
        rival = world.start(quick, Kind.OFFLOAD, keys)
        world.clock.run(world.clock.now + 0.05)
        assert world.history.deliveries.hosts_of(rival) and not rival.first
        slow.ranks[2].submit(offload)
        yield world.finish(offload), world.finish(rival)


def test_an_overtaken_offload_waits_for_its_rivals_slow_verdict(long_peer_timeout):
    def cut(network, leader, *followers):
        for follower in followers:
            network.cut(leader, follower, 0.4)

    with overtaken(cut) as (offload, rival):
        assert rival.ok and offload.first.verdicts == (Verdict.HIT,) * 2
        assert offload.first.completion.exact_keys == rival.first.completion.exact_keys


def test_overtaken_slices_wait_as_long_as_a_claim_does(long_peer_timeout):
    def cut(network, *ranks):
        for path in permutations(ranks, 2):
            network.cut(*path, 3)

    with overtaken(cut) as (offload, _):
        assert set(offload.first.completion.reasons) == {Reason.RIVAL_WRITE}
