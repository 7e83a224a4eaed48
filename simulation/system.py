"""A rank's machine: its clock and bells, and the shipped executor as a simulated process."""

from functools import partial
from math import inf

from greenlet import getcurrent
from msgspec import msgpack

from kvpact.agreement.messages import Phase
from kvpact.executor.courier import Courier
from kvpact.executor.service import Service
from kvpact.ipc.channel import Channel, channel_bytes
from kvpact.ipc.records import OFFLOAD, Config
from kvpact.protocol import codes
from kvpact.timing import SUSPECT_S
from simulation.network import Endpoint, Listener
from simulation.process import Process, Region, new_region

START_S = 0.1  # the most that a new keeper takes to start its executor


class Bell:
    def __init__(self, on_ring=None):
        self.rung = False
        self.on_ring = on_ring
        self.waiter = None  # is called at the next ring

    def ring(self):
        self.rung = True
        if self.waiter:
            self.waiter()
        if self.on_ring:
            self.on_ring()

    def clear(self):
        self.rung = False

    def close(self):
        self.on_ring = None


class LogCopy:
    """The revocations in a machine's cache folder (`kvpact.executor.transfer.log_exchange`)."""

    def __init__(self):
        self.entries = []

    def load(self):
        return list(self.entries)

    def add_later(self, entries):
        self.entries += entries

    def load_later(self, done):
        done(self.load())


class System:
    """What the scheduler's side asks of the machine (`kvpact.client.system.System`)."""

    def __init__(self, rank, network, checks):
        self.rank = rank
        self.network = network
        self.alive = True
        self.keeper = None
        self._clock = network.clock
        self._checks = checks
        self._uptime_s = network.uptimes_s[rank.name]
        self._wake = None  # ends the wait that is under way

    def now_ns(self):
        return int((self._uptime_s + self._clock.now) * 1e9)

    def random_bytes(self, count):
        return self._clock.rng.randbytes(count)

    def new_bell(self):
        return Bell()

    def wait(self, bells, timeout_s):
        """Runs the rest of the world meanwhile. On a halted machine, time only seems to pass."""
        if not self.alive:
            self._uptime_s += max(timeout_s, 1)
            return
        waiter, clock = getcurrent(), self._clock
        self._checks.require(waiter.parent, "no waiting", "a call waited that must not")

        def resume():
            if self._wake is resume:
                self._wake = None
                waiter.switch()

        self._wake = resume
        clock.after(0 if any(bell.rung for bell in bells) else max(timeout_s, 1e-6), resume)
        for bell in bells:
            bell.waiter = lambda: clock.after(0, resume)
        waiter.parent.switch()
        for bell in bells:
            bell.waiter = None

    def start(self, config, pool, options):
        config.ranks = list(options.ranks)
        config.seat = self.rank.name.encode()
        self.keeper = Keeper(self, config, pool)
        return self.keeper

    def halt(self, silent_s):
        """The machine stops. Nothing that the scheduler's side does from now on has an effect."""
        self.alive = False
        self.keeper.kill(silent_s)
        self.keeper.close()
        if self._wake:
            self._wake()


class Keeper:
    """A rank's executor process and all its successors (`kvpact.client.system.Process`)."""

    metrics_address = None

    def __init__(self, system, config, pool):
        self.system = system
        self.alive = True
        self.region = Region(pool.memory)
        self.listener = Listener(system.network, system.rank.name)
        limit, self._clock = config.max_queued_blocks, system.network.clock
        memory = new_region(channel_bytes(limit)).view
        self.channel = Channel(memory, Bell(self._rouse), Bell(system.rank.on_results), limit)
        self.channel.config.put(msgpack.encode(config))
        self.earlier = []  # the executors that have started
        self.cut_short = {}  # knowers by operation, where one was killed as it took the verdict in
        self.executor = ExecutorProcess(self, 0)
        self._gone = Bell()
        self._revive_s = self._clock.now + SUSPECT_S

    def revive(self):
        if not self.alive and self.system.alive and self._clock.now >= self._revive_s:
            self.alive, self._revive_s = True, self._clock.now + SUSPECT_S
            self._gone.clear()
            self.lose_executor(self._clock.rng.random() * START_S)

    def lose_executor(self, successor_after_s):
        self.executor.kill()
        self.channel.note_executor_death()
        self.executor = ExecutorProcess(self, successor_after_s)

    def wait_gone(self, timeout_s):
        self._revive_s = inf
        if self.alive and timeout_s:
            self.system.wait([self._gone], timeout_s)

    def kill(self, silent_s=0.0):
        self.alive = False
        self.executor.kill(silent_s)
        self._gone.ring()
        self.system.rank.on_results()

    def start_courier(self, stay_s):
        if self.system.alive:
            CourierProcess(self)

    def close(self):
        self.listener.close()

    def _rouse(self):
        self.executor.rouse()


