"""`Catalog`: what a store holds of a chain, for a router."""

import weakref
from collections.abc import Iterable, Sequence
from typing import Self

from kvpact.catalog.peeks import TIMEOUT_S, Peek, Question, parse_identity
from kvpact.net.address import resolve_secret
from kvpact.store_option.locator import normalize_store


class Catalog:
    """Asks about the blocks of one identity, which is an `executor.identity`. It has no pool, no
    ranks and no child process, and any number of threads may share it.

    A call returns what it has found within `timeout_s`, and no fault of the store makes it raise.
    See docs/routers.md.
    """

    def __init__(
        self, store: str | Sequence[str], identity: str, *, secret: str | bytes | None = None
    ) -> None:
        from kvpact.catalog.searcher import Searcher  # a scheduler need not load an executor's code

        self.identity, self._identity = identity, parse_identity(identity)
        self._searcher = Searcher(normalize_store(store), resolve_secret(secret))
        self._close = weakref.finalize(self, self._searcher.close)

    @property
    def obstacle(self) -> str:
        """Why most of the store cannot be asked now. Empty if it can."""
        return self._searcher.obstacle

    def peek(
        self, hashes: Iterable[bytes], tenant: str | None = None, *, timeout_s: float = TIMEOUT_S
    ) -> Peek:
        """Find the stored prefix of a chain, as a match would. It changes nothing in the store."""
        question = Question.checked(self._identity, tenant, hashes, False, timeout_s)
        return self._searcher.ask(question).result()

    def prefetch(
        self, hashes: Iterable[bytes], tenant: str | None = None, *, timeout_s: float = TIMEOUT_S
    ) -> Peek:
        """Peek, and have the nodes begin to bring that prefix from their disks into memory."""
        question = Question.checked(self._identity, tenant, hashes, True, timeout_s)
        return self._searcher.ask(question).result()

    def close(self) -> None:
        self._close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
