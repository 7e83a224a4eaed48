"""Whether a rank's links are slow. That tells an operation which is held up by a fault, and must
end soon, from one that is merely long."""

from math import inf

SLOW_S = 0.3  # for a round trip, or beyond a heartbeat's due time
MEMORY_S = 2.0
OVERDUE_S = 1.3  # leaves time to seal the epoch within the promised 2 s


class Pace:
    def __init__(self) -> None:
        self._slow_s = -inf
        self._offset_s = inf  # the leader's clock as last heard, less ours

    def observe(self, delay_s: float, now: float) -> None:
        if delay_s > SLOW_S:
            self._slow_s = now

    def slow(self, now: float) -> bool:
        return now - self._slow_s < MEMORY_S

    def heard(self, leader_s: float, now: float) -> None:
        offset_s = leader_s - now
        if self._offset_s < inf:  # by how much longer this message took than the last
            self.observe(self._offset_s - offset_s, now)
        self._offset_s = offset_s

    def echo(self, now: float) -> float:
        """The leader's time on its last message, plus how long this rank has held it. On arrival
        it is one round trip old, whatever the two clocks say."""
        return now + self._offset_s
