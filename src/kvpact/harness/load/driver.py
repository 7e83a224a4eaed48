"""One rank's scheduler: plays the workload open loop, through the public API only."""

import bisect
import itertools
import select
import struct
from collections import Counter, deque
from collections.abc import Callable, Sequence

from kvpact import Completion, Executor, Pressure, Reason, Submission
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import Recorder, Table, op_number
from kvpact.harness.load.due import DueOperations, Operation
from kvpact.harness.load.meter import Clock, Meter
from kvpact.harness.load.slices import Slices
from kvpact.harness.plan import Plan

CAUSES = ["", t.TOO_LATE, *(reason.name.lower() for reason in Reason)]
CAUSES += [f"refused_{pressure.name.lower()}" for pressure in Pressure]

TICK_S = 0.25
TICKS_A_SAMPLE = 4
SWITCH_TIMEOUT_S = 0.25  # short, and tried again, so that the rank keeps polling
DRAIN_TIMEOUT_S = 10.0
LINGER_S = 1.0  # a rank that closed at once would fail its peers' last operations
VERIFY_STEP_BYTES = 4 << 20  # verified between two polls, so that it does not delay them

_KEY = struct.Struct("<q")
_KIND_CODES = {name: code for code, name in enumerate(t.KINDS)}
_VERDICT_CODES = {name: code for code, name in enumerate(t.VERDICTS)}
_REASON_CODES = {None: 0} | {reason: CAUSES.index(reason.name.lower()) for reason in Reason}


def generation_name(plan: Plan, generation: int) -> str:
    return f"{plan.name}-{generation}"


def _generation_number(name: str) -> int:
    return int(name.rpartition("-")[2])


