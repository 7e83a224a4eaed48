"""Gives a request's expiry and retention to those of its blocks that are stored already.

That takes no bytes, slot or role: a match finds the keys, and lookups carry the times to them and
to their spare keys. An amendment outlives its request, and is repeated until the store confirms it.
"""

import logging
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Generator, Mapping
from dataclasses import dataclass
from functools import partial

from vllm.v1.request import Request

from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.terms import EngineTerms, RareWarning
from kvpact.adapters.vllm.chains import Chains, spare_of
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import Outcome
from kvpact.adapters.vllm.operations import OnAnswer, OpenOperations
from kvpact.adapters.vllm.orders import Order
from kvpact.adapters.vllm.weights import Weights
from kvpact.sizes import MAX_KEYS

PIECE_BLOCKS = MAX_KEYS // 4
MAX_OPEN_BLOCKS = 3 * PIECE_BLOCKS  # so the lookups of reloads find room in the executor's queue
MAX_WAITING_BLOCKS = 1 << 18  # for a first attempt, and as many for another
RETRY_GAP_S = 1.0
BRIEF_RETRIES_S = 60.0  # for all but a request's own expiry

UNCONFIRMED = "the store has not confirmed kvpact_expire_s for the blocks that it had already"

_Calls = Generator[Callable[[OnAnswer], None], Outcome, bool]


@dataclass(eq=False, slots=True)
class _Amendment:
    hashes: list[bytes]
    terms: EngineTerms
    generation: str
    fingerprint: bytes  # empty if the weights had never been read
    until: float  # it is repeated
    has_failed: bool = False  # in its latest attempt


class _Queue:
    def __init__(self) -> None:
        self.amendments: deque[_Amendment] = deque()
        self._blocks = 0

    def has_room(self, amendment: _Amendment) -> bool:
        """Half of it is kept for the requests' own expiries."""
        return self._blocks < MAX_WAITING_BLOCKS // (1 if amendment.until == math.inf else 2)

    def add(self, amendment: _Amendment) -> bool:
        if has_room := self.has_room(amendment):
            self.amendments.append(amendment)
            self._blocks += len(amendment.hashes)
        return has_room

    def take(self) -> _Amendment:
        self._blocks -= len(self.amendments[0].hashes)
        return self.amendments.popleft()


class Amendments:
    def __init__(
        self, layout: ChainLayout, chains: Chains, weights: Weights, operations: OpenOperations
    ) -> None:
        self.wake_engine: Callable[[], None] = lambda: None  # from any thread
        self._layout = layout
        self._chains = chains
        self._weights = weights
        self._operations = operations
        self._unstarted: dict[str, tuple[Request, Order]] = {}  # requests with an expiry
        self._of_running: dict[str, _Amendment] = {}
        self._new, self._failed = _Queue(), _Queue()
        self._room = MAX_OPEN_BLOCKS
        self._retry_at = 0.0
        self._warn = RareWarning(
            logging.getLogger("vllm.kvpact"),
            "kvpact: stored blocks have not got a request's expiry or retention: %s",
        )

    def are_due(self) -> bool:
        is_owed = self._new.amendments or self._failed.amendments or self._room < MAX_OPEN_BLOCKS
        if is_owed and self._operations.stalled:  # no step would learn that the stall is over
            self._operations.collect()
            self._come_back()
        return self._next_queue() is not None

    def arrive(self, request: Request, order: Order) -> None:
        if order.terms.expire_s is not None and not order.mistake:
            self._unstarted[request.request_id] = request, order

    def note_step(self, scheduled_tokens: Mapping[str, int]) -> None:
        """A prompt's time begins when it runs, or it might expire before its own reload."""
        for request_id in self._unstarted.keys() & scheduled_tokens.keys():
            request, order = self._unstarted.pop(request_id)
            if "expire_s" in order.named:
                blocks = self._layout.hashed_blocks(request)
                self._of_running[request_id] = self._owe(request, order, blocks)
            elif chain := self._chains.get(request_id):  # its offloads see to the other blocks
                self._owe(request, order, chain.hits)

    def finish(self, request: Request, order: Order) -> str:
        """Covers the answer too, and a request that never ran. Returns what to tell its client."""
        self._unstarted.pop(request.request_id, None)
        first = self._of_running.pop(request.request_id, None)
        if order.named.isdisjoint(("expire_s", "retain_s")):
            return ""
        last = self._owe(request, order, self._layout.hashed_blocks(request))
        in_doubt = last.has_failed or (first or last).has_failed or not self._failed.has_room(last)
        return UNCONFIRMED if in_doubt and "expire_s" in order.named else ""

    def send(self) -> None:
        while queue := self._next_queue():
            amendment = queue.take()
            if amendment.generation != self._weights.generation.name:
                self._warn("this server has left their generation")
                continue
            self._room -= _width(amendment)
            calls = self._make_calls(amendment)
            next(calls)(partial(self._go_on, amendment, calls))

    def _owe(self, request: Request, order: Order, blocks: int) -> _Amendment:
        until = math.inf if "expire_s" in order.named else time.monotonic() + BRIEF_RETRIES_S
        weights, hashes = self._weights, self._layout.hashes(request, 0, blocks)
        owed = _Amendment(hashes, order.terms, weights.generation.name, weights.fingerprint, until)
        if blocks and not self._new.add(owed):
            owed.has_failed = True
            self._warn("too many are waiting")
        return owed

    def _next_queue(self) -> _Queue | None:
        if self._operations.stalled or not self._weights.fingerprint:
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
            is_confirmed &= found.is_confirmed
            has_window = self._layout.has_window
            spares = [spare_of(each) for at, each in enumerate(piece, start) if has_window(at)]
            for keys in filter(None, (found.keys, spares)):
                amended = yield partial(operations.amend, generation, keys, terms)
                is_confirmed &= amended.is_confirmed
        return is_confirmed

    def _go_on(self, amendment: _Amendment, calls: _Calls, outcome: Outcome) -> None:
        try:
            call = calls.send(outcome)
        except StopIteration as end:
            self._room += _width(amendment)
            amendment.has_failed = not end.value
            if amendment.has_failed:
                is_kept = time.monotonic() < amendment.until and self._failed.add(amendment)
                self._warn("it is tried again" if is_kept else "it is given up")
                self._come_back()
        else:
            call(partial(self._go_on, amendment, calls))

    def _come_back(self) -> None:
        """An idle engine makes no step by itself."""
        if (now := time.monotonic()) >= self._retry_at:
            self._retry_at = now + RETRY_GAP_S
            alarm = threading.Timer(RETRY_GAP_S, self.wake_engine)
            alarm.daemon = True
            alarm.start()


def _width(amendment: _Amendment) -> int:
    """The most blocks in one of its calls."""
    return min(len(amendment.hashes), PIECE_BLOCKS)
