"""A node asks for no larger a share than its memory, or its memory and drives, can hold (K918)."""

from contextlib import suppress

import pytest
from cluster import eventually
from disk.nodes import Stored, disk_flags, quiet_folder
from membership.blocks import real

from kvpact.cluster.map.registry import Record
from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.node.weight import Standing, weigh
from simulation.membership import World
from simulation.membership.node import Node
from simulation.membership.stories import form
from simulation.process import new_region


def node(memory, drives, weight=None):
    volume = Volume("name", "address", weight or memory)
    return Record(volume, "process", memory_bytes=memory, drives_bytes=drives)


OLD_RELEASE = Record(Volume("name", "address", 100), "process")
NEW = Standing()


@pytest.mark.parametrize(
    ("own", "earlier", "saved", "others", "weight"),
    [
        pytest.param(node(300, 0), 0, NEW, [node(100, 0), node(7, 0)], 300, id="no drives"),
        pytest.param(node(200, 1800), 0, NEW, [node(100, 900)], 200, id="in proportion"),
        pytest.param(node(300, 700), 0, NEW, [node(100, 900)], 100, id="more memory"),
        pytest.param(node(100, 0), 0, NEW, [node(100, 900)], 10, id="no drives beside drives"),
        pytest.param(node(100, 9900), 0, NEW, [node(100, 900)], 100, id="K948: more drives"),
        pytest.param(node(150, 850), 0, NEW, [node(300, 700, 100)], 50, id="after a roll"),
        pytest.param(node(100, 0), 100, NEW, [node(100, 900)], 100, id="K949: an upgrade"),
        pytest.param(node(300, 0), 0, NEW, [OLD_RELEASE], 300, id="beside 0.11"),
        pytest.param(node(300, 900), 100, NEW, [OLD_RELEASE], 100, id="a roll from 0.11"),
        pytest.param(node(300, 0), 100, NEW, [], 300, id="the first to be back"),
        pytest.param(node(50, 900), 100, NEW, [node(100, 900)], 50, id="less memory"),
        pytest.param(
            node(100, 0), 10, Standing("", 100, 0, 10), [node(100, 0)], 10, id="a plain restart"
        ),
        pytest.param(
            *(node(150, 700), 100, Standing("", 300, 700, 100), [node(300, 700, 100)], 50),
            id="less memory after a roll",
        ),
    ],
)
def test_the_weight(own, earlier, saved, others, weight):
    assert weigh(own, earlier, saved, others) == weight


def weights(world):
    return {member.address: member.capacity_bytes for member in world.map.members}


@pytest.mark.slow
@pytest.mark.parametrize("is_large", [False, True])
def test_a_newcomer_keeps_its_weight_through_restarts_and_changes_no_other(is_large):
    with World(0) as world:
        if is_large:
            world.make_large()
        world.has_drives = True
        form(world, replicas=1)
        before = weights(world)
        world.disturb()
        world.drive_bytes //= 8
        newcomer = world.join(weight=2)
        world.settle(30)
        weight = weights(world).pop(newcomer.address)
        assert weight < newcomer.capacity_bytes / 6
        assert weights(world) == before | {newcomer.address: weight}
        owners = world.map.owners
        world.disturb()
        for each in (nodes := world.living()):
            each.stop()
        for each in reversed(nodes):
            world.start(each)
            world.wait(0.5)
        world.settle(30)
        assert weights(world) == before | {newcomer.address: weight} and world.map.owners == owners


@pytest.mark.slow
def test_more_memory_earns_nothing_while_the_node_has_not_read_etcd():
    """The editors let it in as soon as it answers them."""
    with World(0) as world:
        world.has_drives = True
        first, before = form(world, 3, replicas=1)[0], weights(world)
        world.disturb()
        first.stop()
        packed_map = first.directory.packed_map
        first.directory.lose_power()
        first.directory.packed_map = packed_map
        first.directory.files[0] = new_region(size := 3 * first.capacity_bytes)
        world.nodes.append(grown := Node(world, first.host, first.directory, size))
        world.callback(grown.end)
        grown.isolate(10)
        world.wait(8)
        assert grown.serving and weights(world) == before
        world.wait(3)
        world.settle(30)
        assert before[first.address] <= weights(world)[first.address] < 1.1 * first.capacity_bytes


@real
def test_a_node_with_more_memory_takes_no_more_than_it_can_hold(cluster):
    root = quiet_folder(cluster)
    cluster.add_etcd([cluster.address()], root)
    nodes = [cluster.add_node("1MiB", *disk_flags(root / n, capacity="32MiB")) for n in "ab"]
    cluster.start()
    replica, admin = cluster.replica(1, 8, 64 << 10), cluster.etcd.admin()

    def store():
        with suppress(AssertionError):  # a starved node fails an offload
            return Stored(replica, 4, *nodes)

    chains = [eventually(store, 60) for _ in range(96)]
    cluster.node("8MiB", *disk_flags(root / "c", capacity="8MiB"))
    admin.wait_even(3, 120)
    eventually(lambda: all(chain.hits(replica) == 4 for chain in chains), 60)
