"""The real transfers and tracker of a one-rank replica, over modelled nodes and time."""

import itertools
from array import array
from collections import deque
from dataclasses import dataclass, field
from math import inf
from random import Random
from types import SimpleNamespace
from unittest import mock

from kvpact.backends.slices import Slots
from kvpact.backends.task import CLAIM, GET, OFFER, PUT, Task
from kvpact.executor.transfer import transfers
from kvpact.health.tracker import Healed, Tracker
from kvpact.ipc.table import Table
from kvpact.keys.chains import Groups
from kvpact.protocol import codes
from kvpact.protocol.messages import LogPage, Offload
from kvpact.protocol.revocations import Log

STEP_S = 0.005
STEPS_A_TICK = 5


@dataclass
class Link:
    jobs: deque = field(default_factory=deque)  # [bytes left, batch or None, what happens then]
    moved: int = 0


@dataclass
class Node:
    bytes_per_s: float = inf  # on each link
    paused: bool = False
    holds: bool = True
    lost_claims: int = 0  # the code that every claim gets, if it is not won
    links: list | None = None
    dials: int = 0


class Backend:
    """With `grants_turns` it is like kvpact's own nodes, and otherwise like Valkey."""

    obstacle, scope, maps, settles_by_id = "", "", None, False

    def __init__(self, nodes, grants_turns, context):
        self.grants_turns = grants_turns
        self.nodes = self.owners = list(nodes)
        self.groups, self.racks = Groups(len(self.nodes), 1), {}
        self.sent, self.settled = [], []
        self.models, self._context = nodes, context

    def places(self, task):
        return array("Q", task.ids)[::2]

    def client(self, node):
        return Client(node, self, self._context)

    def tick(self):
        pass

    def step(self):
        for model in self.models.values():
            for link in [] if model.paused else list(model.links or ()):
                budget = model.bytes_per_s * STEP_S
                for _ in range(len(link.jobs)):
                    job = link.jobs[0]
                    moved = min(job[0], budget)
                    job[0], budget, link.moved = job[0] - moved, budget - moved, link.moved + moved
                    if job[0] > 0:
                        break
                    link.jobs.popleft()[2]()


class Client:
    has_unsent, log_sum = False, Log().sum
    looking_up, answer_is_due, oldest_turn_s, busy_s = False, False, inf, -inf

    def __init__(self, node, backend, context):
        self._node, self._backend, self._model = node, backend, backend.models[node]
        self._listener, self._slice_bytes = context.listener, context.slice_bytes

    def takes_offer(self, batch):
        return self._backend.grants_turns and len(batch.positions) * self._slice_bytes <= 1 << 20

    def probe(self):
        model = self._model
        model.dials += model.links is None
        model.links = model.links or [Link(), Link()]
        self._queue(0, None, lambda: self._listener.answered(self._node))

    def send(self, batch):
        self._backend.sent.append(batch)
        count, writes = len(batch.positions), batch.step in (PUT, OFFER)
        size = count * self._slice_bytes * (writes or batch.step is GET)
        code = codes.STORED if writes else codes.STAGED if batch.step is CLAIM else codes.HIT
        if batch.step in (CLAIM, OFFER):
            code = self._model.lost_claims or code
        if code == codes.RIVAL_WRITE:  # a node waits a little for the rival
            size = 0.2 * self._model.bytes_per_s
        answer = batch, bytes([code]) * count, [1] * count
        self._queue(size, batch, lambda: self._listener.finished(*answer), writes)

    def settle(self, notice, done):
        self._queue(0, None, lambda: (self._backend.settled.append(notice.offload), done()))

    def read_log(self, known_sum, skip, done):
        self._queue(0, None, lambda: done(LogPage(0, self.log_sum, 0, b"")))

    def hold(self, tasks, done):
        self._queue(0, None, lambda: done([self._model.holds] * len(tasks)))

    def progress(self, writes):
        return self._model.links[writes].moved

    def arrived_bytes(self, writes):
        return None

    def abandon(self, batch):
        if self._backend.grants_turns:
            for link in self._model.links:
                link.jobs = deque(job for job in link.jobs if job[1] is not batch)
        return self._backend.grants_turns

    def close(self):
        self._model.links = None

    def _queue(self, size, batch, then, writes=False):
        self._model.links[writes].jobs.append([size, batch, then])


class Rank:
    def __init__(self, node_count, slice_bytes=256 << 10, seed=0, paused=0, grants_turns=True):
        self.nodes = {f"n{n}": Node(paused=n < paused) for n in range(node_count)}
        self.loop = SimpleNamespace(now=0.0)
        self.reports, self.done_s = [], {}
        self.tracker = Tracker()
        self._names, self._steps = itertools.count(), itertools.count()
        network = SimpleNamespace(loop=self.loop, rng=Random(seed), clock=lambda: self.loop.now)
        slots = Slots(None, [(0, slice_bytes, slice_bytes)])
        with mock.patch.object(
            transfers, "open_backend", lambda _, c: Backend(self.nodes, grants_turns, c)
        ):
            table = Table(memoryview(bytearray(4 << 20)))
            told = self._done, self._report, lambda handle: None
            self.transfers = transfers.Transfers("", (0,), 1, network, [slots], *told, table)
        self.backend = self.transfers.backend
        self.run(0.1)

    def start(self, step, *runs, placed=True):
        """Each run is a place and a number of blocks."""
        stops = list(itertools.accumulate((count for _, count in runs), initial=0))
        count = stops[-1]
        blocks = [next(self._names).to_bytes(16) for _ in range(count)]
        offload = Offload(blocks[0], bytes(16), count, 1, 1) if step in (PUT, CLAIM) else None
        ids = b"".join(block.ljust(16) for block in blocks)
        stretches = [(place, stops[n], stops[n + 1]) for n, (place, _) in enumerate(runs)]
        self.transfers.start(task := Task(0, step, ids, stretches * placed, offload=offload))
        return task

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.loop.now += STEP_S
            self.backend.step()
            if not next(self._steps) % STEPS_A_TICK:
                self.transfers.tick(verdicts_can_come=True)
                self.transfers.nodes.see(self.tracker.view(self.loop.now))

    def succeeded(self, task):
        return task in self.done_s and max(task.codes) <= codes.HIT

    def _done(self, task):
        assert task not in self.done_s
        self.done_s[task] = self.loop.now

    def _report(self, report):
        self.reports.append(report)
        if isinstance(report, Healed):
            self.tracker.healed(report.node, self.loop.now)
        else:
            self.tracker.trouble(0, report, self.loop.now)
