"""The client of one Valkey server. Slices go out on its last link, and all else on the first."""

import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from math import inf
from typing import Protocol

from kvpact.backends.base import Context, Notice
from kvpact.backends.task import Batch, Step, Task
from kvpact.backends.valkey.expiry import (
    AskEntries,
    Confirm,
    ExpireJob,
    OweJob,
    Shortening,
    depends_on_life,
    job_for,
)
from kvpact.backends.valkey.exposure import Exposure
from kvpact.backends.valkey.forwarder import Verdict
from kvpact.backends.valkey.jobs import (
    MOVED,
    SHORTEN,
    UNSYNCED,
    AskBans,
    BatchJob,
    Check,
    LookForEarlierReleases,
    MarkFork,
    Open,
    ReadLog,
    Revoke,
    WalkJob,
    WriteSteps,
    keys_at,
    tickets_at,
)
from kvpact.backends.valkey.link import ValkeyLink
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.log import UPGRADED
from kvpact.backends.valkey.preparation import Setup
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.slices import fields_of
from kvpact.backends.valkey.syncer import Syncer
from kvpact.backends.valkey.tags import Leniency
from kvpact.net.loop import Loop
from kvpact.protocol import codes
from kvpact.protocol.debts import receipt_for
from kvpact.protocol.messages import LogPage
from kvpact.protocol.revocations import PAGE_ENTRIES
from kvpact.protocol.terms import NO_TERMS
from kvpact.timing import OVERDUE_S, STILL_S

SEPARATE_LINK_BYTES = 128 << 10  # from this slice size, reloads do not queue behind offloads
PROGRESS_BYTES = 4 << 10  # pings and acknowledgements alone seldom add up to this


