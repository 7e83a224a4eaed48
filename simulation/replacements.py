"""A rank is replaced on another machine, while its old process lives on (promise 3)."""

from contextlib import ExitStack
from math import inf

from simulation.ending import AFTERSHOCK_S, conclude
from simulation.faults import Faults
from simulation.history import Fault
from simulation.machine import Machine
from simulation.rank import Rank
from simulation.workload import SharedKeys, Traffic
from simulation.world import RECOVERY_BOUND_S, Setup, running


def replacements(clock, ranks):
    """The old machine is frozen or cut off for a while, or has no fault at all. Its calls stay
    open, and whatever it reports is held against the other ranks' reports."""
    rng, ranks = clock.rng, min(max(ranks, 2), 8)
    setup = Setup(
        clock.draw("even_ranks", (ranks, ranks, 4)),
        delay_s=clock.draw("delay_s", (0.0002, 0.003, 0.02)),
        backs_off=clock.draw("backs_off", (False, True)),
    )
    clock.prefer({"switching": 0, "longest_gap_s": 0.1})
    with running(clock, setup) as world, ExitStack() as ending:
        [replica], faults = world.replicas, Faults(world)
        faults.disarm()
        world.wait_healthy()
        began_s, until_s = clock.now, clock.now + rng.uniform(5, 7)
        traffic = Traffic(replica, SharedKeys(clock, 3), until_s)
        clock.run(clock.now + rng.uniform(0.1, 0.5))
        for _ in range(5):
            traffic.call()
        clock.run(clock.now + rng.uniform(0, 4 * setup.delay_s))
        leading = replica.ranks[0].machine
        hosts = {rank.name for rank in replica.ranks}
        old = rng.sample(replica.ranks, clock.draw("replaced", (1, 1, 2, setup.ranks)))
        old = replica.sharing_with(old)
        by_machine = {rank.machine: replica.sharing_with([rank]) for rank in old}.values()
        for same in by_machine:
            _disturb(world, same, clock.draw("old_machine", ("frozen", "cut off", "well")))
        for same in rng.sample(list(by_machine), len(by_machine)):
            clock.run(clock.now + rng.uniform(0, 2 / len(by_machine)))
            machine = Machine(world.network, [f"{rank.name}-new" for rank in same])
            for rank in same:
                ending.callback((new := _replace(world, rank, machine)).abandon)
                hosts.add(new.name)
        clock.run(until_s + AFTERSHOCK_S)
        for rank in old:
            # A leader that is well keeps its followers until it ends.
            if rank.machine is leading:
                rank.abandon()
        deadline_s = clock.now + RECOVERY_BOUND_S
        world.wait(world.healthy, deadline_s, "recovery", "an old process keeps the new out")
        for rank in old:
            rank.abandon()
        world.history.faults += [Fault({host}, began_s, clock.now) for host in hosts]
        return conclude(world)


def _disturb(world, ranks, how):
    rank, seconds = ranks[0], world.clock.rng.uniform(1.5, 4)
    if how == "frozen":
        rank.executor.pause(seconds)
    for peer in rank.replica.ranks if how == "cut off" else ():
        world.network.cut(rank.name, peer.name, seconds)
        world.network.cut(peer.name, rank.name, seconds)
    world.clock.note("FAULT", rank.name, "is", how, f"for {seconds:.3f} s")
    for each in ranks:
        _impair(world, each, inf)


def _replace(world, old, machine):
    """The address leads to the new machine at once, or a little later."""
    replica, clock = old.replica, world.clock
    new = Rank(replica, old.index, f"{old.name}-new", machine)
    replica.ranks[old.index] = world.ranks[world.ranks.index(old)] = new
    moved_s = clock.now + clock.rng.choice((0, 0, 1.5))
    clock.at(moved_s, world.network.leads_to.__setitem__, old.name, new.name)
    clock.note("FAULT", new.name, "replaces", old.name)
    for each in replica.sharing_with([new]):
        _impair(world, each, clock.now + 1.5 if machine.size > 1 else moved_s)
    return new


def _impair(world, rank, until_s):
    world.checks.impaired_until_s[rank] = until_s
    world.checks.last_fault_s[rank.replica] = world.clock.now
    world.checks.watch(rank.replica)
