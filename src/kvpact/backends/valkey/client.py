"""The client of one Valkey server. Slices go out on its last link, and all else on the first."""

import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from math import inf
from typing import Protocol

from kvpact.backends.base import Context, Notice
from kvpact.backends.task import Batch, Step, Task
from kvpact.backends.valkey.forwarder import Verdict
from kvpact.backends.valkey.jobs import (
    MOVED,
    AskBans,
    BatchJob,
    Check,
    MarkFork,
    Open,
    ReadLog,
    Revoke,
    WalkJob,
    WriteSteps,
    job_for,
    keys_at,
    tickets_at,
)
from kvpact.backends.valkey.link import ValkeyLink
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import Setup
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.slices import fields_of
from kvpact.backends.valkey.tags import Demands
from kvpact.net.loop import Loop
from kvpact.protocol import codes
from kvpact.protocol.messages import LogPage
from kvpact.protocol.terms import NO_TERMS
from kvpact.timing import OVERDUE_S, STILL_S

SEPARATE_LINK_BYTES = 128 << 10  # from this slice size, reloads do not queue behind offloads
PROGRESS_BYTES = 4 << 10  # pings and acknowledgements alone seldom add up to this


class Cluster(Protocol):
    """Knows all the servers."""

    demands: Demands

    def forward(self, verdicts: list[Verdict], done: Callable[[], None]) -> None: ...

    def connected(self, node: str, setup: Setup) -> None: ...

    def redirected(self, node: str) -> None: ...

    def closed(self, client: "ValkeyClient") -> None: ...


