"""A drive keeps what it has committed, and whatever befalls it gives the very block or a miss."""

import errno
import random
from contextlib import suppress

import pytest
from disk.devices import GENERATION, NODE, FakeDevice, Mounted, Stopped, block

from kvpact.keys.identity import digest
from kvpact.node.disk.drive import read_label
from kvpact.node.disk.layout import PAGE_BYTES, SECTOR_BYTES, STORED_ENTRY
from kvpact.protocol.revocations import Log, retirement, withdrawal

CAPACITY = 1200 << 10  # 17 cells
TRAILER_BYTES = 45  # at least; zeros follow


def filled(count=40, size=20_000):
    device, blocks = FakeDevice(), [block(n, size) for n in range(count)]
    mounted = Mounted(device, CAPACITY)
    mounted.store(blocks)
    return device, mounted, blocks


def work_until_stopped(mounted, rng, blocks, uncommitted):
    appended = set()  # since the last commit, or the last failure
    for _ in range(40):
        written = block(len(blocks), rng.choice([1, 500, 9000, 9000, 30_000, 70_000, 270_000]))
        blocks[written[0].id] = written
        uncommitted.add(written[0].id)
        try:
            mounted.append(written)
            appended.add(written[0].id)
            if rng.random() < 0.4:
                mounted.drive.commit()
                uncommitted -= appended
            else:  # a region is committed when the next begins
                uncommitted -= appended - mounted.listed[max(mounted.listed)]
        except OSError:
            appended = set()


def misbehave(device, rng, error_share):
    """Stops the process at some call. A sync that fails forgets its writes, as Linux's does."""
    calls_left = rng.randrange(60)

    def before(call, at, size):
        nonlocal calls_left
        if (calls_left := calls_left - 1) < 0:
            raise Stopped
        if rng.random() < error_share:
            if call == "sync":
                device.lose_unsynced(rng)
            raise OSError(errno.EIO, "as planned")

    device.before = before


@pytest.mark.parametrize("error_share", [0, 0.1])
@pytest.mark.parametrize("seed", range(20))
def test_kills_and_power_cuts_lose_no_committed_block_and_list_no_other(seed, error_share):
    rng, device, blocks = random.Random(seed), FakeDevice(), {}
    mounted = Mounted(device, CAPACITY)
    for _ in range(15):
        misbehave(device, rng, error_share)
        with suppress(Stopped):
            work_until_stopped(mounted, rng, blocks, uncommitted := set())
        if rng.random() < 0.7:
            device.lose_unsynced(rng)
        device.fail([])
        before, mounted = mounted, Mounted(device, CAPACITY)
        hits = {each for each in mounted.ids if mounted.has(blocks[each])}
        for region, ids in before.listed.items():
            is_being_reused = mounted.drive.label.header_at(region.first) in device.voided
            assert ids - uncommitted <= hits or is_being_reused
        # After a failed write, a region that is partly reused may still have its header.
        assert hits == mounted.ids or error_share
    assert sum(entry.size for entry, _, _ in blocks.values()) > 2 * CAPACITY


@pytest.mark.parametrize("stop_at", range(5))
def test_a_power_cut_while_a_drive_is_labelled_leaves_it_usable(stop_at):
    device, calls = FakeDevice(), iter(range(99))

    def before(call, at, size):
        if next(calls) == stop_at:
            raise Stopped

    device.before = before
    with pytest.raises(Stopped):
        Mounted(device, CAPACITY)
    device.lose_unsynced(random.Random(stop_at))
    Mounted(device, CAPACITY).store([block(1, 100)])
    assert Mounted(device, CAPACITY).has(block(1, 100))


def test_what_a_start_finds_after_a_kill_outlasts_a_power_cut():
    device, mounted, _ = filled(1)

    def stop_before_the_headers_sync(call, at, size):
        if mounted.drive.label.header_at(0) in device.unsynced:
            raise Stopped

    device.before = stop_before_the_headers_sync
    with pytest.raises(Stopped):
        mounted.store([block(1, 100)])
    device.fail([])
    assert Mounted(device, CAPACITY).has(block(1, 100))
    for start, contents in device.unsynced.items():
        device.seen[start : start + SECTOR_BYTES] = contents[0]
    assert Mounted(device, CAPACITY).has(block(1, 100))


