"""A rank that makes its calls through `kvpact.aio`."""

import asyncio
import sys

from msgspec import json

from audit.terms.rank import Rank, report
from kvpact.aio import AsyncExecutor


async def make(rank, cache, call):
    is_moving = call["kind"] in ("offload", "reload")
    async with cache.slots(len(call["blocks"]) * is_moving) as slots:
        arguments, options = rank.prepare(call, slots)
        try:
            async with asyncio.timeout(call["patience_s"]):
                done = await getattr(cache, call["kind"])(*arguments, **options)
        except TimeoutError:
            return report("skipped", op=call["op"])
        rank.describe(call, done)


async def watch(rank):
    while True:
        rank.report_stats()
        await asyncio.sleep(0.5)


async def run(rank):
    lines = asyncio.StreamReader(1 << 24)
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    async with asyncio.TaskGroup() as tasks:
        watching = tasks.create_task(watch(rank))
        async with AsyncExecutor(rank.executor) as cache:
            async for line in lines:
                tasks.create_task(make(rank, cache, json.decode(line)))
            watching.cancel()


if __name__ == "__main__":
    asyncio.run(run(Rank(**json.decode(sys.argv[1]))))
