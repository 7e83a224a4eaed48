"""How much of a node's drives each tenant may have. Pure: no I/O and no clock.

A drive overwrites its oldest blocks, so every write shortens the stay of all others. A tenant that
floods the node therefore gets no more writes once it has what it is owed. A quota does not stop
writes, or the tenant would be left with its oldest blocks. The drives forget some instead: first
those that can never be served, then by their last use on any drive, and last those that memory has.
Of blocks that were used together the tails go first, since a block is of no use without its head.

A start lists forgotten blocks again, and knows only the order of writing. So a block that stays
because it was used gets a note.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from kvpact.node.disk.bay import Bay
from kvpact.node.disk.index import Aged, DriveIndex
from kvpact.node.disk.layout import Entry
from kvpact.node.index.index import Index
from kvpact.timing import SWEEP_S

LEAST_OWED_SHARE = 0.03
REST_S_A_GROUP = 0.02  # between two searches for revoked retained blocks: about 1% of the time
MOST_RANKS = 1 << 15  # that one search cuts off for a tenant, or sorting would make a long turn

_Rank = tuple[bool, float]
"""Whether memory has a block, and when it was last used. The lowest goes first."""


class Shares:
    def __init__(self, bays: list[Bay], index: Index) -> None:
        self._bays, self._index = bays, index
        self._tenants, self._log = index.published.tenants, index.published.revoked
        for bay in bays:
            bay.index.reserved.quota_bytes = self._tenants.quota_bytes
            bay.index.reserved.under_one_quota = [each.index.reserved for each in bays]
        self._paired: dict[bytes, float] = {}  # the share of a tenant's bytes, when last counted
        self._counted_bytes: dict[bytes, int] = {}  # that it had then
        # Those that are being trimmed. Only they count, or they would pay for the others' excess.
        self._indexes: list[DriveIndex] = []
        self._trimming: Iterator[None] | None = None
        self._forgetting: Iterator[None] | None = None
        self._now, self._trimmed_s, self._forget_s = 0.0, -inf, -inf
        self._release_s, self._erasing = -inf, 0  # when the next search is due, and for which log

    def tenants(self) -> set[bytes]:
        return {tenant for bay in self._bays for tenant, _ in bay.index.tenant_bytes}

    def used_bytes(self, tenant: bytes) -> int:
        return self._bytes_in([bay.index for bay in self._bays], tenant)

    def admits(self, tenant: bytes) -> bool:
        if not self._tenants.is_contested(tenant):
            return True
        if (most_bytes := self._quota_bytes(tenant)) is None:
            share = max(self._tenants.floods.owed_share, LEAST_OWED_SHARE)
            most_bytes = int(share * self._index.stats.disk_capacity_bytes)
        return self.used_bytes(tenant) < most_bytes

    def forget_revoked(self) -> bool:
        """So that their room counts as free. False until that has been done lately."""
        if self._now >= self._forget_s:
            self._forgetting = self._forgetting or self._forget()
        return not self._forgetting

    def turn(self, now: float) -> bool:
        """True if the next should follow at once."""
        self._now = now
        if self._forgetting and next(self._forgetting, self) is self:
            self._forgetting = None
        if self._trimming:
            if next(self._trimming, self) is self:
                self._trimming, self._trimmed_s = None, now
        elif now - self._trimmed_s >= SWEEP_S and self._may_have_work:
            self._trimming = self._trim()
        return bool(self._trimming or self._forgetting)

    @property
    def _may_have_work(self) -> bool:
        log, floods = self._log, self._tenants.floods
        return bool(log.quotas or log.erasing or log.has_withdrawals or floods.is_contested)

    def _trim(self) -> Iterator[None]:
        self._indexes = [bay.index for bay in self._bays if bay.knows_terms and not bay.is_lost]
        indexes, erasing = self._indexes, self._log.erasing
        yield from self._count_paired(indexes)
        tenants = set(filter(self._is_over_quota, self._log.quotas))
        if self._now >= self._release_s or self._erasing < len(erasing):
            self._release_s, self._erasing = self._now, len(erasing)
            yield from self._release(indexes)
        if not tenants:
            return
        sizes = defaultdict[bytes, Counter[_Rank]](Counter)
        for _, ranked in self._scan(indexes, tenants):
            for rank, (entry, _, _) in ranked:
                sizes[entry.tenant][rank] += entry.size
                if len(own := sizes[entry.tenant]) > 2 * MOST_RANKS:
                    sizes[entry.tenant] = Counter(dict(sorted(own.items())[:MOST_RANKS]))
            yield
        cuts = {tenant: self._cut(tenant, own) for tenant, own in sizes.items()}
        for index, ranked in self._scan(indexes, set(filter(self._is_over_quota, cuts))):
            for rank, (entry, used_s, written_s) in ranked:
                cut, left_bytes = cuts[tenant := entry.tenant]
                if (rank < cut or (rank == cut and left_bytes > 0)) and self._is_over_quota(tenant):
                    index.discard(entry.id, entry.stamp)
                    cuts[tenant] = cut, left_bytes - entry.size * (rank == cut)
                    for segment in self._index.published.all_with([entry.id] * rank[0]):
                        segment.checked_at = -1  # so its next use writes it again
                elif self._would_seem_old(written_s, used_s, cut[1]):
                    index.save_use(entry)
            yield

    def _count_paired(self, indexes: list[DriveIndex]) -> Iterator[None]:
        """For the tenants that have changed, and may be over their quotas by some mix."""
        sizes = dict[bytes, Counter[bool]]()
        for tenant in self._log.quotas:
            least, most = sorted([self._tenants.quota_bytes(tenant, mix) or 0 for mix in (0, 1)])
            used_bytes = self.used_bytes(tenant)
            if least < min(most, used_bytes) and used_bytes != self._counted_bytes.get(tenant):
                self._counted_bytes[tenant], sizes[tenant] = used_bytes, Counter()
        for index in indexes if sizes else ():
            for some in index.scan_tenants(set(sizes)):
                for entry, _, _ in some:
                    sizes[entry.tenant][bool(entry.pair)] += entry.size
                yield
        self._paired |= {tenant: own[True] / max(own.total(), 1) for tenant, own in sizes.items()}

    def _release(self, indexes: list[DriveIndex]) -> Iterator[None]:
        """Forgets the revoked blocks that take room from others, or count for an erased tenant."""
        eras = self._log.eras
        for index in indexes:
            tenants = {t for t, era in index.tenant_bytes if era < eras.get(t, 0)}
            tenants.update([t for t in self._tenants.floods.flooding if not self.admits(t)])
            for _ in self._scan([index], tenants):
                self._release_s += REST_S_A_GROUP
                yield
            for entries in index.scan_retained():
                for entry in entries:
                    self._discard_if_revoked(index, entry)
                self._release_s += REST_S_A_GROUP
                yield

    def _forget(self) -> Iterator[None]:
        rest_s = SWEEP_S
        for bay in self._bays:
            for entries in bay.index.scan_revoked():
                for entry in entries:
                    self._discard_if_revoked(bay.index, entry)
                rest_s += REST_S_A_GROUP
                yield
        self._forget_s = self._now + rest_s

    def _scan(
        self, indexes: list[DriveIndex], tenants: set[bytes]
    ) -> Iterator[tuple[DriveIndex, list[tuple[_Rank, Aged]]]]:
        """Their blocks that are not retained, a group at a time. It forgets the revoked ones."""
        in_memory = self._index.published.segments
        for index in indexes if tenants else ():
            for some in index.scan_tenants(tenants):
                some = [each for each in some if not self._discard_if_revoked(index, each.entry)]
                some = [each for each in some if each.entry.retained_s <= self._index.clock_s]
                yield index, [((each.entry.id in in_memory, each.used_s), each) for each in some]

    def _cut(self, tenant: bytes, sizes: Counter[_Rank]) -> tuple[_Rank, int]:
        """The highest rank of the blocks that must go, and how many bytes of that rank."""
        left_bytes = self._bytes_in(self._indexes, tenant) - (self._quota_bytes(tenant) or 0)
        *lower, highest = sorted(sizes)[:MOST_RANKS]
        for rank in lower:
            if left_bytes <= sizes[rank]:
                return rank, left_bytes
            left_bytes -= sizes[rank]
        return highest, left_bytes

    def _would_seem_old(self, written_s: float, used_s: float, cut_s: float) -> bool:
        """To a start, whose times are rough. So a block in use keeps well clear of the cut."""
        middle_s = (cut_s + self._index.clock_s) / 2
        return written_s <= cut_s < used_s or written_s <= middle_s < used_s

    def _discard_if_revoked(self, index: DriveIndex, entry: Entry) -> bool:
        if is_revoked := index.discard_if_revoked(entry):
            published = self._index.published
            published.departures.add(entry.id, published.lifetimes.cause(entry, entry.stamp))
        return is_revoked

    def _quota_bytes(self, tenant: bytes) -> int | None:
        return self._tenants.quota_bytes(tenant, self._paired.get(tenant))

    def _is_over_quota(self, tenant: bytes) -> bool:
        quota_bytes = self._quota_bytes(tenant)
        return quota_bytes is not None and self._bytes_in(self._indexes, tenant) > quota_bytes

    def _bytes_in(self, indexes: list[DriveIndex], tenant: bytes) -> int:
        eras = self._log.live_eras(tenant)
        return sum([index.tenant_bytes[tenant, era] for index in indexes for era in eras])