def test_a_block_whose_sync_failed_is_not_listed():
    device, mounted, _ = filled(1)
    mounted.append(block(1, 100))
    device.fail(["sync"])
    with pytest.raises(OSError, match="as planned"):
        mounted.drive.commit()
    device.fail([])
    mounted.store([block(2, 100)])
    assert mounted.ids == Mounted(device, CAPACITY).ids == {digest(0), digest(2)}


@pytest.mark.parametrize("size", [1, 511, 4096, 65_536, 300_001, 1_100_000])
@pytest.mark.parametrize("ranks", [1, 64])
def test_every_field_of_a_block_of_any_size_comes_back_in_one_read(size, ranks):
    terms = {"padded_tenant": digest("acme")[:12], "era": 3, "expiry_second": 9, "retained_s": 4}
    written = block(7, size, ranks, **terms)
    device = FakeDevice()
    Mounted(device, CAPACITY).store([written])
    mounted = Mounted(device, CAPACITY)
    device.reads.clear()
    assert mounted.has(written)
    assert len(device.reads) == 1


def test_a_block_that_could_never_fit_costs_no_other():
    _, mounted, blocks = filled()
    with pytest.raises(ValueError, match="too large"):
        mounted.append(block(99, CAPACITY))
    assert all(map(mounted.has, blocks))


def test_the_smallest_drive_works_and_a_smaller_one_is_refused():
    mounted = Mounted(FakeDevice(), 76 << 10)
    for number in range(3):
        mounted.store([block(number, 50_000)])
        assert mounted.ids == {digest(number)}
    with pytest.raises(ValueError, match=r"76\.0 KiB or more"):
        Mounted(FakeDevice(), (76 << 10) - 1)


def test_a_full_drive_keeps_its_newest_blocks_and_an_old_entry_is_a_miss():
    device, mounted, blocks = filled(1)
    region, entry = mounted.find(digest(0))
    blocks += [block(n, 20_000) for n in range(1, 200)]
    mounted.store(blocks[1:])
    for each in (mounted, Mounted(device, CAPACITY)):
        hits = list(map(each.has, blocks))
        assert hits == sorted(hits)
        assert sum(hits) == each.index.blocks >= 32
        assert not each.read(region, entry)
        now_there = next(region for region in each.listed if region.first == 0)
        assert not each.read(now_there, entry)


def test_after_a_restart_the_oldest_blocks_are_still_the_first_to_go():
    device, _, blocks = filled(70)
    mounted, more = Mounted(device, CAPACITY), [block(n, 20_000) for n in range(70, 90)]
    mounted.store(more)
    hits = list(map(mounted.has, blocks + more))
    assert hits == sorted(hits)


def test_restarts_and_small_commits_waste_no_region():
    device = FakeDevice()
    for number in range(60):
        Mounted(device, CAPACITY).store([block(number, 100)])
    mounted = Mounted(device, CAPACITY)
    assert len(mounted.listed) == 1
    assert all(mounted.has(block(number, 100)) for number in range(60))


@pytest.mark.parametrize("seed", range(30))
def test_damage_anywhere_costs_one_region_at_most(seed):
    rng = random.Random(seed)
    device, mounted, blocks = filled(30)
    label, region = mounted.drive.label, rng.choice(list(mounted.listed))
    at = [
        rng.randrange(SECTOR_BYTES),
        label.header_at(region.first) + rng.randrange(SECTOR_BYTES),
        label.cell_at(region.first) + rng.randrange(blocks[0][0].size + TRAILER_BYTES),
        label.cell_at(region.stop) - 1 - rng.randrange(STORED_ENTRY.size),
    ][seed % 4]
    device.seen[at] ^= 1 << rng.randrange(8)
    again = Mounted(device, CAPACITY)
    lost = {written[0].id for written in blocks if not again.has(written)}
    assert lost <= mounted.listed[region]
    assert len(lost) == [0, len(mounted.listed[region]), 1, len(mounted.listed[region])][seed % 4]