class ValkeyClient:
    answer_is_due = has_unsent = False
    oldest_turn_s, busy_s = inf, -inf

    def __init__(
        self, node: str, location: ValkeyLocation, context: Context, cluster: Cluster
    ) -> None:
        self.node = node
        self.setup: Setup | None = None  # once the server may be given work
        self.admitted_s, self.log_sum = inf, b""  # likewise
        self._links: list[ValkeyLink] = []
        self._serial = context.serials.draw(node)
        self._location, self._dial = location, partial(Server, location, node)
        self._context = context
        self._listener = context.listener
        self._cluster = cluster
        self._slices = lru_cache(64)(partial(fields_of, cluster.demands))
        self._jobs: dict[Batch, BatchJob] = {}  # sent and not finished
        self._setups: list[Setup] = []

    @property
    def looking_up(self) -> bool:
        return any(link.looking_up for link in self._links)

    def probe(self) -> None:
        if not self._links:
            count = 1 + (self._context.slice_bytes >= SEPARATE_LINK_BYTES)
            loop = self._context.network.loop
            assert isinstance(loop, Loop), "links use real sockets"
            link = partial(ValkeyLink, self._location, self.node, loop, self)
            self._links = [link(self._check_server) for _ in range(count)]
        elif self.setup:
            self._links[0].add(Check(), partial(self._listener.answered, self.node))

    def read_log(self, known_sum: bytes, skip: int, done: Callable[[LogPage], None]) -> None:
        job = ReadLog(self._serial, known_sum, skip)
        self._links[0].add(job, lambda: done(job.page))

    def revoke(self, entries: bytes, done: Callable[[], None]) -> None:
        job = Revoke(entries, self._dial)
        self._links[0].add(job, lambda: done() if job.is_saved else None)

    def takes_offer(self, batch: Batch) -> bool:
        return False

    def send(self, batch: Batch) -> None:
        task, waited_s = batch.task, self._context.network.loop.now - batch.queued_s
        slices = self._slices(task.slices.pools) if task.slices else ()
        demands, step = self._cluster.demands, batch.step
        job = self._jobs[batch] = job_for(batch)(batch, slices, waited_s, self._serial, demands)
        link = self._links[-1 if step is Step.PUT else 0]
        if step is Step.CLAIM and (task.terms or NO_TERMS).tenant:
            self._begin_era()
        if _may_hit(batch) and self._age_s(task) > OVERDUE_S:
            self._ask_bans(task)  # it may be stopped before it can ask at its end
        link.add(job, partial(self._check_bans, job))

    def _check_server(self, server: Server) -> None:
        if self._context.slice_bytes:  # a router moves no slice, so it takes none on trust
            self._cluster.demands.check(server)

    def _begin_era(self) -> None:
        """So that no erasure which the server has lost takes new writes, if it is brought back."""
        if self.setup:
            self._enter(self._context.log.shared_era_from(self.setup.log_began_s))

    def _enter(self, entries: list[bytes]) -> None:
        """Into the log of this server, ahead of its next batch, and into those of all others."""
        if new := self._context.log.lacks(entries):
            self.revoke(b"".join(new), lambda: None)
            self._listener.revoked(self.node, new)

    def settle(self, notice: Notice, done: Callable[[], None]) -> None:
        steps: defaultdict[bytes, list[int]] = defaultdict(list)
        for position in notice.nodes[self.node]:
            code = notice.verdict[min(position, len(notice.verdict) - 1)]
            if code == codes.UNDECIDED:
                for rank in notice.ranks:
                    steps[b"abstain %d %d" % (rank, notice.size)].append(position)
            # Neither has a write to abort, and a late rank must still find the block.
            elif code not in (codes.HIT, codes.OUTLASTS):
                steps[b"publish" if code == codes.STORED else b"abort"].append(position)
        calls = [(step, keys_at(notice, at), tickets_at(notice, at)) for step, at in steps.items()]
        job = WriteSteps(calls)
        self._links[0].add(job, partial(self._settled, job, done))

    def _settled(self, job: WriteSteps, done: Callable[[], None]) -> None:
        if late := job.turned_away():
            self._cluster.redirected(self.node)
            self._cluster.forward(late, done)
        else:
            done()

    def mark_fork(self, block: bytes) -> None:
        self._links[0].add(MarkFork(block))

    def forks_without(self, place: int, names: set[bytes]) -> set[bytes] | None:
        return None

    def prefetch(self, blocks: bytes) -> None:
        """Never needed: all blocks are in memory."""

    def hold(self, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        staged = [
            (task, [at for at in task.nodes[self.node] if task.codes[at] <= codes.STORED])
            for task in tasks
        ]
        job = WriteSteps([(b"hold", keys_at(*each), tickets_at(*each)) for each in staged])

        def answered() -> None:
            done([_is_held(*each, answer) for each, answer in zip(staged, job.codes, strict=True)])

        self._links[0].add(job, answered)

    def progress(self, writes: bool) -> int:
        return self._links[-1 if writes else 0].moved // PROGRESS_BYTES

    def arrived_bytes(self, writes: bool) -> int | None:
        step = Step.PUT if writes else Step.GET
        is_open = any(batch.step is step for batch in self._jobs)
        return self.progress(writes) * PROGRESS_BYTES if is_open else None

    def abandon(self, batch: Batch) -> bool:
        self._jobs[batch].abandon()
        return True

    def close(self) -> None:
        for link in self._links:
            link.close()
        self._cluster.closed(self)

    def _age_s(self, task: Task) -> float:
        return self._context.network.loop.now - task.progress.taken_s

    def _ask_bans(self, task: Task, then: Callable[[], None] = lambda: None) -> None:
        """Servers announce none, and a poll waits behind slices. The executor votes by its log."""

        def answered() -> None:
            self._listener.revoked(self.node, question.entries)
            task.progress.heard_of_bans(self._context.network.loop.now)
            then()

        self._links[0].add(question := AskBans(self._serial, self._age_s(task)), answered)

    def _check_bans(self, job: BatchJob) -> None:
        task = job.batch.task
        if not (_may_hit(job.batch) or codes.HIT in job.codes):
            return self._finish(job)
        if task.progress.sure_until_s == inf:
            task.progress.heard_of_bans(task.progress.taken_s)
        if self._age_s(task) < STILL_S or task.batches.keys() != {job.batch}:
            return self._finish(job)
        self._ask_bans(task, partial(self._finish, job))

    def _finish(self, job: BatchJob) -> None:
        batch = job.batch
        del self._jobs[batch]
        if MOVED in job.codes or (isinstance(job, WalkJob) and not job.reach):
            self._cluster.redirected(self.node)
        if isinstance(job, WalkJob):
            return self._listener.reached(batch, job.reach)
        if codes.CHECKSUM in job.codes:
            damaged = [i for i, code in enumerate(job.codes) if code == codes.CHECKSUM]
            keys = keys_at(batch.task, [batch.positions[i] for i in damaged])
            drop = b"drop", keys, [job.stamps[i] for i in damaged]
            self._links[0].add(WriteSteps([drop], self._cluster.demands.words))
        self._listener.finished(batch, bytes(job.codes), job.stamps)

    # What the links report.

    def opened(self, setup: Setup) -> None:
        self._setups.append(setup)
        if len(self._setups) < len(self._links):
            return
        if any(other.process != setup.process for other in self._setups):
            self.broke("several servers answer at this address; give each its own", False)
        elif setup.topology.myself in setup.topology.idle:
            self._cluster.connected(self.node, setup)
        else:
            job = Open(self._serial)
            self._links[0].add(job, partial(self._admit, setup, job))

    def _admit(self, setup: Setup, job: Open) -> None:
        self.setup, self.admitted_s, self.log_sum = setup, time.monotonic(), job.log_sum
        self._cluster.connected(self.node, setup)

    def broke(self, cause: str, final: bool) -> None:
        self._listener.failed(self.node, cause, final)


def _may_hit(batch: Batch) -> bool:
    """Whether its task may end with hits, which a ban could have overtaken by then."""
    return batch.step in (Step.GET, Step.LOOKUP) or codes.HIT in batch.task.codes


def _is_held(task: Task, positions: list[int], answer: bytes) -> bool:
    """Valkey evicts staged writes one by one, as it does any key. That is no sickness, and the
    offload's other writes stand. Once the task has no batches left, its rank has voted."""
    for at, code in zip(positions, answer, strict=True):
        if code == codes.ABSENT and task.batches and task.codes[at] <= codes.STORED:
            task.fail([at], codes.INCOMPLETE_WRITE)
    return MOVED not in answer
