"""The arena against a model that knows the owner of every grain."""

import random
from array import array

import pytest

from kvpact.node.memory._native import Space
from kvpact.node.memory.arena import GRAIN_BYTES, Arena, footprint


def offsets(extents, step=1):
    return [at for start, length in extents for at in range(start, start + length, step)]


def grains(arena, starts, size):
    return offsets(arena.slices(starts, 0, footprint(size)), GRAIN_BYTES)


@pytest.mark.parametrize("seed", range(20))
def test_space_is_never_shared_or_lost_and_slices_lie_in_their_blocks(seed):
    rng = random.Random(seed)
    arena = Arena(rng.randrange(GRAIN_BYTES, 100 * GRAIN_BYTES))
    held = []
    for _ in range(300):
        count = rng.randint(1, 4)
        size = rng.choice([1, GRAIN_BYTES, rng.randrange(1, 12 * GRAIN_BYTES)])
        if count * footprint(size) <= arena.free_bytes and rng.random() < 0.6:
            held.append((starts := arena.take(count, size), size))
            assert len(grains(arena, starts, size)) * GRAIN_BYTES == count * footprint(size)
            offset = rng.randrange(size)
            length = rng.randint(1, size - offset)
            whole = offsets(arena.slices(starts[:1], 0, size))
            assert offsets(arena.slices(starts[:1], offset, length)) == whole[offset:][:length]
        elif held:
            arena.give(*held.pop(rng.randrange(len(held))))
        taken = [grain for blocks in held for grain in grains(arena, *blocks)]
        assert len(set(taken)) == len(taken)
        assert set(taken) <= set(range(0, arena.capacity_bytes, GRAIN_BYTES))
        assert arena.free_bytes == arena.capacity_bytes - len(taken) * GRAIN_BYTES
    for blocks in held:
        arena.give(*blocks)
    assert list(arena.take(1, arena.capacity_bytes)) == [0] and not arena.scattered


@pytest.mark.parametrize("seed", range(10))
def test_the_first_gap_that_is_long_enough_is_found(seed):
    rng = random.Random(seed)
    units = rng.choice([511, 512, 1024, 5000])
    space, model, held = Space(units, 1), bytearray(units), []
    for _ in range(600):
        if held and rng.random() < 0.45:
            space.give_extents(extents := held.pop(rng.randrange(len(held))))
            model[extents[0] : extents[0] + extents[1]] = bytes(extents[1])
            continue
        length, start = rng.choice([1, 3, 60, 700]) + rng.randrange(9), rng.randrange(units)
        gaps = [len(gap) for gap in model.split(b"\1") if len(gap) >= length]
        assert space.bytes_in_gaps(length, units) == sum(gaps)
        expected = model.find(bytes(length), start)
        extents = array("Q", space.take_extents(length, length, start))
        assert list(extents) == ([expected, length] if expected >= 0 else [])
        if extents:
            model[expected : expected + length] = b"\1" * length
            held.append(extents)
        assert space.free_bytes == model.count(0)


def test_freeing_space_twice_is_an_error():
    space = Space(10, 2)
    space.give(starts := array("Q", space.take(2, 4)), 4)
    for wrong in (starts, array("Q", [18]), array("Q", [1])):
        with pytest.raises(ValueError):
            space.give(wrong, 4)
