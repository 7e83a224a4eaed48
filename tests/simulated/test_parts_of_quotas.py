"""With unequal racks, nodes' parts of a quota outlast a restart (K928), and add up (K492)."""

import pytest

from kvpact import Kind
from kvpact.keys.identity import tenant_id
from simulation.clock import Clock
from simulation.mixed import _set_quota as set_quota
from simulation.places import moved_to
from simulation.retention import _call as call
from simulation.world import Setup, running

TENANT, PART_BLOCKS = "acme", 20


@pytest.fixture
def world(request):
    """Its last node is alone in its rack, and so keeps half of all copies."""
    setup = Setup(ranks=1, nodes=4, durable=True, slice_sizes=(2048,), tenants=(TENANT,))
    setup.drives = getattr(request, "param", 0)
    with running(Clock(0), setup) as world:
        for node in world.nodes:
            node.put_in("small" if node is world.nodes[-1] else "large")
        world.wait_healthy()
        set_quota(world, TENANT, PART_BLOCKS)
        wait(world, 3)
        yield world


def wait(world, seconds):
    world.clock.run(world.clock.now + seconds)


def store_one(world, copies, node=None, **terms):
    match = call(world, Kind.MATCH, world.fresh_keys(1), tenant=TENANT)
    keys = match.first.completion.keys
    keys = moved_to(node, keys, match) if node else keys
    assert call(world, Kind.OFFLOAD, keys, tenant=TENANT, copies=copies, **terms).ok


def store(world, count, copies):
    for _ in range(count):
        store_one(world, copies)
    wait(world, 3)


def blocks_on(node):
    held = node.holdings(tenant_id(TENANT))["memory"]
    return sum(size for size, _, _ in held) // 2048


@pytest.mark.parametrize("how", ["crash", "pause"])
@pytest.mark.parametrize("absent", [0, 1, 3])
def test_a_node_that_restarts_keeps_its_copies_whoever_is_absent(world, absent, how):
    lone = world.nodes[-1]
    store(world, count := 3 * PART_BLOCKS // 2, copies=2)
    assert blocks_on(lone) == count
    for node in world.nodes[:absent]:
        node.crash() if how == "crash" else node.process.pause(1000)
    lone.crash(), lone.start()
    wait(world, 30)
    assert blocks_on(lone) == count


def test_it_keeps_what_it_took_in_place_of_nodes_that_are_long_gone(world):
    first, *others, lone = world.nodes
    store(world, count := 3 * PART_BLOCKS // 2, copies=2)
    for node in others:
        node.crash()
    wait(world, 30)
    assert blocks_on(first) == count
    first.crash(), first.start()
    wait(world, 30)
    assert blocks_on(first) == blocks_on(lone) == count


def test_its_part_holds_again_once_the_absent_are_gone(world):
    first, *_, lone = world.nodes
    store(world, 1, copies=2)
    first.crash(), lone.crash(), lone.start()
    wait(world, 30)
    store(world, 4 * PART_BLOCKS, copies=2)
    assert blocks_on(lone) == 2 * PART_BLOCKS


def fill_with_a_mix(world, singles):
    """The lone node with pairs, and then each other with so many single blocks. Returns the most
    that the tenant had meanwhile."""
    store(world, 4 * PART_BLOCKS, copies=2)
    most = 0
    for node in world.nodes[:-1] * singles:
        store_one(world, 1, node)
        most = max(most, sum(map(blocks_on, world.nodes)))
    wait(world, 3)
    return most


@pytest.mark.parametrize("singles", [PART_BLOCKS // 4, PART_BLOCKS])
def test_the_parts_add_up_to_the_quota_whatever_mix_of_copies_each_node_has(world, singles):
    fill_with_a_mix(world, singles)
    assert 4 * PART_BLOCKS - 2 <= sum(map(blocks_on, world.nodes)) <= 4 * PART_BLOCKS


def test_the_lone_node_has_its_whole_part_again_once_the_single_blocks_have_gone(world):
    fill_with_a_mix(world, PART_BLOCKS)
    for _ in range(2):
        store(world, 8 * PART_BLOCKS, copies=2)
    assert blocks_on(world.nodes[-1]) == 2 * PART_BLOCKS


@pytest.mark.parametrize("world", [1], indirect=True)
def test_blocks_that_have_expired_on_drives_take_nothing_from_another_nodes_part(world):
    store(world, 1, copies=2)
    for node in world.nodes[:-1] * (PART_BLOCKS - 1):
        store_one(world, 1, node, expire_s=8)
    wait(world, 15)
    store(world, count := 3 * PART_BLOCKS // 2, copies=2)
    assert blocks_on(world.nodes[-1]) == count + 1


@pytest.mark.xfail(reason="K492", strict=True, raises=pytest.fail.Exception)
def test_a_tenant_is_not_over_its_quota_even_for_a_moment(world):
    if (most := fill_with_a_mix(world, PART_BLOCKS)) > 4 * PART_BLOCKS:
        pytest.fail(f"it had {most} blocks")
