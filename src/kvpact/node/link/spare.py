"""Turns for what nobody waits for, in the time that the replicas leave. Pure: no I/O and no clock.

They have gauges of their own. So a slow node at the other end never shrinks the replicas' window,
and a backlog here is never taken for an overload.
"""

from math import inf

from kvpact.node.link.turns import Transfer, Turns, _Job
from kvpact.protocol.messages import Job

# A link that is always full still gives one turn this often. That is about a fiftieth of its time.
LONGEST_GAP_S = 0.1
WIDENING = 3  # a frame waits for a turn at both its ends, which a tight window does not cover


class SpareTurns(Turns):
    def __init__(self, first: Turns) -> None:
        """`first` has the replicas' turns in the same direction."""
        super().__init__(stretch=0)
        self._first, self.path.widening = first, WIDENING
        self.hosts = first.hosts
        self._granted_s = -inf

    def sheds(self, asked: Job) -> bool:
        return False

    def _thin_out(self) -> None:
        pass

    def _choose(self, now: float) -> tuple[_Job, Transfer] | None:
        first = self._first
        in_flight = first._flying_bytes and first._flying_bytes + self._flying_bytes
        is_taken = first._queue or in_flight >= self.path.window_bytes
        if is_taken and now < self._granted_s + LONGEST_GAP_S:
            return None
        return super()._choose(now)

    def _grant(self, job: _Job, transfer: Transfer, now: float) -> None:
        self._granted_s = now
        super()._grant(job, transfer, now)
