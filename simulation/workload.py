"""What the schedulers ask for while faults strike."""

from itertools import count
from math import inf

from kvpact import Kind

KINDS = (*[Kind.OFFLOAD] * 3, *[Kind.RELOAD] * 3, Kind.LOOKUP)
SLIPS = ("skip", "refuse", "other keys", "cancel", "cancel", "late")
LATE_S = 1.5
DEADLINES_S = (0, 0.002, 0.01, 0.05, 0.3)


class Traffic:
    """Bursts of calls, mostly on a few keys that all replicas share. Now and then a rank skips a
    call, strays, is refused, cancels, falls behind or puts off a switch of generation."""

    def __init__(self, replica, keys, until_s):
        self._replica = replica
        self._world = replica.world
        self._clock = clock = replica.world.clock
        self._rng = rng = clock.rng
        self._keys = keys
        self._until_s = until_s
        self._mischief = clock.draw("mischief", (0, 0.05, 0.3)) / replica.size
        self._without_id = clock.draw("without_id", (0, 0, 0.3, 1))
        self._switching = clock.draw("switching", (0, 0, 0, 0.03)) + 0.03 * replica.private
        self._putting_off = 0.3 / replica.size
        self._skew_s = clock.draw("skew_s", (0, 0.001, 0.01))
        self._own_keys = clock.draw("own_keys", (0, 0.3, 0.8))
        self._slips = clock.draw("slips", [SLIPS])
        self._longest_gap_s = clock.draw("longest_gap_s", (0.1, inf, inf, inf))
        self._deadlines = clock.draw("deadlines", (0, 0, 0, 0.3))  # the share of calls with one
        self._written = []  # keys that no other call rewrites
        self._fresh = count()
        self._strays = {}  # by the operation meant and their keys, since ranks may stray alike
        clock.after(rng.uniform(0, 0.1), self._next)

    def _next(self):
        if self._clock.now > self._until_s:
            return
        gap_s = self._rng.expovariate(self._rng.choice((4, 300, 300)))
        self._clock.after(min(gap_s, self._longest_gap_s), self._next)
        if self._clock.chance(self._switching):
            # Under private names, a switch without new weights brings a restarted rank back in.
            same = self._replica.private and self._clock.chance(0.5)
            self.switch(self._replica.weights + (not same), may_put_off=True)
        else:
            self.call()

    def switch(self, weights, may_put_off=False):
        self._replica.weights = weights
        for rank in self._replica.ranks:
            put_off = may_put_off and self._clock.chance(self._putting_off)
            calls = self._rng.randint(1, 8) if put_off else 0
            rank.soon(self._clock.now + self._rng.random() * 0.05, rank.switch, weights, calls)

    def call(self):
        kind = self._rng.choice(KINDS)
        op_id = None if self._clock.chance(self._without_id) else next(self._replica.ids)
        if_absent = kind is Kind.OFFLOAD and self._clock.chance(0.25)
        self.spread(self.new(kind, op_id, self._some_keys(kind), if_absent))

    def spread(self, operation, then=None, slips=None):
        for rank in self._replica.ranks:
            self.assign(rank, operation, slips or self._slips, then)

    def assign(self, rank, operation, slips, then=None, after=None, pause_s=0):
        """Have the rank make the call in its own time, or slip. `then` is given the ended call."""
        slip = self._rng.choice(slips) if self._clock.chance(self._mischief) else ""
        skew_s = LATE_S if slip == "late" else self._skew_s
        when_s = self._clock.now + pause_s + self._rng.random() * skew_s
        rank.soon(when_s, self._make, rank, operation, slip, then, after)
        if slip == "other keys":
            self._stray(rank, operation, when_s)

    def _stray(self, rank, meant, when_s):
        keys = self._some_keys(meant.kind)
        if keys != meant.keys:
            if (meant, keys) not in self._strays:
                stray = self.new(meant.kind, meant.op_id, keys, meant.if_absent, meant.label)
                self._strays[meant, keys], stray.passed = stray, self._replica.size
                if meant.op_id is not None:
                    stray.same_id = meant.same_id = meant.same_id or [meant]
                    meant.same_id.append(stray)
            stray = self._strays[meant, keys]
            stray.passed -= 1
            rank.soon(when_s, self._make, rank, stray, "")

    def new(self, kind, op_id, keys, if_absent=False, label=None):
        operation = self._world.history.new(self._replica, kind, op_id, keys, if_absent)
        if op_id is None and label is not None:
            operation.label = label
        if self._clock.chance(self._deadlines):
            operation.deadline_s = self._rng.choice(DEADLINES_S)
        return operation

    def _some_keys(self, kind):
        rng, keys = self._rng, self._keys
        if self._clock.chance(self._own_keys):
            if kind is Kind.OFFLOAD:
                names = (f"{self._replica.name}-{next(self._fresh)}" for _ in range(3))
                keys = [name.encode() for name in names]
                self._written += keys
            else:
                keys = self._written[-6:] or keys
        return tuple(rng.sample(keys, rng.randint(1, min(3, len(keys)))))

    def _make(self, rank, operation, slip, then=None, after=None):
        if slip in ("skip", "other keys"):
            operation.passed += 1
            return
        call = rank.submit(operation, slip == "refuse", then, after)
        if call and slip == "cancel":
            self._clock.after(self._rng.expovariate(300), rank.cancel, call)
