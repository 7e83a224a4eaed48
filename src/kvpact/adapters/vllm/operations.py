"""The scheduler's record of open operations, and of the pool slots that offloads hold.

Ids and those slots are handed out here, once for the replica, so all ranks admit the same work.
"""

import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from kvpact import ChainEnd
from kvpact.adapters.terms import EngineTerms
from kvpact.adapters.vllm.line import SchedulerEnd
from kvpact.adapters.vllm.messages import (
    DROPPED,
    Amend,
    Cancel,
    Doubt,
    EndCheck,
    Generation,
    Match,
    Outcome,
    Page,
    PlannedOffload,
    PlannedReload,
    StepPlan,
    WorkerGreeting,
)
from kvpact.adapters.vllm.sent import Sending, SentBlocks
from kvpact.keys.forms import inexact
from kvpact.sizes import MAX_KEYS

MAX_MATCH_BLOCKS = 1 << 15  # open at once; further requests wait their turn
MAX_AWAITED_BLOCKS = 8 * MAX_MATCH_BLOCKS  # beside those, in matches that wait; others do not wait
PIECE_BYTES = 16 << 20  # a long prefix moves in pieces, so that transfers and copies overlap

# Operations end within seconds unless executors are frozen. Long steps are not mistaken for that.
STALL_S = 10.0
STALL_STEPS = 16

Operation = Match | Amend | PlannedReload | PlannedOffload
OnAnswer = Callable[[Outcome], None]


@dataclass(slots=True)
class _Open:
    operation: Operation
    on_answer: OnAnswer | None  # None once it has been called
    ranks_left: int
    step: int
    stalls_at: float
    blocks: int  # the fewest that any rank has reported
    late: bool = False  # on any rank
    fillers: set[int] = field(default_factory=set)  # likewise
    needs_steps: bool = True  # or else its caller collects the outcomes, and no pause waits
    sending: Sending | None = None  # of an offload


class _Batch(NamedTuple):
    """An offload that more blocks may join, until its step is planned."""

    generation: Generation
    first_slot: int
    sending: Sending
    spare: bool  # plain and placed keys cannot share a call
    pages: dict[bytes, Page]  # by key
    arrived_at: float | None  # its request, if that has a tenant


