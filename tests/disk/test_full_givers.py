"""A node gives blocks away from a drive that has been overwriting. Its notes of that need room."""

from array import array
from random import Random

import pytest
from disk.test_moves import DISK_BLOCKS, DISK_BYTES, fill, lost
from disk.tiers import SIZE, Rig
from msgspec import structs
from open_bugs import open_bug, promised
from store.sides import VOLUMES, Side, giving_all_to

from kvpact.timing import TICK_S

MEMORY_BLOCKS = 256


def full_rig():
    """With the chains that are only on its drive, the oldest first."""
    rig, rng = Rig(MEMORY_BLOCKS, DISK_BYTES), Random(0)
    chains, ring = fill(rig, rng, 1.3 * DISK_BLOCKS), rig.tier.bays[0].ring
    while ring.rest_bytes > 4 * SIZE:  # of the newest region
        chains += fill(rig, rng, 2)
    return rig, [each for each in chains if all(rig.has(each)) and not any(rig.in_memory(each))]


def give_away(rig, chains):
    blocks = [block for chain in chains for block in chain]
    found = rig.tier.find(blocks, array("Q", [0] * len(blocks)), range(len(blocks)))
    rig.tier.give_away(blocks, array("Q", [spot.entry.stamp for _, spot in found]))


def during_a_rewrite(rig, chains, meanwhile):
    """Calls that from within the write that follows the drive's first reuse of a region."""
    regions, device, results = set(rig.tier.bays[0].index.regions), rig.devices[0], []

    def before(call, at, size):
        while rig.turn():
            pass
        if not regions.issubset(rig.tier.bays[0].index.regions):
            device.before = lambda *_: None
            results.append(meanwhile())

    give_away(rig, chains[::2])
    device.before = before
    rig.rest()
    if not results:
        pytest.fail("no region was reused")
    return results[0]


@pytest.mark.parametrize("is_drain", [False, True], ids=["join", "drain"])
def test_a_move_leaves_no_block_behind_that_is_being_rewritten(is_drain):
    """K1370."""
    (giver, chains), taker = full_rig(), Rig(MEMORY_BLOCKS, 2 * DISK_BYTES)
    a, b = Side("a", rig=giver), Side("b", rig=taker)

    def go_on():
        for _ in range(int(20 / TICK_S)):
            a.step(b)
            for rig in giver, taker:
                rig.settle(TICK_S)
        return a.giver.is_idle

    def begin():
        for side in a, b:
            side.follow(structs.replace(giving_all_to("b"), drained=VOLUMES[:is_drain]))
        if go_on() and is_drain:
            assert not lost([taker], chains[1::2]), "the node would exit now"

    during_a_rewrite(giver, chains, begin)
    assert go_on() and not lost([taker], chains[1::2])


@open_bug("K1371")
def test_a_block_hits_while_it_is_being_rewritten():
    rig, chains = full_rig()
    missing = during_a_rewrite(rig, chains, lambda: lost([rig], chains[1::2]))
    assert not lost([rig], chains[1::2])
    promised(not missing)


def test_the_notes_of_departures_copy_no_used_block_over_others():
    """K1372. Too few blocks go for the drive to gather their room."""
    rig, chains = full_rig()
    for chain in chains[:40:2]:
        rig.reload(chain)
    rig.rest()
    give_away(rig, chains[-2:])
    rig.rest()
    assert not lost([rig], chains[:-2])


def test_a_reload_lets_no_notes_of_departures_evict():
    """K1372. It offers blocks that the drive has, so nothing new takes the ring further."""
    rig, chains = full_rig()
    give_away(rig, chains[-20:])
    rig.reload(chains[300])
    rig.rest()
    assert not lost([rig], chains[:-20])
