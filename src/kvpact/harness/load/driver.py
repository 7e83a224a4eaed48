"""One rank's scheduler: plays the workload open loop, through the public API only."""

import bisect
import math
import select
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from kvpact import Completion, Executor, Pressure, Stats, Submission
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import Recorder, Table
from kvpact.harness.load.due import DueOperations, Operation
from kvpact.harness.load.meter import Clock, Meter
from kvpact.harness.load.recording import Recording, block_hash, generation_number
from kvpact.harness.load.slices import Slices
from kvpact.harness.plan import Plan
from kvpact.harness.workloads.requests import is_chosen

TICK_S = 0.25
TICKS_A_SAMPLE = 4
# On full cores a wake-up costs several times what a refused request does. So while requests are
# turned away, the rank looks for new ones once a step, as an engine does.
STEP_S = 0.1
SWITCH_TIMEOUT_S = 0.25  # short, and tried again, so that the rank keeps polling
DRAIN_TIMEOUT_S = 10.0
LINGER_S = 1.0  # a rank that closed at once would fail its peers' last operations
VERIFY_STEP_BYTES = 4 << 20  # verified between two polls, so that it does not delay them
NO_GENERATION = "given up"


def generation_name(plan: Plan, generation: int) -> str:
    return f"{plan.name}-{generation}"


