"""A commit that fails costs no block that an earlier commit had saved (K565)."""

import random
from array import array
from unittest.mock import patch

import pytest
from disk.test_tier import push_out
from disk.tiers import Rig
from indexes import run_of, walk

from kvpact.node.disk.layout import ENTRY, Change
from kvpact.protocol.keeping import Keeping
from kvpact.protocol.terms import Terms
from kvpact.timing import COMMIT_S, DRIVE_REST_S


def fail_the_commit(rig):
    errors = rig.stats.disk_errors
    for device in rig.devices:
        device.fail(["sync"])
    rig.settle(COMMIT_S)
    assert rig.stats.disk_errors > errors


@pytest.mark.parametrize("drives", [1, 2])
def test_a_block_that_was_written_again_as_a_fork_point(drives):
    rig, rng = Rig(drives=drives), random.Random(0)
    rig.store(prompt := run_of(rng, 5))
    [first] = [device for device in rig.devices if device.unsynced]
    rig.settle(COMMIT_S)
    while drives > 1 and not rig.tier.trouble:  # the new copy is to go to the other drive
        first.fail(["write"])
        rig.store(run_of(rng, 1))
    for _ in range(2):
        walk(rig.index, prompt + run_of(rng, 1))
    assert all(rig.reload(prompt))
    with patch.object(rig.tier, "offer"):  # so that no region fills up, and is committed
        push_out(rig, rng, prompt)
    fail_the_commit(rig)
    assert all(rig.reload(prompt))


def test_a_block_whose_retention_was_renewed():
    rig = Rig()
    writes = rig.store(run_of(random.Random(0), 3), terms=Terms(retain_s=100))
    rig.settle(COMMIT_S)
    rig.restart()
    blocks, stamps = list(writes), array("Q", writes.values())
    rig.index.keeper.amend(blocks, stamps, Keeping(retained_s=900))
    rig.settle()
    fail_the_commit(rig)
    assert all(rig.has(blocks))
    rig.devices[0].fail([])
    rig.settle(DRIVE_REST_S), rig.settle(COMMIT_S)
    rig.restart()
    assert [each.retained_s for each in rig.index.keeper.keepings(blocks, stamps)] == [900] * 3


@pytest.mark.parametrize("seed", range(4))
def test_retained_blocks_that_the_ring_carries_forward(seed):
    rig, rng = Rig(), random.Random(seed)
    kept = rig.store(run_of(rng, 8), terms=Terms(retain_s=10_000))
    for _ in range(12):
        rig.settle(COMMIT_S / 2)
    for _ in range(400):
        rig.devices[0].fail(["sync"] * (rng.random() < 0.3))
        rig.settle(COMMIT_S * rng.random())
        rig.store(run_of(rng, 4))
        assert all(rig.has(list(kept), kept.values()))
    assert rig.stats.disk_evicted and all(rig.reload(list(kept), list(kept.values())))


def test_a_reload_gives_up_on_a_hung_read_of_a_block_that_has_moved_to_another_drive():
    """K575. The node asked, gave up and asked again, and its turn never ended."""
    rig = Rig(drives=2)
    [write] = rig.store(chain := run_of(random.Random(0), 1)).items()
    rig.settle(COMMIT_S)
    rig.restart()
    rig.hung, stream = {0, 1}, rig.tier.stream(chain, None, True)
    assert not stream.ready(0, 1)
    rig.turn()
    empty, holder = sorted([bay.index for bay in rig.tier.reader.bays], key=lambda x: x.blocks)
    region, entry = holder.discard(*write)
    list(empty.apply(Change(region, ENTRY.pack(*entry))))  # as after a failed commit
    for _ in rig.devices:
        if not stream.ready(0, 1):
            stream.give_up()
    assert stream.ready(0, 1) == 1
