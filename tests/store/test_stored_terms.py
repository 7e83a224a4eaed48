"""A write's terms stay with it in the ledger and on the drives."""

from array import array

import pytest
from disk.tiers import SIZE, Rig
from indexes import BLOCKS, Disk, store

from kvpact.node.disk.drive import read_label
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.memory.segment import NO_IDENTITY, Origin
from kvpact.timing import COMMIT_S

TERMS = [{"tenant": b"t" * 12, "era": 7}, {"pair": 1 << 31}, {"expires_s": 1000.25}]
TERMS += [{"expires_s": 1000.25, "date_s": 2000.001}, {"key_id": (1 << 64) - 1}]


def adopt(index, blocks, size, terms):
    origin = Origin(b"g" * 16, NO_IDENTITY, size, 1, 0.0, **terms)
    index.adopt(index.reserve(origin, blocks, array("Q", range(1, len(blocks) + 1)), 0)[0], 0)
    return origin


def origins(index, blocks):
    return [index.find([block], index.order, None, SHOW_ALL)[1][0][1].origin for block in blocks]


@pytest.mark.parametrize("terms", TERMS)
def test_the_ledger_keeps_them(terms):
    index = (disk := Disk()).open(1 << 20)
    origin = adopt(index, BLOCKS[:3], 100, terms)
    store(index, BLOCKS[3:4])
    before = origins(index, BLOCKS[:4])
    assert origins(disk.open(1 << 20), BLOCKS[:4]) == before and before[:3] == [origin] * 3


@pytest.mark.parametrize("terms", TERMS)
def test_a_drive_keeps_them_and_only_then_has_a_version_that_release_0_9_refuses(terms):
    rig = Rig()
    rig.store(BLOCKS[3:4])
    assert read_label(rig.devices[0]).version == 1
    origin = adopt(rig.index, BLOCKS[:3], SIZE, terms)
    rig.settle()
    rig.settle(COMMIT_S)
    rig.restart()
    rig.tier.reader.prefetch(BLOCKS[:3], None)
    rig.settle()
    assert origins(rig.index, BLOCKS[:3]) == [origin] * 3
    assert read_label(rig.devices[0]).version == 2
