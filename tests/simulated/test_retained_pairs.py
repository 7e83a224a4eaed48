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


def keys_on(world, node):
    match = call(world, Kind.MATCH, world.fresh_keys(1))
    return moved_to(node, match.first.completion.keys, match)


def store(world, keys, **terms):
    offload = call(world, Kind.OFFLOAD, keys, **terms)
    assert offload.ok
    return offload


@pytest.fixture
def world():
    """Its last node is alone in its rack."""
    setup = Setup(ranks=1, nodes=4, capacity_blocks=CAPACITY_BLOCKS, slice_sizes=(16384,))
    with running(Clock(0), setup) as world:
        for node in world.nodes:
            node.put_in("small" if node is world.nodes[-1] else "large")
        world.wait_healthy()
        yield world


def new(world, chains):
    return [store(world, keys, copies=2, retain_s=3600) for keys in chains]


def renewed(world, chains):
    return [store(world, keys, copies=2) and new(world, [keys])[0] for keys in chains]


def paired_later(world, chains):
    return [store(world, keys, retain_s=3600) and new(world, [keys])[0] for keys in chains]


def at_once(world, chains):
    (rank,), offloads = (replica := world.replicas[0]).ranks, []
    for keys in chains:
        offloads.append(world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys))
        offloads[-1].terms = {"copies": 2, "retain_s": 3600}
        rank.submit(offloads[-1])
    return [*map(world.finish, offloads)]


def while_it_is_paused(world, chains):
    hashes = [world.fresh_keys(1) for _ in chains[8:]]
    for each in hashes:
        store(world, call(world, Kind.MATCH, each).first.completion.keys, copies=2)
    matches = [call(world, Kind.MATCH, each, retain_s=3600) for each in hashes[:20]]
    world.nodes[-1].process.pause(3)
    return matches + [call(world, Kind.MATCH, each, retain_s=3600) for each in hashes[20:]]


@pytest.mark.parametrize(
    "retain",
    [
        new,
        renewed,
        at_once,
        while_it_is_paused,
        pytest.param(
            paired_later, marks=pytest.mark.xfail(reason="K729", strict=True, raises=AssertionError)
        ),
    ],
)
def test_a_lone_node_in_its_rack_keeps_all_that_was_called_retained(world, retain):
    (*others, lone), clock = world.nodes, world.clock
    calls = retain(world, [keys_on(world, node) for node in others * (CAPACITY_BLOCKS // 3 - 1)])
    done = [each.first.completion for each in calls]
    promised = [each.exact_keys for each in done if each.retained[0]]
    clock.run(clock.now + 8)
    stats = lone.stats()
    assert len(promised) >= CAPACITY_BLOCKS / 4
    assert stats.retained_bytes <= 0.75 * DEFAULT_SHARE * stats.capacity_bytes
    Faults(world).lose_nodes(others, "death", 1000)
    clock.run(clock.now + 5)
    for _ in range(2 * CAPACITY_BLOCKS):
        store(world, keys_on(world, lone))
    assert all(call(world, Kind.RELOAD, keys).ok for keys in promised)
