"""Keeps the earlier expiries that release 0.11 promised for writes that it could not reach.

There a call could shorten a stored write's life. If it found the write, the log got an entry with
the write's stamp, which every search obeys (`protocol/expiries.py`). If a node or a drive was away,
it left a *debt* or a *blanket* instead (`protocol/debts.py`). Those say nothing of which writes
they mean, and 0.11 takes them for done once the node has saved them. So they are *paid* first,
once and in 0.11's own forms, and a node that goes back finds all in order:

- A debt becomes entries for the writes of that name which began before its call.
- A blanket drops the writes that it covers. On a drive it becomes a *mark* in the drive's log.
- What a drive cannot pay yet waits in the node's *own log*, which no other node gets. A drive saves
  such a record only once it has paid it, so its next start knows which are left.

Their times are dates, while a write's own expiry is on the timer, which leaves out every reboot.
Nothing here concerns a write that began after the payment.
"""

import logging
import struct
from bisect import bisect_right
from collections.abc import Iterable
from itertools import chain, groupby
from math import inf, nextafter
from operator import itemgetter

from kvpact.node.disk.bay import Bay
from kvpact.node.disk.layout import Entry, Region
from kvpact.node.memory.segment import Origin
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import MARKS, OWN_LOG, Logs
from kvpact.node.volume.notes import DRIVES, Notes
from kvpact.node.volume.volume import Volume
from kvpact.protocol import details
from kvpact.protocol.debts import (
    ALL_TENANTS,
    ROUNDING_S,
    STEM_BYTES,
    Blanket,
    Debt,
    account_in,
    accounts_of,
    is_blanket,
    name_of_node,
    names_a_block,
    receipt_for,
)
from kvpact.protocol.expiries import Outlasting, expiries
from kvpact.protocol.horizons import Record, add_records, horizon
from kvpact.protocol.revocations import Log

MOST_OWN_DEBTS = 1 << 18  # beyond these, a drive that is away loses all its blocks
OWN_TICK_S = 2  # the times of the own log count in these

_MARKED, _LIFTED = 22, 29  # a mark that has also been saved as lifted does not count
# The kind, the account, the end of the label's salt, a region's number, a sector, and a time.
_MARK = struct.Struct("<B5s6sQId")

_Position = tuple[int, int]
"""As `Drive.position`."""

log = logging.getLogger(__name__)


