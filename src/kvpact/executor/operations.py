"""One rank's operations: from the scheduler's call, through I/O and a vote, to its result.

A result goes out only when the verdict is known and no I/O can touch the slots any more.
"""

import itertools
from array import array
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from functools import partial

from msgspec import Struct, msgpack
from xxhash import xxh3_128_digest

from kvpact import codes, crashpoints
from kvpact.agreement import messages
from kvpact.agreement.member import Member
from kvpact.agreement.messages import COPY_SERIES, Decided, Offer, Operation, Phase, Started, Vote
from kvpact.backends.base import Slots, Step, Task
from kvpact.executor.copier import Copier, CopyStep
from kvpact.executor.dispatch import Dispatcher
from kvpact.executor.gate import Gate, GateNews
from kvpact.executor.layout import Layout
from kvpact.executor.offload_line import OffloadLine
from kvpact.executor.placing import MatchResult, decode_match_result
from kvpact.executor.prompts import Prompts
from kvpact.executor.stalls import Stalls
from kvpact.executor.tasks import StoreView, Tasks, checksums
from kvpact.executor.walk import Walk
from kvpact.ipc.records import (
    MATCH,
    OFFLOAD,
    RELOAD,
    Config,
    Done,
    Inherited,
    Named,
    Result,
    Submit,
    keys_digest,
)
from kvpact.wire.links import EventLoop

REPUBLISH_S = 2.5  # long enough to notice that a publisher has gone silent

_encode = msgpack.Encoder().encode
_YES = codes.whole(codes.HIT)
_UNPAIRED = (-1, 0)


class _Operation(Struct, gc=False):
    call: Submit | CopyStep
    digest: bytes  # of all that the ranks' calls must have in common
    epoch: int
    taken_s: float
    id: Operation = _UNPAIRED
    begun: bool = False  # its I/O, which for a read may begin before it has its id
    vote: Vote | None = None  # that waits for the id
    task: Task | None = None
    moving: bool = False  # the dispatcher has the task
    sums: "array[int] | None" = None  # of its slices, where other ranks hold the same ones
    verdict: Decided | None = None


