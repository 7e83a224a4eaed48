"""A worker's side: carry out the scheduler's plans on this rank's executor, and report.

Why it is safe: the executor touches only the host pool. A reloaded slice reaches vLLM's cache
here, between steps, only if its verdict is `hit`, its request still wants it, and the weights
are those it was planned for. So a late reply can never land in a block that was reused.
"""

import logging
from collections import deque

from kvpact import Completion, Executor, Kind, Pressure, Submission
from kvpact.adapters.vllm.messages import Fingerprint, Operation, Outcome, Plan, Report
from kvpact.adapters.vllm.model import LoadedModel
from kvpact.adapters.vllm.pages import Event, Pages, Placement

logger = logging.getLogger("vllm.kvpact")

SWITCH_WAIT_S = 0.05  # how long the first step of a new generation waits for the switch
STEP_RELOAD_BYTES = 256 << 20  # copied into the cache in one step; the rest waits for the next


class Worker:
    def __init__(self, executor: Executor, pages: Pages) -> None:
        self._executor = executor
        self._pages = pages
        self._generation = executor.generation
        self._switch_is_late = False
        self._digest = b""
        self._checked_step = -1  # when the digest was last taken
        self._update_step = 0  # the first step after the latest update that this rank saw
        self._changed_step = 0  # when it first had this value
        self._usable = False  # the plan's keys name the weights and the generation that we have
        self._pressure: Pressure | None = None
        # Open reloads that are still wanted: by id, the request and where the slices go.
        self._reloads: dict[int, tuple[str, Placement]] = {}
        self._completions: deque[Completion] = deque()
        # Copies on their way to the pool, and to the cache.
        self._leaving: deque[tuple[Event, Operation, Placement]] = deque()
        self._arriving: deque[tuple[Event, Outcome]] = deque()
        self._report = Report()

    def begin_step(self, plan: Plan, model: LoadedModel, *, saw_update: bool) -> None:
        """Before the forward pass: start matches and reloads, so that they run during it."""
        weights_fit = self._check_weights(plan, model, saw_update=saw_update)
        entered = self._enter(plan.generation)
        self._usable = weights_fit and entered
        if not self._usable:
            self._reloads.clear()
        elif plan.abandoned:
            self._reloads = {
                op_id: reload
                for op_id, reload in self._reloads.items()
                if reload[0] not in plan.abandoned
            }
        for operation in plan.operations:
            if operation.kind is Kind.MATCH and entered:
                self._match(operation)
            elif not self._usable:
                self._report.outcomes.append(Outcome(operation.op_id))
            elif operation.kind is Kind.RELOAD:
                self._reload(operation)

    def offload(self, plan: Plan) -> None:
        """After the forward pass: copy out the blocks that it filled."""
        # Earlier steps' copies are ahead of this step on the device. Waiting for them idles
        # nothing, and keeps the ranks' submits within one step of each other.
        if self._leaving:
            self._leaving[-1][0].synchronize()
            self._submit_copied()
        for operation in plan.operations:
            if operation.kind is Kind.OFFLOAD and self._usable:
                placement = Placement(operation.pages, operation.slots.start)
                copied = self._pages.to_pool(placement)
                self._leaving.append((copied, operation, placement))
                self._submit_copied()  # so that this piece is sent while the next is copied

    def end_step(self) -> Report | None:
        self._completions.extend(self._executor.poll())
        budget_bytes = STEP_RELOAD_BYTES
        while self._completions and budget_bytes > 0:
            budget_bytes -= self._complete(self._completions.popleft())
        while self._arriving and self._arriving[0][0].query():
            self._report.outcomes.append(self._arriving.popleft()[1])
        report, self._report = self._report, Report()
        return None if report == self._report else report

    def close(self) -> None:
        self._executor.close()
        self._pages.close()

    def _check_weights(self, plan: Plan, model: LoadedModel, *, saw_update: bool) -> bool:
        """Whether the weights are the ones that the plan was made for, and have been all along."""
        rank = self._executor.rank
        if saw_update:
            self._update_step = plan.step
        doubted_step = max(plan.doubted_step, self._update_step)
        if self._checked_step < doubted_step:
            if not plan.may_fingerprint:
                self._report.doubts_weights |= saw_update
                return False
            digest, self._checked_step = model.fingerprint(untouched=not doubted_step), plan.step
            self._report.fingerprints.append(Fingerprint(rank, plan.step, digest))
            if digest != self._digest:
                self._digest, self._changed_step = digest, plan.step
        return self._changed_step == plan.known_steps[rank]

    def _enter(self, generation: str) -> bool:
        if generation != self._generation:
            self._reloads.clear()
            wait_s = 0.0 if self._switch_is_late else SWITCH_WAIT_S
            try:
                self._completions.extend(self._executor.switch_generation(generation, wait_s))
            except TimeoutError:  # the next step tries again
                self._switch_is_late = True
                return False
            self._generation, self._switch_is_late = generation, False
        return True

    def _match(self, operation: Operation) -> None:
        submission = self._executor.match(operation.op_id, operation.keys, after=operation.after)
        self._accepted(operation, submission)

    def _reload(self, operation: Operation) -> None:
        placement = Placement(operation.pages, operation.slots.start)
        submission = self._executor.reload(operation.op_id, operation.keys, placement.slots)
        if self._accepted(operation, submission):
            self._reloads[operation.op_id] = operation.request_id, placement

    def _submit_copied(self) -> None:
        while self._leaving and self._leaving[0][0].query():
            _, operation, placement = self._leaving.popleft()
            submission = self._executor.offload(operation.op_id, operation.keys, placement.slots)
            self._accepted(operation, submission)

    def _accepted(self, operation: Operation, submission: Submission) -> bool:
        """Report a refusal, which gets no completion."""
        if submission.pressure != self._pressure:
            self._pressure = submission.pressure
            if self._executor.rank == 0:
                logger.warning("kvpact: pressure is now %s", self._pressure or "gone")
        if not submission.accepted:
            refusal = Outcome(operation.op_id, retry_after_s=submission.retry_after_s)
            self._report.outcomes.append(refusal)
        return submission.accepted

    def _complete(self, done: Completion) -> int:
        """Report a completion, and return the bytes that it had copied into the cache."""
        assert done.op_id is not None
        outcome = Outcome(done.op_id, retry_after_s=done.retry_after_s)
        if done.kind is Kind.MATCH and done.generation == self._generation and done.end.placed:
            outcome = Outcome(done.op_id, done.leading_hits, decisive=False)
            if self._executor.rank == 0:
                outcome = Outcome(done.op_id, done.leading_hits, keys=done.keys, end=done.end)
        elif reload := self._reloads.pop(done.op_id, None):
            _, placement = reload
            if hits := self._pages.count_whole(placement, done.leading_hits):
                copied = self._pages.to_cache(placement, hits)
                self._arriving.append((copied, Outcome(done.op_id, hits, decisive=False)))
                return hits * self._pages.pool.slice_bytes
        self._report.outcomes.append(outcome)
        return 0
