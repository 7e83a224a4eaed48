"""Confirms the store date for calls that meet an expiring write. Pure: no I/O and no clock.

One rule: only dates that were read after a call began count for that call, and it needs those of
half the store's machines. If most dates are right, one of those is. So no pause, suspend, lost link
or old vote needs a rule of its own.

The executor asks in *rounds*, and all calls that began before a round share it. Times are leads, as
in `store_date.py`.
"""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from math import inf
from random import Random
from typing import NamedTuple, Protocol

from kvpact.backends.store_date import Machine, Span, StoreDate, Vote
from kvpact.protocol.clocks import INSTANT_S, MOST_ERROR_S, MOST_SPREAD_S, Clocks
from kvpact.timing import LATE_S, OVERDUE_S, STILL_S, SWEEP_S

# After this a round waits only for nodes that have a link. A silent one has lost that by then, so
# the call ends for the date, and blames no node. The others' answers are behind slices.
CALLING_S = STILL_S - OVERDUE_S
# For each witness: a round begins this long after the last at the soonest, unless that has ended.
OVERLAP_S = 0.002
FRESH_S = 300.0  # a raw uptime drifts by some 15 ms in that time


class Reading(NamedTuple):
    """What a round has found."""

    # Half of the machines had a lead of `most_s` or less. Had all their answers been read just
    # before they came, it would be `least_s`. Both are infinite if too few have answered.
    least_s: float
    most_s: float
    span: Span  # of the half whose dates are closest together
    date_s: float = inf  # no lead: half of the machines read this date, or an earlier one


class Links(Protocol):
    """The executor's, to the store's nodes."""

    @property
    def members(self) -> Collection[str]:
        """Another object after each change."""

    def is_up(self, node: str, /) -> bool:
        """Whether it is a member, and not known to be away."""

    def dial_ahead(self, nodes: Iterable[str], /) -> None:
        """Those that are up and have no link."""

    def keep_link(self, node: str, /) -> None:
        """As if it had carried work."""

    def written_to(self, node: str, /) -> None:
        """A client has sent something of its own on the node's link. Unless a probe follows, TCP
        could be retrying it, ever more slowly, when the link is next needed."""


@dataclass(slots=True)
class _Round:
    number: int
    own: Vote  # it began then
    began_s: float  # on the loop's clock, as the next
    overdue_s: float  # when it calls more witnesses
    votes: dict[Machine, Vote]
    awaited: set[str] = field(default_factory=set)


