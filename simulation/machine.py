"""The ranks that share an executor, and what their keepers do to keep one running."""

from math import inf

from msgspec import msgpack

from kvpact.ipc.channel import STOPPED, Channel, channel_bytes
from kvpact.ipc.shared import JOINED_NS
from kvpact.timing import SUSPECT_S
from simulation.executor import START_S, CourierProcess, ExecutorProcess, Inheritance
from simulation.network import Listener
from simulation.process import Bell, Region, new_region

SHAPES = ("apart", "together", "halves", "unequal")
TAKEOVER_S = 0.02  # the most that a running keeper takes to fork an executor
FROZEN_S = 1.1  # after which keepers kill a frozen executor


def deal_ranks(shape, ranks, rng):
    """The number of each rank's machine."""
    if shape == "unequal":
        return rng.choices(range(3), (4, 2, 1), k=ranks)
    machines = {"apart": ranks, "together": 1, "halves": 2}[shape]
    return [rank * machines // ranks for rank in range(ranks)]


def machines_for(network, names, homes):
    """One for each of the ranks' names. Those with equal `homes` get the same."""
    machines = {
        home: Machine(network, [name for n, name in enumerate(names) if homes[n] == home])
        for home in dict.fromkeys(homes)
    }
    return [machines[home] for home in homes]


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


class Machine:
    def __init__(self, network, names):
        """`names` are its ranks'. They all lead to it, and the first is its own."""
        self.network = network
        self.name, self.size = names[0], len(names)
        self.log_copy = LogCopy()
        self.keepers = []  # that are alive
        self.holders = []  # the keepers of all open ranks, alive or not
        self.executor = None  # the latest
        network.machines |= dict.fromkeys(names, self.name)

    def now_ns(self):
        return int((self.network.uptimes_s[self.name] + self.network.clock.now) * 1e9)

    def join(self, keeper, after_s):
        self.keepers.append(keeper)
        offered = (each.shared for each in self.keepers)
        latest = max(offered, key=lambda shared: shared.words[JOINED_NS])
        for each in self.keepers:
            each.shared = latest
        self.replace_executor(after_s)

    def replace_executor(self, after_s=None, silent_s=0.0):
        """The next serves the ranks that are still there, if any are."""
        if old := self.executor:
            old.kill(silent_s)
            for keeper in old.keepers:
                if keeper.alive and old.started:
                    keeper.channel.note_executor_death()
        for keeper in [each for each in self.keepers if each.is_leaving]:
            keeper.end()
        if self.keepers:
            after_s = self.network.clock.rng.random() * TAKEOVER_S if after_s is None else after_s
            self.executor = ExecutorProcess(self, after_s)
            for keeper in self.keepers:
                keeper.executor = self.executor

    def replace_later(self, seconds):
        """Unless the executor has ended by then."""
        executor = self.executor
        self.network.clock.after(seconds, lambda: executor.alive and self.replace_executor())


class Keeper:
    """A rank's keeper and all its successors (`kvpact.client.system.Process`)."""

    metrics_address = None

    def __init__(self, system, config, pool):
        self.system, self.rank, self.machine = system, system.rank, system.rank.machine
        self.alive = True
        self.region = Region(pool.memory)
        self.listener = Listener(self.machine.network, self.rank.name)
        limit, self._clock = config.max_queued_blocks, self.machine.network.clock
        memory = new_region(channel_bytes(limit)).view
        self.channel = Channel(memory, Bell(self._rouse), Bell(self.rank.on_results), limit)
        self.channel.config.put(msgpack.encode(config))
        self.shared = Inheritance()
        self.executor = None  # the latest that was to serve this rank
        self.incarnations = set()  # of all that have
        self._gone = Bell()
        self._revive_s = self._clock.now + SUSPECT_S
        self.machine.holders.append(self)
        self.machine.join(self, 0)

    @property
    def is_leaving(self):
        return not self.system.alive or self.channel.words[STOPPED]

    def revive(self):
        if not self.alive and self.system.alive and self._clock.now >= self._revive_s:
            self.alive, self._revive_s = True, self._clock.now + SUSPECT_S
            self._gone.clear()
            self.channel.note_executor_death()
            self.machine.join(self, self._clock.rng.random() * START_S)

    def lose_executor(self, successor_after_s):
        self.machine.replace_executor(successor_after_s)

    def wait_gone(self, timeout_s):
        self._revive_s = inf
        if self.alive and timeout_s:
            self.system.wait([self._gone], timeout_s)

    def kill(self, silent_s=0.0):
        if self.alive:
            self.end()
            self.machine.replace_executor(silent_s=silent_s)

    def outlive_rank(self, then):
        """The executor is given a moment to end by itself."""
        self._gone.on_ring = lambda: self._clock.after(0, then)
        self.executor.rank_ended(self.rank)
        self.machine.replace_later(SUSPECT_S)

    def end(self):
        self.alive = False
        self.machine.keepers.remove(self)
        self._gone.ring()
        self.rank.on_results()

    def start_courier(self, stay_s):
        """`close` does, since only the last rank that holds the verdicts may."""

    def close(self):
        self.listener.close()
        holders = self.machine.holders
        if self in holders:
            holders.remove(self)
            others = [each for each in holders if each.shared is self.shared and each.system.alive]
            if self.system.alive and not others:
                self.executor.was_last = self.executor.has_ended
                if self.shared.owes_verdicts:
                    CourierProcess(self)

    def _rouse(self):
        self.executor.rouse()
