"""A node's part in the store date: it tells executors its clocks, and obeys their filters."""

import logging
from collections.abc import Iterable
from math import inf

from msgspec import msgpack

from kvpact.node.index.hiding import Ending, Hiding
from kvpact.node.index.index import Index
from kvpact.node.serve.clients import Client, Clients
from kvpact.node.volume.timer import Timer
from kvpact.protocol import codes
from kvpact.protocol.clocks import (
    MOST_ERROR_S,
    MOST_SPREAD_S,
    UNKNOWN_SPREAD_S,
    Clocks,
    Date,
    Filter,
    MachineCount,
    TimerTime,
)
from kvpact.protocol.messages import ClockNews
from kvpact.protocol.version import ENDS_LEVEL

# An overloaded node gets its requests late, and must not take that for a reason to do more. So it
# speaks up only if they are later than any queue makes them, or have been late for a while.
LONGEST_DELAY_S, LASTING_S = 2.0, 5.0
REPORTS_APART_S = 60.0

log = logging.getLogger(__name__)


class Dates:
    def __init__(self, timer: Timer, machine: bytes, index: Index, clients: Clients) -> None:
        self._timer, self._machine, self._index, self._clients = timer, machine, index, clients
        self._published = index.published
        self._lead_s = self._date_lead_s()  # as the executors know it
        self._report_s = -inf
        self._machines: MachineCount | None = None

    def clocks(self) -> Clocks:
        return Clocks(self._machine, *self._timer.with_date(), self._machines)

    def turn(self) -> None:
        self._timer.turn()
        if abs((lead_s := self._date_lead_s()) - self._lead_s) > MOST_ERROR_S:
            self._lead_s = lead_s
            for client in [client for client in self._clients if client.level >= ENDS_LEVEL]:
                self._tell(client)

    def note(self, client: Client, accepted: Filter | None) -> Filter:
        """That of a request which has just come. One that has none goes by the node's date."""
        timer_s = TimerTime(self._index.clock_s)
        if accepted is None:
            return Filter(Date(timer_s + self._date_lead_s()), 0.0, timer_s)
        self._machines = accepted.machines or self._machines
        if accepted.timer_s is None:
            accepted.timer_s = timer_s
        else:
            self._correct(client, abs(timer_s - accepted.timer_s))
        if accepted.spread_s < UNKNOWN_SPREAD_S:
            self._index.stats.date_ahead_s = timer_s + self._lead_s - self.date_s(accepted)
        if MOST_SPREAD_S < accepted.spread_s < UNKNOWN_SPREAD_S and timer_s >= self._report_s:
            self._report_s = timer_s + REPORTS_APART_S
            log.warning(
                "the dates of the store's machines differ by %.1f s, so offloads with an expiry "
                "fail; set them with NTP, and see docs/retention.md",
                accepted.spread_s,
            )
        return accepted

    def date_s(self, accepted: Filter) -> Date:
        """The store date now."""
        unseen_s = 0.0 if accepted.timer_s is None else self._index.clock_s - accepted.timer_s
        return Date(accepted.date_s + max(unseen_s, 0.0))

    def date_for_write_s(self, accepted: Filter) -> Date | None:
        """The earliest that the store date can be, or None if it is in doubt."""
        return Date(self.date_s(accepted) - accepted.spread_s) if accepted.is_sure else None

    def timer_at_end_s(self, write: Ending, stamp: int, accepted: Filter | None) -> TimerTime:
        """What the timer will show when the write is first hidden or deleted."""
        ends_s = min(write.expires_s, self._published.expiries.of(stamp))
        if accepted is None or (date_s := self._published.date_of(write, [stamp])) == inf:
            return TimerTime(ends_s)
        return TimerTime(min(ends_s, self._index.clock_s + date_s - self.date_s(accepted)))

    def may_have_ended(self, accepted: Filter, write: Ending, stamps: Iterable[int]) -> bool:
        if (ends_s := self._published.date_of(write, stamps)) == inf:
            return False
        date_s, timer_s = self.date_s(accepted), self._index.clock_s
        if ends_s <= date_s or not self._timer.is_date_set_back:
            return ends_s <= date_s
        # A timer never runs ahead. So a date that leaves a write more time is wrong, and nothing
        # tells how long the reboot took. The node's own date must not say otherwise, or it may be
        # only this machine whose clocks are fast.
        is_behind = ends_s - date_s > write.expires_s - timer_s + 2 * MOST_SPREAD_S
        return is_behind and timer_s + self._lead_s <= date_s + MOST_SPREAD_S

    def count(self, hiding: Hiding) -> None:
        """Once it has been used for an answer."""
        for code in hiding.hidden.values():
            self._index.stats.hidden_by_date += code == codes.ABSENT
            self._index.stats.hidden_by_key += code == codes.WRONG_KEY

    def _correct(self, client: Client, error_s: float) -> None:
        """By so much it is wrong about the timer."""
        now = self._index.clock_s
        client.wrong_since_s = min(client.wrong_since_s, now) if error_s > MOST_ERROR_S else inf
        is_due = error_s > LONGEST_DELAY_S or now > client.wrong_since_s + LASTING_S
        if is_due and now > client.told_clocks_s + LONGEST_DELAY_S:
            self._tell(client)

    def _date_lead_s(self) -> float:
        date_s, timer_s = self._timer.with_date()
        return date_s - timer_s

    def _tell(self, client: Client) -> None:
        client.told_clocks_s, client.wrong_since_s = self._index.clock_s, inf
        client.link.send(msgpack.encode(ClockNews(self.clocks())))
