"""A listed node's part in what `protocol/notices.py` describes. Pure: no I/O and no clock.

It gives each list that calls it notices of the bans in its other logs. And from that list's callers
it hides what the list's notices name, whichever node they came from.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from kvpact.node.index.index import Index
from kvpact.node.serve.identities import Use, Uses
from kvpact.node.serve.inheritance import inherited
from kvpact.node.serve.lists import Lists
from kvpact.node.serve.logs import Logs
from kvpact.protocol.notices import BANS, NOBODY, NOTICE, Notices, notice, short, witness
from kvpact.protocol.revocations import MODEL_RETIREMENT, Log, Write, model_retirement

Hides = Callable[[Write], bool]


@dataclass(slots=True)
class _Told:
    """How far one list's log is up to date."""

    bans: int = 0  # of `ForeignBans._bans`
    entries: int = -1  # that were in force
    sources: set[int] = field(default_factory=set)  # of the bans that it lacked
    is_refused: bool = False


class ForeignBans:
    def __init__(self, node_id: bytes, index: Index, logs: Logs, lists: Lists, uses: Uses) -> None:
        self._node, self._index = short(node_id), index
        self._logs, self._lists, self._uses = logs, lists, uses
        self._notices: dict[bytes, Notices] = {}  # by store, like the next two
        self._told = defaultdict[bytes, _Told](_Told)
        # One write for each generation, identity, tenant and era that it has hidden.
        self._hidden: dict[bytes, dict[tuple[bytes, bytes, bytes, int], Write]] = {}
        # Two nodes that claim one position must not contradict each other for ever.
        self._taken_back: set[tuple[bytes, int]] = set()  # stores and sources
        self._bans: list[bytes] = []  # of all logs, each once
        self._sources: dict[bytes, list[int]] = {}  # by ban. Its own list is usually the first
        self._all_sources = set[int]()
        for store in reversed(logs.stores):
            self._note_bans(store, logs.of(store).entries)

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
        positions = (notices := self._notices_in(store)).add(entries)
        if any(entry[0] == NOTICE + MODEL_RETIREMENT for entry in entries):
            self._retire_identities(notices)
        if self._note_bans(store, entries):
            for other in in_use:
                self.tell(other)
        if self._lists.position_in(store) in positions:
            self.tell(store)

    def tell(self, store: bytes) -> None:
        """Call it before a replica can read that store's log, and when the node learns its position
        in that list."""
        logs, own, told = self._logs, self._logs.of(store), self._told[store]
        in_force, entries, count = self._index.published.revoked, list[bytes](), len(self._bans)
        # One notice is enough for a ban, which a command may have put into many lists' logs.
        for ban in own.lacks(self._bans[told.bans :]):
            told.sources.update(sources := self._sources[ban])
            if not any(notice(source, ban) in own for source in sources):
                entries.append(notice(sources[0], ban))
        if told.entries != len(in_force.entries) and logs.stores not in ([], [store]):
            # First, so that no node gives a new write an era that a notice hides.
            entries[:0] = inherited(in_force, own, [])
        told.entries = len(in_force.entries)
        logs.add(store, entries + self._witnesses(store, told.sources))
        told.is_refused = not logs.are_in_force(entries)
        if told.is_refused:
            told.entries = -1
        else:
            told.bans = max(told.bans, count)

    def could_not_tell(self, store: bytes) -> bool:
        """Since the log is full."""
        return self._told[store].is_refused

    def _note_bans(self, store: bytes, entries: list[bytes]) -> bool:
        """False if none is a ban."""
        for ban in (bans := [entry for entry in entries if entry[0] in BANS]):
            self._all_sources.add(source := short(store))
            if ban not in self._sources:
                self._bans.append(ban)
            self._sources.setdefault(ban, []).append(source)
        return bool(bans)

    def _witnesses(self, store: bytes, sources: set[int]) -> list[bytes]:
        """The entries that put right what the log says of this node's position."""
        if (position := self._lists.position_in(store)) is None:
            return []
        notices, entries = self._notices_in(store), []
        # A reboot gives a node on a tmpfs a new id, but only an operator removes what is left.
        kept = self._all_sources | set(map(short, self._logs.left_with_bans()))
        for source in sorted({*sources, *notices.witnesses}):
            said = notices.witness_at(source, position)
            if said.node == NOBODY and source in sources:
                entries.append(witness(source, position, self._node, said))
            # Under the same id it was not emptied, but put back to a backup.
            is_emptied = source not in kept and said.node not in (NOBODY, self._node)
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
