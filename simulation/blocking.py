"""Callers without ids that wait for each call before the next, as SGLang's do."""

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running


def skip_calls(seed, ranks, skipped, calls):
    """One rank skips the first calls of a list. Returns the calls that were then stored."""
    clock = Clock(seed)
    with running(clock, Setup(ranks)) as world:
        world.wait_healthy()
        [replica] = world.replicas
        operations = [
            world.history.new(replica, Kind.OFFLOAD, None, [key]) for key in world.fresh_keys(calls)
        ]

        def call(rank, number):
            def go_on(_):
                clock.after(clock.rng.uniform(0, 0.02), call, rank, number + 1)

            if number < calls:
                rank.submit(operations[number], then=go_on)

        skipper = clock.rng.choice(replica.ranks)
        for rank in replica.ranks:
            call(rank, skipped if rank is skipper else 0)
        clock.run(clock.now + calls + 1)
        return [number for number, operation in enumerate(operations) if operation.ok]
