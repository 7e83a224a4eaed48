"""The calls that a scheduler has open, and the way to and from the executor process.

One lock guards all of it, and is never held while waiting. No step does work in proportion to the
number of open calls, except switching and closing, which may wait anyway.

A signal handler may raise between any two calls. So the three tables of calls and the rings are
changed in an order that leaves them right, and `mend` works out everything else from those.
"""

import math
import threading
from collections import OrderedDict, deque
from collections.abc import Callable, Sequence
from itertools import chain, islice
from typing import TypeVar

from msgspec import msgpack

from kvpact.client._collector import hold_collections, release_collections
from kvpact.client.arguments import MAX_WAIT_S
from kvpact.client.generations import Generations
from kvpact.client.results import (
    KINDS,
    Completion,
    GenerationError,
    Kind,
    MissCause,
    Pressure,
    Submission,
)
from kvpact.client.slots import SlotClaims
from kvpact.client.system import Process, System
from kvpact.ipc import records
from kvpact.ipc.bells import Bell
from kvpact.ipc.channel import (
    CODES,
    GENERATION_RETIRED,
    HEARTBEAT_NS,
    LOAD,
    MAX_RECORD_BYTES,
    MISSES,
    OUTCOMES,
    QUEUED,
    REFUSALS,
    REQUESTS_READ,
    RESULTS_READ,
    RETRY_AFTER_US,
    STATE,
    WATCHING_NS,
)
from kvpact.ipc.outcomes import last_results
from kvpact.ipc.records import (
    CANCEL_BYTES,
    Cancel,
    Done,
    Recovered,
    Refused,
    Repeated,
    Request,
    Result,
    Stop,
    Submit,
)
from kvpact.ipc.ring import HEADER_BYTES
from kvpact.ipc.shared import OWES_VERDICTS
from kvpact.keys.chains import Plan
from kvpact.protocol import codes
from kvpact.sizes import MAX_KEYS
from kvpact.timing import HEARTBEAT_S, OVERDUE_S, RETRY_AFTER_S, SUSPECT_S

MAX_POLL_CALLS = 32
MAX_POLL_BLOCKS = MAX_KEYS
MAX_UNREAD_REFUSALS_BYTES = 16 << 10

T = TypeVar("T")

_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Result).decode
_CAUSE_INDEX = {cause: index for index, cause in enumerate(MissCause)}
_KIND_INDEX = {kind: index for index, kind in enumerate(KINDS)}
_PRESSURES = tuple(Pressure)
_OVERDUE_NS, _SUSPECT_NS = int(OVERDUE_S * 1e9), int(SUSPECT_S * 1e9)
_HIT = codes.whole(codes.HIT)


