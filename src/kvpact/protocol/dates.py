"""When an executor adds a horizon to the log. Pure: no I/O and no clock.

A horizon revokes the writes that expire before its time, on every node. So it is only ever made
for a time that the clock of every node has passed. It then revokes nothing that has not expired
by its own node's clock, however wrong the other machines' dates are.

A node says its date when a link opens, and its clock never goes back. Of a node that it
has not heard, the executor knows just that it has passed the last horizon.

An executor of release 0.10 would not wait for debts to be paid. So nodes tell it a date at which no
horizon is due.
"""

from collections.abc import Collection, Iterable
from math import inf
from statistics import median_low

from kvpact.protocol.horizons import horizon
from kvpact.protocol.revocations import Log
from kvpact.protocol.rounds import MOST_LEADS
from kvpact.protocol.version import NAMES_LEVEL

LEAST_PACE = 1 - 1e-4  # of one machine's clock against another's
LEAST_SKEW_S = 0.25  # clocks that differ by less count as one


def told_lag_s(level: int) -> int:
    """By how much a node's dates are behind, in what it tells an executor and hears from it."""
    return 0 if level >= NAMES_LEVEL else 1 << 30


class Dates:
    """Each `clock_s` is the time on the executor's steady clock. A *lead* is how far another clock
    is ahead of that, at least."""

    def __init__(self) -> None:
        self._leads_s: dict[str, float] = {}  # by node
        self._left_lead_s = inf  # of the nodes that have left the store, since they may come back
        self._common_lead_s = -inf  # of all nodes, as the horizons show
        self._bounds_s: dict[str, tuple[float, float]] = {}  # of each lead, if the paces are equal

    def note(self, node: str, date_s: float, clock_s: float) -> None:
        self._leads_s[node] = date_s - LEAST_PACE * clock_s

    def measure(self, node: str, date_s: float, from_s: float, to_s: float) -> None:
        """That was its date at some moment between these two."""
        new = date_s - to_s, date_s - from_s
        old = self._bounds_s.get(node, new)
        low_s, high_s = max(old[0], new[0]), min(old[1], new[1])
        self._bounds_s[node] = (low_s, high_s) if low_s <= high_s else new

    def leads_over(self, node: str, others: Iterable[str]) -> tuple[float, ...]:
        """By how much their clocks are known to differ from its own. One that has not been heard
        may go with its own, or with most nodes'."""
        if not (own := self._bounds_s.get(node)):
            return (0.0,)
        usual, leads_s = median_low(self._bounds_s.values()), set[float]()
        for other in others:
            for low_s, high_s in (
                [self._bounds_s[other]] if other in self._bounds_s else [own, usual]
            ):
                # By the least no write ends late, and by the most none passes for a later one.
                least_s, most_s = low_s - own[1], high_s - own[0]
                leads_s |= {least_s, most_s} if max(least_s, -most_s) > LEAST_SKEW_S else {0.0}
        # A clock that was behind may have been set since.
        *lower, highest = sorted(leads_s | {max(*leads_s, 0.0)})
        return *lower[: MOST_LEADS - 1], highest

    def of(self, node: str, clock_s: float) -> float:
        """What the node's clock had passed by then, or 0 if it has not been heard."""
        return LEAST_PACE * clock_s + self._leads_s.get(node, -LEAST_PACE * clock_s)

    def follow(self, log: Log, nodes: Collection[str], clock_s: float) -> None:
        """Call it often, with the store's log and its nodes."""
        if log.horizon_s:
            self._common_lead_s = max(self._common_lead_s, log.horizon_s - LEAST_PACE * clock_s)
        for node in self._leads_s.keys() - nodes:
            self._left_lead_s = min(self._left_lead_s, self._leads_s.pop(node))
            self._bounds_s.pop(node, None)

    def due(self, log: Log, nodes: Collection[str], clock_s: float, date_s: float) -> list[bytes]:
        """The horizon to add now, if any. The executor's own `date_s` must have passed it too."""
        self.follow(log, nodes, clock_s)
        leads_s = [self._leads_s.get(node, self._common_lead_s) for node in nodes]
        least_s = min(leads_s, default=-inf)
        least_s = min(least_s, max(self._left_lead_s, self._common_lead_s))
        passed_s = min(LEAST_PACE * clock_s + least_s, date_s)
        over = [until_s + 1 for until_s in log.passing if until_s + 1 <= passed_s]
        return [horizon(max(over))] if over else []
