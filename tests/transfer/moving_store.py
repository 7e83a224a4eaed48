"""Real `Transfers` over a modelled store whose ranges move. A seed orders all that happens.

Nodes and ranks learn each map at their own pace. A node pushes a block that it does not own to the
owner by its map, which takes it only if it owns it by a map that is at least as late.
"""

from array import array
from collections import defaultdict, deque
from dataclasses import dataclass, field
from math import inf
from random import Random
from types import SimpleNamespace
from unittest import mock

from kvpact.backends.slices import Slots
from kvpact.backends.task import CLAIM, GET, LOOKUP, OFFER, PUT, WALK, Task
from kvpact.executor.transfer import transfers
from kvpact.ipc.table import Table
from kvpact.keys.chains import Groups
from kvpact.keys.identity import split_ids
from kvpact.protocol import codes
from kvpact.protocol.messages import STARTING, LogPage, Offload, Reach
from kvpact.protocol.revocations import Log, split_entries
from kvpact.timing import TICK_S

RANGES = 4


@dataclass(frozen=True)
class Map:
    owners: tuple
    holders: tuple = ((),) * RANGES
    since: tuple = (1,) * RANGES

    @property
    def nodes(self):
        return sorted({*self.owners, *(node for some in self.holders for node in some)})


@dataclass
class Node:
    version: int = 1
    blocks: dict = field(default_factory=dict)  # stamps, by id
    staged: dict = field(default_factory=lambda: defaultdict(dict))  # by tag: likewise
    log: Log = field(default_factory=Log)
    verdicts: list = field(default_factory=list)
    requests: list = field(default_factory=list)  # each batch's step, with the log's size then
    is_silent: bool = False
    is_starting: bool = False
    ignores_wanted: bool = False
    is_damaged: bool = False  # all its blocks are


def block_id(place, name):
    return place.to_bytes(4, "little") + name.to_bytes(12)


def place_of(block):
    return int.from_bytes(block[:4], "little")


class Store:
    takes_offers = False  # slices that come with their claim

    def __init__(self, owners, seed=0):
        self.rng, self.loop = Random(seed), SimpleNamespace(now=0.0)
        self.maps = [None, Map(tuple(owners))]  # by version
        self.nodes, self.ranks = defaultdict(Node), []

    def put(self, block, stamp):
        self.nodes[self.maps[-1].owners[place_of(block) % RANGES]].blocks[block] = stamp

    def move(self, index, taker):
        latest = self.maps[-1]
        owners, holders, since = map(list, (latest.owners, latest.holders, latest.since))
        holders[index] = tuple(n for n in (*holders[index], owners[index]) if n != taker)
        owners[index], since[index] = taker, len(self.maps)
        self.maps.append(Map(tuple(owners), tuple(holders), tuple(since)))

    def tell_all(self):
        for name in self.maps[-1].nodes:
            self.nodes[name].version = len(self.maps) - 1
        for rank in self.ranks:
            rank.backend.learn(len(self.maps) - 1)

    def owner(self, name, block):
        return self.maps[self.nodes[name].version].owners[place_of(block) % RANGES]

    def push_one(self, name):
        giver = self.nodes[name]
        if others := [block for block in giver.blocks if self.owner(name, block) != name]:
            taker = self.owner(name, block := self.rng.choice(others))
            if self.nodes[taker].version >= giver.version and self.owner(taker, block) == taker:
                self.nodes[taker].blocks[block] = giver.blocks.pop(block)

    def step(self):
        """One node answers one request, or else time passes."""
        clients = [c for r in self.ranks for c in r.backend.clients.values() if c.can_answer]
        if clients and self.rng.random() < 0.95:
            return self.rng.choice(clients).inbox.popleft()()
        self.loop.now += TICK_S
        for rank in self.ranks:
            rank.transfers.tick(verdicts_can_come=True)

    def run(self, seconds):
        until_s = self.loop.now + seconds
        while self.loop.now < until_s:
            self.step()


class Backend:
    obstacle, scope, grants_turns, settles_by_id = "", "", True, False
    groups, has_absent, racks_since = Groups(RANGES, 1), False, 0

    def __init__(self, store, context):
        self.store, self.listener, self.maps, self.clients = store, context.listener, self, {}
        self._wanted = 0
        self._adopt(len(store.maps) - 1)

    def _adopt(self, version):
        self.version, self._map = version, self.store.maps[version]
        self.nodes, self.owners, self.since = self._map.nodes, self._map.owners, self._map.since
        self.is_moving = any(self._map.holders)

    def learn(self, version):
        if version > self.version:
            self._adopt(version)
            self.listener.nodes_changed()

    def holders(self, place):
        return self._map.holders[place % RANGES]

    def awaits(self, version, node=""):
        self._wanted = max(self._wanted, version)
        return version > self.version

    def tick(self):
        if self.store.rng.random() < 0.5:
            self.learn(self._wanted)

    def places(self, task):
        return array("Q", task.ids)[::2]

    def client(self, node):
        self.clients[node] = Client(node, self.store, self.listener)
        return self.clients[node]


