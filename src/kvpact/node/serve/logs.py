"""The logs of revocations on a node: one for each store that it has served.

A node tells a caller only of that caller's store, so no entry spreads to another. A node in a map
obeys only its own store's log. A listed node obeys all that it has: a list is a new store whenever
it is changed or spelled differently, and that must bring no revoked block back. `foreign_bans.py`
has what the list's other nodes then do.

An entry counts as saved only once every drive has it, since a drive may be all that is left of the
node after a reboot. A node in a map need not wait for a sick one: it merges its store's log before
it serves.

Another node may have stood in at a listed node's address, and confirmed a revocation in its place.
So listed nodes also leave what they confirm with the address, for whichever serves there next.
"""

import logging
from collections.abc import Callable, Iterable

from kvpact.keys.identity import digest
from kvpact.node.disk.seam import Record
from kvpact.node.disk.tier import Tier
from kvpact.node.index.index import Index
from kvpact.node.serve.level import Level
from kvpact.node.volume.saved_logs import SavedLogs
from kvpact.node.volume.volume import Volume
from kvpact.protocol.debts import is_debt
from kvpact.protocol.horizons import horizon_of, needed
from kvpact.protocol.messages import AskLog, LogPage
from kvpact.protocol.notices import BANS, urgent_among
from kvpact.protocol.revocations import MAX_ENTRIES, PAGE_ENTRIES, Log, level_after

# Saved records may have these in place of a store's id. They are for `migrations/expiries.py`.
OWN_LOG, MARKS = _NO_STORES = digest("a node's own log"), digest("a drive's marks")

log = logging.getLogger(__name__)


class LogReader:
    """One link's way through a log. Its later pages come from the same list as its first, or a
    horizon would shift entries into the part that it skips."""

    def __init__(self) -> None:
        self._begun: list[bytes] = []

    def page(self, own: Log, ask: AskLog) -> LogPage:
        entries, self._begun = (self._begun if ask.skip else None) or own.entries, []
        if own.sum == ask.known_sum:
            return LogPage(ask.id, own.sum, len(own.entries), b"")
        if (stop := ask.skip + PAGE_ENTRIES) < len(entries):
            self._begun = entries
        return LogPage(ask.id, own.sum, len(entries), b"".join(entries[ask.skip : stop]))


