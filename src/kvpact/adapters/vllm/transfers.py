"""A worker's transfer thread. It alone uses the executor, so no transfer waits for a step."""

import logging
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

import torch
import zmq

from kvpact import Completion, Executor, Kind, Pressure, Submission
from kvpact.adapters.terms import UnkeptTerms, present
from kvpact.adapters.vllm.amending import WorkerAmends
from kvpact.adapters.vllm.end_checks import WorkerEndChecks
from kvpact.adapters.vllm.hooks import UpdateFlag
from kvpact.adapters.vllm.line import WorkerEnd
from kvpact.adapters.vllm.messages import (
    Amend,
    Cancel,
    Doubt,
    Generation,
    Match,
    Outcome,
    PlannedOffload,
    PlannedReload,
    WorkerGreeting,
)
from kvpact.adapters.vllm.pages import POLL_S, Event, Pages, Placement
from kvpact.adapters.vllm.reloads import WorkerReloads

logger = logging.getLogger("vllm.kvpact")

OFFLOAD_SHARE = 0.75  # of the pool; the rest is for reloads
SWITCH_WAIT_S = 0.25  # if the switch takes longer, the next operation tries again


class Step(NamedTuple):
    """What an offload needs to know of the step that copied its blocks."""

    began_at: float
    updates: int  # their count before it
    have_weights_changed: Callable[[], bool]  # unannounced. For when the copy has ended


