"""Prefix hashes, the slot allocator and the asyncio bridge."""

import asyncio
from contextlib import AsyncExitStack
from random import Random

import numpy
import pytest

from kvpact import GenerationError, HostPool, Reason, SlotAllocator, block_hashes
from kvpact.aio import AsyncExecutor

HASHES_OF_0_7 = [
    ((), "255d9d6d2335c19b"),
    (("lora",), "6be318f90eaa89a9"),
    (("lora", b"salt"), "50e17645880fa063"),
    (("", 0, "more"), "46a10de19d01ced5"),
]


@pytest.mark.parametrize("seed", range(10))
def test_two_blocks_have_one_hash_exactly_if_all_tokens_up_to_their_end_are_equal(seed):
    rng = Random(seed)
    size, tokens = rng.randint(1, 5), rng.choices(range(2), k=rng.randrange(30))
    other = tokens[: rng.randrange(30)] + rng.choices(range(2), k=10)
    ours, theirs = block_hashes(tokens, size), block_hashes(numpy.array(other), size)
    assert len(ours) == len(tokens) // size
    for count, (one, two) in enumerate(zip(ours, theirs, strict=False), 1):
        assert (one == two) == (tokens[: count * size] == other[: count * size])
        assert block_hashes(tokens[count * size :], size, after=one) == ours[count:]
    assert not set(ours) & set(block_hashes(tokens, size, "a tenant"))


def test_an_adapter_and_a_salt_may_be_named_or_none():
    def first(*parts, **named):
        return block_hashes([1, 2], 2, *parts, **named)[0]

    assert first() == first(None, None) == first(salt=None)
    assert first("a") == first("a", None) == first(adapter="a")
    assert first("a", "s") == first("a", salt="s") == first(salt="s", adapter="a")
    assert first(None, "a") == first(salt="a")
    distinct = [first(), first("a"), first(None, "a"), first("", "a"), first(None, None, "a")]
    assert len(set(distinct)) == len(distinct)
    with pytest.raises(TypeError, match="not float"):
        first(salt=1.5)


@pytest.mark.parametrize(("parts", "begins"), HASHES_OF_0_7)
def test_hashes_are_those_of_earlier_releases(parts, begins):
    assert block_hashes(range(8), 4, *parts)[1].hex()[:16] == begins


def test_what_is_not_tokens_is_refused():
    for tokens in ("text", [1.5], [[1, 2]], [2**64]):
        with pytest.raises(TypeError, match="integers"):
            block_hashes(tokens, 1)
    with pytest.raises(ValueError, match="at least one token"):
        block_hashes([1], 0)


@pytest.mark.parametrize("seed", range(5))
def test_no_slot_is_lent_twice_or_lost(seed):
    rng, allocator, loans = Random(seed), SlotAllocator(HostPool(8, 1)), []
    for _ in range(300):
        count, free = rng.randint(1, 4), allocator.free
        if slots := allocator.take(count):
            loans.append(slots)
        assert (slots is None) == (count > free)
        lent = [slot for loan in loans for slot in loan]
        assert len(set(lent)) == len(lent) == 8 - allocator.free
        if rng.random() < 0.6:
            allocator.give(returned := loans.pop(rng.randrange(len(loans))))
            with pytest.raises(ValueError, match="not taken"):
                allocator.give([*(loans[0] if loans else ()), returned[0]])


def on_all_ranks(replica, work):
    async def main():
        async with AsyncExitStack() as stack:
            caches = [await stack.enter_async_context(AsyncExecutor(e)) for e in replica.ranks]
            return await asyncio.gather(*map(work, caches))

    return asyncio.run(main())


def test_labels_keep_requests_with_the_same_keys_apart_whatever_their_order(cluster):
    replica = cluster.replica(2)
    replica.fill(0, "request 0"), replica.fill(1, "request 1")

    async def work(cache):
        order = (0, 1) if cache.executor.rank else (1, 0)
        await asyncio.gather(
            *(cache.offload([b"key"], [n], label=n, if_absent=True) for n in order)
        )
        return (await cache.reload([b"key"], [2], label=2)).ok

    assert on_all_ranks(replica, work) == [(True,), (True,)]
    assert replica.holds(2, "request 0") or replica.holds(2, "request 1")


def test_a_cancelled_task_keeps_its_slots_until_the_executor_lets_go(cluster):
    replica = cluster.replica(2, slots=1, peer_timeout_s=60)

    async def reload(cache, key):
        async with cache.slots(1) as slots:
            return await cache.reload([key], slots, label=0)

    async def work(cache):
        alone = asyncio.create_task(reload(cache, b"only rank %d asks" % cache.executor.rank))
        waiting = asyncio.create_task(reload(cache, b"both ask"))
        await asyncio.sleep(0.05)
        alone.cancel()
        return (await waiting).reasons, alone.cancelled()

    assert on_all_ranks(replica, work) == [((Reason.ABSENT,), True)] * 2


def test_no_task_is_given_a_hit_once_the_switch_has_returned(cluster):
    replica = cluster.replica(1)
    assert all(replica.run("offload", [b"key"], [0]).ok)

    async def work(cache):
        call = cache.reload([b"key"], [0])
        step = call.send(None)  # it is submitted, but its task does not run again for a while
        await asyncio.wait([step])
        await cache.switch_generation("g2")
        with pytest.raises(GenerationError):
            call.send(None)

    on_all_ranks(replica, work)
