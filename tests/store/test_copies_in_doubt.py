"""Copies of one offload's writes come from several nodes, and each keeps its own times."""

from array import array
from random import Random

import pytest
from indexes import run_of, stamps_of

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.memory.segment import Origin
from kvpact.protocol import codes
from kvpact.protocol.copies import Unsettled
from kvpact.protocol.messages import Offload

TAG = b"t" * 7 + bytes(9)


@pytest.mark.parametrize("ends_s", [(10, 20), (20, 10)])
@pytest.mark.parametrize("is_settled", [False, True])
def test_a_copy_takes_no_other_blocks_expiry(is_settled, ends_s):
    """K1167."""
    index, blocks, stamps = Index(1 << 20), run_of(Random(0), 2), stamps_of(TAG, 2)
    for at, end_s in enumerate(ends_s):
        origin = Origin(b"g" * 16, bytes(16), 64, 1, 0.0, expires_s=end_s, date_s=1000 + end_s)
        staging, _ = index.reserve(origin, [blocks[at]], array("Q", [stamps[at]]), 0, True)
        index.adopt_in_doubt(staging, Unsettled(TAG, 2, array("H", [at]).tobytes()), 0, True)
    if is_settled:
        index.settle(TAG, codes.whole(codes.STORED) * 2)
    keepings = index.keeper.keepings(blocks, array("Q", stamps))
    assert [(each.expires_s, each.date_s) for each in keepings] == [(s, 1000 + s) for s in ends_s]
    index.clock_s = 15
    found = index.look_up(blocks, index.order, array("Q", stamps), SHOW_ALL)[0]
    assert [code == codes.HIT for code in found] == [end_s > 15 for end_s in ends_s]


def test_a_rival_waits_for_a_second_copy_that_has_just_come():
    """K1270."""
    index, blocks = Index(1 << 20), run_of(Random(0), 1)
    origin, stamps = Origin(b"g" * 16, bytes(16), 64, 1, 0.0), array("Q", stamps_of(TAG, 1))
    copy, _ = index.reserve(origin, blocks, stamps, 100, True)
    index.adopt_in_doubt(copy, Unsettled(TAG, 1, bytes(2)), 100, True)
    rival = index.begin(Offload(b"r" * 7 + bytes(9), b"g" * 16, 1, 1, 64), 100.01)
    assert index.claim(rival, [0], blocks, 100.01)[0] == codes.whole(codes.RIVAL_WRITE)
    index.settle(TAG, codes.whole(codes.STORED))
    assert index.claim(rival, [0], blocks, 100.02)[0] == codes.whole(codes.HIT)
