"""How far a task has got, and so how much longer it may wait. Pure: no I/O and no clock.

Only these methods change it.
"""

from math import inf

from msgspec import Struct

from kvpact.backends.store_date import Span
from kvpact.timing import HEARTBEAT_S, LOG_POLL_S, OVERDUE_S, QUIET_S, SHORT_WAIT_S, STILL_S


class Progress(Struct, gc=False):
    taken_s: float = 0.0  # when the executor took the call
    deadline_s: float = inf  # the caller's
    moved_s: float = 0.0  # when it, or a rival that it waits for, last got any further
    answered_s: float = 0.0  # when a node last answered, if only to say that it must wait
    long_transfer_s: float = -inf  # when it, or a rival ahead of it, last had one under way
    troubled: bool = False  # it has lost blocks, or stood still for QUIET_S
    met_rival: bool = False
    patient: bool = True  # still willing to wait for rivals' verdicts
    stopped: int = 0  # why it was stopped early, as a code
    sure_until_s: float = inf  # for its hits: no ban that it has not heard of succeeds before this
    rounds: int | None = None  # of witnesses, that had begun before its first request
    dates: Span | None = None  # of an offload with an expiry, as witnesses have found them
    _unwatched_s: float = 0.0
    _stalled_s: float = 0.0  # in all, before answers that were overdue
    _was_long: bool = False  # a transfer of its own, or of a rival that it has waited out

    @property
    def patient_until_s(self) -> float:
        """Until when it waits for rivals: STILL_S from its call, or longer while it or a rival has
        a long transfer under way, and until the next rival can have shown that its own is long.

        After a fault it gets no extra time, or waits on one node after another would add up. A node
        is told OVERDUE_S more than this, and spends that only on rivals that make progress.
        """
        longer_s = 0.0 if self.troubled else self.long_transfer_s + QUIET_S + OVERDUE_S
        return max(self.taken_s + STILL_S, longer_s)

    def spare_s(self, now: float) -> float:
        """How long it may yet wait for silent seconds. Time that a rival or a fault has cost it
        counts against that, but a second always gets a moment to answer."""
        is_held_up = self.met_rival or self.troubled
        unspent_s = STILL_S + OVERDUE_S - self._stalled_s
        left_s = self.patient_until_s + OVERDUE_S - now if is_held_up else unspent_s
        least_s = min(max(left_s, 0.0) + HEARTBEAT_S, OVERDUE_S)
        return min(max(left_s, least_s), STILL_S)

    def longest_still_s(self, unwatched_s: float) -> float:
        """`unwatched_s` is how much of a node's silence has passed while the executor waited for a
        core. It is then slow to find the node silent, and must not give up first: it would never
        get to those that are well."""
        self._unwatched_s = max(self._unwatched_s, unwatched_s)
        return STILL_S + max(self._unwatched_s - HEARTBEAT_S, 0.0)

    def moved(self, at_s: float, sending_since_s: float = inf) -> None:
        self.moved_s = max(self.moved_s, at_s)
        if sending_since_s < (inf if self._was_long else self.moved_s - SHORT_WAIT_S):
            self.long_transfer_s, self._was_long = self.moved_s, True

    def copied(self, at_s: float, heartbeats: int) -> None:
        """A second copy has got further, as it has in so many heartbeats."""
        self.moved_s = max(self.moved_s, at_s)
        if self._was_long or heartbeats * HEARTBEAT_S > SHORT_WAIT_S:
            self.long_transfer_s = max(self.long_transfer_s, at_s)

    def answered(self, now: float, rival_still_s: float = 0.0) -> None:
        """If the answer is to wait for a rival, that one's progress counts as its own.

        News of a long transfer ages with each waiter that passes it on. That is no fault, for as
        long as the transfer prolongs the wait."""
        is_following = self.met_rival and now < self.long_transfer_s + QUIET_S + OVERDUE_S
        since_s = max(self.moved_s, self.answered_s) if is_following else self.moved_s
        self.troubled |= now - since_s > QUIET_S
        self._stalled_s += now - since_s if now - since_s > OVERDUE_S else 0.0
        self.moved_s, self.answered_s = max(self.moved_s, now - rival_still_s), now

    def follow_long_transfer(self, rivals_s: float) -> None:
        self.met_rival, self.long_transfer_s = True, max(self.long_transfer_s, rivals_s)

    def outlasted_rival(self, now: float) -> None:
        """If that one's transfer was long, this offload's own continue it. Those behind it could
        not otherwise bridge the time in which a transfer shows that it is long."""
        if self.met_rival and now - self.long_transfer_s < QUIET_S:
            self.moved_s, self.long_transfer_s, self._was_long = now, now, True

    def waited_in_vain(self) -> None:
        """There is one wait for each operation, and not one for each batch."""
        self.patient = False

    def heard_of_bans(self, at_s: float) -> None:
        """Of all until then, in a store that announces none. See BAN_WAIT_S."""
        self.sure_until_s = at_s + LOG_POLL_S

    def began_after(self, rounds: int) -> int:
        """Only the first call counts."""
        if self.rounds is None:
            self.rounds = rounds
        return self.rounds

    def dated(self, dates: Span) -> None:
        self.dates = dates

    def lost_blocks(self) -> None:
        self.troubled = True

    def stop(self, code: int) -> None:
        self.stopped = self.stopped or code
