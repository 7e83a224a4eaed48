"""Short reloads in a simulated scale model of a fleet, whose round trips take 2 to 26 ms."""

from itertools import product
from math import inf
from random import Random

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running

NODES, BLOCK_BYTES, LINK_BYTES_PER_S, OFFLOAD_BLOCKS = 4, 16 << 10, 25e6, 256
BUDGET_S = 0.05 + 4 * 0.0028  # for a match and a reload of four blocks, as in the fleet models


def share_on_time(load):
    """Of 100 new chats with a stored prompt, while offloads take that share of the links."""
    shape = {"slice_sizes": (BLOCK_BYTES,), "slots": 8192, "capacity_blocks": 40_000}
    network = {"node_bytes_per_s": LINK_BYTES_PER_S, "delay_s": 0.012}
    setup, rng = Setup(ranks=1, replicas=5, nodes=NODES, **shape, **network), Random(0)
    with running(clock := Clock(0), setup) as world:
        reader, *writers = world.replicas
        for rank, node in product(world.ranks, world.nodes):
            path = rank.host, node.name
            world.network.path_delays_s |= dict.fromkeys((path, path[::-1]), 0.001)
        world.wait_healthy()
        world.checks.throttled_until_s = inf
        prompts = [world.fresh_keys(4) for _ in range(20)]
        assert all(world.store_chain(reader, prompt).ok for prompt in prompts)
        offloads_per_s = load * NODES * LINK_BYTES_PER_S / (OFFLOAD_BLOCKS * BLOCK_BYTES)

        def offload():
            world.start(rng.choice(writers), Kind.OFFLOAD, world.fresh_keys(OFFLOAD_BLOCKS))
            if len(waits_s) < 100:
                clock.after(rng.expovariate(offloads_per_s), offload)

        waits_s = []
        offload()
        clock.run(clock.now + 1)
        for prompt in prompts * 5:
            began_s, chat = clock.now, [*prompt, *world.fresh_keys(OFFLOAD_BLOCKS)]
            keys = world.run(reader, Kind.MATCH, chat).first.completion.keys[: len(prompt)]
            assert world.finish(world.start(reader, Kind.RELOAD, keys)).ok
            waits_s.append(clock.now - began_s)
        return sum(wait_s <= BUDGET_S for wait_s in waits_s) / len(waits_s)


@pytest.mark.slow
@pytest.mark.xfail(reason="K605", strict=True, raises=pytest.fail.Exception)
def test_short_reloads_are_on_time_on_nearly_full_links():
    """The path alone makes a few late, so the light load is the measure."""
    light, full = share_on_time(0.1), share_on_time(0.85)
    assert light > 0.9
    if full < light - 0.05:
        pytest.fail(f"{full:.0%} are on time, and {light:.0%} under a light load")
