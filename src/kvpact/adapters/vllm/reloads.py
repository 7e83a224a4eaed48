"""Moves reloads through a worker's pool and into vLLM's cache, as fast as the store sends them.

Every rank submits the same pieces in the same order, each as soon as it has slots for it. So a
prefix may be far larger than the pool, and no piece waits for a step.

Why it is safe: the executor touches only the host pool. A slice reaches vLLM's cache here, only if
its verdict is `hit` and its reload has not been stopped. `stop` returns when no copy is under way,
so a late reply can never land in a block that was reused. Every read is by exact keys: a piece of
spare keys is looked up first.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from kvpact import Completion, Reason, Submission
from kvpact.adapters.deadlines import ANSWER_S
from kvpact.adapters.vllm.hooks import UpdateFlag
from kvpact.adapters.vllm.messages import Outcome, PlannedReload
from kvpact.adapters.vllm.pages import POLL_S, Event, Pages, Placement
from kvpact.keys.forms import is_placed

# Given a reload, a piece's id, keys and slots, and the time left. Without slots it is a lookup.
# None if it was not accepted.
Submit = Callable[[PlannedReload, int, Sequence[bytes], list[int], float], Submission | None]
_LATE = (Reason.DEADLINE, Reason.OVERLOADED)  # the store has the block, but no time to send it


@dataclass(eq=False, slots=True)
class _Job:
    """One reload on this rank. Positions count its blocks: loaded <= end <= len(keys)."""

    order: PlannedReload
    earlier_steps: Event  # they may still read or write the blocks that the request was given
    end: int  # the first miss, or the number of keys
    due_at: float  # its time runs while it is in line, since its request waits then too
    exact_keys: list[bytes]  # as far as they are known
    lookup: Submission | None = None  # for more of them
    submitted: int = 0
    loaded: int = 0  # leading blocks that are in the cache
    copied: dict[int, int] = field(default_factory=dict)  # pieces out of order: start -> stop
    fillers: list[int] = field(default_factory=list)
    late: bool = False
    stopped: bool = False  # by the model's thread
    answered: bool = False


@dataclass(slots=True)
class _Piece:
    job: _Job
    blocks: range
    slots: range
    placement: Placement
    submission: Submission
    hits: int = 0


class WorkerReloads:
    """`add` and `stop` are for the model's thread, and the rest is for the transfer thread."""

    def __init__(
        self,
        pages: Pages,
        first_slot: int,
        submit: Submit,
        answer: Callable[[Outcome], None],
        updates: UpdateFlag,
    ) -> None:
        self._pages = pages
        self._first_slot = first_slot
        self._taken = bytearray(pages.pool.slots)
        self._submit = submit
        self._answer = answer
        self._updates = updates
        self._copying = threading.Lock()
        self._jobs: dict[int, _Job] = {}  # by id, oldest first
        self._in_store: dict[int, _Piece] = {}  # by id
        self._in_pool: deque[_Piece] = deque()

    def add(self, order: PlannedReload) -> None:
        due_at = time.monotonic() + order.deadline_s
        exact = list(order.keys) if order.keys and is_placed(order.keys[0]) else []
        self._jobs[order.op_id] = _Job(order, self._pages.mark(), len(order.keys), due_at, exact)

    def stop(self, requests: Collection[str] | None = None) -> None:
        """Give up the reloads of these requests, or all reloads."""
        with self._copying:
            for job in list(self._jobs.values()):
                job.stopped |= requests is None or job.order.request_id in requests

    def note_lookup(self, done: Completion) -> None:
        for job in list(self._jobs.values()):
            if job.lookup is done.submission:
                job.lookup, hits = None, done.leading_hits
                job.exact_keys += filter(None, done.exact_keys[:hits])
                if hits < len(done.keys) and len(job.exact_keys) < job.end:
                    job.end, job.late = len(job.exact_keys), done.reasons[hits] in _LATE

    def note_completion(self, done: Completion) -> None:
        assert done.op_id is not None
        piece = self._in_store.pop(done.op_id)
        job, piece.hits = piece.job, done.leading_hits
        fillers = self._pages.find_fillers(piece.placement, piece.hits)
        job.fillers += [piece.blocks[at] for at in fillers]
        if piece.hits < len(piece.blocks) and piece.blocks[piece.hits] < job.end:
            job.end = piece.blocks[piece.hits]
            job.late = done.reasons[piece.hits] in _LATE
        self._in_pool.append(piece)

    def advance(self) -> float:
        """Copy at most one piece, so that matches get their turn. Returns when to call again."""
        if self._in_pool and self._in_pool[0].job.earlier_steps.query():
            self._copy(self._in_pool.popleft())
        jobs, in_line = list(self._jobs.values()), True
        for job in jobs:
            if in_line and not job.stopped:
                in_line = self._submit_pieces(job)
            if job.stopped or job.loaded == job.end or time.monotonic() >= job.due_at + ANSWER_S:
                self._finish(job)
        if self._in_pool:
            return 0.0 if self._in_pool[0].job.earlier_steps.query() else time.monotonic() + POLL_S
        return min(
            (0.0 if job.answered else job.due_at + ANSWER_S for job in jobs), default=math.inf
        )

    def _submit_pieces(self, job: _Job) -> bool:
        """False if a piece is left waiting for slots or for its keys."""
        order = job.order
        while job.submitted < job.end:
            if (left_s := job.due_at - time.monotonic()) <= 0:
                job.end, job.late = job.submitted, True
                break
            start, stop = job.submitted, job.submitted + order.piece_blocks
            op_id = order.op_id + start // order.piece_blocks
            if not (keys := job.exact_keys[start:stop]):
                job.lookup = job.lookup or self._submit(
                    order, op_id, order.keys[start:stop], [], left_s
                )
                if job.lookup:
                    return False
                job.end = start
                break
            blocks = range(start, start + len(keys))
            first = self._taken.find(bytes(len(blocks)), self._first_slot)
            if first < 0:
                return False
            placement = Placement(order.pages[blocks.start : blocks.stop], first)
            submission = self._submit(order, op_id, keys, placement.slots, left_s)
            if submission is None:
                job.end = blocks.start
                break
            slots = range(first, first + len(blocks))
            self._mark(slots, taken=True)
            self._in_store[op_id] = _Piece(job, blocks, slots, placement, submission)
            job.submitted = blocks.stop
        return True

    def _copy(self, piece: _Piece) -> None:
        job, start = piece.job, piece.blocks.start
        with self._copying:
            if start < job.end and not (job.stopped or job.answered):
                self._pages.to_cache(piece.placement, piece.hits)
                job.copied[start] = start + piece.hits
        while job.loaded in job.copied:
            job.loaded = job.copied.pop(job.loaded)
        self._mark(piece.slots, taken=False)

    def _finish(self, job: _Job) -> None:
        del self._jobs[job.order.op_id]
        job.answered = True
        for piece in self._in_store.values():
            if piece.job is job:
                piece.submission.cancel()
        dropped = self._updates.raised or job.stopped  # the flag falls only after the stop
        loaded = 0 if dropped else job.loaded
        late = not dropped and (job.late or loaded < job.end)
        took_s = time.monotonic() - job.due_at + job.order.deadline_s
        self._answer(Outcome(job.order.op_id, loaded, not loaded, late, job.fillers, took_s=took_s))

    def _mark(self, slots: range, *, taken: bool) -> None:
        self._taken[slots.start : slots.stop] = bytes([taken]) * len(slots)
