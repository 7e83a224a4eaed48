"""Moves between nodes with drives evict nothing that there is room for."""

from array import array
from random import Random

import pytest
from disk.tiers import SIZE, Rig
from indexes import run_of
from store.sides import VOLUMES, Side, giving_all_to

from kvpact.cluster.map.shares import first_map
from kvpact.node.disk.budget import Allowance
from kvpact.protocol.terms import Terms
from kvpact.timing import TICK_S

DISK_BYTES, DISK_BLOCKS = 8 << 20, 1664


def fill(rig, rng, blocks, size=SIZE, **names):
    chains = [run_of(rng, 2) for _ in range(int(blocks) // 2)]
    for chain in chains:
        rig.store(chain, size, **names)
    rig.rest(2)
    return chains


def move(rigs, current, meanwhile=lambda seconds: None):
    """The second node begins to give a second later."""
    a, b = (Side(name, rig=rig) for name, rig in zip("ab", rigs, strict=True))
    for side in (a, b):
        side.follow(current)
    for tick in range(int(300 / TICK_S)):
        meanwhile(tick * TICK_S)
        a.step(b)
        if tick * TICK_S > 1:
            b.step(a)
            if a.giver.is_idle and b.giver.is_idle:
                return
        for rig in rigs:
            rig.settle(TICK_S)
    raise AssertionError("the moves have not ended")


def swap(rigs):
    move(rigs, first_map(VOLUMES, Random(0)))
    assert all(rig.stats.copied_in_bytes for rig in rigs)


def lost(rigs, chains):
    return sum(not any(all(rig.has(chain)) for rig in rigs) for chain in chains)


@pytest.mark.parametrize("retained_share", [0, 0.15])
def test_nearly_full_drives_swap_their_blocks_and_keep_their_room(retained_share):
    """K839."""
    rng, rigs, chains = Random(0), [Rig(256, DISK_BYTES) for _ in "ab"], []
    for rig in rigs * 10:
        terms = Terms(retain_s=3600)
        chains += fill(rig, rng, retained_share * DISK_BLOCKS / 10, terms=terms)
        chains += fill(rig, rng, (0.8 - retained_share) * DISK_BLOCKS / 10)
    chains = [chain for chain in chains if not lost(rigs, [chain])]
    swap(rigs)
    assert not lost(rigs, chains)
    for rig in rigs:
        chains += fill(rig, rng, 0.04 * DISK_BLOCKS)
        rig.restart()
    assert not lost(rigs, chains)


def test_a_drain_takes_the_room_of_expired_blocks():
    rng, rigs, chains = Random(0), [Rig(256, DISK_BYTES) for _ in "ab"], []
    for _ in range(20):
        chains += fill(rigs[1], rng, 0.02 * DISK_BLOCKS)
        fill(rigs[1], rng, 0.025 * DISK_BLOCKS, terms=Terms(expire_s=100))
    chains += fill(rigs[0], rng, 0.4 * DISK_BLOCKS)
    for rig in rigs:
        rig.settle(200 - rig.now)
    move(rigs, giving_all_to("b"))
    assert not lost(rigs[1:], chains)


def test_a_small_move_rewrites_little():
    rng, rigs = Random(0), [Rig(256, DISK_BYTES) for _ in "ab"]
    for _ in range(40):
        fill(rigs[1], rng, 0.02 * DISK_BLOCKS)
        fill(rigs[1], rng, 0.02 * DISK_BLOCKS, terms=Terms(expire_s=200))
    fill(rigs[0], rng, 16)
    for rig in rigs:
        rig.settle(1000 - rig.now)
    written_bytes = rigs[1].stats.disk_bytes_written
    move(rigs, giving_all_to("b"))
    fill(rigs[1], rng, DISK_BLOCKS / 2)
    assert rigs[1].stats.disk_bytes_written - written_bytes < 0.7 * DISK_BYTES


def test_full_drives_do_not_wait_for_each_other_nor_rewrite_without_end():
    rng, rigs = Random(0), [Rig(256, DISK_BYTES // 4) for _ in "ab"]
    for rig in rigs:
        fill(rig, rng, DISK_BLOCKS / 2)
    swap(rigs)
    assert all(rig.stats.disk_bytes_written < 8 * DISK_BYTES // 4 for rig in rigs)


@pytest.mark.parametrize("is_drain", [False, True])
def test_a_move_evicts_no_block_that_the_drives_have_declined(is_drain):
    """K663."""
    rng, rigs = Random(0), [Rig(256, DISK_BYTES, Allowance(1)) for _ in "ab"]
    chains = [chain for rig in rigs for chain in fill(rig, rng, 220)]
    assert all(rig.stats.disk_declined and not rig.stats.evicted for rig in rigs)
    move(rigs, giving_all_to("b")) if is_drain else swap(rigs)
    assert not lost(rigs, chains)


def test_moved_blocks_make_no_tenant_a_flood():
    """K874."""
    rng, (giver, taker) = Random(0), [Rig(256, DISK_BYTES) for _ in "ab"]
    tenants = [Terms(bytes([letter]) * 12) for letter in b"abcd"]
    fill(giver, rng, DISK_BLOCKS / 4, terms=tenants[0])
    for terms in tenants * 32:
        taker.store(run_of(rng, 1), terms=terms)
    move([giver, taker], giving_all_to("b"))
    for terms in tenants * 8:
        taker.store(run_of(rng, 1), terms=terms)
    assert not (taker.published.tenants.floods.flooding or taker.stats.disk_declined)


def test_a_taker_whose_drive_is_sick_takes_no_more_than_its_memory_holds():
    rng, rigs = Random(0), [Rig(256, DISK_BYTES) for _ in "ab"]
    chains = fill(rigs[0], rng, DISK_BLOCKS / 2)
    rigs[1].hung = {0}
    rigs[1].restart()
    move(rigs, giving_all_to("b"), lambda seconds: seconds > 40 and rigs[1].hung.clear())
    assert not lost(rigs[1:], chains)


def test_a_move_does_not_wait_for_a_drive_to_take_expired_blocks():
    rng, rig = Random(0), Rig(256, DISK_BYTES, Allowance(1))
    fill(rig, rng, 512, terms=Terms(expire_s=100))
    rig.settle(200)
    assert rig.tier.make_room(64 * SIZE)


def test_reading_blocks_to_give_evicts_none_that_the_drive_has_declined():
    """K663."""
    rng, rig = Random(0), Rig(256, DISK_BYTES, Allowance(1))
    given = rig.store(run_of(rng, 16))
    rig.tier.writer.offer_handed(b"".join(given), stamps := array("Q", given.values()))
    chains = fill(rig, rng, 256)
    assert not any(rig.in_memory(list(given))) and not lost([rig], chains)
    for _ in range(20):
        ready = rig.tier.stream(list(given), stamps, is_use=False).ready(0, len(given))
        rig.settle(TICK_S)
    assert ready == len(given) and not lost([rig], chains)
