"""Retains the pages of a request that has ended, by calls that nobody waits for."""

import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from kvpact import Executor, GenerationError, Submission
from kvpact.adapters.sglang.waits import Waits
from kvpact.adapters.terms import EngineTerms
from kvpact.client.names import NameUsedError
from kvpact.sizes import MAX_KEYS

BACKUP_WAIT_S = 10.0  # for the pages that SGLang has yet to back up
# Beyond these no match waits, so that queries always find room in the executor's queue.
MAX_WAITING_MATCHES, MAX_WAITING_PAGES = 128, 8 * MAX_KEYS


class Retention:
    def __init__(self, executor: Executor, waits: Waits, server: EngineTerms) -> None:
        self._executor = executor
        self._by_backups_s = server.retain_s or 0
        self._lock = threading.Lock()
        self._waits = waits
        self._open: dict[Submission, int] = {}  # with their pages

    def retain(self, hashes: Sequence[bytes], terms: EngineTerms, attempt: str) -> None:
        executor, hashes = self._executor, hashes[:MAX_KEYS]
        options: dict[str, Any] = {"tenant": terms.tenant, "retain_s": terms.retain_s}
        options["label"] = f"retain {attempt}"
        with self._lock, suppress(NameUsedError):
            self._waits.leave(executor.match(None, hashes, **options))
            # Pages behind a prefix that the store has lost have plain keys, which no match reaches.
            self._waits.leave(executor.lookup(None, hashes, **options))
            if self._has_room() and (terms.retain_s or 0) > self._by_backups_s:
                options["label"] += " later"  # this one retains nothing until its wait is over
                match = executor.match(None, hashes, wait_s=BACKUP_WAIT_S, **options)
                self._open[match] = len(hashes)

    def _has_room(self) -> bool:
        for match in [each for each in self._open if each.done()]:
            del self._open[match]
            with suppress(GenerationError):
                match.result()
        pages = sum(self._open.values())
        return len(self._open) < MAX_WAITING_MATCHES and pages < MAX_WAITING_PAGES
