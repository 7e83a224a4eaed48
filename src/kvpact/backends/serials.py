"""Numbers an executor's links to the store, so that a server obeys only the latest.

Bytes on a link that the executor has given up can still arrive, as through a proxy. By then it may
have repeated them on a new link, and the slots that they were read from may hold other blocks.
"""

from collections.abc import Callable

from kvpact.keys.identity import digest
from kvpact.protocol.messages import Serial


class Serials:
    def __init__(self, scheduler: int, clock: Callable[[], float]) -> None:
        """`scheduler` and `clock` are the same for the executor that takes this one's place, so
        its serials go on rising."""
        self._scheduler = scheduler
        self._clock = clock
        self._last = 0

    def draw(self, node: str) -> Serial:
        """For a new client. The address counts, since two may lead to one server."""
        self._last = max(self._last + 1, int(self._clock() * 1e6))
        return Serial(digest(self._scheduler, node), self._last)
