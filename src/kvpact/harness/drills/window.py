"""What a run did in one stretch of its time, in the terms that overload is judged by."""

import numpy as np

from kvpact.harness.drills.common import Result
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import Array
from kvpact.harness.report.waits import percentile, waits_ms


class Window:
    def __init__(self, result: Result, begin_s: float, end_s: float) -> None:
        """Rates are of the operations that ended in this time, and waits of those due in it."""
        self._result, self._seconds = result, end_s - begin_s
        outcomes = result.outcomes
        self._operations = operations = outcomes.operations
        self._due, self._ended = (
            (operations[column] >= begin_s * 1e6) & (operations[column] < end_s * 1e6)
            for column in ("due_us", "last_report_us")
        )
        self._reloads, self._offloads = (operations["kind"] == k for k in (t.RELOAD, t.OFFLOAD))
        # Blocks after a gap are of no use to a prefix.
        self._useful = outcomes.leading(outcomes.blocks["verdict"] >= t.STORED)
        # Nor are an offload's hits, as after a match that was turned away: they were recomputed.
        found = outcomes.count(outcomes.blocks["verdict"] == t.HIT) * self._offloads
        self._useful = np.maximum(self._useful - found, 0)
        # A request whose match was turned away counts once, as that match.
        excused = [result.history.causes.index(cause) for cause in ("", "absent", t.NO_MATCH)]
        self._failed = outcomes.count(~np.isin(outcomes.blocks["cause"], excused)) > 0

    def _per_s(self, which: Array) -> float:
        return float(self._useful[self._ended & which].sum()) / self._seconds

    @property
    def prefix_hits_per_s(self) -> float:
        return self._per_s(self._reloads)

    @property
    def stored_per_s(self) -> float:
        return self._per_s(self._offloads)

    @property
    def goodput_per_s(self) -> float:
        return self.prefix_hits_per_s + self.stored_per_s

    @property
    def least_share(self) -> float:
        """The goodput of the replica with the least, over the mean."""
        moving, replicas = self._reloads | self._offloads, self._result.history.plan.replicas
        each = [self._per_s(moving & (self._operations["replica"] == r)) for r in range(replicas)]
        return min(each) * replicas / (sum(each) or 1)

    def _p99_ms(self, which: Array) -> float:
        waits = waits_ms(self._result.history, self._result.outcomes)
        return percentile(waits[self._due & which], 99) or 0.0

    @property
    def reload_p99_ms(self) -> float:
        """Of those that were admitted, from when their request was due."""
        return self._p99_ms(self._reloads)

    @property
    def turned_away_p99_ms(self) -> float:
        took_ms = (self._operations["last_report_us"] - self._operations["last_submit_us"]) / 1000
        return percentile(took_ms[self._due & self._failed], 99) or 0.0

    @property
    def signalled_share(self) -> float:
        """Of the operations that failed, those that were told when to try again."""
        retry_after_us = self._operations["retry_after_us"][self._due & self._failed]
        return float((retry_after_us > 0).mean()) if len(retry_after_us) else 1.0

    def last_trouble_s(self, slow_ms: float) -> float:
        """When the last operation was due that failed, or whose reload took longer than this."""
        slow = self._reloads & (waits_ms(self._result.history, self._result.outcomes) > slow_ms)
        due_us = self._operations["due_us"][self._due & (self._failed | slow)]
        return float(due_us.max(initial=0)) / 1e6