class CourierProcess(Process):
    def __init__(self, keeper):
        super().__init__(keeper.system.network.clock, keeper.system.rank.name)
        self.rank, channel = keeper.system.rank, keeper.channel
        config = msgpack.decode(channel.config.get(), type=Config)
        network = Endpoint(keeper.system.network, self)
        self._courier = Courier(network, channel, config, new_region(1), self.rank.log_copy)
        self.pause(self.clock.rng.random() * START_S)
        self.rouse()

    def turn(self):
        if (sleep_s := self._courier.turn()) is None:
            self.kill()
        return sleep_s


class ExecutorProcess(Process):
    """Also the one place that looks inside the executor, at the state of its agreement, and
    at which offloads it has known the verdict of."""

    def __init__(self, keeper, start_after_s):
        system = keeper.system
        super().__init__(system.network.clock, system.rank.name)
        self.system, self.rank = system, system.rank
        self.survived = False  # until all had healed
        self.started_s = self.left_epoch_s = 0.0
        self._closed = False
        self._keeper = keeper
        self._service = self._member = None
        self.pause(start_after_s)
        self.post(self._start)

    @property
    def started(self):
        return self._member is not None

    @property
    def incarnation(self):
        return self._member.incarnation

    @property
    def log_entries(self):
        return len(self._member._log.entries)

    @property
    def at_rest(self):
        return self._member.idle and not self.log_entries

    @property
    def killed(self):
        return not (self.survived or self._closed)

    def offload_tagged(self, tag):
        """For an offload that it is sending: those who learn its verdict, and the call if the
        scheduler made one."""
        for handle, operation in self._service.operations.open.items():
            if (task := operation.task) and task.offload and task.offload.tag == tag:
                calls = self.rank.calls.values() if handle >= 0 else ()
                call = next(
                    (call for call in calls if call.slots == list(task.slices.slots[0])), None
                )
                return self._knowers(operation), call
        raise AssertionError("slices are sent for an offload that is over")

    def starve(self, turn_s, share):
        super().starve(turn_s, share)
        self._service.starved = share < 1
        self._service.core_use = lambda: (self.ran_s, self.waited_s)

    def turn(self):
        sleep_s, member, rank = self._service.turn(), self._member, self.rank
        # A leader may end one epoch and form the next in a single turn.
        if rank.in_epoch and (member.phase is Phase.SETTLED or member.roster != rank.rosters[-1]):
            self.left_epoch_s = self.clock.now
        rank.in_epoch = member.phase is not Phase.SETTLED
        if rank.in_epoch and member.roster not in rank.rosters[-1:]:
            rank.rosters.append(member.roster)
        if sleep_s is None:
            self.flush()
            self._closed = True
            self._keeper.kill()
        return sleep_s

    def _start(self):
        keeper, channel = self._keeper, self._keeper.channel
        self.started_s = self.clock.now
        config = msgpack.decode(channel.config.get(), type=Config)
        network = Endpoint(self.system.network, self)
        now_ns = self.system.now_ns
        self._service = Service(
            network,
            channel,
            config,
            keeper.region,
            keeper.listener,
            now_ns,
            new_region,
            self.rank.log_copy,
        )
        self._member, operations = self._service.member, self._service.operations
        operations.decide = partial(self._decide, operations.decide)
        verdicts = self._service._verdicts
        verdicts.learn = partial(self._learn, verdicts.learn)
        self._inherit()

    def _inherit(self):
        """From now on, it is for this executor to tell the nodes what its predecessors have not."""
        earlier = self._keeper.earlier
        for knowers in self.rank.replica.knowers.values() if earlier else ():
            if known_s := [knowers[executor] for executor in earlier if executor in knowers]:
                knowers[self] = known_s[0]
        earlier.append(self)

    def _decide(self, decide, verdict):
        operation = self._service.operations.open[verdict.handle]
        # A successor that fails a call left in the ring was never in the epoch, and so cannot tell
        # which nodes the write went to.
        in_epoch = any(incarnation == self.incarnation for incarnation, _ in self._member.roster)
        if in_epoch and operation.call.kind == OFFLOAD and verdict.codes[0] != codes.UNDECIDED:
            self._knowers(operation).setdefault(self, self.clock.now)
            self._keeper.cut_short[operation.epoch, *operation.id] = self._knowers(operation)
        decide(verdict)
        self._keeper.cut_short.pop((operation.epoch, *operation.id), None)

    def _learn(self, learn, operation, verdict):
        """No code can save a verdict in the instant at which it comes. If an executor was killed in
        that step, and no peer is left who knows, its successors never had the verdict."""
        unsaved = operation in self._service._verdicts._inherited and verdict[0] == codes.UNDECIDED
        if unsaved and (knowers := self._keeper.cut_short.pop(operation, None)):
            for executor in self._keeper.earlier:
                knowers.pop(executor, None)
        learn(operation, verdict)

    def _knowers(self, operation):
        """A call without an id that failed before it was paired names no write."""
        call, op_id = operation.call, operation.id
        if call.op_id is not None:
            op_id = (type(call), call.op_id)
        return self.rank.replica.knowers[operation.epoch, op_id, operation.digest]
