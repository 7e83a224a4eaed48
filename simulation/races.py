"""Replicas race under faults of all kinds. Most seeds run one of these scenarios."""

from simulation.chains import Chains, Conversations
from simulation.ending import conclude
from simulation.faults import Faults
from simulation.success import BLOCKS_A_DRIVE
from simulation.workload import SharedKeys, Traffic
from simulation.world import RECOVERY_BOUND_S, Setup, running

# Slices from 1 KiB may be coded. Those under 32 KiB are copied, and from 128 KiB offloads have a
# link of their own.
SLICE_SIZES = ((24,), (24,), (2048,), (16, 2500, 100), (32 << 10,), (128 << 10,))


def race(clock, ranks):
    """Replicas race on a few keys, in a store that is roomy or tiny."""
    rng = clock.rng
    setup = draw_setup(
        clock,
        ranks,
        clock.draw("capacity", (3, 1000, 1000)),
        SLICE_SIZES[: 6 if ranks < 8 else 5],
    )
    setup.private_replicas = clock.draw("private_replicas", (0, int(ranks == 1)))
    setup.max_queued_blocks = clock.draw("queue", (None, None, 4, 12))
    with running(clock, setup) as world:
        until_s = rng.uniform(1, 4)
        keys = SharedKeys(clock, clock.draw("keys", (1, 3, 8)))
        traffic = [Traffic(replica, keys, until_s) for replica in world.replicas]
        disturb(world, traffic, until_s)
        return conclude(world)


def conversations(clock, ranks):
    """Replicas race on chains that share prompts. A small capacity makes for short runs."""
    rng = clock.rng
    setup = draw_setup(
        clock, min(ranks, 8), clock.draw("capacity", (30, 160, 160, 4000)), SLICE_SIZES[:4]
    )
    setup.nodes, setup.slots = clock.draw("nodes", (1, 2, 3, 5)), 400
    with running(clock, setup) as world:
        until_s, chains = rng.uniform(1, 3), Chains(clock)
        traffic = [Conversations(replica, chains, until_s) for replica in world.replicas]
        disturb(world, traffic, until_s)
        return conclude(world, chains.asked)


def draw_setup(clock, ranks, capacity_blocks, slice_sizes):
    drives = clock.draw("drives", (0, 1, 2), (6, 1, 1))
    return Setup(
        ranks=ranks,
        replicas=clock.draw("replicas", (1, 2, 3) if ranks < 8 else (1, 1, 2)),
        nodes=clock.draw("nodes", (1, 2)),
        capacity_blocks=capacity_blocks + drives * BLOCKS_A_DRIVE,
        slice_sizes=clock.draw("slice_sizes", slice_sizes),
        ranks_a_shard=clock.draw("ranks_a_shard", (1, 2, ranks), (4, 1, 1)),
        replica_sizes=clock.given("replica_sizes", ()),
        split=clock.chance(0.2),
        hasty=clock.draw("hasty", (False, True)),
        durable=clock.draw("durable", (False, False, True)),
        drives=drives,
        compressible=clock.draw("compressible", (0, 0.5, 1)),
        encrypted=clock.given("encrypted", False),
        poll_lags_s=clock.draw("poll_lags_s", ((0.0,), (0.0005,), (0.0005, 0.03))),
        delay_s=clock.draw("delay_s", (0.0002, 0.003, 0.02)),
        backs_off=clock.draw("backs_off", (False, True)),
    )


def disturb(world, traffic, until_s):
    """Run traffic and faults, until the last fault is over and all ranks hold the same weights."""
    clock, rng = world.clock, world.clock.rng
    faults = Faults(world)
    for source in traffic:
        source.rivals = [other for other in traffic if other is not source]
    for _ in range(clock.draw("fault_clusters", (0, 1, 2, 3, 5))):
        start_s = rng.uniform(0, until_s)
        # Faults come in clusters and among calls, to land inside verdicts and seals.
        for source in traffic:
            clock.at(start_s, source.call)
        for _ in range(rng.choice((1, 1, 2, 4))):
            start_s = min(start_s + rng.expovariate(rng.choice((1000, 100, 5))), until_s)
            clock.at(start_s, faults.inject)
    clock.run(until_s)
    faults.disarm()
    for rank in world.ranks:
        rank.soon(clock.now, rank.finish_switch)
    clock.run(max(clock.now, faults.end_s))
    world.wait(
        lambda: all(rank.up and not rank.scripted for rank in world.ranks),
        clock.now + RECOVERY_BOUND_S,
        "recovery",
        "a rank is still switching or closing",
    )
    weights = max(replica.weights for replica in world.replicas)
    for replica, source in zip(world.replicas, traffic, strict=True):
        if replica.weights != weights:
            source.switch(weights)
