"""Gives a request's retention and copies to those of its blocks that are stored, once it has ended.

A retention takes no bytes, slot or role: a match finds the keys, and lookups carry it to them and
to their spare keys. An amendment outlives its request, and is repeated for a while, until the store
confirms it. A repeat names only the unconfirmed keys. It needs no step of the engine, so it goes on
during a pause.
"""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from vllm.v1.request import Request

from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.terms import OUT_OF_REACH, EngineTerms, RareWarning
from kvpact.adapters.vllm.chains import spare_of
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import Generation, Outcome
from kvpact.adapters.vllm.operations import OpenOperations
from kvpact.adapters.vllm.orders import Order
from kvpact.adapters.vllm.weights import Weights
from kvpact.sizes import MAX_KEYS

PIECE_BLOCKS = MAX_KEYS // 4
MAX_OPEN_BLOCKS = 3 * PIECE_BLOCKS  # so the lookups of reloads find room in the executor's queue
MAX_WAITING_BLOCKS = 1 << 17  # for a first attempt, and as many for another
RETRY_GAP_S = 1.0
LOOK_S = 0.05  # between looks at outcomes for which the engine makes no step
RETRIES_S = 60.0

_Calls = Generator[Callable[..., object], Outcome, bool]


@dataclass(eq=False, slots=True)
class _Amendment:
    hashes: list[bytes]
    terms: EngineTerms
    generation: str
    fingerprint: bytes  # empty if the weights had never been read
    until: float  # it is repeated
    copies: bool  # it is to make second copies too
    confirmed: set[tuple[int, bool]] = field(default_factory=set)  # positions, and whether spare
    needs_steps: bool = True
    has_failed: bool = False  # in its latest attempt


class _Queue:
    def __init__(self) -> None:
        self.amendments: deque[_Amendment] = deque()
        self._blocks = 0

    def add(self, amendment: _Amendment) -> bool:
        if has_room := self._blocks < MAX_WAITING_BLOCKS:
            self.amendments.append(amendment)
            self._blocks += len(amendment.hashes)
        return has_room

    def take(self) -> _Amendment:
        self._blocks -= len(self.amendments[0].hashes)
        return self.amendments.popleft()


