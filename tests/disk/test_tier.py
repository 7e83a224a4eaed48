"""Blocks that have left memory are still the node's, and a drive's faults cost only its own."""

import errno
import random
from array import array

import pytest
from disk.tiers import SIZE, Rig
from indexes import complete, hand_over, run_of, walk

from kvpact.node.disk.bay import MOST_CALLS, MOST_READS
from kvpact.protocol.copies import SAVING
from kvpact.protocol.messages import HELD
from kvpact.protocol.revocations import retirement, withdrawal
from kvpact.protocol.terms import Terms
from kvpact.timing import COMMIT_S, DRIVE_REST_S, DRIVE_S, RECOVERY_S, VERDICT_S

STORE = bytes(16)


@pytest.fixture
def rng():
    return random.Random(0)


def push_out(rig, rng, blocks=()):
    """Writes twice the memory, and then evicts whatever else it takes."""
    for _ in range(rig.memory_blocks // 2):
        rig.store(run_of(rng, 4))
    while any(rig.in_memory(list(blocks))):
        assert rig.published.evictor.evict(rig.index.arena.capacity_bytes, rig.now)


def test_walks_lookups_claims_and_exact_keys_find_blocks_that_are_only_on_a_disk(rng):
    rig, chain = Rig(), run_of(rng, 10)
    stamps = list(rig.store(chain).values())
    push_out(rig, rng, chain)
    reach = walk(rig.index, chain)
    assert (reach.held, reach.stamps) == (HELD * 10, array("Q", stamps).tobytes())
    assert reach.on_disk and all(rig.has(chain)) and all(rig.has(chain, stamps))
    assert not any(rig.has(chain, [stamp + 99 for stamp in stamps]))
    assert rig.store(chain) == {}
    assert not rig.stats.disk_bytes_read
    assert all(rig.reload(chain, stamps))
    assert rig.stats.disk_hits == 10


def test_a_reload_may_be_many_times_as_large_as_memory(rng):
    rig, chain = Rig(memory_blocks=8), run_of(rng, 200)
    for at in range(0, 200, 4):
        rig.store(chain[at : at + 4])
    assert all(rig.reload(chain))
    assert rig.stats.disk_bytes_read <= 200 * 4096


@pytest.mark.parametrize(("memory_blocks", "pages"), [(32, 1), (6, 1), (2, 1), (32, 12)])
def test_a_block_is_read_while_writes_without_a_verdict_fill_memory(rng, memory_blocks, pages):
    """K572."""
    rig, chain = Rig(memory_blocks), run_of(rng, 1)
    rig.store(chain, pages * SIZE)
    push_out(rig, rng, chain)
    complete(rig.index, run_of(rng, rig.memory_blocks), 4096)
    rig.tier.reader.prefetch(chain, None)
    rig.settle(), rig.settle(DRIVE_S)
    assert rig.serves(chain[0])


def test_a_large_block_is_read_while_retention_has_all_its_room_in_memory(rng):
    """K572."""
    rig, chain = Rig(32, 1 << 20), run_of(rng, 1)  # too small a drive to retain
    rig.store(chain, 24 * SIZE)
    push_out(rig, rng, chain)
    for _ in range(32):
        rig.renew(rig.store(run_of(rng, 1)), 3600)
    assert rig.published.policy.pinned_bytes and rig.reload(chain) == [True]
    assert rig.store(run_of(rng, 1))


def test_a_drive_takes_a_retained_block_though_the_date_is_before_1970(rng):
    """K573."""
    rig = Rig()
    rig.now = -100.0
    rig.store(run_of(rng, 1), terms=Terms(b"t" * 12, retain_s=10))
    assert rig.stats.disk_blocks == 1


def test_only_a_block_that_no_drive_has_counts_as_skipped(rng):
    rig, old = Rig(), run_of(rng, 4)
    stamps = array("Q", [*rig.store(old).values(), 1])
    push_out(rig, rng, old)
    rig.tier.writer.offer_handed(b"".join(old + run_of(rng, 1)), stamps)
    rig.settle()
    assert rig.stats.disk_skipped == 1


def test_a_prefetch_and_all_ranks_share_one_read_of_neighbours(rng):
    rig, chain = Rig(memory_blocks=1024), run_of(rng, 16)
    rig.store(chain)
    rig.settle(COMMIT_S)
    rig.restart()
    rig.devices[0].reads.clear()
    rig.tier.reader.prefetch(chain, None)
    rig.turn()
    assert rig.calls
    streams = [rig.tier.stream(chain, None, True) for _ in range(8)]
    assert [stream.ready(0, 16) for stream in streams] == [0] * 8
    rig.settle()
    assert [stream.ready(0, 16) for stream in streams] == [16] * 8
    assert rig.devices[0].reads == [16 * (4096 + 512)]


def test_two_writes_of_a_block_each_come_back_for_their_exact_key(rng):
    rig, (block,) = Rig(), run_of(rng, 1)
    (first,) = rig.store([block]).values()
    rig.settle(COMMIT_S)
    rig.hung = {0}
    rig.restart()
    (second,) = rig.store([block]).values()
    rig.hung = set()
    rig.settle(COMMIT_S)
    for stamp in (first, second, first):
        push_out(rig, rng, [block])
        assert rig.reload([block], [stamp]) == [True]


@pytest.mark.parametrize("when", ["in memory", "on disk"])
def test_a_fork_point_stays_one_on_a_disk_and_after_a_restart(rng, when):
    rig, prompt = Rig(), run_of(rng, 5)
    rig.store(prompt)
    for forks in ([], [5]):
        if when == "on disk":
            push_out(rig, rng, prompt)
        assert walk(rig.index, prompt + run_of(rng, 1)).forks == forks
    assert all(rig.reload(prompt))
    push_out(rig, rng, prompt)
    assert walk(rig.index, prompt).forks == [5]
    for reloads in (False, True):
        rig.settle(COMMIT_S)
        rig.restart()
        assert not reloads or all(rig.reload(prompt))
        assert walk(rig.index, prompt).forks == [5]


def test_a_block_that_is_revoked_while_it_is_read_is_not_served(rng):
    rig, chain = Rig(), run_of(rng, 1)
    (stamp,) = rig.store(chain).values()
    push_out(rig, rng, chain)
    rig.tier.reader.prefetch(chain, None)
    rig.turn()
    assert rig.calls
    rig.index.revoke([withdrawal(stamp, 1)])
    while rig.index.tidy():
        pass
    rig.settle()
    assert rig.has(chain) == [False]


@pytest.mark.parametrize("log", ["whole", "damaged"])
def test_a_drives_own_log_keeps_revoked_blocks_from_coming_back(rng, log):
    rig, old, new = Rig(), run_of(rng, 3), run_of(rng, 3)
    rig.store(old, generation=b"o" * 16)
    rig.store(new)
    rig.tier.save([(STORE, retirement(b"o" * 16))])
    assert not rig.tier.has_saved(on_sick_drives=False)
    rig.settle(COMMIT_S)
    assert rig.tier.has_saved(on_sick_drives=True)
    if log == "damaged":
        rig.devices[0].log, rig.devices[0].is_log_whole = {}, False
    for _ in range(2):
        rig.restart()
        assert rig.has(old + new) == [False] * 3 + [log == "whole"] * 3


def test_a_damaged_block_is_a_miss_and_can_be_stored_again(rng):
    rig, chain = Rig(), run_of(rng, 3)
    rig.store(chain)
    push_out(rig, rng, chain)
    ((_, spot),) = rig.tier.find(chain, None, range(1, 2))
    rig.devices[0].seen[spot.bay.label.cell_at(spot.region.first) + spot.entry.end - 999] ^= 1
    assert rig.reload(chain) == [True, False, True]
    assert list(rig.store(chain)) == [chain[1]]
    assert rig.stats.disk_damaged == 1


def test_a_block_that_was_damaged_before_it_was_written_goes_when_a_reader_drops_it_again(rng):
    rig, chain = Rig(), run_of(rng, 1)
    stamps = array("Q", rig.store(chain).values())
    for is_left in (True, False):
        rig.published.drop(chain, stamps)
        assert rig.reload(chain) == [is_left]


@pytest.mark.parametrize("fault", ["hung", "failing"])
def test_a_sick_drive_costs_only_its_own_blocks_until_it_is_well(rng, fault):
    rig, chains = Rig(drives=2), [run_of(rng, 4) for _ in range(30)]
    for chain in chains:
        rig.store(chain)
    push_out(rig, rng)
    own = [chain for chain in chains if rig.tier._bays[0].index.holds_any(chain)]
    assert 8 < len(own) < 22
    rig.hung = {0} if fault == "hung" else set()
    rig.devices[0].fail(["read", "write", "sync"] * (fault == "failing"))
    hits = [rig.reload(chain) for chain in chains]
    assert hits == [[chain not in own] * 4 for chain in chains]
    assert rig.stats.drives_well == 1 and "drive 0: reads" in rig.stats.disk_trouble
    later = [run_of(rng, 4) for _ in range(30)]
    for chain in later:
        rig.store(chain)
    assert all(all(rig.has(chain)) for chain in later)
    rig.hung = set()
    rig.devices[0].fail([])
    rig.settle(DRIVE_REST_S)
    assert all(all(rig.reload(chain)) for chain in own)
    assert rig.stats.drives_well == 2


def test_a_hung_drive_holds_few_calls_and_little_memory_and_delays_no_write(rng, as_a_large_node):
    rig, chain = Rig(memory_blocks=256), run_of(rng, 100)
    rig.store(chain)
    rig.settle(COMMIT_S)
    rig.restart()
    rig.hung = {0}
    for _ in range(200):
        rig.tier.stream(chain[rng.randrange(90) :], None, True).ready(0, 10)
        assert len(rig.store(run_of(rng, 16))) == 16
        rig.settle(VERDICT_S / 50)
    arena = rig.index.arena
    assert arena.free_bytes + rig.published.policy.held_bytes >= 0.8 * arena.capacity_bytes
    assert 1 < len(rig.calls) <= MOST_CALLS


def test_a_bad_sector_costs_only_the_blocks_of_its_read(rng):
    rig, bad, good = Rig(), run_of(rng, 1), run_of(rng, 4)
    for chain in (bad, good):
        rig.store(chain)
    push_out(rig, rng, bad + good)
    at = rig.tier._bays[0].label.cell_at(0)
    rig.devices[0].fail(["read"], at, at + 1)
    assert rig.reload(bad) == [False] and all(rig.reload(good)) and rig.store(bad)


def test_a_drive_that_is_well_again_is_scanned_though_nobody_has_read_from_it(rng):
    rig, chain = Rig(), run_of(rng, 4)
    rig.store(chain)
    push_out(rig, rng, chain)
    rig.devices[0].fail(["read"])
    assert not any(rig.reload(chain))
    rig.settle(2 * RECOVERY_S)
    returns = rig.tier.returns
    assert not any(rig.tier.scan()) and not any(rig.has(chain))
    rig.devices[0].fail([])
    rig.settle(2 * RECOVERY_S)
    assert {entry.id for entries in rig.tier.scan() for entry in entries} >= set(chain)
    assert rig.tier.returns == returns + 1


def test_a_drive_that_stays_behind_its_readers_takes_no_more_and_more_memory(rng):
    rig, blocks = Rig(memory_blocks=512), run_of(rng, 300)
    rig.store(blocks)
    rig.settle(COMMIT_S)
    rig.memory_blocks = 32
    rig.restart()
    for step in range(3000):  # 100 reloads a second, and 10 reads
        rig.tier.stream([rng.choice(blocks)], None, True).ready(0, 1)
        rig.now += 0.01
        rig.turn()
        if not step % 10:
            rig.make(rig.calls[0])
    assert all(len(line.ahead) < 200 for line in rig.tier.reader._lines.values())


def test_a_slow_drive_is_given_fewer_reads_at_once_until_it_is_quick_again(rng):
    rig, blocks = Rig(memory_blocks=256), run_of(rng, 200)
    rig.store(blocks)
    rig.settle(COMMIT_S)
    rig.restart()
    for took_s, most in [(DRIVE_S / 3, 1), (0, MOST_READS)]:
        for _ in range(10):
            rig.tier.reader.prefetch([blocks.pop() for _ in range(10)], None)  # none in a row
            rig.turn()
            reads, rig.now = rig.calls[:], rig.now + took_s
            rig.turn()
            for job in reads:
                rig.make(job)
        assert len(reads) == most


def test_a_drive_without_room_is_used_once_it_has_some(rng):
    rig, chain = Rig(), run_of(rng, 4)
    rig.devices[0].seen.clear()
    rig.devices[0].fail(["resize"], code=errno.ENOSPC)
    rig.restart()
    rig.store(chain)
    assert rig.stats.drives_well == 0 and "attempts to open it fail" in rig.stats.disk_trouble
    rig.devices[0].fail([])
    rig.settle(DRIVE_REST_S)
    assert (rig.stats.drives_well, rig.stats.disk_blocks) == (1, 4)


def test_a_scan_meets_the_blocks_that_move_while_it_goes_on(rng):
    rig, chain = Rig(disk_bytes=1 << 20), run_of(rng, 40)
    for at in range(0, 40, 4):
        rig.store(chain[at : at + 4])
    push_out(rig, rng)
    push_out(rig, rng)
    assert all(rig.reload(chain))
    scan = rig.tier.scan()
    met = next(scan)
    push_out(rig, rng)
    assert rig.stats.disk_evicted and all(rig.has(chain))
    assert {entry.id for entries in (met, *scan) for entry in entries} >= set(chain)


def test_a_handed_write_is_confirmed_only_once_it_is_committed_though_a_sync_fails(rng):
    rig, chain, stamps = Rig(), run_of(rng, 3), array("Q", [1, 2, 3])
    rig.store(run_of(rng, 1))
    hand_over(rig.index, chain[:2], stamps[:2])
    for calls, kept in [(["sync"], SAVING), ([], True)]:
        rig.devices[0].fail(calls)
        rig.settle(DRIVE_REST_S)
        for _ in range(4):
            answer = rig.tier.secure(chain, stamps)
            rig.settle()
        assert list(answer) == [kept, kept, False]
    assert not rig.devices[0].unsynced
    rig.restart()
    assert rig.has(chain, stamps) == [True, True, False]


def test_a_handover_stops_waiting_for_a_drive_that_stays_sick(rng):
    rig, chain, stamps = Rig(), run_of(rng, 1), array("Q", [1])
    rig.devices[0].fail(["write"])
    hand_over(rig.index, chain, stamps)
    while rig.tier.secure(chain, stamps)[0] == SAVING and rig.now < 2 * RECOVERY_S:
        rig.settle(0.1)
    assert RECOVERY_S < rig.now < RECOVERY_S + 1


def test_a_write_that_is_handed_over_again_is_not_written_again(rng):
    rig, chain = Rig(), run_of(rng, 4)
    stamps = list(rig.store(chain).values())
    push_out(rig, rng, chain)
    before = rig.stats.disk_bytes_written
    hand_over(rig.index, chain, stamps)
    rig.settle()
    assert all(rig.in_memory(chain)) and rig.stats.disk_bytes_written == before


@pytest.mark.parametrize("seed", range(12))
def test_whatever_happens_in_whatever_order_hits_are_right_and_no_memory_leaks(seed):
    rng, chains, stamps, revoked, hits = random.Random(seed), [], {}, [], 0
    rig = Rig(rng.choice([8, 64]), rng.choice([200 << 10, 1 << 20]), drives=1 + seed % 3)
    for _ in range(700):
        choice, chain = rng.random(), rng.choice(chains[-40:] or [[]])
        if choice < 0.3 or not chain:
            chains.append(chain := chain[: rng.randrange(4)] + run_of(rng, rng.randint(1, 4)))
            stamps |= rig.store(chain, rng.choice([1, 700, 4000, 9000]), settle=False)
        elif choice < 0.45:
            walk(rig.index, chain[: rng.randint(1, 7)] + run_of(rng, 1))
            rig.tier.reader.prefetch(chain, None)
        elif choice < 0.7:
            wanted = array("Q", [rng.choice([0, stamps.get(block, 0)]) for block in chain])
            rig.tier.stream(chain, wanted, True).ready(0, len(chain))
        elif choice < 0.9:
            hits += sum(rig.reload(chain))
        elif choice < 0.92 and chain[0] in stamps:
            revoked.append((chain[0], stamps[chain[0]]))
        elif choice < 0.96:
            rig.hung = {rng.randrange(9)}
            rng.choice(rig.devices).fail([rng.choice(["read", "write", "sync", *[""] * 6])])
        elif choice < 0.97:
            for device in rig.devices:
                device.lose_unsynced(rng)
            rig.restart()
        rig.index.revoke([withdrawal(stamp, 1) for _, stamp in revoked])
        rig.now += rng.random() * DRIVE_S / 2
        rig.turn()
        for job in rng.sample(rig.calls, rng.randint(0, len(rig.calls))):
            if job[0] not in rig.hung:
                rig.make(job)
        assert not any(rig.has([block], [stamp])[0] for block, stamp in revoked)
    rig.hung = set()
    rig.settle(DRIVE_REST_S)
    arena = rig.index.arena
    assert arena.free_bytes + rig.published.policy.held_bytes == arena.capacity_bytes
    assert hits > 50
