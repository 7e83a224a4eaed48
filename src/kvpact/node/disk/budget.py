"""How many bytes a drive may take, so that it lasts. Pure: no I/O and no clock.

Bytes are earned evenly, and some can be saved, so quiet hours pay for a peak.
"""

from math import inf
from typing import NamedTuple

from kvpact.sizes import parse_size

DAY_S = 86_400
SAVED_S = DAY_S // 4


class Allowance(NamedTuple):
    """As `--disk-writes` gives it."""

    bytes_a_day: float = inf  # for each drive
    share: float | None = None  # or else this much of what the node stores, for all of them

    @classmethod
    def parse(cls, text: str) -> "Allowance":
        try:
            if not text.endswith("%"):
                return cls(inf if text == "unlimited" else parse_size(text))
            if 0 < (percent := float(text[:-1])) < inf:
                return cls(share=percent / 100)
        except ValueError:
            pass
        raise ValueError(
            f"--disk-writes is {text[:40]!r}; give the bytes for a day, as in 20TB, a share of "
            "what the node stores, as in 10%, or `unlimited`"
        )


class Budget:
    def __init__(self, rate: float, most_bytes: float, now: float, spare_bytes: float = 0) -> None:
        """It earns `rate` bytes as `now` rises by one. That may count seconds, or stored bytes."""
        if not rate > 0:
            raise ValueError(f"a drive's budget must be more than 0, not {rate}")
        self.most_bytes = most_bytes
        self._rate, self._now = rate, now
        self._spare_bytes = inf if rate == inf else min(spare_bytes, most_bytes)

    @classmethod
    def daily(cls, bytes_a_day: float, now: float, spare_bytes: float = 0) -> "Budget":
        """`inf` stands for no limit."""
        return cls(bytes_a_day / DAY_S, bytes_a_day / DAY_S * SAVED_S, now, spare_bytes)

    def spare_bytes(self, now: float) -> float:
        """Below 0 while it is in debt."""
        if now > self._now:
            earned = (now - self._now) * self._rate
            self._spare_bytes, self._now = min(self._spare_bytes + earned, self.most_bytes), now
        return self._spare_bytes

    def allows(self, count: float, now: float) -> bool:
        """More than can be saved needs full savings, and leaves a debt."""
        return self.spare_bytes(now) >= min(count, self.most_bytes)

    def take(self, count: int, now: float, kept_bytes: float = 0) -> bool:
        """Spends the bytes, if that leaves so many."""
        if allowed := self.allows(count + kept_bytes, now):
            self.charge(count, now)
        return allowed

    def charge(self, count: int, now: float) -> None:
        """For bytes that were written without asking, such as summaries."""
        self._spare_bytes = self.spare_bytes(now) - count
