"""A worker's part in each step: check the weights, and hand the plan to the transfer thread.

Why it is safe: a plan is carried out only if the weights are those that it was made for, and have
been all along. Otherwise its operations are declined, and reloads under way are stopped.
"""

import time
from contextlib import suppress

from kvpact import Executor, ReplicaError
from kvpact.adapters.vllm.hooks import UpdateFlag
from kvpact.adapters.vllm.messages import Fingerprint, StepPlan, StepReport
from kvpact.adapters.vllm.model import LoadedModel
from kvpact.adapters.vllm.pages import Pages, Placement
from kvpact.adapters.vllm.transfers import Step, WorkerTransfers


class Worker:
    def __init__(self, executor: Executor, pages: Pages, host: str, updates: UpdateFlag) -> None:
        self._executor = executor
        self._pages = pages
        self._updates = updates
        self._transfers = WorkerTransfers(executor, pages, host, updates)
        self._greetings = [self._transfers.greeting]
        self._digest = b""
        self._checked_step = -1  # when the digest was last taken
        self._update_step = 0  # the first step after the latest update that this rank saw
        self._changed_step = 0  # when the digest last changed
        self._usable = False  # the plan's keys name the weights that we have
        self._reported_generation = ""  # whose identity the scheduler has
        self._step_began_at = 0.0
        self.report = StepReport(0)

    def begin_step(self, plan: StepPlan, model: LoadedModel) -> None:
        """Before the forward pass: start reloads, so that they run during it."""
        transfers, self._step_began_at = self._transfers, time.monotonic()
        transfers.raise_error()
        self.report, self._greetings = StepReport(plan.step, greetings=self._greetings), []
        self._report_identity()
        self._updates.hear_other_engines()
        if self._updates.raised:
            transfers.reloads.stop()
            transfers.wake()
        self._usable = self._check_weights(plan, model, saw_update=self._updates.take(plan.step))
        if not self._usable or plan.abandoned:
            transfers.reloads.stop(plan.abandoned if self._usable else None)
        for reload in plan.reloads:
            if self._usable and reload.request_id not in plan.abandoned:
                transfers.reloads.add(reload)
            else:
                transfers.decline(reload.op_id)
        if plan.reloads or plan.abandoned or not self._usable:
            transfers.wake()

    def offload(self, plan: StepPlan, model: LoadedModel) -> None:
        """After the forward pass: copy out the blocks that it filled."""
        step = None
        if plan.offloads and self._usable:
            has_changed = model.samples.check(is_awaited=False)
            step = Step(self._step_began_at, self._updates.known_count, has_changed)
        for offload in plan.offloads:
            if step:
                placement = Placement(offload.pages, offload.slots.start)
                copied = self._pages.to_pool(placement)
                self._transfers.add_offload(offload, placement, step, copied)
            else:
                self._transfers.decline(offload.op_id)
            self._transfers.wake()  # so that this piece is sent while the next is copied
        if plan.await_copies:
            self._pages.mark().synchronize()

    def close(self) -> None:
        self._transfers.close()
        self._executor.close()
        self._pages.close()

    def _report_identity(self) -> None:
        executor = self._executor
        if executor.rank == 0 and (name := executor.generation) != self._reported_generation:
            with suppress(ReplicaError):  # the replica has yet to form
                self.report.identity, self._reported_generation = executor.identity, name

    def _check_weights(self, plan: StepPlan, model: LoadedModel, *, saw_update: bool) -> bool:
        """Whether the weights are the ones that the plan was made for, and have been all along."""
        rank = self._executor.rank
        if saw_update:
            self._update_step = plan.step
        doubted_step = max(plan.doubted_step, self._update_step)
        if self._checked_step < doubted_step:
            if not plan.may_fingerprint:
                self.report.doubts_weights = saw_update
                return False
            digest, self._checked_step = model.fingerprint(untouched=not doubted_step), plan.step
            taken = Fingerprint(rank, plan.step, digest, updated=bool(self._update_step))
            self.report.fingerprints.append(taken)
            if digest != self._digest:
                self._digest, self._changed_step = digest, plan.step
        return self._changed_step == plan.known_steps[rank]