class Client:
    has_unsent = looking_up = answer_is_due = False
    oldest_turn_s, busy_s, log_sum = inf, -inf, b""

    def __init__(self, name, store, listener):
        self.name, self.store, self.listener = name, store, listener
        self.node, self.inbox = store.nodes[name], deque()

    @property
    def can_answer(self):
        return self.inbox and not self.node.is_silent

    def probe(self):
        def answer():
            if self.node.is_starting:
                return self.listener.failed(self.name, STARTING + "it awaits the map", False)
            self.listener.answered(self.name)

        self.inbox.append(answer)

    def read_log(self, known_sum, skip, done):
        def answer():
            log = self.node.log
            entries = b"" if log.sum == known_sum else log.page(skip)
            done(LogPage(0, log.sum, len(log.entries), entries))

        self.inbox.append(answer)

    def revoke(self, entries, done):
        self.inbox.append(lambda: (self.node.log.merge(split_entries(entries)), done()))

    def settle(self, notice, done):
        self.inbox.append(lambda: (self.node.verdicts.append(notice.offload.tag), done()))

    def hold(self, tasks, done):
        self.inbox.append(lambda: done([True] * len(tasks)))

    def send(self, batch):
        self.inbox.append(lambda: self._answer(batch))

    def _answer(self, batch):
        node, task = self.node, batch.task
        node.requests.append((batch.step, len(node.log.entries)))
        blocks, batch.map_version = split_ids(task.ids_at(batch.positions)), node.version
        stamps = [node.blocks.get(block, 0) for block in blocks]
        if batch.step is WALK:
            reach = Reach(0, bytes(map(bool, stamps)), map_version=node.version)
            reach.stamps = array("Q", filter(None, stamps)).tobytes()
            return self.listener.reached(batch, reach)
        found = [self._code(batch, *each) for each in zip(batch.positions, blocks, strict=True)]
        self.listener.finished(batch, bytes(found), stamps)

    def _code(self, batch, position, block):
        node, task = self.node, batch.task
        if block in node.blocks:
            wanted = 0 if task.offload or not task.wanted else task.wanted[position]
            fits = wanted in (0, node.blocks[block]) or node.ignores_wanted
            if fits and node.is_damaged and batch.step is GET:
                return codes.CHECKSUM
            return codes.HIT if fits else codes.ABSENT
        owns = self.store.owner(self.name, block) == self.name
        if batch.step in (GET, LOOKUP):
            return codes.ABSENT if owns else codes.MOVED
        staged = node.staged[task.offload.tag]
        if not owns and block not in staged:
            return codes.MOVED
        staged[block] = task.own_stamps([position])[0]
        return codes.STORED if batch.step in (PUT, OFFER) else codes.STAGED

    def takes_offer(self, batch):
        return self.store.takes_offers

    def progress(self, writes):
        return 0

    def arrived_bytes(self, writes):
        return None

    def abandon(self, batch):
        return True

    def close(self):
        self.inbox.clear()


class Rank:
    def __init__(self, store, memory=None, log_copy=None):
        """A successor is given its predecessor's `memory`."""
        self.store, self.done, self.memory = store, [], memory or memoryview(bytearray(1 << 20))
        network = SimpleNamespace(loop=store.loop, rng=store.rng, clock=lambda: store.loop.now)
        told = self.done.append, lambda report: None, lambda handle: None
        with mock.patch.object(transfers, "open_backend", lambda _, c: Backend(store, c)):
            self.transfers = transfers.Transfers(
                "",
                (0,),
                1,
                network,
                [Slots(None, [(0, 1, 1)])],
                *told,
                Table(self.memory),
                log_copy=log_copy,
            )
        self.backend, self.verdicts = self.transfers.backend, self.transfers.verdicts
        store.ranks.append(self)

    def start(self, step, blocks, wanted=(), tag=b"t" * 16, placed=True):
        count, ids = len(blocks), b"".join(blocks)
        offload = Offload(tag, bytes(16), count, 1, 1) if step is CLAIM else None
        stretches = [(place_of(block), at, at + 1) for at, block in enumerate(blocks) if placed]
        task = Task(0, step, ids, stretches, array("Q", wanted), offload=offload)
        self.transfers.start(task)
        return task

    def finish(self, task):
        until_s = self.store.loop.now + 10
        while task not in self.done:
            assert self.store.loop.now < until_s, "it never ends"
            self.store.step()
        return task

    def walk(self, blocks):
        """Returns a list that will hold the answer."""
        answers = []
        successors = bytes(4 * len(blocks))
        self.transfers.walks.walk(
            place_of(blocks[0]), b"".join(blocks), successors, lambda reach: answers.append(reach)
        )
        return answers
