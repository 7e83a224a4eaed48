"""A block with two copies is retained only if both its nodes have room for that (K729)."""

import pytest

from kvpact import Kind
from kvpact.node.index.reserved import DEFAULT_SHARE
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.places import moved_to
from simulation.retention import _call as call
from simulation.world import Setup, running

CAPACITY_BLOCKS = 64


def store(world, node, chain, **terms):
    match = call(world, Kind.MATCH, chain)
    offload = call(world, Kind.OFFLOAD, moved_to(node, match.first.completion.keys, match), **terms)
    assert offload.ok
    return offload.first.completion


@pytest.mark.parametrize("is_renewal", [False, True])
def test_a_lone_node_in_its_rack_keeps_all_that_was_called_retained(is_renewal):
    setup = Setup(ranks=1, nodes=4, capacity_blocks=CAPACITY_BLOCKS, slice_sizes=(16384,))
    with running(clock := Clock(0), setup) as world:
        *others, lone = world.nodes
        for node in world.nodes:
            node.put_in("small" if node is lone else "large")
        world.wait_healthy()
        promised = []
        for node in others * (CAPACITY_BLOCKS // 3):
            chain = world.fresh_keys(1)
            if is_renewal:
                store(world, node, chain, copies=2)
            done = store(world, node, chain, copies=2, retain_s=3600)
            promised += done.exact_keys * done.retained[0]
            clock.run(clock.now + 0.2)
        stats = lone.stats()
        assert len(promised) >= CAPACITY_BLOCKS / 4
        assert stats.retained_bytes <= 0.75 * DEFAULT_SHARE * stats.capacity_bytes
        Faults(world).lose_nodes(others, "death", 1000)
        clock.run(clock.now + 5)
        for _ in range(2 * CAPACITY_BLOCKS):
            store(world, lone, world.fresh_keys(1))
        assert all(call(world, Kind.RELOAD, [key]).ok for key in promised)
