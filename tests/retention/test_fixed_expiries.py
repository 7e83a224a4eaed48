"""A write's expiry never changes, so no call needs another node, a drive or room in the log."""

import pytest
from simulated.test_unheard_nodes import hits, store_of, store_on, wait

from kvpact import Kind, Reason, Verdict
from kvpact.agreement.messages import Entry
from kvpact.protocol import codes
from kvpact.protocol.horizons import horizon
from kvpact.timing import RECOVERY_S
from simulation.faults import Faults
from simulation.retention import _call as call
from simulation.revocations import _restart_ranks as restart_ranks

in_both_shapes = pytest.mark.parametrize("shape", ["together", "apart"])


def logged(world):
    return [len(log) for node in world.nodes for log in node.back_up()[1].logs.values()]


@in_both_shapes
def test_an_offload_stores_its_new_blocks_beside_those_that_outlast_it(shape):
    with store_of(1, shape) as world:
        chain, [node] = world.fresh_keys(6), world.nodes
        first = store_on(world, node, chain[:4], expire_s=100)
        done = store_on(world, node, chain, expire_s=10, retain_s=10)
        assert done.reasons == (Reason.OUTLASTS,) * 4 + (None,) * 2
        assert done.verdicts == (Verdict.FAILED,) * 4 + (Verdict.STORED,) * 2
        assert tuple(done.retained) == (False,) * 4 + (True,) * 2
        assert done.exact_keys[:4] == (None,) * 4
        keys = first.exact_keys + done.exact_keys[4:]
        for seconds, count in ((9, 6), (1.5, 4), (88, 4), (2, 0)):
            wait(world, seconds)
            assert sum(call(world, Kind.RELOAD, keys).first.completion.ok) == count


@pytest.mark.parametrize(("expire_s", "is_ok"), [(59.4, False), (59.6, True), (1000, True)])
def test_a_call_is_ok_only_for_a_write_that_ends_by_its_time(expire_s, is_ok):
    """A write of 100 s ends after 99.5."""
    with store_of(1) as world:
        chain, [node] = world.fresh_keys(1), world.nodes
        store_on(world, node, chain, expire_s=100)
        wait(world, 40)
        assert tuple(store_on(world, node, chain, expire_s=expire_s).ok) == (is_ok,)


def test_a_write_that_is_only_on_a_drive_outlasts_a_call_too():
    with store_of(1, drives=1) as world:
        chain, [node] = world.fresh_keys(4), world.nodes
        first = store_on(world, node, chain, expire_s=600)
        wait(world, 10)
        Faults(world).restart_now(node, 1)
        node.lose_power()
        wait(world, RECOVERY_S)
        assert set(store_on(world, node, chain, expire_s=5).reasons) == {Reason.OUTLASTS}
        assert set(store_on(world, node, chain, expire_s=600).verdicts) == {Verdict.HIT}
        wait(world, 10)
        assert hits(world, first) == 4


def test_a_second_copy_answers_for_its_dead_owner():
    with store_of(2) as world:
        first = store_on(world, world.nodes[0], world.fresh_keys(4), copies=2)
        Faults(world).restart_now(world.nodes[0], 1000)
        wait(world, RECOVERY_S)
        lookup = call(world, Kind.LOOKUP, first.exact_keys, expire_s=0).first.completion
        assert set(lookup.reasons) == {Reason.OUTLASTS} and hits(world, first) == 4


def test_a_late_rank_is_told_of_no_block_that_it_outlasts_unless_all_do():
    def remembered(*block_codes):
        return list(Entry((0, 1), bytes(block_codes)).without_blocks().codes)

    assert remembered(codes.OUTLASTS, codes.NODE_UNHEALTHY) == [codes.NODE_UNHEALTHY]
    assert remembered(codes.OUTLASTS, codes.OUTLASTS) == [codes.OUTLASTS]


@in_both_shapes
def test_no_call_costs_an_absent_node_its_retained_blocks(shape):
    """K877. Some of the calls name those very blocks, and their replica ends before the node is
    back. None leaves anything in a log, so no number of them can fill it."""
    with store_of(2, shape) as world:
        chain, (own, away), faults = world.fresh_keys(4), world.nodes, Faults(world)
        kept, before = store_on(world, away, chain, retain_s=300), logged(world)
        faults.restart_now(away, 2 * RECOVERY_S)
        for blocks in (chain, world.fresh_keys(4)):
            assert all(kept.retained + store_on(world, own, blocks, expire_s=1).ok)
        restart_ranks(world, faults, world.ranks)
        wait(world, 4 * RECOVERY_S)
        assert hits(world, kept) == 4 and logged(world) == before


@in_both_shapes
def test_a_dead_node_fails_no_repeat_of_an_expiry_on_another(shape):
    """K810. The tenant has a longer-lived block too."""
    with store_of(3, shape) as world:
        chain, (own, dead, _) = world.fresh_keys(4), world.nodes
        assert all(store_on(world, own, world.fresh_keys(1)).ok)
        Faults(world).restart_now(dead, 1000)
        for verdict in (Verdict.STORED, Verdict.HIT):
            assert set(store_on(world, own, chain, expire_s=30).verdicts) == {verdict}


def test_an_expiry_for_blocks_that_had_none_takes_no_room_in_the_log():
    """K513."""
    with store_of(1) as world:
        [node], before = world.nodes, logged(world)
        for chain in (world.fresh_keys(2) for _ in range(5)):
            first = store_on(world, node, chain)
            assert set(store_on(world, node, chain, expire_s=0).reasons) == {Reason.OUTLASTS}
            assert hits(world, first) == 2
        assert logged(world) == before and node.stats().outlasted == 10


def test_a_hung_drive_fails_no_call_with_an_expiry():
    """K566."""
    with store_of(1, drives=1) as world:
        chain, [node] = world.fresh_keys(2), world.nodes
        assert all(store_on(world, node, chain[:1], expire_s=600).ok)
        node.drives[0].hang(3)
        assert store_on(world, node, chain, expire_s=60).reasons == (Reason.OUTLASTS, None)


def test_a_horizon_from_dates_that_were_far_ahead_costs_new_blocks_nothing():
    """K863. Release 0.11 has left it in the log."""
    with store_of(1) as world:
        [node], faults = world.nodes, Faults(world)
        for rank in world.ranks:
            rank.machine.log_copy.add_later([horizon((1 << 32) - 2)])
        restart_ranks(world, faults, world.ranks)
        wait(world, RECOVERY_S)
        before = logged(world)
        assert before == [1]
        stored = store_on(world, node, world.fresh_keys(4), expire_s=60)
        wait(world, 59)
        assert hits(world, stored) == 4 and logged(world) == before
        wait(world, 1)
        assert not hits(world, stored)
