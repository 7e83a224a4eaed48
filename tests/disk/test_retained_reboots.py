"""On a node with drives, a block that is called retained outlasts a reboot (K1209)."""

from random import Random

import pytest
from disk.test_moves import DISK_BLOCKS, DISK_BYTES, fill
from disk.tiers import Rig
from indexes import run_of

from kvpact.node.disk import writer
from kvpact.protocol.terms import Terms


def promised(rig, writes):
    return {
        w: stamp for (w, stamp), s in zip(writes.items(), rig.retained_s(writes), strict=True) if s
    }


def assert_they_outlast_load_and_reboots(rig, rng, writes):
    rig.rest(15)
    for _ in range(2):
        rig.restart()
        assert all(rig.retained_s(writes))
        fill(rig, rng, 1.2 * len(rig.devices) * DISK_BLOCKS)


@pytest.mark.parametrize("drives", [1, 2])
def test_no_more_is_retained_than_the_drives_have_room_for(drives):
    rig, rng, writes = Rig(1024, DISK_BYTES, drives=drives), Random(0), {}
    for at in range(drives * DISK_BLOCKS // 16):
        writes |= promised(rig, rig.store(run_of(rng, 4), terms=Terms(retain_s=3600)))
        if at % 16 == 0:
            rig.rest(2)
    assert len(writes) > 0.17 * drives * DISK_BLOCKS
    assert_they_outlast_load_and_reboots(rig, rng, writes)


def test_a_renewal_of_blocks_in_every_region_outlasts_a_reboot(monkeypatch):
    monkeypatch.setattr(
        writer, "BATCH_BYTES", 8 << 10
    )  # far less than a region, as on a large drive
    rig, rng = Rig(2048, DISK_BYTES), Random(0)
    stored = [rig.store(run_of(rng, 1)) for _ in range(DISK_BLOCKS)]
    rig.rest()
    writes = {block: stamp for each in stored[::8] for block, stamp in each.items()}
    rig.renew(writes, 3600)
    assert promised(rig, writes) == writes
    assert_they_outlast_load_and_reboots(rig, rng, writes)
