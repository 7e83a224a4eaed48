"""One rank's operations: from the scheduler's call, through I/O and a vote, to its result.

A result goes out only when the verdict is known and no I/O can touch the slots any more.
"""

from array import array
from collections import deque
from collections.abc import Callable, Sequence
from hashlib import blake2b

from msgspec import Struct, msgpack

from kvpact import codes, crashpoints
from kvpact.agreement.member import Member
from kvpact.agreement.messages import Decided, Started
from kvpact.backends.base import Step, Task
from kvpact.executor.dispatch import Dispatcher
from kvpact.identity import ID_BYTES, block_ids, digest
from kvpact.ipc.records import LOOKUP, OFFLOAD, RELOAD, Done, Named, Result, Submit
from kvpact.wire.store_messages import Offload, Part

REPUBLISH_S = 2.5  # long enough to notice that a publisher has gone silent

_encode = msgpack.Encoder().encode


class _Operation(Struct, gc=False):
    submit: Submit
    digest: bytes
    task: Task | None = None
    verdict: Decided | None = None


class Operations:
    def __init__(
        self,
        member: Member,
        dispatcher: Dispatcher,
        namespace: Sequence[str],
        deliver: Callable[[Result], None],
    ) -> None:
        self.open: dict[int, _Operation] = {}
        self._member = member
        self._dispatcher = dispatcher
        self._namespace = namespace
        self._deliver = deliver
        self._slice_sizes: Sequence[int] = ()
        self._part = Part(0, 0, 1)
        self._scope = ((b"", ""), b"")
        self._stored: deque[tuple[float, Task, bytes]] = deque()
        self._now = 0.0

    def join(self, slice_sizes: Sequence[int]) -> None:
        rank = self._member.rank
        self._slice_sizes = slice_sizes
        self._part = Part(rank, sum(slice_sizes[:rank]), slice_sizes[rank])
        self._scope = ((b"", ""), b"")

    def take(self, handle: int, submit: Submit, now: float) -> None:
        call = _encode(
            (submit.kind, submit.if_absent, submit.generation, submit.lengths, submit.keys)
        )
        operation = _Operation(submit, blake2b(call, digest_size=ID_BYTES).digest())
        self.open[handle] = operation
        self._member.open(handle, submit.kind, submit.op_id, operation.digest, now)

    def start(self, started: Started) -> None:
        handle, member = started.handle, self._member
        operation = self.open[handle]
        submit, count = operation.submit, len(operation.submit.lengths)
        crashpoints.reach("taken")
        if submit.op_id is None:
            self._deliver(Named(handle, started.operation))
        if submit.kind == LOOKUP and operation.digest[0] % member.size != member.rank:
            # One rank asks for all.
            member.vote(handle, operation.digest, codes.whole(codes.HIT) * count, b"")
            return
        offload, step = None, Step.GET if submit.kind == RELOAD else Step.LOOKUP
        if submit.kind == OFFLOAD:
            name = _encode((member.epoch, started.operation, operation.digest))
            tag = blake2b(name, digest_size=ID_BYTES).digest()
            offload = Offload(tag, submit.generation, count, member.size, sum(self._slice_sizes))
            step = Step.CLAIM if submit.if_absent else Step.PUT
        blocks = block_ids(self._scope_of(submit.generation), submit.lengths, submit.keys)
        operation.task = Task(
            handle,
            self._part,
            blocks,
            hashes=array("Q", b"".join(blocks))[::2],
            slots=array("I", submit.slots),
            offload=offload,
            codes=bytearray(codes.whole(codes.NODE_UNHEALTHY) * count),
            stamps=array("Q", bytes(8 * count) if step in (Step.GET, Step.CLAIM) else b""),
        )
        self._dispatcher.start(operation.task, step)

    def transferred(self, task: Task) -> None:
        operation = self.open[task.handle]
        if operation.verdict:
            self._finish(operation, operation.verdict)
        else:
            crashpoints.reach("transferred")
            stamps = task.stamps.tobytes()
            self._member.vote(task.handle, operation.digest, bytes(task.codes), stamps)

    def decide(self, verdict: Decided) -> None:
        operation = self.open[verdict.handle]
        operation.verdict = verdict
        if operation.task and operation.task.batches:
            self._dispatcher.cancel(operation.task)
        else:
            self._finish(operation, verdict)

    def republish(self) -> None:
        """The rank that was to publish these may be gone."""
        while self._stored:
            _, task, verdict = self._stored.popleft()
            self._dispatcher.settle(task, verdict)

    def tick(self, now: float) -> None:
        self._now = now
        while self._stored and now - self._stored[0][0] > REPUBLISH_S:
            self._stored.popleft()

    def _finish(self, operation: _Operation, verdict: Decided) -> None:
        del self.open[verdict.handle]
        task, positive = operation.task, codes.any_yes(verdict.codes)
        if positive:
            crashpoints.reach("committed")
        self._deliver(Done(verdict.handle, verdict.codes))
        if positive:
            crashpoints.reach("reported")
        if task is None:
            return
        if task.offload and verdict.codes[0] != codes.UNDECIDED:
            # Every rank aborts for itself, since the others may never have seen the operation.
            if verdict.publisher or not positive:
                self._dispatcher.settle(task, verdict.codes)
            else:
                self._stored.append((self._now, task, verdict.codes))
        self._dispatcher.decided(task)

    def _scope_of(self, generation: bytes) -> bytes:
        key = (generation, self._dispatcher.backend.scope)
        if self._scope[0] != key:
            self._scope = (key, digest("blocks", *self._namespace, *key, *self._slice_sizes))
        return self._scope[1]
