"""The calls that a scheduler has open, and the way to and from the executor process.

One lock guards all of it, and is never held while waiting. No step does work in proportion to the
number of open calls, except switching and closing, which may wait anyway.
"""

import math
import threading
from collections import OrderedDict
from collections.abc import Callable

from msgspec import msgpack

from kvpact import codes
from kvpact.chains import Plan
from kvpact.client._collector import hold_collections, release_collections
from kvpact.client.generations import Generations
from kvpact.client.results import KINDS, Completion, GenerationError, Kind, Pressure, Submission
from kvpact.client.slots import SlotClaims
from kvpact.client.system import Process, System
from kvpact.ipc import records
from kvpact.ipc.bells import Bell
from kvpact.ipc.channel import (
    CODES,
    GENERATION_RETIRED,
    HEARTBEAT_NS,
    LOAD,
    OUTCOMES,
    OWES_VERDICTS,
    QUEUED,
    REFUSALS,
    REQUESTS_READ,
    RESULTS_READ,
    RETRY_AFTER_US,
    STATE,
    WATCHING_NS,
)
from kvpact.ipc.records import (
    Cancel,
    Done,
    Inherited,
    Named,
    Recovered,
    Refused,
    Request,
    Result,
    Stop,
    Submit,
)
from kvpact.sizes import MAX_KEYS
from kvpact.timing import CLOSING_S, HEARTBEAT_S, RETRY_AFTER_S, SUSPECT_S

MAX_POLL_CALLS = 32
MAX_POLL_BLOCKS = MAX_KEYS

_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Result).decode
_KIND_INDEX = {kind: index for index, kind in enumerate(KINDS)}
_PRESSURES = tuple(Pressure)
_HIT = codes.whole(codes.HIT)


