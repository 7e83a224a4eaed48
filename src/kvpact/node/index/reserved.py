"""The room that retained blocks may have, in memory or on one drive. Pure: no I/O and no clock."""

from collections import Counter
from collections.abc import Callable, Sequence
from heapq import heapify, heappop, heappush
from math import inf

DEFAULT_SHARE = 0.5  # of a node's memory
# A tenant may have so many times what it leaves free. So the first gets three quarters of the room
# at most, the next three quarters of the rest, and however many ask, some is left for a newcomer.
TENANT_FACTOR = 3
QUOTA_SHARE = 0.5  # that a tenant may retain, so that it can still store other blocks


class Reserved:
    """Bytes are counted until the time that they came with, unless they are taken back before."""

    def __init__(self, limit_bytes: float = 0) -> None:
        self.limit_bytes = limit_bytes
        self.most_bytes = inf  # with the promises that other nodes have handed over
        self.under_one_quota: Sequence[Reserved] = ()  # all drives of a node, if it is a drive's
        self.quota_bytes: Callable[[bytes], int | None] = lambda _: None  # of a tenant
        self.held_bytes = 0
        self.by_tenant = Counter[bytes]()
        self._by_time: dict[float, Counter[bytes]] = {}
        self._times: list[float] = []  # a heap, which may have others too

    @property
    def next_s(self) -> float:
        """No bytes lapse before this."""
        return self._times[0] if self._times else inf

    def room_bytes(self, tenant: bytes, is_promised: bool = False) -> float:
        """How much more the tenant may have. Another node may have `is_promised`."""
        room_bytes, free_bytes = (
            self.most_bytes - self.held_bytes,
            self.limit_bytes - self.held_bytes,
        )
        if is_promised:
            return max(room_bytes, 0)
        own_bytes = self.by_tenant[tenant]
        room_bytes = min(room_bytes, (TENANT_FACTOR * free_bytes - own_bytes) / (TENANT_FACTOR + 1))
        if (quota_bytes := self.quota_bytes(tenant)) is not None:
            all_bytes = sum([each.by_tenant[tenant] for each in self.under_one_quota or [self]])
            room_bytes = min(room_bytes, quota_bytes * QUOTA_SHARE - all_bytes)
        return max(room_bytes, 0)

    def add(self, tenant: bytes, until_s: float, size_bytes: int) -> None:
        if until_s not in self._by_time:
            if len(self._times) > 2 * len(self._by_time):
                heapify(times := list(self._by_time))
                self._times = times
            self._by_time[until_s] = Counter()
            heappush(self._times, until_s)
        self._count(tenant, until_s, size_bytes)

    def take_back(self, tenant: bytes, until_s: float, size_bytes: int) -> None:
        if held := self._by_time.get(until_s):
            self._count(tenant, until_s, -min(size_bytes, held[tenant]))

    def lapse(self, clock_s: float) -> None:
        while self.next_s <= clock_s:
            until_s = heappop(self._times)
            for tenant, size_bytes in list(self._by_time.get(until_s, {}).items()):
                self._count(tenant, until_s, -size_bytes)

    def _count(self, tenant: bytes, until_s: float, size_bytes: int) -> None:
        self.held_bytes += size_bytes
        for counter in (self.by_tenant, self._by_time[until_s]):
            counter[tenant] += size_bytes
            if not counter[tenant]:
                del counter[tenant]
        if not self._by_time[until_s]:
            del self._by_time[until_s]
