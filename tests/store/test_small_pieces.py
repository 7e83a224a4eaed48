"""Very small blocks that fit in a node's lists still do after reloads and moves (K1184)."""

from array import array
from random import Random

import pytest
from indexes import Disk, hand_over, held, served, store
from store.sides import VOLUMES, Side

from kvpact.cluster.map.shares import first_map
from kvpact.protocol.terms import Terms

SIZE, CAPACITY_BYTES = 4096, 16 << 20


def as_large_as_any(index):
    """Its lists get only the share of the capacity that a large node's do."""
    index.published.evictor.limit_memory(int(0.08 * CAPACITY_BYTES))
    return index


def start(disk):
    index = as_large_as_any(disk.open(CAPACITY_BYTES))
    while index.tidy():
        pass
    return index


def fill(index, **names):
    rng = Random(0)
    offloads = [[rng.randbytes(16) for _ in range(256)] for _ in range(13)]
    return {
        b: s for ids in offloads for b, s in zip(ids, store(index, ids, SIZE, **names), strict=True)
    }


def test_scattered_reloads_evict_nothing():
    blocks = list(fill(index := start(Disk(cells=8000))))
    for step in 2, 3, 7:
        for at in range(0, len(blocks), 256):
            index.published.touch(blocks[at : at + 256 : step], 0.0)
    assert all(held(index, blocks))


def test_what_a_giver_keeps_stays_as_it_was_also_through_a_restart():
    writes = fill(index := start(disk := Disk(cells=8000)))
    kept, given = list(writes)[1::2], list(writes)[::2]
    index.published.mark_forks(forks := [kept[127], given[300]])
    before = served(index, kept)
    index.published.drop(given, array("Q", map(writes.get, given)))
    for each in index, start(disk.copy()):
        while each.tidy():
            pass
        assert served(each, kept) == before and not any(held(each, given))
        found = [s.last_id for some in each.published.scan() for s in some if s.is_fork]
        assert found == forks[:1]


def test_a_taker_joins_what_many_givers_bring_of_one_offload():
    writes = fill(start(Disk(cells=8000)))
    index, blocks = start(disk := Disk(cells=8000)), list(writes)
    for giver in range(128):
        for at in range(0, len(blocks), 256):
            piece = blocks[at + giver : at + 256 : 128]
            hand_over(index, piece, [writes[b] for b in piece], giver / 1000, SIZE)
    for each in index, start(disk.copy()):
        assert {b: (s, sums) for b, (s, _, sums) in served(each, blocks).items()} == {
            block: (stamp, [stamp]) for block, stamp in writes.items()
        }


@pytest.mark.parametrize("terms", [None, Terms(expire_s=3600)], ids=["plain", "expiring"])
def test_a_join_evicts_nothing(terms):
    a, b = sides = [Side(name, Disk(cells=8000), CAPACITY_BYTES) for name in "ab"]
    blocks = list(fill(as_large_as_any(a.index), terms=terms))
    as_large_as_any(b.index)
    for side in sides:
        side.follow(first_map(VOLUMES, Random(0)))
        side.shelf._clock = lambda side=side: setattr(side, "date", side.date + 1e-6) or side.date
    for _ in range(600):
        a.step(b)
        for side in sides:
            side.index.tidy()
    counts = [sum(held(side.index, blocks)) for side in sides]
    assert sum(counts) == len(blocks) and min(counts) > 0.4 * len(blocks)
