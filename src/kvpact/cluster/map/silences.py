"""Which silent members to evict, as one editor has seen them. Pure: no I/O and no clock.

An eviction costs no block, so this is only a matter of time. A member is silent while it has no
record in etcd and does not answer the editor. One that has only lost etcd therefore stays.

A link that is broken for under 10 s must leave the map as it is. The count starts only when the
node's record ends, at least 1.2 s into the break. That margin covers a call to etcd that is lost at
the very end of the break. If etcd has dropped the records early, the count starts no earlier.

If most members are out of reach, it is likelier that the editor is, together with etcd. Ranks may
still be using them, so the count stands at zero for as long as that lasts.
"""

from collections.abc import Collection, Mapping
from math import inf
from typing import NamedTuple

from kvpact.cluster.map.registry import Record
from kvpact.cluster.timing import ALIVE_TTL_S, CRASH_S, ROUND_S, UNPOLLED_S, VISIT_S
from kvpact.timing import RECOVERY_S

# From the end of the record of a member's last editor, until the member has been to etcd itself.
UNVOUCHED_S = UNPOLLED_S + VISIT_S + 2 * ROUND_S - ALIVE_TTL_S


class Finding(NamedTuple):
    """What a question to an address has brought."""

    record: Record | None = None  # of whoever answered
    refused: bool = False  # the connection, or this store
    in_touch: bool = False  # it says that it hears from etcd, or from its store's editors

    def rules_out(self, name: str) -> bool:
        """Whether that node has certainly no process there."""
        return self.refused or (self.record is not None and self.record.volume.name != name)


class Silences:
    def __init__(self) -> None:
        self._now = self._outnumbered_s = -inf
        self.records_due_s = -inf  # until when the records that etcd has dropped would have lasted
        self._since_s: dict[str, float] = {}
        self._vouched_s: dict[str, float] = {}

    def forget(self) -> None:
        self._since_s = {}

    def note_vouched(self, running: Collection[str]) -> None:
        """After `note`, with the members that some editor lists as running."""
        vouched_s, now = self._vouched_s, self._now
        self._vouched_s = {
            n: now if n in running else vouched_s.get(n, -inf) for n in self._since_s
        }

    def note(self, silent: Collection[str], now: float, is_outnumbered: bool) -> None:
        if is_outnumbered:
            self._outnumbered_s = now
        if now - self._now > ALIVE_TTL_S:  # whatever kept this node from etcd may have kept others
            self._since_s = {}
        self._now, begin_s = now, max(now, self.records_due_s)
        self._since_s = {name: self._since_s.get(name, begin_s) for name in silent}

    def overdue(self, findings: Mapping[str, Finding], unwanted: Collection[str]) -> list[str]:
        """`findings` are by the name of the member whose address was asked. The operator has
        drained the `unwanted`, so even a minority may evict those."""
        return [
            name
            for name, since_s in self._since_s.items()
            if self._now - max(since_s, self._outnumbered_s) > RECOVERY_S
            or (self._now - since_s > RECOVERY_S and name in unwanted)
            or (self._now - since_s > CRASH_S and findings.get(name, Finding()).rules_out(name))
            if self._now - self._vouched_s[name] > UNVOUCHED_S
        ]
