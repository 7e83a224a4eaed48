"""A node confirms an erasure only once no power cut can undo it, and each one begins a new era."""

from random import Random
from types import SimpleNamespace

import pytest
from disk.tiers import Rig
from indexes import run_of

from kvpact.cli.tenants import number_after
from kvpact.keys.identity import tenant_id
from kvpact.node.serve.erasures import Erasures
from kvpact.protocol.queries import AskWiped
from kvpact.protocol.revocations import MAX_ERA, erasure
from kvpact.protocol.terms import Terms
from kvpact.timing import COMMIT_S, TICK_S

ACME = tenant_id("acme")
ENTRY = erasure(ACME, 5)


def erase(rig):
    rig.index.revoke([ENTRY])
    rig.tier.save([(bytes(16), ENTRY)])


@pytest.mark.parametrize("trouble", ["the directory's sync fails", "the drive hangs"])
def test_an_erasure_is_not_confirmed_while(trouble):
    rig = Rig()
    region = SimpleNamespace(view=rig.memory)
    erasures = Erasures(SimpleNamespace(index=rig.index, tier=rig.tier, region=region))

    def is_confirmed_after(turns):
        for _ in range(turns):
            rig.settle(TICK_S)
            erasures.turn(rig.now)
        return erasures.report(AskWiped(1, ENTRY)).is_done

    rig.store(run_of(Random(0), 4), terms=Terms(ACME))
    errors = [OSError()] if "sync" in trouble else [None]
    erasures.sync, rig.hung = lambda done: done(errors[0]), {0} if "drive" in trouble else set()
    erase(rig)
    assert not is_confirmed_after(20)
    errors[0], rig.hung = None, set()
    assert is_confirmed_after(200)


def test_a_drive_is_wiped_only_once_it_has_saved_the_entry():
    """Or after a reboot it would list blocks that are zeros."""
    rig = Rig()
    rig.store(run_of(Random(0), 4), terms=Terms(ACME))
    rig.settle(COMMIT_S)
    before = bytes(rig.devices[0].seen)
    erase(rig)
    rig.turn()
    saving = rig.calls.pop(0)
    rig.settle()
    assert rig.devices[0].seen == before
    rig.calls.append(saving)
    rig.settle()
    assert rig.devices[0].seen != before


def test_what_a_tenant_has_stored_since_its_erasure_stays_on_a_drive():
    erase(rig := Rig())
    rig.store(blocks := run_of(Random(0), 4), terms=Terms(ACME))
    rig.settle(COMMIT_S)
    rig.restart()
    assert rig.tier.wiped and all(rig.reload(blocks))


def test_an_era_follows_the_last_although_that_machines_date_was_ahead():
    assert number_after([0, MAX_ERA - 1]) == MAX_ERA
    with pytest.raises(ValueError, match="date"):
        number_after([MAX_ERA])
