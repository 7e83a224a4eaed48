"""A scheduler on each rank, which knows kvpact only through its public API."""

from collections import defaultdict, deque
from contextlib import suppress
from itertools import count
from resource import RUSAGE_THREAD, getrusage

from greenlet import greenlet

from kvpact import Executor, Kind, Namespace
from simulation.history import Call, Write
from simulation.machine import deal_ranks, machines_for
from simulation.network import address_of
from simulation.slots import Slots
from simulation.system import System

ENCRYPTION_KEY = "simulated:" + "5" * 64
NAMESPACE = Namespace(model="simulated", dtype="bfloat16")
IDLE_POLL_S = 0.25  # a scheduler without an executor polls unprompted, which starts another


class _Executor(Executor):
    def __init__(self, system, pool, **options):
        self._system = system
        super().__init__(pool, **options)


class Replica:
    def __init__(self, world, name, private=False, size=None):
        """With `private`, its one rank names no generation."""
        self.world = world
        self.name = name
        self.size = size or world.setup.ranks
        self.private = private
        self.weights = 0  # the latest, which its ranks switch to one by one
        self.ids, self.requests = count(1), count()
        self.used_names = set()  # under which a call was made while all held the same weights
        self.knowers = defaultdict(dict)  # for each offload, when each executor had its verdict
        names, setup = [f"{name}-{index}" for index in range(self.size)], world.setup
        self.addresses = list(map(address_of, names))
        # Only ranks whose slices are of one size and number can share an executor.
        numbers = deal_ranks(world.shape, self.size, world.clock.rng)
        held = [setup.shards_of(rank, self.size) for rank in range(self.size)]
        homes = [(n, setup.slice_sizes[s[0]], len(s)) for n, s in zip(numbers, held, strict=True)]
        machines = machines_for(world.network, names, homes)
        self.ranks = [Rank(self, n, names[n], machines[n]) for n in range(self.size)]

    def sharing_with(self, ranks):
        """These, and all others on their machines."""
        machines = {rank.machine for rank in ranks}
        return [rank for rank in self.ranks if rank.machine in machines]

    def survivors(self, roster):
        """The ranks whose process was in that epoch, and is still open."""
        return [
            rank
            for rank, (incarnation, _) in zip(self.ranks, roster, strict=True)
            if rank.up and incarnation in rank.keeper.incarnations
        ]


