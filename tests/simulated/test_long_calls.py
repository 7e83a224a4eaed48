"""A call that takes seconds rests its verdict on what is true at its end."""

from contextlib import contextmanager
from math import inf

import pytest

from kvpact import Kind, Reason, Verdict
from kvpact.executor.operations.tasks import checksums
from kvpact.timing import VERDICT_S
from simulation.clock import Clock
from simulation.eras import next_erasure
from simulation.faults import Faults
from simulation.retention import _call as call
from simulation.revocations import Operator, retire
from simulation.waits import start_waiting
from simulation.world import Setup, running

BLOCK_BYTES, BLOCKS_PER_S = 40_000, 10

shapes = pytest.mark.parametrize("shape", ["apart", "together"])


@contextmanager
def slow_store(shape, **more):
    setup = Setup(replicas=2, slice_sizes=(BLOCK_BYTES // 2,), **more)
    setup.node_bytes_per_s = BLOCKS_PER_S * BLOCK_BYTES
    with running(Clock(0, given={"shape": shape}), setup) as world:
        world.wait_healthy()
        world.checks.throttled_until_s = inf
        yield world


def wait(world, seconds):
    world.clock.run(world.clock.now + seconds)


def erase(world, tenant):
    operator = Operator(world, next_erasure(world.clock, tenant, world.nodes))
    world.wait(lambda: not operator.waiting, world.clock.now + 2, "erased", "unconfirmed")


@shapes
@pytest.mark.parametrize("ban", ["retire", "erase", "erase another"])
def test_a_reload_has_no_hit_that_was_banned_while_it_ran(ban, shape):
    """K752."""
    with slow_store(shape) as world:
        replica, keys = world.replicas[0], world.fresh_keys(40)
        assert world.finish(world.start(replica, Kind.OFFLOAD, keys, tenant="acme")).ok
        reload = world.start(replica, Kind.RELOAD, keys, tenant="acme")
        wait(world, 1)
        if ban == "retire":
            retire(world, replica.ranks[0].generation)
        else:
            erase(world, "acme" if ban == "erase" else "other")
        assert set(world.finish(reload).first.completion.ok) == {ban == "erase another"}


@shapes
@pytest.mark.parametrize("ban", ["retire", "erase", "erase another"])
def test_an_offload_has_no_hit_that_was_banned_while_it_ran(ban, shape):
    """K929."""
    with slow_store(shape) as world:
        replica, old, new = world.replicas[0], world.fresh_keys(2), world.fresh_keys(40)
        assert world.finish(world.start(replica, Kind.OFFLOAD, old, tenant="acme")).ok
        offload = world.start(replica, Kind.OFFLOAD, old + new, tenant="acme")
        wait(world, 1)
        if ban == "retire":
            retire(world, replica.ranks[0].generation)
        else:
            erase(world, "acme" if ban == "erase" else "other")
        verdicts = world.finish(offload).first.completion.verdicts
        assert verdicts.count(Verdict.HIT) == 2 * (ban == "erase another")


@shapes
def test_a_waiting_match_has_no_hit_that_was_retired_since_its_last_walk(shape):
    """K659."""
    with slow_store(shape) as world:
        replica, chain = world.replicas[0], tuple(world.fresh_keys(4))
        assert world.store_chain(replica, chain[:2]).ok
        match = start_waiting(world, replica, chain, wait_s=5, deadline_s=0.8)
        wait(world, 0.1)
        retire(world, replica.ranks[0].generation)
        assert not match.first
        assert not world.finish(match).first.completion.leading_hits


@shapes
def test_an_expiry_counts_from_the_start_of_a_long_offload_and_spares_a_longer_write(shape):
    """K753."""
    with slow_store(shape) as world:
        old, new = world.fresh_keys(2), world.fresh_keys(40)
        assert call(world, Kind.OFFLOAD, old, expire_s=600).ok
        offload = call(world, Kind.OFFLOAD, old + new, expire_s=6)
        assert offload.first.completion.verdicts == (Verdict.FAILED,) * 2 + (Verdict.STORED,) * 40
        assert offload.first.completion.reasons[:2] == (Reason.OUTLASTS,) * 2
        assert call(world, Kind.LOOKUP, old + new).ok
        world.clock.run(offload.began_s + 6.1)
        assert call(world, Kind.LOOKUP, old + new).first.ok == (True,) * 2 + (False,) * 40


@shapes
def test_retention_counts_from_the_end_of_a_long_offload(shape):
    """K757."""
    with slow_store(shape, capacity_blocks=120) as world:
        offload = call(world, Kind.OFFLOAD, world.fresh_keys(40), retain_s=3)
        assert all(offload.first.completion.retained)
        wait(world, 2.5)
        assert world.nodes[0].stats().retained_bytes >= 40 * BLOCK_BYTES


@shapes
@pytest.mark.parametrize("expire_s", [0, 1])
def test_blocks_that_expire_during_their_offload_need_no_second_copy(expire_s, shape):
    """K761."""
    with slow_store(shape, nodes=2) as world:
        keys = world.fresh_keys(40)
        assert call(world, Kind.OFFLOAD, keys, expire_s=expire_s, copies=2).ok
        assert not any(call(world, Kind.LOOKUP, keys).first.completion.ok)


@pytest.mark.parametrize("after_ms", range(1, 5))
def test_a_match_that_renews_ends_in_time_if_the_whole_store_pauses(after_ms):
    """K722."""
    with running(Clock(0, given={"shape": "together"}), Setup(nodes=12)) as world:
        world.wait_healthy()
        chain = tuple(world.fresh_keys(100))
        keys = call(world, Kind.MATCH, chain).first.completion.keys
        assert call(world, Kind.OFFLOAD, keys[:60], copies=2).ok
        world.clock.after(after_ms / 1000, Faults(world).lose_nodes, world.nodes, "pause", 9)
        match = call(world, Kind.MATCH, chain, retain_s=60)
        assert match.ended_s - match.began_s < VERDICT_S


@pytest.mark.parametrize("seed", [*range(8), 49, 59])
def test_an_offload_waits_for_one_long_rival_after_another(seed):
    """K758 and K888."""
    setup = Setup(replicas=4, nodes=4, slice_sizes=(BLOCK_BYTES // 2,))
    setup.node_bytes_per_s = 15 * BLOCK_BYTES
    with running(Clock(seed, given={"shape": "together"}), setup) as world:
        world.wait_healthy()
        world.checks.throttled_until_s = inf
        chain, offloads = world.fresh_keys(64), []
        for replica, count in zip(world.replicas, (24, 40, 64, 64), strict=True):
            keys = world.match(replica, chain[:count]).first.completion.keys
            offloads.append(offload := world.history.new(replica, Kind.OFFLOAD, 1, keys))
            offload.terms = {"copies": 2}
            for rank in replica.ranks:
                rank.submit(offload)
            wait(world, 0.15)
        assert all(world.finish(offload).ok for offload in offloads)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 400, 20))
def test_it_does_so_in_every_run(first):
    for seed in range(first, first + 20):
        test_an_offload_waits_for_one_long_rival_after_another(seed)


def test_an_offload_waits_for_the_checksums_of_those_before_it(monkeypatch):
    """K759."""
    with running(Clock(0, given={"shape": "together"}), Setup(ranks_a_shard=2)) as world:

        def slowly(*arguments):
            until_s = world.clock.now + 0.5
            while world.clock.now < until_s:
                yield
            yield from checksums(*arguments)

        world.wait_healthy()
        world.checks.throttled_until_s = inf
        monkeypatch.setattr("kvpact.executor.operations.life.checksums", slowly)
        monkeypatch.setattr("simulation.process.MAX_TURNS_WITHOUT_SLEEP", inf)
        monkeypatch.setattr("simulation.process.MIN_SLEEP_S", 0.001)
        (replica,) = world.replicas
        offloads = [world.start(replica, Kind.OFFLOAD, world.fresh_keys(1)) for _ in range(4)]
        assert all(world.finish(offload).ok for offload in offloads)


@pytest.mark.parametrize("with_id", [True, False])
@pytest.mark.parametrize("kind", [Kind.MATCH, Kind.LOOKUP])
@pytest.mark.parametrize("end", ["retire", "erase", "expire", "none"])
def test_a_late_rank_gets_no_hit_that_ended_before_its_call(end, kind, with_id):
    """K1159. Either executor may be the one that asks, so each rank is late in turn."""
    for late in range(2):
        with slow_store("apart") as world:
            replica, chain = world.replicas[0], tuple(world.fresh_keys(2))
            keys = world.match(replica, chain, "acme").first.completion.keys
            expire_s = 2.5 if end == "expire" else 600
            stored = call(world, Kind.OFFLOAD, keys, tenant="acme", expire_s=expire_s)
            assert stored.ok
            world.clock.run(stored.began_s + 2.2)
            op_id = next(replica.ids) if with_id else None
            asked = chain if kind is Kind.MATCH else keys
            read = world.history.new(replica, kind, op_id, asked, "acme")
            read.chain = read.keys if kind is Kind.MATCH else None
            replica.ranks[1 - late].submit(read)
            wait(world, 0.1)
            if end == "retire":
                retire(world, replica.ranks[0].generation)
            elif end == "erase":
                erase(world, "acme")
            world.clock.run(stored.began_s + 2.7)
            replica.ranks[late].submit(read)
            assert sum(world.finish(read).first.completion.ok) == 2 * (end == "none")