class Driver:
    def __init__(
        self,
        plan: Plan,
        replica: int,
        rank: int,
        executor: Executor,
        slices: Slices,
        recorder: Recorder,
        meter: Meter,
        clock: Clock,
        from_s: float,
    ) -> None:
        """Plays the requests due from `from_s` on, which a predecessor cannot have submitted."""
        self._plan, self._replica, self._executor = plan, replica, executor
        self._slices, self._recorder, self._clock = slices, recorder, clock
        self._meter = meter
        self._recording = Recording(recorder, clock, rank, plan.placed_keys)
        self._due = DueOperations(plan, plan.workload.requests(replica, plan.replicas, from_s))
        self._free = {
            t.OFFLOAD: deque(range(plan.slots)),
            t.RELOAD: deque(range(plan.slots, 2 * plan.slots)),
        }
        self._open: dict[Submission, Operation] = {}
        self._unverified: deque[tuple[Operation, int]] = deque()  # with the first position left
        self._switch_times = plan.switch_times(replica)
        self._generation = generation_number(executor.generation or "")
        self._copies = dict(zip([None, *plan.tenants], plan.copies_by_tenant, strict=True))
        self._stepping_until_s = 0.0
        self.blocks = self._recording.blocks

    def run(self, on_tick: Callable[[Stats], None]) -> None:
        ticks, close_s = 0, self._plan.seconds + DRAIN_TIMEOUT_S
        tick_s = self._clock.now_s()
        while (now_s := self._clock.now_s()) < close_s:
            if now_s >= tick_s:
                self._meter.watch(stats := self._executor.stats())
                if ticks % TICKS_A_SAMPLE == 0:
                    self._meter.sample(stats)
                on_tick(stats)
                self._poll()  # which also notices a dead executor
                # The first second's use of cores must not include the wait for the load.
                ticks, tick_s = (ticks + 1, now_s + TICK_S) if now_s >= 0 else (0, 0.0)
            self._step(now_s)
            if self._due.finished and not self._open and now_s >= self._plan.seconds:
                close_s = min(close_s, now_s + LINGER_S)
            until_s = min(tick_s, self._due.next_due_s)
            self._wait(self._step_after(until_s) if now_s < self._stepping_until_s else until_s)
        self._close()

    def _step_after(self, at_s: float) -> float:
        """A replica's ranks step together, and replicas do not."""
        phase = self._replica / self._plan.replicas
        return (math.ceil(at_s / STEP_S - phase) + phase) * STEP_S

    def _step(self, now_s: float) -> None:
        wanted = bisect.bisect(self._switch_times, now_s)
        if wanted != self._generation:
            self._switch(wanted)
        self._due.advance(now_s)
        for kind in (t.RELOAD, t.OFFLOAD, self._due.asking_kind):
            self._submit_due(kind, wanted)
        if self._unverified:
            self._verify_some()
        self._recorder.flush()

    def _wait(self, until_s: float) -> None:
        busy = self._unverified or self._can_submit(t.RELOAD) or self._can_submit(t.OFFLOAD)
        timeout_s = 0.0 if busy else max(0.0, until_s - self._clock.now_s())
        if select.select([self._executor], [], [], timeout_s)[0]:
            self._poll()

    def _poll(self) -> None:
        self._meter.start()
        completions = self._executor.poll()
        self._meter.stop(t.POLL)
        self._take(completions)

    def _close(self) -> None:
        self._meter.sample(self._executor.stats(), last=True)
        self._take(self._executor.close())
        while self._unverified:
            self._verify_some()
        self._check_untouched(self._free[t.RELOAD])
        self._recorder.flush()

    def _switch(self, generation: int) -> None:
        name = generation_name(self._plan, generation)
        try:
            completions = self._executor.switch_generation(name, timeout_s=SWITCH_TIMEOUT_S)
        except TimeoutError:
            return
        self._take(completions)
        self._generation = generation
        self._recorder.add(Table.SWITCHES, self._clock.now_us(), generation)

    def _can_submit(self, kind: int) -> bool:
        operation = self._due.head(kind)
        if operation is None:
            return False
        return kind not in self._free or len(operation.blocks) <= len(self._free[kind])

    def _has_id(self, kind: int) -> bool:
        return self._plan.ids == "all" or (self._plan.ids == "matches" and kind not in self._free)

    def _submit_due(self, kind: int, generation: int) -> None:
        while operation := self._due.head(kind):
            # A request that arrived before a switch was computed under the old weights.
            stale = bisect.bisect(self._switch_times, operation.request.due_s) != generation
            overdue = self._due.overdue(operation, self._clock.now_s())
            if stale or self._lacks_match(operation):
                self._give_up(operation, generation, t.TOO_LATE if stale else t.NO_MATCH)
            elif overdue:
                self._give_up(operation, generation, t.TOO_LATE, aloud=kind == t.OFFLOAD)
            elif self._can_submit(kind):
                self._submit(operation, generation)
            else:
                return
            self._due.pop(kind)

    def _lacks_match(self, operation: Operation) -> bool:
        if operation.kind == t.MATCH:
            return operation.after is not None and operation.after.completion is None
        return self._plan.placed_keys and bool(operation.request.chain) and not operation.keys

    def _give_up(
        self, operation: Operation, generation: int, cause: str, aloud: bool = False
    ) -> None:
        self._recording.submitting(operation, generation)
        if aloud and not self._has_id(operation.kind):  # a refusal is a vote, and reads no slot
            operation.slots = range(len(operation.blocks))
            self._call(operation, computed_under=NO_GENERATION)
        self._recording.refused(operation, cause, generation)
        self._due.ended(operation, [False] * len(operation.blocks))

    def _submit(self, operation: Operation, generation: int) -> None:
        if operation.kind in self._free:
            take = self._free[operation.kind].popleft
            operation.slots = [take() for _ in operation.blocks]
        if operation.kind == t.OFFLOAD:
            first_write = self._plan.first_write(self._replica, operation.op_id)
            self._slices.stamp(operation.slots, operation.blocks, first_write, generation)
        elif operation.kind == t.RELOAD:
            self._check_untouched(operation.slots)
        self._recording.submitting(operation, generation)
        self._recorder.flush()
        submission = self._call(operation, computed_under=self._executor.generation)
        if submission.pressure is None:
            self._open[submission] = operation
            return
        if submission.pressure is Pressure.OVERLOADED:
            self._stepping_until_s = operation.submitted_us / 1e6 + TICK_S
        cause = f"refused_{submission.pressure}"
        self._recording.refused(operation, cause, generation, submission.retry_after_s)
        self._due.ended(operation, [False] * len(operation.blocks))
        self._release(operation.kind, operation.slots)

    def _call(self, operation: Operation, computed_under: str) -> Submission:
        executor, slots = self._executor, operation.slots
        op_id = operation.op_id if self._has_id(operation.kind) else None
        label = operation.op_id if op_id is None else None  # the request and its part
        request, first = operation.request, operation.position
        hashes = request.hashes[first : first + len(operation.blocks)] or operation.blocks
        keys = operation.keys or list(map(block_hash, hashes))
        reading: dict[str, Any] = {"label": label, "tenant": request.tenant}
        if self._plan.deadline_s:
            reading["deadline_s"] = self._plan.deadline_s
        if self._plan.retain_s and is_chosen(request.number, self._plan.retain_share):
            operation.retain_s = self._plan.retain_s
        self._meter.start()
        if operation.kind == t.OFFLOAD:
            submission = executor.offload(
                op_id,
                keys,
                slots,
                if_absent=True,
                generation=computed_under,
                retain_s=operation.retain_s,
                expire_s=self._plan.expire_s,
                copies=self._copies[request.tenant],
                tenant=request.tenant,
                label=label,
            )
        elif operation.kind == t.RELOAD:
            submission = executor.reload(op_id, keys, slots, **reading)
        elif operation.kind == t.LOOKUP:
            submission = executor.lookup(op_id, keys, **reading)
        else:
            earlier = operation.after.completion if operation.after else None
            reading["retain_s"] = operation.retain_s
            submission = executor.match(op_id, keys, after=earlier, **reading)
        self._meter.stop(t.SUBMIT)
        return submission

    def _take(self, completions: list[Completion]) -> None:
        now_us = self._clock.now_us()
        for done in completions:
            operation = self._open.pop(done.submission)  # a second one ends the rank, and shows so
            self._recording.completed(operation, done, now_us)
            if operation.kind == t.MATCH and done.end.placed:
                operation.completion, operation.keys = done, done.keys
            if operation.kind == self._due.asking_kind:
                operation.exact_keys = list(filter(None, done.exact_keys[: done.leading_hits]))
            self._due.ended(operation, done.ok)
            if operation.kind == t.RELOAD:
                self._unverified.append((operation, 0))
            else:
                self._release(operation.kind, operation.slots)
        self._recorder.flush()

    def _release(self, kind: int, slots: Sequence[int]) -> None:
        if slots:
            self._free[kind].extend(slots)

    def _verify_some(self) -> None:
        operation, start = self._unverified.popleft()
        assert operation.ok is not None
        end = min(
            len(operation.blocks), start + max(1, VERIFY_STEP_BYTES // self._plan.slice_bytes)
        )
        if hits := [position for position in range(start, end) if operation.ok[position]]:
            slots, blocks = [operation.slots[n] for n in hits], [operation.blocks[n] for n in hits]
            self._recording.read(operation, hits, self._slices.verify(slots, blocks))
        if len(hits) < end - start:
            self._slices.clear(operation.slots[start:end])
        self._release(t.RELOAD, operation.slots[start:end])
        if end < len(operation.blocks):
            self._unverified.appendleft((operation, end))

    def _check_untouched(self, slots: Sequence[int]) -> None:
        if slots and self._slices.touched(slots):
            self._recorder.add(Table.TOUCHES, self._clock.now_us())
