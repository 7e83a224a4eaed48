"""A rank's operations that are due, in the same order on every rank. No I/O and no clock.

Ids must rise within a kind, so each kind is a queue. In request order, an operation that depends on
a verdict holds its queue until the verdict is in. Verdicts are agreed, so every rank then derives
the same keys.

A reload or an offload that follows a match and has no id need not wait for earlier requests. It
joins its queue when the match completes: matches that give keys do so in their log's order.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from kvpact import Completion
from kvpact.harness.history.tables import KINDS, LOOKUP, MATCH, OFFLOAD, RELOAD
from kvpact.harness.plan import Plan
from kvpact.harness.workloads import Request
from kvpact.sizes import MAX_KEYS

# Overdue operations are given up a frame at a time. If each had its own deadline, overloaded
# ranks would each skip different ones, and one rank's skip fails the operation for all.
FRAME_S = 0.5
RETRY_AFTER_S = 1.5


@dataclass(slots=True)
class Operation:
    kind: int
    op_id: int  # in the history, and in the call as its id or its label
    request: Request
    blocks: Sequence[int] = ()
    position: int = 0  # of its first block in the request's chain
    wanted: tuple[int, int] = (0, 0)  # those of its blocks that count towards the hit ratio
    after: "Operation | None" = None  # whose verdicts it needs; kept only by a later part
    keys: Sequence[bytes] = ()  # placed or exact ones; none if they are plain, or the match failed
    ok: Sequence[bool] | None = None  # once it has ended
    stored: int = 0  # then, for a match or a lookup: its blocks within the chain's stored prefix
    exact_keys: Sequence[bytes] = ()  # likewise: of its leading hits
    completion: Completion | None = None  # then, for a match that gave keys
    slots: Sequence[int] = ()
    retain_s: float | None = None
    submitted_us: int = 0


class DueOperations:
    def __init__(self, plan: Plan, requests: Iterator[Request]) -> None:
        self._plan, self._requests = plan, requests
        # A chain that is longer than one operation or one pool can hold goes in parts.
        self._part_blocks = min(plan.slots, MAX_KEYS)
        self._parts = -(-plan.workload.longest_request // self._part_blocks)
        self.asking_kind = MATCH if plan.placed_keys else LOOKUP
        self._in_request_order = plan.ids == "all" or not plan.placed_keys
        self._queues: list[deque[Operation]] = [deque() for _ in KINDS]
        self._unretried: deque[Operation] = deque()
        self._fetch()

    def _fetch(self) -> None:
        request = next(self._requests, None)
        self._next = request if request and request.due_s < self._plan.seconds else None

    @property
    def next_due_s(self) -> float:
        return self._next.due_s if self._next else float("inf")

    @property
    def finished(self) -> bool:
        return not self._next and not any(self._queues)

    def advance(self, now_s: float) -> None:
        while self._next and self._next.due_s <= now_s:
            self._add_chain(self._next)
            if self._next.reload or self._next.offload:
                self._add_fixed(self._next)
            self._fetch()

    def _add_chain(self, request: Request) -> None:
        cached = request.shared if self._plan.prompt_cache else 0
        earlier = None
        for part, position in enumerate(range(0, len(request.chain), self._part_blocks)):
            blocks = request.chain[position : position + self._part_blocks]
            first = min(max(cached - position, 0), len(blocks))
            last = min(max(len(request.chain) - request.fresh - position, 0), len(blocks))
            op_id = request.number * self._parts + part
            earlier = Operation(
                self.asking_kind, op_id, request, blocks, position, (first, last), earlier
            )
            self._queues[self.asking_kind].append(earlier)
            if self._in_request_order:
                self._add_followers(earlier)

    def _add_followers(self, asked: Operation) -> None:
        nothing_stored = asked.ok is not None and not asked.stored
        for kind in (OFFLOAD,) if nothing_stored else (RELOAD, OFFLOAD):
            self._queues[kind].append(Operation(kind, asked.op_id, asked.request, after=asked))

    def _add_fixed(self, request: Request) -> None:
        op_id = request.number * self._parts
        if request.reload:
            wanted = 0, len(request.reload)
            self._queues[RELOAD].append(
                Operation(RELOAD, op_id, request, request.reload, 0, wanted)
            )
        if request.offload:
            offload = Operation(OFFLOAD, op_id, request, request.offload)
            self._queues[OFFLOAD].append(offload)
            if self._plan.naive_retries:  # failed blocks ride on a later offload
                self._unretried.append(offload)
                if self._unretried[0].request.due_s <= request.due_s - RETRY_AFTER_S:
                    offload.after = self._unretried.popleft()

    def ended(self, operation: Operation, ok: Sequence[bool]) -> None:
        operation.ok = ok
        if operation.kind == self.asking_kind:
            earlier = operation.after
            if earlier is None or earlier.stored == len(earlier.blocks):
                operation.stored = [*ok, False].index(False)
            if not self._in_request_order:
                self._add_followers(operation)

    def head(self, kind: int) -> Operation | None:
        """The kind's next operation, if its keys are known."""
        queue = self._queues[kind]
        while queue:
            operation = queue[0]
            if earlier := operation.after:
                if earlier.ok is None:
                    return None
                if kind != self.asking_kind:
                    self._derive(operation, earlier, earlier.ok)
            if operation.blocks:
                return operation
            queue.popleft()
        return None

    def _derive(self, operation: Operation, earlier: Operation, ok: Sequence[bool]) -> None:
        operation.after = None
        if earlier.kind == OFFLOAD:
            failed = [key for key, stored in zip(earlier.blocks, ok, strict=True) if not stored]
            blocks = dict.fromkeys([*operation.blocks, *failed])
            operation.blocks = list(blocks)[: self._plan.workload.least_slots]
            return
        if operation.kind == RELOAD:
            start, stop, keys = earlier.wanted[0], earlier.stored, earlier.exact_keys
        else:
            start = 0 if operation.request.rewrite else earlier.stored
            stop, keys = len(earlier.blocks), earlier.keys
        operation.blocks, operation.keys = earlier.blocks[start:stop], keys[start:stop]
        operation.position = earlier.position + start

    def pop(self, kind: int) -> None:
        self._queues[kind].popleft()

    def overdue(self, operation: Operation, now_s: float) -> bool:
        return now_s > (operation.request.due_s // FRAME_S + 1) * FRAME_S + self._plan.patience_s