class OldExpiries:
    def __init__(
        self, node: Context, logs: Logs, volume: Volume, on_drives: Iterable[Record], notes: Notes
    ) -> None:
        """Before the node's first turn."""
        self._node, self._index, self._logs, self._volume = node, node.index, logs, volume
        self._own = Log(volume.logs.get(OWN_LOG, ()))
        self._has_given_up = False  # on the drives that are away
        self._drives = [_Drive(self, bay) for bay in (node.tier.bays if node.tier else ())]
        noted = int(note) if (note := notes.read_note(DRIVES)).isdigit() else 0
        self._most_drives = max(noted, len(self._drives))  # that the node has had at once
        if self._most_drives > noted:
            notes.try_to_write(DRIVES, b"%d" % self._most_drives)
        for drive in self._drives:
            drive.owe(self._own.entries, are_paid=False)
        self.learn(on_drives)
        logs.pay = self._pay

    def learn(self, records: Iterable[Record]) -> None:
        """A drive's log may be all that is left of the own log."""
        self._keep([entry for store, entry in records if store == OWN_LOG], are_paid=False)

    def pay_on(self, bay: Bay, debts: Iterable[Debt]) -> None:
        """For the writes that it has just listed."""
        entries: list[bytes] = []
        for debt, names in _by_call(debts):
            blocks = bay.index.ids_named(names)
            found = chain.from_iterable(bay.index.lasting_writes(b, debt.called_s) for b in blocks)
            writes = [Outlasting(each.stamp, each.tenant, each.expires_s) for each in found]
            entries += self._ending(writes, debt.expires_s)
            self._node.keep_talking()
        for store_id in self._logs.stores:
            self._logs.add(store_id, entries)
            # The drive will count the debts as paid even if the directory refuses these.
            add_records(bay.unsaved, [(store_id, entry) for entry in entries])

    def _pay(self, store_id: bytes, entries: list[bytes]) -> list[bytes]:
        """As `Logs.pay`."""
        node, index = self._node, self._index
        while index.published.is_reading:  # a search by name would pass over its saved records
            index.published.tidy_a_little()
            node.keep_talking()
        debts, blankets = [*filter(names_a_block, entries)], [*filter(is_blanket, entries)]
        payment: list[bytes] = []
        for debt, names in _by_call(map(Debt.of, debts)):
            due_s = debt.expires_s - self._lag_s()
            writes = index.keeper.outlasting(index.ids_named(names), due_s, debt.called_s)
            payment += self._ending(writes, debt.expires_s)
            node.keep_talking()
        unpaid = set() if self._keep_for_drives(debts) else set(debts)
        # A listed node is told its address by the first rank, which then brings them again.
        if not (name := node.member.name if node.member else node.lists.own_address(store_id)):
            unpaid.update(blankets)
        else:
            stem = name_of_node(name)[:STEM_BYTES]
            if own := [entry for entry in blankets if Blanket.of(entry).node.startswith(stem)]:
                payment += self._drop([*map(self.on_timer, map(Blanket.of, own))])
                if self._mark_drives([*map(Blanket.of, own)]):
                    payment += map(receipt_for, own)  # or they would stand for later calls too
                else:
                    unpaid.update(own)
        return payment + [entry for entry in entries if entry not in unpaid]

    def on_timer(self, blanket: Blanket) -> Blanket:
        lag_s = self._lag_s()
        return blanket._replace(
            called_s=blanket.called_s - lag_s, expires_s=blanket.expires_s - lag_s
        )

    def _lag_s(self) -> float:
        """Of the timer behind 0.11's clock. No write that is here has seen more."""
        date_s, timer_s = self._node.dates.clocks().date_s, self._node.clock()
        lag_s = date_s + self._index.published.old_lead_s - timer_s
        return lag_s if lag_s > ROUNDING_S else 0.0

    def _ending(self, writes: Iterable[Outlasting], time_s: float) -> list[bytes]:
        """The entries by which these writes end then. Another's may have yet to be saved."""
        published, latest_s = self._index.published, max(time_s, self._index.clock_s)
        due_s = max(time_s - self._lag_s(), self._index.clock_s)
        known = {
            write: published.expiries.entry_for(write.stamp, latest_s)
            for write in writes
            if write.expires_s > due_s
        }
        new = [write for write, entry in known.items() if not entry]
        return [*filter(None, known.values()), *expiries(new, time_s, published.revoked.horizon_s)]

    def _drop(self, blankets: list[Blanket]) -> list[bytes]:
        """From memory. Returns entries for the writes that await their verdicts."""
        log.warning("dropping blocks that release 0.11 may have ended; see docs/upgrades.md")
        published, limits = self._index.published, dict[bytes, tuple[float, float]]()
        for blanket in blankets:
            time_s, life_s = limits.get(blanket.account, (inf, inf))
            limits[blanket.account] = min(time_s, blanket.expires_s), min(life_s, blanket.life_s)

        def end_of(origin: Origin) -> float:
            """No call gave an earlier time, or a shorter life, than its blanket says."""
            own_s, own_life_s = origin.expires_s, origin.expires_s - origin.written_s
            found = filter(None, map(limits.get, accounts_of(origin.tenant, own_s)))
            ends_s = [at_s for at_s, life_s in found if own_life_s > life_s + ROUNDING_S]
            return min([at_s for at_s in ends_s if at_s < own_s], default=inf)

        for segment in [s for some in published.scan() for s in some if end_of(s.origin) < inf]:
            if segment.published:
                published.remove(segment, details.EXPIRED)
            self._node.keep_talking()
        published.pins.may_lack_some = True  # a drive does not go by lives, and so drops more
        published.damage.note(0, published.clock_s)  # so that partners give their copies back
        entries: list[bytes] = []
        for segment in chain.from_iterable(self._index.scan_doubts()):
            origin = segment.origin
            writes = [Outlasting(each, origin.tenant, origin.expires_s) for each in segment.stamps]
            entries += self._ending(writes, end_of(origin))
        return entries

    def _lacks_a_drive(self) -> bool:
        """One that has been left out of the node's flags may be given to it again. The own log's
        lasting entries name the drives that the node had under 0.11, one each."""
        listed = sum(drive.is_listed for drive in self._drives)
        return listed < max(self._most_drives, self._own.lasting)

    def _keep_for_drives(self, debts: list[bytes]) -> bool:
        """False if they cannot be saved, like the next two."""
        tier, own = self._node.tier, self._own
        if not self._lacks_a_drive():
            if own.passing and tier and tier.has_saved(on_sick_drives=True):
                self._keep([horizon(max(own.passing) + 1)])
            return True
        if not debts or self._has_given_up:
            return True
        until = self._until()
        if len(own.entries) + len(debts) <= MOST_OWN_DEBTS:
            return self._keep([Debt.of(each).entry(account_in(each), until) for each in debts])
        blanket = Blanket(ALL_TENANTS, b"", self._node.clock(), 0)
        self._has_given_up = self._keep([blanket.entry(until), horizon(until)])
        return self._has_given_up

    def _mark_drives(self, blankets: list[Blanket]) -> bool:
        for drive in self._drives:
            drive.unmarked += [*map(self.on_timer, blankets)] * drive.bay.is_indexed
        if not (self._drives or self._lacks_a_drive()):
            return True
        return self._keep([blanket.entry(self._until()) for blanket in blankets])

    def _keep(self, entries: list[bytes], are_paid: bool = True) -> bool:
        """In the own log. They `are_paid` for the blocks that the drives have listed so far."""
        if not (new := self._own.lacks(entries)):
            return True
        for drive in self._drives:
            drive.owe(new, are_paid)
        try:
            self._volume.append_log(OWN_LOG, new)
        except OSError as error:
            log.error("cannot save an earlier expiry, so it is not confirmed: %s", error)
            return False
        self._own.merge(new)
        return True

    def _until(self) -> int:
        """Later than now and than all before, in the own log's time."""
        own = self._own
        return max(int(self._node.clock() / OWN_TICK_S), own.horizon_s, *own.passing) + 1


