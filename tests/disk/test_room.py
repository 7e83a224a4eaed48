"""Quotas and the room for retention count only what can be served, and no retention stops or
empties the ring."""

import random
from array import array

import pytest
from disk.tiers import Rig
from indexes import retire, run_of, walk

from kvpact.protocol.keeping import Keeping
from kvpact.protocol.revocations import quota, withdrawal
from kvpact.protocol.terms import Terms
from kvpact.timing import SWEEP_S

TENANT = b"t" * 12
OWN, RETAINED = Terms(TENANT), Terms(TENANT, retain_s=100_000)


@pytest.fixture
def rng():
    return random.Random(0)


def set_quota(rig, blocks):
    rig.index.revoke([entry := quota(TENANT, 1, blocks * 4096)])
    rig.tier.save([(bytes(16), entry)])


def store_each(rig, rng, count, terms=OWN):
    chains = [run_of(rng, 4) for _ in range(count)]
    for chain in chains:
        rig.store(chain, terms=terms)
        rig.settle(0.25)
    return chains


@pytest.mark.parametrize("chats", range(40, 60, 3))
@pytest.mark.parametrize(("memory_blocks", "drives"), [(32, 1), (256, 1), (32, 3)])
def test_a_tenant_at_its_quota_keeps_its_most_used_prompt(rng, memory_blocks, drives, chats):
    """K678."""
    rig, prompt = Rig(memory_blocks, 8 << 20, drives=drives), run_of(rng, 8)
    set_quota(rig, 64)
    for _ in range(chats):
        walk(rig.index, chat := prompt + run_of(rng, 4))
        rig.store(chat, terms=OWN)
        rig.settle(0.25)
    for _ in range(2):
        rig.rest(), rig.restart(), rig.rest()
        assert all(rig.has(chat)) and rig.tier.shares.used_bytes(TENANT) == 64 * 4096


def test_a_use_counts_though_the_block_has_left_memory_before_the_quota_comes(rng):
    rig = Rig()
    used, unused, *_ = store_each(rig, rng, 30)
    assert all(rig.reload(used))
    store_each(rig, rng, 5)
    while any(rig.in_memory(used)):
        store_each(rig, rng, 1, terms=None)
        rig.published.evictor.evict(rig.index.arena.capacity_bytes, rig.now)
    set_quota(rig, 80)
    rig.rest()
    assert all(rig.has(used)) and not any(rig.has(unused))


@pytest.mark.parametrize("restarts", [False, True])
def test_the_oldest_blocks_go_first_on_whichever_drive_they_lie(rng, restarts):
    """K680."""
    chains = store_each(rig := Rig(drives=3), rng, 100)
    if restarts:
        rig.rest(), rig.restart()
    set_quota(rig, 202)
    rig.rest()
    held = [rig.has(chain) for chain in chains]
    assert not any(map(any, held[:35])) and all(map(all, held[65:]))
    assert restarts or held[48:51] == [[False] * 4, [True, True, False, False], [True] * 4]


def test_expired_blocks_give_way_before_any_other(rng):
    """K679."""
    set_quota(rig := Rig(), 64)
    live = store_each(rig, rng, 6)
    store_each(rig, rng, 9, Terms(TENANT, expire_s=3))
    rig.rest()
    live += store_each(rig, rng, 6)
    rig.rest()
    assert all(all(rig.has(chain)) for chain in live)


def test_a_start_trims_nothing_before_it_has_read_the_renewals(rng, monkeypatch):
    """K676."""
    rig = Rig()
    kept = rig.store(run_of(rng, 4), terms=OWN)
    store_each(rig, rng, 40)
    rig.renew(kept, 100_000)
    set_quota(rig, 8)
    rig.rest()
    turn = rig.turn

    def slowly():
        rig.now += SWEEP_S * rig.tier.is_starting
        return turn()

    monkeypatch.setattr("kvpact.node.disk.bay.TURN_GROUPS", 1)
    monkeypatch.setattr(rig, "turn", slowly)
    rig.restart(), rig.rest()
    assert all(rig.has(list(kept)))