class Rank:
    def __init__(self, replica, index, name, machine):
        self.replica = replica
        self.index = index
        self.name = name
        self.machine, self.host = machine, machine.name
        self.shards = replica.world.setup.shards_of(index, replica.size)
        self._world = world = replica.world
        self._clock, self._checks, self._setup = world.clock, world.checks, world.setup
        self.poll_lag_s = world.clock.rng.choice(world.setup.poll_lags_s)
        self._script = deque()  # when, what and with which arguments
        self._latest_weights = self._switches = 0
        self._was_ready = False
        self.results_s = 0.0  # when its executor last said that it has some
        self._boot()

    @property
    def keeper(self):
        return self._system.keeper

    @property
    def executor(self):
        """The latest executor process, dead or alive."""
        return self._system.keeper.executor

    @property
    def generation(self):
        return self.api.generation if self.up else None

    @property
    def serving(self):
        return self.up and self.executor.alive and self.executor.started

    @property
    def scripted(self):
        """Whether it still has something to do or to wait for, apart from completions."""
        return bool(self._script or self._blocked)

    def soon(self, when_s, action, *args):
        """Do this at that time, but after all that the rank was given before."""
        self._script.append((when_s, action, args))
        self._clock.at(when_s, self._go_on)

    def submit(self, operation, refuse=False, then=None, after=None):
        """The call, or None if the rank is down or has no slots for it."""
        operation.passed += 1
        wanted = len(operation.keys) if operation.kind in (Kind.OFFLOAD, Kind.RELOAD) else 0
        if not self.up or (slots := self.slots.take(wanted)) is None:
            return None
        weights = (self.replica.name, self._weights) if self.replica.private else self._weights
        now, epochs = self._clock.now, len(self.rosters)
        call = Call(operation, self, weights, now, slots, self.executor, epochs, then=then)
        operation.calls[self.index] = call
        self._was_ready = self._was_ready or self.api.stats().ready
        call.sabotaged = refuse and operation.kind is Kind.OFFLOAD
        call.early, call.switches = not self._was_ready, self._switches
        submission = self._make(operation, slots, refuse, after)
        call.generation = submission.generation
        if all(rank._latest_weights == self._weights for rank in self.replica.ranks):
            self.replica.used_names.add(call.generation)
        self._clock.note(self.name, "submits", operation, submission)
        if submission.accepted:
            self.calls[submission] = call
            if operation.kind is Kind.OFFLOAD:
                self._system.calls[submission._handle] = call
        else:
            self._world.history.counts[f"refused: {submission.pressure}"] += 1
            call.accepted = False
            alike = (c for c in self.calls.values() if c.operation.kind is operation.kind)
            call.queued_blocks = sum(len(other.operation.keys) for other in alike)
            self._end(call, self._at_once("result", submission.result))
        if self._calls_before_switch:
            self._calls_before_switch -= 1
            if not self._calls_before_switch:
                self._script.appendleft((now, self._catch_up, ()))
                self._clock.after(0, self._go_on)
        return call

    def repeat(self, offload):
        """Use its id or name again."""
        self._clock.note(self.name, "repeats", offload)
        slots = [0] * len(offload.keys)
        with suppress(ValueError):
            self.api.offload(
                offload.op_id, offload.keys, slots, label=offload.label, if_absent=True
            )
            self._checks.fail("one write", f"a repeat of {offload} did not raise")

    def cancel(self, call):
        for submission, open_call in self.calls.items():
            if open_call is call and not self._blocked:
                call.cancelled = True
                self._at_once("cancel", submission.cancel)

    def switch(self, weights, after_calls=0):
        """A rank puts a switch off only under a name that was used in step. Otherwise the contract
        may count its last switch or opening as this one."""
        if self._calls_before_switch:
            self._script.appendleft((self._clock.now, self.switch, (weights,)))
            self._catch_up()
            return
        self._latest_weights = weights
        if after_calls and self.up and self.api.generation in self.replica.used_names:
            self._calls_before_switch = after_calls
        else:
            self._catch_up()

    def finish_switch(self):
        if self._calls_before_switch:
            self._catch_up()

    def crash(self, down_s, silent=False):
        """Its keeper and executor die too. With `silent` the machine goes, so no peer is told."""
        self._leave(down_s if silent else 0)
        self._clock.after(down_s, self._boot)

    def die(self, down_s):
        """Only its own process does. The next one starts once the port is free."""
        if self._blocked or not self.keeper.alive:
            self.crash(down_s)
            return
        boot_s = self._clock.now + down_s

        def go_on():
            self._free(0)
            self._clock.at(max(boot_s, self._clock.now), self._boot)

        self._stop()
        self._system.die(go_on)

    def restart(self, down_s):
        """Close the executor, and open another after `down_s`. None stays closed."""
        if self.up:
            self._block(self._close, down_s)

    def abandon(self):
        """The run is over."""
        self._script.clear()
        if self.up:
            self._leave(0)
        elif self.keeper in self.machine.holders:
            self._free(0)

    def on_results(self):
        self.results_s = self._clock.now
        if not self._poll_due:
            self._poll_due = True
            lag_s = self._clock.rng.random() * self.poll_lag_s
            self._clock.after(0 if self._polling else lag_s, self._poll)

    def _boot(self):
        """Start with no memory, and with the latest weights or the checkpoint."""
        setup, replica = self._setup, self.replica
        self.up, self.closing = True, False
        self._switches += 1
        self.calls = {}  # by submission
        self.rosters, self.in_epoch = [], False  # the epochs that its executors have been in
        slot_bytes = len(self.shards) * setup.slice_sizes[self.shards[0]]
        self.slots = Slots(self._checks, setup.slots, slot_bytes, setup.split)
        self._weights = 0 if setup.from_checkpoint else self._latest_weights
        self.names_held = {generation := self._name_of(self._weights)}
        self._blocked = self._poll_due = self._polling = False
        self._calls_before_switch = 0
        self._system = System(self, self._world.network, self._checks)
        self.api = _Executor(
            self._system,
            self.slots.pool,
            store=[node.address for node in self._world.nodes],
            ranks=replica.addresses,
            rank=self.index,
            namespace=NAMESPACE,
            generation=generation,
            max_queued_blocks=setup.max_queued_blocks,
            secret=b"simulated",
            encryption_keys=ENCRYPTION_KEY if setup.encrypted else None,
            **{"shards": self.shards} if setup.replica_sizes else {"shard": self.shards[0]},
        )

    def _name_of(self, weights):
        return None if self.replica.private else f"weights-{weights}"

    def _make(self, operation, slots, refuse, after):
        arguments, options = (operation.op_id, operation.keys, slots), {}
        if operation.kind is Kind.LOOKUP:
            arguments = arguments[:2]
        elif operation.kind is Kind.MATCH:
            arguments, options = arguments[:2], {"after": after, "wait_s": operation.wait_s}
        elif operation.kind is Kind.OFFLOAD:
            size = self.slots.pool.slice_bytes
            for position, slot in enumerate(slots):
                self.slots.write(slot, Write(operation, position).slot(self.shards, size))
            options = {"if_absent": True, "generation": "other" if refuse else self.api.generation}
        options |= {"label": operation.label, "deadline_s": operation.deadline_s, **operation.terms}
        options["tenant"] = operation.tenant
        return self._at_once("submit", getattr(self.api, operation.kind), *arguments, **options)

    def _at_once(self, name, method, *args, **options):
        """Make a call that must not wait."""
        before = getrusage(RUSAGE_THREAD).ru_nvcsw
        result = method(*args, **options)
        self._checks.count_call(name, getrusage(RUSAGE_THREAD).ru_nvcsw > before)
        return result

    def _poll(self):
        self._poll_due = False
        if not self.up or self._blocked:
            return
        self._polling = True  # a poll that leaves results behind rings, and is followed at once
        while completions := self._at_once("poll", self.api.poll):
            self._take(completions)
        self._polling = False
        if not self.keeper.alive:
            self._clock.after(IDLE_POLL_S, self._poll)

    def _take(self, completions):
        for completion in completions:
            call = self.calls.pop(completion.submission, None)
            self._checks.require(call, "one completion", "an operation completed twice")
            self._end(call, completion)

    def _end(self, call, completion):
        call.completion, call.ok, call.ended_s = completion, tuple(completion.ok), self._clock.now
        call.verdicts = completion.verdicts
        self._checks.report(call)
        self.slots.give(call.slots)
        if call.then:
            self._clock.after(0, call.then, call)

    def _go_on(self):
        script = self._script
        while script and not self._blocked and script[0][0] <= self._clock.now:
            _, action, args = script.popleft()
            action(*args)

    def _block(self, action, *args):
        """Make a call that waits. The rank does nothing else meanwhile."""

        def run(system):
            action(system, self.api, *args)
            if system is self._system:
                self._blocked = False
                self._clock.after(0, self._go_on)
                self.on_results()

        self._blocked = True
        greenlet(run).switch(self._system)

    def _catch_up(self):
        self._calls_before_switch = 0
        if self.up and self._weights != self._latest_weights:
            self._block(self._switch)

    def _switch(self, system, api):
        self._clock.note(self.name, "switches to weights", self._latest_weights)
        self._switches += 1
        for call in self.calls.values():
            call.cancelled = True
        name = self._name_of(self._latest_weights)
        same_weights = bool(name) and name in self.names_held
        while system.alive:
            try:
                completions = api.switch_generation(name, same_weights=same_weights)
            except TimeoutError:
                continue
            if system.alive:
                self._take(completions)
                self._checks.require(not self.calls, "no old weights", "a switch left calls open")
                self._weights = self._latest_weights
                self.names_held.add(name)
            return

    def _close(self, system, api, down_s):
        self._clock.note(self.name, "closes")
        self.closing = True
        for call in self.calls.values():
            call.cancelled = True
        completions = api.close()
        if system.alive:
            self._take(completions)
            self._checks.require(not self.calls, "one completion", "close left calls open")
            self._checks.require(not self.executor.alive, "slots", "close left the executor alive")
            self._leave(0)
            if down_s is not None:
                self._clock.after(down_s, self._boot)

    def _leave(self, silent_s):
        try:
            self._stop()
        finally:
            self._free(silent_s)

    def _stop(self):
        self.up = False
        self.slots.check_untouched()
        for call in self.calls.values():
            call.ended_s = self._clock.now
        self.calls = {}

    def _free(self, silent_s):
        self._system.halt(silent_s)
        self.api.close()  # only frees what it holds, since its system has halted
        self.slots.close()
        self._blocked, self._calls_before_switch = False, 0
        self._clock.after(0, self._go_on)
