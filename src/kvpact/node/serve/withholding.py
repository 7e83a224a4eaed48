"""Withholds the blocks that may have expired unknown to the node, until it knows.

Each *doubt* has some blankets. They are saved as if their blocks were dropped, so a restart revives
none. The doubt is *lifted* once the node knows those blocks' times: its date has been set, or it
has had an executor's whole bill (`executor/transfer/bills.py`). A bill that takes too long is lost,
and the node drops them. A date may be set at any time, so only a handover limits that wait.
"""

import logging
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import filterfalse
from math import inf

from kvpact.node.disk.arrears import DriveArrears
from kvpact.node.memory.segment import Segment
from kvpact.node.serve.arrears import Arrears
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import Logs
from kvpact.node.volume.dates import Dates
from kvpact.protocol import details
from kvpact.protocol.debts import ALL_EXPIRING, Blanket, accounts_of, name_of_node
from kvpact.protocol.expiries import Expiries
from kvpact.protocol.revocations import Log
from kvpact.protocol.rounds import Itemize
from kvpact.timing import OVERDUE_S

BILL_WAIT_S, DATE_WAIT_S = 300.0, 3600.0
TURN_SEGMENTS = 128  # are served again. A long turn would cost the node another blanket

log = logging.getLogger(__name__)

_Covers = Callable[[Segment], bool]


@dataclass(slots=True)
class _Doubt:
    until_s: float = -inf
    blankets: list[Blanket] = field(default_factory=list)  # none once it is lifted
    covers_stamp: Callable[[int], bool] | None = None  # beside those
    is_over: Callable[[], bool] = bool
    awaits_date: bool = False
    drives: list[DriveArrears] | None = None  # that are sure to know those times then
    payment: list[bytes] = field(default_factory=list)  # of the bill so far


def _covering(doubts: Iterable[_Doubt]) -> _Covers:
    times_s, tests = dict[bytes, float](), list[Callable[[int], bool]]()
    for doubt in doubts:
        tests += [doubt.covers_stamp] if doubt.covers_stamp else []
        for account, _, _, expires_s in doubt.blankets:
            times_s[account] = min(expires_s, times_s.get(account, inf))

    def covers(segment: Segment) -> bool:
        expires_s = segment.origin.expires_s
        accounts = accounts_of(segment.origin.tenant, expires_s)
        return any(expires_s > times_s.get(account, inf) for account in accounts) or any(
            test(stamp) for test in tests for stamp in segment.stamps
        )

    return covers


