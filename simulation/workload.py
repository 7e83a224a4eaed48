"""What the schedulers ask for while faults strike."""

from itertools import count
from math import inf

from kvpact import Kind
from simulation.history import block_of, scope_of

KINDS = (*[Kind.OFFLOAD] * 3, *[Kind.RELOAD] * 3, Kind.LOOKUP)
SLIPS = ("skip", "refuse", "other keys", "cancel", "cancel", "late")
LATE_S = 1.5
DEADLINES_S = (0, 0.002, 0.01, 0.05, 0.3)


class SharedKeys:
    """The few plain keys that all replicas race on. A stored block is not written again, so each
    key gives way to a fresh one after a few offloads. Now and then an old one comes back, whose
    block may have been evicted or lost meanwhile."""

    def __init__(self, clock, number):
        self._clock = clock
        self._names = (b"key%d" % n for n in count())
        self._current = [next(self._names) for _ in range(number)]
        self._earlier = []
        self._turnover = clock.draw("turnover", (0.15, 0.4, 0.8))

    def for_offload(self):
        keys = _some(self._clock.rng, self._current + self._earlier[-8:] * self._clock.chance(0.2))
        for at, key in enumerate(self._current):
            if key in keys and self._clock.chance(self._turnover):
                self._earlier.append(key)
                self._current[at] = next(self._names)
        return keys

    def for_read(self):
        return _some(self._clock.rng, self._current + self._earlier[-len(self._current) :])


def _some(rng, keys):
    return tuple(rng.sample(keys, rng.randint(1, min(3, len(keys)))))


class Traffic:
    """Bursts of calls, mostly on a few keys that all replicas share. Now and then a rank skips a
    call, strays, is refused, cancels, falls behind or puts off a switch of generation."""

    def __init__(self, replica, keys, until_s):
        self.rivals = []  # of other replicas, which may be asked for the same blocks at once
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
        self._exact_share = clock.draw("exact_share", (0.3, 0.8, 0.8, 1))
        self._written = []  # keys that no other call offloads
        self._fresh = count()
        self._strays = {}  # by the operation meant and their keys, since ranks may stray alike
        clock.after(rng.uniform(0, 0.1), self._next)

    def _next(self):
        if self._clock.now > self._until_s:
            return
        gap_s = self._rng.expovariate(self._rng.choice((4, 300, 300)))
        self._clock.after(min(gap_s, self._longest_gap_s), self._next)
        if self._clock.chance(self._switching):
            self.switch(self._replica.weights + 1, may_put_off=True)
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
        keys, tenant = self._some_keys(kind), self._world.draw_tenant()
        if kind is Kind.OFFLOAD:
            for source in (self, *(rival for rival in self.rivals if self._clock.chance(0.3))):
                source.spread(source.new(kind, source.next_id(), keys, tenant=tenant))
        else:
            self._read(kind, keys, tenant)

    def _read(self, kind, keys, tenant):
        """Mostly by exact keys, which any replica of the generation was given at any time."""
        generation, known = self._replica.ranks[0].generation, self._world.history.exact_keys
        chosen, scope = keys, scope_of(generation, tenant)
        if self.reads_exactly():
            chosen = tuple(
                self._rng.choice(known.get((scope, block_of(key))) or [key]) for key in keys
            )
        operation = self.new(kind, self.next_id(), chosen, tenant=tenant)
        operation.generation = generation if chosen != keys else None
        self.spread(operation)

    def reads_exactly(self):
        return self._clock.chance(self._exact_share)

    def next_id(self):
        return None if self._clock.chance(self._without_id) else next(self._replica.ids)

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
                stray = self.new(meant.kind, meant.op_id, keys, meant.label, meant.tenant)
                self._strays[meant, keys], stray.passed = stray, self._replica.size
                if meant.op_id is not None:
                    stray.same_id = meant.same_id = meant.same_id or [meant]
                    meant.same_id.append(stray)
            stray = self._strays[meant, keys]
            stray.passed -= 1
            rank.soon(when_s, self._make, rank, stray, "")

    def new(self, kind, op_id, keys, label=None, tenant=None):
        operation = self._world.history.new(self._replica, kind, op_id, keys, tenant)
        self._world.add_terms(operation)
        if op_id is None and label is not None:
            operation.label = label
        if self._clock.chance(self._deadlines):
            operation.deadline_s = self._rng.choice(DEADLINES_S)
        return operation

    def _some_keys(self, kind):
        own = self._clock.chance(self._own_keys)
        if kind is Kind.OFFLOAD and own:
            self._written += (f"{self._replica.name}-{next(self._fresh)}".encode() for _ in "abc")
            return _some(self._rng, self._written[-3:])
        if kind is Kind.OFFLOAD:
            return self._keys.for_offload()
        if own and self._written:
            return _some(self._rng, self._written[-6:])
        return self._keys.for_read()

    def _make(self, rank, operation, slip, then=None, after=None):
        if slip in ("skip", "other keys"):
            operation.passed += 1
            return
        call = rank.submit(operation, slip == "refuse", then, after)
        if call and slip == "cancel":
            self._clock.after(self._rng.expovariate(300), rank.cancel, call)
