"""One rank uses an offload's id or name again. A peer may have skipped the first attempt, so the
blocks must be withdrawn, whatever befalls the executors, the links and the nodes meanwhile."""

from kvpact import Kind
from simulation.ending import AFTERSHOCK_S
from simulation.faults import DURATIONS_S, Faults
from simulation.world import Setup, running

# A rank that restarts forgets its names, so only its executor may die before the repeat.
FAULTS = (
    *["crash_executor", "crash_executor_now"] * 2,
    "crash_keeper",
    "pause",
    "partition",
    "reset_link",
    "cut_from_node",
    "pause_node",
    "restart_node",
)


def repeats(clock, ranks):
    rng, ranks = clock.rng, min(max(ranks, 2), 3)
    clock.prefer({"seal_ambushes": 0})  # they kill ranks
    setup = Setup(ranks, replicas=2, nodes=clock.draw("nodes", (1, 2)), durable=True)
    setup.ranks_a_shard = clock.draw("ranks_a_shard", (1, 1, ranks))
    with running(clock, setup) as world:
        (writer, reader), faults = world.replicas, Faults(world)
        world.wait_healthy()
        keys, repeater = world.fresh_keys(3), rng.choice(writer.ranks)
        if clock.draw("placed", (False, True)):
            keys = world.match(writer, keys).first.completion.keys
        offload = world.start(writer, Kind.OFFLOAD, keys, with_id=clock.chance(0.5))

        def disturb():
            for _ in range(rng.randint(0, 2)):
                clock.run(clock.now + rng.expovariate(rng.choice((300, 30, 1))))
                victim = rng.choice((repeater, repeater, *writer.ranks))
                faults.strike(rng.choice(FAULTS), victim, rng.choice(DURATIONS_S))
            clock.run(clock.now + rng.expovariate(rng.choice((300, 1))))

        disturb()
        repeater.repeat(offload)
        disturb()
        faults.disarm()
        clock.run(max(clock.now, faults.end_s) + AFTERSHOCK_S)
        world.wait_healthy()
        clock.run(clock.now + AFTERSHOCK_S)
        reload = world.finish(world.start(reader, Kind.RELOAD, keys))
        world.history.counts["repeats of stored offloads"] += offload.ok
        served = any(reload.first.ok)
        world.checks.require(not served, "one write", f"{offload} was not withdrawn", reload)
        world.checks.require(world.stores_everywhere(), "recovery", "offloads are not stored")
        return world.history


def repeated_prompts(clock, ranks):
    """The blocks are a prompt that the other replica's chats share, so it copies them all along."""
    rng = clock.rng
    clock.prefer({"seal_ambushes": 0})
    setup = Setup(2, replicas=2, nodes=clock.draw("nodes", (2, 8, 12)), durable=True)
    with running(clock, setup) as world:
        (writer, reader), faults = world.replicas, Faults(world)
        world.wait_healthy()
        prompt, repeater = world.fresh_keys(4), rng.choice(writer.ranks)
        offload = world.store_chain(writer, prompt)
        found = {tuple(offload.keys): None}

        def serve(seconds):
            until_s = clock.now + seconds
            while clock.now < until_s:
                match = world.match(reader, prompt + world.fresh_keys(1))
                if match.first and (hits := match.first.completion.leading_hits):
                    found[tuple(match.first.completion.keys[:hits])] = None
                clock.run(clock.now + rng.expovariate(20))

        def disturb():
            for _ in range(rng.randint(0, 3)):
                victim = rng.choice((repeater, repeater, *world.ranks))
                faults.strike(rng.choice((*FAULTS, *["cut_from_node"] * 4)), victim, seconds())
                serve(rng.expovariate(5))

        def seconds():
            return rng.choice((0.3, 1.5, 3.0))

        serve(rng.uniform(1, 4))
        world.history.counts["repeats of copied prompts"] += len(found) > 1
        disturb()
        repeater.repeat(offload)
        disturb()
        faults.disarm()
        serve(max(faults.end_s - clock.now, 0) + 3)
        clock.run(clock.now + AFTERSHOCK_S)
        world.wait_healthy()
        clock.run(clock.now + AFTERSHOCK_S)
        serve(1)
        for keys in found:
            reload = world.finish(world.start(reader, Kind.RELOAD, keys))
            served = any(reload.first.ok)
            world.checks.require(not served, "one write", f"a copy of {offload} is left", reload)
        world.checks.require(world.stores_everywhere(), "recovery", "offloads are not stored")
        return world.history
