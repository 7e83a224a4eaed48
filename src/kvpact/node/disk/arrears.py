"""How a drive pays the debts that came before its blocks were listed. Pure: no I/O and no clock.

The node keeps them in a log of its own (`serve/arrears.py`). A drive saves such a record only once
it has paid it, so its next start knows which are left.

An entry does not say when its write began. So a drive pays a blanket with a *mark*, which only its
own log has: the blocks that the blanket covers are void if they lie before that position.
"""

import struct
from bisect import bisect_right
from collections.abc import Callable, Collection
from math import inf

from kvpact.keys.identity import digest
from kvpact.node.disk.layout import Entry, Region
from kvpact.protocol.debts import Blanket, Debt, accounts_of, is_blanket, names_a_block
from kvpact.protocol.horizons import Record

# In place of a store's id.
OWN_LOG, MARKS = digest("a node's own log"), digest("a drive's marks")

Position = tuple[int, int]
"""As `Drive.position`."""

_KIND = 22  # which no other entry has
_MARK = struct.Struct("<B5s6sQId")  # the account, the label's salt, the position, and the time


class Marks:
    def __init__(self) -> None:
        # Each has a position and a time, and both rise along a list.
        self.by_account: dict[bytes, list[tuple[Position, float]]] = {}

    def add(self, account: bytes, position: Position, expires_s: float) -> None:
        marks = self.by_account.setdefault(account, [])
        position = max(position, marks[-1][0]) if marks else position
        while marks and marks[-1][1] >= expires_s:
            marks.pop()
        marks.append((position, expires_s))

    def void(self, region: Region, entry: Entry) -> bool:
        for account in accounts_of(entry.tenant, entry.expires_s):
            marks = self.by_account.get(account, [])
            at = bisect_right(marks, ((region.number, entry.sector), inf))
            if at < len(marks) and entry.expires_s > marks[at][1]:
                return True
        return False


class DriveArrears:
    def __init__(self) -> None:
        self.pay: Callable[[list[Debt]], None] = lambda _: None
        self.is_due = False  # blocks of an earlier process have just been listed
        self.is_listed = False  # all of those have
        self.unmarked: list[Blanket] = []  # for now they cover the whole drive
        self._unpaid: dict[Record, None] = {}
        self._paid: set[Record] = set()  # by an earlier process
        self._marks, self._salt = Marks(), b""

    def voids(self, region: Region, entry: Entry) -> bool:
        if self.unmarked and any(b.covers(entry.tenant, entry.expires_s) for b in self.unmarked):
            return True
        return bool(self._marks.by_account) and self._marks.void(region, entry)

    def withhold(self, records: Collection[Record]) -> Collection[Record]:
        """Returns those that the drive may save now."""
        if self.is_listed:
            return records
        self._unpaid |= {r: None for r in records if r[0] == OWN_LOG and r not in self._paid}
        return [record for record in records if record[0] != OWN_LOG]

    def opened(self, salt: int, records: list[Record]) -> None:
        """With the drive's log. Release 0.10 copies marks to other drives."""
        self._salt = salt.to_bytes(8)[-6:]
        self._paid = {record for record in records if record[0] == OWN_LOG}
        for record in self._paid:
            self._unpaid.pop(record, None)
        marks = sorted([_MARK.unpack(entry) for store, entry in records if store == MARKS])
        for _, account, own_salt, number, sector, expires_s in marks:
            if own_salt == self._salt:
                self._marks.add(account, (number, sector), expires_s)

    def turn(self, position: Position | None, is_listed: bool) -> list[Record]:
        """Before a search sees what has been listed. There is no `position` during a write.
        Returns what the drive is to save."""
        if self.is_due and self._unpaid:
            entries = [entry for _, entry in self._unpaid]
            self.unmarked += map(Blanket.of, filter(is_blanket, entries))
            self.pay([*map(Debt.of, filter(names_a_block, entries))])
        self.is_due, records = False, list[Record]()
        while position and self.unmarked:
            account, _, _, expires_s = self.unmarked.pop()
            self._marks.add(account, position, expires_s)
            records.append((MARKS, _MARK.pack(_KIND, account, self._salt, *position, expires_s)))
        if is_listed and not (self.is_listed or self.unmarked):
            records += self._unpaid
            self.is_listed, self._unpaid, self._paid = True, {}, set()
        return records
