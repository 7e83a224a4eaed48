"""What each tenant has on a node, and which of its blocks goes first. Pure: no I/O and no clock.

All segments are ranked together, by their worth. Those of a tenant also stand in two queues of its
own, in the order of their last use: one for blocks that have been wanted again, and one for the
rest. A tenant that floods, or is over its quota, gives room from the front of those.

A node's *part* of a quota is what it would hold of a tenant that has just reached it. Blocks with
two copies are spread otherwise than those with one, so that depends on the tenant's mix of both.
Mixes differ between nodes, and `copy/borrowing.py` keeps the parts from adding up to more.
A block that changes nodes takes its room along, so until the moves end, only offloads evict.
"""

from collections import OrderedDict
from collections.abc import Iterator
from operator import attrgetter

from msgspec import Struct, field

from kvpact.health.floods import Floods
from kvpact.node.memory.segment import Segment
from kvpact.protocol.revocations import NO_QUOTA, Log
from kvpact.protocol.terms import Terms

MAX_IDLE_TENANTS = 1 << 14  # that have no block in memory, and whose names and counts are kept
REVIEWS_A_CAPACITY = 16  # of bytes that are stored or hit
# Bytes that other nodes are taken to store for each one here. A node that is left with next to no
# share sees too few to tell.
MOST_FOR_ONE = 2
UNKNOWN_SHARE = 1024.0  # evicts nothing, even on a fixed list, whose quotas are given for one node

_use_number = attrgetter("use_number")


class _Queue(Struct, gc=False):
    first: Segment | None = None
    last: Segment | None = None

    def insert(self, segment: Segment, before: Segment | None) -> None:
        self._join(before.older if before else self.last, segment)
        self._join(segment, before)

    def remove(self, segment: Segment) -> None:
        self._join(segment.older, segment.newer)
        segment.older = segment.newer = None

    def _join(self, older: Segment | None, newer: Segment | None) -> None:
        if older:
            older.newer = newer
        else:
            self.first = newer
        if newer:
            newer.older = older
        else:
            self.last = older


class Account(Struct, gc=False):
    """The counts are as in `HeldTenant`."""

    name: str = ""
    blocks: int = 0
    used_bytes: int = 0
    paired_bytes: int = 0  # of blocks with two copies
    queued_bytes: int = 0  # the others are retained
    hits: int = 0
    stored: int = 0
    evicted: int = 0
    unread: _Queue = field(default_factory=_Queue)
    wanted: _Queue = field(default_factory=_Queue)

    @property
    def retained_bytes(self) -> int:
        return self.used_bytes - self.queued_bytes

    def oldest(self) -> list[Segment]:
        """The first of each queue. Each is the last of its chain that the queue has."""
        return sorted(filter(None, (self.unread.first, self.wanted.first)), key=_use_number)

    def queue_of(self, segment: Segment) -> _Queue:
        return self.wanted if segment.tier else self.unread