def test_a_drive_that_cannot_be_trimmed_yet_costs_the_others_nothing(rng):
    set_quota(rig := Rig(drives=2), 64)
    chains = store_each(rig, rng, 100)
    rig.rest()
    at = rig.tier.reader.bays[0].label.header_at(0)
    rig.devices[0].fail(["read"], at, at + 1)
    rig.restart(), rig.rest()
    rig.devices[0].fail([])
    rig.rest()
    assert all(all(rig.has(chain)) for chain in chains[-8:])
    assert rig.tier.shares.used_bytes(TENANT) == 64 * 4096


@pytest.mark.parametrize("how", ["retired", "withdrawn"])
def test_revoked_blocks_give_back_their_room_for_retention(rng, how):
    """K727."""
    rig = Rig()
    writes = rig.store(run_of(rng, 8), generation=b"r" * 16, terms=Terms(retain_s=100_000))
    rig.rest()
    assert rig.stats.disk_retained_bytes
    if how == "retired":
        retire(rig.index, b"r" * 16)
    else:
        rig.index.revoke([withdrawal(stamp, 1) for stamp in writes.values()])
    rig.rest()
    assert not rig.stats.disk_retained_bytes


def test_a_tenant_retains_half_of_its_quota_on_all_drives_together(rng):
    """K728."""
    set_quota(rig := Rig(256, drives=8), 64)
    store_each(rig, rng, 100, RETAINED)
    rig.rest()
    assert rig.tier.shares.used_bytes(TENANT) <= 64 * 4096
    written_bytes = rig.stats.disk_bytes_written
    rig.rest(60)
    assert rig.stats.disk_bytes_written == written_bytes


def test_blocks_that_only_memory_can_retain_are_not_written_again_and_again(rng):
    """K750."""
    set_quota(rig := Rig(512, drives=2), 100)
    for _ in range(30):
        rig.store(run_of(rng, 10), terms=RETAINED)
        rig.rest()
    written_bytes = rig.stats.disk_bytes_written
    rig.rest(60)
    assert rig.stats.disk_bytes_written == written_bytes


@pytest.mark.parametrize("more", range(0, 28, 3))
def test_a_renewal_in_every_region_does_not_stop_the_ring(rng, more):
    """K677."""
    rig, writes = Rig(), {}
    for _ in range(800 + more):
        writes |= rig.store(run_of(rng, 1))
    rig.rest(), rig.restart()
    some = dict([write for write in writes.items() if rig.has([write[0]])[0]][::8])
    rig.renew(some, 100_000)
    kept = [block for block, until_s in zip(some, rig.retained_s(some), strict=True) if until_s]
    last = store_each(rig, rng, 200, terms=None)[-1]
    rig.rest(), rig.restart()
    assert len(kept) > len(some) / 2 and all(rig.reload(kept + last))


def test_an_idle_node_copies_no_retained_block(rng, monkeypatch):
    """K716."""
    monkeypatch.setattr("kvpact.node.index.pins.DEFAULT_SHARE", 0.8)
    rig, blocks = Rig(8192, 16 << 20), run_of(rng, 14)
    for number, block in enumerate(blocks):
        rig.store(
            [block], 992 << 10, settle=False, terms=Terms(bytes([1 + number]) * 12, retain_s=1000)
        )
        for _ in range(4):
            rig.now += 0.5
            assert not all(rig.step() for _ in range(300))
    assert rig.tier.holds_any(blocks[-1:]) and all(rig.has(blocks))


def test_renewals_alone_push_no_block_off_a_drive(rng):
    """K703."""
    rig = Rig()
    rig.store(other := run_of(rng, 8))
    prompt = rig.store(run_of(rng, 24))
    rig.rest(), rig.restart()
    while rig.stats.disk_bytes_written < 8 << 20:
        rig.renew(prompt, rig.now + 10)
        rig.rest(2)
    rig.restart()
    assert all(rig.reload(other + list(prompt)))


def test_a_part_of_a_quota_goes_by_the_second_copies_on_the_drives(rng):
    """K667. After a restart, memory has none of them."""
    rig = Rig(32, 8 << 20)
    set_quota(rig, 256)
    for chain in (chains := [run_of(rng, 4) for _ in range(24)]):
        stamps = array("Q", rig.store(chain, terms=OWN).values())
        rig.index.keeper.amend(chain, stamps, Keeping(pair=3))
        rig.settle(0.25)
    rig.rest(), rig.restart()
    rig.index.published.tenants.follow_share(0.25, 0.5, is_moving=False)
    rig.rest(), rig.settle(3 * SWEEP_S)
    assert all(all(rig.has(chain)) for chain in chains)
