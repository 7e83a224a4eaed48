"""Whether a reload is worth trying, by the speed of the last ones. Pure: the time is given.

A reload that misses its deadline costs its request the wait and then the recomputation too. So
while the store is slow, only a short *trial* goes now and then, to see whether that has ended.
"""

from math import inf

from kvpact.adapters.deadlines import Deadlines

TOO_SLOW = "too_slow"  # among the causes of an engine's misses
FAILURES_TO_SKIP = 2  # one may be a hiccup, or a single slow node
FIRST_GAP_S, LONGEST_GAP_S = 1.0, 8.0  # between trials
TRIAL_SHARE = 1 / 4  # of a request's hits


class Prospects:
    def __init__(self, deadlines: Deadlines) -> None:
        self._deadlines = deadlines
        self._failures = 0  # reloads in vain, since the last that was quicker than computing
        self._seconds_per_token = 0.0  # of the store, since the first of those
        self._trial_at, self._gap_s = -inf, FIRST_GAP_S

    def worth_reloading(self, tokens: int, unit: int, now: float) -> int:
        """How many of these stored tokens. If not all, it is a multiple of `unit`."""
        if not self._is_hopeless(tokens):
            return tokens
        if now < self._trial_at:
            return 0
        # An engine may refuse so short a reload, and the trials must not end for that.
        share = TRIAL_SHARE if now < self._trial_at + LONGEST_GAP_S else 1
        return min(max(int(tokens * share) // unit, 1) * unit, tokens)

    def note_start(self, tokens: int, now: float) -> None:
        if self._failures >= FAILURES_TO_SKIP and now >= self._trial_at:
            self._gap_s = min(2 * self._gap_s, LONGEST_GAP_S)
            self._trial_at = now + self._deadlines.for_reload(tokens) + self._gap_s

    def note_end(self, tokens: int, took_s: float, is_late: bool, now: float) -> None:
        """A reload has brought so many tokens. One that `is_late` was cut short, or shed."""
        each_s = took_s / tokens if tokens else inf
        if is_late and took_s >= self._deadlines.for_reload(tokens):
            self._failures, self._seconds_per_token = self._failures + 1, each_s
            self._trial_at = max(self._trial_at, now + FIRST_GAP_S)
        elif each_s <= self._deadlines.seconds_per_token:
            self._failures, self._trial_at, self._gap_s = 0, -inf, FIRST_GAP_S
        else:  # a short reload is slow by the token, however quick the store
            self._seconds_per_token = min(self._seconds_per_token, each_s)

    def _is_hopeless(self, tokens: int) -> bool:
        if self._failures < FAILURES_TO_SKIP or not tokens:
            return False
        return tokens * self._seconds_per_token > self._deadlines.for_reload(tokens)