class Tenants:
    """Give it only the segments that have a tenant."""

    def __init__(self, capacity_bytes: int, log: Log) -> None:
        self.accounts: dict[bytes, Account] = {}
        self.floods = Floods(capacity_bytes / REVIEWS_A_CAPACITY)
        self.quotas = log.quotas
        self.is_adopting = False  # what is stored now comes from another node
        self._share = 1.0  # of the blocks with one copy
        self._paired_share: float | None = 1.0  # of the copies of the others
        self.is_moving = True
        self._former_share = 1.0  # the most that it has had during the moves that are under way
        self._moved_shares: dict[bytes, float] = {}  # the same, with the room that has moved
        self._lent_bytes: dict[bytes, int] = {}
        self._idle: OrderedDict[bytes, None] = OrderedDict()
        self._suspects: dict[bytes, None] = {}  # that may be over their quotas

    def __del__(self) -> None:
        """The collector does not see segments, so it cannot undo their links."""
        for account in self.accounts.values():
            for queue in (account.unread, account.wanted):
                while queue.first:
                    queue.remove(queue.first)

    @property
    def with_blocks(self) -> int:
        return len(self.accounts) - len(self._idle)

    def account(self, tenant: bytes) -> Account:
        if (account := self.accounts.get(tenant)) is None:
            account = self.accounts[tenant] = Account()
            self._note_idle(tenant)
        return account

    def note_name(self, terms: Terms | None) -> None:
        if terms and terms.tenant and terms.tenant_name:
            self.account(terms.tenant).name = terms.tenant_name

    def count_held(self, segment: Segment, sign: int) -> None:
        """It has been listed, or with a `sign` of -1 removed."""
        account = self.account(tenant := segment.origin.tenant)
        account.blocks += sign * segment.count
        account.used_bytes += (size_bytes := sign * segment.total_bytes)
        account.paired_bytes += size_bytes if segment.origin.pair else 0
        if not account.blocks:
            self._note_idle(tenant)
        elif sign > 0:
            self._idle.pop(tenant, None)
            if tenant in self.quotas:
                self._suspects[tenant] = None

    def count_use(self, segment: Segment, is_hit: bool) -> None:
        """It was stored, or hit. Once there are accounts, give it those without a tenant too."""
        tenant, size = segment.origin.tenant, segment.total_bytes
        if not self.is_adopting:  # a move is no traffic of the tenant's
            self.floods.count(tenant, size, size)
        if tenant:
            self.account(tenant).stored += (not is_hit) * segment.count
            is_new = not (is_hit or self.is_adopting)
            if self.is_moving and is_new and (lost_share := self._lost_share) > 0:
                # The nodes that have the lost share have stored so much meanwhile.
                for_one = lost_share / max(self._most_share, lost_share / MOST_FOR_ONE)
                self.move_room(tenant, -size * for_one, down_to=self._share)

    def count_reloaded(self, segment: Segment, blocks: int) -> None:
        """So many of its blocks were sent to a replica. A match alone saves no computing."""
        if tenant := segment.origin.tenant:
            self.account(tenant).hits += blocks

    def enqueue(self, segment: Segment) -> None:
        account = self.account(segment.origin.tenant)
        account.queued_bytes += segment.total_bytes
        account.queue_of(segment).insert(segment, None)
        if segment.pinned and segment.origin.tenant in self.quotas:  # its retention has ended
            self._suspects[segment.origin.tenant] = None

    def dequeue(self, segment: Segment) -> None:
        account = self.accounts[segment.origin.tenant]
        account.queued_bytes -= segment.total_bytes
        account.queue_of(segment).remove(segment)

    def split(self, head: Segment, tail: Segment) -> None:
        self.accounts[head.origin.tenant].queue_of(head).insert(tail, head)

    # Floods

    def is_contested(self, tenant: bytes) -> bool:
        """Whether it floods the node, while others use that too."""
        return self.floods.is_contested and tenant in self.floods.flooding

    def overdrawn(self, capacity_bytes: int) -> list[Account]:
        """Those that flood and have more than they are owed, the largest first. With a quota, the
        operator has said what a tenant may have."""
        free = [
            tenant for tenant in sorted(self.floods.flooding) if self.quota_bytes(tenant) is None
        ]
        owed_bytes = self.floods.owed_share * capacity_bytes
        accounts = [each for each in map(self.account, free) if each.queued_bytes > owed_bytes]
        return sorted(accounts, key=attrgetter("queued_bytes"), reverse=True)

    # Quotas

    def quota_bytes(self, tenant: bytes, paired: float | None = None) -> int | None:
        """This node's part, if so much of what the tenant has here is `paired`. By default that is
        as in memory."""
        quota = self.quotas.get(tenant)
        if quota is None or quota.size_bytes == NO_QUOTA:
            return None
        if paired is None and (account := self.accounts.get(tenant)):
            paired = account.paired_bytes / max(account.used_bytes, 1)
        share = self._share_for(paired) if paired else self._share
        if (lent_bytes := self._lent_bytes.get(tenant)) and self._paired_share and quota.size_bytes:
            share = min(share, max(self._paired_share - lent_bytes / quota.size_bytes, self._share))
        if self.is_moving:
            share = max(share, self._moved_shares.get(tenant, self._former_share))
        return round(quota.size_bytes * share)

    def room_bytes(self, tenant: bytes) -> int | None:
        """The most that one offload may bring, since any more would evict its own blocks."""
        if (quota_bytes := self.quota_bytes(tenant)) is None:
            return None
        return max(quota_bytes - self.account(tenant).retained_bytes, 0)

    def follow_share(self, share: float, paired_share: float | None, is_moving: bool) -> None:
        """The node's, of its store. `paired_share` is None while it is being worked out."""
        if (share, paired_share, is_moving) == (self._share, self._paired_share, self.is_moving):
            return
        if not (self.is_moving and is_moving):
            self._former_share, self._moved_shares = self._most_share, {}
        elif self._most_share > self._former_share:
            self._former_share = self._most_share
        self._moved_shares = {
            t: max(own, self._most_share) for t, own in self._moved_shares.items()
        }
        self._share, self._paired_share, self.is_moving = share, paired_share, is_moving
        self.review_quotas()

    def borrowed(self) -> Iterator[tuple[bytes, int]]:
        """The tenants, each with its bytes. Only memory counts, since drives go on listing blocks
        that have expired. Nothing does during a move, when other nodes may have the same."""
        if self.is_moving or self._paired_share is None or self._paired_share >= self._share:
            return
        for tenant in filter(self.accounts.__contains__, self.quotas):
            used_bytes = min(self.accounts[tenant].used_bytes, self.quota_bytes(tenant) or 0)
            if (size_bytes := used_bytes - (self.quota_bytes(tenant, 1.0) or 0)) > 0:
                yield tenant, size_bytes

    def lend(self, lent_bytes: dict[bytes, int]) -> None:
        """As `Borrowing.lent_bytes`."""
        if lent_bytes is not self._lent_bytes:
            self._lent_bytes = lent_bytes
            self._suspects |= dict.fromkeys(filter(self.accounts.__contains__, lent_bytes))

    def move_room(self, tenant: bytes, size_bytes: float, down_to: float = 0.0) -> None:
        """So much has come from other nodes, or if it is negative has gone to them."""
        if self.is_moving and (quota := self.quotas.get(tenant)) and quota.size_bytes:
            own = self._moved_shares.get(tenant, self._former_share)
            self._moved_shares[tenant] = max(own + size_bytes / quota.size_bytes, min(own, down_to))

    def review_quotas(self) -> None:
        self._suspects = dict.fromkeys(filter(self.accounts.__contains__, self.quotas))

    def excess(self) -> tuple[Segment, int] | None:
        """The next segment that a tenant must give up for its quota, and the bytes still to go."""
        while self._suspects:
            tenant = next(reversed(self._suspects))
            account, quota_bytes = self.account(tenant), self.quota_bytes(tenant)
            if quota_bytes is not None and account.used_bytes > quota_bytes:
                for segment in account.oldest():
                    return segment, account.used_bytes - quota_bytes
            self._suspects.popitem()
        return None

    @property
    def _most_share(self) -> float:
        return max(self._share, self._paired_share or 0.0)

    @property
    def _lost_share(self) -> float:
        return 0.0 if self._paired_share is None else self._former_share - self._most_share

    def _share_for(self, paired: float) -> float:
        if self._paired_share is None:
            return UNKNOWN_SHARE
        if not (self._share and self._paired_share):
            return paired * self._paired_share + (1 - paired) * self._share
        return 1 / (paired / self._paired_share + (1 - paired) / self._share)

    def _note_idle(self, tenant: bytes) -> None:
        self._idle[tenant] = None
        if len(self._idle) > MAX_IDLE_TENANTS:
            del self.accounts[self._idle.popitem(last=False)[0]]
