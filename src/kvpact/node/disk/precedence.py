"""Whose turn it is to write to a drive. Pure: no I/O, and time is given.

One rule: the replicas' blocks go first. *Background* work gets the time that they leave, and a
small share of the drive's time if they leave none. That work is the blocks of moves, the wipes, and
copying that no write has to wait for yet.
"""

from kvpact.timing import VERDICT_S

BACKGROUND_SHARE = 1 / 8
MOST_CREDIT_S = 0.25  # so background work that begins late does not make up for the past


class Precedence:
    def __init__(self) -> None:
        self._credit_s = 0.0  # of background work
        self._began_s: float | None = None  # the call that is open
        self._is_background = False

    @property
    def background_is_due(self) -> bool:
        """Even if the replicas' blocks wait."""
        return self._credit_s > 0

    def begin(self, now: float, is_background: bool, do_replicas_wait: bool) -> None:
        self._began_s, self._is_background = now, is_background
        if not do_replicas_wait:  # time that nobody else wanted leaves no debt
            self._credit_s = 0.0

    def end(self, now: float) -> None:
        """The drive is free."""
        if self._began_s is not None:
            took_s, self._began_s = min(now - self._began_s, VERDICT_S), None  # or it has hung
            rate = -1 if self._is_background else BACKGROUND_SHARE / (1 - BACKGROUND_SHARE)
            self._credit_s = min(self._credit_s + rate * took_s, MOST_CREDIT_S)
