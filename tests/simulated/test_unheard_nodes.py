"""A call with an expiry needs only its own node, and changes no write, wherever that lies."""

from contextlib import contextmanager

import pytest

from kvpact import Kind, Reason, Verdict
from kvpact.timing import RECOVERY_S
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.places import moved_to
from simulation.retention import _call as call
from simulation.world import Setup, running

AWAY_S = 8


@contextmanager
def store_of(nodes, shape="together", **more):
    setup = Setup(ranks=2, replicas=2, nodes=nodes, durable=True, **more)
    with running(Clock(0, given={"shape": shape}), setup) as world:
        world.wait_healthy()
        yield world


def store_on(world, node, chain, tenant=None, **terms):
    match = call(world, Kind.MATCH, chain, world.replicas[0], tenant)
    keys = moved_to(node, match.first.completion.keys, match)
    return call(world, Kind.OFFLOAD, keys, world.replicas[0], tenant, **terms).first.completion


def wait(world, seconds):
    world.clock.run(world.clock.now + seconds)


def hits(world, stored, tenant=None):
    reload = call(world, Kind.RELOAD, stored.exact_keys, world.replicas[1], tenant)
    return sum(reload.first.completion.ok)


@pytest.mark.parametrize("shape", ["apart", "together"])
@pytest.mark.parametrize("first_s", [None, 600])
@pytest.mark.parametrize("is_stored", [False, True])
def test_a_write_at_another_place_keeps_its_own_time(is_stored, first_s, shape):
    with store_of(3, shape) as world:
        chain, (own, other, _) = world.fresh_keys(4), world.nodes
        first = store_on(world, other, chain, expire_s=first_s)
        if is_stored:
            store_on(world, own, chain, expire_s=first_s)
        done = store_on(world, own, chain[:3], expire_s=1)
        assert done.reasons == (Reason.OUTLASTS if is_stored else None,) * 3
        wait(world, 1)
        assert hits(world, first) == 4 and (is_stored or not hits(world, done))


@pytest.mark.parametrize("is_found", [False, True])
def test_a_lookup_ends_no_block(is_found):
    with store_of(2) as world:
        first = store_on(world, world.nodes[0], chain := world.fresh_keys(4))
        node = world.nodes[0 if is_found else 1]
        keys = moved_to(node, first.exact_keys, call(world, Kind.MATCH, chain))
        reasons = call(world, Kind.LOOKUP, keys, expire_s=0).first.completion.reasons
        assert set(reasons) == {Reason.OUTLASTS if is_found else Reason.ABSENT}
        assert hits(world, first) == 4


@pytest.mark.parametrize("how", ["death", "pause", "cut"])
@pytest.mark.parametrize(("expire_s", "reason"), [(60, Reason.OUTLASTS), (600, None)])
def test_no_block_needs_a_node_that_is_away(expire_s, reason, how):
    with store_of(3) as world:
        old, new, (own, away, _) = world.fresh_keys(1), world.fresh_keys(1), world.nodes
        assert all(store_on(world, own, old, expire_s=600).ok)
        Faults(world).lose_nodes([away], how, AWAY_S)
        done = store_on(world, own, old + new, expire_s=expire_s)
        assert done.verdicts == (Verdict.FAILED if reason else Verdict.HIT, Verdict.STORED)
        assert done.reasons == (reason, None)


@pytest.mark.parametrize("how", ["death", "pause"])
def test_new_blocks_with_a_short_deadline_need_only_their_own_node(how):
    """Though its tenant has stored another block for longer."""
    with store_of(3) as world:
        chain, (own, away, _) = world.fresh_keys(2), world.nodes
        store_on(world, own, world.fresh_keys(1), expire_s=600)
        match = call(world, Kind.MATCH, chain, replica := world.replicas[0])
        keys = moved_to(own, match.first.completion.keys, match)
        Faults(world).lose_nodes([away], how, AWAY_S)
        offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys)
        offload.terms, offload.deadline_s = {"expire_s": 60}, 0.15
        for rank in replica.ranks:
            rank.submit(offload)
        assert world.finish(offload).ok


def test_a_repeat_is_a_hit_while_a_longer_write_is_on_a_node_that_is_away():
    """Its exact keys name the shorter write, which is all that the call answers for."""
    with store_of(2) as world:
        chain, (own, away) = world.fresh_keys(2), world.nodes
        longer = store_on(world, away, chain, expire_s=600)
        Faults(world).lose_nodes([away], "cut", AWAY_S)
        shorter = store_on(world, own, chain, expire_s=60)
        repeat = store_on(world, own, chain, expire_s=60)
        assert repeat.verdicts == (Verdict.HIT,) * 2 and repeat.exact_keys == shorter.exact_keys
        wait(world, 60 + RECOVERY_S)
        assert (hits(world, longer), hits(world, repeat)) == (2, 0)
