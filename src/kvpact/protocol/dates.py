"""When an executor adds a horizon to the log. Pure: no I/O and no clock.

A horizon revokes the writes that expire before its time, on every node. So it is only ever made
for a time that the clock of every node has passed. It then revokes nothing that has not expired
by its own node's clock, however wrong the other machines' dates are.

A node says its date when a link opens, and its clock never jumps while it runs. Of a node that it
has not heard, the executor knows just that it has passed the last horizon.
"""

from collections.abc import Collection
from math import inf

from kvpact.protocol.horizons import horizon
from kvpact.protocol.revocations import Log

LEAST_PACE = 1 - 1e-4  # of one machine's clock against another's


class Dates:
    """Each `clock_s` is the time on the executor's steady clock. A *lead* is how far another clock
    is ahead of that, at least."""

    def __init__(self) -> None:
        self._leads_s: dict[str, float] = {}  # by node
        self._left_lead_s = inf  # of the nodes that have left the store, since they may come back
        self._common_lead_s = -inf  # of all nodes, as the horizons show

    def note(self, node: str, date_s: float, clock_s: float) -> None:
        self._leads_s[node] = date_s - LEAST_PACE * clock_s

    def of(self, node: str, clock_s: float) -> float:
        """What the node's clock had passed by then, or 0 if it has not been heard."""
        return LEAST_PACE * clock_s + self._leads_s.get(node, -LEAST_PACE * clock_s)

    def follow(self, log: Log, nodes: Collection[str], clock_s: float) -> None:
        """Call it often, with the store's log and its nodes."""
        if log.horizon_s:
            self._common_lead_s = max(self._common_lead_s, log.horizon_s - LEAST_PACE * clock_s)
        for node in self._leads_s.keys() - nodes:
            self._left_lead_s = min(self._left_lead_s, self._leads_s.pop(node))

    def due(self, log: Log, nodes: Collection[str], clock_s: float, date_s: float) -> list[bytes]:
        """The horizon to add now, if any. The executor's own `date_s` must have passed it too."""
        self.follow(log, nodes, clock_s)
        leads_s = [self._leads_s.get(node, self._common_lead_s) for node in nodes]
        least_s = min(leads_s, default=-inf)
        least_s = min(least_s, max(self._left_lead_s, self._common_lead_s))
        passed_s = min(LEAST_PACE * clock_s + least_s, date_s)
        over = [until_s + 1 for until_s in log.passing if until_s + 1 <= passed_s]
        return [horizon(max(over))] if over else []
