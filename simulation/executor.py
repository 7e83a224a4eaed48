"""The shipped executor and courier as simulated processes."""

from functools import partial

from msgspec import msgpack

from kvpact.agreement.messages import Phase
from kvpact.executor.courier import Courier
from kvpact.executor.service import Rank, Service
from kvpact.ipc.records import OFFLOAD, Config
from kvpact.ipc.shared import OWES_VERDICTS, SHARED_BYTES, Shared
from kvpact.protocol import codes
from simulation.network import Endpoint
from simulation.process import Process, new_region

START_S = 0.1  # the most that a new interpreter takes to start


class Inheritance(Shared):
    """The memory that passes from one executor to the next, and what the checks know of them."""

    def __init__(self):
        super().__init__(new_region(SHARED_BYTES).view)
        self.executors = []  # that have started
        self.cut_short = {}  # knowers by operation, where one was killed as it took the verdict in

    @property
    def owes_verdicts(self):
        return bool(self.words[OWES_VERDICTS])


class CourierProcess(Process):
    def __init__(self, keeper):
        machine, self.rank = keeper.machine, keeper.rank
        super().__init__(machine.network.clock, machine.name)
        network = Endpoint(machine.network, self)
        self._courier = Courier(network, keeper.shared, new_region(1), machine.log_copy)
        self.pause(self.clock.rng.random() * START_S)
        self.rouse()

    def turn(self):
        if (sleep_s := self._courier.turn()) is None:
            self.kill()
        return sleep_s


class ExecutorProcess(Process):
    """Also the one place that looks inside the executor, at the state of its agreement, and
    at which offloads it has known the verdict of."""

    def __init__(self, machine, start_after_s):
        super().__init__(machine.network.clock, machine.name)
        self.keepers = sorted(machine.keepers, key=lambda keeper: keeper.rank.index)
        self.rank = self.keepers[0].rank
        self.survived = False  # until all had healed
        self.has_ended = self.was_last = False  # by itself; and then all its ranks closed
        self.started_s = self.left_epoch_s = 0.0
        self._machine, self._shared = machine, self.keepers[0].shared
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
        return self._member.idle and not (self.log_entries or self._service.operations.open)

    @property
    def killed(self):
        return not (self.survived or self.was_last)

    def offload_tagged(self, tag):
        """For an offload that it is sending: those who learn its verdict, and a call if the
        schedulers made one."""
        for operation in self._service.operations.open.values():
            if (task := operation.task) and task.offload and task.offload.tag == tag:
                calls = self.keepers[0].system.calls
                return self._knowers(operation), calls.get(operation.handle)
        raise AssertionError("slices are sent for an offload that is over")

    def rank_ended(self, rank):
        self.post(lambda: self._service.rank_ended(rank.index))

    def starve(self, turn_s, share):
        super().starve(turn_s, share)
        self._service.starved = share < 1
        self._service.core_use = lambda: (self.ran_s, self.waited_s)

    def turn(self):
        sleep_s, member = self._service.turn(), self._member
        in_epoch = member.phase is not Phase.SETTLED
        for rank in (keeper.rank for keeper in self.keepers if keeper.system.alive):
            # A leader may end one epoch and form the next in a single turn.
            if rank.in_epoch and not (in_epoch and member.roster == rank.rosters[-1]):
                self.left_epoch_s = self.clock.now
            rank.in_epoch = in_epoch
            if in_epoch and member.roster not in rank.rosters[-1:]:
                rank.rosters.append(member.roster)
        if sleep_s is None:
            self.flush()
            self.has_ended, self.doom = True, None
            self.kill()
            self.clock.after(0, self._make_way)
        return sleep_s

    def _make_way(self):
        if self._machine.executor is self:
            self._machine.replace_executor()

    def _start(self):
        machine, self.started_s = self._machine, self.clock.now
        ranks = [
            Rank(_config_of(keeper), keeper.channel, keeper.region, keeper.listener)
            for keeper in self.keepers
        ]
        network = Endpoint(machine.network, self)
        self._service = service = Service(
            network, self._shared, ranks, machine.now_ns, new_region, machine.log_copy
        )
        self._member, operations, verdicts = service.member, service.operations, service._verdicts
        operations.decide = partial(self._decide, operations.decide)
        verdicts.learn = partial(self._learn, verdicts.learn)
        for keeper in self.keepers:
            keeper.incarnations.add(self.incarnation)
        self._inherit()

    def _inherit(self):
        """From now on, it is for this executor to tell the nodes what its predecessors have not."""
        earlier = self._shared.executors
        for knowers in self.rank.replica.knowers.values() if earlier else ():
            if known_s := [knowers[executor] for executor in earlier if executor in knowers]:
                knowers[self] = known_s[0]
        earlier.append(self)

    def _decide(self, decide, verdict):
        operation, cut_short = self._service.operations.open[verdict.handle], self._shared.cut_short
        if operation.call.kind == OFFLOAD and verdict.codes[0] != codes.UNDECIDED:
            self._knowers(operation).setdefault(self, self.clock.now)
            cut_short[operation.epoch, *operation.id] = self._knowers(operation)
        decide(verdict)
        cut_short.pop((operation.epoch, *operation.id), None)

    def _learn(self, learn, operation, verdict):
        """No code can save a verdict in the instant at which it comes. If an executor was killed in
        that step, and no peer is left who knows, its successors never had the verdict."""
        unsaved = operation in self._service._verdicts._inherited and verdict[0] == codes.UNDECIDED
        if unsaved and (knowers := self._shared.cut_short.pop(operation, None)):
            for executor in self._shared.executors:
                knowers.pop(executor, None)
        learn(operation, verdict)

    def _knowers(self, operation):
        """A call without an id that failed before it was paired names no write."""
        call, op_id = operation.call, operation.id
        if call.op_id is not None:
            op_id = (type(call), call.op_id)
        return self.rank.replica.knowers[operation.epoch, op_id, operation.digest]


def _config_of(keeper):
    return msgpack.decode(keeper.channel.config.get(), type=Config)
