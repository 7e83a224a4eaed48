"""Executors and nodes that share too few cores."""

from math import inf

from simulation.chains import Chains, Conversations
from simulation.ending import conclude
from simulation.history import Fault
from simulation.world import WATCH_S, Setup, running

# CPU time from a process's input to its answer, as measured with 130 processes on four cores.
EXECUTOR_TURN_S, NODE_TURN_S = 0.001, 0.02
SHARES = (1 / 5, 1 / 15, 1 / 30, 1 / 40)  # of a core, that each process gets

_ORDERLY = {"mischief": 0, "switching": 0, "deadlines": 0}


def starved(clock, ranks):
    """Work may fail while the cores are full, but no node is taken for sick or epoch broken."""
    clock.prefer(_ORDERLY)
    setup = Setup(min(ranks, 8), replicas=2, nodes=clock.draw("nodes", (1, 2, 5)), slots=400)
    setup.hasty = clock.draw("hasty", (False, True))
    with running(clock, setup) as world:
        world.wait_healthy()
        epochs = [rank.api.stats().epoch for rank in world.ranks]
        began_s, until_s, chains = clock.now, clock.now + 3, Chains(clock)
        for replica in world.replicas:
            Conversations(replica, chains, until_s)
        clock.after(0.5, starve, world, clock.draw("share", SHARES))
        world.checks.throttled_until_s = inf  # promise 3's time needs CPU to spare
        while clock.now < until_s:
            clock.run(clock.now + WATCH_S)
            for rank, epoch in zip(world.ranks, epochs, strict=True):
                stats = rank.api.stats()
                sick = [node for node, share in stats.nodes.items() if share < 1]
                world.checks.require(not sick, "work succeeds", f"{rank.name} finds {sick} sick")
                world.checks.require(stats.epoch == epoch, "work succeeds", "an epoch broke")
        starve(world, 1)
        world.checks.throttled_until_s = clock.now
        world.history.faults.append(Fault(set(), began_s, clock.now))
        return conclude(world, chains.asked)


def starve(world, share):
    """From now on each process gets only this share of a core. 1 ends that."""
    for node in world.nodes:
        node.process.starve(NODE_TURN_S, share)
    for rank in world.ranks:
        rank.executor.starve(EXECUTOR_TURN_S, share)
