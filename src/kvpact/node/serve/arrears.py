"""The debts that a node keeps for its drives, while it cannot search one of them.

They lie in a log that no other node gets, so a dead drive holds up nothing else in the store.
`disk/arrears.py` says how the drive pays them. Once all have, a horizon empties that log.

Those that it has no room for get a blanket. They are also kept in memory, so a drive that this
process comes to list pays just them.
"""

from collections.abc import Callable, Sequence
from math import inf

from kvpact.node.disk.arrears import OWN_LOG, DriveArrears
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import Logs
from kvpact.protocol.debts import ALL_TENANTS, Blanket, Debt, is_blanket, name_of_node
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
        self._most_drives = 0  # that the node has ever had
        # A drive may have paid an earlier process's blankets, so those stand for no further call.
        self._name = name_of_node(repr(node.clock()))
        self.items: list[Item] = []  # that no log has, for the drives that are late
        self.has_all_items, self._kept_bytes = True, 0

    def count_drives(self, saved: bytes, save: Callable[[bytes], object]) -> None:
        """One that has been left out of the node's flags may be given to it again."""
        before, tier = int(saved) if saved.isdigit() else 0, self._node.tier
        self._most_drives = max(before, tier.drives if tier else 0)
        if self._most_drives > before:
            save(b"%d" % self._most_drives)

    @property
    def lacks_a_drive(self) -> bool:
        if tier := self._node.tier:
            return tier.listed_drives < max(tier.drives, self._most_drives)
        return self._most_drives > 0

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
        is_due = logs.has_arrears and now >= self._emptied_s + SWEEP_S and not self.lacks_a_drive
        if is_due and tier and tier.has_saved(True) and not logs.awaits_drives:
            logs.add(OWN_LOG, [horizon(max(logs.of(OWN_LOG).passing) + 1)])
            self._log, self._emptied_s = Log(), now

    def _late_drives(self) -> list[DriveArrears]:
        tier = self._node.tier
        return [drive for drive in tier.arrears if not drive.is_listed] if tier else []

    def _counted(self) -> Log:
        """The debts that take up room. Those for a drive that has left the flags may stay for good,
        and must not cost a blanket to one that is only late."""
        tier, saved = self._node.tier, self._logs.of(OWN_LOG)
        is_late = tier and tier.listed_drives < tier.drives < self._most_drives
        if is_late and not saved.debts.are_at_limit:
            return self._for_late_drives
        if not self._log.entries:
            self._log.merge(saved.entries)
        return self._log

    def _until(self) -> int:
        """It lies far in the past, since release 0.10 would obey this log's horizon."""
        return max(int(self._node.clock() / 2), self._logs.of(OWN_LOG).horizon_s) + 1