class WorkerTransfers:
    """Its public methods are for the model's thread, which calls `wake` once it has added work."""

    def __init__(self, executor: Executor, pages: Pages, host: str, updates: UpdateFlag) -> None:
        self._executor = executor
        self._updates = updates
        self._line = WorkerEnd(host)
        pool = pages.pool
        offload_slots = int(pool.slots * OFFLOAD_SHARE)
        self.greeting = WorkerGreeting(
            self._line.address,
            self._line.key,
            offload_slots,
            pool.slots - offload_slots,
            pool.slice_bytes,
            executor.namespace.fields(),
        )
        self.reloads = WorkerReloads(pages, offload_slots, self._reload, self._line.send, updates)
        self._generation = Generation(0, executor.generation)  # that the executor is in
        self._newest = self._generation  # that the scheduler has spoken of
        self._pressure: Pressure | None = None
        self._leaving: deque[tuple[PlannedOffload, Placement, Step, Event]] = deque()  # to the pool
        self._declined: deque[int] = deque()
        self._retaining: set[int] = set()  # the open calls that have a `retain_s`
        self._waiting: dict[int, Submission] = {}  # the open matches that have a `wait_s`
        self._amends = WorkerAmends(executor, self._line.send)
        self._end_checks = WorkerEndChecks(executor, self._line.send)
        self._unkept_terms = UnkeptTerms(logger)
        self._closing = False
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._error: BaseException | None = None
        self._thread = threading.Thread(target=self._run, name="kvpact-transfers", daemon=True)
        self._thread.start()

    def add_offload(
        self, offload: PlannedOffload, placement: Placement, step: Step, copied: Event
    ) -> None:
        self._leaving.append((offload, placement, step, copied))

    def decline(self, op_id: int) -> None:
        """Tell the scheduler that this rank does not carry out an operation."""
        self._declined.append(op_id)

    def wake(self) -> None:
        os.eventfd_write(self._bell, 1)

    def raise_error(self) -> None:
        if self._error is not None:
            raise RuntimeError("kvpact: the transfer thread has failed") from self._error

    def close(self) -> None:
        self._closing = True
        self.wake()
        self._thread.join()
        self._line.close()
        os.close(self._bell)

    def _run(self) -> None:
        try:
            with torch.inference_mode():  # as vLLM made its cache
                self._serve()
        except BaseException as error:  # noqa: BLE001 (the next step raises it)
            self._error = error

    def _serve(self) -> None:
        poller = zmq.Poller()
        for source in (self._line.socket, self._bell, self._executor.fileno()):
            poller.register(source, zmq.POLLIN)
        while not self._closing:
            for call in self._line.receive():
                if isinstance(call, Cancel):
                    self._cancel(call)
                elif isinstance(call, Match):
                    self._match(call)
                else:
                    self._amend(call)
            for done in self._executor.poll():
                self._complete(done)
            while self._declined:
                self._line.send(Outcome(self._declined.popleft()))
            while self._leaving and self._leaving[0][-1].query():
                self._offload(*self._leaving.popleft()[:-1])
            wait_s = min(self.reloads.advance() - time.monotonic(), POLL_S if self._leaving else 1)
            if self._bell in dict(poller.poll(math.ceil(max(wait_s, 0) * 1000))):
                os.eventfd_read(self._bell)

    def _enter(self, generation: Generation) -> bool:
        """Whether the executor is in this generation. It never goes back to an earlier switch."""
        self._newest = max(self._newest, generation)
        if generation == self._newest != self._generation:
            try:
                # A key carries its weights' fingerprint, so under a name that was used before it
                # means the weights that it meant then.
                earlier = self._executor.switch_generation(
                    generation.name, SWITCH_WAIT_S, same_weights=True
                )
            except TimeoutError:
                return False
            self._generation = generation
            for done in earlier:
                self._complete(done)
        return generation == self._newest

    def _match(self, match: Match) -> None:
        if self._updates.is_news(match.reported_step):
            self._line.send(Doubt(self._executor.rank))
        if not self._enter(match.generation):
            self._line.send(Outcome(match.op_id))
            return
        submission = self._executor.match(
            match.op_id,
            match.hashes,
            after=match.after,
            tenant=match.tenant,
            retain_s=match.retain_s,
            wait_s=match.wait_s,
            deadline_s=match.deadline_s,
        )
        self._note_submission(submission, match.retain_s)
        if submission.accepted:
            self._end_checks.note_match(match)
            if match.wait_s:
                self._waiting[match.op_id] = submission

    def _cancel(self, cancel: Cancel) -> None:
        if submission := self._waiting.get(cancel.op_id):
            submission.cancel()

    def _amend(self, amend: Amend) -> None:
        if self._enter(amend.generation):
            self._amends.begin(amend)
        else:
            self._line.send(Outcome(amend.op_id))

    def _offload(self, offload: PlannedOffload, placement: Placement, step: Step) -> None:
        if have_changed := step.have_weights_changed():
            self._updates.set()
        is_stale = have_changed or step.updates != self._updates.count_updates()
        if is_stale or not self._enter(offload.generation):
            self._line.send(Outcome(offload.op_id))
            return
        call, terms = (offload.op_id, offload.keys, placement.slots), offload.terms
        age_s = None if offload.age_s is None else offload.age_s + time.monotonic() - step.began_at
        options = {"generation": offload.generation.name, "age_s": age_s, **terms.as_arguments()}
        submission = self._executor.offload(*call, if_absent=True, **options)
        self._note_submission(submission, terms.retain_s)

    def _reload(
        self,
        order: PlannedReload,
        op_id: int,
        keys: Sequence[bytes],
        slots: list[int],
        deadline_s: float,
    ) -> Submission | None:
        if order.generation != self._generation:  # its match has made any switch
            return None
        executor = self._executor
        if slots:
            submission = executor.reload(op_id, keys, slots, deadline_s=deadline_s)
        else:
            submission = executor.lookup(op_id, keys, tenant=order.tenant, deadline_s=deadline_s)
        self._note_pressure(submission)
        return submission if submission.accepted else None

    def _note_submission(self, submission: Submission, retain_s: float | None) -> None:
        """A refusal gets no completion, so it is answered here."""
        assert submission.op_id is not None
        self._note_pressure(submission)
        if not submission.accepted:
            self._line.send(Outcome(submission.op_id, retry_after_s=submission.retry_after_s))
        elif retain_s and self._executor.rank == 0:
            self._retaining.add(submission.op_id)

    def _note_pressure(self, submission: Submission) -> None:
        if submission.pressure != self._pressure:
            self._pressure = submission.pressure
            if self._executor.rank == 0:
                logger.warning("kvpact: pressure is now %s", self._pressure or "gone")

    def _complete(self, done: Completion) -> None:
        if self._amends.owns(done):
            return self._amends.go_on(done)
        if self._end_checks.owns(done):
            return self._end_checks.note_lookup(done)
        if done.kind is Kind.RELOAD:
            return self.reloads.note_completion(done)
        if done.kind is Kind.LOOKUP:
            return self.reloads.note_lookup(done)
        assert done.op_id is not None
        outcome = Outcome(done.op_id, retry_after_s=done.retry_after_s)
        if done.kind is Kind.OFFLOAD:
            outcome.blocks = sum(present(done))
            self._unkept_terms.note(done)
        elif done.end.placed and self._executor.rank == 0:
            outcome = Outcome(done.op_id, done.leading_hits, keys=done.keys, end=done.end)
        elif done.end.placed:
            outcome = Outcome(done.op_id, done.leading_hits, decisive=False)
        outcome.miss_cause = done.miss_cause and done.miss_cause.value
        if done.op_id in self._retaining:
            self._retaining.remove(done.op_id)
            outcome.not_retained = sum(done.ok) - sum(done.retained)
        if done.kind is Kind.MATCH:
            self._waiting.pop(done.op_id, None)
            return self._end_checks.answer_match(done, outcome)
        return self._line.send(outcome)
