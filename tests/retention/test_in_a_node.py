"""Retention and expiry in a node's memory, its ledger and its drives, with no network."""

import gc
import random
import tracemalloc
from array import array
from itertools import compress, cycle

import pytest
from disk.tiers import SIZE, Rig
from indexes import Disk, complete, hand_over, held, retire, run_of, stamps_of, store, walk

from kvpact.node.disk.budget import Allowance
from kvpact.node.index import listing
from kvpact.node.index.index import Index
from kvpact.node.index.reserved import Reserved
from kvpact.node.memory.segment import NO_IDENTITY, Origin
from kvpact.protocol.expiries import Expiries, Outlasting, expiries
from kvpact.protocol.horizons import EXPIRY
from kvpact.protocol.keeping import Amendment, Keeping
from kvpact.protocol.revocations import ENTRY, Log, erasure
from kvpact.protocol.terms import Terms
from kvpact.protocol.version import OLDEST_LEVEL
from kvpact.timing import COMMIT_S, EXPIRY_S, ORPHANED_S

BLOCK_BYTES = 4096


def flood(index, rng, blocks=400):
    for _ in range(blocks // 4):
        store(index, run := run_of(rng, 4), BLOCK_BYTES)
        for _ in range(4):
            walk(index, run)


def retained_s(index, blocks, stamps):
    return [each and each.retained_s for each in index.keeper.keepings(blocks, array("Q", stamps))]


def test_no_read_pins_a_block_or_revives_a_pin_that_has_ended():
    index, rng = Index(100 * BLOCK_BYTES), random.Random(0)
    store(index, blocks := run_of(rng, 4), BLOCK_BYTES, terms=Terms(retain_s=64))
    index.clock_s = 63.9
    flood(index, rng)
    assert all(held(index, blocks))
    index.clock_s = 64
    walk(index, blocks)
    index.published.touch(blocks, index.clock_s)
    flood(index, rng, 4000)
    assert not any(held(index, blocks)) and not index.snapshot().retained_bytes


def test_however_many_tenants_take_all_they_can_a_newcomer_finds_room():
    reserved = Reserved(1 << 40)
    for tenant in range(15):
        reserved.add(bytes([tenant]), 5.0 + tenant, int(reserved.room_bytes(bytes([tenant]))))
        assert reserved.room_bytes(bytes([tenant])) < 1 < reserved.room_bytes(b"new")
    assert reserved.by_tenant[b"\0"] == 0.75 * reserved.limit_bytes
    reserved.lapse(20)
    assert not reserved.held_bytes and not reserved.by_tenant


def test_an_offload_that_fails_gives_its_share_back():
    index = Index(100 * BLOCK_BYTES)
    tag, _ = complete(index, run_of(random.Random(0), 9), BLOCK_BYTES, terms=Terms(retain_s=9))
    assert index.snapshot().retained_bytes == 9 * BLOCK_BYTES
    index.settle(tag, b"\x0f")
    assert not index.snapshot().retained_bytes


def test_a_node_that_may_yet_be_rolled_back_retains_nothing():
    index, blocks = Index(100 * BLOCK_BYTES), run_of(random.Random(0), 2)
    index.published.pins.follow_level(OLDEST_LEVEL)
    assert retained_s(index, blocks, store(index, blocks, terms=Terms(retain_s=9))) == [0, 0]


def test_a_handover_may_exceed_the_share_but_leaves_room_for_new_blocks():
    index, rng = Index(100 * BLOCK_BYTES), random.Random(0)
    origin, blocks = Origin(b"g" * 16, NO_IDENTITY, BLOCK_BYTES, 1, 0.0), run_of(rng, 95)
    index.adopt(index.reserve(origin, blocks, array("Q", range(1, 96)), 0, retained_s=9)[0], 0)
    flood(index, rng)
    assert held(index, blocks) == [True] * 80 + [False] * 15


def test_a_piece_that_is_held_up_adds_no_time_before_the_expiry():
    """The date still hides it in time."""
    assert Keeping(10, date_s=500).to_wire(4).on_arrival(9) == Keeping(15, date_s=500)
    assert Amendment(expire_s=6, expires_s=10).on_arrival(9) == Keeping(15)
    assert Amendment(expire_s=6).on_arrival(9).expires_s == 15


def test_an_exact_key_gets_no_expired_write_that_is_in_doubt():
    index, blocks = Index(1 << 20), run_of(random.Random(0), 2)
    stamps = stamps_of(complete(index, blocks, terms=Terms(expire_s=5))[0], 2)
    assert all(held(index, blocks, stamps))
    index.clock_s = 5
    assert not any(held(index, blocks, stamps))


def test_expired_blocks_free_their_room_though_nobody_asks_for_them():
    index, rng = Index(1 << 20), random.Random(0)
    for expire_s in (5, 10, None):
        store(index, run_of(rng, 2), terms=Terms(expire_s=expire_s))
    for index.clock_s, left in ((4, 6), (5, 4), (9, 4), (10, 2)):
        while index.tidy():
            pass
        assert index.snapshot().blocks == left


def test_an_entry_withdraws_just_its_writes_and_any_bytes_are_an_entry():
    rng = random.Random(0)
    for _ in range(200):
        stamps, log = (
            set(rng.sample(range(1, 200), rng.randint(1, 150))),
            Expiries(revoked := Log()),
        )
        log.add(expiries(map(Outlasting, stamps), 7.5))
        assert not log.lapse(7.499) and {log.of(stamp) for stamp in stamps} == {7.5}
        assert log.lapse(7.5)
        assert set(filter(revoked.is_withdrawn, range(300))) == stamps
        for first, more in zip(range(0, 300, 3), cycle((0, 1, 2, 70)), strict=False):
            is_any = not stamps.isdisjoint(range(first, first + more + 1))
            assert revoked.withdraws_any(first, first + more) == is_any
        log.add([ENTRY.pack(EXPIRY, rng.choice([rng.randbytes(16), b"\xff" * 16]), 1)])
        assert log.lapse(1)


def test_an_entry_whose_time_has_come_takes_no_more_memory():
    """K510. A node holds scattered stamps of an offload of plain keys."""
    index, rng = Index(1 << 20), random.Random(0)
    gc.collect()  # which empties the free lists, whose tuples would not be traced
    tracemalloc.start()
    try:
        for window in range(1, 1000):
            index.revoke(
                expiries([Outlasting(64 * window + at) for at in rng.sample(range(64), 16)], 1)
            )
        before = tracemalloc.get_traced_memory()[0]
        index.clock_s = 1
        assert tracemalloc.get_traced_memory()[0] < 1.25 * before
    finally:
        tracemalloc.stop()


def test_erased_blocks_go_though_earlier_times_keep_coming(monkeypatch):
    """K511. The wipe waits for them."""
    monkeypatch.setattr(listing, "BLOCKS_A_WORK", 1)  # as with 32 times the blocks
    index, rng, tenant = Index(1 << 24), random.Random(0), b"t" * 12
    for number in range(2000):
        store(index, run_of(rng, 1), terms=None if number % 100 else Terms(tenant))
    index.revoke([erasure(tenant, 1)])
    for index.clock_s in range(1, 200):
        index.revoke(expiries([Outlasting(64 * index.clock_s)], index.clock_s + 1))
        index.tidy()
    assert not index.published.tenants.account(tenant).blocks


def test_no_part_of_a_revoked_segment_escapes_by_being_split_off_during_the_sweep(monkeypatch):
    """K514. A read splits the earlier of two writes, to serve it in place of the later."""
    monkeypatch.setattr(listing, "TURN_WORK", 0)
    index, blocks = Index(1 << 20), run_of(random.Random(0), 3)
    hand_over(index, blocks, [1, 2, 3]), hand_over(index, blocks, [11, 12, 13], written_s=1)
    retire(index, b"g" * 16)
    assert held(index, blocks[1:2]) == [False]
    while index.tidy():
        pass
    assert not any(held(index, blocks))


def test_an_earlier_time_ends_published_writes_and_those_in_doubt_before_any_sweep():
    index, rng = Index(1 << 20), random.Random(0)
    stamps = store(index, blocks := run_of(rng, 2))
    stamps += stamps_of(complete(index, doubted := run_of(rng, 1))[0], 1)
    index.revoke(expiries(map(Outlasting, stamps[1:]), 5))
    assert all(held(index, blocks + doubted, stamps))
    index.clock_s = 5
    assert held(index, blocks + doubted, stamps) == [True, False, False]


@pytest.mark.parametrize("is_orphan", [False, True])
def test_the_expiry_of_one_write_in_doubt_leaves_the_others_of_its_offload(is_orphan):
    """K574. They were dropped with it, and then reported `stored`."""
    index, blocks = Index(1 << 20), run_of(random.Random(0), 3)
    tag, verdict = complete(index, blocks)
    stamps = stamps_of(tag, 3)
    index.revoke(expiries([Outlasting(stamps[1])], 5))
    index.clock_s = 5
    while index.tidy():
        pass
    assert held(index, blocks, stamps) == [True, False, True]
    if is_orphan:
        index.expire(EXPIRY_S)
        assert [ids for ids, _ in index.orphaned()] == [blocks[::2]]
    index.settle(tag, verdict)
    assert index.snapshot().blocks == 2
    assert held(index, blocks) == held(index, blocks, stamps) == [True, False, True]


@pytest.mark.parametrize("short_of", ["memory", "unstaged memory", "cells"])
def test_a_retained_write_outlasts_a_flood_while_its_verdict_cannot_come(short_of):
    """K512. It may have been reported `stored` and `retained`, behind a broken link."""
    rng, capacity_bytes = random.Random(0), 100 * BLOCK_BYTES
    index = Disk(cells=60).open(capacity_bytes) if short_of == "cells" else Index(capacity_bytes)
    tag, _ = complete(index, blocks := run_of(rng, 50), BLOCK_BYTES, terms=Terms(retain_s=300))
    promised = list(map(bool, retained_s(index, blocks, stamps := stamps_of(tag, 50))))
    now = ORPHANED_S if short_of == "unstaged memory" else EXPIRY_S
    index.expire(now)
    for index.clock_s in (0, 400):
        for _ in range(40):
            size = 1 if short_of == "cells" else BLOCK_BYTES
            other = complete(index, run_of(rng, 4), size, now + index.clock_s / 400)
            if short_of == "memory":
                index.settle(*other)
        assert all(compress(held(index, blocks, stamps), promised)) == (index.clock_s < 300)


@pytest.mark.parametrize("seed", range(5))
def test_a_kill_during_a_renewal_loses_no_block_and_no_earlier_promise(seed):
    rng, copies = random.Random(seed), []
    index = (disk := Disk(cells=300)).open(1 << 22)
    stamps, promised_s = store(index, blocks := run_of(rng, 150)), [0] * 150
    disk.watch = lambda: copies.append(disk.copy())
    for until_s in range(1, 15):
        some = slice(*sorted(rng.sample(range(151), 2)))
        index.keeper.amend(blocks[some], array("Q", stamps[some]), Keeping(retained_s=until_s))
        while copies:
            found = retained_s(copies.pop().open(1 << 22), blocks, stamps)
            assert all(s in (old_s, until_s) for s, old_s in zip(found, promised_s, strict=True))
        promised_s[some] = [until_s] * len(blocks[some])
        assert retained_s(disk.copy().open(1 << 22), blocks, stamps) == promised_s


def rest(rig):
    for _ in range(12):
        rig.settle(COMMIT_S / 2)


@pytest.mark.parametrize("allowance", [Allowance(), Allowance(bytes_a_day=1)])
def test_a_drive_retains_more_than_memory_holds_whatever_its_budget(allowance):
    rig, rng, kept = Rig(32, 4 << 20, allowance), random.Random(0), {}
    for _ in range(16):
        kept |= rig.store(run_of(rng, 8), terms=Terms(retain_s=1000))
        rest(rig)
        for _ in range(4):
            rig.store(run_of(rng, 8))
    assert all(retained_s(rig.index, list(kept), kept.values()))
    rig.restart()
    for _ in range(400):
        rig.store(run_of(rng, 8))
    assert all(rig.reload(list(kept), list(kept.values())))
    if allowance == Allowance():
        assert rig.stats.disk_blocks > 500  # so the ring has not been clogged
        rig.settle(1100)
        for _ in range(300):
            rig.store(run_of(rng, 8))
        assert not rig.tier.holds_any(list(kept)) and not rig.stats.disk_retained_bytes


@pytest.mark.parametrize("seed", range(8))
def test_what_was_promised_outlasts_the_ring_with_blocks_of_any_size(seed):
    rng = random.Random(seed)
    rig, writes, promised_s, count = Rig(200, 2 << 20, drives=rng.choice((1, 2))), [], {}, 0
    for _ in range(500):
        size = rng.choice((100, SIZE, SIZE, 20_000, 20_000, 70_000)[: 5 + seed % 2])
        writes.append(rig.store(run_of(rng, rng.randint(1, 3)), size, settle=rng.random() < 0.7))
        rig.now += 0.2
        rig.turn()  # so a write may be under way
        if rng.random() < 0.3:
            some, until_s = rng.choice(writes[-90:]), rig.now + rng.choice((3, 40))
            blocks, stamps = list(some), array("Q", some.values())
            rig.index.keeper.amend(blocks, stamps, Keeping(retained_s=until_s))
            for write, s in zip(some.items(), retained_s(rig.index, blocks, stamps), strict=True):
                promised_s[write] = max(promised_s.get(write, 0), min(s or 0, until_s))
        if rng.random() < 0.01 and (rest(rig) or not rig.published.pins.segments):
            rig.restart()
        if owed := dict(write for write, until_s in promised_s.items() if until_s > rig.now):
            assert all(rig.has(list(owed), owed.values()))
            count += len(owed)
    assert count > 1000 and all(rig.reload(list(owed), list(owed.values())))


def test_a_renewal_on_a_drive_counts_as_unsaved_until_that_drive_has_committed_it():
    """K540."""
    rig = Rig()
    writes = rig.store(run_of(random.Random(0), 3))
    rest(rig), rig.restart()
    blocks, stamps, rig.hung = list(writes), array("Q", writes.values()), {0}
    rig.index.keeper.amend(blocks[1:], stamps[1:], Keeping(retained_s=900))
    assert rig.index.keeper.unsaved(blocks, stamps) == [1, 2]
    rig.settle()
    assert rig.index.keeper.unsaved(blocks, stamps) == [1, 2]
    rig.hung = set()
    rig.settle()  # no time passes, so the commit was hurried
    assert not rig.index.keeper.unsaved(blocks, stamps)
    rig.restart()
    assert retained_s(rig.index, blocks, stamps) == [0, 900, 900]


def test_an_orphan_that_has_expired_holds_up_no_handover():
    """No read finds it, so it could never be given."""
    index = Index(100 * BLOCK_BYTES)
    complete(index, run_of(random.Random(0), 4), BLOCK_BYTES, terms=Terms(expire_s=60))
    index.expire(EXPIRY_S)
    assert list(index.orphaned())
    index.clock_s = 60
    assert not list(index.orphaned())
