"""What an LRU of the same size would hold, and which identities do worse than under one. Pure: no
I/O and no clock.

An LRU holds the blocks that were used last, as many as fit. So the node notes the *period* in which
each block was last used, whether or not it still holds the block, and keeps count of the latest
periods that fit. An LRU would hold just the blocks of those.
"""

from collections import OrderedDict
from math import exp

from msgspec import Struct

from kvpact.node.memory.segment import Period

PERIODS_A_CAPACITY = 64
# Each identity is owed this share of the hits that an LRU would give it. It is under 1, since
# eviction may give up a few hits now for more later.
OWED_SHARE = 0.9
# The same, while it is behind. It is nearly 1, so that catching up is slow: the shelter ends then,
# which may cost hits again.
OWED_SHARE_IN_DEBT = 0.99
# An identity is also forgiven this share of the bytes that it writes, times its share of the node's
# writes. So a node's only identity may fall one point of hit ratio behind: sheltering it makes the
# whole node an LRU, which one unlucky miss should not do. One that writes a tenth of the bytes is
# cheap to shelter, and may fall only a tenth of a point behind.
FORGIVEN_SHARE = 0.01
# Credit fades sooner than debt, or a good period would excuse a long bad one after it.
CREDIT_HALF_LIFE_TURNOVERS, DEBT_HALF_LIFE_TURNOVERS = 4, 32
MAX_ACCOUNTS = 1 << 14


class _Account(Struct, gc=False):
    balance_bytes: float  # the identity's hits, less those that it is owed
    clock: int  # when that was so
    written_share: float = 0.0  # of the node's bytes, over about the last turnover


class Lru:
    def __init__(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._periods: OrderedDict[Period, None] = OrderedDict()  # not empty; the oldest first
        self._latest = Period()
        self._held_bytes = 0
        self._accounts: OrderedDict[bytes, _Account] = OrderedDict()  # by identity

    def use(self, size: int, last: Period | None) -> Period:
        """Blocks that were last used in the period `last` are used again. Returns the new one."""
        self.forget(size, last)
        period = self._latest
        if not 0 < period.held_bytes * PERIODS_A_CAPACITY <= self._capacity_bytes:
            period = self._latest = Period()
            self._periods[period] = None
        period.held_bytes += size
        self._held_bytes += size
        return period

    def forget(self, size: int, period: Period | None) -> None:
        """For blocks that an LRU would have dropped too."""
        if period and period.held_bytes:
            size = min(size, period.held_bytes)
            period.held_bytes -= size
            self._held_bytes -= size
            if not period.held_bytes:
                del self._periods[period]

    def keep_under(self, limit_bytes: int) -> None:
        while self._periods and self._held_bytes >= limit_bytes:
            oldest = next(iter(self._periods))
            self.forget(oldest.held_bytes, oldest)

    def compare(
        self, identity: bytes, size: int, last: Period | None, hit: bool, clock: int
    ) -> None:
        """Blocks that were last used in the period `last` were wanted again."""
        account = self._account(identity, clock)
        owed_share = OWED_SHARE_IN_DEBT if account.balance_bytes < 0 else OWED_SHARE
        account.balance_bytes += size * (hit - owed_share * would_hold(last))

    def count_write(self, identity: bytes, size: int, clock: int) -> None:
        account = self._account(identity, clock)
        account.written_share += size / self._capacity_bytes
        account.balance_bytes += size * FORGIVEN_SHARE * account.written_share

    def is_owed(self, identity: bytes) -> bool:
        """Whether it has had too few hits."""
        account = self._accounts.get(identity)
        return account is not None and account.balance_bytes < 0

    def _account(self, identity: bytes, clock: int) -> _Account:
        account = self._accounts.pop(identity, None) or _Account(0.0, clock)
        self._accounts[identity] = account
        if len(self._accounts) > MAX_ACCOUNTS:
            self._accounts.popitem(last=False)
        in_debt = account.balance_bytes < 0
        half_life = DEBT_HALF_LIFE_TURNOVERS if in_debt else CREDIT_HALF_LIFE_TURNOVERS
        turnovers = (clock - account.clock) / self._capacity_bytes
        account.balance_bytes *= 0.5 ** (turnovers / half_life)
        account.written_share *= exp(-turnovers)
        account.clock = clock
        return account


def would_hold(period: Period | None) -> bool:
    return period is not None and period.held_bytes > 0
