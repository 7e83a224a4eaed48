"""A machine's copy of a store's log, in the cache folder. All its ranks and tools share it.

It refills a store whose nodes have all lost their logs at once. Nothing else depends on it, so a
copy that cannot be read or written costs a warning and no more.
"""

import fcntl
import logging
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Annotated

from msgspec import Meta, MsgspecError, json

from kvpact.notes import cache_path, write_note
from kvpact.protocol.horizons import needed
from kvpact.protocol.revocations import ENTRY
from kvpact.store_option.locator import FixedStore, ValkeyStore, parse_store
from kvpact.threads import start_thread

DRAIN_S = 0.5
REST_TIMES = 9  # as long as a write has computed, since rewriting a long log holds the GIL
MAX_WAITING_READERS = 1024  # while the disk hangs; their callers do not wait for ever

_Entry = Annotated[bytes, Meta(min_length=ENTRY.size, max_length=ENTRY.size)]
_Reader = Callable[[list[bytes]], None]

log = logging.getLogger(__name__)


class LogFile:
    def __init__(
        self,
        store: str | Sequence[str],
        on_loop: Callable[[Callable[[], None]], None] = lambda call: call(),
    ) -> None:
        """`on_loop` takes calls from the thread that waits for the disk."""
        self.path, self._on_loop = _path_for(store), on_loop
        self._jobs = SimpleQueue[Sequence[bytes] | _Reader | None]()  # None ends the worker
        self._worker: threading.Event | None = None  # set at its end
        self._version: object = None  # of the file, when the worker last read it

    def load(self) -> list[bytes]:
        try:
            return json.decode(self.path.read_bytes(), type=list[_Entry])
        except FileNotFoundError:
            return []
        except (OSError, MsgspecError, UnicodeDecodeError, RecursionError) as error:
            log.warning("cannot read this machine's copy of the revocations: %s", error)
            return []

    def add(self, entries: Sequence[bytes]) -> None:
        """Waits for the disk, and for other processes that are adding."""
        try:
            self.path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with self.path.with_suffix(".lock").open("ab") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                known = dict.fromkeys(self.load())
                if not known.keys() >= set(entries):
                    write_note(self.path, needed(known | dict.fromkeys(entries)))
        except OSError as error:
            log.warning("cannot keep a copy of the revocations on this machine: %s", error)

    def add_later(self, entries: Sequence[bytes]) -> None:
        self._hand_over(entries)

    def load_later(self, done: _Reader) -> None:
        self._hand_over(done)

    def drain(self) -> None:
        """Before the process ends. A disk that hangs holds that up for only a moment."""
        if self._worker:
            self._jobs.put(None)
            self._worker.wait(DRAIN_S)

    def _hand_over(self, job: Sequence[bytes] | _Reader) -> None:
        if not callable(job) or self._jobs.qsize() < MAX_WAITING_READERS:
            self._jobs.put(job)
        if self._worker is None:
            try:
                self._worker = start_thread(self._work)
            except RuntimeError as error:  # no more threads; the next call tries again
                log.warning("cannot keep a copy of the revocations on this machine: %s", error)

    def _work(self) -> None:
        jobs: list[Sequence[bytes] | _Reader | None] = []
        entries, due_s = list[bytes](), 0.0
        while None not in jobs:
            jobs, left_s = [], max(due_s - time.monotonic(), 0) if entries else None
            with suppress(Empty):
                jobs.append(self._jobs.get(timeout=left_s))
            while not self._jobs.empty():
                jobs.append(self._jobs.get())
            for reader in [job for job in jobs if callable(job)]:
                self._on_loop(partial(reader, self._load_if_changed()))
            entries += [entry for job in jobs if job and not callable(job) for entry in job]
            if entries and (None in jobs or time.monotonic() >= due_s):
                began_s = time.thread_time()
                self.add(entries)
                entries, due_s = [], time.monotonic() + REST_TIMES * (time.thread_time() - began_s)

    def _load_if_changed(self) -> list[bytes]:
        try:
            status = self.path.stat()
        except OSError:
            return []
        earlier, self._version = self._version, (status.st_mtime_ns, status.st_size)
        return [] if earlier == self._version else self.load()


def _path_for(store: str | Sequence[str]) -> Path:
    """By the store's addresses, since stores in two etcd clusters may have one name."""
    parsed = parse_store(store)
    if isinstance(parsed, FixedStore):
        return cache_path("revocations", *parsed.nodes)
    if isinstance(parsed, ValkeyStore):
        return cache_path("revocations", "valkey", *parsed.seeds)
    return cache_path("revocations", parsed.scope, *parsed.endpoints)