class Driver:
    def __init__(
        self,
        plan: Plan,
        replica: int,
        executor: Executor,
        slices: Slices,
        recorder: Recorder,
        clock: Clock,
        from_s: float,
    ) -> None:
        """Plays the requests due from `from_s` on, which a predecessor cannot have submitted."""
        self._plan, self._replica, self._executor = plan, replica, executor
        self._slices, self._recorder, self._clock = slices, recorder, clock
        self._meter = Meter(recorder, clock)
        requests = plan.workload.requests(replica, plan.replicas, from_s)
        retry_blocks = plan.workload.largest_operation if plan.naive_retries else 0
        self._due = DueOperations(requests, plan.seconds, plan.patience_s, retry_blocks)
        self._free = {
            t.OFFLOAD: deque(range(plan.slots)),
            t.RELOAD: deque(range(plan.slots, 2 * plan.slots)),
        }
        self._open: dict[int, Operation] = {}
        self._unverified: deque[tuple[Operation, int]] = deque()  # with the first position left
        self._switch_times = plan.switch_times(replica)
        self._generation = _generation_number(executor.generation or "")
        self.blocks: Counter[str] = Counter()  # by verdict, so far

    def run(self, on_tick: Callable[[], None]) -> None:
        ticks, close_s = 0, self._plan.seconds + DRAIN_TIMEOUT_S
        tick_s = self._clock.now_s()
        while (now_s := self._clock.now_s()) < close_s:
            if now_s >= tick_s:
                if ticks % TICKS_A_SAMPLE == 0:
                    self._meter.sample(self._executor.stats().executor_pid)
                on_tick()
                ticks, tick_s = ticks + 1, now_s + TICK_S
            self._step(now_s)
            if self._due.finished and not self._open and now_s >= self._plan.seconds:
                close_s = min(close_s, now_s + LINGER_S)
            self._wait(min(tick_s, self._due.next_due_s))
        self._close()

    def _step(self, now_s: float) -> None:
        wanted = bisect.bisect(self._switch_times, now_s)
        if wanted != self._generation:
            self._switch(wanted)
        self._due.advance(now_s)
        for kind in (t.LOOKUP, t.RELOAD, t.OFFLOAD):
            self._submit_due(kind, wanted)
        if self._unverified:
            self._verify_some()
        self._recorder.flush()

    def _wait(self, until_s: float) -> None:
        busy = self._unverified or self._can_submit(t.RELOAD) or self._can_submit(t.OFFLOAD)
        timeout_s = 0.0 if busy else max(0.0, until_s - self._clock.now_s())
        if select.select([self._executor], [], [], timeout_s)[0] or not busy:
            self._meter.start()
            completions = self._executor.poll()
            self._meter.stop(t.POLL)
            self._take(completions)

    def _close(self) -> None:
        self._meter.sample(self._executor.stats().executor_pid, last=True)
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
        return operation is not None and len(operation.keys) <= len(self._free[kind])

    def _submit_due(self, kind: int, generation: int) -> None:
        while operation := self._due.head(kind):
            # A request that arrived before a switch was computed under the old weights.
            stale = bisect.bisect(self._switch_times, operation.due_s) != generation
            if stale or self._due.overdue(operation, self._clock.now_s()):
                self._record_submit(operation, generation)
                self._record_refusal(operation, t.TOO_LATE, generation)
            elif kind == t.LOOKUP or self._can_submit(kind):
                self._submit(operation, generation)
            else:
                return
            self._due.pop(kind)

    def _submit(self, operation: Operation, generation: int) -> None:
        if operation.kind != t.LOOKUP:
            take = self._free[operation.kind].popleft
            operation.slots = [take() for _ in operation.keys]
        if operation.kind == t.OFFLOAD:
            first_write = self._plan.first_write(self._replica, operation.op_id)
            self._slices.stamp(operation.slots, operation.keys, first_write, generation)
        elif operation.kind == t.RELOAD:
            self._check_untouched(operation.slots)
        self._record_submit(operation, generation)
        self._recorder.flush()
        pressure = self._call(operation).pressure
        if pressure is None:
            self._open[op_number(operation.kind, operation.op_id)] = operation
        else:
            self._record_refusal(operation, f"refused_{pressure.name.lower()}", generation)
            self._release(operation.kind, operation.slots)

    def _call(self, operation: Operation) -> Submission:
        executor, op_id, slots = self._executor, operation.op_id, operation.slots
        keys = list(map(_KEY.pack, operation.keys))
        self._meter.start()
        if operation.kind == t.OFFLOAD:
            submission = executor.offload(op_id, keys, slots, if_absent=self._plan.if_absent)
        elif operation.kind == t.RELOAD:
            submission = executor.reload(op_id, keys, slots)
        else:
            submission = executor.lookup(op_id, keys)
        self._meter.stop(t.SUBMIT)
        return submission

    def _record_submit(self, operation: Operation, generation: int) -> None:
        op, due_us = op_number(operation.kind, operation.op_id), int(operation.due_s * 1e3) * 1000
        self._recorder.add_keys(op, operation.keys)
        operation.submitted_us = self._clock.now_us()
        self._recorder.add(Table.SUBMITS, op, due_us, operation.submitted_us - due_us, generation)

    def _record_refusal(self, operation: Operation, cause: str, generation: int) -> None:
        op, count = op_number(operation.kind, operation.op_id), len(operation.keys)
        verdict = t.FAILED if operation.kind == t.OFFLOAD else t.MISS
        self._recorder.add(Table.VERDICTS, op, count, verdict, CAUSES.index(cause))
        self._recorder.add(Table.REPORTS, op, 0, True, generation)
        if operation.kind != t.LOOKUP:
            self.blocks[t.VERDICTS[verdict] if cause == t.TOO_LATE else "refused"] += count
        operation.ok = [False] * count

    def _take(self, completions: list[Completion]) -> None:
        now_us = self._clock.now_us()
        for done in completions:
            assert done.op_id is not None
            op = op_number(_KIND_CODES[done.kind], done.op_id)
            operation = self._open.pop(op)  # a second completion ends the rank, and shows so
            outcomes = zip(done.verdicts, done.reasons, strict=True)
            for (verdict, reason), run in itertools.groupby(outcomes):
                count, code = len(list(run)), _VERDICT_CODES[verdict]
                self._recorder.add(Table.VERDICTS, op, count, code, _REASON_CODES[reason])
                if operation.kind != t.LOOKUP:
                    self.blocks[t.VERDICTS[code]] += count
            generation = _generation_number(done.generation)
            self._recorder.add(
                Table.REPORTS, op, now_us - operation.submitted_us, False, generation
            )
            operation.ok = done.ok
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
        end = min(len(operation.keys), start + max(1, VERIFY_STEP_BYTES // self._plan.slice_bytes))
        if hits := [position for position in range(start, end) if operation.ok[position]]:
            self._record_reads(operation, hits)
        if len(hits) < end - start:
            self._slices.clear(operation.slots[start:end])
        self._release(t.RELOAD, operation.slots[start:end])
        if end < len(operation.keys):
            self._unverified.appendleft((operation, end))

    def _record_reads(self, operation: Operation, positions: list[int]) -> None:
        keys = [operation.keys[position] for position in positions]
        found = self._slices.verify([operation.slots[position] for position in positions], keys)
        # Blocks form a run while they are neighbours and have the same offset and generation.
        marks = [
            (position - nth, *((read[0] - key, read[1]) if read else (0, t.DAMAGED)))
            for nth, (position, key, read) in enumerate(zip(positions, keys, found, strict=True))
        ]
        op, nth = op_number(t.RELOAD, operation.op_id), 0
        for (_, offset, generation), run in itertools.groupby(marks):
            count = len(list(run))
            self._recorder.add(Table.READS, op, positions[nth], count, offset, generation)
            nth += count

    def _check_untouched(self, slots: Sequence[int]) -> None:
        if slots and self._slices.touched(slots):
            self._recorder.add(Table.TOUCHES, self._clock.now_us())
