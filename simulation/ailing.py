"""Nodes that are alive but of no use, and nodes that only seem so."""

from math import inf

from kvpact import Kind
from simulation.ending import conclude
from simulation.history import Fault
from simulation.starved import NODE_TURN_S
from simulation.world import RECOVERY_BOUND_S, Setup, running

NODES, RACK = 6, 2
SLICE_BYTES = 32 << 10
CALL_GAP_S = 0.25
JUDGED_S = 3.0  # after RECOVERY_BOUND_S
LASTS_S = RECOVERY_BOUND_S + JUDGED_S

_ORDERLY = {"mischief": 0, "switching": 0, "deadlines": 0}


def slow_link(world, node):
    """A block takes a quarter of a second, which is no trickle."""
    world.network.throttle([node.name], 4 * world.setup.block_bytes)
    world.clock.after(LASTS_S, world.network.unthrottle, node.name)


def stutter(world, node):
    period_s = world.clock.draw("period_s", (0.33, 0.75))
    for turn in range(int(LASTS_S / period_s) + 1):
        world.clock.after(turn * period_s, node.process.pause, 0.92 * period_s)


def half_lost(world, node):
    world.network.lose(node.name, LASTS_S, share=0.5)


def far_away(world, node):
    world.network.slow(node.name, LASTS_S, 0.1)


def short_of_a_core(world, node):
    node.process.starve(NODE_TURN_S, 1 / 10)
    world.clock.after(LASTS_S, node.process.starve, NODE_TURN_S, 1)


# What ails how many nodes, and whether they should then be out of use.
CASES = {
    "slow": (slow_link, 1, True),
    "stutters": (stutter, 1, True),
    "lossy_rack": (half_lost, RACK, True),
    "busy": (short_of_a_core, 1, False),
    "far": (far_away, 1, False),
    "all_slow": (slow_link, NODES, False),
}


def ailing(clock, ranks):
    """An unfit node is out of use after 10 s, and stays so until it heals. No other ever is."""
    clock.prefer(_ORDERLY)
    ail, count, unfit = CASES[clock.draw("ailment", list(CASES))]
    setup = Setup(min(ranks, 3), replicas=2, nodes=NODES, slice_sizes=(SLICE_BYTES,), slots=200)
    with running(clock, setup) as world:
        world.wait_healthy()
        began_s, victims = clock.now, clock.rng.sample(world.nodes, count)
        world.checks.throttled_until_s = inf
        for node in victims:
            ail(world, node)
        shunned = {node.address for node in victims if unfit}
        while clock.now + CALL_GAP_S < began_s + LASTS_S:
            for replica in world.replicas:
                world.start(replica, Kind.OFFLOAD, world.fresh_keys(2))
            clock.run(clock.now + CALL_GAP_S)
            _judge(world, shunned, is_due=clock.now > began_s + RECOVERY_BOUND_S)
        clock.run(began_s + LASTS_S + 1)
        world.checks.throttled_until_s = clock.now
        world.history.faults += [Fault({node.name}, began_s, clock.now) for node in victims]
        return conclude(world)


def _judge(world, unfit, is_due):
    for rank in world.ranks:
        for node, share in rank.api.stats().nodes.items():
            if node not in unfit:
                world.checks.require(share == 1, "work succeeds", f"{rank.name} finds {node} sick")
            elif is_due:
                world.checks.require(not share, "unfit nodes", f"{rank.name} still uses {node}")
