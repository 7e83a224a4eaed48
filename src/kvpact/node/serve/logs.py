"""The logs of revocations on a node: one for each store that it has served.

A node tells a caller only of that caller's store, so no entry spreads to another. A node in a map
obeys only its own store's log. A listed node obeys all that it has: a list is a new store whenever
it is changed or spelled differently, and that must bring no revoked block back.
"""

import logging
from collections.abc import Callable

from kvpact.node.index.index import Index
from kvpact.node.volume.volume import Volume
from kvpact.protocol.messages import LogPage
from kvpact.protocol.revocations import MAX_ENTRIES, PAGE_ENTRIES, Log

log = logging.getLogger(__name__)


class Logs:
    def __init__(
        self,
        index: Index,
        volume: Volume,
        own_store: bytes,
        announce: Callable[[bytes, LogPage], None],
    ) -> None:
        """Puts the saved ones in force. `own_store` is empty for a listed node.
        `announce` passes a store's new entries to its ranks, which can then refill any node."""
        self._index, self._volume, self._announce = index, volume, announce
        self._by_store = {
            store: Log(entries)
            for store, entries in volume.logs.items()
            if not own_store or store == own_store
        }
        index.revoke([entry for each in self._by_store.values() for entry in each.entries])

    def of(self, store_id: bytes) -> Log:
        """What is saved. Change it only through `add`."""
        return self._by_store.get(store_id) or Log()

    def add(self, store_id: bytes, entries: list[bytes]) -> bool:
        """True once they are saved. If the disk refuses them they are still in force, and the log
        goes on lacking them, so that callers bring them again."""
        own = self.of(store_id)
        if not (new := own.lacks(entries)):
            return True
        if sum(len(each.entries) for each in self._by_store.values()) + len(new) > MAX_ENTRIES:
            log.error("refusing a revocation: the log has its %d entries", MAX_ENTRIES)
            return False
        self._index.revoke(new)
        try:
            self._volume.append_log(store_id, new)
        except OSError as error:
            log.error("cannot save a revocation, so it is not confirmed: %s", error)
            return False
        own.merge(new)
        self._by_store[store_id] = own
        for at in range(0, len(new), PAGE_ENTRIES):
            page = b"".join(new[at : at + PAGE_ENTRIES])
            self._announce(store_id, LogPage(0, own.sum, len(own.entries), page))
        return True

    def are_in_force(self, entries: list[bytes]) -> bool:
        return not self._index.published.revoked.lacks(entries)
