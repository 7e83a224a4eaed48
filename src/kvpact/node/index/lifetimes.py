"""When a write ends on a node. Pure: no I/O and no clock. Any thread may ask.

One rule for all places that hold a write: staged, orphaned, published or superseded, in a parcel or
on a drive. Each asks here before it serves, gives or spares one, and nothing else in a node asks
the log about a write. What only one request passes over is in `hiding.py`.
"""

from collections.abc import Callable, Sequence
from math import inf

from kvpact.node.index.hiding import Described
from kvpact.protocol import details
from kvpact.protocol.expiries import Expiries
from kvpact.protocol.revocations import Log
from kvpact.sizes import MAX_KEYS

REVOKED_S = -inf  # the end of a write that the log has revoked


class Lifetimes:
    def __init__(self, log: Log, clock: Callable[[], float] = float) -> None:
        """`clock` is as `Index.clock_s`."""
        self.clock, self.expiries, self._log = clock, Expiries(log), log

    def end_s(self, write: Described, stamps: Sequence[int]) -> float:
        """Of the first of these writes of one offload to end, on the node's timer."""
        log, end_s = self._log, write.expires_s
        if (log.erasing and log.erases(write)) or (log.has_withdrawals and self._withdraws(stamps)):
            return REVOKED_S
        if end_s <= log.horizon_s and write.date_s == inf:  # only writes of 0.11 have no date
            end_s = min(end_s, self.clock())
        return min([end_s, *map(self.expiries.of, stamps)]) if self.expiries.count else end_s

    def has_ended(self, write: Described, stamps: Sequence[int]) -> bool:
        """Whether any of them has."""
        return (end_s := self.end_s(write, stamps)) < inf and end_s <= self.clock()

    def cause(self, write: Described, stamp: int) -> int:
        """Why it has ended, as in `details.py`, or 0."""
        if (end_s := self.end_s(write, (stamp,))) > (clock_s := self.clock()):
            return 0
        is_over = end_s != REVOKED_S or min(write.expires_s, self.expiries.of(stamp)) <= clock_s
        return details.EXPIRED if is_over else details.REVOKED

    def _withdraws(self, stamps: Sequence[int]) -> bool:
        first, last = min(stamps), max(stamps)
        if last - first < MAX_KEYS and not self._log.withdraws_any(first, last):
            return False
        return any(map(self._log.is_withdrawn, stamps))
