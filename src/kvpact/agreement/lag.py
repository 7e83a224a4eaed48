"""The one detector of peers that are silent or lag.

A peer whose link is slow or loses packets is never silent for long, yet each hop of an operation
waits for it. So the time in which its news is overdue is added up, and is forgiven while it is not.
A sum that equals a silence of `SUSPECT_S` makes it a lagging peer. A shorter hiccup never does.
"""

from math import inf

from kvpact.timing import OVERDUE_S, SUSPECT_S

LIMIT_S = SUSPECT_S - OVERDUE_S
FORGIVEN = 0.25  # seconds of lag, for each second without any
CLOCK_DRIFT = 0.01  # far more than two machines' clocks have


class Contact:
    """What a rank knows of the link from one peer. All times are on the rank's own clock."""

    def __init__(self, now: float) -> None:
        self.heard_s = now
        self._news_s = now  # when the latest message was sent
        self._judged_s = now
        self._lag_s = 0.0

    def hear(self, sent_s: float, now: float) -> None:
        self.heard_s, self._news_s = now, max(self._news_s, sent_s)

    def lags(self, now: float) -> bool:
        """Call it on every tick. Only a peer that is overdue at this moment can lag."""
        passed_s, self._judged_s = now - self._judged_s, now
        overdue_s = min(max(now - self._news_s - OVERDUE_S, 0), passed_s)
        lag_s = self._lag_s + overdue_s - FORGIVEN * (passed_s - overdue_s)
        self._lag_s = min(max(lag_s, 0), LIMIT_S)
        return lag_s > LIMIT_S


class LeaderClock:
    """A follower's reading of the leader's clock, from the quickest message that it has had. The
    reading is behind by that message's delay, which the leader thus sees in the follower's."""

    def __init__(self) -> None:
        self._ahead_s = -inf  # of the follower's own clock
        self._set_s = 0.0

    def hear(self, leader_s: float, now: float) -> float:
        """When the message that bears this time was sent, on the follower's clock."""
        self._ahead_s = max(self._ahead_s - CLOCK_DRIFT * (now - self._set_s), leader_s - now)
        self._set_s = now
        return leader_s - self._ahead_s

    def at(self, own_s: float) -> float:
        """The leader's time at that time of the follower's; `inf` until it has been heard."""
        return own_s + self._ahead_s if self._ahead_s > -inf else inf
