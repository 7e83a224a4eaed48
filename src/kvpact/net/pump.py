"""Worker threads for transfers that are large or have to wait.

A thread takes whichever socket is ready and gives it back when it would block, so a paused peer
never holds one. The threads run in `native/workers.c`, and never take the GIL.
"""

import os
import resource
import select
import threading
from collections.abc import Callable
from contextlib import suppress

from kvpact.net._pump import FASTEST_CODER, Transfer, Workers, trim_scratch
from kvpact.net.compression import Allowance, compression_mode
from kvpact.net.cores import process_use
from kvpact.net.loop import Loop
from kvpact.net.transfer import ZERO_COPY_BYTES, Payload
from kvpact.threads import start_thread

MAX_SOCKETS = 1 << 20
NOTICES_READ_BYTES = 4096
OFFLOAD_NICENESS = 5  # when cores are short, reloads and verdicts get them first
# The least that is worth two wake-ups. With less, an executor takes more CPU time in all.
# A node's loop has all ranks' slices arrive at once, and would move them one after another.
EXECUTOR_WORKER_BYTES, NODE_WORKER_BYTES = 2 << 20, 512 << 10
CODING_WORKER_BYTES = 512 << 10  # coding takes several times as long as moving
SCRATCH_IDLE_S = 2.0


class _Threads:
    def __init__(self, notices: int, sending: bool, threads: int, for_offloads: bool) -> None:
        self._epoll = select.epoll()
        sockets = min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], MAX_SOCKETS)
        self.workers = Workers(self._epoll.fileno(), notices, sending, sockets)
        self._notices = notices
        self._most_threads = threads
        self._threads: list[threading.Event] = []  # each is set at its thread's end
        self._for_offloads = for_offloads

    def add(self, transfer: Transfer) -> None:
        if len(self._threads) < self._most_threads:
            self._threads.append(start_thread(self._work))
        self.workers.add(transfer)

    def close(self) -> None:
        self._epoll.register(self._notices, select.EPOLLOUT)
        for ended in self._threads:
            ended.wait()
        self._epoll.close()

    def _work(self) -> None:
        # Both calls act on this thread alone. A batch thread that is woken lets the loop that woke
        # it finish its turn, while the loop's caches are still warm.
        with suppress(OSError):  # a sandbox may forbid them
            os.nice(OFFLOAD_NICENESS if self._for_offloads else 0)
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        self.workers.work()


class Pump:
    def __init__(self, loop: Loop, threads: int, sends_offloads: bool = False) -> None:
        """An executor sends offloads and receives reloads. A node does the opposite."""
        self._loop = loop
        mode, cores = compression_mode(), min(threads, len(os.sched_getaffinity(0)))
        # The portable coder is slower than a link.
        self._compresses = mode == "on" or (mode == "auto" and FASTEST_CODER != "portable")
        self._allowance = Allowance(process_use, cores, loop.now) if mode == "auto" else None
        self._encoded_s: float | None = None  # when a frame last was, since the last trim
        self._notices_out, self._notices_in = os.pipe()
        self.sending = _Threads(self._notices_in, True, threads, sends_offloads)
        self.receiving = _Threads(self._notices_in, False, threads, not sends_offloads)
        self._least_bytes = EXECUTOR_WORKER_BYTES if sends_offloads else NODE_WORKER_BYTES
        self.listeners: dict[int, Callable[[], None]] = {}
        """By socket: called when one of its transfers may have failed or been received."""
        loop.watch(self._notices_out, select.EPOLLIN, self._on_notices)

    def takes(self, payload: Payload, coding: bool) -> bool:
        """Whether a worker should move it, and not the loop. Batches of small slices are short."""
        size = payload.slice_bytes
        if coding:
            return size * len(payload.sums) >= CODING_WORKER_BYTES
        return size >= ZERO_COPY_BYTES and size * len(payload.sums) >= self._least_bytes

    def number_type(self, payload: Payload) -> int:
        """What to code a payload as, now. 0 to send it plain."""
        if not (self._compresses and (found := payload.number_type())):
            return 0
        allowance = self._allowance
        return found if not allowance or allowance.take(payload.size, self._loop.now) else 0

    def encode(self, transfer: Transfer, number_type: int) -> None:
        """As `Transfer.encode`. The scratch memory is given back once it has lain idle."""
        transfer.encode(number_type)
        if self._encoded_s is None:
            self._loop.call_later(SCRATCH_IDLE_S, self._trim_when_idle)
        self._encoded_s = self._loop.now

    def _trim_when_idle(self) -> None:
        assert self._encoded_s is not None
        if self._loop.now - self._encoded_s < SCRATCH_IDLE_S or not trim_scratch():
            self._loop.call_later(SCRATCH_IDLE_S, self._trim_when_idle)
        else:
            self._encoded_s = None

    def forget(self, fd: int) -> None:
        """Drop the socket's transfers. Once this returns no thread touches their memory."""
        del self.listeners[fd]
        self.sending.workers.forget(fd)
        self.receiving.workers.forget(fd)

    def close(self) -> None:
        self.sending.close()
        self.receiving.close()
        os.close(self._notices_out)
        os.close(self._notices_in)

    def _on_notices(self, _: int) -> None:
        for fd in memoryview(os.read(self._notices_out, NOTICES_READ_BYTES)).cast("i"):
            if listener := self.listeners.get(fd):
                listener()
