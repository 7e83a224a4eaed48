"""A replica of the shipped executors, which runs scripts of operations one after another.

A script is a generator. It yields a call's name and arguments, and is sent the completion, or None
if the call was refused. It yields a number to sleep.
"""

from collections import defaultdict
from itertools import count
from types import SimpleNamespace

from kvpact import Executor
from kvpact.cluster.map.storemap import unpack_map
from kvpact.cluster.timing import CALL_TIMEOUT_S
from simulation.checks import Violation
from simulation.machine import deal_ranks, machines_for
from simulation.network import address_of
from simulation.rank import ENCRYPTION_KEY, NAMESPACE
from simulation.slots import Slots
from simulation.system import System

SLOTS, SLICE_BYTES = 64, 32
LOOK_GAP_S = 2.5  # as between two looks of the real `Finder`


class _Executor(Executor):
    def __init__(self, system, pool, **options):
        self._system = system
        super().__init__(pool, **options)


def _require(condition, promise, detail):
    if not condition:
        raise Violation(promise, detail)


class Finder:
    """The real one has a thread and a file. All ranks share the file."""

    def __init__(self, world, location, loop, found, not_found):
        self._world, self._loop, self._found, self._not_found = world, loop, found, not_found
        self._look_s = 0.0
        self.look()

    def look(self):
        world, clock = self._world, self._world.clock
        if clock.now < self._look_s:
            return
        self._look_s = clock.now + LOOK_GAP_S * world.rng.uniform(0.5, 1.5)
        if clock.now < max(world.etcd.down_until_s, world.ranks_cut_until_s):
            seeds = [*world.noted_nodes, *world.seeds]
            clock.after(CALL_TIMEOUT_S, self._loop.post, self._not_found, "no answer", seeds)
        elif packed := world.direct().recent_map():
            self._loop.post(self._found, unpack_map(packed))
        else:
            self._look_s = clock.now + 0.2
            self._loop.post(self._not_found, "no node has joined", ())

    def remember(self, nodes):
        self._world.noted_nodes = list(nodes)


class Replica:
    def __init__(self, world, name, size, generation):
        self.world, self.generation = world, generation
        self.tenant = None  # of all its calls
        self.terms, self.wait_s = {}, None  # of its offloads, and of its matches
        self.knowers = defaultdict(dict)  # for `System`
        names = [f"{name}-{index}" for index in range(size)]
        addresses = list(map(address_of, names))
        machines = machines_for(world.network, names, deal_ranks(world.shape, size, world.rng))
        self.ranks = [_Rank(self, names[n], n, addresses, machines[n]) for n in range(size)]
        self._ids, self._scripts = count(1), []
        self._open, self._completions = [], []

    @property
    def is_idle(self):
        return not self._scripts

    @property
    def is_ready(self):
        return all(rank.api.stats().ready for rank in self.ranks)

    def start(self, script):
        self._scripts.append(script)
        if len(self._scripts) == 1:
            self.world.clock.after(0, self._advance, None)

    def fill(self, slot, label):
        for rank in self.ranks:
            rank.slots.write(slot, rank.slice_of(label))

    def label_in(self, slot):
        """None if the slot holds no one write's slices."""
        label = int.from_bytes(self.ranks[0].slots.read(slot)[:8])
        is_whole = all(rank.slots.read(slot) == rank.slice_of(label) for rank in self.ranks)
        return label if is_whole else None

    def end(self):
        self._scripts = []
        for rank in self.ranks:
            rank.end()

    def hear(self, completion):
        self._completions.append(completion)
        if len(self._completions) == len(self._open):
            first, *others = self._completions
            same = all(other.verdicts == first.verdicts for other in others)
            _require(same, "one outcome", "ranks report different verdicts")
            self._advance(first if len(self._open) == len(self.ranks) else None)

    def _advance(self, result):
        clock = self.world.clock
        while self._scripts:
            try:
                step = self._scripts[0].send(result)
            except StopIteration:
                del self._scripts[0]
                result = None
                continue
            if not isinstance(step, tuple):
                return clock.after(step, self._advance, None)
            (kind, *arguments), op_id = step, next(self._ids)
            options = {"if_absent": True, "copies": self.world.copies} if kind == "offload" else {}
            options |= {"offload": self.terms, "match": {"wait_s": self.wait_s}}.get(kind, {})
            options["tenant"] = self.tenant
            made = [getattr(rank.api, kind)(op_id, *arguments, **options) for rank in self.ranks]
            self._open, self._completions = [each for each in made if each.accepted], []
            return None if self._open else clock.after(0.01, self._advance, None)


class _Rank:
    def __init__(self, replica, name, index, addresses, machine):
        world, checks = replica.world, SimpleNamespace(require=_require)
        self.replica, self.name, self.index = replica, name, index
        self.rosters, self.in_epoch, self.up = [], False, True  # for `System`
        self.machine, machine.log_copy = machine, None
        self.slots = Slots(checks, SLOTS, SLICE_BYTES)
        self._system = System(self, world.network, checks)
        self.api = _Executor(
            self._system,
            self.slots.pool,
            store=world.store,
            ranks=addresses,
            rank=index,
            namespace=NAMESPACE,
            generation=replica.generation,
            secret=b"simulated",
            encryption_keys=ENCRYPTION_KEY if world.is_encrypted else None,
        )

    def slice_of(self, label):
        return (label.to_bytes(8) + bytes([self.index]) * 8) * (SLICE_BYTES // 16)

    def pause(self, seconds):
        self._system.keeper.executor.pause(seconds)

    def on_results(self):
        self.replica.world.clock.after(0, self._poll)

    def end(self):
        if self.up:
            self.up = False
            self._system.halt(0)
            self.api.close()
            self.slots.close()

    def _poll(self):
        while self.up and (completions := self.api.poll()):
            for completion in completions:
                self.replica.hear(completion)
