"""Promise 5 for a canary, which takes new weights and goes back to earlier ones."""

from itertools import count

from kvpact import Kind
from simulation.ending import AFTERSHOCK_S, conclude
from simulation.faults import Faults
from simulation.workload import Traffic
from simulation.world import Setup, running

SWITCH_S = 0.1  # in which every rank has switched


def rollbacks(clock, ranks):
    """It finds what was stored under the weights that it returns to, but keys that it matched
    before a switch stay refused. Its ranks may restart in between, all but the first."""
    rng = clock.rng
    with running(clock, Setup(ranks=min(ranks, 8), replicas=2)) as world:
        (canary, fleet), faults, new_weights = world.replicas, Faults(world), count(1)
        faults.disarm()
        world.wait_healthy()
        chain = tuple(world.fresh_keys(4))
        world.store_chain(fleet, chain)
        matches, visited = [world.match(canary, chain)], [0]
        for _ in range(rng.randint(3, 8)):
            if clock.chance(0.3):
                _reuse_a_name(world, canary)
            earlier = [weights for weights in visited if weights != canary.weights]
            returns = earlier and clock.chance(0.6)
            _switch(world, canary, rng.choice(earlier) if returns else next(new_weights))
            if canary.size > 1 and clock.chance(0.3):
                faults.strike("crash_now", rng.choice(canary.ranks[1:]), 0.1)
                clock.run(max(clock.now, faults.end_s) + AFTERSHOCK_S)
                world.wait_healthy()
            for match in matches:
                _use_old_keys(world, canary, match)
            matches.append(match := world.match(canary, chain))
            found = match.first.completion.leading_hits
            promise = "saved means readable" if returns else "no old weights"
            world.checks.require(
                found == len(chain) * bool(returns), promise, f"{found} by {match}"
            )
            world.store_chain(canary, chain)
            visited.append(canary.weights)
        last = next(new_weights)
        for replica in world.replicas:
            _switch(world, replica, last)
        return conclude(world)


def _switch(world, replica, weights):
    Traffic(replica, None, until_s=-1).switch(weights)
    world.clock.run(world.clock.now + SWITCH_S)


def _reuse_a_name(world, replica):
    """The ranks have loaded new weights, and give them the name of the old ones."""
    op_id = next(replica.ids)
    for rank in replica.ranks:
        try:
            rank.api.switch_generation(rank.api.generation)
        except ValueError:
            if not rank.api.lookup(op_id, [b"key"]).accepted:
                continue
        world.checks.fail("no old weights", f"{rank.name} takes work under its old weights' name")


def _use_old_keys(world, replica, match):
    kind = world.clock.rng.choice((Kind.OFFLOAD, Kind.RELOAD))
    operation = world.start(replica, kind, match.first.completion.keys)
    operation.match = match
    world.finish(operation)
    world.checks.require(not operation.unanimous, "no old weights", f"{operation} spans a switch")