@pytest.mark.parametrize("part", ["header", "summary"])
def test_an_unreadable_region_does_not_stop_the_scan(part):
    device, mounted, _ = filled()
    label, region = mounted.drive.label, sorted(mounted.listed)[1]
    at = label.header_at(region.first) if part == "header" else label.cell_at(region.stop) - 1
    device.fail(["read"], at, at + 1)
    assert Mounted(device, CAPACITY).ids == mounted.ids - mounted.listed[region]


@pytest.mark.parametrize("part", ["header", "block", "summary"])
def test_writes_go_on_past_a_bad_sector(part):
    device = FakeDevice()
    mounted = Mounted(device, CAPACITY)
    label = mounted.drive.label
    at = {"header": label.header_at(0), "block": label.cell_at(0), "summary": label.cell_at(1) - 1}
    device.fail(["write"], at[part], at[part] + 1)
    with pytest.raises(OSError, match="as planned"):
        mounted.store([block(0, 100)])
    mounted.store([block(1, 100)])
    assert Mounted(device, CAPACITY).ids == {digest(1)}


def test_a_drive_that_takes_no_writes_still_gives_all_its_blocks():
    device, _, blocks = filled()
    device.fail(["write", "sync", "resize"], code=errno.ENOSPC)
    mounted = Mounted(device, CAPACITY)
    for number in range(100, 200):
        with pytest.raises(OSError, match="as planned"):
            mounted.append(block(number, 20_000))
    assert all(map(mounted.has, blocks))


def test_a_scan_reads_little_but_summaries():
    device, capacity = FakeDevice(), 16 << 20
    Mounted(device, capacity).store([block(n, 100_000) for n in range(100)])
    device.reads.clear()
    mounted = Mounted(device, capacity)
    assert mounted.index.blocks == 100
    assert sum(device.reads) == (1 + mounted.drive.label.cells + len(mounted.listed)) * PAGE_BYTES
    assert len(device.reads) == 2 + len(mounted.listed)


def test_tiny_blocks_cannot_take_more_than_their_share_of_the_nodes_memory(monkeypatch):
    monkeypatch.setattr("kvpact.node.disk.drive.LEAST_ENTRIES", 170)
    _, mounted, blocks = filled(1000, 1)
    assert 160 <= mounted.index.blocks <= 170
    assert all(map(mounted.has, blocks[-160:]))


@pytest.mark.parametrize("damaged_at", [None, 0, CAPACITY - PAGE_BYTES])
def test_another_nodes_drive_is_refused_and_left_alone(damaged_at):
    device, _, _ = filled()
    if damaged_at is not None:
        device.seen[damaged_at + 20] ^= 1
    before = bytes(device.seen)
    assert read_label(device).node_id == NODE
    with pytest.raises(ValueError, match=f"belongs to node {NODE.hex()}"):
        Mounted(device, 2 * CAPACITY, digest("another"))
    assert device.seen == before


def test_a_drive_whose_labels_cannot_be_read_does_not_pass_for_new():
    device, _, blocks = filled()
    device.fail(["read"])
    with pytest.raises(OSError, match="as planned"):
        Mounted(device, CAPACITY)
    device.fail([])
    assert all(map(Mounted(device, CAPACITY).has, blocks))


def test_nothing_from_under_an_earlier_label_comes_back():
    device, _, _ = filled()
    assert not Mounted(device, CAPACITY + PAGE_BYTES).ids  # its cells lie where the old ones did
    assert not Mounted(device, CAPACITY).ids


def test_revocations_apply_from_the_first_search_after_a_restart():
    device, _, blocks = filled(6)
    log = Log([withdrawal(blocks[1][0].stamp, 2)])
    mounted = Mounted(device, CAPACITY, revoked=log)
    assert list(map(mounted.has, blocks)) == [True, False, False, True, True, True]
    log.merge([retirement(GENERATION)])
    assert not any(map(mounted.has, blocks))


@pytest.mark.parametrize("fields", [{"size": 9}, {"id": b"short"}, {"ranks": 3}, {"ranks": 0}])
def test_a_block_that_does_not_add_up_is_refused(fields):
    entry, trailer, data = block(1, 10)
    _, mounted, _ = filled(0)
    with pytest.raises(ValueError, match="block"):
        mounted.append((entry._replace(**fields), trailer, data))
    mounted.drive.commit()
    assert not mounted.ids
