"""A small epoll loop. asyncio's transports cannot scatter into slots or send from a file without
holding a connection, and cost more a message than the protocol does."""

import gc
import heapq
import os
import select
import threading
from collections import deque
from collections.abc import Callable
from itertools import count
from math import inf

from kvpact.net._pump import Poller
from kvpact.timing import MAX_STEP_S

READ_BYTES = 120 << 10
MAX_EVENTS = 256  # in one turn; epoll gives the others first in the next


def spare_the_collector() -> None:
    """For a process that only serves: its requests make no cycles, so only growth sets the
    collector off. It then looks at a few thousand new objects, and at all only after millions."""
    gc.freeze()
    gc.set_threshold(4000, 0, 250)


class Loop(Poller):
    def __init__(self) -> None:
        self.inbox = memoryview(bytearray(READ_BYTES))
        """For a handler to read into. All share it, so that it stays in the processor's cache."""
        self._epoll = select.epoll()
        self._epoll_fd, self._max_step_s = self._epoll.fileno(), MAX_STEP_S
        self._calls: deque[Callable[[], None]] = deque()
        self._timers: list[tuple[float, int, Callable[[], None]]] = []  # a heap, by `now`
        self._timer_ids = count()
        self._closing = threading.Lock()  # keeps other threads from a closed `_wake_fd`
        self._wake_fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self.watch(self._wake_fd, select.EPOLLIN, self._run_calls)

    def watch(self, fd: int, events: int, handler: Callable[[int], None]) -> None:
        self._handlers[fd] = handler
        self._epoll.register(fd, events)

    def modify(self, fd: int, events: int) -> None:
        self._epoll.modify(fd, events)

    def forget(self, fd: int) -> None:
        del self._handlers[fd]
        self._forgotten.add(fd)
        self._epoll.unregister(fd)

    def call_from_thread(self, call: Callable[[], None]) -> None:
        with self._closing:
            if self._wake_fd >= 0:
                self._calls.append(call)
                os.eventfd_write(self._wake_fd, 1)

    def call_later(self, delay_s: float, call: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (self.now + delay_s, next(self._timer_ids), call))
        self._timer_s = self._timers[0][0]

    def _run_timers(self) -> None:
        timers = self._timers
        while timers and timers[0][0] <= self.now:
            heapq.heappop(timers)[2]()
        self._timer_s = timers[0][0] if timers else inf

    def _run_calls(self, _: int) -> None:
        os.eventfd_read(self._wake_fd)
        while self._calls:
            self._calls.popleft()()

    def close(self) -> None:
        self._epoll.close()
        self._epoll_fd = -1
        with self._closing:
            os.close(self._wake_fd)
            self._wake_fd = -1
