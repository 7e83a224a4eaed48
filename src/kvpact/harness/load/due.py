"""A rank's operations that are due, in the order that their ids demand. No I/O and no clock.

Ids must rise within a kind, and verdicts reach the ranks in different orders. So each kind is a
queue in request order, and an operation that depends on a verdict holds its queue until the
verdict is in. Verdicts are agreed, so every rank then derives the same keys.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from kvpact.harness.history.tables import KINDS, LOOKUP, OFFLOAD, RELOAD
from kvpact.harness.workloads.requests import Request

# Overdue operations are given up a frame at a time. If each had its own deadline, overloaded
# ranks would each skip different ones, and one rank's skip fails the operation for all.
FRAME_S = 0.5
RETRY_AFTER_S = 1.5


@dataclass(slots=True)
class Operation:
    kind: int
    op_id: int
    due_s: float
    keys: Sequence[int]
    after: "Operation | None" = None  # whose verdicts complete `keys`
    ok: Sequence[bool] | None = None
    slots: Sequence[int] = ()
    submitted_us: int = 0


class DueOperations:
    def __init__(
        self, requests: Iterator[Request], end_s: float, patience_s: float, retry_blocks: int = 0
    ) -> None:
        """With `retry_blocks`, failed blocks ride on a later offload, up to that size."""
        self._requests, self._end_s, self._patience_s = requests, end_s, patience_s
        self._retry_blocks = retry_blocks
        self._queues: list[deque[Operation]] = [deque() for _ in KINDS]
        self._unretried: deque[Operation] = deque()
        self._fetch()

    def _fetch(self) -> None:
        request = next(self._requests, None)
        self._next = request if request and request.due_s < self._end_s else None

    @property
    def next_due_s(self) -> float:
        return self._next.due_s if self._next else float("inf")

    @property
    def finished(self) -> bool:
        return not self._next and not any(self._queues)

    def advance(self, now_s: float) -> None:
        while self._next and self._next.due_s <= now_s:
            self._enqueue(self._next)
            self._fetch()

    def _enqueue(self, request: Request) -> None:
        number, due_s = request.number, request.due_s
        if request.chain:
            lookup = Operation(LOOKUP, number, due_s, request.chain)
            self._queues[LOOKUP].append(lookup)
            for kind in (RELOAD, OFFLOAD):
                self._queues[kind].append(Operation(kind, number, due_s, (), after=lookup))
        if request.reload:
            self._queues[RELOAD].append(Operation(RELOAD, number, due_s, request.reload))
        if request.offload:
            offload = Operation(OFFLOAD, number, due_s, request.offload)
            self._queues[OFFLOAD].append(offload)
            if self._retry_blocks:
                self._unretried.append(offload)
                if self._unretried[0].due_s <= due_s - RETRY_AFTER_S:
                    offload.after = self._unretried.popleft()

    def head(self, kind: int) -> Operation | None:
        """The kind's next operation, if its keys are known."""
        queue = self._queues[kind]
        while queue:
            operation = queue[0]
            if earlier := operation.after:
                if earlier.ok is None:
                    return None
                operation.keys, operation.after = self._keys(operation, earlier, earlier.ok), None
            if operation.keys:
                return operation
            queue.popleft()
        return None

    def _keys(self, operation: Operation, earlier: Operation, ok: Sequence[bool]) -> Sequence[int]:
        if earlier.kind == OFFLOAD:
            failed = [key for key, stored in zip(earlier.keys, ok, strict=True) if not stored]
            return list(dict.fromkeys([*operation.keys, *failed]))[: self._retry_blocks]
        stored = [*ok, False].index(False)
        return earlier.keys[:stored] if operation.kind == RELOAD else earlier.keys[stored:]

    def pop(self, kind: int) -> None:
        self._queues[kind].popleft()

    def overdue(self, operation: Operation, now_s: float) -> bool:
        return now_s > (operation.due_s // FRAME_S + 1) * FRAME_S + self._patience_s
