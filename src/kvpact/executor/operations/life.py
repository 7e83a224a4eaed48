"""An operation's whole life in one executor, from when all its ranks have made the call.

| Stage   | It waits for                                  | Then                              |
|---------|-----------------------------------------------|-----------------------------------|
| WAITING | the loop; a repeat of its keys to be settled; | its I/O begins                    |
|         | for an offload also its id, and any roll call;|                                   |
|         | for a match or lookup all other executors     |                                   |
| WORKING | the nodes, and the checksums of shared slices | the executor has its vote         |
|         | then any amendments (`amendments.py`)         |                                   |
| VOTED   | its id, to send the vote; then the verdict;   | the result goes to the schedulers |
|         | for `stored`, the nodes' word that they have  |                                   |
|         | it too, unless they are away                  |                                   |

A verdict can come at any stage, since a peer may have voted no. The result still waits until
no I/O can write to the slots.

Until it has voted, an operation has one deadline. It is the earlier of:

- the `deadline_s` that any rank's caller gave;
- STILL_S after the last progress. Moving bytes is progress, and so is waiting in the queue of a
  node that still answers, or for the rest of a chain during `wait_s`.

At the deadline it votes for what it has. After the vote, only the agreement ends it.
"""

import itertools
from array import array
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from enum import Enum, auto
from functools import partial
from heapq import heappop, heappush
from math import inf

from msgspec import Struct, msgpack, structs
from xxhash import xxh3_128_digest

from kvpact import crashpoints
from kvpact.agreement import messages
from kvpact.agreement.member import Member
from kvpact.agreement.messages import COPY_SERIES, RUNNING, Decided, Offer, Operation, Started, Vote
from kvpact.backends.progress import Progress
from kvpact.backends.slices import Slots
from kvpact.backends.task import Task
from kvpact.executor.gathering import Call
from kvpact.executor.matching.placing import MatchResult, decode_match_result
from kvpact.executor.matching.prompts import Prompts
from kvpact.executor.matching.waiting import Wait, Waits
from kvpact.executor.matching.walk import Walk
from kvpact.executor.operations.amendments import Amending, of_keys, of_match, of_twins
from kvpact.executor.operations.backlog import BEGUN_A_TURN, BEGUN_IN_OVERLOAD, Backlog
from kvpact.executor.operations.copier import Copier, CopyStep
from kvpact.executor.operations.layout import ShardLayout
from kvpact.executor.operations.tasks import Tasks, checksums
from kvpact.executor.replica.repeats import RepeatCount, Repeats
from kvpact.executor.replica.roll_call import RollCall
from kvpact.executor.replica.welcome import Welcome
from kvpact.executor.scheduler import Schedulers
from kvpact.executor.transfer.hot_copies import order_copies
from kvpact.executor.transfer.transfers import Transfers
from kvpact.ipc.outcomes import Outcome, Outcomes
from kvpact.ipc.records import MATCH, OFFLOAD, RELOAD, Config, Submit
from kvpact.ipc.writes import RepeatCounts, Writes
from kvpact.keys.chains import Plan
from kvpact.net.links import EventLoop
from kvpact.protocol import codes, details
from kvpact.protocol.terms import NO_TERMS
from kvpact.timing import (
    BRIEF_WAIT_S,
    HEARTBEAT_S,
    LINE_S,
    LONGEST_WAIT_S,
    NODE_SILENCE_S,
    OVERDUE_S,
    STILL_S,
)

_encode = msgpack.Encoder().encode
_YES = codes.whole(codes.HIT)
_IN_THE_STORE = bytes((codes.STORED, codes.HIT, codes.OUTLASTS))
_NO_ID = (-1, 0)


class Stage(Enum):
    WAITING = auto()
    WORKING = auto()
    VOTED = auto()


WAITING, WORKING, VOTED = Stage


