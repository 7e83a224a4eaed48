"""How much of a node's drives each tenant may have. Pure: no I/O and no clock.

A drive overwrites its oldest blocks, so every write shortens the stay of all others. A tenant that
floods the node therefore gets no more writes once it has what it is owed. A quota does not stop
writes, or the tenant would be left with its oldest blocks. Those are forgotten instead.
"""

from collections.abc import Iterator
from math import inf

from kvpact.node.disk.bay import Bay
from kvpact.node.disk.layout import Entry
from kvpact.node.index.index import Index
from kvpact.timing import SWEEP_S

LEAST_OWED_SHARE = 0.03


class Shares:
    def __init__(self, bays: list[Bay], index: Index) -> None:
        self._bays, self._index = bays, index
        self._tenants, self._log = index.published.tenants, index.published.revoked
        for bay in bays:
            bay.index.reserved.quota_bytes = self._tenants.quota_bytes
        self._trimming: Iterator[None] | None = None
        self._trimmed_s = -inf

    def tenants(self) -> set[bytes]:
        return {tenant for bay in self._bays for tenant, _ in bay.index.tenant_bytes}

    def used_bytes(self, tenant: bytes) -> int:
        key = tenant, self._log.eras.get(tenant, 0)
        return sum([bay.index.tenant_bytes[key] for bay in self._bays])

    def admits(self, tenant: bytes) -> bool:
        if not self._tenants.is_contested(tenant):
            return True
        if (most_bytes := self._tenants.quota_bytes(tenant)) is None:
            share = max(self._tenants.floods.owed_share, LEAST_OWED_SHARE)
            most_bytes = int(share * self._index.stats.disk_capacity_bytes)
        return self.used_bytes(tenant) < most_bytes

    def turn(self, now: float) -> bool:
        """True if the next should follow at once."""
        if self._trimming:
            if next(self._trimming, self) is self:
                self._trimming, self._trimmed_s = None, now
        elif (self._log.quotas or self._log.eras) and now - self._trimmed_s >= SWEEP_S:
            self._trimming = self._trim()
        return self._trimming is not None

    def _trim(self) -> Iterator[None]:
        """It forgets erased blocks too, which gives back the room that they had for retention."""
        eras = self._log.eras
        for index in [bay.index for bay in self._bays]:
            if keys := [
                key
                for key in index.tenant_bytes
                if key[1] < eras.get(key[0], 0) or self._is_over_quota(key[0])
            ]:
                for entries in index.scan_tenants({tenant for tenant, _ in keys}):
                    for entry in filter(self._must_go, entries):
                        index.discard(entry.id, entry.stamp)
                    yield

    def _is_over_quota(self, tenant: bytes) -> bool:
        quota_bytes = self._tenants.quota_bytes(tenant)
        return quota_bytes is not None and self.used_bytes(tenant) > quota_bytes

    def _must_go(self, entry: Entry) -> bool:
        is_retained = entry.retained_s > self._index.clock_s
        return self._log.erases(entry) or (not is_retained and self._is_over_quota(entry.tenant))
