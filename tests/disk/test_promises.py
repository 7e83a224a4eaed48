"""Memory or a working drive holds each retention that a node reports."""

import random
from array import array

import pytest
from disk.test_tier import push_out
from disk.tiers import Rig
from indexes import Disk, hand_over, run_of

from kvpact.node.copy.outcomes import KEPT
from kvpact.node.copy.shelf import Shelf
from kvpact.node.volume.ledger import Ledger
from kvpact.protocol.copies import Known
from kvpact.protocol.keeping import Amendment, Keeping
from kvpact.protocol.terms import Terms
from kvpact.protocol.version import LEVEL
from kvpact.timing import COMMIT_S, RECOVERY_S

RETAINED = Terms(retain_s=100_000)


@pytest.fixture
def rng():
    return random.Random(0)


def flood(rig, rng):
    for _ in range(100):
        assert len(rig.store(run_of(rng, 2))) == 2


@pytest.mark.parametrize("is_renewed", [False, True])
def test_memory_takes_a_retention_back_from_a_drive_that_has_died(rng, is_renewed):
    """K639."""
    rig = Rig()
    rig.store(old := run_of(rng, 1))
    push_out(rig, rng, old)
    kept = rig.store(run_of(rng, 4), terms=RETAINED)
    rig.rest()
    assert not rig.published.pins.segments
    rig.devices[0].fail(["read", "write", "sync"])
    if is_renewed:
        assert not any(rig.reload(old)) and not any(rig.retained_s(kept))
        rig.renew(kept, 100)
    else:
        rig.rest(RECOVERY_S)
    assert all(rig.retained_s(kept))
    flood(rig, rng)
    assert all(rig.reload(list(kept)))
    rig.devices[0].fail([])
    rig.rest(2 * RECOVERY_S)
    assert not rig.published.pins.segments


def test_an_owner_whose_drive_has_died_keeps_what_it_confirms_to_the_second_node(rng):
    """K797."""
    rig = Rig()
    shelf = Shelf(rig.index, rig.tier, lambda: rig.now, lambda: LEVEL)
    rig.store(old := run_of(rng, 1))
    push_out(rig, rng, old)
    kept = rig.store(run_of(rng, 4), terms=RETAINED)
    rig.rest()
    assert not rig.published.pins.segments
    rig.devices[0].fail(["read", "write", "sync"])
    assert not any(rig.reload(old))
    known = Known(b"".join(kept), array("Q", kept.values()).tobytes(), Amendment(50_000))
    assert set(shelf.check(known, False)) == {KEPT}
    flood(rig, rng)
    assert all(rig.reload(list(kept)))


def test_a_dead_drive_counts_as_lost_though_nobody_reads_it(rng):
    """K764."""
    (rig := Rig()).store(run_of(rng, 4))
    rig.rest()
    rig.devices[0].fail(["read", "write", "sync"])
    rig.rest(RECOVERY_S + 4)
    assert rig.tier.losses == 1


def test_the_blocks_of_a_failed_sync_are_written_again(rng):
    """K674."""
    (rig := Rig()).store(chain := run_of(rng, 8))
    rig.devices[0].fail(["sync"])
    rig.settle(COMMIT_S)
    rig.devices[0].fail([])
    rig.rest(), rig.restart()
    assert all(rig.reload(chain))


def test_a_drive_learns_of_a_second_copy_that_was_made_while_it_wrote_the_block(rng):
    """K689."""
    writes = (rig := Rig()).store(chain := run_of(rng, 4), settle=False)
    rig.turn()
    assert rig.calls
    rig.index.keeper.amend(chain, stamps := array("Q", writes.values()), Keeping(pair=7))
    rig.rest(), rig.restart()
    assert [each.pair for each in rig.index.keeper.keepings(chain, stamps)] == [7] * 4


@pytest.mark.parametrize("by_renewals", [False, True])
def test_a_start_without_its_drive_keeps_memorys_own_promises_and_takes_blocks(rng, by_renewals):
    """K711."""
    rig, passed_on = Rig(40, 8 << 20, ledger=Disk(cells=600)), {}
    for _ in range(12):
        passed_on |= rig.store(run_of(rng, 4), terms=None if by_renewals else RETAINED)
        rig.rest()
    rig.renew(passed_on, 200_000)
    rig.rest()
    rig.devices[0].fail(["write"])
    own = rig.store(run_of(rng, 8), terms=RETAINED)
    assert all(rig.retained_s(own))
    rig.devices[0].fail(["read", "write"])
    for _ in range(2):
        rig.restart(), rig.rest()
        flood(rig, rng)
        assert all(rig.has(list(own))) and sum(rig.has(list(passed_on))) >= 16


@pytest.mark.parametrize("is_sick", [False, True])
def test_a_retention_that_was_on_a_drive_is_taken_over_only_onto_a_drive(rng, is_sick):
    """K702."""
    rig, confirmed = Rig(256), {}
    shelf = Shelf(rig.index, rig.tier, lambda: rig.now, lambda: LEVEL)
    rig.devices[0].fail(["write"] * is_sick)
    for first in range(1, 240, 8):
        chain, stamps = run_of(rng, 8), array("Q", range(first, first + 8))
        hand_over(rig.index, chain, stamps, size=4000)
        for _ in range(4):
            terms = Amendment(100_000 - rig.now)
            known = Known(b"".join(chain), stamps.tobytes(), terms, on_disk=True)
            writes = zip(chain, stamps, shelf.check(known, False), strict=True)
            confirmed |= {block: stamp for block, stamp, code in writes if code == KEPT}
            rig.rest(1)
    rig.restart()
    assert all(rig.retained_s(confirmed))
    assert is_sick or rig.stats.disk_retained_bytes > rig.stats.disk_retainable_bytes


def test_a_drives_copy_takes_the_place_of_one_that_a_stale_ledger_shows(rng, monkeypatch):
    """K704. The rig's restart keeps the ledger, and loses the bytes."""
    rig = Rig(ledger=Disk(cells=600), drives=2)
    writes = rig.store(run_of(rng, 4), terms=RETAINED) | rig.store(run_of(rng, 4))
    load = Ledger.load
    monkeypatch.setattr(Ledger, "load", lambda ledger: load(ledger)._replace(may_be_stale=True))
    rig.rest(), rig.restart()
    assert all(rig.reload(list(writes)))