class OpenOperations:
    """Nothing may be opened before every worker has greeted."""

    def __init__(self, ranks: int, counts: Counter[str], on_doubt: Callable[[], None]) -> None:
        self.step = 1  # the one being planned
        self.reported_step = 0
        self.stalled = False
        self.match_room, self.wait_room = MAX_MATCH_BLOCKS, MAX_AWAITED_BLOCKS
        self.sent = SentBlocks()
        self._ranks = ranks
        self._counts = counts
        self._on_doubt = on_doubt
        self._line = SchedulerEnd()
        self._workers: list[WorkerGreeting] = []
        self._taken = bytearray()  # of the offloads' slots: 1 until every rank is done with it
        self._piece_blocks = self._reload_piece_blocks = 0
        self._offloads_resume_at = 0.0
        self._next_id = 1
        self._open: dict[int, _Open] = {}  # oldest first
        self._reloads: list[PlannedReload] = []  # for this step's plan
        self._batches: list[_Batch] = []

    def __len__(self) -> int:
        return len(self._open)

    def need_steps(self) -> bool:
        return not self.stalled and any(each.needs_steps for each in self._open.values())

    def greet(self, worker: WorkerGreeting) -> None:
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

    def open_offloads(self) -> Iterator[Sending]:
        return (each.sending for each in self._open.values() if each.sending)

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
        terms: EngineTerms,
        on_answer: OnAnswer,
        *,
        deadline_s: float | None = None,
        wait_s: float | None = None,
        ends: EndCheck | None = None,
        needs_steps: bool = True,
    ) -> int:
        """It leaves at once. `on_answer` is called once, when the outcome holds for every rank.
        Returns its id."""
        match = Match(self._take_ids(1), generation, hashes, after, deadline_s, self.reported_step)
        match.tenant, match.retain_s, match.wait_s = terms.tenant, terms.retain_s, wait_s
        match.ends = ends
        self._add_room(match, -len(hashes))
        self._add(match, len(hashes), on_answer).needs_steps = needs_steps
        self._line.send(match)
        return match.op_id

    def cancel_wait(self, op_id: int) -> None:
        if op_id in self._open:
            self._line.send(Cancel(op_id))

    def amend(
        self,
        generation: Generation,
        keys: Sequence[bytes],
        terms: EngineTerms,
        on_answer: OnAnswer,
        *,
        slots: Sequence[int] = (),
        needs_steps: bool = True,
    ) -> None:
        """It leaves at once too. Whichever write has a key by then is meant."""
        amend = Amend(self._take_ids(1), generation, list(map(inexact, keys)), terms, list(slots))
        for slot in slots:
            self._taken[slot] = 1
        self._add(amend, len(keys), on_answer).needs_steps = needs_steps
        self._line.send(amend)

    def reload(
        self,
        generation: Generation,
        request_id: str,
        keys: Sequence[bytes],
        pages: Sequence[Page],
        deadline_s: float,
        tenant: str | None,
        on_answer: OnAnswer,
    ) -> None:
        piece_blocks = self._reload_piece_blocks
        op_id = self._take_ids(math.ceil(len(keys) / piece_blocks))
        reload = PlannedReload(
            op_id, generation, request_id, keys, pages, piece_blocks, deadline_s, tenant
        )
        self._add(reload, len(keys), on_answer)
        self._reloads.append(reload)

    def offload(
        self,
        generation: Generation,
        keys: Sequence[bytes],
        pages: Sequence[Page],
        first_slot: int,
        terms: EngineTerms,
        arrived_at: float,
        *,
        spare: bool = False,
    ) -> None:
        """Decoding requests fill a block each. Together they cost a worker one copy and submit.
        But a tenant's go apart, since it may have been erased between their arrivals."""
        since = None if terms.tenant is None else arrived_at
        self._taken[first_slot : first_slot + len(keys)] = b"\1" * len(keys)
        batch = self._batches[-1] if self._batches else None
        if (
            batch is None
            or (batch.sending.terms, batch.spare, batch.arrived_at) != (terms, spare, since)
            or batch.first_slot + len(batch.pages) != first_slot
            or len(batch.pages) + len(keys) > self._piece_blocks
            or not batch.pages.keys().isdisjoint(keys)
        ):
            batch = _Batch(generation, first_slot, Sending(terms), spare, {}, since)
            self._batches.append(batch)
        batch.pages.update(zip(keys, pages, strict=True))
        self.sent.add(batch.sending, keys)

    def end_step(self, plan: StepPlan) -> None:
        """Put the step's new operations in its plan."""
        self._check_for_stall()
        for generation, first_slot, sending, _, pages, arrived_at in self._batches:
            slots = range(first_slot, first_slot + len(pages))
            age_s = None if arrived_at is None else time.monotonic() - arrived_at
            blocks = [*pages], [*pages.values()], slots
            offload = PlannedOffload(self._take_ids(1), generation, *blocks, sending.terms, age_s)
            self._add(offload, len(pages), None).sending = sending
            plan.offloads.append(offload)
        self._batches.clear()
        self.step += 1
        plan.reloads, self._reloads = self._reloads, []

    def collect(self) -> None:
        """Take in the workers' outcomes."""
        if self._open:
            for message in self._line.receive():
                if isinstance(message, Doubt):
                    self._on_doubt()
                else:
                    self._record(message)
        if self.stalled:
            self._check_for_stall()

    def _check_for_stall(self) -> None:
        oldest = next(iter(self._open.values()), None)
        self.stalled = (
            oldest is not None
            and self.step - oldest.step > STALL_STEPS
            and time.monotonic() > oldest.stalls_at
        )

    def _record(self, outcome: Outcome) -> None:
        entry = self._open[outcome.op_id]
        entry.ranks_left -= 1
        # Verdicts are agreed, but each rank has its own copies to make, and its own weights.
        entry.blocks, entry.late = min(entry.blocks, outcome.blocks), entry.late or outcome.late
        entry.fillers.update(outcome.fillers)
        self._counts["not_retained"] += outcome.not_retained
        if outcome.retry_after_s:
            self._offloads_resume_at = time.monotonic() + outcome.retry_after_s
        if not entry.ranks_left:
            self._release(self._open.pop(outcome.op_id))
        if entry.on_answer and (outcome.decisive or not entry.ranks_left):
            on_answer, entry.on_answer = entry.on_answer, None
            fillers = sorted(at for at in entry.fillers if at < entry.blocks)
            on_answer(replace(outcome, blocks=entry.blocks, late=entry.late, fillers=fillers))

    def _release(self, entry: _Open) -> None:
        operation = entry.operation
        if isinstance(operation, Match):
            self._add_room(operation, len(operation.hashes))
        elif isinstance(operation, Amend):
            for slot in operation.slots:
                self._taken[slot] = 0
        elif isinstance(operation, PlannedOffload):
            slots = operation.slots
            self._taken[slots.start : slots.stop] = bytes(len(slots))
            assert entry.sending is not None
            self.sent.end(entry.sending, is_whole=entry.blocks == len(slots))
            stored = max(entry.blocks - operation.pages.count(DROPPED), 0)  # fillers are no blocks
            self._counts["offloaded"] += stored
            self._counts["dropped"] += len(slots) - stored

    def _add_room(self, match: Match, blocks: int) -> None:
        if match.wait_s:
            self.wait_room += blocks
        else:
            self.match_room += blocks

    def _take_ids(self, count: int) -> int:
        self._next_id += count
        return self._next_id - count

    def _add(
        self,
        operation: Operation,
        blocks: int,
        on_answer: OnAnswer | None,
    ) -> _Open:
        allowed_s = STALL_S + (operation.deadline_s if isinstance(operation, PlannedReload) else 0)
        if isinstance(operation, Match):
            allowed_s += operation.wait_s or 0
        self._open[operation.op_id] = _Open(
            operation, on_answer, self._ranks, self.step, time.monotonic() + allowed_s, blocks
        )
        return self._open[operation.op_id]
