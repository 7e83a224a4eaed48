"""K1284: a signal's handler may raise while an `AsyncExecutor` holds completions."""

import asyncio
from contextlib import suppress

import pytest

from kvpact.aio import AsyncExecutor


class Interruption(BaseException):
    pass


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_call_whose_completion_was_taken_by_an_interrupted_poll_ends(cluster, is_cancelled):
    (rank,) = cluster.replica(1).ranks
    executor, poll, taken = AsyncExecutor(rank), rank.poll, []

    def interrupted_poll():
        taken.extend(poll())
        if taken and not is_cancelled:  # or the handler has raised where nothing can catch it
            raise Interruption
        return []

    async def main():
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        call = asyncio.create_task(executor.lookup([b"a"]))
        while not taken:
            await asyncio.sleep(0.01)
        if is_cancelled:
            call.cancel()
        await asyncio.wait([call], timeout=5)
        has_ended = call.done()
        executor._wake(taken)  # or a failing test would never end
        with suppress(asyncio.CancelledError):
            await call
        return has_ended

    rank.poll = interrupted_poll
    assert asyncio.run(main())