class OpenCalls:
    def __init__(
        self, system: System, process: Process, slots: int, generations: Generations
    ) -> None:
        self._lock = threading.RLock()  # which knows its holder; see `lock`
        self.channel = process.channel
        self.words = self.channel.words
        self.slots = SlotClaims(slots)
        self.generations = generations
        self.open_matches = 0
        self.closing = self.closed = False
        self.halted = False  # the executor process has been ended
        self._torn = False  # `mend` was itself interrupted
        # An accepted call is in `undecided` until its verdict, then in `_ready` until it is taken.
        self.undecided: OrderedDict[int, Submission] = OrderedDict()
        self._ready: OrderedDict[int, Submission] = OrderedDict()
        self._awaited: dict[int, Submission] = {}  # kept from `poll` for a thread in `result`
        self._system = system
        self._now_ns = system.now_ns
        self._process = process
        self._written = self._read = 0
        self._rung = 0  # how much had been written when the executor was last rung
        self._last_results = deque[Result]()  # that follow those in the ring, once it has halted
        self._recovering: Recovered | None = None  # a result that is not fully acted on yet
        self._last_ids: dict[int, int] = {}  # by kind
        self._waiting_bells: dict[Bell, bool] = {}  # True once rung
        self._spare_bells: list[Bell] = []
        self._ready_bell: Bell | None = None
        self._may_be_announced = False  # it may have been rung since it was cleared
        self._fileno = -1

    @property
    def reentered(self) -> bool:
        """Whether this thread is in the middle of another call, as a signal handler may be."""
        return self._lock._is_owned()  # type: ignore[attr-defined, no-any-return]

    @property
    def lock(self) -> threading.RLock:
        if self._lock._is_owned():  # type: ignore[attr-defined]
            raise RuntimeError("a signal handler that interrupts the executor may only close it")
        return self._lock

    def state(self) -> int:
        if (silent_ns := self._now_ns() - self.words[HEARTBEAT_NS]) >= _OVERDUE_NS:
            self._process.revive()
        return self.words[STATE] if silent_ns < _SUSPECT_NS else records.DOWN

    def send(self, request: Request, urgent: bool = True) -> bool:
        """False if the ring is full. A record that is not `urgent` waits until the executor is next
        awake."""
        record = _encode(request)
        if fits := self._fits(record, isinstance(request, Repeated)):
            self._write(record, urgent)
        return fits

    def _fits(self, record: bytes, is_repeat: bool = False) -> bool:
        """Room is kept for a `Cancel` of each call and for a `Stop`, so those are never dropped.
        And no other record takes the room that is kept for `Repeated`."""
        kept = (len(self.undecided) + 4) * CANCEL_BYTES + (0 if is_repeat else MAX_RECORD_BYTES)
        unread = self._written - self.words[REQUESTS_READ]
        return unread + len(record) + 2 * HEADER_BYTES + kept <= self.channel.requests.size

    def _write(self, record: bytes, urgent: bool = True) -> None:
        try:
            end = self.channel.requests.write(self._written, record, self.words[REQUESTS_READ])
            assert end is not None or self.halted, "room was kept"
            self._written = end or self._written
            if urgent and self._now_ns() >= self.words[WATCHING_NS]:
                self._rung = self._written
                self.channel.request_bell.ring()
        except BaseException:
            self.mend()
            raise

    def accept(self, submission: Submission, submit: Submit) -> bool:
        """False if the ring is full."""
        record = _encode(submit)
        if not self._fits(record):
            return False
        submission._handle = handle = self._written + HEADER_BYTES + len(record)
        submission._packed_slots, submission._after = submit.slots, submit.after
        submission._name = submit.name
        self.undecided[handle] = submission
        self._note_id(submit)
        self._write(record)
        self.open_matches += submit.kind == records.MATCH
        self.words[QUEUED + submit.kind] += len(submit.lengths)
        return True

    def mend(self) -> None:
        """Call it, under the lock, if an exception has cut a change short."""
        if self.closed:
            return
        self._torn = True
        self._written = self.channel.requests.end(self._written)
        for handle, submission in list(self.undecided.items()):
            if submission._codes:
                self._make_ready(submission)
            elif handle > self._written:
                del self.undecided[handle]
        calls = set(chain(self.undecided.values(), self._ready.values(), self._awaited.values()))
        self.slots.reset((call._packed_slots, call.kind is Kind.RELOAD) for call in calls)
        self.open_matches = sum(call.kind is Kind.MATCH for call in calls)
        for index, kind in enumerate(KINDS):
            self.words[QUEUED + index] = sum(len(call._keys) for call in calls if call.kind is kind)
        self.words[RESULTS_READ] = self._read
        self.channel.request_bell.ring()
        self.channel.result_bell.ring()
        self._wake_waiters()
        self._announce()
        self._torn = False

    def refuse(self, submission: Submission, refusal: Refused, pressure: Pressure) -> None:
        submission.pressure, submission._retry_after_s = pressure, self._retry_after_s(pressure)
        submission._codes = codes.whole(codes.REFUSED) * len(submission._keys)
        self.words[REFUSALS + _PRESSURES.index(pressure)] += 1
        self._note_id(refusal)
        # A later id tells the peers of a skipped one too, so ids need not fill an unread ring.
        has_room = self._written - self.words[REQUESTS_READ] < MAX_UNREAD_REFUSALS_BYTES
        if pressure is not Pressure.EXECUTOR_DOWN or refusal.name or has_room:
            refusal.by_all = pressure is Pressure.OVERLOADED
            self.send(refusal, urgent=not refusal.by_all)

    def _note_id(self, call: Submit | Refused) -> None:
        if call.op_id is not None:
            self._last_ids[call.kind] = call.op_id

    def _retry_after_s(self, pressure: Pressure) -> float:
        if pressure in (Pressure.OVERLOADED, Pressure.QUEUE_FULL):
            return max(self.words[RETRY_AFTER_US] / 1e6, 0.01)
        return RETRY_AFTER_S

    def poll(self, timeout_s: float | None) -> list[Completion]:
        if timeout_s != 0:
            return self.wait(self._take_ready, timeout_s)
        try:
            hold_collections()
            with self.lock:
                try:
                    self._collect(announces=False)
                    return self._take_ready()
                except BaseException:
                    self.mend()
                    raise
        finally:
            release_collections()

    def take_all(self) -> list[Completion]:
        """Every completion not yet taken, except those that a waiting `result` will return."""
        decided = [*self._ready.values(), *filter(self._is_old_hit, self._awaited.values())]
        completions = [self._take(submission) for submission in decided]
        for submission in decided:
            submission._handed_out = True
        self._announce()
        return completions

    def _is_old_hit(self, submission: Submission) -> bool:
        hit = submission.kind is not Kind.OFFLOAD and codes.HIT in submission._codes
        return hit and submission._switches < self.generations.switches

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
        try:
            with self.lock:
                if not submission._codes:
                    self._awaited[handle] = submission
                elif completion := self._result(submission):
                    return completion
            if not submission._codes and not self.wait(lambda: bool(submission._codes), timeout_s):
                raise TimeoutError(f"{submission!r} has no verdict after {timeout_s:g} s")
            with self.lock:
                if completion := self._result(submission):
                    return completion
            raise GenerationError(
                f"{submission!r} hit under generation {submission.generation!r}, which has been "
                "left; switch_generation returned its completion"
            )
        except BaseException:
            with self.lock:
                if self._awaited.pop(handle, None) and submission._codes:
                    self._ready[handle] = submission
                    self._announce()
            raise

    def _result(self, submission: Submission) -> Completion | None:
        """None for an old hit, which is the switch's to return."""
        if self._is_old_hit(submission):
            return None
        if submission._handle in self._ready or submission._handle in self._awaited:
            self._take(submission)
            self._announce()
        completion = Completion(submission)
        if submission._handed_out:  # or two threads would each free them
            completion.slots = ()
        return completion

    def cancel(self, submission: Submission) -> None:
        with self.lock:
            self._cancel(submission)

    def cancel_offload(self, op_id: int | None, name: bytes, keys: Sequence[bytes]) -> None:
        """Under the lock. It cancels the open offload of those keys with that id or name."""
        for call in self.undecided.values():
            if call.op_id == op_id and call._name == name and call.kind is Kind.OFFLOAD:
                if call._keys == keys:
                    self._cancel(call)
                return

    def _cancel(self, submission: Submission) -> None:
        if submission._handle in self.undecided and not submission._cancelled:
            self._write(_encode(Cancel(submission._handle)))
            submission._cancelled = True

    def cancel_all(self, timeout_s: float | None) -> bool:
        """Whether every call has its verdict in time. The caller keeps new calls out."""
        sent = False

        def all_decided() -> bool:
            nonlocal sent
            sent = sent or not self.undecided or self.send(Cancel(None))
            return not self.undecided

        return self.wait(all_decided, timeout_s)

    def wait(self, condition: Callable[[], T], timeout_s: float | None) -> T:
        """Collect results until `condition`, which runs under the lock, holds. Gives its value."""
        wait_s = math.inf if timeout_s is None else min(timeout_s, MAX_WAIT_S)
        deadline_ns = self._now_ns() + wait_s * 1e9
        # Another thread may take our result and the doorbell with it; it then rings this one.
        bell: Bell | None = None
        try:
            while True:
                with self.lock:
                    if bell and self._waiting_bells.pop(bell, False):
                        bell.clear()
                    more = self._collect()
                    left_s = (deadline_ns - self._now_ns()) / 1e9
                    if (met := condition()) or (left_s <= 0 and not more) or self.closed:
                        return met
                    if bell is None:
                        spare = self._spare_bells
                        bell = spare.pop() if spare else self._system.new_bell()
                    self._waiting_bells[bell] = False
                    if self._rung < self._written and self.words[REQUESTS_READ] < self._written:
                        self._rung = self._written
                        self.channel.request_bell.ring()
                self._system.wait((self.channel.result_bell, bell), min(left_s, HEARTBEAT_S))
        finally:
            if bell:
                self._give_back(bell)

    def _give_back(self, bell: Bell) -> None:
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
        with self.lock:
            self._process.wait_gone(0)
            self._write(_encode(Stop()))
        self._process.wait_gone(timeout_s)

    def halt(self) -> None:
        """End the executor process from inside another call. The tables may be half changed, so
        they are left to that call, and to the next poll or `close`."""
        if not self.halted:
            self._write_after_last(Cancel(None))
            self._write_after_last(Stop())
            self._process.wait_gone(SUSPECT_S)
        self._end_process()
        if not self.closed:
            self.channel.result_bell.ring()

    def _end_process(self) -> None:
        self._process.kill()
        if not self.halted:
            shared = self._process.shared
            self._last_results = deque(last_results(shared, self.channel))
            self.halted = True
            if stay_ms := shared.words[OWES_VERDICTS]:
                self._process.start_courier(stay_ms / 1000)

    def _write_after_last(self, request: Request) -> None:
        requests = self.channel.requests
        requests.write(requests.end(self._written), _encode(request), self.words[REQUESTS_READ])
        self.channel.request_bell.ring()

    def close(self) -> list[Completion]:
        with self.lock:
            self._end_process()
            while self._collect():
                pass
            completions = self.take_all()
            for submission in list(self._awaited.values()):
                self._take(submission)  # its slots are free now, though its thread has yet to wake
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
        self._lock, self._ready_bell = threading.RLock(), None
        self.closing = self.closed = True
        self.words = memoryview(bytearray(self.words)).cast("Q")
        for calls in (self.undecided, self._ready, self._awaited):
            calls.clear()
        self._process.close()

    def _collect(self, announces: bool = True) -> bool:
        """Act on some results. True if more may be waiting. A caller that takes completions next
        need not have them announced, which would cost two system calls."""
        if self.closed:
            return False
        try:
            if self._torn:
                self.mend()
            return self._collect_some(announces)
        except BaseException:
            self.mend()
            raise

    def _collect_some(self, announces: bool) -> bool:
        channel = self.channel
        channel.result_bell.clear()
        count = 0
        while count < MAX_POLL_CALLS:
            if self._recovering:
                self._recover_one(self._recovering)
            elif found := channel.results.read(self._read):
                self._on_result(_decode(found[0]))
                self._read = found[1]
            elif self._last_results:
                self._on_result(self._last_results[0])
                self._last_results.popleft()
            elif self.halted and self.undecided:  # a signal handler halted it during a submit
                self._decide(next(iter(self.undecided)), codes.whole(codes.EXECUTOR_DOWN))
            else:
                break
            count += 1
        if not count:
            self.state()
            return False
        self.words[RESULTS_READ] = self._read
        if count == MAX_POLL_CALLS:
            channel.result_bell.ring()
        if self._waiting_bells:
            self._wake_waiters()
        if announces and self._ready_bell:
            self._announce()
        return count == MAX_POLL_CALLS

    def _wake_waiters(self) -> None:
        for bell in self._waiting_bells:
            self._waiting_bells[bell] = True
            bell.ring()

    def _on_result(self, result: Result) -> None:
        if isinstance(result, Done):
            self._decide(result.handle, result.codes, result.plan, result.stamps, result.details)
        else:
            self._recovering = result
            for kind, op_id in self._last_ids.items():
                self._recall(Refused(kind, op_id, b"", by_all=True))

    def _recall(self, passed: Refused) -> None:
        """A successor does not know what this rank has passed, so a late peer would wait."""
        if not self.halted:
            self.send(passed, urgent=False)

    def _recover_one(self, recovered: Recovered) -> None:
        """End the oldest call that a dead executor had taken."""
        submission = next(iter(self.undecided.values()), None)
        if submission is None or submission._handle > recovered.handle:
            self._recovering = None
        else:
            if submission.op_id is None:
                self._recall(Refused(_KIND_INDEX[submission.kind], None, submission._name))
            self._decide(submission._handle, codes.whole(recovered.code))

    def _decide(
        self,
        handle: int,
        verdict: bytes,
        plan: Plan | None = None,
        stamps: bytes = b"",
        details: bytes = b"",
    ) -> None:
        submission = self.undecided.get(handle)
        if submission is None:
            return
        count = len(submission._keys)
        if plan:
            self.generations.matched(plan.visit)
            miss = codes.whole(plan.miss)
            submission._plan, verdict = plan, _HIT * plan.hits + miss * (count - plan.hits)
        elif verdict[0] == codes.OVERLOADED or (
            verdict[0] in (codes.PEER_REFUSED, codes.PEER_SKIPPED) and self.words[LOAD] == 1000
        ):
            submission._retry_after_s = self._retry_after_s(Pressure.OVERLOADED)
        if codes.RETIRED in verdict:
            self.words[GENERATION_RETIRED] = 1
        submission._stamps, submission._details = stamps, details
        submission._codes = verdict if len(verdict) == count else verdict[:1] * count
        self._make_ready(submission)

    def _make_ready(self, submission: Submission) -> None:
        if submission._handle not in self._awaited:
            self._ready[submission._handle] = submission
        del self.undecided[submission._handle]

    def _take_ready(self) -> list[Completion]:
        completions: list[Completion] = []
        room = MAX_POLL_BLOCKS
        for submission in [*islice(self._ready.values(), MAX_POLL_CALLS)] if self._ready else ():
            room -= len(submission._keys)
            if room < 0:
                break
            completions.append(self._take(submission))
        if completions and self._ready_bell:
            self._announce()
        return completions

    def _take(self, submission: Submission) -> Completion:
        try:
            self._ready.pop(submission._handle, None)
            self._awaited.pop(submission._handle, None)
            kind, verdict, words = _KIND_INDEX[submission.kind], submission._codes, self.words
            if submission.slots:
                self.slots.release(submission._packed_slots, kind == records.RELOAD)
            elif kind == records.MATCH:
                self.open_matches -= 1
            words[QUEUED + kind] -= len(verdict)
            rest = verdict
            while rest:  # in C, for each different code
                words[OUTCOMES + kind * CODES + rest[0]] += (count := rest.count(rest[0]))
                rest = rest.translate(None, rest[:1]) if count < len(rest) else b""
        except BaseException:
            self.mend()
            raise
        done = Completion(submission)
        if kind != records.OFFLOAD and verdict.strip(_HIT) and (cause := done.miss_cause):
            words[MISSES + kind * CODES + _CAUSE_INDEX[cause]] += 1
        return done

    def _announce(self) -> None:
        """Keep `fileno` readable for as long as `poll` has something to return."""
        if self._ready_bell is None:
            return
        if self._ready:
            self._may_be_announced = True
            self._ready_bell.ring()
        elif self._may_be_announced:
            self._ready_bell.clear()
            self._may_be_announced = False
