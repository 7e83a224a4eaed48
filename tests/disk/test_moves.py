"""Moves between nodes with drives evict nothing that there is room for."""

from array import array
from random import Random

import pytest
from disk.tiers import SIZE, Rig
from indexes import run_of
from store.sides import VOLUMES, Side, giving_all_to

from kvpact.cluster.map.shares import first_map
from kvpact.node.disk import bay, writer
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


def test_a_drain_evicts_from_no_drive_while_another_has_room():
    """K1295."""
    rng, rigs = Random(0), [Rig(256, DISK_BYTES), Rig(256, DISK_BYTES, drives=2)]
    rigs[1].hung = {1}  # as if it were added later
    rigs[1].restart()
    chains = fill(rigs[1], rng, 0.8 * DISK_BLOCKS) + fill(rigs[0], rng, 0.8 * DISK_BLOCKS)
    rigs[1].hung.clear()
    move(rigs, giving_all_to("b"))
    rigs[1].restart()
    assert not lost(rigs[1:], chains)


@pytest.mark.parametrize("full_share", [0.5, 0.75, 0.85])
def test_a_drain_evicts_from_no_drive_while_another_is_sick(full_share):
    """K1303."""
    rng, rigs = Random(0), [Rig(256, DISK_BYTES), Rig(256, DISK_BYTES, drives=2)]
    chains = fill(rigs[1], rng, 2 * full_share * DISK_BLOCKS)
    chains += fill(rigs[0], rng, (1.8 - 2 * full_share) * DISK_BLOCKS)

    def stall(seconds):
        rigs[1].hung = {1} if seconds < 30 else set()

    move(rigs, giving_all_to("b"), stall)
    stall(30)
    rigs[1].rest()
    assert not lost(rigs[1:], chains)


@pytest.mark.parametrize("size", [SIZE, 4 * SIZE], ids=["regions of one cell", "of several"])
def test_a_drive_that_has_been_overwriting_keeps_its_next_region_too(size, monkeypatch):
    """K1188. As on a large drive, a region has far more than one write."""
    monkeypatch.setattr(writer, "BATCH_BYTES", 16 << 10)
    monkeypatch.setattr(bay, "LOT_BYTES", 16 << 10, raising=False)
    rng, rigs, chains = Random(0), [Rig(256, DISK_BYTES) for _ in "ab"], []
    while rigs[1].stats.disk_evicted * size < 0.3 * DISK_BYTES:
        chains += fill(rigs[1], rng, 6, size)
        rigs[1].store(run_of(rng, 2), size, terms=Terms(expire_s=2000))
    chains += fill(rigs[0], rng, 0.1 * DISK_BYTES / size, size)
    for rig in rigs:
        rig.settle(4000 - rig.now)
    chains = [chain for chain in chains if not lost(rigs, [chain])]
    move(rigs, giving_all_to("b"))
    rigs[1].rest()
    rigs[1].restart()
    assert all(all(rigs[1].reload(chain)) for chain in chains)


def test_a_giver_that_restarts_has_only_what_it_kept_or_got_back():
    """K1292."""
    rng, (giver, taker) = Random(0), [Rig(256, DISK_BYTES) for _ in "ab"]
    blocks = [block for chain in fill(giver, rng, 400) for block in chain]
    move([giver, taker], first_map(VOLUMES, Random(0)))
    giver.rest()
    kept = giver.has(blocks)
    giver.restart()
    assert giver.has(blocks) == kept and 100 < sum(kept) < 300
    move([giver, taker], giving_all_to("a"))
    giver.rest()
    giver.restart()
    assert all(giver.has(blocks))


def test_a_departure_is_remembered_while_the_ring_passes_over_its_place():
    """K1292."""
    rig, rng = Rig(256, DISK_BYTES), Random(0)
    rig.store(run_of(rng, 10), terms=Terms(retain_s=3600))
    given = rig.store(run_of(rng, 2))
    rig.store(run_of(rng, 40), terms=Terms(retain_s=3600))
    rig.rest()
    rig.tier.give_away(list(given), array("Q", given.values()))
    rig.published.drop(list(given), array("Q", given.values()))
    for _ in range(3):
        fill(rig, rng, 0.8 * DISK_BLOCKS)
        rig.restart()
        assert not any(rig.has(list(given)))


def test_a_write_that_comes_back_before_its_departure_is_noted_stays():
    rig = Rig(256, DISK_BYTES)
    writes = rig.store(run_of(Random(0), 4))
    rig.rest()
    rig.tier.give_away(list(writes), stamps := array("Q", writes.values()))
    rig.tier.writer.offer_handed(b"".join(writes), stamps)
    rig.rest()
    rig.restart()
    assert all(rig.has(list(writes)))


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
