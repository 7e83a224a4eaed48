"""One Valkey server or a cluster, behind the backend interface."""

import logging
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cache, partial
from math import inf

from kvpact import codes
from kvpact.backends.base import Batch, Context, Step, Task
from kvpact.backends.valkey.follower import Follower
from kvpact.backends.valkey.jobs import (
    JOBS,
    MOVED,
    BatchJob,
    Check,
    Walk,
    WriteSteps,
    keys_at,
    own_stamps,
)
from kvpact.backends.valkey.keys import HASH_SLOTS, hash_slot
from kvpact.backends.valkey.link import Link, start_thread
from kvpact.backends.valkey.location import Location
from kvpact.backends.valkey.server import ServerError, Setup
from kvpact.backends.valkey.slices import Slices
from kvpact.backends.valkey.topology import Topology
from kvpact.backends.valkey.visits import Visit, Visits
from kvpact.chains import Groups
from kvpact.wire.loop import Loop

SEPARATE_LINK_BYTES = 128 << 10  # from this slice size, reloads do not queue behind offloads
PROGRESS_BYTES = 4 << 10  # pings and acknowledgements alone seldom add up to this

log = logging.getLogger(__name__)


class ValkeyBackend:
    scope = "valkey"
    obstacle = ""
    maps = None  # a server refuses by itself what is not its own
    grants_turns = False
    groups = Groups(HASH_SLOTS, 1)  # a server tells a fork point by the next block, so has it
    settles_by_id = True

    def __init__(self, location: Location, context: Context) -> None:
        self.location, self.context = location, context
        self.nodes: Sequence[str] = location.seeds
        self.owners: Sequence[str] = Topology.of_one(location.seeds[0]).owners()  # by hash slot
        self._topology: Topology | None = None
        self._servers: dict[str, _ServerLinks] = {}
        self._slices = cache(Slices)  # by pool and rank
        self._visits = Visits(context.notes)
        self._follower = Follower(location, context.network.loop, self._worth_asking, self._adopt)

    def places(self, task: Task) -> Sequence[int]:
        if len(self.nodes) == 1:
            return [0] * len(task.blocks)
        return [hash_slot(block) for block in task.blocks]

    def tick(self) -> None:
        pass

    def looking_up(self, node: str) -> bool:
        server = self._servers.get(node)
        return server is not None and any(link.looking_up for link in server.links)

    def probe(self, node: str) -> None:
        if node not in self._servers:
            self._servers[node] = _ServerLinks(node, self)
        elif self._servers[node].visit:
            self._servers[node].links[0].add(Check(), partial(self.context.listener.answered, node))

    def answer_is_due(self, node: str) -> bool:
        return False

    def oldest_turn_s(self, node: str) -> float:
        return inf

    def takes_offer(self, node: str, slices: int) -> bool:
        return False

    def send(self, batch: Batch) -> None:
        server, task = self._servers[batch.node], batch.task
        slices = self._slices(task.pool or self.context.slots, task.part.rank)
        job = JOBS[batch.step](batch, slices, self.context.network.loop.now - batch.queued_s)
        server.jobs[batch] = job
        link = server.links[-1 if batch.step is Step.PUT else 0]
        link.add(job, partial(self._finish, server, job))

    def settle(self, node: str, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        steps: defaultdict[bytes, list[int]] = defaultdict(list)
        for position in task.nodes[node]:
            code = verdict[min(position, len(verdict) - 1)]
            if code != codes.HIT:
                steps[b"publish" if code == codes.STORED else b"abort"].append(position)
        calls = [(step, keys_at(task, at), own_stamps(task, at)) for step, at in steps.items()]
        # A write whose hash slot has left needs no verdict: it will count on no server.
        self._servers[node].links[0].add(WriteSteps(calls), done)

    def hold(self, node: str, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        calls = []
        for task in tasks:
            staged = [at for at in task.nodes[node] if task.codes[at] <= codes.STORED]
            calls.append((b"hold", keys_at(task, staged), own_stamps(task, staged)))
        job = WriteSteps(calls)
        self._servers[node].links[0].add(
            job, lambda: done([max(answer, default=0) <= codes.STAGED for answer in job.codes])
        )

    def progress(self, node: str, writes: bool) -> int:
        return self._servers[node].links[-1 if writes else 0].moved // PROGRESS_BYTES

    def abandon(self, batch: Batch) -> bool:
        return self._servers[batch.node].jobs[batch].abandon()

    def reset(self, node: str) -> None:
        if server := self._servers.pop(node, None):
            for link in server.links:
                link.close()
            if server.visit:
                self._visits.save()

    def connected(self, node: str, setups: list[Setup]) -> None:
        """Every link has opened. No work is sent until the server knows who has stood in for it."""
        setup = setups[-1]
        try:
            if any(other.process != setup.process for other in setups):
                raise ServerError("several servers answer at this address; give each its own")
            if self._topology is None:
                self._begin(node, setup)
        except ServerError as error:
            return self.context.listener.failed(node, str(error), error.final)
        sightings = [self._visits.replaced_s(setup.process, setup.topology)]
        sightings += [other.replaced_s for other in setups]
        check = Check(max((at_s for at_s in sightings if at_s is not None), default=None))
        self._servers[node].links[0].add(check, partial(self._admit, node, setup, check))

    def _admit(self, node: str, setup: Setup, check: Check) -> None:
        if check.emptied:
            log.warning("another server has answered in place of %s, so it starts empty", node)
        self._servers[node].visit = self._visits.begin(setup.process, setup.topology, check.sent_s)
        self._adopt(setup.topology)
        if node in self.nodes:
            self.context.listener.answered(node)

    def _finish(self, server: "_ServerLinks", job: BatchJob) -> None:
        batch = job.batch
        del server.jobs[batch]
        if MOVED in job.codes or (isinstance(job, Walk) and not job.reach):
            self._follower.redirected(batch.node)
        if isinstance(job, Walk):
            return self.context.listener.reached(batch, job.reach)
        if codes.CHECKSUM in job.codes:
            damaged = [i for i, code in enumerate(job.codes) if code == codes.CHECKSUM]
            keys = keys_at(batch.task, [batch.positions[i] for i in damaged])
            server.links[0].add(WriteSteps([(b"drop", keys, [job.stamps[i] for i in damaged])]))
        self.context.listener.finished(batch, bytes(job.codes), job.stamps)

    def _begin(self, node: str, setup: Setup) -> None:
        topology = setup.topology
        if topology.replicas:
            raise ServerError(
                f"unsafe for kvpact: the cluster has a replica, {topology.replicas[0]}, and "
                "after a failover the old primary could serve replaced blocks; remove the replicas",
                final=True,
            )
        if topology.unassigned:
            raise ServerError(f"{topology.unassigned} of the cluster's hash slots have no server")
        if setup.advice:
            log.warning("Valkey at %s %s", node, setup.advice)

    def _adopt(self, topology: Topology) -> None:
        if topology.unassigned:
            return
        if self._topology is None and topology.clustered:
            start_thread(self._follower.run)
        if self._topology is None or topology.ranges != self._topology.ranges:
            self._topology, self.owners, self.nodes = topology, topology.owners(), topology.servers
            self._visits.follow(topology)
            self.context.listener.nodes_changed()

    def _worth_asking(self) -> list[str]:
        answering = [node for node, server in list(self._servers.items()) if server.visit]
        return answering or [*self.nodes, *self.location.seeds]


class _ServerLinks:
    """The links to one server. Slices go out on the last, and all else on the first."""

    def __init__(self, node: str, backend: ValkeyBackend) -> None:
        context = backend.context
        self.visit: Visit | None = None  # set once the server may be given work
        self._node, self._backend, self._listener = node, backend, context.listener
        self.jobs: dict[Batch, BatchJob] = {}  # sent and not finished
        self._setups: list[Setup] = []
        count = 1 + (context.slots.slice_bytes >= SEPARATE_LINK_BYTES)
        loop = context.network.loop
        assert isinstance(loop, Loop), "links use real sockets"
        self.links = [Link(backend.location, node, loop, self) for _ in range(count)]

    def opened(self, setup: Setup) -> None:
        self._setups.append(setup)
        if len(self._setups) == len(self.links):
            self._backend.connected(self._node, self._setups)

    def heard(self, at_s: float) -> None:
        if self.visit:
            self.visit.answered_s = max(self.visit.answered_s, at_s)

    def broke(self, cause: str, final: bool) -> None:
        self._listener.failed(self._node, cause, final)
