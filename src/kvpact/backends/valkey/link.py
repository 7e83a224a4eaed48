"""One connection to a server, and the thread that works it.

Valkey's `timeout`, or a proxy, may close a connection that is idle. That is no failure, so the link
opens another to the same process. No job is ever sent twice for it: a connection that has been idle
must answer a check before it is given any.
"""

import os
import socket
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from select import EPOLLRDHUP
from typing import Protocol

from kvpact import logs
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.jobs import Check, LinkJob, Revoke
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import Setup, prepare
from kvpact.backends.valkey.progress import Progress
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.stream import Stream
from kvpact.net.loop import Loop

FIRST_WAIT_S = 0.001  # before asking again for a block that awaits a verdict
LONGEST_WAIT_S = 0.016
IDLE_S = 0.5  # Valkey's shortest `timeout` is 1 s
MAX_WAITING_TURNS = 4096  # lists of jobs not yet taken. Nothing else bounds queued verdicts
REPORT_BYTES = 1 << 20  # waking the loop costs more than reading a little further


class LinkOwner(Protocol):
    """Called on the loop's thread, and never after `close`."""

    def opened(self, setup: Setup) -> None: ...

    def broke(self, cause: str, final: bool) -> None: ...


def start_thread(work: Callable[[], None]) -> None:
    def run() -> None:
        try:
            work()
        except BaseException:  # noqa: BLE001
            traceback.print_exc()
            logs.drain()
            os._exit(70)

    threading.Thread(target=run, name="valkey", daemon=True).start()


class ValkeyLink:
    def __init__(
        self,
        location: ValkeyLocation,
        address: str,
        loop: Loop,
        owner: LinkOwner,
        check: Callable[[Server], None] = lambda _: None,
    ) -> None:
        """`check` may refuse the server by raising ServerError, on the link's thread."""
        self._loop, self._owner, self._check = loop, owner, check
        self._jobs: SimpleQueue[list[LinkJob]] = SimpleQueue()
        self._added: list[LinkJob] = []
        self.looking_up = True  # until the server's name has led to its last address
        self._closed = False
        self._sock: socket.socket | None = None  # the thread's connection
        self._watched: socket.socket | None = None  # the loop's, which follows a moment later
        self._progress = Progress()
        self._at_work = threading.Lock()  # held while slots may be touched
        start_thread(partial(self._run, location, address))

    @property
    def moved(self) -> int:
        return self._progress.count()

    def add(self, job: LinkJob, then: Callable[[], None] = lambda: None) -> None:
        """`then` is called on the loop's thread once the job is done."""
        job.then = then
        if not self._added:
            self._loop.before_sleep.append(self._hand_over)
        self._added.append(job)

    def close(self) -> None:
        """Once this returns, no job touches a slot."""
        self._closed = True
        self._jobs.put([])
        self._unwatch()
        if self._sock:
            with self._sock, suppress(OSError):  # it has broken already
                self._sock.shutdown(socket.SHUT_RDWR)
        with self._at_work:
            pass

    def _hand_over(self) -> None:
        self._jobs.put(self._added)
        self._added = []
        if self._jobs.qsize() > MAX_WAITING_TURNS:
            self._report(partial(self._owner.broke, "it takes no verdicts", False))

    def _watch(self, sock: socket.socket) -> None:
        """An idle link would otherwise learn of a restart only by failing an operation."""
        self._unwatch()
        self._progress.follow(sock)
        self._loop.watch(sock.fileno(), EPOLLRDHUP, self._on_hangup)
        self._watched = sock

    def _on_hangup(self, _: int) -> None:
        self._unwatch()
        self.add(Check())

    def _unwatch(self) -> None:
        if self._watched:
            self._loop.forget(self._watched.fileno())
            self._watched = None

    def _found(self) -> None:
        self.looking_up = False

    def _run(self, location: ValkeyLocation, address: str) -> None:
        try:
            with Server(location, address, on_last_address=self._found) as server:
                self._found()
                self._check(server)
                setup = prepare(server)
                stream = self._open(server)
                self._report(partial(self._owner.opened, setup))
                jobs = self._serve(stream, [])
            while jobs:
                with Server(location, address) as server:
                    if server.process() != setup.process:
                        raise ServerError("it has restarted, or another server has its address")
                    jobs = self._serve(self._open(server), jobs)
        except OSError as error:
            final = isinstance(error, ServerError) and error.final
            self._report(partial(self._owner.broke, error.strerror or str(error), final))

    def _open(self, server: Server) -> Stream:
        # A copy, since `close` must not meet a reused descriptor, nor touch the state of TLS.
        self._sock = socket.socket(fileno=os.dup(server.sock.fileno()))
        self._report(partial(self._watch, self._sock))
        return Stream(server.sock)

    def _serve(self, stream: Stream, waiting: list[LinkJob]) -> list[LinkJob]:
        """Work until the link is closed. If an idle connection is closed, return the jobs
        that are to go on a new one."""
        wait_s, used_s = 0.0, time.monotonic()
        while not self._closed:
            jobs = self._take(wait_s if waiting else None) + waiting
            wait_s = min(max(2 * wait_s, FIRST_WAIT_S), LONGEST_WAIT_S) if waiting else FIRST_WAIT_S
            if time.monotonic() - used_s > IDLE_S and not _answers(stream):
                return [] if self._closed else jobs
            with self._at_work:
                if not self._closed:
                    waiting = self._exchange(stream, jobs)
            if (revokes := [job for job in jobs if isinstance(job, Revoke)]) and not self._closed:
                Revoke.save(revokes)
                self._report(*[job.then for job in revokes])
            used_s = time.monotonic()
        return []

    def _exchange(self, stream: Stream, jobs: list[LinkJob]) -> list[LinkJob]:
        """One round trip. Returns the jobs that want another."""
        jobs = sorted(jobs, key=lambda job: not job.is_urgent)
        for job in jobs:
            job.send(stream)
        stream.flush()
        waiting: list[LinkJob] = []
        done: list[LinkJob] = []
        reported = stream.slice_bytes_read
        for job in jobs:
            (done if job.receive(stream) else waiting).append(job)
            is_due = job.is_urgent or job is jobs[-1]
            if done and (is_due or stream.slice_bytes_read - reported > REPORT_BYTES):
                self._report(*[job.then for job in done if not isinstance(job, Revoke)])
                done, reported = [], stream.slice_bytes_read
        return waiting

    def _take(self, timeout_s: float | None) -> list[LinkJob]:
        jobs: list[LinkJob] = []
        with suppress(Empty):
            jobs += self._jobs.get(timeout=timeout_s)
        while not self._jobs.empty():
            jobs += self._jobs.get()
        return jobs

    def _report(self, *calls: Callable[[], None]) -> None:
        def deliver() -> None:
            for call in calls:
                if not self._closed:
                    call()

        self._loop.call_from_thread(deliver)


def _answers(stream: Stream) -> bool:
    check = Check()
    try:
        check.send(stream)
        stream.flush()
        return check.receive(stream)
    except OSError:
        return False
