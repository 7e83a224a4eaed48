"""One run: faults under traffic, then healing, then proof that nothing is lost or left over."""

from random import Random
from unittest.mock import patch

from kvpact import Kind
from kvpact.backends.native.client import NativeClient
from kvpact.timing import EXPIRY_S
from simulation.absences import absences
from simulation.ailing import ailing
from simulation.busy import busy, flooded
from simulation.clock import Clock
from simulation.clocks import clocks
from simulation.deadlines import deadlines
from simulation.disks import disks
from simulation.ending import AFTERSHOCK_S, conclude
from simulation.faults import Faults
from simulation.foreign_bans import foreign_bans
from simulation.machine import SHAPES
from simulation.mixed import mixed
from simulation.races import conversations, race
from simulation.racks import late_news, lost_rack, viral_prompt
from simulation.repeats import repeated_prompts, repeats
from simulation.replacements import replacements
from simulation.retention import retention
from simulation.revocations import restores, revocations
from simulation.rivals import failed_rival, stuck_replica
from simulation.rollbacks import rollbacks
from simulation.starved import starved
from simulation.two_writes import two_writes, written_between_reads
from simulation.waits import waits
from simulation.world import Setup, running

RANK_COUNTS = (1, 2, 3, 8, 16)
RANK_WEIGHTS = (1, 4, 10, 4, 1)


def full(clock, ranks):
    """A node that is full of blocks in use, and must still keep each new block for a while."""
    rng = clock.rng
    setup = Setup(ranks=min(ranks, 2), capacity_blocks=rng.choice((50, 100)))
    with running(clock, setup) as world:
        [replica] = world.replicas
        world.wait_healthy()
        length, capacity = setup.capacity_blocks // 10, setup.capacity_blocks
        in_use = [world.fresh_keys(length) for _ in range(rng.randint(9, 14))]
        for chain in rng.choices(in_use, k=rng.randint(60, 90)):
            reload = world.run(replica, Kind.RELOAD, chain)
            world.finish(reload)
            if not reload.ok:
                world.finish(world.run(replica, Kind.OFFLOAD, chain))
            # Blocks that nobody reloads, which the node learns to think little of.
            new = [world.fresh_keys(rng.randint(1, capacity // 25)) for _ in range(2)]
            for keys in new:
                world.finish(world.run(replica, Kind.OFFLOAD, keys))
            world.finish(world.run(replica, Kind.LOOKUP, new[0] + new[1]))
        return conclude(world)


def long(clock, ranks):
    """An offload takes longer on one slow node than the other keeps a silent write."""
    rng = clock.rng
    setup = Setup(ranks=min(ranks, 2), nodes=2, slice_sizes=(128 << 10,), slots=80)
    with running(clock, setup) as world:
        [replica] = world.replicas
        world.wait_healthy()
        seconds, blocks = EXPIRY_S + rng.uniform(4, 8), 48 // setup.ranks
        keys = world.keys_on(world.nodes[0], blocks) + world.keys_on(world.nodes[1], 2)
        rng.shuffle(keys)
        for node in world.nodes:
            world.network.throttle([node.name], blocks * setup.block_bytes / seconds)
        world.checks.throttled_until_s = clock.now + 2 * seconds
        offload = world.start(replica, Kind.OFFLOAD, keys)
        world.finish(offload)
        world.checks.require(offload.ok, "recovery", "an offload that kept moving has failed")
        for node in world.nodes:
            world.network.unthrottle(node.name)
        world.checks.throttled_until_s = clock.now
        return conclude(world)


def stragglers(clock, ranks):
    """Reloads without ids are still half-way through a slow link when their epoch has ended, and
    executors die in the next one. As on Valkey, a transfer ends early only with its link."""
    rng = clock.rng
    setup = Setup(ranks=3, nodes=2, slice_sizes=(128 << 10,))
    with running(clock, setup) as world, patch.object(NativeClient, "abandon", lambda *_: False):
        [replica], faults = world.replicas, Faults(world)
        world.wait_healthy()
        keys = [world.keys_on(node, 1) for node in world.nodes]
        world.finish(world.run(replica, Kind.OFFLOAD, keys[0] + keys[1]))
        faults.strike("reset_peer_link", replica.ranks[0], 0)
        for _ in range(rng.randint(1, 3)):
            clock.run(clock.now + AFTERSHOCK_S)
            world.wait_healthy()
            world.network.throttle([world.nodes[0].name], setup.block_bytes / 0.7)
            world.start(replica, Kind.RELOAD, keys[0], with_id=False)
            clock.run(clock.now + rng.uniform(0.02, 0.1))
            faults.strike("reset_peer_link", replica.ranks[0], 0)
            clock.run(clock.now + rng.uniform(0.05, 0.5))
            faults.strike("crash_executor", rng.choice(replica.ranks), 0)
            world.start(replica, Kind.RELOAD, keys[1], with_id=False)
            clock.run(clock.now + 1)
            world.network.unthrottle(world.nodes[0].name)
        faults.disarm()
        return conclude(world)


# In percent of the seeds that FEATURES leaves. Those with none run only by name.
SCENARIOS = {
    race: 52.8,
    disks: 4,
    two_writes: 2,
    revocations: 3,
    replacements: 3,
    starved: 1,
    rollbacks: 1,
    deadlines: 2,
    stuck_replica: 2,
    failed_rival: 1,
    conversations: 22,
    full: 2,
    long: 2,
    stragglers: 2,
    busy: 0.2,  # a seed of these two costs as much as 25 and 100 others
    flooded: 0,
    written_between_reads: 0,
    repeats: 0,
    absences: 0,
    repeated_prompts: 0,
    foreign_bans: 0,
}
# In percent of all seeds. They are drawn apart, so the other seeds run as they would without them.
FEATURES = {
    mixed: 32,
    retention: 2,
    waits: 2,
    lost_rack: 1,
    viral_prompt: 1,
    late_news: 1,
    ailing: 1,
    clocks: 4,
    restores: 2,
}
BY_NAME = {scenario.__name__: scenario for scenario in SCENARIOS | FEATURES}


def simulate(seed, trace=None, **given):
    """The run's history. Raises `Violation` if a promise is broken.

    `given` fixes what the seed would draw, by the names in the calls of `Clock.draw`.
    """
    clock = Clock(seed, trace, given)
    ranks, scenario = _draw_scenario(seed, clock)
    clock.prefer({"shape": SHAPES[seed % len(SHAPES)]})
    history = scenario(clock, ranks)
    history.counts[f"runs of scenario {scenario.__name__}"] += 1
    if clock.unused:
        raise TypeError(f"the run draws nothing called {sorted(clock.unused)}")
    return history


def scenario_of(seed, **given):
    return _draw_scenario(seed, Clock(seed, given=given))[1]


def _draw_scenario(seed, clock):
    shares = FEATURES | {None: 100 - sum(FEATURES.values())}
    [feature] = Random(f"features {seed}").choices(list(shares), shares.values())
    if clock.given("features", True) and feature:
        clock.prefer({"scenario": feature})
    ranks = clock.draw("ranks", RANK_COUNTS, RANK_WEIGHTS)
    return ranks, clock.draw("scenario", list(SCENARIOS), SCENARIOS.values())