class _Drive:
    """The `Past` of one drive."""

    def __init__(self, node: OldExpiries, bay: Bay) -> None:
        self.bay, self._node = bay, node
        self.is_listed = False  # all blocks of earlier processes are, and have paid
        self.unmarked: list[Blanket] = []  # for now they cover the whole drive
        self._unpaid: dict[Record, None] = {}
        self._saved: set[Record] = set()  # marks, and what an earlier process has paid
        self._is_due = False  # it has learned of some after it listed its blocks
        # By account. Each has a position and a time, and both rise along a list.
        self._marks: dict[bytes, list[tuple[_Position, float]]] = {}
        bay.past, bay.index.is_void = self, self._voids

    @property
    def holds_the_log(self) -> bool:
        return bool(self.unmarked)

    def owe(self, entries: list[bytes], are_paid: bool) -> None:
        """As `OldExpiries._keep`."""
        records = [(OWN_LOG, entry) for entry in entries if (OWN_LOG, entry) not in self._saved]
        if records and not are_paid:
            self.is_listed, self._is_due = False, self.bay.is_indexed
        add_records(self.bay.unsaved if self.is_listed else self._unpaid, records)

    def opened(self, records: list[Record]) -> None:
        self._saved = {record for record in records if record[0] in (OWN_LOG, MARKS)}
        self._unpaid = {record: None for record in self._unpaid if record not in self._saved}
        self._node.learn(records)
        own = {entry for store, entry in self._saved if store == MARKS}
        marks = [_MARK.unpack(entry) for entry in own if bytes([_LIFTED]) + entry[1:] not in own]
        for _, account, salt, number, sector, time_s in sorted(marks):
            if salt == self._salt:  # release 0.10 copied marks to other drives
                self._add_mark(account, (number, sector), time_s)

    def turn(self, has_listed_more: bool) -> None:
        bay, drive = self.bay, self.bay.drive
        if not drive or (self.is_listed and not self.unmarked):
            return
        if has_listed_more or self._is_due:
            self._is_due = False
            entries = [entry for _, entry in self._unpaid]
            self.unmarked += map(self._node.on_timer, map(Blanket.of, filter(is_blanket, entries)))
            self._node.pay_on(bay, map(Debt.of, filter(names_a_block, entries)))
        if bay.is_writing:  # so it has no position
            return
        while self.unmarked:
            add_records(bay.unsaved, [self._mark(self.unmarked.pop(), drive.position)])
        if not (self.is_listed or drive.unread):
            add_records(bay.unsaved, self._unpaid)
            self.is_listed, self._unpaid = True, {}

    @property
    def _salt(self) -> bytes:
        return self.bay.label.salt.to_bytes(8)[-6:]

    def _voids(self, region: Region, entry: Entry) -> bool:
        """An entry does not say when its write began, but only where it lies."""
        if not (self._marks or self.unmarked):
            return False
        for account in accounts_of(entry.tenant, entry.expires_s):
            marks = self._marks.get(account, [])
            at = bisect_right(marks, ((region.number, entry.sector), inf))
            if at < len(marks) and entry.expires_s > marks[at][1]:
                return True
        return any(blanket.covers(entry.tenant, entry.expires_s) for blanket in self.unmarked)

    def _mark(self, blanket: Blanket, position: _Position) -> Record:
        """It must not equal one that has been lifted."""
        time_s, where = blanket.expires_s, (blanket.account, self._salt, *position)
        while (record := (MARKS, _MARK.pack(_MARKED, *where, time_s))) in self._saved:
            time_s = nextafter(time_s, -inf)
        self._add_mark(blanket.account, position, time_s)
        return record

    def _add_mark(self, account: bytes, position: _Position, time_s: float) -> None:
        marks = self._marks.setdefault(account, [])
        position = max(position, marks[-1][0]) if marks else position
        while marks and marks[-1][1] >= time_s:
            marks.pop()
        marks.append((position, time_s))


def _by_call(debts: Iterable[Debt]) -> Iterable[tuple[Debt, list[bytes]]]:
    """One debt of each call, with the names of all."""
    times = itemgetter(1, 2)
    for _, same in groupby(sorted(debts, key=times), times):
        own = list(same)
        yield own[0], [debt.name for debt in own]
