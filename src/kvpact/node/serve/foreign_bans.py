"""A listed node's part in what `protocol/notices.py` describes. Pure: no I/O and no clock.

It gives each list that calls it notices of the bans in its other logs. And from that list's callers
it hides what the list's notices name, whichever node they came from.
"""

from collections.abc import Callable
from functools import partial

from kvpact.node.index.index import Index
from kvpact.node.serve.identities import Use, Uses
from kvpact.node.serve.inheritance import inherited
from kvpact.node.serve.lists import Lists
from kvpact.node.serve.logs import Logs
from kvpact.protocol.notices import BANS, NOBODY, NOTICE, Notices, notice, short, witness
from kvpact.protocol.revocations import MODEL_RETIREMENT, Log, Write, model_retirement

Hides = Callable[[Write], bool]


class ForeignBans:
    def __init__(self, node_id: bytes, index: Index, logs: Logs, lists: Lists, uses: Uses) -> None:
        self._node, self._index = short(node_id), index
        self._logs, self._lists, self._uses = logs, lists, uses
        self._notices: dict[bytes, Notices] = {}  # by store, like the next two
        self._told: set[bytes] = set()  # since any log last grew
        # One write for each generation, identity, tenant and era that it has hidden.
        self._hidden: dict[bytes, dict[tuple[bytes, bytes, bytes, int], Write]] = {}
        # Two nodes that claim one position must not contradict each other for ever.
        self._taken_back: set[tuple[bytes, int]] = set()  # stores and sources

    def hides(self, store: bytes) -> Hides | None:
        """From that store's callers. None if nothing is hidden from them, as is usual."""
        standing = self._notices_in(store).standing
        return partial(self._is_hidden, store, standing) if standing else None

    def culprits(self, store: bytes) -> tuple[str, ...]:
        """The nodes whose bans have hidden something here, and that the store has not repeated."""
        if store not in self._hidden:
            return ()
        own, notices = self._logs.of(store), self._notices_in(store)
        hidden = [write for write in self._hidden[store].values() if not own.erases(write)]
        positions = {
            position
            for source, bans in notices.standing.items()
            if any(map(bans.erases, hidden))
            for position in notices.positions_with(source)
        }
        return tuple(node for at, node in enumerate(self._lists.nodes_of(store)) if at in positions)

    def note_identity(self, store: bytes, use: Use) -> None:
        """If its model is retired, so is it, but only in the lists that have retired that."""
        of_model = model_retirement(use.key[0], use.description)
        for other in self._logs.stores_with(of_model):
            self._logs.add(other, use.retirements({of_model}))
        for bans in self._notices_in(store).bans.values():
            bans.merge(use.retirements(bans))

    def note_entries(self, store: bytes, entries: list[bytes], in_use: list[bytes]) -> None:
        """They are new in that store's log."""
        self._told.clear()
        positions = (notices := self._notices_in(store)).add(entries)
        if any(entry[0] == NOTICE + MODEL_RETIREMENT for entry in entries):
            self._retire_identities(notices)
        if any(entry[0] in BANS for entry in entries):
            for other in in_use:
                self.tell(other)
        if self._lists.position_in(store) in positions:
            self.tell(store)

    def note_list(self, store: bytes) -> None:
        """The node has learned its position in that list."""
        self._told.discard(store)
        self.tell(store)

    def tell(self, store: bytes) -> None:
        """Call it before a replica can read that store's log."""
        if store in self._told:
            return
        logs, own, entries = self._logs, self._logs.of(store), list[bytes]()
        sources = {
            short(other): [entry for entry in logs.of(other).entries if entry[0] in BANS]
            for other in logs.stores
            if other != store
        }
        for source, bans in sources.items():
            entries += [notice(source, ban) for ban in own.lacks(bans)]
        if sources:  # first, so that no node gives a new write an era that a notice hides
            entries[:0] = inherited(self._index.published.revoked, own, [])
        logs.add(store, entries + self._witnesses(store, sources))
        self._told.add(store)

    def _witnesses(self, store: bytes, sources: dict[int, list[bytes]]) -> list[bytes]:
        """The entries that put right what the log says of this node's position."""
        if (position := self._lists.position_in(store)) is None:
            return []
        own, notices, entries = self._logs.of(store), self._notices_in(store), []
        for source in sorted({*sources, *notices.witnesses}):
            said, bans = notices.witness_at(source, position), sources.get(source, [])
            if said.node == NOBODY and own.lacks(bans):
                entries.append(witness(source, position, self._node, said))
            # Under the same id it was not emptied, but put back to a backup.
            is_emptied = not bans and said.node not in (NOBODY, self._node)
            if is_emptied and (store, source) not in self._taken_back:
                self._taken_back.add((store, source))
                entries.append(witness(source, position, NOBODY, said))
        return entries

    def _notices_in(self, store: bytes) -> Notices:
        if (notices := self._notices.get(store)) is None:
            notices = self._notices[store] = Notices(self._logs.of(store).entries)
            self._retire_identities(notices)
        return notices

    def _retire_identities(self, notices: Notices) -> None:
        for bans in notices.bans.values():
            bans.merge(self._uses.retirements(bans.entries))

    def _is_hidden(self, store: bytes, standing: dict[int, Log], write: Write) -> bool:
        if is_hidden := any(bans.erases(write) for bans in standing.values()):
            key = write.generation, write.identity, write.tenant, write.era
            self._hidden.setdefault(store, {})[key] = write
            self._index.stats.hidden_by_foreign_bans += 1
        return is_hidden
