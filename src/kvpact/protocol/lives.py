"""Which calls can shorten the time of a stored block. Pure: no I/O and no clock.

A write's *life* is the `expire_s` that it was stored with, or for ever. The log has the longest of
each tenant. A call that gives at least that shortens nothing, and so need not ask all nodes.

A store that has never been given an `expire_s` keeps no lives. Once it has, each node reports those
of the writes that it has already. Until that *census* is over, any call may shorten something.
"""

import struct
from collections import Counter
from math import ceil, inf

from kvpact.keys.identity import TENANT_BYTES

LIFE, CENSUS = 20, 21  # kinds of entries
# With so many entries, further tenants share one life.
MOST_ENTRIES = 1 << 16
# A tenant's further lives are rounded up. It has fewer exact ones once half of the room is taken.
MOST_EXACT, ASSURED_EXACT = 1024, 8

_ENTRY = struct.Struct(f"<Q{TENANT_BYTES}sIQ")  # the kind, a tenant's id, its length, milliseconds
_FOR_EVER_MS = (1 << 64) - 1
_OTHERS = b"\0"  # as a tenant

CENSUS_IS_OVER = _ENTRY.pack(CENSUS, b"", 0, 0)


def _milliseconds(life_s: float | None) -> int:
    return _FOR_EVER_MS if life_s is None or life_s == inf else max(ceil(life_s * 1000), 0)


class Lives:
    """Those of one log."""

    def __init__(self) -> None:
        self.are_kept = False
        self.are_complete = False  # the census is over
        self._longest_ms: dict[bytes, int] = {}
        self._entries, self._count = Counter[bytes](), 0

    def add(self, entry: bytes) -> None:
        kind, padded, length, life_ms = _ENTRY.unpack(entry)
        self.are_kept = True
        self.are_complete |= kind == CENSUS
        if kind == LIFE:
            tenant = padded[:length]
            self._longest_ms[tenant] = max(life_ms, self._longest_ms.get(tenant, 0))
            self._entries[tenant] += 1
            self._count += 1

    def exceed(self, tenant: bytes, life_s: float) -> bool:
        """Whether the tenant is known to have stored a block for longer."""
        return self._longest_ms.get(self._listed_as(tenant), 0) > _milliseconds(life_s)

    def entries_for(self, tenant: bytes, life_s: float | None) -> list[bytes]:
        """What the log lacks, if the tenant is to have such a write."""
        if life_s is None and not self.are_kept:
            return []
        tenant, life_ms = self._listed_as(tenant), _milliseconds(life_s)
        if life_ms <= self._longest_ms.get(tenant, -1):
            return []
        if self._entries[tenant] >= (
            MOST_EXACT if 2 * self._count < MOST_ENTRIES else ASSURED_EXACT
        ):
            life_ms = (1 << life_ms.bit_length()) - 1
        return [_ENTRY.pack(LIFE, tenant, len(tenant), life_ms)]

    def _listed_as(self, tenant: bytes) -> bytes:
        return tenant if tenant in self._longest_ms or self._count < MOST_ENTRIES else _OTHERS