class Witnesses:
    def __init__(
        self, dates: StoreDate, links: Links, now: Callable[[], float], rng: Random
    ) -> None:
        self.rounds = 0  # that have begun
        self._dates, self._links, self._now, self._rng = dates, links, now, rng
        self._askers: dict[str, Callable[[], None]] = {}  # of the nodes that have a link
        self._asked_s: dict[str, float] = {}  # the uptime of the last question, until its answer
        self._open: list[_Round] = []
        self._last: tuple[int, Reading] | None = None  # the latest round that has ended
        self._waiting: list[tuple[int, Callable[[Reading], None]]] = []
        self._wanted = 0  # the number of a round that is to begin
        self._sweep_s = -inf

    def expect(self, rounds: int) -> None:
        """Of a call that began after so many rounds, and will likely have to `confirm`."""
        if rounds == self.rounds:
            self._wanted = rounds + 1
            self._begin_if_due()

    def confirm(self, rounds: int, done: Callable[[Reading], None]) -> None:
        """For a call that began after so many rounds. `done` may be called at once, and those of
        one call are in order."""
        self.expect(rounds)
        if self._last and self._last[0] > rounds:
            return done(self._last[1])
        self._waiting.append((rounds, done))

    # What the links report.

    def hear(self, node: str, clocks: Clocks, asked_s: float, ask: Callable[[], None]) -> None:
        """The answer to a question that left at that uptime. `ask` sends that node another."""
        known, vote = self._dates.votes.get(node), self._dates.hear(node, clocks, asked_s)
        self._askers[node] = ask
        if asked_s >= self._asked_s.get(node, inf):
            del self._asked_s[node]
        for each in self._open:
            if asked_s >= each.own.asked_s:
                each.votes.setdefault(clocks.machine, vote)
                each.awaited.discard(node)
            elif node in each.awaited:  # it was being dialled before that round
                self.ask(node)
        if known and vote.least_s > known.most_s + MOST_ERROR_S:
            self._renew_votes(asked_s)  # this machine may have stood still
        self._review()

    def unlink(self, node: str) -> None:
        """It may be dialled again, so a round gives it up only at a tick."""
        self._dates.unlink(node)
        self._askers.pop(node, None)
        self._asked_s.pop(node, None)

    def ask(self, node: str) -> None:
        """If it has a link, and no question is open."""
        if node in self._askers and node not in self._asked_s:
            self._ask(node)
            self._links.written_to(node)

    def tick(self) -> None:
        for each in self._open:
            each.awaited = {n for n in each.awaited if n in self._askers or self._links.is_up(n)}
            self._links.dial_ahead(sorted(each.awaited - self._askers.keys()))
        self._review()
        if (now := self._now()) >= self._sweep_s:
            self._sweep_s, uptime_s = now + SWEEP_S, self._dates.uptime()
            self._dates.recount()
            self._renew_votes(uptime_s - FRESH_S)
            for node in [n for n, asked_s in self._asked_s.items() if asked_s < uptime_s - LATE_S]:
                self._links.written_to(node)

    def _renew_votes(self, heard_before_s: float) -> None:
        for node, vote in self._dates.votes.items():
            if vote.answered_s < heard_before_s:
                self.ask(node)

    # Rounds.

    def _begin_if_due(self) -> None:
        if self._wanted <= self.rounds:
            return
        now, own = self._now(), self._dates.own_vote()
        if self._open and now < self._open[-1].began_s + OVERLAP_S * self._dates.quorum:
            return
        self.rounds += 1
        self._open.append(new := _Round(self.rounds, own, now, now + LATE_S, {}))
        new.votes[own.clocks.machine] = own
        self._call_enough(new)
        if not new.awaited:
            self._review()

    def _review(self) -> None:
        for each in reversed(self._open):
            if reading := self._outcome(each):
                return self._end(each, reading)
        self._begin_if_due()

    def _outcome(self, each: _Round) -> Reading | None:
        """None while more witnesses may help."""
        now, quorum = self._now(), self._dates.quorum
        is_overdue = now >= each.overdue_s
        if each.awaited and len(each.votes) < quorum and not is_overdue:
            return None
        reading, guess = self._read(each), self._dates.guess()
        fits = reading.least_s - INSTANT_S <= guess.latest_s <= reading.span[1] + MOST_SPREAD_S
        if fits and reading.span.is_sure:
            return reading
        if now >= (end_s := each.began_s + CALLING_S):
            each.awaited.intersection_update(self._askers)
        elif is_overdue or not each.awaited:
            each.overdue_s = min(now + max(now - each.began_s, LATE_S), end_s)
            for node in sorted(each.awaited & self._askers.keys()):
                self._links.written_to(node)  # so a silent one is found out
            self._call_more(each, reading.span.is_sure)
        return None if each.awaited else reading

    def _read(self, each: _Round) -> Reading:
        quorum, votes, guess = self._dates.quorum, each.votes.values(), self._dates.guess()
        if len(votes) < quorum:
            return Reading(inf, inf, Span(-inf, guess.latest_s))
        leads_s = sorted([vote.nearest_s(each.own.least_s) for vote in votes])
        halves = map(Span, leads_s, leads_s[quorum - 1 :])
        span = guess if quorum == 1 else min(halves, key=lambda half: half[1] - half[0])
        least_s = sorted([vote.least_s for vote in votes])[quorum - 1]
        most_s = sorted([vote.most_s for vote in votes])[quorum - 1]
        date_s = sorted([vote.clocks.date_s for vote in votes])[quorum - 1]
        return Reading(least_s, most_s, span, date_s)

    def _end(self, ended: _Round, reading: Reading) -> None:
        """It serves the calls of earlier rounds too."""
        self._last = ended.number, reading
        self._open = [each for each in self._open if each.number > ended.number]
        waiting = self._waiting
        self._waiting = [(rounds, done) for rounds, done in waiting if rounds >= ended.number]
        for rounds, done in waiting:
            if rounds < ended.number:
                done(reading)
        self._begin_if_due()

    # Whom it asks.

    def _call_enough(self, each: _Round) -> None:
        """As few as can confirm the guess: those that agreed with it, and were quickest."""
        dates, latest_s = self._dates, self._dates.guess().latest_s

        def agrees(vote: Vote) -> bool:
            return -MOST_ERROR_S <= vote.nearest_s(latest_s) - latest_s <= INSTANT_S

        def rank(node: str) -> tuple[bool, bool, float]:
            vote = dates.votes[node]
            is_late = self._asked_s.get(node, inf) < each.own.asked_s - LATE_S
            return is_late, not agrees(vote), vote.answered_s - vote.asked_s

        called, lacking = set(each.votes), dates.quorum - agrees(each.own)
        for node in sorted([node for node in self._askers if node in dates.machines], key=rank):
            if lacking > 0 and (machine := dates.machines[node]) not in called:
                called.add(machine)
                self._call(each, node)
                lacking -= 1
        self._dial(each, called, dates.quorum - len(called))

    def _call_more(self, each: _Round, has_enough: bool) -> None:
        """All that have a link, and then so many more machines that half may agree."""
        machines, latest_s = self._dates.machines, self._dates.guess().latest_s
        nodes = [node for node in self._askers if node in machines and node not in each.awaited]
        called = {machines[node] for node in nodes} - each.votes.keys()
        for node in [node for node in nodes if machines[node] in called]:
            self._call(each, node)
        if not has_enough:
            errors_s = [abs(vote.nearest_s(latest_s) - latest_s) for vote in each.votes.values()]
            agreeing = sum(error_s <= MOST_SPREAD_S for error_s in errors_s)
            lacking = self._dates.quorum - agreeing - len(called)
            self._dial(each, called | each.votes.keys(), max(lacking, not each.awaited))

    def _call(self, each: _Round, node: str) -> None:
        each.awaited.add(node)
        self._ask(node)
        self._links.keep_link(node)

    def _ask(self, node: str) -> None:
        self._asked_s[node] = self._dates.uptime()
        self._askers[node]()

    def _dial(self, each: _Round, called: set[Machine], count: int) -> None:
        """A node gives its clocks when it greets."""
        if count > 0:
            unlinked = {
                machine: node
                for node, machine in sorted(self._dates.machines.items())
                if machine not in called and node not in each.awaited and self._links.is_up(node)
            }
            chosen = self._rng.sample([*unlinked.values()], min(count, len(unlinked)))
            each.awaited.update(chosen)
            self._links.dial_ahead(chosen)
