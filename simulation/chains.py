"""Conversations, as an engine serves them: match a chain, reload its hits, offload the rest."""

from itertools import count

from kvpact import Kind
from kvpact.keys.forms import inexact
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
    """Each rank goes from a match to the calls that follow it by itself, under one label."""

    def __init__(self, replica, chains, until_s):
        super().__init__(replica, None, until_s)
        self._chains = chains
        self._labels = (f"request {number}" for number in replica.requests)
        self._split_share = self._clock.draw("split_share", (0, 0.2, 0.8))

    def call(self):
        chain, tenant = self._chains.draw(), self._world.draw_tenant()
        for source in (self, *(rival for rival in self.rivals if self._clock.chance(0.3))):
            own = chain + self._chains.fresh(0, 2) * (source is not self)
            answer = self._chains.fresh(1, 12) if self._clock.chance(0.3) else ()
            self._chains.asked.append(own + answer)
            source.serve(own, answer, self._split_share, tenant)

    def serve(self, chain, answer=(), split_share=0, tenant=None):
        """The chain may come in parts. A later one is matched after those before it, or placed
        without a match, as the answer always is."""
        rng, label = self._rng, next(self._labels)
        cuts = rng.randint(1, 3) if self._clock.chance(split_share) else 0
        first, *ends = sorted({len(chain), *(rng.randint(1, len(chain)) for _ in range(cuts))})
        parts = {end: self._clock.chance(0.7) for end in ends}
        if answer:
            parts[len(chain + answer)] = False
        match = self.new(Kind.MATCH, self.next_id(), chain[:first], label, tenant)
        match.chain = match.keys
        request = _Request(self, chain + answer, parts, rng.choice((0, 0, 0.02, 0.1)), label)
        self.spread(match, request.matched, slips=("skip", "cancel", "late"))


class _Request:
    """The calls that follow a match. The first rank to come to one makes it an operation."""

    def __init__(self, source, chain, parts, pause_s, label):
        self._label = label
        self._source = source
        self._chain = chain
        self._parts = parts  # by where each later part ends: whether it is matched
        self._pause_s = pause_s  # before such a part, in which racing writers get ahead
        self._exactly = source.reads_exactly()
        self._operations = {}

    def matched(self, call):
        done, basis = call.completion, call.operation
        start, hits, end = len(basis.chain), done.leading_hits, done.end
        if hits:
            keys = done.keys[:hits]
            self._follow(call, Kind.RELOAD, keys if self._exactly else tuple(map(inexact, keys)))
        if hits < len(done.keys):
            basis = self._follow(call, Kind.OFFLOAD, done.keys[hits:], start, basis)
        for stop, is_matched in self._parts.items():
            if stop <= start:
                continue
            hashes = self._chain[start:stop]
            if is_matched:
                self._follow(call, Kind.MATCH, hashes, stop, basis, self._pause_s, after=end)
                return
            keys, end = end.grow(hashes)
            basis, start = self._follow(call, Kind.OFFLOAD, keys, stop, basis, self._pause_s), stop

    def _follow(self, call, kind, keys, length=0, basis=None, pause_s=0, after=None):
        if (kind, keys) not in self._operations:
            operation = self._source.new(kind, None, keys, self._label, call.operation.tenant)
            operation.chain, operation.basis = self._chain[:length], basis
            operation.match = call.operation
            self._operations[kind, keys] = operation
        operation, slips = self._operations[kind, keys], ("skip", "refuse", "cancel")
        then = self.matched if kind is Kind.MATCH else None
        self._source.assign(call.rank, operation, slips, then, after, pause_s)
        return operation
