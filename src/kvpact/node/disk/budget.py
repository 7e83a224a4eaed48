"""How many bytes a drive may take, so that it lasts. Pure: no I/O and no clock.

Bytes are earned evenly, and up to `SAVED_S` of them can be saved, so quiet hours pay for a peak. It
begins with none, so restarts gain nothing: a drive is never ahead of its bytes a day.
"""

from math import inf

DAY_S = 86_400
SAVED_S = DAY_S // 4


class Budget:
    def __init__(self, bytes_a_day: float, now: float) -> None:
        """`inf` stands for no limit."""
        if not bytes_a_day > 0:
            raise ValueError(f"a drive's bytes a day must be more than 0, not {bytes_a_day}")
        self._bytes_a_second = bytes_a_day / DAY_S
        self._most_bytes = self._bytes_a_second * SAVED_S
        self._spare_bytes = inf if bytes_a_day == inf else 0.0
        self._now = now

    def spare_bytes(self, now: float) -> float:
        """Below 0 while it is in debt."""
        if now > self._now:
            earned = (now - self._now) * self._bytes_a_second
            self._spare_bytes, self._now = min(self._spare_bytes + earned, self._most_bytes), now
        return self._spare_bytes

    def take(self, count: int, now: float) -> bool:
        """Spends the bytes if they are spare. A block that is larger than can be saved needs full
        savings, and leaves a debt: the one case in which a drive gets ahead."""
        if allowed := self.spare_bytes(now) >= min(count, self._most_bytes):
            self._spare_bytes -= count
        return allowed

    def charge(self, count: int, now: float) -> None:
        """For bytes that were written without asking, such as summaries."""
        self._spare_bytes = self.spare_bytes(now) - count
