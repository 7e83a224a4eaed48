"""Retains the pages of a request that has ended, by a match that nobody waits for."""

from collections.abc import Sequence
from contextlib import suppress

from kvpact import Executor, GenerationError, Submission
from kvpact.adapters.terms import EngineTerms
from kvpact.client.names import NameUsedError
from kvpact.sizes import MAX_KEYS

BACKUP_WAIT_S = 10.0  # for the pages that SGLang has yet to back up
# Beyond these a match does not wait, so that queries always find room in the executor's queue.
MAX_WAITING_MATCHES, MAX_WAITING_PAGES = 128, 8 * MAX_KEYS


class Retention:
    """For the scheduler's thread."""

    def __init__(self, executor: Executor, server: EngineTerms) -> None:
        self._executor = executor
        self._by_backups_s = server.retain_s or 0
        self._open: dict[Submission, int] = {}  # with their pages

    def retain(self, hashes: Sequence[bytes], terms: EngineTerms, attempt: str) -> None:
        for match in [each for each in self._open if each.done()]:
            del self._open[match]
            with suppress(GenerationError):
                match.result()
        hashes, pages = hashes[:MAX_KEYS], sum(self._open.values())
        has_room = len(self._open) < MAX_WAITING_MATCHES and pages < MAX_WAITING_PAGES
        waits = has_room and (terms.retain_s or 0) > self._by_backups_s
        with suppress(NameUsedError):  # a client may give two requests one id
            match = self._executor.match(
                None,
                hashes,
                tenant=terms.tenant,
                retain_s=terms.retain_s,
                wait_s=BACKUP_WAIT_S if waits else None,
                label=f"retain {attempt}",
            )
            self._open[match] = len(hashes)