class Withholding:
    def __init__(self, node: Context, logs: Logs, arrears: Arrears) -> None:
        self._node, self._logs, self._arrears = node, logs, arrears
        self._published = node.index.published
        self._doubts: dict[bytes, _Doubt] = {}  # by their blankets' `node`
        self._review_s = -inf
        self._returning: Iterator[bool] = iter(())

    @property
    def has_doubts(self) -> bool:
        return any(doubt.blankets for doubt in self._doubts.values())

    def pay(self, blankets: list[Blanket], own_name: bytes, covers: _Covers) -> None:
        """No bill comes for one that has the node's own name."""
        for blanket in blankets:
            wait_s = -inf if blanket.node == own_name else BILL_WAIT_S
            self._doubt(blanket.node, wait_s).blankets.append(blanket)
        self._withhold(blankets, covers)
        self._give_up()

    def await_date(self, dates: Dates) -> None:
        """For a node that cannot tell how long it was down. The blanket's time is long past, and
        lets later processes of this boot know its marks."""
        name, is_old = name_of_node(f"lost at {dates.lost_s}"), dates.is_loss_old
        doubt = self._doubt(name, DATE_WAIT_S)
        doubt.is_over, doubt.drives = lambda: not dates.has_lost_time, self._drives()
        doubt.awaits_date = dates.awaits_date
        doubt.blankets = [Blanket(ALL_EXPIRING, name, self._node.clock(), dates.lost_s / 1000)]
        expiries = Expiries(shortened := Log())
        if not is_old or self._node.clock() < dates.lost_s + DATE_WAIT_S:
            expiries.add(self._published.revoked.entries)
            expiries.lapse(inf)
        doubt.covers_stamp = shortened.is_withdrawn
        for drive in doubt.drives:
            drive.may_lift(name)
            drive.resumed = doubt.blankets[0] if is_old else None
            if shortened.has_withdrawals:
                drive.stamps[name] = doubt.covers_stamp
        if is_old:  # and so the expiring writes in memory are of this boot
            doubt.blankets = [doubt.blankets[0]._replace(expires_s=inf)]
            self._withhold([], _covering([doubt]))
        else:
            self._withhold(doubt.blankets, _covering([doubt]))

    def note_items(self, store_id: bytes, request: Itemize, payment: list[bytes]) -> None:
        """A bill may come before its blanket."""
        doubt = self._doubt(request.alias, BILL_WAIT_S)
        doubt.payment += payment
        if request.is_first:
            doubt.drives = [drive for drive in self._drives() if drive.is_listed]
            doubt.is_over = bool
        if request.is_last and doubt.drives is not None:
            doubt.is_over = lambda: not self._logs.of(store_id).lacks(doubt.payment)

    def turn(self) -> bool:
        """True if the next should follow at once."""
        if self._doubts and self._node.clock() >= self._review_s:
            self._lift()
            self._give_up()
            self._review_s = self._node.clock() + OVERDUE_S
        return next(self._returning, False)

    def _doubt(self, name: bytes, wait_s: float) -> _Doubt:
        doubt = self._doubts.setdefault(name, _Doubt())
        doubt.until_s = self._node.loop.now + wait_s
        return doubt

    def _drives(self) -> list[DriveArrears]:
        return self._node.tier.arrears if self._node.tier else []

    def _withhold(self, blankets: list[Blanket], covers: _Covers) -> None:
        log.warning("withholding blocks that may have expired unknown to it; see docs/retention.md")
        published = self._published
        for blanket in blankets:
            for drive in self._drives():
                drive.may_lift(blanket.node)
        self._arrears.forfeit(blankets)
        for segment in [each for some in published.scan() for each in some if covers(each)]:
            if segment.published and segment not in published.withheld:
                published.withhold(segment)
            self._node.keep_talking()
        published.pins.may_lack_some = True  # a drive does not go by lives
        published.damage.note(0, published.clock_s)  # so that partners give their copies back

    def _lift(self) -> None:
        over = {name: d for name, d in self._doubts.items() if d.blankets and d.is_over()}
        if not over:
            return
        for name, doubt in over.items():
            doubt.blankets, doubt.covers_stamp = [], None
            for drive in self._drives() if self._arrears.has_all_items else doubt.drives or ():
                drive.lift(name)
        self._returning = self._serve_again()

    def _serve_again(self) -> Iterator[bool]:
        """Between two steps a segment may be split, and a doubt may come."""
        published, withheld = self._published, self._published.withheld
        while due := [*filterfalse(_covering(self._doubts.values()), withheld.segments())]:
            for at in range(0, len(due), TURN_SEGMENTS):
                covers = _covering(self._doubts.values())
                for segment in filterfalse(covers, due[at : at + TURN_SEGMENTS]):
                    if segment.published and segment in withheld:
                        published.serve_again(segment)
                yield True
        if self._node.tier:
            self._node.tier.note_lift()
        if not self.has_doubts:
            log.info("it knows the times of the withheld blocks, and serves them again")

    def _give_up(self) -> None:
        if not (self._node.member and self._node.member.is_handing_over):
            for name in [n for n, d in self._doubts.items() if d.awaits_date and d.blankets]:
                self._doubt(name, DATE_WAIT_S)
        late = [name for name, d in self._doubts.items() if d.until_s <= self._node.loop.now]
        for drive in self._drives() if late else ():
            drive.confirm(late)
        if lost := [doubt for doubt in map(self._doubts.pop, late) if doubt.blankets]:
            log.warning("dropping blocks whose times it has not learned; see docs/retention.md")
            for segment in filter(_covering(lost), self._published.withheld.segments()):
                self._published.remove(segment, details.EXPIRED)
                self._node.keep_talking()
