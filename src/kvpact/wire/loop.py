"""A small epoll loop. asyncio's transports cannot scatter into slots or send from a file without
holding a connection, and cost more a message than the protocol does."""

import gc
import heapq
import os
import select
import threading
import time
from collections import deque
from collections.abc import Callable
from itertools import count

MAX_STEP_S = 0.25
READ_BYTES = 120 << 10
MAX_EVENTS = 256  # in one turn; epoll gives the others first in the next


def spare_the_collector() -> None:
    """For a process that only serves: its requests make no cycles, so collect them rarely."""
    gc.freeze()
    gc.set_threshold(20_000)


class Loop:
    def __init__(self) -> None:
        self.now = 0.0
        """Seconds that this process has run. A pause of our own must not time out its peers."""
        self.before_sleep: list[Callable[[], None]] = []
        self.inbox = memoryview(bytearray(READ_BYTES))
        """For a handler to read into. All share it, so that it stays in the processor's cache."""
        self._clock_s = time.monotonic()
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._forgotten: set[int] = set()  # since the last wait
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

    def flush(self) -> None:
        while self.before_sleep:
            calls, self.before_sleep = self.before_sleep, []
            for call in calls:
                call()

    def run_once(self, timeout_s: float) -> bool:
        """Wait for events, handle them, and say if there were any. The caller flushes first."""
        handlers, timers = self._handlers, self._timers
        if timers and timeout_s > timers[0][0] - self.now:
            timeout_s = timers[0][0] - self.now
        ready = self._epoll.poll(timeout_s if timeout_s > 0 else 0, MAX_EVENTS)
        clock_s = time.monotonic()
        step_s, self._clock_s = clock_s - self._clock_s, clock_s
        self.now += step_s if step_s < MAX_STEP_S else MAX_STEP_S
        forgotten = self._forgotten
        forgotten.clear()
        for fd, events in ready:
            if fd not in forgotten:  # or else its number may now be another's
                handlers[fd](events)
        while timers and timers[0][0] <= self.now:
            heapq.heappop(timers)[2]()
        return bool(ready)

    def _run_calls(self, _: int) -> None:
        os.eventfd_read(self._wake_fd)
        while self._calls:
            self._calls.popleft()()

    def close(self) -> None:
        self._epoll.close()
        with self._closing:
            os.close(self._wake_fd)
            self._wake_fd = -1
