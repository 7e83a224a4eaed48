"""What a rank's process has of its machine: a clock, bells and a keeper."""

from greenlet import getcurrent

from simulation.machine import Keeper
from simulation.process import Bell


class System:
    """What the scheduler's side asks of the machine (`kvpact.client.system.System`)."""

    def __init__(self, rank, network, checks):
        self.rank = rank
        self.network = network
        self.alive = True
        self.keeper = None
        self.calls = {}  # its offloads, by handle
        self._clock = network.clock
        self._checks = checks
        self._uptime_s = network.uptimes_s[rank.machine.name]
        self._wake = None  # ends the wait that is under way

    def now_ns(self):
        return int((self._uptime_s + self._clock.now) * 1e9)

    def random_bytes(self, count):
        return self._clock.rng.randbytes(count)

    def new_bell(self):
        return Bell()

    def wait(self, bells, timeout_s):
        """Runs the rest of the world meanwhile. Once it has halted, time only seems to pass."""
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
        """It ends with its keeper and executor. Nothing that it does from now on has an effect."""
        self.alive = False
        self.keeper.kill(silent_s)
        self.keeper.close()
        if self._wake:
            self._wake()

    def die(self, then):
        """The process ends alone. `then` follows once no executor has its pool and its port."""
        self.alive = False
        self.keeper.outlive_rank(then)
