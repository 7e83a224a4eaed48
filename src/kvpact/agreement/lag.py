"""The one detector of peers that are silent or lag.

A peer whose link is slow or loses packets is never silent for long, yet each hop of an operation
waits for it. So each member adds up the time in which the peer's news is overdue, and lets the sum
fall while the news is fresh. The peer *lags* once the sum is what a silence of `SUSPECT_S` would
give. One shorter hiccup is never enough.

Each side echoes the other's clock, so no two clocks need agree, or even run while one is paused.
"""

from math import inf

from kvpact.timing import NEWS_S, SUSPECT_S

LIMIT_S = SUSPECT_S - NEWS_S
FORGIVEN = 0.25  # seconds of lag, for each second without any


class Contact:
    """What a member knows of its link with one peer."""

    def __init__(self, now: float) -> None:
        self.heard_s = now
        self._hop_s = 0.0  # half of the latest round trip
        self._ahead_s = inf  # the peer's clock as last heard, less this member's
        self._starved = False
        self._judged_s = now
        self._lag_s = 0.0

    def hear(self, sent_s: float, echo_s: float, starved: bool, now: float) -> None:
        """`sent_s` is on the peer's clock. `echo_s` is the peer's `echo`, or `inf` for none."""
        self.heard_s, self._ahead_s, self._starved = now, sent_s - now, starved
        if echo_s < inf:
            self._hop_s = max(0.0, now - echo_s) / 2

    def echo(self, now: float) -> float:
        """The peer's time on its last message, plus how long this member has held that.
        Sent back at once, it is one round trip old on arrival."""
        return now + self._ahead_s

    def lags(self, now: float, starved: bool) -> bool:
        """Call it on every tick. Only a peer that is overdue at this moment can lag. While either
        end is short of cores, delay is overload, which a new epoch would only add to."""
        passed_s, self._judged_s = now - self._judged_s, now
        age_s = 0.0 if starved or self._starved else now - self.heard_s + self._hop_s
        overdue_s = min(max(age_s - NEWS_S, 0), passed_s)
        lag_s = self._lag_s + overdue_s - FORGIVEN * (passed_s - overdue_s)
        self._lag_s = min(max(lag_s, 0), LIMIT_S)
        return lag_s > LIMIT_S
