"""Chats over capped links, as behind a switch, with no fault at all."""

from collections import Counter
from math import inf

from kvpact import Kind, Verdict
from simulation.chains import Chains, Conversations
from simulation.world import Setup, running

LINK_BYTES_PER_S = 16 << 20
BLOCK_BYTES = 32 << 10  # whatever the count of ranks
NODES, REPLICAS = 6, 4
BLOCKS_PER_S = NODES * LINK_BYTES_PER_S / BLOCK_BYTES  # that all links carry, each way
KEPT_S = 6  # of a full link's blocks, which a node has room for
PROMPT_BLOCKS = 8
TURN_BLOCKS = (8, 112)  # that each turn adds to its chat
TURNS = (1, 3)
THINK_S = (0.8, 1.6)
BURSTS_S = 0.5
SAMPLE_S = 0.1
DRAIN_S = 30.0

USUAL = 0.8
SETTLING_S, MEASURED_S, REST_S = 4.0, 4.0, 2.0
MIN_GOODPUT = 0.9

_ORDERLY = {"mischief": 0, "switching": 0, "deadlines": 0, "skew_s": 0.001}


def busy(clock, ranks):
    """Offloads fill up to 90% of the links. Nothing may be refused, shed or failed."""
    with _capped(clock, ranks) as world:
        chats = Chats(world)
        chats.offer(clock.draw("load", (0.5, 0.8, 0.89)), SETTLING_S + MEASURED_S)
        return chats.conclude()


def flooded(clock, ranks):
    """Three or ten times what the links carry. They stay full of work that is of use."""
    with _capped(clock, ranks) as world:
        chats, checks = Chats(world), world.checks
        chats.offer(USUAL, SETTLING_S)
        calm = chats.offer(USUAL, MEASURED_S)
        world.judge_work()
        factor, began_s = clock.draw("load", (3, 10)), clock.now
        chats.offer(factor, SETTLING_S)
        flood = chats.offer(factor, MEASURED_S)
        chats.drain()
        world.history.overloads.append((began_s, clock.now + REST_S))
        clock.run(clock.now + REST_S)
        chats.offer(USUAL / 2, 1)
        history = chats.conclude()
    goodput = flood[Verdict.STORED] / BLOCKS_PER_S
    checks.require(goodput >= MIN_GOODPUT, "goodput", f"at {factor}x, {goodput:.0%} of capacity")
    hits, usual = flood[Verdict.HIT], calm[Verdict.HIT]
    checks.require(hits >= usual, "goodput", f"at {factor}x, {hits:.0f} hits/s, from {usual:.0f}")
    return history


def _capped(clock, ranks):
    ranks = min(ranks, 8)
    clock.prefer(_ORDERLY)
    setup = Setup(
        ranks,
        REPLICAS,
        nodes=NODES,
        capacity_blocks=KEPT_S * LINK_BYTES_PER_S // BLOCK_BYTES,
        slice_sizes=(BLOCK_BYTES // ranks,),
        slots=8192,
        max_queued_blocks=4096,  # of each kind, so that a rank is refused before it has no slot
        delay_s=clock.draw("delay_s", (0.0002, 0.001)),
        node_bytes_per_s=clock.draw("node_bytes_per_s", (LINK_BYTES_PER_S,)),
        replica_bytes_per_s=clock.draw(
            "replica_bytes_per_s", (None, NODES * LINK_BYTES_PER_S / REPLICAS), (3, 1)
        ),
        buffer_s=clock.draw("buffer_s", (0.002, 0.02)),
    )
    return running(clock, setup)


class Chats:
    """Turns come whatever has become of earlier ones, each to the next replica. A turn reloads
    what the store has of its chat, and offloads the rest."""

    def __init__(self, world):
        self._world, self._clock, self._rng = world, world.clock, world.clock.rng
        self._chains = chains = Chains(world.clock)
        self._prompt = chains.fresh(PROMPT_BLOCKS, PROMPT_BLOCKS)
        self._sources = [Conversations(replica, chains, until_s=0) for replica in world.replicas]
        self._turns = 0
        self._stopped_s = -inf  # chats from before this have no more turns
        world.wait_healthy()
        world.checks.throttled_until_s = inf  # promise 3 times faults, and there is none
        self._epochs = [replica.ranks[0].api.stats().epoch for replica in world.replicas]
        self._sample()

    def offer(self, load, seconds):
        """New blocks come at `load` times what the nodes' links carry. Returns the blocks a
        second that were stored, and that were reloaded as part of a prefix."""
        clock, start_s = self._clock, self._clock.now
        due_s, rng = start_s, self._rng
        while due_s < start_s + seconds:  # in bursts, but over a few seconds at just this load
            turns = [rng.randint(*TURN_BLOCKS) for _ in range(rng.randint(*TURNS))]
            prompt = self._prompt if clock.chance(0.5) else ()
            clock.at(due_s + rng.uniform(0, BURSTS_S), self._turn, due_s, prompt, turns)
            due_s += sum(turns) / (load * BLOCKS_PER_S)
        clock.run(start_s + seconds)
        rates = Counter()
        for operation in self._world.history.operations:
            if operation.first and operation.first.ended_s > start_s:
                done = operation.first.completion
                rates[Verdict.STORED] += done.verdicts.count(Verdict.STORED) / seconds
                rates[Verdict.HIT] += (operation.kind is Kind.RELOAD) * done.leading_hits / seconds
        return rates

    def drain(self):
        world, clock = self._world, self._clock
        self._stopped_s = clock.now
        clock.run(clock.now + SAMPLE_S)
        world.wait(world.healthy, clock.now + DRAIN_S, "completion", "calls are still open")

    def conclude(self):
        self.drain()
        self._world.judge_work()
        self._world.audit()
        return self._world.history

    def _turn(self, began_s, chain, turns):
        if began_s < self._stopped_s:
            return
        chain += self._chains.fresh(turns[0], turns[0])
        self._turns += 1
        self._sources[self._turns % len(self._sources)].serve(chain)
        if turns[1:]:
            self._clock.after(self._rng.uniform(*THINK_S), self._turn, began_s, chain, turns[1:])

    def _sample(self):
        checks = self._world.checks
        for replica, epoch in zip(self._world.replicas, self._epochs, strict=True):
            stats = self._rng.choice(replica.ranks).api.stats()
            sick = [node for node, share in stats.nodes.items() if share < 1]
            checks.require(not sick, "work succeeds", f"{replica.name} takes {sick} for sick")
            checks.require(stats.epoch == epoch, "work succeeds", f"{replica.name}'s epoch broke")
        self._clock.after(SAMPLE_S, self._sample)
