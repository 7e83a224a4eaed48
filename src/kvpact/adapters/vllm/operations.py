"""The scheduler's record of open operations and of the pool slots that they hold.

Ids and slots are handed out here, once for the replica, so all ranks admit the same work.
"""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from kvpact import ChainEnd, Kind
from kvpact.adapters.vllm.messages import Operation, Outcome, Page, PoolShape
from kvpact.sizes import MAX_KEYS

MAX_MATCH_BLOCKS = 1 << 15  # open at once; further requests wait their turn
OPERATION_BYTES = 16 << 20  # a long prefix moves in pieces, so that transfers and copies overlap
OFFLOAD_SHARE = 0.75  # of the pool; the rest is kept for reloads

# Operations end within seconds unless executors are frozen. Long steps are not mistaken for that.
STALL_S = 10.0
STALL_STEPS = 16

OnAnswer = Callable[[Outcome], None]


@dataclass(slots=True)
class _Open:
    operation: Operation
    on_answer: OnAnswer | None  # None once it has been called
    ranks_left: int
    step: int
    started_at: float
    leading_hits: int  # the fewest that any rank has reported


class OpenOperations:
    def __init__(self, ranks: int, pool: PoolShape) -> None:
        self.step = 1  # the one being planned
        self.stalled = False
        self.match_room = MAX_MATCH_BLOCKS
        self._ranks = ranks
        self._taken = bytearray(pool.slots)  # 1 until every rank is done with the slot
        self._offload_room = int(pool.slots * OFFLOAD_SHARE)
        self._piece_blocks = min(max(OPERATION_BYTES // pool.slice_bytes, 1), MAX_KEYS)
        self._offloads_resume_at = 0.0
        self._last_id = 0
        self._open: dict[int, _Open] = {}  # oldest first
        self._unsent: list[Operation] = []

    def __len__(self) -> int:
        return len(self._open)

    def sheds_offloads(self) -> bool:
        return self.stalled or time.monotonic() < self._offloads_resume_at

    def free_slots(self, kind: Kind, blocks: int) -> range:
        """Consecutive free slots for up to `blocks` blocks. Empty if there is no room."""
        blocks = min(blocks, self._piece_blocks)
        if kind is Kind.OFFLOAD:
            blocks = min(blocks, self._offload_room)
        start = self._taken.find(0)
        if start < 0:
            return range(0)
        limit = min(start + blocks, len(self._taken))
        stop = self._taken.find(1, start, limit)
        return range(start, limit if stop < 0 else stop)

    def open(
        self,
        kind: Kind,
        request_id: str,
        keys: Sequence[bytes],
        pages: Sequence[Page] = (),
        slots: range = range(0),
        *,
        after: ChainEnd | None = None,
        on_answer: OnAnswer | None = None,
    ) -> None:
        """`on_answer` is called once, as soon as the outcome holds for every rank."""
        self._last_id += 1
        operation = Operation(self._last_id, kind, request_id, keys, pages, slots, after)
        self._mark(operation, taken=True)
        if self._unsent and self._may_join(self._unsent[-1], operation):
            operation = _joined(self._unsent.pop(), operation)
        self._open[operation.op_id] = _Open(
            operation, on_answer, self._ranks, self.step, time.monotonic(), len(operation.keys)
        )
        self._unsent.append(operation)

    def end_step(self) -> list[Operation]:
        """Return the step's new operations."""
        oldest = next(iter(self._open.values()), None)
        self.stalled = (
            oldest is not None
            and self.step - oldest.step > STALL_STEPS
            and time.monotonic() - oldest.started_at > STALL_S
        )
        self.step += 1
        operations, self._unsent = self._unsent, []
        return operations

    def record(self, outcome: Outcome) -> None:
        entry = self._open[outcome.op_id]
        entry.ranks_left -= 1
        # Verdicts are agreed, but a rank may have had new weights by the time it got its own.
        entry.leading_hits = min(entry.leading_hits, outcome.leading_hits)
        if outcome.retry_after_s:
            self._offloads_resume_at = time.monotonic() + outcome.retry_after_s
        if not entry.ranks_left:
            del self._open[outcome.op_id]
            self._mark(entry.operation, taken=False)
        if entry.on_answer and (outcome.decisive or not entry.ranks_left):
            entry.on_answer(outcome._replace(leading_hits=entry.leading_hits))
            entry.on_answer = None

    def _may_join(self, first: Operation, second: Operation) -> bool:
        """Decoding requests fill a block each. Together they cost a worker one copy and submit."""
        return (
            first.kind is second.kind is Kind.OFFLOAD
            and first.slots.stop == second.slots.start
            and len(first.slots) + len(second.slots) <= self._piece_blocks
            and set(second.keys).isdisjoint(first.keys)
        )

    def _mark(self, operation: Operation, *, taken: bool) -> None:
        slots = operation.slots
        self._taken[slots.start : slots.stop] = bytes([taken]) * len(slots)
        freed = -len(operation.keys) if taken else len(operation.keys)
        if operation.kind is Kind.OFFLOAD:
            self._offload_room += freed
        elif operation.kind is Kind.MATCH:
            self.match_room += freed


def _joined(first: Operation, second: Operation) -> Operation:
    return first._replace(
        keys=[*first.keys, *second.keys],
        pages=[*first.pages, *second.pages],
        slots=range(first.slots.start, second.slots.stop),
    )
