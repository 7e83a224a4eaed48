"""No slot is lent while an operation has it, however it was given back."""

import asyncio
from contextlib import suppress
from random import Random

import pytest

from kvpact import SlotAllocator
from kvpact.aio import AsyncExecutor


@pytest.mark.parametrize("seed", range(3))
def test_a_slot_that_is_given_back_early_is_lent_once_its_completion_is_taken(cluster, seed):
    rng, replica = Random(seed), cluster.replica(1, slots=8)
    allocator, open_calls = SlotAllocator(replica.pools[0]), []
    for _ in range(100):
        busy = {slot for call in open_calls for slot in call.slots}
        assert replica.pools[0].in_use(range(8)) == busy
        assert allocator.free == 8 - len(busy)
        slots = allocator.take(count := rng.randint(1, 4))
        assert (slots is None) == (count > 8 - len(busy))
        if slots:
            assert len(set(slots) - busy) == count
            used = rng.sample(slots, rng.randint(1, count))
            keys = [b"%d" % slot for slot in used]
            open_calls += replica.submit(rng.choice(["offload", "reload"]), keys, used)
            allocator.give(slots)
        if rng.random() < 0.5 and open_calls:
            open_calls.pop(rng.randrange(len(open_calls))).result(20)
    replica.close()
    assert allocator.free == 8


@pytest.mark.parametrize("ending", ["cancelled", "sibling fails"])
def test_a_reload_that_outlasts_its_loan_writes_into_no_later_one(cluster, ending):
    size, keys = 1 << 20, [b"%d" % n for n in range(16)]
    replica = cluster.replica(1, slots=16, slice_bytes=size)
    pool = replica.pools[0]
    pool[0][:] = b"T" * size
    assert all(replica.run("offload", keys, [0] * 16).ok)

    async def sibling():
        await asyncio.sleep(60 if ending == "cancelled" else 0)
        raise TimeoutError

    async def main():
        async with AsyncExecutor(replica.ranks[0]) as cache, asyncio.timeout(20):
            for attempt in range(10):
                with suppress(TimeoutError):
                    async with cache.slots(16) as slots, asyncio.timeout(0.001):
                        await asyncio.gather(sibling(), cache.reload(keys, slots, label=attempt))
                async with cache.slots(16) as slots:
                    assert not pool.in_use(slots)
                    for slot in slots:
                        pool[slot][-1:] = b"M"
                    await asyncio.sleep(0.02)
                    assert [pool[slot][-1:] for slot in slots] == [b"M"] * 16

    asyncio.run(main())


def test_a_slot_that_is_no_integer_is_not_taken_back(cluster):
    allocator = SlotAllocator(cluster.replica(1, slots=2).pools[0])
    assert allocator.take(2) == [0, 1]
    with pytest.raises(TypeError):
        allocator.give([1, 0.0])
    allocator.give([0, 1])
    assert allocator.take(2) == [0, 1]
