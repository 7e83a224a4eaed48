"""Which weights the pages in SGLang's cache were computed with.

After an update the cache can still hold pages of the old weights, and SGLang may back them up at
any later time. So a version is current only while every page in the cache is known to come from
the weights that are loaded. Only the scheduler's thread changes this state; storage threads read
`current`.
"""

import logging
from dataclasses import dataclass

from kvpact.adapters.fingerprint import FINGERPRINT_BYTES
from kvpact.identity import digest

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
        self.generations = [name]  # all that this server has been in, in order
        self._cached: bytes | None = None  # the weights behind every cached page, if they are one
        self._salt = b""  # keeps this server's pages to itself, until it has other weights

    def suspend(self) -> None:
        """The weights may be about to change, or to leave memory."""
        self.current = None

    def mix(self) -> None:
        """Pages may now be computed with weights that are partly updated."""
        self.current = self._cached = None

    def rename(self, name: str) -> None:
        """An earlier name may come back. Its pages are found if the fingerprint is back too."""
        if name != self.generations[-1]:
            self.generations.append(name)
            self._salt = b""

    def resume(self, fingerprint: bytes, *, cache_is_empty: bool) -> None:
        """These weights are loaded, and stay so until `suspend`."""
        if fingerprint != self._cached:
            self._cached, self._salt = fingerprint if cache_is_empty else None, b""
        if self._cached is None:
            log.warning("kvpact is off until /flush_cache: the cache holds pages of other weights")
        self._publish()

    def hide_stored_pages(self, salt: bytes) -> None:
        self._salt = salt
        if self.current:
            self._publish()

    def _publish(self) -> None:
        self.current = None
        if self._cached is not None:
            fingerprint = digest(self._cached, self._salt, size=FINGERPRINT_BYTES)
            self.current = Version(len(self.generations) - 1, self.generations[-1], fingerprint)