class Amendments:
    def __init__(self, layout: ChainLayout, weights: Weights, operations: OpenOperations) -> None:
        self.wake_engine: Callable[[], None] = lambda: None  # from any thread
        self._layout = layout
        self._weights = weights
        self._operations = operations
        self._new, self._failed = _Queue(), _Queue()
        self._without_slots: deque[Callable[[Outcome], None]] = deque()
        self._room = MAX_OPEN_BLOCKS
        self._retry_at = self._alarm_at = 0.0
        self._warn = RareWarning(
            logging.getLogger("vllm.kvpact"),
            "kvpact: stored blocks have not got a request's retention or copies: %s",
        )

    def finish(self, request: Request, order: Order, *, copies: bool) -> None:
        """Covers the answer too, and a request that never ran."""
        if copies:  # by itself, since it may have to wait for slots
            self._add(request, order, copies=True)
        if "retain_s" in order.named:
            self._add(request, order, copies=False)

    def advance(self, *, may_step: bool) -> None:
        """With `may_step`, a first attempt keeps the engine from being idle."""
        if self._operations and not self._operations.need_steps():
            self._operations.collect()
        while self._without_slots and self._operations.free_slots(1):
            self._without_slots.popleft()(Outcome(0))
        while queue := self._next_queue():
            amendment = queue.take()
            if amendment.generation != self._weights.generation.name:
                self._warn("this server has left their generation")
                continue
            self._room -= _width(amendment)
            amendment.needs_steps = may_step and not amendment.has_failed
            calls = self._make_calls(amendment)
            next(calls)(partial(self._go_on, amendment, calls), needs_steps=amendment.needs_steps)
        is_owed = self._new.amendments or self._failed.amendments or self._room < MAX_OPEN_BLOCKS
        if is_owed and not self._operations.need_steps():
            self._come_back()

    def _add(self, request: Request, order: Order, *, copies: bool) -> None:
        weights, until = self._weights, time.monotonic() + RETRIES_S
        hashes = self._layout.hashes(request, 0, self._layout.hashed_blocks(request))
        fingerprint = weights.fingerprint if weights.have_been_read else b""
        new = _Amendment(hashes, order.terms, weights.generation.name, fingerprint, until, copies)
        if hashes and not self._new.add(new):
            self._warn("too many are waiting")

    def _next_queue(self) -> _Queue | None:
        if self._operations.stalled or not self._weights.have_been_read:
            return None
        is_retry_due = self._failed.amendments and time.monotonic() >= self._retry_at
        queue = self._failed if is_retry_due else self._new
        return queue if queue.amendments and _width(queue.amendments[0]) <= self._room else None

    def _make_calls(self, amendment: _Amendment) -> _Calls:
        """Returns whether all were confirmed. It goes on past a failure, to reach what it can."""
        operations, generation, terms = self._operations, self._weights.generation, amendment.terms
        hashes = keys_under(amendment.fingerprint or self._weights.fingerprint, amendment.hashes)
        end, is_confirmed, tenant = None, True, EngineTerms(tenant=terms.tenant)
        for start in range(0, len(hashes), PIECE_BLOCKS):
            piece = hashes[start : start + PIECE_BLOCKS]
            found = yield partial(operations.match, generation, piece, end, tenant)
            if (end := found.end) is None:
                return False
            has_window = self._layout.has_window
            placed = {(at, False): key for at, key in enumerate(found.keys, start)}
            if found.miss_cause in OUT_OF_REACH:  # behind such a node, keys name other places
                placed, is_confirmed = dict(islice(placed.items(), found.blocks)), False
            spares = {
                (at, True): spare_of(each) for at, each in enumerate(piece, start) if has_window(at)
            }
            for keys in (placed, spares):
                yield from self._amend(amendment, generation, keys)
                is_confirmed &= amendment.confirmed >= keys.keys()
        return is_confirmed

    def _amend(
        self, amendment: _Amendment, generation: Generation, keys: dict[tuple[int, bool], bytes]
    ) -> Generator[Callable[..., object], Outcome, None]:
        left = [name for name in keys if name not in amendment.confirmed]
        while left:
            slots = self._operations.free_slots(len(left)) if amendment.copies else ()
            if amendment.copies and not slots:
                yield lambda go_on, **_: self._without_slots.append(go_on)
                continue
            count = len(slots or left)
            some, left = left[:count], left[count:]
            call = generation, [keys[name] for name in some], amendment.terms
            outcome = yield partial(self._operations.amend, *call, slots=slots)
            if outcome.unconfirmed is not None:
                amendment.confirmed |= {*some} - {some[at] for at in outcome.unconfirmed}

    def _go_on(self, amendment: _Amendment, calls: _Calls, outcome: Outcome) -> None:
        try:
            call = calls.send(outcome)
        except StopIteration as end:
            self._room += _width(amendment)
            amendment.has_failed = not end.value
            if amendment.has_failed:
                is_kept = time.monotonic() < amendment.until and self._failed.add(amendment)
                self._warn("it is tried again" if is_kept else "it is given up")
                if (now := time.monotonic()) >= self._retry_at:
                    self._retry_at = now + RETRY_GAP_S
        else:
            call(partial(self._go_on, amendment, calls), needs_steps=amendment.needs_steps)

    def _come_back(self) -> None:
        """An idle engine calls `advance` only when it is woken."""
        if (now := time.monotonic()) >= self._alarm_at:
            self._alarm_at = now + LOOK_S
            alarm = threading.Timer(LOOK_S, self.wake_engine)
            alarm.daemon = True
            alarm.start()


def _width(amendment: _Amendment) -> int:
    """The most blocks in one of its calls."""
    return min(len(amendment.hashes), PIECE_BLOCKS)
