"""However a switch ends, no work gets in under the wrong weights, and each slot is freed once."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from cluster import eventually

from kvpact import GenerationError, Pressure
from kvpact.aio import AsyncExecutor


def refused(executor):
    return executor.lookup(None, [b"key"]).pressure is Pressure.WRONG_GENERATION


@pytest.mark.parametrize("name", [42, "", "x" * 1025, b"g2"])
def test_work_is_refused_after_a_switch_to_a_bad_name(cluster, name):
    [executor] = cluster.replica(1).ranks
    with pytest.raises((TypeError, ValueError)):
        executor.switch_generation(name)
    assert refused(executor)
    executor.switch_generation("g2")
    assert not refused(executor)


def test_a_switch_may_have_no_timeout(cluster):
    [executor] = cluster.replica(1).ranks
    executor.switch_generation("g2", timeout_s=None)
    assert executor.generation == "g2" and not refused(executor)


@pytest.mark.parametrize("cancelled", ["before it begins", "in the queue", "as it runs"])
def test_work_is_refused_after_an_async_switch_is_cancelled(cluster, cancelled):
    [executor] = cluster.replica(1).ranks

    async def main():
        loop, go_on = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        async with AsyncExecutor(executor) as cache:
            if cancelled == "in the queue":
                loop.run_in_executor(None, go_on.wait, 20)
            with executor._switch_lock:
                switch = asyncio.create_task(cache.switch_generation("g2"))
                if cancelled != "before it begins":
                    await asyncio.sleep(0.1)
                switch.cancel()
                with suppress(asyncio.CancelledError):
                    await switch
            go_on.set()
            await asyncio.to_thread(tuple)  # the one thread has done all that it had
            assert refused(executor)
            await cache.switch_generation("g2")
            found = await cache.match([b"hash"])
            assert found.generation == "g2" and all((await cache.offload(found.keys, [0])).ok)

    asyncio.run(main())


@pytest.mark.parametrize("kind", ["offload", "reload"])
def test_a_switch_and_waiting_threads_are_told_of_each_slot_once(cluster, kind):
    [executor] = cluster.replica(1).ranks
    freed = []

    def wait(call):
        with suppress(GenerationError):
            freed.extend(call.result(20).slots)

    with ThreadPoolExecutor(8) as threads:
        for number in range(30):
            options = {"if_absent": True, "generation": executor.generation}
            assert all(executor.offload(None, [b"key"], [0], **options).result(20).ok)
            if kind == "offload":
                calls = [executor.offload(None, [b"%d" % n], [n], **options) for n in range(8)]
            else:
                calls = [executor.reload(None, [b"key"], [slot]) for slot in range(8)]
            waits = [threads.submit(wait, call) for call in calls]
            for done in executor.switch_generation(f"weights {number}"):
                freed.extend(done.slots)
            for each in waits:
                each.result()
            assert sorted(freed) == list(range(8))
            freed.clear()
    eventually(lambda: not executor.pool.in_use(range(8)))


def test_a_switch_that_is_cancelled_after_its_thread_has_ended_may_be_repeated(cluster):
    [executor] = cluster.replica(1).ranks

    async def main():
        async with AsyncExecutor(executor) as cache:
            switch = asyncio.create_task(cache.switch_generation("g2"))
            await asyncio.sleep(0)
            eventually(lambda: executor.stats().ready)  # which holds the loop up
            switch.cancel()
            with pytest.raises(asyncio.CancelledError):
                await switch
            assert refused(executor)
            await cache.switch_generation("g2")
            assert not refused(executor)
            with pytest.raises(ValueError, match="current one"):
                await cache.switch_generation("g2")

    asyncio.run(main())
