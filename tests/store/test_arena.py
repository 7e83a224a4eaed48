"""The arena against a model that knows the owner of every grain."""

import random

import pytest

from kvpact.store.arena import GRAIN_BYTES, Arena, footprint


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
        if rng.random() < 0.03:
            arena, scattered = Arena(arena.capacity_bytes), arena.scattered
            arena.occupy(held, scattered)
        elif count * footprint(size) <= arena.free_bytes and rng.random() < 0.6:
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
