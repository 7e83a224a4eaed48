"""Conversations with nodes, each written as a generator that runs on the loop.

An *errand* yields a `Question`, and is sent the reply or a `Refusal`. It yields a number to sleep
for so many seconds. It has one link at a time, which stays open until it asks another node, ends,
or yields None.
"""

import heapq
from array import array
from collections.abc import Callable, Generator
from itertools import count
from math import inf
from typing import Any, NamedTuple, TypeVar

from msgspec import Struct, msgpack

from kvpact.cluster.map.storemap import MAX_NEWS_BYTES
from kvpact.cluster.timing import CALL_TIMEOUT_S
from kvpact.net.links import Attempt, Link, Network, ProtocolError, Refusal
from kvpact.protocol.copies import Handed
from kvpact.protocol.messages import PURPOSE, Answer, LogPage, MapNews

_decode = msgpack.Decoder(Answer | Handed | LogPage | MapNews).decode


class Question(NamedTuple):
    address: str
    request: Struct
    timeout_s: float = CALL_TIMEOUT_S
    awaits_name: bool = False  # the time that its name takes to look up does not count


T = TypeVar("T")
Errand = Generator[Question | float | None, Any, T]


class Errands:
    def __init__(self, network: Network, store_id: bytes) -> None:
        self._network, self._store_id = network, store_id
        self._due_s: dict[_Runner, float] = {}  # of each errand that runs
        self._timers: list[tuple[float, int, _Runner]] = []  # a heap, with outdated times too
        self._timer_ids = count()

    def __len__(self) -> int:
        return len(self._due_s)

    def start(self, errand: Errand[None]) -> None:
        """It begins in the next turn."""
        self._set(_Runner(errand, self._network, self._store_id, self._set), 0.0)
        self._network.loop.call_from_thread(_wake)

    def turn(self) -> None:
        """Call it after every batch of input, and at least once a tick."""
        loop, timers, rung = self._network.loop, self._timers, []
        while timers and timers[0][0] <= loop.now:
            rung.append(heapq.heappop(timers)[2])
        for runner in dict.fromkeys(rung) if rung else ():
            if self._due_s.get(runner, inf) > loop.now:
                continue
            if (due_s := runner.advance()) is None:
                del self._due_s[runner]
                continue
            self._set(runner, due_s)
            if due_s <= loop.now:
                loop.call_from_thread(_wake)

    def _set(self, runner: "_Runner", due_s: float) -> None:
        self._due_s[runner] = due_s
        heapq.heappush(self._timers, (due_s, next(self._timer_ids), runner))


def _wake() -> None:
    """Makes the loop have a turn."""


class _Runner:
    def __init__(
        self,
        errand: Errand[None],
        network: Network,
        store_id: bytes,
        set_timer: Callable[["_Runner", float], None],
    ) -> None:
        self.due_s, self._set_timer = 0.0, set_timer
        self._errand, self._network, self._store_id = errand, network, store_id
        self._call: _Call | None = None
        self._question: Question | None = None  # that is open
        self._reply: Struct | None = None

    def advance(self) -> float | None:
        """Returns when it is due next, or None once the errand has ended."""
        loop, question, reply = self._network.loop, self._question, self._reply
        if question and reply is None and self._call:
            if question.awaits_name:
                self.due_s = self._call.attempt.started_s + question.timeout_s
            if loop.now < self.due_s:
                return self.due_s
            reply = Refusal(f"no answer within {question.timeout_s:g} s", final=False)
        if isinstance(reply, Refusal):
            self._hang_up()
        self._question = self._reply = None
        try:
            step = self._errand.send(reply)
            while step is None:
                self._hang_up()
                step = next(self._errand)
        except StopIteration:
            self._hang_up()
            return None
        if isinstance(step, Question):
            self._ask(step)
        else:
            self.due_s = loop.now + step
        return self.due_s

    def hear(self, reply: Struct) -> None:
        if self._question and self._reply is None:
            self._reply, self.due_s = reply, 0.0
            self._set_timer(self, 0.0)
        elif not isinstance(reply, Refusal):
            raise ProtocolError("an answer that was not asked for")

    def _ask(self, question: Question) -> None:
        self._question, self.due_s = question, self._network.loop.now + question.timeout_s
        try:
            if not (self._call and self._call.is_open and self._call.address == question.address):
                self._hang_up()
                self._call = _Call(self._network, question.address, self._store_id, self)
            self._call.send(msgpack.encode(question.request))
        except ValueError as error:  # a map with something that is no address
            self.hear(Refusal(str(error)))

    def _hang_up(self) -> None:
        if call := self._call:
            self._call, call.is_open = None, False
            call.attempt.abandon()


class _Call:
    def __init__(self, network: Network, address: str, store_id: bytes, runner: _Runner) -> None:
        self.address, self.is_open = address, True
        self._runner = runner
        self._link: Link | None = None
        self._message = b""
        self.attempt: Attempt = network.dial(address, PURPOSE, store_id, self._opened, self._fail)

    def send(self, message: bytes) -> None:
        self._message = message
        if self._link:
            self._link.send(message)

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        self._runner.hear(_decode(message))

    def on_close(self, cause: str) -> None:
        self._fail(Refusal(cause, final=False))

    def _opened(self, link: Link, _: bytes) -> None:
        self._link, link.handler, link.max_message = link, self, MAX_NEWS_BYTES
        link.send(self._message)

    def _fail(self, refusal: Refusal) -> None:
        if self.is_open:
            self.is_open = False
            self._runner.hear(refusal)
