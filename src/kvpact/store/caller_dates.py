"""What the dates on one link tell the node of its own clock (see rewinds.py)."""

import logging
from math import inf
from typing import TYPE_CHECKING

from kvpact.timing import SUSPECT_S

if TYPE_CHECKING:
    from kvpact.store.session import Session

LEAD_KEPT_S = 60.0  # after that a lower lead may be a clock's drift, and not a delay

log = logging.getLogger(__name__)


class CallerDates:
    def __init__(self, session: "Session") -> None:
        self._session, self._node = session, session.node
        self._opened_s = self._noted_s = self._node.clock()
        self._lead_s = -inf
        self._is_asking = False

    def hear(self, unix_s: float, dated_after_s: float | None = None) -> None:
        """Any date was read about after the link opened."""
        node, now = self._node, self._node.clock()
        node.hear_date(unix_s)
        lead_s, rewinds = unix_s - now, node.rewinds
        if lead_s > self._lead_s + SUSPECT_S / 2 or now > self._noted_s + LEAD_KEPT_S:
            self._lead_s, self._noted_s = lead_s, now
            if rewinds.note(lead_s, now):
                self._suspect(now)
        if rewinds.suspected_s:
            rewinds.confirm(lead_s, dated_after_s or self._opened_s, now)
            if not rewinds.suspected_s:
                log.info("a caller's date runs as before, so earlier plain keys hit again")
            elif dated_after_s is None:
                self.ask()

    def ask(self) -> None:
        """For a fresh date, if that may end a suspicion."""
        now = self._node.clock()
        if self._is_asking or not self._node.rewinds.would_clear(self._lead_s, now):
            return

        def answered(unix_s: float | None) -> None:
            self._is_asking = False
            if unix_s is not None:
                self.hear(unix_s, now)

        self._is_asking = True
        self._session.echo(answered)

    def _suspect(self, now: float) -> None:
        self._node.index.clock_s = now  # or the write that brought this date would be suspected
        log.warning(
            "a caller's date is far ahead, as after a return to a snapshot; earlier plain keys "
            "miss, unless another's date shows that only that clock is wrong"
        )
        for session in list(self._node.clients):
            session.dates.ask()
