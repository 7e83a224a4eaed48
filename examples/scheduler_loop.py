"""One rank of a scheduler, with partial hits, pressure and a switch of weights. Two of them:

    store=127.0.0.1:7400,127.0.0.1:7401 ranks=127.0.0.1:7500,127.0.0.1:7501
    kvpact up --nodes 2 &
    python examples/scheduler_loop.py $store $ranks 0 &
    python examples/scheduler_loop.py $store $ranks 1

Pause a store node while it runs (kill -STOP, then -CONT): every request is still answered.
"""

import asyncio
import hashlib
import sys
from collections import Counter

from kvpact import Executor, HostPool, Namespace, block_hashes
from kvpact.aio import AsyncExecutor

if len(sys.argv) != 4:
    sys.exit(__doc__)
store, ranks, rank = sys.argv[1], sys.argv[2], int(sys.argv[3])
pool, counts = HostPool(slots=256, slice_bytes=64 << 10), Counter()


def compute(weights, block):
    """Stands in for the model."""
    return hashlib.shake_128(f"{weights} {rank}".encode() + block).digest(pool.slice_bytes)


async def serve(cache, weights, request, tokens):
    hashes = block_hashes(tokens, 16)
    found = await cache.match(hashes, label=request)
    async with cache.slots(len(hashes)) as slots:
        if hits := found.leading_hits:  # a match reserves nothing, so the reload has the last word
            hits = (await cache.reload(found.keys[:hits], slots[:hits], label=request)).leading_hits
        for block, slot in zip(hashes[hits:], slots[hits:], strict=True):
            pool[slot][:] = compute(weights, block)
        right = all(pool[s] == compute(weights, b) for b, s in zip(hashes, slots, strict=True))
        counts.update({"answered" if right else "wrong": 1, f"hits under {weights}": hits})
        if hits < len(hashes):  # saving is optional: under pressure it is dropped, never retried
            saved = await cache.offload(found.keys[hits:], slots[hits:], label=request)
            counts[f"offloads {saved.pressure or 'accepted'}"] += 1


async def main():
    namespace = Namespace(model="example", dtype="uint8")
    executor = Executor(
        pool, store=store, ranks=ranks, rank=rank, namespace=namespace, generation="v1"
    )
    async with AsyncExecutor(executor) as cache:
        print("serving", flush=True)
        for weights in ("v1", "v2"):
            if weights != executor.generation:
                await cache.switch_generation(weights)
            for turn in range(1, 21):  # each of eight chats grows by a turn
                chats = {f"{weights}/{c}/{turn}": [c] * 20 * turn for c in range(8)}
                await asyncio.gather(*(serve(cache, weights, *chat) for chat in chats.items()))
    print(dict(counts))


asyncio.run(main())
