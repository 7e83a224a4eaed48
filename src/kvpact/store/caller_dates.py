"""What the dates on one link tell the node of its own clock (see rewinds.py)."""

import logging
from math import inf
from typing import TYPE_CHECKING

from kvpact.timing import SUSPECT_S
from kvpact.wire.store_messages import Clocks

if TYPE_CHECKING:
    from kvpact.store.session import Session

LEAD_KEPT_S = 60.0  # after that a lower lead may be a clock's drift, and not a delay

log = logging.getLogger(__name__)


class CallerDates:
    def __init__(self, session: "Session") -> None:
        self._session, self._node = session, session.node
        self._opened_s = self._noted_s = self._node.clock()
        self._lead_s = -inf
        self._clocks: Clocks | None = None  # the latest
        self._clock_lead_s = -inf  # by those
        self._is_asking = False

    def hear(self, unix_s: float, vouched_s: float = inf, is_fresh: bool = False) -> None:
        node, now = self._node, self._node.clock()
        node.hear_date(unix_s)
        lead_s = unix_s - now
        if is_fresh or lead_s > self._lead_s + SUSPECT_S / 2 or now > self._noted_s + LEAD_KEPT_S:
            has_fallen, self._noted_s = lead_s < self._lead_s - SUSPECT_S, now
            if not is_fresh and (has_fallen or node.rewinds.may_be_held_up(lead_s)):
                self._lead_s = max(self._lead_s, lead_s)
                if self._session.use:
                    self._ask_for_clocks()
            else:
                self._lead_s = lead_s
                if node.rewinds.note(lead_s, now, vouched_s):
                    self._suspect(now)
        if node.rewinds.suspected_s:
            self._confirm(node.rewinds.since_s(lead_s), self._opened_s)
            self.ask()

    def hear_clocks(self, clocks: Clocks) -> None:
        self._clocks, self._clock_lead_s = clocks, clocks.clock_s - self._node.clock()
        self._noted_s = self._lead_s = -inf  # its date may have been set back
        self._take_clocks(self._opened_s)

    def ask(self) -> None:
        """For fresh clocks, if they may end a suspicion."""
        rewinds, now = self._node.rewinds, self._node.clock()
        since_s = min(rewinds.since_s(self._lead_s), self._machine_since_s())
        if rewinds.would_clear(since_s, now) or (self._session.use and not self._clocks):
            self._ask_for_clocks()

    def _ask_for_clocks(self) -> None:
        if self._is_asking:
            return
        now = self._node.clock()

        def answered() -> None:
            if self._clocks:
                self._take_clocks(now)
                self._is_asking = False

        self._is_asking = True
        self._session.echo(answered, wants_clocks=True)

    def _take_clocks(self, read_after_s: float) -> None:
        assert self._clocks
        rewinds, since_s = self._node.rewinds, self._machine_since_s()
        self._confirm(since_s, read_after_s)
        is_fresh = self._node.clock() - read_after_s < SUSPECT_S
        self.hear(self._clocks.unix_s, since_s, is_fresh)
        now = self._node.clock()
        lead_s = self._clocks.unix_s - now
        self._confirm(rewinds.since_s(lead_s), read_after_s)
        if is_fresh:
            rewinds.note_machine(self._clocks.machine.hex(), self._clock_lead_s, lead_s, now)

    def _machine_since_s(self) -> float:
        machine = self._clocks.machine.hex() if self._clocks else ""
        return self._node.rewinds.machine_since_s(machine, self._clock_lead_s)

    def _confirm(self, since_s: float, read_after_s: float) -> None:
        if (rewinds := self._node.rewinds).suspected_s:
            rewinds.confirm(since_s, read_after_s, self._node.clock())
            if not rewinds.suspected_s:
                log.info("a caller's clock runs as before, so earlier plain keys hit again")

    def _suspect(self, now: float) -> None:
        self._node.index.clock_s = now  # or the write that brought this date would be suspected
        log.warning(
            "a caller's date is far ahead, as after a return to a snapshot; earlier plain keys "
            "miss, unless another's date shows that only that clock is wrong"
        )
        for session in list(self._node.clients):
            session.dates.ask()
