"""Which silent members to evict, as one editor has seen them. Pure: no I/O and no clock.

An eviction costs no block, so this is only a matter of time. A member is silent while it has no
record in etcd and does not answer the editor. One that has only lost etcd therefore stays.

A link that is broken for under 10 s must leave the map as it is. The count starts only when the
node's record ends, at least 1.2 s into the break. That margin covers a call to etcd that is lost at
the very end of the break.
"""

from collections.abc import Collection, Mapping
from math import inf
from typing import NamedTuple

from kvpact.cluster.map.registry import Record
from kvpact.cluster.timing import ALIVE_TTL_S, CRASH_S
from kvpact.timing import RECOVERY_S


class Finding(NamedTuple):
    """What a question to an address has brought."""

    record: Record | None = None  # of whoever answered
    refused: bool = False  # the connection, or this store

    def rules_out(self, name: str) -> bool:
        """Whether that node has certainly no process there."""
        return self.refused or (self.record is not None and self.record.volume.name != name)


class Silences:
    def __init__(self) -> None:
        self._now = -inf
        self._since_s: dict[str, float] = {}

    def note(self, silent: Collection[str], now: float) -> None:
        if now - self._now > ALIVE_TTL_S:  # whatever kept this node from etcd may have kept others
            self._since_s = {}
        self._now, self._since_s = now, {name: self._since_s.get(name, now) for name in silent}

    def overdue(self, findings: Mapping[str, Finding]) -> list[str]:
        """`findings` are by the name of the member whose address was asked."""
        return [
            name
            for name, since_s in self._since_s.items()
            if self._now - since_s
            > (CRASH_S if findings.get(name, Finding()).rules_out(name) else RECOVERY_S)
        ]
