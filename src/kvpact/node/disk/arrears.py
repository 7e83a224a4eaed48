"""How a drive pays the debts that came before its blocks were listed. Pure: no I/O and no clock.

The node keeps them in a log of its own (`serve/arrears.py`). A drive saves such a record only once
it has paid it, so its next start knows which are left.

An entry does not say when its write began. So a drive pays a blanket with a *mark*, which only its
own log has: the blocks that the blanket covers are void if they lie before that position. A
mark may be *lifted*, as `serve/withholding.py` says.

A blanket does not concern a drive that came after it, as one may while the node runs release 0.10.
"""

import struct
from bisect import bisect_right
from collections.abc import Callable, Collection, Iterable
from itertools import chain, filterfalse
from math import inf, nextafter

from kvpact.keys.identity import digest
from kvpact.node.disk.layout import Entry, Region
from kvpact.protocol.debts import Blanket, Debt, accounts_of, is_blanket, names_a_block
from kvpact.protocol.horizons import Record, needed_until

# In place of a store's id.
OWN_LOG, MARKS = digest("a node's own log"), digest("a drive's marks")
# The times of the own log count in these. So they lie far in the past, since release 0.10 would
# obey its horizon.
OWN_TICK_S = 2

Position = tuple[int, int]
"""As `Drive.position`."""

_KIND, _ENROLLED, _LIFTED = 22, 28, 29  # which no other entry has
_MARK = struct.Struct("<B5s6sQId")  # the account, the label's salt, the position, and the time


class Marks:
    def __init__(self, entries: Iterable[bytes] = ()) -> None:
        # Each has a position and a time, and both rise along a list.
        self.by_account: dict[bytes, list[tuple[Position, float]]] = {}
        for _, account, _, number, sector, expires_s in sorted(map(_MARK.unpack, entries)):
            self.add(account, (number, sector), expires_s)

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
        self._oldest_s = inf  # the earliest commit of their regions
        # Blankets of earlier processes, if the own log names all the drives that those had.
        self.for_enrolled: Collection[bytes] = ()
        self.unmarked: list[Blanket] = []  # for now they cover the whole drive
        # By stamp: writes that are void until their trailers tell whether a debt covers them.
        self.undated: dict[int, tuple[Region, Entry]] = {}
        self._must_pay_again = False  # once they have
        self._unpaid: dict[Record, None] = {}
        self._paid: set[Record] = set()  # by an earlier process
        self._marks, self._salt = Marks(), b""
        self._entries: set[bytes] = set()  # of all its marks, lifted ones too
        self._final, self._final_marks = list[bytes](), Marks()  # those that stay
        # These go by the blankets' `node`. The first has further writes that are void.
        self.stamps: dict[bytes, Callable[[int], bool]] = {}
        self._liftable: dict[bytes, list[bytes]] = {}
        self.spared: set[bytes] = set()  # that it need not pay once it is listed
        self.resumed: Blanket | None = None  # an earlier process's, that this one may lift
        self._lifts: list[bytes] = []  # that it has yet to save

    def voids(self, region: Region, entry: Entry) -> bool:
        if self.undated and entry.stamp in self.undated:
            return True
        if self.unmarked and any(b.covers(entry.tenant, entry.expires_s) for b in self.unmarked):
            return True
        if self.stamps and any(covers(entry.stamp) for covers in self.stamps.values()):
            return True
        return bool(self._marks.by_account) and self._marks.void(region, entry)

    def drops(self, region: Region, entry: Entry) -> bool:
        """Whether it is void for good."""
        return self.voids(region, entry) and (
            not (self._liftable or self.undated) or self._final_marks.void(region, entry)
        )

    @property
    def is_withholding(self) -> bool:
        return bool(self._liftable)

    @property
    def enrolment(self) -> bytes:
        """Once it is open: the entry by which the node's own log knows of this drive."""
        return _MARK.pack(_ENROLLED, b"", self._salt, 0, 0, 0)

    def may_lift(self, name: bytes) -> None:
        self._liftable.setdefault(name, [])

    def lift(self, name: bytes) -> None:
        self._lifts += [bytes([_LIFTED]) + entry[1:] for entry in self._liftable.pop(name, ())]
        self.unmarked = [blanket for blanket in self.unmarked if blanket.node != name]
        self._marks = Marks(chain(self._final, *self._liftable.values()))
        self.stamps.pop(name, None)
        if not self.is_listed:
            self.spared.add(name)

    def confirm(self, names: Iterable[bytes]) -> None:
        """They will not be lifted."""
        self._final += [entry for name in names for entry in self._liftable.pop(name, ())]
        self._final_marks = Marks(self._final)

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
        own = {e for store, e in records if store == MARKS and _MARK.unpack(e)[2] == self._salt}
        self._entries = {bytes([_KIND]) + entry[1:] for entry in own}
        self._final = [entry for entry in own if bytes([_LIFTED]) + entry[1:] not in own]
        self._marks = Marks(self._final)
        if self.resumed:
            self._resume(self.resumed)
        self._final_marks = Marks(self._final)

    def _resume(self, blanket: Blanket) -> None:
        def is_its(entry: bytes) -> bool:
            _, account, *_, time_s = _MARK.unpack(entry)
            return bool(account == blanket.account and abs(time_s - blanket.expires_s) < 0.002)

        if (name := blanket.node) in self._liftable or name in self.spared:
            self._liftable[name] = [*filter(is_its, self._final)]
            self._final = [*filterfalse(is_its, self._final)]
        if name in self.spared:
            self.lift(name)

    def found(self, committed_s: float) -> None:
        """Blocks of an earlier process have been listed. Their region's time is inf if unknown."""
        self.is_due = True
        self._oldest_s = min(self._oldest_s, committed_s if committed_s < inf else -inf)

    def _came_after(self, blanket: bytes) -> bool:
        """The regions' times alone do not show that, since old blocks are carried into new ones."""
        own = OWN_LOG, self.enrolment
        if blanket not in self.for_enrolled or own in self._unpaid or own in self._paid:
            return False
        return self._oldest_s > needed_until(blanket) * OWN_TICK_S

    def turn(self, position: Position | None, is_listed: bool) -> list[Record]:
        """Before a search sees what has been listed. There is no `position` during a write.
        Returns what the drive is to save."""
        if self.is_due:
            entries = [entry for _, entry in self._unpaid if is_blanket(entry)]
            blankets = map(Blanket.of, filterfalse(self._came_after, entries))
            self.unmarked += [blanket for blanket in blankets if blanket.node not in self.spared]
        if self.is_due or (self._must_pay_again and not self.undated):
            self.pay([Debt.of(entry) for _, entry in self._unpaid if names_a_block(entry)])
            self._must_pay_again = bool(self.undated)
        records: list[Record] = [(MARKS, entry) for entry in self._lifts]
        self.is_due, self._lifts = False, []
        while position and self.unmarked:
            records.append((MARKS, self._mark(self.unmarked.pop(), position)))
        if is_listed and not (self.is_listed or self.unmarked or self._must_pay_again):
            records += self._unpaid
            self.is_listed, self._unpaid, self._paid = True, {}, set()
        return records

    def _mark(self, blanket: Blanket, position: Position) -> bytes:
        """No two are equal, or one lift would end both."""
        account, name, _, time_s = blanket
        while (entry := _MARK.pack(_KIND, account, self._salt, *position, time_s)) in self._entries:
            time_s = nextafter(time_s, -inf)
        self._entries.add(entry)
        self._marks.add(account, position, time_s)
        self._liftable.get(name, self._final).append(entry)
        if name not in self._liftable:
            self._final_marks.add(account, position, time_s)
        return entry