class Cluster(Protocol):
    """Knows all the servers."""

    leniency: Leniency
    exposure: Exposure
    moved_s: float

    @property
    def all_answer(self) -> bool: ...

    def forward(self, verdicts: list[Verdict], done: Callable[[], None]) -> None: ...

    def connected(self, node: str, setup: Setup) -> None: ...

    def redirected(self, node: str) -> None: ...

    def slots_of(self, node: str) -> list[tuple[int, int]]: ...

    def unconfirmed(self, debts: Batch) -> list[tuple[int, int]]: ...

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
        self._syncer = Syncer(node, self._dial)
        self._context = context
        self._listener = context.listener
        self._cluster = cluster
        self._slices = lru_cache(64)(partial(fields_of, cluster.leniency))
        self._jobs: dict[Batch, BatchJob] = {}  # sent and not finished
        self._unsynced: dict[Shortening, None] = {}  # of those. One `Confirm` serves them all
        self._last_round: ExpireJob | None = None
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
            self._links = [link(self._cluster.exposure.check) for _ in range(count)]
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
        leniency = self._cluster.leniency
        job = self._jobs[batch] = job_for(batch)(batch, slices, waited_s, self._serial, leniency)
        if leniency.is_settled or (task.terms and task.terms.is_peek):
            self._start(job)
        else:
            look = LookForEarlierReleases(leniency.note)
            self._links[0].add(look, partial(self._start_first, job))

    def _start_first(self, job: BatchJob) -> None:
        entries = self._cluster.leniency.settle()
        if self._cluster.all_answer:  # one that has restarted empty shows no sign
            self._enter(entries)
        self._start(job)

    def _start(self, job: BatchJob) -> None:
        step, tenant = job.batch.step, (job.batch.task.terms or NO_TERMS).tenant
        link = self._links[-1 if step is Step.PUT else 0]
        if step is Step.CLAIM and tenant:
            self._begin_era()
        if step is Step.GET and self._age_s(job.batch.task) > OVERDUE_S:
            self._ask_bans(job.batch.task)  # it may be stopped before it can ask at its end
        if depends_on_life(step, self._context.log.lives):
            question = AskEntries(b"life", tenant)
            link.add(question, partial(self._learn_life, question, job.batch.task))
        if isinstance(job, OweJob) and (blankets := self._context.log.debts.open_blankets(tenant)):
            receipts = AskEntries(b"known", *map(receipt_for, blankets))
            link.add(receipts, lambda: self._listener.revoked(self.node, receipts.entries))
        if isinstance(job, ExpireJob):
            if self._last_round:
                self._last_round.has_successor = True
            self._last_round, job.is_news = job, self._is_news
        link.add(job, partial(self._finish_reload if step is Step.GET else self._finish, job))

    def _begin_era(self) -> None:
        """So that no erasure which the server has lost takes new writes, if it is brought back.
        Release 0.10 would not look for this era when it erases."""
        if self.setup and not self._is_mixed:
            self._enter(self._context.log.shared_era_from(self.setup.log_began_s))

    @property
    def _is_mixed(self) -> bool:
        """Whether release 0.10 may still use the server."""
        has_come = self.setup is not None and self.setup.has_earlier_release
        return has_come and UPGRADED not in self._context.log

    def _learn_life(self, question: AskEntries, task: Task) -> None:
        self._listener.revoked(self.node, question.entries)
        if task.offload and not task.wanted:
            terms = task.terms or NO_TERMS
            self._enter(self._context.log.lives.entries_for(terms.tenant, terms.expire_s))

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
            elif code != codes.HIT:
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
        self._unsynced.clear()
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

    def _finish_reload(self, job: BatchJob) -> None:
        task = job.batch.task
        if task.progress.sure_until_s == inf:
            task.progress.heard_of_bans(task.progress.taken_s)
        if self._age_s(task) < STILL_S or task.batches.keys() != {job.batch}:
            return self._finish(job)
        self._ask_bans(task, partial(self._finish, job))

    def _finish(self, job: BatchJob) -> None:
        if isinstance(job, Shortening) and SHORTEN in job.codes:
            return self._log_expiries(job)
        if isinstance(job, Shortening) and UNSYNCED in job.codes:
            return self._await_sync(job)
        if isinstance(job, ExpireJob):
            self._take_census(job)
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
            self._links[0].add(WriteSteps([drop], self._cluster.leniency.demand))
        self._listener.finished(batch, bytes(job.codes), job.stamps)

    def _is_news(self, slots: Sequence[tuple[int, int]]) -> bool:
        """If so, the executor looks into it. Any thread may call it."""
        if is_news := slots != self._cluster.slots_of(self.node):
            self._cluster.redirected(self.node)
        return is_news

    def _take_census(self, job: ExpireJob) -> None:
        """The servers' answers cover the store only if their hash slots add up to all of it."""
        has_moved = self._cluster.moved_s > job.batch.queued_s
        if has_moved or job.slots != self._cluster.slots_of(self.node):
            job.codes[:] = codes.whole(MOVED) * len(job.codes)
            return
        log = self._context.log
        self._enter([e for life in job.lives_s.items() for e in log.lives.entries_for(*life)])
        job.batch.is_counted = len(job.lives_s) < PAGE_ENTRIES and not self._is_mixed

    def _await_sync(self, job: Shortening) -> None:
        self._unsynced[job], job.batch.is_parked = None, True
        if len(self._unsynced) == 1:
            self._confirm()
        self._keep_waiting(job.batch)

    def _confirm(self) -> None:
        confirm = Confirm(list(self._unsynced), self._syncer)
        self._links[0].add(confirm, partial(self._confirmed, confirm))

    def _confirmed(self, confirm: Confirm) -> None:
        for job in confirm.jobs:
            if job not in self._unsynced:  # the listener has closed this client
                return
            if confirm.ends(job):
                del self._unsynced[job]
                self._finish(job)
            else:
                self._keep_waiting(job.batch)
        if self._unsynced:
            self._confirm()

    def _keep_waiting(self, batch: Batch) -> None:
        """As a node would, it says that the batch is in its queue."""
        batch.task.progress.moved(self._context.network.loop.now)
        self._listener.finished(batch, b"", ())

    def _log_expiries(self, job: Shortening) -> None:
        done = codes.HIT if isinstance(job, OweJob) else UNSYNCED

        def answered() -> None:
            code = done if revoke.is_saved else codes.STORE_FULL
            job.codes = job.codes.replace(codes.whole(SHORTEN), codes.whole(code))
            self._finish(job)

        if isinstance(job, OweJob):
            job.unconfirmed = self._cluster.unconfirmed(job.batch)
        if not (entries := job.entries_for(self._context.log)):
            return self._finish(job)
        revoke = Revoke(b"".join(entries), self._dial)
        self._links[0].add(revoke, answered)
        self._listener.revoked(self.node, entries)  # which brings them to all other servers

    # What the links report.

    def opened(self, setup: Setup) -> None:
        self._setups.append(setup)
        self._cluster.leniency.note(setup.has_earlier_blocks)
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


def _is_held(task: Task, positions: list[int], answer: bytes) -> bool:
    """Valkey evicts staged writes one by one, as it does any key. That is no sickness, and the
    offload's other writes stand. Once the task has no batches left, its rank has voted."""
    for at, code in zip(positions, answer, strict=True):
        if code == codes.ABSENT and task.batches and task.codes[at] <= codes.STORED:
            task.fail([at], codes.INCOMPLETE_WRITE)
    return MOVED not in answer
