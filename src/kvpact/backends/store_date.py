"""The store date, as one executor works it out. Pure: no I/O and no clock of its own.

It is the median of the dates of the machines that the executor has heard, and its own. So no single
machine decides it where there are three, and with two the executor can tell that one is wrong.

A node's date is known only to within a round trip. The executor takes the time in that span which
is nearest to its own date, so that no delay makes clocks seem to disagree.

Between two answers it keeps each node's clocks going by its own uptime. If that has stood still, as
in a paused virtual machine, all of them are behind at once. So any answer that could mean this
voids the earlier ones, and those nodes are asked again.

The uptime is the raw one. NTP speeds the other up to slew a date, which would put all nodes' dates
ahead at once, and no node could tell that from its own timer having stood still.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from statistics import median_high, median_low

from kvpact.protocol.clocks import (
    INSTANT_S,
    MOST_ERROR_S,
    MOST_SPREAD_S,
    UNKNOWN_SPREAD_S,
    Clocks,
    Filter,
    read_together,
)

UNLINKED_VOTE_S = 600.0  # a node with no link cannot say that its date has been set
ROUND_S = 1.0
FRESH_S = 300.0  # a raw uptime drifts by some 15 ms in that time
REDIAL_S = 1.0  # a link that has broken may be back within that, as after a long pause


@dataclass(slots=True)
class _Heard:
    """A node's clocks at some moment between two uptimes of the executor."""

    clocks: Clocks
    process: bytes
    asked_s: float
    answered_s: float
    ask: Callable[[], None]  # while it has a link
    is_void: bool = False
    is_asked_again: bool = False
    closed_s: float = inf  # its link

    @property
    def most_timer_lead_s(self) -> float:
        return self.clocks.timer_s - self.asked_s

    @property
    def least_timer_lead_s(self) -> float:
        return self.clocks.timer_s - self.answered_s

    def date_lead_s(self, nearest_to_s: float) -> float:
        date_s = self.clocks.date_s
        return min(max(nearest_to_s, date_s - self.answered_s), date_s - self.asked_s)


class StoreDate:
    """A *lead* is how far another clock is ahead of the executor's uptime."""

    def __init__(
        self, machine: bytes, date: Callable[[], float], uptime: Callable[[], float]
    ) -> None:
        self._machine, self._date, self._uptime = machine, date, uptime
        self._heard: dict[str, _Heard] = {}  # by address
        self.confirmed_s = -inf  # when the last question left that another machine has answered
        self.stood_still_s = -inf  # when it last found that its uptime may have
        self._remote: dict[str, _Heard] = {}  # those on other machines, the next to be asked first
        self._round_s = -inf
        self._own_lead_s = inf
        self._middle_s: tuple[float, float] | None = None  # the two middle leads

    @property
    def has_other_machine(self) -> bool:
        """That may answer."""
        since_s = self._uptime() - REDIAL_S
        return any(heard.closed_s > since_s for heard in self._remote.values())

    def is_local(self, node: str) -> bool:
        return node in self._heard and node not in self._remote

    def filter_for(self, node: str) -> Filter:
        uptime_s, earlier_s, later_s = self._read()
        if (heard := self._heard.get(node)) is None or heard.is_void:
            return Filter(uptime_s + later_s, UNKNOWN_SPREAD_S)
        spread_s = min(later_s - earlier_s, UNKNOWN_SPREAD_S)
        return Filter(uptime_s + later_s, spread_s, uptime_s + heard.most_timer_lead_s)

    def hear(
        self, node: str, process: bytes, clocks: Clocks, asked_s: float, ask: Callable[[], None]
    ) -> None:
        """The answer to a question that left at that uptime. `ask` sends another."""
        old, new = self._heard.get(node), _Heard(clocks, process, asked_s, self._uptime(), ask)
        self._heard[node], self._middle_s = new, None
        self._remote.pop(node, None)
        if clocks.machine != self._machine:
            self._remote[node], self.confirmed_s = new, max(self.confirmed_s, asked_s)
        if old and old.process == process:
            unseen_s = new.least_timer_lead_s - old.most_timer_lead_s
            if max(unseen_s, old.least_timer_lead_s - new.most_timer_lead_s) > INSTANT_S:
                earlier = [n for n, other in self._heard.items() if other.answered_s < asked_s]
                self._ask_again(earlier, are_void=unseen_s > MOST_SPREAD_S)
        else:  # with no timer to compare, a later date may mean the same
            least_s = new.date_lead_s(-inf) - MOST_SPREAD_S
            behind = [n for n, other in self._heard.items() if other.date_lead_s(inf) < least_s]
            self._ask_again(behind, are_void=True)

    def ask(self, node: str) -> None:
        """For its clocks, if it has a link."""
        if (heard := self._heard.get(node)) and heard.closed_s == inf:
            heard.ask()

    def ask_another_machine(self) -> None:
        """Each linked one in turn."""
        if node := next((n for n, heard in self._remote.items() if heard.closed_s == inf), None):
            self._remote[node] = self._remote.pop(node)
            self.ask(node)

    def unlink(self, node: str) -> None:
        if heard := self._heard.get(node):
            heard.closed_s, self._middle_s = min(heard.closed_s, self._uptime()), None

    def tick(self) -> None:
        if (uptime_s := self._uptime()) < self._round_s:
            return
        self._round_s = uptime_s + ROUND_S
        for node in [n for n, h in self._heard.items() if h.closed_s < uptime_s - UNLINKED_VOTE_S]:
            del self._heard[node]
            self._remote.pop(node, None)
            self._middle_s = None
        old = [node for node, heard in self._heard.items() if heard.answered_s < uptime_s - FRESH_S]
        self._ask_again(old, are_void=False)

    def _ask_again(self, nodes: list[str], are_void: bool) -> None:
        if nodes and are_void:
            self.stood_still_s = self._uptime()
        for node in nodes:
            (heard := self._heard[node]).is_void |= are_void
            if not heard.is_asked_again:  # or each of many answers would ask all the others
                heard.is_asked_again = True
                self.ask(node)

    def _read(self) -> tuple[float, float, float]:
        """The uptime, and the two middle leads."""
        date_s, uptime_s = read_together(self._date, self._uptime)
        if self._middle_s is None or abs(date_s - uptime_s - self._own_lead_s) > INSTANT_S:
            self._own_lead_s = date_s - uptime_s
            votes_s = self._votes_s()
            self._middle_s = median_low(votes_s), median_high(votes_s)
        return uptime_s, *self._middle_s

    def _votes_s(self) -> list[float]:
        """One for each machine. Processes that name one machine and yet disagree have clocks of
        their own, as copies of a virtual machine do, and vote one by one."""
        own_s, by_machine = self._own_lead_s, defaultdict[bytes, list[float]](list)
        by_machine[self._machine].append(own_s)
        for heard in sorted(self._heard.values(), key=lambda each: -each.closed_s):
            machine = heard.clocks.machine
            if not heard.is_void and (heard.closed_s == inf or machine not in by_machine):
                by_machine[machine].append(heard.date_lead_s(own_s))
        return [
            lead_s
            for leads_s in by_machine.values()
            for lead_s in (leads_s if max(leads_s) - min(leads_s) > MOST_ERROR_S else leads_s[:1])
        ]