class Operations:
    def __init__(
        self,
        member: Member,
        dispatcher: Dispatcher,
        loop: EventLoop,
        config: Config,
        pool: Slots,
        new_buffer: Callable[[int], Slots],
        deliver: Callable[[Result], None],
        announce: Callable[[GateNews], None],
        generation_name: Callable[[], str],
    ) -> None:
        self.open: dict[int, _Operation] = {}  # by handle; the copier's are negative
        self.longest_bytes = 0  # that one call moves, since the caller last cleared this
        self.gate = Gate(
            config.rank,
            min(config.slots, config.max_queued_blocks),
            config.peer_timeout_s,
            self,
            announce,
        )
        self._member = member
        self._dispatcher = dispatcher
        self._loop = loop
        self._pool = pool
        self._deliver = deliver
        self._store = StoreView(dispatcher)
        self._tasks = Tasks(config, dispatcher, generation_name)
        self._line = OffloadLine(self._enter_gate)
        self._stalls = Stalls(config.peer_timeout_s, lambda at: loop.now - self.open[at].taken_s)
        self._copier = Copier(new_buffer, self._take_copy)
        self._copy_handles = itertools.count(-1, -1)
        self._prompts = Prompts()
        self._walks: dict[int, Walk] = {}
        self._summing: OrderedDict[int, Iterator[None]] = OrderedDict()
        self._stored: deque[tuple[float, Task, bytes]] = deque()  # lately, and published by another

    def join(self, layout: Layout) -> None:
        self._tasks.join(layout)
        self.gate.join(self._member.epoch)

    def take(self, handle: int, submit: Submit) -> None:
        keys = submit.name or keys_digest(submit.lengths, submit.keys, submit.runs)
        call = (submit.kind, submit.if_absent, submit.generation, keys, submit.after, submit.visit)
        digest = xxh3_128_digest(_encode(call))
        self.open[handle] = _Operation(submit, digest, self._member.epoch, self._loop.now)
        moved_bytes = len(submit.slots) // 4 * self._pool.slice_bytes
        self.longest_bytes = max(self.longest_bytes, moved_bytes)
        if submit.kind == OFFLOAD and not submit.runs:
            self._line.join(handle, submit)
        elif submit.kind == RELOAD and submit.runs:
            self._prompts.reloaded(submit.keys[: submit.lengths[0]])
        if submit.op_id is None:
            self._member.open(handle, Offer(submit.kind, submit.name), self._loop.now)
            # A read harms nothing, so it overlaps with its pairing, unless it may be shed.
            may_begin = submit.kind != RELOAD or self.gate.is_open
            if submit.kind != OFFLOAD and may_begin and self._member.phase is Phase.RUNNING:
                self._read(handle)
        else:
            self._member.open(handle, (submit.kind, submit.op_id), self._loop.now)

    def start(self, started: Started) -> None:
        handle = started.handle
        operation = self.open[handle]
        call, operation.id = operation.call, started.operation
        crashpoints.reach("taken")
        if isinstance(call, Submit) and call.op_id is None:
            self._deliver(Named(handle, (operation.epoch, *started.operation)))
        if call.kind == MATCH:
            self.gate.matching(handle)
        if isinstance(call, CopyStep) or call.kind == RELOAD:
            self._enter_gate(handle)
        elif call.kind == OFFLOAD:
            self._line.paired(handle)
        elif not operation.begun:
            self._read(handle)
        if operation.vote:
            self._cast(handle, operation.vote)

    def _read(self, handle: int) -> None:
        """Begin a reload, a lookup or a match. For the last two, one rank asks for all."""
        operation, member = self.open[handle], self._member
        call = operation.call
        assert isinstance(call, Submit)
        if call.kind != RELOAD and operation.digest[0] % member.size != member.rank:
            yes = _YES if call.kind == MATCH else _YES * len(call.lengths)
            self._cast(handle, Vote(operation.id, operation.digest, yes))
        elif call.kind == MATCH:
            self._walk(handle, call)
        else:
            self.move(handle)
        operation.begun = True

    def _cast(self, handle: int, vote: Vote) -> None:
        operation = self.open[handle]
        vote.operation, operation.vote = operation.id, None
        if operation.id == _UNPAIRED:
            operation.vote = vote
        else:
            self._member.vote(handle, vote)

    def _enter_gate(self, handle: int) -> None:
        operation = self.open[handle]
        call = operation.call
        blocks = len(call.names if isinstance(call, CopyStep) else call.lengths)
        self.gate.enter(handle, operation.id, call.kind == RELOAD, blocks, self._loop.now)

    def drop(self, handle: int, code: int) -> None:
        self._member.cancel(handle, code)

    def is_moving(self, handle: int) -> bool:
        operation = self.open[handle]
        if operation.task and operation.moving and self._dispatcher.stalled(operation.task):
            return False
        return self._member.all_have_called(operation.id)

    def transferred(self, task: Task) -> None:
        operation = self.open[task.handle]
        operation.moving = False
        if operation.verdict:
            self._finish(operation, operation.verdict)
        elif task.handle not in self._summing:
            self._vote(operation, task)

    def decide(self, verdict: Decided) -> None:
        operation = self.open[verdict.handle]
        operation.verdict = verdict
        moved = verdict.codes.count(codes.STORED if operation.call.kind == OFFLOAD else codes.HIT)
        self.gate.leave(verdict.handle, moved, self._loop.now)
        self._line.leave(verdict.handle)
        self._summing.pop(verdict.handle, None)
        if walk := self._walks.pop(verdict.handle, None):
            walk.over = True
        if not operation.begun and verdict.codes[0] != codes.OVERLOADED:
            self._follow_unbegun(verdict.handle, operation)
        if operation.task and operation.moving:
            self._dispatcher.cancel(operation.task, self._loop.now - operation.taken_s)
        else:
            self._finish(operation, verdict)

    def learn(self, learned: messages.Learned) -> None:
        """Pass on a verdict that this rank's dead executor may not have delivered."""
        entry = learned.entry
        series, op_id = entry.operation
        if series != COPY_SERIES:
            epoch = learned.epoch if series > COPY_SERIES else 0
            plan = decode_match_result(entry.plan).plan if entry.plan else None
            self._deliver(Inherited((epoch, series, op_id), entry.codes, plan))

    def republish(self) -> None:
        """The rank that was to publish these may be gone."""
        while self._stored:
            _, task, verdict = self._stored.popleft()
            self._dispatcher.settle(task, verdict)

    def work(self) -> bool:
        """Take a few more checksums. True if others are still to be taken."""
        if self._summing:
            handle, steps = next(iter(self._summing.items()))
            if next(steps, self) is self:
                del self._summing[handle]
                operation = self.open[handle]
                if operation.task and not operation.moving:
                    self._vote(operation, operation.task)
        return bool(self._summing)

    def tick(self, starved: bool) -> None:
        now = self._loop.now
        troubled = self._dispatcher.troubles()
        while self._stored and now - self._stored[0][0] > REPUBLISH_S:
            _, task, verdict = self._stored.popleft()
            # The publisher may still owe such a node the verdict, and may yet die.
            if troubled and not troubled.keys().isdisjoint(task.nodes):
                self._dispatcher.settle(task, verdict)
        self._store.tick(now, troubled)
        for walk in list(self._walks.values()):
            walk.tick(now)
        self.gate.tick(now, starved)
        if self._stalls.due(now):
            self._end_stalls(now)

    def _end_stalls(self, now: float) -> None:
        operations = self.open
        still = [handle for handle, operation in operations.items() if not operation.begun]
        tasks = (op.task for op in operations.values() if op.task and op.moving and not op.verdict)
        still += [task.handle for task in self._dispatcher.standing_still(tasks)]
        for handle in self._stalls.review(still, now):
            operation = operations.get(handle)
            if operation and operation.task and operation.moving:
                self._dispatcher.cancel(operation.task, now - operation.taken_s)
            elif operation and not operation.begun:
                self._member.cancel(handle, codes.PEER_LATE)

    def _take_copy(self, step: CopyStep) -> None:
        handle = next(self._copy_handles)
        digest = xxh3_128_digest(_encode((step.kind, step.generation, step.places, step.names)))
        self.open[handle] = _Operation(step, digest, self._member.epoch, self._loop.now)
        self._member.open(handle, (COPY_SERIES, step.op_id), self._loop.now)

    def _walk(self, handle: int, submit: Submit) -> None:
        if not self._dispatcher.backend.nodes:
            self._member.cancel(handle, codes.NODE_UNHEALTHY)
            return
        hashes, names = self._tasks.chain(submit)
        block_bytes, done = self._tasks.layout.block_bytes, partial(self._walked, handle)
        after = submit.after.tail if submit.after else None
        walk = self._walks[handle] = Walk(
            self._store, self._prompts, hashes, names, after, block_bytes, done
        )
        walk.start()

    def _walked(self, handle: int, result: MatchResult | None) -> None:
        del self._walks[handle]
        if result is None:
            self._member.cancel(handle, codes.NODE_UNHEALTHY)
            return
        operation = self.open[handle]
        crashpoints.reach("transferred")
        self._cast(handle, Vote(operation.id, operation.digest, _YES, plan=_encode(result)))

    def move(self, handle: int) -> None:
        """Start the operation's I/O."""
        operation = self.open[handle]
        if operation.begun:
            return
        operation.begun = True
        task, step = self._build(handle, operation)
        operation.task, layout = task, self._tasks.layout
        if task.offload and layout.shared:
            # Plain keys keep to one sender, so that their offloads stay in order.
            turn = operation.digest[0] if task.placed else 0
            if len(layout.twins) > 1:
                operation.sums = array("Q")
                self._summing[handle] = checksums(
                    task.pool or self._pool, task.slots, operation.sums
                )
            if layout.sender(layout.part.rank, turn) != layout.rank:
                task.codes[:] = codes.whole(codes.STAGED) * len(task.codes)
                task.stamps = array("Q")
                self._dispatcher.follow(task)
                return
        operation.moving = True
        self._dispatcher.start(task, step)

    def _follow_unbegun(self, handle: int, operation: _Operation) -> None:
        """Where ranks share a shard, an offload that failed before it began here may be complete
        on its nodes. It hides the stored write until it is aborted, and its sender may be gone."""
        call = operation.call
        if call.kind == OFFLOAD and self._tasks.layout.shared:
            if isinstance(call, Submit) and call.op_id is not None:
                operation.id = (OFFLOAD, call.op_id)
            if operation.id != _UNPAIRED:
                operation.task, _ = self._build(handle, operation)
                self._dispatcher.follow(operation.task)

    def _build(self, handle: int, operation: _Operation) -> tuple[Task, Step]:
        name = _encode((operation.epoch, operation.id, operation.digest))
        return self._tasks.build(handle, operation.call, name)

    def _vote(self, operation: _Operation, task: Task) -> None:
        crashpoints.reach("transferred")
        vote = Vote(operation.id, operation.digest, bytes(task.codes), task.stamps.tobytes())
        if operation.sums:
            vote.shard, vote.checksums = task.part.rank, operation.sums.tobytes()
        self._cast(task.handle, vote)

    def _finish(self, operation: _Operation, verdict: Decided) -> None:
        del self.open[verdict.handle]
        call, task, positive = operation.call, operation.task, codes.any_yes(verdict.codes)
        result = decode_match_result(verdict.plan) if verdict.plan else None
        if isinstance(call, Submit):
            if positive:
                crashpoints.reach("committed")
            self._deliver(Done(verdict.handle, verdict.codes, result.plan if result else None))
            if positive:
                crashpoints.reach("reported")
        if task:
            self._tell_store(task, verdict)
        same_epoch = operation.epoch == self._member.epoch
        if isinstance(call, CopyStep):
            self._copier.ended(verdict.codes if same_epoch else codes.whole(codes.CANCELLED))
        elif result and result.copies and same_epoch and verdict.index is not None:
            names, widest = self._tasks.chain(call)[1], max(self._tasks.layout.sizes)
            self._copier.offer(verdict.index, call.generation, names, result.copies, widest)

    def _tell_store(self, task: Task, verdict: Decided) -> None:
        if task.offload and verdict.codes[0] != codes.UNDECIDED:
            publisher = (verdict.index or 0) % self._member.size
            # Every rank aborts for itself, since the others may never have seen the operation.
            # And once the epoch is ending, the publisher may be gone.
            alone = self._member.phase is not Phase.RUNNING or not codes.any_yes(verdict.codes)
            if alone or publisher == self._member.rank:
                self._dispatcher.settle(task, verdict.codes)
            else:
                kept = task.for_verdict(self._dispatcher.backend.settles_by_id)
                self._stored.append((self._loop.now, kept, verdict.codes))
        self._dispatcher.decided(task)
