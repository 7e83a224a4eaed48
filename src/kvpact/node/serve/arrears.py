"""The debts that a node keeps for its drives, while it cannot search one of them.

They lie in a log that no other node gets, so a dead drive holds up nothing else in the store.
`disk/arrears.py` says how the drive pays them. Once all have, a horizon empties that log.
Its only lasting entries name the drives that the node has had, since any of them may return.

Those that it has no room for get a blanket. They are also kept in memory, so a drive that this
process comes to list pays just them.
"""

from collections.abc import Callable, Sequence
from math import inf

from kvpact.node.disk.arrears import OWN_LOG, OWN_TICK_S, DriveArrears
from kvpact.node.disk.tier import Tier
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import Logs
from kvpact.protocol.debts import ALL_TENANTS, MOST_ALIASED, Blanket, Debt, is_blanket, name_of_node
from kvpact.protocol.horizons import horizon
from kvpact.protocol.revocations import Log
from kvpact.protocol.rounds import Item, items_of
from kvpact.timing import SWEEP_S

MOST_KEPT_BYTES = 32 << 20


class Arrears:
    def __init__(self, node: Context, logs: Logs) -> None:
        self._node, self._logs = node, logs
        self._log = Log()  # with what this process has yet to save
        self._for_late_drives = Log()  # only what this process has entered for them
        self._emptied_s, self._has_parted = -inf, False
        self._most_drives = 0  # that the node has ever had at once
        self._enrol_s = inf  # when to look for drives that the log does not name
        self._enrolled = 0
        self._folded: list[bytes] = []  # the entries that are to replace all passing ones
        # A drive may have paid an earlier process's blankets, so those stand for no further call.
        self._name = name_of_node(repr(node.clock()))
        self.items: list[Item] = []  # that no log has, for the drives that are late
        self.has_all_items, self._kept_bytes = True, 0

    def count_drives(self, saved: bytes, save: Callable[[bytes], object]) -> None:
        """One that has been left out of the node's flags may be given to it again."""
        before, tier = int(saved) if saved.isdigit() else 0, self._node.tier
        self._most_drives = max(before, tier.drives if tier else 0)
        self._enrol_s = -inf
        if tier and 0 < before <= (own := self._logs.of(OWN_LOG)).lasting:
            blankets = frozenset(filter(is_blanket, own.entries))
            for drive in tier.arrears:
                drive.for_enrolled = blankets
        if self._most_drives > before:
            save(b"%d" % self._most_drives)

    @property
    def _known_drives(self) -> int:
        """With those that others have replaced."""
        return max(self._most_drives, self._logs.of(OWN_LOG).lasting)

    @property
    def lacks_a_drive(self) -> bool:
        tier, own = self._node.tier, self._logs.of(OWN_LOG)
        if not tier:
            return self._known_drives > 0
        is_short = tier.listed_drives < max(tier.drives, self._known_drives)
        return is_short or (self._enrol_s < inf and bool(own.lacks(self._enrolments())))

    def owe(self, tenant: bytes, debts: Sequence[Debt]) -> Callable[[], bool]:
        """The function tells whether they have been saved."""
        if not (debts and self.lacks_a_drive):
            return lambda: True
        logs, counted = self._logs, self._counted()
        entries = counted.debts.entries_for(tenant, debts, [self._name], self._until())
        counted.merge(entries)
        if any(map(is_blanket, entries)):
            self.keep(items_of(debts))
            for drive in self._late_drives() if self.has_all_items else ():
                drive.spared.add(self._name)
        logs.add(OWN_LOG, entries)
        return lambda: bool(entries) and not logs.of(OWN_LOG).lacks(entries)

    def keep(self, items: list[Item]) -> None:
        if self.has_all_items and (late := self._late_drives()):
            self.items += items
            self._kept_bytes += sum(item.cost_bytes for item in items)
            if self._kept_bytes > MOST_KEPT_BYTES:
                self.items, self.has_all_items = [], False
                for drive in late:
                    drive.spared, drive.is_due = set(), True

    def forfeit(self, blankets: list[Blanket]) -> None:
        """No drive will serve what they cover."""
        if tier := self._node.tier:
            tier.forfeit(blankets)
        if tier or self._most_drives:
            self._logs.add(OWN_LOG, [blanket.entry(self._until()) for blanket in blankets])

    def turn(self) -> None:
        tier, logs, now = self._node.tier, self._logs, self._node.loop.now
        if (member := self._node.member) and member.is_parting and not self._has_parted:
            # No call will reach it, and its drives have only forgotten what it has handed over.
            self._has_parted = True
            self.forfeit([Blanket(ALL_TENANTS, b"", self._node.clock(), 0)])
        if self.items and not self._late_drives():
            self.items = []
        if (
            self._enrol_s < inf
            and tier
            and (now >= self._enrol_s or tier.listed_drives > self._enrolled)
        ):
            self._enrol_s, self._enrolled = now + SWEEP_S, tier.listed_drives
            logs.add(OWN_LOG, self._enrolments())
        is_due = logs.has_arrears and now >= self._emptied_s + SWEEP_S and not self._late_drives()
        if is_due and tier and tier.has_saved(True) and not logs.awaits_drives:
            self._empty(tier)
            self._emptied_s = now

    def _empty(self, tier: Tier) -> None:
        """Too much for a drive that has left the flags is folded into one blanket. The others save
        that first, or they would pay it."""
        own = self._logs.of(OWN_LOG)
        until_s, is_full = max(own.passing) + 1, len(own.entries) - own.debts.count > MOST_ALIASED
        if self._folded or not self.lacks_a_drive:
            self._logs.add(OWN_LOG, self._folded or [horizon(until_s)])
            self._log, self._folded = Log(), []
        elif is_full or own.debts.are_at_limit:
            blanket = Blanket(ALL_TENANTS, b"", self._node.clock(), 0).entry(until_s)
            self._folded = [blanket, horizon(until_s)]
            tier.save([(OWN_LOG, blanket)])

    def _enrolments(self) -> list[bytes]:
        tier = self._node.tier
        return [drive.enrolment for drive in tier.arrears if drive.is_listed] if tier else []

    def _late_drives(self) -> list[DriveArrears]:
        tier = self._node.tier
        return [drive for drive in tier.arrears if not drive.is_listed] if tier else []

    def _counted(self) -> Log:
        """The debts that take up room. Those for a drive that has left the flags may stay for good,
        and must not cost a blanket to one that is only late."""
        tier, saved = self._node.tier, self._logs.of(OWN_LOG)
        is_late = tier and tier.listed_drives < tier.drives < self._known_drives
        if is_late and not saved.debts.are_at_limit:
            return self._for_late_drives
        if not self._log.entries:
            self._log.merge(saved.entries)
        return self._log

    def _until(self) -> int:
        """Later than now, in the own log's time."""
        return max(int(self._node.clock() / OWN_TICK_S), self._logs.of(OWN_LOG).horizon_s) + 1
