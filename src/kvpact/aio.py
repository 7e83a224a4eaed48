"""An executor for schedulers that run on asyncio."""

import asyncio
from collections.abc import AsyncIterator, Coroutine, Iterable
from contextlib import asynccontextmanager, suppress
from typing import Any, Self

from kvpact.client.allocator import SlotAllocator
from kvpact.client.arguments import Label
from kvpact.client.executor import Executor
from kvpact.client.results import ChainEnd, Completion, Submission


class AsyncExecutor:
    """Takes over an executor: its completions and closing it. It also lends its pool's slots.

    Calls have no ids, so tasks may run in a different order on each rank. With several ranks,
    each call needs a `label` that they all share, such as the request's name. The calls of one
    request may share it, but a retry takes a new one.
    A refusal is returned like any other completion, all negative and with its `pressure`.
    """

    def __init__(self, executor: Executor) -> None:
        self.executor = executor
        self._allocator = SlotAllocator(executor.pool)
        self._first_in_line = asyncio.Lock()
        self._open: dict[Submission, asyncio.Future[Completion]] = {}
        self._fileno = -1
        self._loop: asyncio.AbstractEventLoop | None = None  # the one that watches it

    @property
    def identity(self) -> str:
        """Names the blocks' identity, for a `Catalog`."""
        return self.executor.identity

    async def __aenter__(self) -> Self:
        """Waits until the replica has formed and the store answers."""
        try:
            await asyncio.to_thread(self.executor.wait_ready)
        except BaseException:
            self.executor.close()
            raise
        self._listen()
        return self

    async def __aexit__(self, *_: object) -> None:
        """A cancel takes effect once the executor is closed, and every call has ended."""
        loop = asyncio.get_running_loop()
        loop.remove_reader(self._fileno)
        closed = loop.run_in_executor(None, self.executor.close)
        try:
            await asyncio.shield(closed)
        finally:
            await _outlast_cancels(closed)
            self._wake(closed.result())

    @asynccontextmanager
    async def slots(self, count: int) -> AsyncIterator[list[int]]:
        """Lends that many slots. Those who have to wait are served in turn.

        A call may outlast the block, as when `asyncio.gather` ends with its first cancelled child.
        Its slots are lent again only once it has ended.
        """
        async with self._first_in_line:
            slots = self._allocator.take(count) or await self._wait_for_slots(count)
        try:
            yield slots[:]
        finally:
            self._allocator.give(slots)

    async def _wait_for_slots(self, count: int) -> list[int]:
        """Another executor of the pool may free them, on any thread."""
        freed, loop = asyncio.Event(), asyncio.get_running_loop()

        def wake() -> None:
            with suppress(RuntimeError):  # a loop that was closed must not fail another's poll
                loop.call_soon_threadsafe(freed.set)

        (waiters := self.executor.pool._waiters).add(wake)
        try:
            while (slots := self._allocator.take(count)) is None:
                await freed.wait()
                freed.clear()
        finally:
            waiters.remove(wake)
        return slots

    async def match(
        self,
        hashes: Iterable[bytes],
        *,
        after: Completion | ChainEnd | None = None,
        tenant: str | None = None,
        retain_s: float | None = None,
        wait_s: float | None = None,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Completion:
        return await self._result(
            self.executor.match(
                None,
                hashes,
                after=after,
                tenant=tenant,
                retain_s=retain_s,
                wait_s=wait_s,
                label=label,
                deadline_s=deadline_s,
            )
        )

    async def reload(
        self,
        keys: Iterable[bytes],
        slots: Iterable[int],
        *,
        tenant: str | None = None,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Completion:
        return await self._result(
            self.executor.reload(
                None, keys, slots, tenant=tenant, label=label, deadline_s=deadline_s
            )
        )

    async def offload(
        self,
        keys: Iterable[bytes],
        slots: Iterable[int],
        *,
        if_absent: bool = False,
        generation: str | None = None,
        tenant: str | None = None,
        retain_s: float | None = None,
        expire_s: float | None = None,
        copies: int = 1,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Completion:
        return await self._result(
            self.executor.offload(
                None,
                keys,
                slots,
                if_absent=if_absent,
                generation=generation,
                tenant=tenant,
                retain_s=retain_s,
                expire_s=expire_s,
                copies=copies,
                label=label,
                deadline_s=deadline_s,
            )
        )

    async def lookup(
        self,
        keys: Iterable[bytes],
        *,
        tenant: str | None = None,
        retain_s: float | None = None,
        expire_s: float | None = None,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Completion:
        return await self._result(
            self.executor.lookup(
                None,
                keys,
                tenant=tenant,
                retain_s=retain_s,
                expire_s=expire_s,
                label=label,
                deadline_s=deadline_s,
            )
        )

    def switch_generation(
        self, name: str | None, timeout_s: float | None = 10, *, same_weights: bool = False
    ) -> Coroutine[Any, Any, None]:
        """Open calls end first. One whose hit is from the old weights raises GenerationError."""
        # Work is refused from this call on, since its task may be cancelled before it has begun.
        return self._switch(self.executor._ask_switch(), name, timeout_s, same_weights)

    async def _switch(
        self, number: int, name: str | None, timeout_s: float | None, same_weights: bool
    ) -> None:
        loop = asyncio.get_running_loop()

        def switch() -> None:  # it goes on, and wakes those calls, even if this task is cancelled
            earlier = self.executor._switch(number, name, timeout_s, same_weights)
            loop.call_soon_threadsafe(self._wake, earlier)

        try:
            await asyncio.to_thread(switch)
            self.executor._confirm_switch(number)
        except asyncio.CancelledError:
            # The caller cannot know whether it will go on, so it must not let work in if it does.
            if number == self.executor._asked:
                self.executor._ask_switch()
            raise

    async def _result(self, submission: Submission) -> Completion:
        if not submission.accepted:
            return submission.result()
        ended = self._open[submission] = asyncio.Future[Completion]()
        self._listen()  # or a call outside `async with` would never end
        try:
            completion = await asyncio.shield(ended)
        except asyncio.CancelledError:
            # The slots are the executor's until the completion, so the task cannot end before.
            submission.cancel()
            self._wake_ended([submission])
            await _outlast_cancels(ended)
            raise
        submission.result()  # which raises for a hit from before a switch
        return completion

    def _listen(self) -> None:
        if (loop := asyncio.get_running_loop()) is not self._loop:
            self._loop, self._fileno = loop, self.executor.fileno()
            loop.add_reader(self._fileno, self._poll)

    def _poll(self) -> None:
        try:
            self._wake(self.executor.poll())
        except BaseException:
            self._wake_ended(list(self._open))
            raise

    def _wake_ended(self, submissions: list[Submission]) -> None:
        """A signal's handler may have raised after a poll had taken their completions."""
        self._wake([Completion(each) for each in submissions if each.done()])

    def _wake(self, completions: list[Completion]) -> None:
        for completion in completions:
            if (ended := self._open.get(completion.submission)) and not ended.done():
                ended.set_result(completion)
            self._open.pop(completion.submission, None)


async def _outlast_cancels(future: asyncio.Future[Any]) -> None:
    while not future.done():
        with suppress(asyncio.CancelledError):
            await asyncio.wait([future])
