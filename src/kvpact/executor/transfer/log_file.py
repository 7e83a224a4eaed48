"""A machine's copy of a store's log, in the cache folder. All its ranks and tools share it.

It refills a store whose nodes have all lost their logs at once. Nothing else depends on it, so a
copy that cannot be read or written costs a warning and no more.
"""

import fcntl
import logging
import threading
from collections.abc import Sequence
from pathlib import Path
from queue import SimpleQueue
from typing import Annotated

from msgspec import Meta, MsgspecError, json

from kvpact.notes import cache_path, write_note
from kvpact.protocol.revocations import ENTRY
from kvpact.store_option.locator import FixedStore, ValkeyStore, parse_store

DRAIN_S = 0.5

_Entry = Annotated[bytes, Meta(min_length=ENTRY.size, max_length=ENTRY.size)]

log = logging.getLogger(__name__)


class LogFile:
    def __init__(self, store: str | Sequence[str]) -> None:
        self.path = _path_for(store)
        self._unwritten = SimpleQueue[Sequence[bytes] | None]()  # None ends the writer
        self._writer: threading.Thread | None = None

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
                    write_note(self.path, list(known | dict.fromkeys(entries)))
        except OSError as error:
            log.warning("cannot keep a copy of the revocations on this machine: %s", error)

    def add_later(self, entries: Sequence[bytes]) -> None:
        self._unwritten.put(entries)
        if self._writer is None:
            writer = threading.Thread(target=self._write, name="revocations", daemon=True)
            try:
                writer.start()
            except RuntimeError as error:  # no more threads; the next call tries again
                log.warning("cannot keep a copy of the revocations on this machine: %s", error)
            else:
                self._writer = writer

    def drain(self) -> None:
        """Before the process ends. A disk that hangs holds that up for only a moment."""
        if self._writer:
            self._unwritten.put(None)
            self._writer.join(DRAIN_S)

    def _write(self) -> None:
        batches: list[Sequence[bytes] | None] = []
        while None not in batches:
            batches = [self._unwritten.get()]
            while not self._unwritten.empty():
                batches.append(self._unwritten.get())
            if entries := [entry for batch in batches for entry in batch or ()]:
                self.add(entries)


def _path_for(store: str | Sequence[str]) -> Path:
    """By the store's addresses, since stores in two etcd clusters may have one name."""
    parsed = parse_store(store)
    if isinstance(parsed, FixedStore):
        return cache_path("revocations", *parsed.nodes)
    if isinstance(parsed, ValkeyStore):
        return cache_path("revocations", "valkey", *parsed.seeds)
    return cache_path("revocations", parsed.scope, *parsed.endpoints)
