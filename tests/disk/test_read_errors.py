"""A read that fails says nothing of the bytes, so nothing is forgotten or overwritten for it."""

import errno
import random
from itertools import count

import pytest
from disk.tiers import Rig
from indexes import retire, run_of

from kvpact.node.disk.retries import BAD_SECTOR_S
from kvpact.protocol.terms import Terms
from kvpact.timing import DRIVE_REST_S, RECOVERY_S

RETAINED = Terms(retain_s=100_000)


def retaining(chains=3):
    """A node that has its retained blocks only on its drive, in several regions."""
    rig, rng, kept = Rig(64), random.Random(0), {}
    for _ in range(chains):
        kept |= rig.store(run_of(rng, 10), terms=RETAINED)
        rig.rest()
    rig.store(run_of(rng, 1), generation=b"r" * 16)
    rig.rest(), rig.restart()
    return rig, rng, kept


def fail_reads(device, numbers):
    serials = count()

    def before(call, at, size):
        if call == "read" and next(serials) in numbers:
            raise OSError(errno.EIO, "as planned")

    device.before = before


def go_round(rig, rng):
    for _ in range(150):
        rig.store(run_of(rng, 8))
    assert rig.stats.disk_evicted > 400


def assert_all_come_back(rig, kept):
    rig.devices[0].fail([])
    rig.rest(RECOVERY_S)
    for _ in range(2):
        assert all(rig.reload(list(kept), list(kept.values())))
        assert all(rig.retained_s(kept))
        rig.restart()


def sector_of(rig, block, part):
    ((_, (bay, region, entry)),) = rig.tier.find([block], None, range(1))
    at = {
        "block": bay.label.cell_at(region.first) + entry.end - 1000,
        "header": bay.label.header_at(region.first),
        "summary": bay.label.cell_at(region.stop) - 1,
    }[part]
    return at, at + 1


@pytest.mark.parametrize("length", [1, 2, 3, 200])
@pytest.mark.parametrize("first", range(6))
@pytest.mark.parametrize("during", ["start", "wipe", "reload", "carry"])
def test_reads_that_fail_for_a_moment_cost_no_block(during, first, length):
    """K668, K669 and K670."""
    rig, rng, kept = retaining()
    fail_reads(rig.devices[0], range(first, first + length))
    if during == "start":
        rig.restart()
    elif during == "wipe":
        retire(rig.index, b"r" * 16)
        rig.settle()
    elif during == "reload":
        rig.reload(list(kept))
    else:
        for _ in range(60):
            rig.store(run_of(rng, 8))
    assert_all_come_back(rig, kept)


@pytest.mark.parametrize("is_carried", [False, True])
def test_a_bad_sector_hides_one_block_and_only_while_it_lasts(is_carried):
    """K671."""
    rig, rng, kept = retaining()
    bad = list(kept)[4]
    rig.devices[0].fail(["read"], *sector_of(rig, bad, "block"))
    if is_carried:
        go_round(rig, rng)
    assert rig.reload(list(kept)) == rig.has(list(kept)) == [block != bad for block in kept]
    go_round(rig, rng)
    assert_all_come_back(rig, kept)


@pytest.mark.parametrize("part", ["header", "summary"])
def test_a_list_that_a_start_cannot_read_is_read_later_with_its_renewals(part):
    rig, rng, kept = retaining()
    rig.renew(kept, 200_000)
    rig.rest()
    rig.devices[0].fail(["read"], *sector_of(rig, next(iter(kept)), part))
    rig.restart()
    assert 0 < sum(rig.has(list(kept))) < len(kept)
    go_round(rig, rng)
    retire(rig.index, b"r" * 16)
    rig.rest()
    assert not rig.tier.wiped
    assert_all_come_back(rig, kept)
    assert set(rig.retained_s(kept)) == {200_000}


@pytest.mark.parametrize("part", ["header", "summary"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_bad_sector_in_a_list_does_not_keep_a_wipe_from_ending(part, restarts):
    rig, rng, kept = retaining(1)
    [old] = rig.store(run_of(rng, 1), generation=b"r" * 16)
    rig.rest()
    device, (at, _) = rig.devices[0], sector_of(rig, old, "block")
    device.fail(["read"], *sector_of(rig, old, part))
    if restarts:
        rig.restart()
    retire(rig.index, b"r" * 16)
    rig.rest(restarts * 1.1 * BAD_SECTOR_S + DRIVE_REST_S)
    assert rig.tier.wiped == 1 and not any(device.seen[at : at + 100])
    assert restarts or all(rig.reload(list(kept)))


def test_a_wipe_leaves_the_summary_of_a_commit_that_failed_after_its_header_had_landed():
    rig, rng = Rig(512, 16 << 20), random.Random(0)
    kept, syncs = rig.store(run_of(rng, 3), 100, terms=RETAINED), count()

    def before(call, at, size):
        if call == "sync" and next(syncs) == 1:
            raise OSError(errno.EIO, "as planned")

    rig.rest()
    rig.store(run_of(rng, 100), 100)
    rig.devices[0].before = before
    rig.rest()
    retire(rig.index, b"r" * 16)
    rig.rest(), rig.restart()
    assert_all_come_back(rig, kept)


@pytest.mark.parametrize("part", ["block", "header", "summary"])
def test_no_write_waits_for_a_bad_sector_that_is_slow_to_fail(part):
    rig, rng, kept = retaining()
    rig.devices[0].fail(["read"], *sector_of(rig, next(iter(kept)), part))
    rig.restart()
    assert not all(rig.reload(list(kept)))
    rig.now += DRIVE_REST_S
    rig.turn()
    rig.calls = [job for job in rig.calls if job[1] == rig.tier.reader.bays[0].drive.probe]
    rig.store(new := run_of(rng, 4))
    rig.rest(), rig.restart()
    assert all(rig.reload(new))


def test_a_bad_sector_in_one_label_does_not_make_the_drive_fail():
    rig, _, kept = retaining()
    rig.devices[0].fail(["read"])
    assert not any(rig.reload(list(kept)))
    rig.devices[0].fail(["read"], 0, 1)
    rig.rest()
    assert all(rig.reload(list(kept)))