class _Operation(Struct, gc=False):
    """The garbage collector does not track it, so it must never be part of a cycle."""

    handle: int  # that of its first rank's call. The copier's are negative
    call: Submit | CopyStep
    handles: Sequence[int]  # by rank. The copier's have neither these nor slots
    slots: Sequence[bytes]  # by pool
    digest: bytes  # of all that the ranks' calls must have in common
    epoch: int
    taken_s: float
    moved_s: float  # when it last got further
    deadline_s: float = inf  # the caller's
    stage: Stage = WAITING
    id: Operation = _NO_ID  # a call with a name gets its id from the leader
    roll_call: bool = False  # some rank has asked for one
    task: Task | None = None
    sums: "Sequence[tuple[int, array[int]]]" = ()  # as in `Vote.checksums`
    is_saved: bool = False  # among the outcomes
    delayed: bool = False  # the leader has been told that the vote waits for others
    cancelled: bool = False
    is_due: bool = False  # some rank's deadline has come
    awaits_peers: bool = False  # until they have all taken this match or lookup
    vote: Vote | None = None  # that waits for the id
    verdict: Decided | None = None
    amending: Amending | None = None
    renews_until_s: float = inf  # if a fault has left it little time
    identity: bytes = b""  # of the blocks, if its vote rests on the nodes' answers
    sent_batches: int = 0  # by the executor, before those
    since_s: float = inf  # an erasure of its tenant from then on covers this offload

    @property
    def last_task(self) -> Task | None:
        return self.amending.task if self.amending else self.task


