"""The index finds what a plain list would, in little memory."""

import random
import tracemalloc

import pytest
from disk.devices import GENERATION, IDENTITY

from kvpact.keys.identity import digest
from kvpact.node.disk.index import DriveIndex
from kvpact.node.disk.layout import ENTRY, Change, Entry, Region
from kvpact.node.index.lifetimes import Lifetimes
from kvpact.protocol.revocations import Log, withdrawal


@pytest.mark.parametrize("seed", range(10))
def test_it_agrees_with_a_list_when_blocks_have_several_writes(seed):
    rng, log, held, number = random.Random(seed), Log(), [], 0
    index = DriveIndex(Lifetimes(log))
    ids = [GENERATION, bytes(16), *map(digest, range(40))]  # two also occur inside entries
    for step in range(300):
        choice = rng.random()
        if choice < 0.6:
            number += rng.random() < 0.1
            region = Region(number, number, number + 1)
            new = [
                Entry(rng.choice(ids), rng.randint(1, 20), GENERATION, IDENTITY, step, 1, sector=n)
                for n in range(rng.randrange(30))
            ]
            list(index.apply(Change(region, b"".join(ENTRY.pack(*entry) for entry in new[::-1]))))
            for entry in new:
                held = [each for each in held if each[1][:2] != entry[:2]] + [(region, entry)]
        elif choice < 0.67 and held:
            gone = rng.choice(held)[0]
            list(index.apply(Change(gone, None)))
            held = [each for each in held if each[0] != gone]
        elif choice < 0.69:
            log.merge([withdrawal(rng.randint(1, 20), 1)])
        elif held:
            found = held.pop(rng.randrange(len(held)))
            index.discard(*found[1][:2])
            index.discard(*found[1][:2])
        assert index.blocks == len(held)
        for block, stamp in [(rng.choice(ids), 0), (rng.choice(ids), rng.randint(1, 20))]:
            same = [each for each in held if each[1].id == block and stamp in (0, each[1].stamp)]
            allowed = [each for each in same if not log.is_withdrawn(each[1].stamp)]
            assert [found[1:] for found in index.find([block], [stamp])] == allowed[-1:]
    allowed = [entry for _, entry in held if not log.is_withdrawn(entry.stamp)]
    assert [entry for entries in index.scan() for entry in entries] == allowed
    blocks, stamps = [entry.id for entry in allowed], [entry.stamp for entry in allowed]
    assert [entry for _, _, entry in index.find(blocks, stamps)] == allowed


def test_a_terabyte_of_16_mb_blocks_takes_under_11_mb():
    """At worst: each is committed alone, and has the most ranks. They are of 5,000 tenants."""
    ids = list(map(digest, range(10**12 // 16_000_000)))
    entries = [
        ENTRY.pack(*Entry(each, 1, GENERATION, IDENTITY, 16_000_000, 64, 0, ids[number % 5000]))
        for number, each in enumerate(ids)
    ]
    tracemalloc.start()
    try:
        index = DriveIndex(Lifetimes(Log()))
        for number, entry in enumerate(entries):
            cell = number // 67
            list(index.apply(Change(Region(cell, cell, cell + 1), entry)))
        used_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert index.blocks == len(ids)
    assert used_bytes < 11_000_000
