"""Which weights the pages in SGLang's cache were computed with.

After an update the cache can still hold pages of the old weights, and SGLang may back them up at
any later time. So a version is current only while every page in the cache is known to come from
the weights that are loaded. A new name for the same weights leaves the cache as it is too, and only
the pages that were computed since then may be stored under it.

Only the scheduler's thread changes this state; storage threads read `current`.
"""

import logging
from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass

from kvpact.adapters.fingerprint import FINGERPRINT_BYTES
from kvpact.client.generations import MAX_NAME_CHARS
from kvpact.keys.identity import digest

MAX_NEW_PAGES = 1 << 17  # a page that is forgotten before its backup is not stored

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Version:
    """What names a page in the store, beside its hash. It is the same on every rank."""

    number: int  # the generation's position in `Weights.generations`
    generation: str
    fingerprint: bytes


class WeightVersions:
    def __init__(self, name: str) -> None:
        self.current: Version | None = None
        self.generations = [_generation(name)]  # all that this server has been in, in order
        self._cached: bytes | None = None  # the weights behind every cached page, if they are one
        self._loaded: bytes | None = None  # the weights in memory, if they are known
        self._last_loaded = b""
        # By fingerprint. A salt keeps this server's pages of those weights to itself, for good.
        self._salts: dict[bytes, bytes] = {}
        self._owed_salt: bytes | None = None  # for weights that were not known yet
        # The latest generation's pages, by hash. None while the cache holds no others.
        self._new_pages: OrderedDict[str, None] | None = None

    @property
    def number(self) -> int:
        """Of the latest generation."""
        return len(self.generations) - 1

    @property
    def holds_earlier_pages(self) -> bool:
        return self._new_pages is not None

    def note_cached(self, pages: Iterable[str], *, are_new: bool) -> None:
        """The cache has taken these from a request. They are new if it began in this generation."""
        if (new := self._new_pages) is None:
            return
        for page in pages:
            new.pop(page, None)
            if are_new:
                new[page] = None
        while len(new) > MAX_NEW_PAGES:
            new.popitem(last=False)

    def number_of(self, pages: Iterable[str]) -> int | None:
        """The generation that all these cached pages are known to be of."""
        new = self._new_pages
        return self.number if new is None or all(page in new for page in pages) else None

    def suspend(self) -> None:
        """The weights may be about to change, or to leave memory."""
        self.current = self._loaded = None

    def mix(self) -> None:
        """Pages may now be computed with weights that are partly updated."""
        self.current = self._loaded = self._cached = None

    def rename(self, name: str, *, cache_is_empty: bool) -> None:
        """An earlier name may come back. Its pages are found if the fingerprint is back too."""
        if (generation := _generation(name)) != self.generations[-1]:
            self.generations.append(generation)
            self._new_pages = None if cache_is_empty else OrderedDict()
            if self.current:
                self._publish()

    def resume(self, fingerprint: bytes, *, cache_is_empty: bool) -> None:
        """These weights are loaded, and stay so until `suspend`."""
        self._loaded = self._last_loaded = fingerprint
        if cache_is_empty:
            self._new_pages = None
        if self._owed_salt is not None:
            self._salts[fingerprint], self._owed_salt = self._owed_salt, None
        if fingerprint != self._cached:
            self._cached = fingerprint if cache_is_empty else None
        if self._cached is None:
            log.warning("kvpact is off until /flush_cache: the cache holds pages of other weights")
        self._publish()

    def hide_stored_pages(self, salt: bytes) -> None:
        self._salts[self._last_loaded] = salt
        if self._loaded is None:
            self._owed_salt = salt
        if self.current:
            self._publish()

    def _publish(self) -> None:
        version = None
        if self._cached is not None:
            salt = self._salts.get(self._cached, b"")
            fingerprint = digest(self._cached, salt, size=FINGERPRINT_BYTES)
            version = Version(self.number, self.generations[-1], fingerprint)
        self.current = version


def _generation(name: str) -> str:
    """SGLang takes any text for a weight version."""
    if len(name) > MAX_NAME_CHARS:
        return f"{name[: MAX_NAME_CHARS // 2]}...{digest(name).hex()}"
    return name or "default"
