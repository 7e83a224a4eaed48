"""The scheduler's record of open operations, and of the pool slots that offloads hold.

Ids and those slots are handed out here, once for the replica, so all ranks admit the same work.
"""

import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from kvpact import ChainEnd
from kvpact.adapters.vllm.line import SchedulerEnd
from kvpact.adapters.vllm.messages import (
    Doubt,
    Generation,
    Greeting,
    Match,
    Offload,
    Outcome,
    Page,
    Plan,
    Reload,
)
from kvpact.sizes import MAX_KEYS

MAX_MATCH_BLOCKS = 1 << 15  # open at once; further requests wait their turn
PIECE_BYTES = 16 << 20  # a long prefix moves in pieces, so that transfers and copies overlap

# Operations end within seconds unless executors are frozen. Long steps are not mistaken for that.
STALL_S = 10.0
STALL_STEPS = 16

OnAnswer = Callable[[Outcome], None]


@dataclass(slots=True)
class _Open:
    operation: Match | Reload | Offload
    on_answer: OnAnswer | None  # None once it has been called
    ranks_left: int
    step: int
    started_at: float
    blocks: int  # the fewest that any rank has reported
    late: bool = False  # on any rank


class OpenOperations:
    """Nothing may be opened before every worker has greeted."""

    def __init__(self, ranks: int, counts: Counter[str], on_doubt: Callable[[], None]) -> None:
        self.step = 1  # the one being planned
        self.stalled = False
        self.match_room = MAX_MATCH_BLOCKS
        self._ranks = ranks
        self._counts = counts
        self._on_doubt = on_doubt
        self._line = SchedulerEnd()
        self._workers: list[Greeting] = []
        self._taken = bytearray()  # of the offloads' slots: 1 until every rank is done with it
        self._piece_blocks = self._reload_piece_blocks = 0
        self._offloads_resume_at = 0.0
        self._next_id = 1
        self._open: dict[int, _Open] = {}  # oldest first
        self._reloads: list[Reload] = []  # for this step's plan
        self._offloads: list[Offload] = []

    def __len__(self) -> int:
        return len(self._open)

    def greet(self, worker: Greeting) -> None:
        """Pipeline stages differ in their slices, so the smallest pool sets the limits."""
        self._line.connect(worker)
        self._workers.append(worker)
        self._taken = bytearray(min(each.offload_slots for each in self._workers))
        slice_bytes = max(each.slice_bytes for each in self._workers)
        self._piece_blocks = min(max(PIECE_BYTES // slice_bytes, 1), MAX_KEYS)
        reload_slots = min(each.reload_slots for each in self._workers)
        self._reload_piece_blocks = min(self._piece_blocks, max(reload_slots // 2, 1))

    def close(self) -> None:
        self._line.close()

    def sheds_offloads(self) -> bool:
        return self.stalled or time.monotonic() < self._offloads_resume_at

    def free_slots(self, blocks: int) -> range:
        """Consecutive free slots for an offload of up to `blocks` blocks. Empty if none is free."""
        start = self._taken.find(0)
        if start < 0:
            return range(0)
        limit = min(start + min(blocks, self._piece_blocks), len(self._taken))
        stop = self._taken.find(1, start, limit)
        return range(start, limit if stop < 0 else stop)

    def match(
        self,
        generation: Generation,
        hashes: Sequence[bytes],
        after: ChainEnd | None,
        deadline_s: float | None,
        on_answer: OnAnswer,
    ) -> None:
        """It leaves at once. `on_answer` is called once, when the outcome holds for every rank."""
        match = Match(self._take_ids(1), generation, hashes, after, deadline_s)
        self.match_room -= len(hashes)
        self._add(match, len(hashes), on_answer)
        self._line.send(match)

    def reload(
        self,
        generation: Generation,
        request_id: str,
        keys: Sequence[bytes],
        pages: Sequence[Page],
        deadline_s: float,
        on_answer: OnAnswer,
    ) -> None:
        piece_blocks = self._reload_piece_blocks
        op_id = self._take_ids(math.ceil(len(keys) / piece_blocks))
        reload = Reload(op_id, generation, request_id, keys, pages, piece_blocks, deadline_s)
        self._add(reload, len(keys), on_answer)
        self._reloads.append(reload)

    def offload(
        self, generation: Generation, keys: Sequence[bytes], pages: Sequence[Page], slots: range
    ) -> None:
        self._mark(slots, taken=True)
        if self._offloads and self._may_join(self._offloads[-1], keys, slots):
            first = self._offloads.pop()
            keys, pages = [*first.keys, *keys], [*first.pages, *pages]
            op_id, slots = first.op_id, range(first.slots.start, slots.stop)
        else:
            op_id = self._take_ids(1)
        offload = Offload(op_id, generation, keys, pages, slots)
        self._add(offload, len(keys), None)
        self._offloads.append(offload)

    def end_step(self, plan: Plan) -> None:
        """Put the step's new operations in its plan."""
        # A reload may be in line behind others for long, and the workers end it at its deadline.
        timed = (each for each in self._open.values() if not isinstance(each.operation, Reload))
        oldest = next(timed, None)
        self.stalled = (
            oldest is not None
            and self.step - oldest.step > STALL_STEPS
            and time.monotonic() - oldest.started_at > STALL_S
        )
        self.step += 1
        plan.reloads, self._reloads = self._reloads, []
        plan.offloads, self._offloads = self._offloads, []

    def collect(self, timeout_s: float = 0) -> None:
        """Take in the workers' outcomes, after waiting up to `timeout_s` for the first."""
        if self._open:
            for message in self._line.receive(timeout_s):
                if isinstance(message, Doubt):
                    self._on_doubt()
                else:
                    self._record(message)

    def _record(self, outcome: Outcome) -> None:
        entry = self._open[outcome.op_id]
        entry.ranks_left -= 1
        # Verdicts are agreed, but each rank has its own copies to make, and its own weights.
        entry.blocks, entry.late = min(entry.blocks, outcome.blocks), entry.late or outcome.late
        if outcome.retry_after_s:
            self._offloads_resume_at = time.monotonic() + outcome.retry_after_s
        if not entry.ranks_left:
            self._release(self._open.pop(outcome.op_id))
        if entry.on_answer and (outcome.decisive or not entry.ranks_left):
            on_answer, entry.on_answer = entry.on_answer, None
            on_answer(outcome._replace(blocks=entry.blocks, late=entry.late))

    def _release(self, entry: _Open) -> None:
        operation = entry.operation
        if isinstance(operation, Match):
            self.match_room += len(operation.hashes)
        elif isinstance(operation, Offload):
            self._mark(operation.slots, taken=False)
            self._counts.update(offloaded=entry.blocks, dropped=len(operation.keys) - entry.blocks)

    def _take_ids(self, count: int) -> int:
        self._next_id += count
        return self._next_id - count

    def _add(
        self, operation: Match | Reload | Offload, blocks: int, on_answer: OnAnswer | None
    ) -> None:
        self._open[operation.op_id] = _Open(
            operation, on_answer, self._ranks, self.step, time.monotonic(), blocks
        )

    def _may_join(self, first: Offload, keys: Sequence[bytes], slots: range) -> bool:
        """Decoding requests fill a block each. Together they cost a worker one copy and submit."""
        return (
            first.slots.stop == slots.start
            and len(first.slots) + len(slots) <= self._piece_blocks
            and set(keys).isdisjoint(first.keys)
        )

    def _mark(self, slots: range, *, taken: bool) -> None:
        self._taken[slots.start : slots.stop] = bytes([taken]) * len(slots)
