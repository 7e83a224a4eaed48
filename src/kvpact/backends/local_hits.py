"""Holds back hits of expiring blocks from a node on the executor's own machine.

If that machine has stood still, the node's timer and the executor's dates are behind together, and
neither can tell. Only another machine can. So such a hit counts once one of those has said its
clocks, in answer to a question that left no earlier than the read. So does an offload's
last step, since its writes have got their date from the executor.

An absent node must stop no block on another, so a hit also counts if none answers in time.
"""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

from kvpact.backends.store_date import StoreDate
from kvpact.timing import OVERDUE_S


class _Held(NamedTuple):
    sent_s: float
    until_s: float
    release: Callable[[bool], None]


class LocalHits:
    """All times are uptimes of the executor."""

    def __init__(self, store_date: StoreDate, uptime: Callable[[], float]) -> None:
        self._store_date, self._uptime = store_date, uptime
        self._held: list[_Held] = []
        self._asked_s = self._given_up_s = -inf

    def expect(self, sent_s: float) -> None:
        """A read has left then that may need the answer, so the two can be under way together."""
        if self._asked_s < sent_s:
            self._ask()

    def hold(self, sent_s: float, release: Callable[[bool], None]) -> None:
        """`release` is told whether the hits count. Those of one read are released in order."""
        self._held.append(_Held(sent_s, self._uptime() + OVERDUE_S, release))
        self.release_due()
        if self._held:
            self.expect(sent_s)

    def release_due(self) -> None:
        dates = self._store_date
        if self._held and not dates.has_other_machine:
            self._given_up_s = self._uptime()
        done_s, held = max(dates.confirmed_s, self._given_up_s), self._held
        self._held = [each for each in held if each.sent_s > done_s]
        for each in held:
            if each.sent_s <= done_s:
                each.release(dates.stood_still_s < each.sent_s)

    def tick(self) -> None:
        if self._held:
            late_s = [each.sent_s for each in self._held if each.until_s <= self._uptime()]
            self._given_up_s = max([self._given_up_s, *late_s])
            self.release_due()
        if self._held:  # the node that was asked may be away
            self._ask()

    def _ask(self) -> None:
        self._asked_s = self._uptime()
        self._store_date.ask_another_machine()
