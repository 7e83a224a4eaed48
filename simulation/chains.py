"""Conversations, as an engine serves them: match a chain, reload its hits, offload the rest."""

from itertools import count, repeat

from kvpact import Kind
from simulation.workload import Traffic

MAX_CHAIN_BLOCKS = 60


class Chains:
    """The chains that all replicas are asked for. They share prompts, grow, and fork anywhere."""

    def __init__(self, clock):
        self.asked = []
        self._clock = clock
        self._numbers = count()
        self._prompts = [self.fresh(1, 20) for _ in range(clock.rng.choice((1, 2)))]
        self._new_share = clock.rng.choice((0.1, 0.4, 0.9))

    def fresh(self, least, most):
        blocks = self._clock.rng.randint(least, most)
        return tuple(b"h%d" % next(self._numbers) for _ in range(blocks))

    def draw(self):
        rng = self._clock.rng
        if not self.asked or self._clock.chance(self._new_share):
            start = rng.choice(self._prompts)
        else:
            start = rng.choice(self.asked[-4:])
            dropped = rng.choice((0, 0, 1, rng.randrange(len(start))))
            start = start[: max(min(len(start) - dropped, MAX_CHAIN_BLOCKS), 1)]
            if self._clock.chance(0.3):
                return start  # which races with its first writer, if that is still at work
        return start + self.fresh(1, 10)


class Conversations(Traffic):
    """Each rank goes from a match to the calls that follow it by itself, and without ids."""

    def __init__(self, replica, chains, until_s):
        super().__init__(replica, [], until_s)
        self.rivals = []  # of other replicas, which may be asked for the same chain at once
        self._chains = chains
        self._labels = count() if self._clock.draw("labels", (False, True)) else repeat(None)

    def call(self):
        chain = self._chains.draw()
        for source in (self, *(rival for rival in self.rivals if self._clock.chance(0.3))):
            own = chain + self._chains.fresh(0, 2) * (source is not self)
            answer = self._chains.fresh(1, 12) if self._clock.chance(0.3) else ()
            self._chains.asked.append(own + answer)
            split = self._rng.randint(1, len(own)) if self._clock.chance(0.2) else None
            source.serve(own, answer, split)

    def serve(self, chain, answer=(), split=None):
        """`answer` is offloaded after the chain. With `split` the chain is matched in two parts."""
        label = next(self._labels)
        op_id = None if self._clock.chance(self._without_id) else next(self._replica.ids)
        match = self.new(Kind.MATCH, op_id, chain[:split], label=label)
        match.chain = chain[:split]
        self.spread(
            match, _Request(self, chain, answer, label).matched, slips=("skip", "cancel", "late")
        )


class _Request:
    """The calls that follow a match. The first rank to come to one makes it an operation."""

    def __init__(self, source, chain, answer, label):
        self._label = label
        self._source = source
        self._chain = chain
        self._answer = answer  # blocks that are computed later, and placed by `extend`
        self._operations = {}

    def matched(self, call):
        done, basis = call.completion, call.operation
        chain, hits = basis.chain, done.leading_hits
        if hits:
            self._follow(call, Kind.RELOAD, done.keys[:hits])
        if hits < len(done.keys):
            basis = self._follow(call, Kind.OFFLOAD, done.keys[hits:], chain, basis)
        if rest := self._chain[len(chain) :]:
            self._follow(call, Kind.MATCH, rest, self._chain, call.operation, after=done)
        elif self._answer:
            keys = done.extend(self._answer)
            self._follow(call, Kind.OFFLOAD, keys, chain + self._answer, basis)

    def _follow(self, call, kind, keys, chain=(), basis=None, after=None):
        if (kind, keys) not in self._operations:
            operation = self._source.new(kind, None, keys, kind is Kind.OFFLOAD, self._label)
            operation.chain, operation.basis = chain, basis
            self._operations[kind, keys] = operation
        operation = self._operations[kind, keys]
        then = self.matched if kind is Kind.MATCH else None
        self._source.assign(call.rank, operation, ("skip", "refuse", "cancel"), then, after)
        return operation
