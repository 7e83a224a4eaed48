"""Makes every rank follow the leader's admission, so that no rank moves slices that are doomed.

While the gate is open a rank starts at once, and asks nobody. During overload the leader closes it,
and a rank then holds each operation until the leader has named it as admitted or shed. Shedding is
an ordinary no vote, so a lost or stale message here can cost work and never a right answer.
"""

from collections import OrderedDict, deque
from collections.abc import Callable
from typing import Protocol

from msgspec import Struct

from kvpact import codes
from kvpact.agreement.log import LEADER
from kvpact.agreement.messages import NO_ID, SERIES, Operation
from kvpact.executor.admission import Admission

MAX_SHED = 4096  # remembered for a rank that has yet to make those calls


class GateNews(Struct, array_like=True, gc=False, tag=32):
    epoch: int
    closed: bool
    judged: list[int]  # for each series, the last id that the leader has admitted or shed
    shed: list[Operation]  # since the last message
    pressure: float
    retry_after_s: float
    turned_away: float = 0.0  # the share of new requests to refuse: 1 - `Admission.welcome`


class Work(Protocol):
    def move(self, handle: int) -> None: ...
    def drop(self, handle: int, code: int) -> None: ...
    def is_moving(self, handle: int) -> bool: ...


class Gate:
    def __init__(
        self,
        rank: int,
        pool_slots: int,
        peer_timeout_s: float,
        work: Work,
        announce: Callable[[GateNews], None],
    ) -> None:
        """`announce` is given the leader's news: on the leader, to pass on, and on the others."""
        self._work = work
        self._announce = announce
        self._peer_timeout_s = peer_timeout_s
        self._admission = Admission(pool_slots, work.is_moving) if rank == LEADER else None
        self._news = GateNews(0, False, [NO_ID] * SERIES, [], 0, 0)
        self._news_due = False
        self._shed: OrderedDict[Operation, None] = OrderedDict()
        # Offloads, and then reloads. Each kind starts in the order in which it was submitted.
        self._held: list[deque[tuple[int, Operation, float]]] = [deque(), deque()]
        self._waiting: set[int] = set()  # the handles of those that have no verdict yet

    @property
    def is_open(self) -> bool:
        return not self._news.closed

    def join(self, epoch: int) -> None:
        self._news = GateNews(epoch, False, [NO_ID] * SERIES, [], 0, 0)
        self._shed.clear()
        self._announce(self._news)

    def enter(
        self, handle: int, operation: Operation, reload: bool, blocks: int, now: float
    ) -> None:
        """Leads to `move` or `drop`, unless the operation gets its verdict first."""
        news = self._news
        if self._admission:
            news.judged[operation[0]] = max(operation[1], news.judged[operation[0]])
            self._news_due |= news.closed
            if self._admission.admit(handle, reload, blocks, now):
                self._work.move(handle)
            else:
                news.shed.append(operation)
                self._work.drop(handle, codes.OVERLOADED)
        elif news.closed or self._held[reload] or operation in self._shed:
            self._held[reload].append((handle, operation, now))
            self._waiting.add(handle)
            self._release(now)
        else:
            self._work.move(handle)

    def matching(self, handle: int) -> None:
        if self._admission:
            self._admission.matching(handle)

    def leave(self, handle: int, moved_blocks: int, now: float) -> None:
        self._waiting.discard(handle)
        if self._admission:
            self._admission.ended(handle, moved_blocks, now)

    def receive(self, news: GateNews, now: float) -> None:
        if news.epoch != self._news.epoch or self._admission:
            return
        self._news = news
        self._announce(news)
        self._shed.update(dict.fromkeys(news.shed))
        while len(self._shed) > MAX_SHED:
            self._shed.popitem(last=False)
        self._release(now)

    def tick(self, now: float, starved: bool) -> None:
        admission, news = self._admission, self._news
        if admission is None:
            self._release(now)
            return
        for handle in admission.review(now, starved):
            self._work.drop(handle, codes.OVERLOADED)
        pressure = round(admission.pressure, 1)
        latest = (admission.overloaded, pressure, 1 - admission.welcome)
        self._news_due |= latest != (news.closed, news.pressure, news.turned_away)
        news.closed, news.pressure, news.turned_away = latest

    def flush(self) -> None:
        if self._admission and (self._news_due or self._news.shed):
            self._news.retry_after_s = self._admission.retry_after_s
            self._announce(self._news)
            self._news.shed, self._news_due = [], False

    def _release(self, now: float) -> None:
        news = self._news
        for held in self._held:
            while held:
                handle, operation, since_s = held[0]
                known = not news.closed or operation[1] <= news.judged[operation[0]]
                late = now - since_s > self._peer_timeout_s
                if handle in self._waiting and not (known or late):
                    break
                held.popleft()
                shed = self._shed.pop(operation, False) is None
                if handle in self._waiting:
                    self._waiting.remove(handle)
                    if shed or not known:
                        self._work.drop(handle, codes.OVERLOADED if shed else codes.PEER_LATE)
                    else:
                        self._work.move(handle)