class Operations:
    def __init__(
        self,
        member: Member,
        transfers: Transfers,
        roll_call: RollCall,
        loop: EventLoop,
        config: Config,
        writes: Writes,
        outcomes: Outcomes,
        tell_peers: Callable[[Sequence[int], RepeatCount], None],
        pools: Sequence[Slots],
        new_buffer: Callable[[int], Sequence[Slots]],
        schedulers: Schedulers,
        generation_name: Callable[[], str],
    ) -> None:
        self.open: dict[int, _Operation] = {}  # by handle, the oldest first
        self.longest_bytes = 0  # that one call moves, since the caller last cleared this
        self.welcome = Welcome()
        counts = {link.rank: RepeatCounts(link.channel.repeats) for link in schedulers.links}
        self.repeats = Repeats(
            counts, member.size, tell_peers, writes, transfers.verdicts, self._begin
        )
        self._member = member
        self._transfers, self._verdicts = transfers, transfers.verdicts
        self._revocations = transfers.nodes.revocations
        self._roll_call = roll_call
        self._loop = loop
        self._pools = pools
        self._outcomes = outcomes
        self._deliver = schedulers.deliver
        self._peer_timeout_s = config.peer_timeout_s
        self._tasks = Tasks(config, transfers, generation_name)
        self._copier = Copier(new_buffer, self._take_copy)
        self._copy_handles = itertools.count(-1, -1)
        self._deadlines: list[tuple[float, int]] = []  # a heap of the callers', with handles
        self._walks: dict[int, Walk | Wait] = {}
        self._waits = Waits(lambda: loop.now)
        self._wait_ends_s = member.wait_ends_s
        self._prompts = Prompts()
        self._backlog = Backlog()
        self._summing: OrderedDict[int, Iterator[None]] = OrderedDict()
        self._unacknowledged: dict[int, float] = {}  # until when each result waits for the nodes
        self._review_s = 0.0

    def join(self, layout: ShardLayout) -> None:
        """The outcomes are about to be those of another epoch, so no result may wait any longer."""
        for handle in list(self._unacknowledged):
            self.stop_waiting_for_nodes(handle)
        self._tasks.join(layout)

    # From the call to the I/O.

    def take(self, call: Call) -> None:
        submit, handle = call.submit, call.handles[0]
        assert submit
        submit.draw = call.draw
        shards = len(self._pools) // len(call.slots)  # of each rank, each with a pool of its own
        slots = call.slots if shards == 1 else [own for own in call.slots for _ in range(shards)]
        operation = self._add(handle, submit, call.handles, slots, _digest(submit))
        operation.since_s = call.since_s
        if call.deadline_s < inf:
            self._set_deadline(operation, call.deadline_s)
        moved_bytes = len(call.slots[0]) // 4 * shards * self._pools[0].slice_bytes
        self.longest_bytes = max(self.longest_bytes, moved_bytes)
        if submit.terms and submit.terms.wait_s:
            self._wait_ends_s[handle] = call.first_s + submit.terms.wait_s
        else:
            self.welcome.arrived()
        if submit.op_id is not None:
            return self._member.open(handle, (submit.kind, submit.op_id), self._loop.now)
        doubtful = submit.kind == OFFLOAD and self.repeats.doubts(submit)
        offer = Offer(submit.kind, submit.name, roll_call=doubtful)
        self._member.open(handle, offer, self._loop.now)
        # A read harms nothing, so it need not wait for its id.
        if submit.kind != OFFLOAD and self._member.phase is RUNNING:
            self._line_up(operation)

    def start(self, started: Started) -> None:
        """The operation has its id, and no rank is known to have voted no."""
        operation = self.open[started.handle]
        operation.id, operation.roll_call = started.operation, started.roll_call
        crashpoints.reach("taken")
        if operation.id[0] > COPY_SERIES:
            operation.moved_s = self._loop.now
        if operation.vote:
            self._cast(operation, operation.vote)
        elif operation.stage is WAITING:
            self._line_up(operation)

    @property
    def behind_s(self) -> float:
        """For how long an operation has been waiting for the loop."""
        now = self._loop.now
        return now - min([self.open[each].moved_s for each in self._backlog.firsts()], default=now)

    def measure_queue(self) -> tuple[int, float]:
        """How many operations are open, and the oldest's age. A match that waits is no load."""
        waits, now = self._wait_ends_s, self._loop.now
        taken_s = (each.taken_s for each in self.open.values() if each.handle not in waits)
        return len(self.open) - len(waits), now - next(taken_s, now)

    def _line_up(self, operation: _Operation) -> None:
        call = operation.call
        self._backlog.add(
            operation.handle, type(call) is Submit and not (call.pieces or call.after)
        )

    def _is_late(self, handle: int) -> bool:
        return self._loop.now - self.open[handle].moved_s > LINE_S

    def _drop(self, operation: _Operation) -> None:
        self._give_up(operation, codes.OVERLOADED)
        self.welcome.dropped()

    def _begin(self, handle: int) -> None:
        if (operation := self.open.get(handle)) and operation.stage is WAITING:
            operation.moved_s = self._loop.now
            (self._prepare_offload if operation.call.kind == OFFLOAD else self._read)(operation)

    def _add(
        self,
        handle: int,
        call: Submit | CopyStep,
        handles: Sequence[int],
        slots: Sequence[bytes],
        digest: bytes,
    ) -> _Operation:
        now = self._loop.now
        operation = _Operation(handle, call, handles, slots, digest, self._member.epoch, now, now)
        self.open[handle] = operation
        return operation

    def _take_copy(self, step: CopyStep) -> None:
        digest = xxh3_128_digest(_encode((step.kind, step.generation, step.places, step.names)))
        operation = self._add(next(self._copy_handles), step, (), (), digest)
        self._member.open(operation.handle, (COPY_SERIES, step.op_id), self._loop.now)

    def _read(self, operation: _Operation) -> None:
        """Begin a reload, a lookup or a match. For the last two, one executor asks for all."""
        call, member = operation.call, self._member
        if isinstance(call, Submit) and self.repeats.holds_up(operation.handle, call):
            return
        if call.kind == RELOAD or member.is_sole:
            return self._ask(operation)
        assert isinstance(call, Submit)
        if (asker := self._asker_of(operation)) != member.rank:
            if call.op_id is not None:
                self._roll_call.tell_asker(operation.id, asker)
            yes = _YES if call.kind == MATCH else _YES * len(call.lengths)
            return self._cast(operation, Vote(operation.id, operation.digest, yes))
        operation.awaits_peers = True
        if call.op_id is not None:
            self._roll_call.wait_for_others(operation.id, partial(self._ask, operation))
        elif operation.id != _NO_ID:  # which the leader gives once all have the call
            self._ask(operation)

    def _asker_of(self, operation: _Operation) -> int:
        """The lowest rank of that executor. Calls with one id agree on it even if they differ."""
        op_id, members = operation.call.op_id, self._member.members
        draw = operation.digest if op_id is None else xxh3_128_digest(b"%d" % op_id)
        return members[draw[0] % len(members)]

    def _ask(self, operation: _Operation) -> None:
        call, member, operation.awaits_peers = operation.call, self._member, False
        operation.stage, operation.sent_batches = WORKING, self._revocations.sent_batches
        operation.identity, operation.moved_s = self._tasks.scope(call.generation), self._loop.now
        if call.kind != MATCH:
            self._transfers.start(self._build(operation, call.op_id))
        elif self._transfers.backend.owners:
            assert isinstance(call, Submit)
            self._walk(operation, call)
        else:
            member.cancel(operation.handle, codes.NODE_UNHEALTHY)

    def _walk(self, operation: _Operation, match: Submit) -> None:
        after, done = match.after.tail if match.after else None, partial(self._walked, operation)
        store, chain = self._transfers.walks, self._tasks.chain(match)

        def new_walk(then: Callable[[MatchResult], None]) -> Walk:
            ended = partial(_dated, self._revocations.sent_batches, then)
            return Walk(store, self._prompts, *chain, after, ended, match.terms)

        if (until_s := self._wait_ends_s.get(operation.handle)) is None:
            walk: Walk | Wait = new_walk(done)
        else:
            walk = Wait(self._waits, new_walk, until_s, operation.deadline_s, done)
        self._walks[operation.handle] = walk
        walk.start()

    def _prepare_offload(self, operation: _Operation) -> None:
        call, layout = operation.call, self._tasks.layout
        roll_call = operation.roll_call or layout.shared
        if isinstance(call, Submit) and self.repeats.holds_up(operation.handle, call):
            if not (roll_call or self._member.is_sole):  # its peers have begun
                self._member.cancel(operation.handle, codes.REPEATED)
            return
        if operation.since_s < inf and isinstance(call, Submit) and call.terms:
            if self._is_of_erased_request(operation):
                return self._member.cancel(operation.handle, codes.CANCELLED)
            if not self._transfers.backend.grants_turns:  # its servers announce no erasure
                era = max(self._revocations.log.live_eras(call.terms.tenant))
                call.terms = structs.replace(call.terms, era=era)
        task = self._build(operation, operation.id)
        if isinstance(call, Submit) and task.offload and self._member.size > 1:
            self.repeats.begun(operation.handle, call, task.offload.tag)
        if layout.twinned:
            self._sum(operation, layout.twinned)
        if not task.step:  # it must owe the nodes a verdict before its twins send anything
            self._offload_if_ready(operation)
        if roll_call:
            self._roll_call.answer(operation.id, partial(self._all_present, operation))
        else:
            self._offload_if_ready(operation)

    def _sum(self, operation: _Operation, twinned: Sequence[tuple[int, int]]) -> None:
        """Begin on the checksums of those pools, each given by its index and its shard."""
        call, steps = operation.call, []
        operation.sums = [(shard, array("Q")) for _, shard in twinned]
        for (index, _), (_, sums) in zip(twinned, operation.sums, strict=True):
            if isinstance(call, CopyStep):
                steps.append(checksums(call.buffer[index], call.slots, sums))
            else:
                slots = array("I", operation.slots[index])
                steps.append(checksums(self._pools[index], slots, sums))
        self._summing[operation.handle] = itertools.chain(*steps)

    def _all_present(self, operation: _Operation) -> None:
        operation.moved_s = self._loop.now
        self._offload_if_ready(operation)

    def _offload_if_ready(self, operation: _Operation) -> None:
        task = operation.task
        if not task or (task.step and self._roll_call.awaits(operation.id)):
            return
        if operation.stage is WAITING:
            operation.stage, operation.sent_batches = WORKING, self._revocations.sent_batches
            operation.identity = self._tasks.scope(operation.call.generation)
            self._transfers.start(task)

    def _build(self, operation: _Operation, shared_id: object) -> Task:
        name = _encode((operation.epoch, shared_id, operation.digest))
        call, where = operation.call, (operation.epoch, *operation.id)
        slots, draw = operation.slots, operation.digest[0]
        times = operation.taken_s, operation.deadline_s
        operation.task = self._tasks.build(operation.handle, call, slots, name, draw, where, *times)
        return operation.task

    # An offload whose id or name is used again.

    def repeat(self, index: int, submit: Submit) -> None:
        self.repeats.add(self._member.ranks[index], submit, self._loop.now)

    def _begin_again(self, first: _Operation) -> None:
        """It has failed on every rank, so all make it anew, under a name and with a roll call."""
        handle = first.handle
        name = xxh3_128_digest(_encode(("again", first.call.op_id, first.digest)))
        if first.task:
            self._verdicts.reported(first.task)
        del self.open[handle]
        operation = self._add(handle, first.call, first.handles, first.slots, first.digest)
        operation.since_s = first.since_s
        if first.deadline_s < inf:
            self._set_deadline(operation, first.deadline_s)
        self._member.open(handle, Offer(OFFLOAD, name, roll_call=True), self._loop.now)
        if first.cancelled:
            self.cancel(handle)

    # From the I/O to the vote.

    @property
    def due_s(self) -> float:
        """When `work` next has something to do."""
        if self._summing or self._backlog.waiting:
            return 0.0
        due_s = self._waits.due_s
        return min(self._deadlines[0][0], due_s) if self._deadlines else due_s

    def work(self) -> None:
        """Meet the deadlines that have come, begin some operations, and take a few checksums."""
        while self._deadlines and self._deadlines[0][0] <= self._loop.now:
            self.meet_deadline(handle := heappop(self._deadlines)[1])
            self._member.hasten(handle)
        # Other executors would have begun what this one drops, and would have to agree on it.
        if drops := self.welcome.drops_late and self._member.is_sole:
            for handle in self._backlog.push_out(self._is_late):
                self._drop(self.open[handle])
        for handle in self._backlog.take_some(BEGUN_IN_OVERLOAD if drops else BEGUN_A_TURN):
            self._begin(handle)
        if self._waits.due_s <= self._loop.now:
            self._waits.work()
        if self._summing:
            handle, steps = next(iter(self._summing.items()))
            operation = self.open[handle]
            operation.moved_s = self._loop.now
            if next(steps, self) is self:
                del self._summing[handle]
                if operation.stage is WORKING and operation.task and not operation.task.batches:
                    self.transferred(operation.task)

    def transferred(self, task: Task) -> None:
        operation = self.open[task.handle]
        if operation.verdict:
            return self._finish(operation, operation.verdict)
        if operation.amending:
            return self._amended(operation, operation.amending)
        if task.stopped == codes.OVERLOADED or (task.offload and task.stopped == codes.DEADLINE):
            return self._cast(operation, Vote(_NO_ID, b"", codes.whole(task.stopped)))
        if task.handle in self._summing:
            return
        crashpoints.reach("transferred")
        if (late := task.codes.find(codes.DEADLINE)) >= 0:  # so the hits are a prefix
            task.fail(range(late, len(task.codes)), codes.DEADLINE)
        vote = Vote(operation.id, operation.digest, bytes(task.codes), task.stamps.tobytes())
        if task.causes:
            vote.details = task.details
        if operation.sums:
            vote.checksums = tuple(
                (shard, self._tasks.comparable(sums, task)) for shard, sums in operation.sums
            )
        if (terms := operation.call.terms) and terms.amendment:
            progress = self._progress_of(operation)
            operation.amending = of_keys(task, terms, vote, progress)
            if task.progress.troubled and terms.expire_s is None:
                operation.renews_until_s = self._loop.now + OVERDUE_S
        self._amend_and_cast(operation, vote, task.stopped)

    def _walked(self, operation: _Operation, result: MatchResult) -> None:
        del self._walks[operation.handle]
        crashpoints.reach("transferred")
        operation.sent_batches, result.sent_batches = result.sent_batches, 0
        originals, result.originals = result.originals, []
        if result.copies and isinstance(call := operation.call, Submit):
            names = self._tasks.chain(call)[1]
            result.copies = order_copies(self._transfers.nodes, result.copies, names)
        vote = Vote(operation.id, operation.digest, _YES, plan=_encode(result))
        if isinstance(call := operation.call, Submit) and call.terms and call.terms.retain_s:
            names, progress = self._tasks.chain(call)[1], self._progress_of(operation)
            found = result.plan, originals, names, self._transfers.walks.identity
            operation.amending = of_match(operation.handle, call.terms, *found, vote, progress)
            due_s = self._wait_ends_s.get(operation.handle, operation.moved_s)
            if self._loop.now - due_s > NODE_SILENCE_S / 2:
                operation.renews_until_s = self._loop.now + OVERDUE_S
        self._amend_and_cast(operation, vote, 0)

    def _progress_of(self, operation: _Operation) -> Progress:
        return Progress(self._loop.now, operation.deadline_s)

    def _amend_and_cast(self, operation: _Operation, vote: Vote, stopped: int) -> None:
        if not (amending := operation.amending):
            self._cast(operation, vote)
        elif stopped or operation.is_due:
            amending.task.codes[:] = codes.whole(stopped or codes.DEADLINE) * amending.task.count
            amending.task.progress.stop(stopped)
            self._amended(operation, amending)
        else:
            self._transfers.start(amending.task)

    def _amended(self, operation: _Operation, amending: Amending) -> None:
        vote = amending.ended_vote()
        operation.amending = self._twins(operation, amending)
        self._amend_and_cast(operation, vote, amending.task.stopped)

    def _twins(self, operation: _Operation, own: Amending) -> Amending | None:
        if not ((task := operation.task) and (terms := operation.call.terms)):
            return None
        progress = self._progress_of(operation)
        progress.troubled = own.task.progress.troubled
        twins = of_twins(task, own, progress, self._prompts.twins)
        if twins and progress.troubled and terms.expire_s is None:
            operation.renews_until_s = min(operation.renews_until_s, self._loop.now + OVERDUE_S)
        return twins

    def _ban_on(self, operation: _Operation) -> int:
        """The code that a node gives a write, if a retirement or an erasure may cover what the
        operation has found. A node checks each answer, but the last may be long after the first."""
        call, log = operation.call, self._revocations.log
        if not log.erasing:
            return 0
        if call.generation in log.retired or operation.identity in log.retired_identities:
            return codes.RETIRED
        tenant = (call.terms or NO_TERMS).tenant
        was_erased = self._revocations.was_erased(tenant, operation.sent_batches)
        return codes.CANCELLED * (was_erased or self._is_of_erased_request(operation))

    def _is_of_erased_request(self, operation: _Operation) -> bool:
        tenant = (operation.call.terms or NO_TERMS).tenant
        return self._revocations.heard_of_erasure_s(tenant) >= operation.since_s

    def _cast(self, operation: _Operation, vote: Vote) -> None:
        operation.stage, operation.vote, vote.operation = VOTED, None, operation.id
        if isinstance(call := operation.call, Submit) and call.kind == MATCH:
            vote.draw = call.draw
        if operation.id == _NO_ID:
            operation.vote = vote
            return
        if operation.identity and (code := self._ban_on(operation)):
            if operation.call.kind == OFFLOAD:
                vote.codes = vote.codes.replace(_YES, codes.whole(code))
            else:
                _drop_hits(vote)
        if not self._outcomes.has_room:
            vote = Vote(operation.id, b"", codes.whole(codes.OVERLOADED))
        elif not self._member.is_sole and codes.any_yes(vote.codes):
            self._save(operation, Outcome(operation.id, operation.handles))
        elif crashpoints.armed and codes.any_yes(vote.codes):
            for point in ("voted", "proposed", "accepted"):  # which are one step for a sole member
                crashpoints.reach(point)
        self._member.vote(operation.handle, vote)

    def _save(self, operation: _Operation, outcome: Outcome) -> None:
        operation.is_saved = True
        self._outcomes.put(operation.handle, outcome)

    # Cancels and the deadline.

    def cancel(self, handle: int) -> None:
        if operation := self.open.get(handle):
            operation.cancelled = True
            self._member.cancel(handle)
            self.stop_waiting_for_nodes(handle)

    def cancel_all(self) -> None:
        for handle in list(self.open):
            self.cancel(handle)

    def meet_deadline(self, handle: int) -> None:
        if handle in self._backlog.waiting and self.open[handle].call.kind == MATCH:
            self._backlog.remove(handle)
            self._begin(handle)  # for the sake of its keys
        if (match := self.open.get(handle)) and match.awaits_peers and match.call.kind == MATCH:
            self._roll_call.forget(match.id)
            self._ask(match)  # likewise. It ends before any node answers
        if not self.stop_waiting_for_nodes(handle) and (operation := self.open.get(handle)):
            operation.is_due = True
            self._give_up(operation, codes.DEADLINE)

    def _set_deadline(self, operation: _Operation, deadline_s: float) -> None:
        operation.deadline_s, deadlines = deadline_s, self._deadlines
        if len(deadlines) > 2 * len(self.open):  # or distant ones would pile up behind near ones
            deadlines[:] = sorted(entry for entry in deadlines if entry[1] in self.open)
        heappush(deadlines, (deadline_s, operation.handle))

    def tick(self) -> None:
        now = self._loop.now
        self.repeats.tick(now)
        for walk in list(self._walks.values()):
            walk.tick(now)
        for handle, until_s in list(self._unacknowledged.items()):
            task = self.open[handle].task
            if now > until_s or not (task and self._verdicts.awaits(task)):
                self.stop_waiting_for_nodes(handle)
        if now < self._review_s:
            return
        self._review_s = now + HEARTBEAT_S / 2
        for operation in [op for op in self.open.values() if op.stage is not VOTED]:
            if now > operation.renews_until_s:
                self._give_up(operation, codes.NODE_UNHEALTHY)
                continue
            moved_s = self._moved_s(operation)
            waits = operation.stage is WAITING or operation.handle in self._wait_ends_s
            if waits or self._transfers.claims.current(operation.task):
                self._announce_delay(operation)
            if operation.handle not in self.open or now - moved_s <= NODE_SILENCE_S:
                continue
            if operation.stage is WORKING:
                if now - moved_s > self._transfers.longest_still_s(operation.last_task):
                    self._give_up(operation, self._transfers.why_still(operation.last_task))
            elif operation.handle in self._backlog.waiting:
                if now - moved_s > STILL_S and self.welcome.turns_away:  # one burst may take longer
                    self._drop(operation)
            # The leader tells of late ranks.
            elif now - moved_s > max(STILL_S, self._peer_timeout_s + OVERDUE_S):
                self._give_up(operation, codes.PEER_LATE)

    def _announce_delay(self, operation: _Operation) -> None:
        if operation.id != _NO_ID and not operation.delayed:
            operation.delayed = True
            self._member.delay(operation.handle)

    def _moved_s(self, operation: _Operation) -> float:
        if walk := self._walks.get(operation.handle):
            return max(operation.moved_s, walk.moved_s())
        if (task := operation.last_task) is None:
            return operation.moved_s
        if operation.handle in self._summing and operation.stage is WORKING and not task.batches:
            return self._loop.now  # it waits for no node, and the line for checksums always moves
        return max(operation.moved_s, self._transfers.moved_s(task))

    def _give_up(self, operation: _Operation, code: int) -> None:
        """Vote now, for what the rank has."""
        task = operation.task
        # A call that has no id yet is simply cancelled, unless its vote is worth waiting for the
        # id. A vote with some hit is. So is any match's, since it gives the caller its keys.
        worth = operation.call.kind == MATCH or (task and task.codes and codes.any_yes(task.codes))
        no_vote = operation.stage is WAITING or operation.handle in self._summing
        if no_vote or (operation.id == _NO_ID and not worth):
            self._member.cancel(operation.handle, code)
        if walk := self._walks.get(operation.handle):
            walk.stop(code)
        elif (task := operation.last_task) and task.batches:
            self._transfers.stop(task, code)

    # From the verdict to the result.

    def decide(self, verdict: Decided) -> None:
        operation = self.open[verdict.handle]
        if verdict.digest and verdict.digest != operation.digest:
            verdict.codes = codes.whole(codes.PEER_MISMATCH)  # such as a peer's retired generation
        operation.verdict, operation.stage, operation.awaits_peers = verdict, VOTED, False
        if verdict.codes[0] == codes.OVERLOADED:
            self.welcome.shed()
        self._roll_call.forget(operation.id)
        self._summing.pop(verdict.handle, None)
        if verdict.handle in self._backlog.waiting:
            self._backlog.remove(verdict.handle)
        if walk := self._walks.pop(verdict.handle, None):
            walk.abandon()
        if (task := operation.last_task) and task.batches:
            self._transfers.stop(task, max(verdict.codes))
        else:
            self._finish(operation, verdict)

    def _finish(self, operation: _Operation, verdict: Decided) -> None:
        call, task = operation.call, operation.task
        if again := codes.REPEATED in verdict.codes:
            verdict.codes = codes.whole(codes.RIVAL_WRITE)
        result = match_result(verdict) if verdict.plan else None
        plan, is_yes = result.plan if result else None, codes.any_yes(verdict.codes)
        if is_yes or verdict.codes[0] == codes.UNDECIDED:
            outcome = Outcome(
                operation.id,
                operation.handles,
                verdict.codes,
                plan,
                verdict.stamps,
                verdict.details,
            )
            self._save(operation, outcome)
            if is_yes and operation.handles:
                crashpoints.reach("committed")
        elif operation.is_saved:
            operation.is_saved = False
            self._outcomes.remove(operation.handle)
        if result and isinstance(call, Submit):
            self._tasks.lineages.note(result.plan, call.after, call.lengths, call.keys)
            self._transfers.shortcuts.note(result.plan.stamps, result.shortcuts)
        if task and task.offload:
            self._transfers.settle(task, verdict.codes)
        if again and call.kind == OFFLOAD:
            self.repeats.ended(verdict.handle, verdict.codes)
            return self._begin_again(operation)
        if (until_s := self._wait_for_nodes_until_s(operation, verdict)) > self._loop.now:
            self._unacknowledged[verdict.handle] = until_s
        else:
            self._report(operation, verdict, plan)
        self.repeats.ended(verdict.handle, verdict.codes)
        same_epoch = operation.epoch == self._member.epoch
        if isinstance(call, CopyStep):
            self._copier.ended(verdict.codes if same_epoch else codes.whole(codes.CANCELLED))
        elif result and result.copies and same_epoch and verdict.index is not None:
            names, widest = self._tasks.chain(call)[1], self._tasks.layout.slot_bytes
            terms = self._tasks.terms_of_copies(call)
            self._copier.start(verdict.index, call.generation, terms, names, result.copies, widest)

    def _wait_for_nodes_until_s(self, operation: _Operation, verdict: Decided) -> float:
        """Once the nodes have the verdict, any reload hits, even if the whole replica dies."""
        task, now = operation.task, self._loop.now
        stores = task and task.offload and operation.handle > 0 and codes.STORED in verdict.codes
        if not (task and stores and self._verdicts.awaits(task)):
            return -inf
        # A fault that has held the verdict up has left little of the promised time.
        calm = self._member.phase is RUNNING and not verdict.codes.strip(_IN_THE_STORE)
        wait_s = LONGEST_WAIT_S if calm and not task.progress.troubled else BRIEF_WAIT_S
        return now + wait_s if now < operation.deadline_s else -inf

    def stop_waiting_for_nodes(self, handle: int) -> bool:
        """Report an offload whose result waits only for that. The verdict stays as it is."""
        if self._unacknowledged.pop(handle, None) is None:
            return False
        operation = self.open[handle]
        assert operation.verdict
        self._report(operation, operation.verdict, None)
        return True

    def _report(self, operation: _Operation, verdict: Decided, plan: Plan | None) -> None:
        del self.open[verdict.handle]
        if self._wait_ends_s:
            self._wait_ends_s.pop(verdict.handle, None)
        if not self.open:
            self._deadlines.clear()
        if operation.handles:
            self._deliver(operation.handles, verdict.codes, plan, verdict.stamps, verdict.details)
        if operation.is_saved:
            self._outcomes.remove(operation.handle)
        if operation.task and operation.task.offload:
            self._verdicts.reported(operation.task)


def match_result(verdict: Decided | messages.Entry) -> MatchResult:
    result = decode_match_result(verdict.plan)
    result.plan.visit = verdict.visit
    return result


def _dated(sent_batches: int, then: Callable[[MatchResult], None], result: MatchResult) -> None:
    result.sent_batches = sent_batches
    then(result)


def _drop_hits(vote: Vote) -> None:
    if vote.plan:
        if (result := decode_match_result(vote.plan)).plan.hits:
            result.drop_hits(details.REVOKED)
            vote.plan, vote.details = _encode(result), b""
    elif codes.HIT in vote.codes:
        vote.codes = vote.codes.replace(_YES, codes.whole(codes.ABSENT))
        vote.details = bytes([details.REVOKED])


def _digest(submit: Submit) -> bytes:
    keys = submit.name or (submit.lengths, submit.keys, submit.pieces, submit.wanted)
    call = (submit.kind, submit.generation, keys, submit.after, submit.terms)
    return xxh3_128_digest(_encode(call))