class Logs:
    def __init__(
        self,
        index: Index,
        volume: Volume,
        own_store: bytes,
        announce: Callable[[bytes, LogPage], None],
        level: Level,
    ) -> None:
        """Puts the saved ones in force. `own_store` is empty for a listed node.
        `announce` passes a store's new entries to its ranks, which can then refill any node."""
        self._index, self._volume, self._announce = index, volume, announce
        self._own_store, self.level = own_store, level
        # The entries that follow from new ones, by what only this node may know.
        self.implied: Callable[[list[bytes]], list[bytes]] = lambda _: []
        # The entries that pay these debts of a store, and then the debts that are paid.
        self.pay: Callable[[bytes, list[bytes]], list[bytes]] = lambda _, debts: debts
        self._tier: Tier | None = None
        self._unsaved: dict[bytes, dict[bytes, None]] = {}  # by store: on their way to the drives
        self._unsaved_bans: dict[bytes, set[bytes]] = {}  # by store, also those that were refused
        self._by_store = {
            store: Log(entries)
            for store, entries in volume.logs.items()
            if own_store in (b"", store) and store not in _NO_STORES
        }
        saved = [entry for store in self.stores for entry in self.of(store).entries]
        index.revoke(saved)
        level.rise(level_after(saved))
        self._of_address: SavedLogs | None = None
        self._left_here: dict[bytes, list[bytes]] = {}  # by earlier nodes at the address, by store
        self._left_with_bans = set[bytes]()

    def share_with_address(self, saved: SavedLogs) -> None:
        self._of_address, self._left_here = saved, saved.logs
        self._left_with_bans = {
            store for store, left in self._left_here.items() if any(e[0] in BANS for e in left)
        }

    def take_over(self, store_id: bytes) -> None:
        """For a new caller. Only that shows that the node is in an earlier one's list."""
        if left := self._left_here.pop(store_id, None):
            self.add(store_id, left)

    def left_with_bans(self) -> list[bytes]:
        """The stores whose bans lie with the address, and have not been taken over."""
        return list(self._left_here.keys() & self._left_with_bans)

    @property
    def awaits_drives(self) -> bool:
        return bool(self._unsaved)

    @property
    def stores(self) -> list[bytes]:
        """Also those that only a drive has told of so far."""
        return list(self._by_store | self._unsaved)

    def keep_on(self, tier: Tier) -> None:
        self._tier = tier
        tier.save(
            [(store, entry) for store, each in self._by_store.items() for entry in each.entries]
        )

    def learn(self, records: Iterable[Record]) -> None:
        """What a drive has kept."""
        by_store: dict[bytes, list[bytes]] = {}
        for store, entry in records:
            by_store.setdefault(store, []).append(entry)
        for store, entries in by_store.items():
            if self._own_store in (b"", store) and store not in _NO_STORES:
                self.add(store, entries, are_paid=True)

    def turn(self) -> None:
        if self._unsaved and self._tier and self._tier.has_saved(not self._own_store):
            while self._unsaved:
                store_id, entries = self._unsaved.popitem()
                self._count_as_saved(store_id, list(entries))

    def of(self, store_id: bytes) -> Log:
        """What is saved. Change it only through `add`."""
        return self._by_store.get(store_id) or Log()

    def add(self, store_id: bytes, entries: list[bytes], are_paid: bool = False) -> bool:
        """True once they are saved. If the disk refuses them they are still in force, and the log
        goes on lacking them, so that callers bring them again. On a node with drives they are saved
        only at a later turn."""
        own = self.of(store_id)
        if not (new := own.lacks(entries)):
            return True
        saving = self._unsaved.get(store_id, ())
        if not (new := [entry for entry in new if entry not in saving]):
            return False
        if debts := [entry for entry in new if is_debt(entry) and not are_paid]:
            others = [entry for entry in new if not is_debt(entry)]
            self._index.revoke(debts)
            self.add(store_id, self.pay(store_id, debts) + others, are_paid=True)
            return not self.of(store_id).lacks(entries)
        if implied := self.implied(new):
            new = own.lacks(implied + new)
        in_force = self._index.published.revoked  # so an entry counts once, in however many logs
        if (more := in_force.lacks(new)) and len(in_force.entries) + len(more) > MAX_ENTRIES:
            log.error("refusing a revocation: the log has its %d entries", MAX_ENTRIES)
            return False
        self._index.revoke(new)
        if bans := [entry for entry in new if entry[0] in BANS]:
            self._unsaved_bans.setdefault(store_id, set()).update(bans)
        self._count_as_saved(store_id, urgent_among(new))
        try:
            self._volume.append_log(store_id, new)
            self.level.rise(level_after(new))
        except OSError as error:
            log.error("cannot save a revocation, so it is not confirmed: %s", error)
            return False
        if self._of_address:
            self._of_address.append_log(store_id, new)
        if self._tier:
            unsaved = self._unsaved.setdefault(store_id, {})
            self._tier.save([(store_id, entry) for entry in new if entry not in unsaved])
            unsaved.update(dict.fromkeys(new))
            if horizon_of(new):
                self._unsaved[store_id] = dict.fromkeys(needed(unsaved))
            return False
        self._count_as_saved(store_id, new)
        return True

    def has_unsaved_bans(self, store_id: bytes) -> bool:
        """Whether a retirement or an erasure is in force that `of` lacks."""
        return bool(self._unsaved_bans.get(store_id))

    def stores_with(self, ban: bytes) -> list[bytes]:
        """Saved or not."""
        saved = [store for store in self.stores if ban in self.of(store)]
        return saved + [store for store, bans in self._unsaved_bans.items() if ban in bans]

    def are_in_force(self, entries: list[bytes]) -> bool:
        return not self._index.published.revoked.lacks(entries)

    def _count_as_saved(self, store_id: bytes, entries: list[bytes]) -> None:
        if not (new := (own := self.of(store_id)).merge(entries)):
            return
        self._by_store[store_id] = own
        self._unsaved_bans.get(store_id, set()).difference_update(new)
        for at in range(0, len(new), PAGE_ENTRIES):
            page = b"".join(new[at : at + PAGE_ENTRIES])
            self._announce(store_id, LogPage(0, own.sum, len(own.entries), page))
