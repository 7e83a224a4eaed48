"""A pool's slot is lent once, however many lend from that pool."""

import asyncio

import pytest

from kvpact import HostPool, SlotAllocator
from kvpact.aio import AsyncExecutor


def test_two_allocators_never_lend_one_slot():
    pool = HostPool(3, 64)
    first, second = SlotAllocator(pool), SlotAllocator(pool)
    taken = first.take(2)
    assert second.take(2) is None
    first.give(taken)
    assert sorted(second.take(3)) == [0, 1, 2]


def test_a_task_waits_for_a_slot_that_another_executor_has_lent(cluster):
    executor = cluster.replica(1).ranks[0]
    first, second = AsyncExecutor(executor), AsyncExecutor(executor)

    async def borrow():
        async with second.slots(1) as slots:
            return slots

    async def main():
        async with first.slots(executor.pool.slots):
            waiting = asyncio.create_task(borrow())
            await asyncio.sleep(0.05)
            assert not waiting.done()
        assert len(await asyncio.wait_for(waiting, 10)) == 1

    asyncio.run(main())


@pytest.mark.parametrize("end", ["result", "close"])
def test_a_task_waits_for_a_slot_that_was_given_back_during_a_plain_call(cluster, end):
    executor = cluster.replica(1).ranks[0]
    allocator, cache = SlotAllocator(executor.pool), AsyncExecutor(executor)
    slots = allocator.take(executor.pool.slots)
    call = executor.offload(None, [b"%d" % slot for slot in slots], slots, if_absent=True)
    allocator.give(slots)

    async def borrow():
        async with cache.slots(1) as slots:
            return slots

    async def main():
        waiting = asyncio.create_task(borrow())
        await asyncio.sleep(0)
        assert not waiting.done()
        await asyncio.to_thread(call.result if end == "result" else executor.close)
        assert len(await asyncio.wait_for(waiting, 10)) == 1

    asyncio.run(main())