class OpenCalls:
    def __init__(self, system: System, process: Process, slots: int) -> None:
        self.lock = threading.Lock()
        self.channel = process.channel
        self.words = self.channel.words
        self.slots = SlotClaims(slots)
        self.generations = Generations(
            self.channel, system.random_bytes, lambda: self.send(records.TokenChanged())
        )
        self.open_matches = 0
        self.closed = False
        # An accepted call is in `undecided` until its verdict, then in `_ready` until it is taken.
        self.undecided: OrderedDict[int, Submission] = OrderedDict()
        self._ready: OrderedDict[int, Submission] = OrderedDict()
        self._awaited: dict[int, Submission] = {}  # kept from `poll` for a thread in `result`
        self._system = system
        self._now_ns = system.now_ns
        self._process = process
        self._written = self._read = 0
        self._rung = 0  # how much had been written when the executor was last rung
        self._learned: dict[tuple[int, int, int], Inherited] = {}
        self._recovering: Recovered | None = None  # a result that is not fully acted on yet
        self._waiting_bells: dict[Bell, bool] = {}  # True once rung
        self._spare_bells: list[Bell] = []
        self._ready_bell: Bell | None = None
        self._fileno = -1

    def state(self) -> int:
        if self._now_ns() - self.words[HEARTBEAT_NS] < SUSPECT_S * 1e9:
            return self.words[STATE]
        self._process.revive()
        return records.DOWN

    def send(self, request: Request, urgent: bool = True) -> int | None:
        """The record's handle, or None if the ring is full. One that is not `urgent` waits until
        the executor is next awake."""
        record = _encode(request)
        end = self.channel.requests.write(self._written, record, self.words[REQUESTS_READ])
        if end is not None:
            self._written = end
            if urgent and self._now_ns() >= self.words[WATCHING_NS]:
                self._rung = end
                self.channel.request_bell.ring()
        return end

    def accept(self, submission: Submission, submit: Submit) -> bool:
        """False if the ring is full."""
        handle = self.send(submit)
        if handle is None:
            return False
        submission._handle, submission._packed_slots = handle, submit.slots
        submission._after = submit.after
        self.undecided[handle] = submission
        self.open_matches += submit.kind == records.MATCH
        self.words[QUEUED + submit.kind] += len(submit.lengths)
        return True

    def refuse(self, submission: Submission, refusal: Refused, pressure: Pressure) -> None:
        submission.pressure, submission._retry_after_s = pressure, self._retry_after_s(pressure)
        submission._codes = codes.whole(codes.REFUSED) * len(submission.keys)
        self.words[REFUSALS + _PRESSURES.index(pressure)] += 1
        if pressure is not Pressure.EXECUTOR_DOWN:
            refusal.by_all = pressure is Pressure.OVERLOADED
            self.send(refusal, urgent=not refusal.by_all)

    def _retry_after_s(self, pressure: Pressure) -> float:
        if pressure in (Pressure.OVERLOADED, Pressure.QUEUE_FULL):
            return max(self.words[RETRY_AFTER_US] / 1e6, 0.01)
        return RETRY_AFTER_S

    def poll(self, timeout_s: float | None) -> list[Completion]:
        if timeout_s != 0:
            return self._await_some(timeout_s)
        try:
            hold_collections()
            with self.lock:
                self._collect()
                return self._take_ready()
        finally:
            release_collections()

    def _await_some(self, timeout_s: float | None) -> list[Completion]:
        completions: list[Completion] = []

        def take_some() -> bool:
            completions.extend(self._take_ready())
            return bool(completions)

        self.wait(take_some, timeout_s)
        return completions

    def take_all(self) -> list[Completion]:
        """Every completion not yet taken, also those that a thread waits for in `result`."""
        decided = [*self._ready.values(), *(s for s in self._awaited.values() if s._codes)]
        completions = [self._take(submission) for submission in decided]
        self._announce()
        return completions

    def done(self, submission: Submission) -> bool:
        if not submission._codes:
            try:
                hold_collections()
                with self.lock:
                    self._collect()
            finally:
                release_collections()
        return bool(submission._codes)

    def result(self, submission: Submission, timeout_s: float | None) -> Completion:
        handle = submission._handle
        with self.lock:
            if handle in self.undecided:
                self._awaited[handle] = submission
        try:
            if not submission._codes and not self.wait(lambda: bool(submission._codes), timeout_s):
                raise TimeoutError(f"{submission!r} has no verdict after {timeout_s:g} s")
        except BaseException:
            with self.lock:
                if self._awaited.pop(handle, None) and submission._codes:
                    self._ready[handle] = submission
                    self._announce()
            raise
        with self.lock:
            if handle in self._ready or handle in self._awaited:
                self._take(submission)
                self._announce()
            stale = self.generations.has_left(submission.generation, submission._visit)
        if stale and submission.kind is not Kind.OFFLOAD and codes.HIT in submission._codes:
            raise GenerationError(
                f"{submission!r} hit under generation {submission.generation!r}, which has been "
                "left; switch_generation returned its completion"
            )
        return Completion(submission)

    def cancel(self, submission: Submission) -> None:
        with self.lock:
            if submission._handle in self.undecided:
                self.send(Cancel(submission._handle))

    def cancel_all(self, timeout_s: float) -> bool:
        """Whether every call has its verdict in time. The caller keeps new calls out."""
        sent = False

        def all_decided() -> bool:
            nonlocal sent
            sent = sent or not self.undecided or self.send(Cancel(None)) is not None
            return not self.undecided

        return self.wait(all_decided, timeout_s)

    def wait(self, condition: Callable[[], bool], timeout_s: float | None) -> bool:
        """Collect results until `condition`, which runs under the lock, holds."""
        deadline_ns = self._now_ns() + (math.inf if timeout_s is None else timeout_s * 1e9)
        with self.lock:
            # Another thread may take our result and the doorbell with it; it then rings this one.
            bell = self._spare_bells.pop() if self._spare_bells else self._system.new_bell()
        try:
            while True:
                with self.lock:
                    if self._waiting_bells.pop(bell, False):
                        bell.clear()
                    more = self._collect()
                    left_s = (deadline_ns - self._now_ns()) / 1e9
                    if (met := condition()) or (left_s <= 0 and not more) or self.closed:
                        return met
                    self._waiting_bells[bell] = False
                    if self._rung < self._written and self.words[REQUESTS_READ] < self._written:
                        self._rung = self._written
                        self.channel.request_bell.ring()
                self._system.wait((self.channel.result_bell, bell), min(left_s, HEARTBEAT_S))
        finally:
            with self.lock:
                if self._waiting_bells.pop(bell, False):
                    bell.clear()
                if self.closed:
                    bell.close()
                else:
                    self._spare_bells.append(bell)

    def fileno(self) -> int:
        with self.lock:
            if self.closed:
                raise ValueError("the executor is closed")
            if self._ready_bell is None:
                self._ready_bell = self._system.new_bell()
                self._fileno = self._process.watch(self._ready_bell)
                self._announce()
            return self._fileno

    def stop(self, timeout_s: float) -> None:
        """Let the executor deliver its last verdicts to the store and its peers, and end."""
        self.wait(lambda: not self.words[OWES_VERDICTS], CLOSING_S)
        with self.lock:
            self._process.wait_gone(0)
            self.send(Stop())
        self._process.wait_gone(timeout_s)

    def close(self) -> list[Completion]:
        with self.lock:
            self._process.kill()
            while self._collect():
                pass
            for handle in list(self.undecided):
                self._decide(handle, codes.whole(codes.UNDECIDED))
            completions = self.take_all()
            self.closed = True
            self._wake_waiters()
            if self._ready_bell:
                self._spare_bells.append(self._ready_bell)
                self._ready_bell = None
            while self._spare_bells:
                self._spare_bells.pop().close()
            self._process.close()
            return completions

    def disown(self) -> None:
        """Called in a forked child, to leave the executor and its open calls to the parent."""
        self.lock, self.closed, self._ready_bell = threading.Lock(), True, None
        self.words = memoryview(bytearray(self.words)).cast("Q")
        for calls in (self.undecided, self._ready, self._awaited):
            calls.clear()
        self._process.close()

    def _collect(self) -> bool:
        """Act on some results. True if more may be waiting."""
        if self.closed:
            return False
        channel = self.channel
        channel.result_bell.clear()
        count = 0
        while count < MAX_POLL_CALLS:
            if self._recovering:
                self._recover_one(self._recovering)
            elif found := channel.results.read(self._read):
                record, self._read = found
                self._on_result(_decode(record))
            else:
                break
            count += 1
        if not count:
            self.state()
            return False
        self.words[RESULTS_READ] = self._read
        if count == MAX_POLL_CALLS:
            channel.result_bell.ring()
        self._wake_waiters()
        self._announce()
        return count == MAX_POLL_CALLS

    def _wake_waiters(self) -> None:
        for bell in self._waiting_bells:
            self._waiting_bells[bell] = True
            bell.ring()

    def _on_result(self, result: Result) -> None:
        if isinstance(result, Done):
            self._decide(result.handle, result.codes, result.plan)
        elif isinstance(result, Named):
            if submission := self.undecided.get(result.handle):
                submission._operation = result.operation
        elif isinstance(result, Inherited):
            self._learned[result.operation] = result
        else:
            self._recovering = result

    def _recover_one(self, recovered: Recovered) -> None:
        """End the oldest call that a dead executor had taken."""
        submission = next(iter(self.undecided.values()), None)
        if submission is None or submission._handle > recovered.handle:
            self._recovering = None
            self._learned.clear()
            return
        operation = submission._operation
        if submission.op_id is not None:
            operation = (0, _KIND_INDEX[submission.kind], submission.op_id)
        if operation and (learned := self._learned.pop(operation, None)):
            self._decide(submission._handle, learned.codes, learned.plan)
        else:
            self._decide(submission._handle, codes.whole(recovered.code))

    def _decide(self, handle: int, verdict: bytes, plan: Plan | None = None) -> None:
        submission = self.undecided.pop(handle, None)
        if submission is None:
            return
        count = len(submission.keys)
        if plan:
            miss = codes.whole(plan.miss)
            submission._plan, verdict = plan, _HIT * plan.hits + miss * (count - plan.hits)
        elif verdict[0] == codes.OVERLOADED or (
            verdict[0] in (codes.PEER_REFUSED, codes.PEER_SKIPPED) and self.words[LOAD] == 1000
        ):
            submission._retry_after_s = self._retry_after_s(Pressure.OVERLOADED)
        submission._codes = verdict if len(verdict) == count else verdict[:1] * count
        if codes.RETIRED in verdict:
            self.words[GENERATION_RETIRED] = 1
        if handle not in self._awaited:
            self._ready[handle] = submission

    def _take_ready(self) -> list[Completion]:
        completions: list[Completion] = []
        room = MAX_POLL_BLOCKS
        while self._ready and len(completions) < MAX_POLL_CALLS:
            submission = next(iter(self._ready.values()))
            room -= len(submission.keys)
            if room < 0:
                break
            completions.append(self._take(submission))
        if completions:
            self._announce()
        return completions

    def _take(self, submission: Submission) -> Completion:
        self._ready.pop(submission._handle, None)
        self._awaited.pop(submission._handle, None)
        kind, verdict, words = _KIND_INDEX[submission.kind], submission._codes, self.words
        if submission.slots:
            self.slots.release(submission._packed_slots, kind == records.RELOAD)
        self.open_matches -= kind == records.MATCH
        words[QUEUED + kind] -= len(verdict)
        while verdict:  # one pass in C for each different code
            rest = verdict.translate(None, verdict[:1])
            words[OUTCOMES + kind * CODES + verdict[0]] += len(verdict) - len(rest)
            verdict = rest
        return Completion(submission)

    def _announce(self) -> None:
        """Keep `fileno` readable for as long as `poll` has something to return."""
        if self._ready_bell is None:
            return
        if self._ready:
            self._ready_bell.ring()
        else:
            self._ready_bell.clear()
