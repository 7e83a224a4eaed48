"""A node's share changes only as far as both its memory and its drives call for."""

from contextlib import suppress
from random import Random
from statistics import mean

import pytest
from cluster import eventually
from disk.nodes import Stored, disk_flags, quiet_folder
from membership.blocks import real

from kvpact.cluster.map.registry import Record
from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.node.weight import Standing, earlier_in, weigh
from simulation.drive import Drive
from simulation.membership import World
from simulation.membership.node import Directory, Node
from simulation.membership.stories import form

NEW, KIB, MIB = Standing(), 1 << 10, 1 << 20


@pytest.mark.parametrize(
    ("own", "earlier", "saved", "others", "weight"),
    [
        pytest.param((300, 0), 0, NEW, [(100, 0, 100), (7, 0, 7)], 300, id="no drives"),
        pytest.param((200, 1800), 0, NEW, [(100, 900, 100)], 200, id="in proportion"),
        pytest.param((300, 900), 0, NEW, [(100, 900, 100)], 100, id="more memory"),
        pytest.param((100, 0), 0, NEW, [(100, 1000, 100)], 10, id="no drives beside drives"),
        pytest.param((100, 9900), 0, NEW, [(100, 900, 100)], 100, id="K948: more drives"),
        pytest.param((150, 850), 0, NEW, [(300, 700, 100)], 50, id="after a roll"),
        pytest.param((100, 0), 100, NEW, [(100, 900, 100)], 100, id="K949: an upgrade"),
        pytest.param((50, 0), 100, NEW, [(100, 0, 100)], 50, id="less memory and no drives"),
        pytest.param((50, 900), 100, NEW, [(100, 900, 100)], 100, id="K1294: less memory"),
        pytest.param((50, 450), 100, NEW, [(100, 900, 100)], 50, id="less of both at an upgrade"),
        pytest.param(
            (50, 450), 100, Standing("", 50, 900, 100), [(100, 900, 100)], 50, id="in two steps"
        ),
        pytest.param((50, 900), 0, NEW, [(50, 900, 100)], 100, id="a twin after that"),
        pytest.param(
            (100, 0), 10, Standing("", 100, 0, 10), [(100, 0, 100)], 10, id="a plain restart"
        ),
        pytest.param(
            (150, 350), 100, Standing("", 300, 700, 100), [(300, 700, 100)], 50, id="less of both"
        ),
        pytest.param(
            (100, 450), 100, Standing("", 100, 900, 100), [(100, 900, 100)], 100, id="a lost drive"
        ),
    ],
)
def test_the_weight(own, earlier, saved, others, weight):
    """Sizes are of memory and of drives, and then comes the weight."""

    def record(name, memory, drives, weight):
        return Record(Volume(name, name, weight), name, memory_bytes=memory, drives_bytes=drives)

    own, others = record("own", *own, earlier), [record(str(n), *o) for n, o in enumerate(others)]
    current = first_map([each.volume for each in others + [own] * bool(earlier)], Random(0))
    assert weigh(own, earlier_in(current, own.volume), saved, current, others) == (weight, True)


def start(world, memory, drives, like=None):
    """A new node, or the next process of one, with so many KiB and MiB. It has no blocks."""
    disks = [Drive(world.clock, "drive", drives * MIB)] if drives else []
    directory = Directory(world.rng, memory * KIB, disks)
    if like:
        like.stop()
        directory.volume, directory.standing = like.directory.volume, like.directory.standing
    world.nodes.append(
        node := Node(world, like.host if like else world.new_host(), directory, memory * KIB)
    )
    world.callback(node.end)
    return node


def join_in_turn(world, *sizes):
    nodes = []
    for each in sizes:
        nodes.append(start(world, *each))
        settle(world)
    return nodes


def settle(world):
    world.wait(2)
    world.until(world.is_settled, 60, "recovery", "the store has not settled")


def share(world, node):
    return pytest.approx(world.map.shares()[node.name] / len(world.map.owners), abs=0.01)


@pytest.mark.parametrize("memory", [64, 256])
def test_a_roll_to_another_memory_beside_the_same_drives_moves_nothing(memory):
    """K1294."""
    with World(0) as world:
        nodes, owners = join_in_turn(world, *[(128, 4)] * 3), world.map.owners
        for node in nodes:
            start(world, memory, 4, like=node)
            settle(world)
            assert world.map.owners == owners
        assert share(world, *join_in_turn(world, (memory, 4))) == 1 / 4


@pytest.mark.parametrize("is_new", [False, True])
def test_a_drained_node_that_returns_with_smaller_drives_is_a_newcomer(is_new):
    """K1299."""
    with World(0) as world:
        *_, leaver = join_in_turn(world, *[(128, 16)] * 3)
        world.drain(leaver)
        world.until(lambda: not leaver.alive, 20, "recovery", "it has not left")
        world.edit(lambda draft: draft.absent.update({leaver.name: draft.drained.pop(leaver.name)}))
        if is_new:
            leaver.directory = Directory(world.rng, 128 * KIB)
        back = start(world, 128, 4, like=leaver)
        settle(world)
        assert share(world, back) == 1 / 9


def test_a_large_nodes_twin_takes_its_whole_share():
    """K1301."""
    with World(0) as world:
        large, *_ = join_in_turn(world, (128, 16), (128, 4), (128, 4))
        before, (twin,) = share(world, large), join_in_turn(world, (128, 16))
        world.drain(large)
        settle(world)
        assert share(world, twin) == before.expected


@pytest.mark.parametrize("late_s", [2, 30])
@pytest.mark.parametrize("small_nodes", [1, 2])
def test_the_first_nodes_back_from_a_power_cut_keep_their_small_shares(small_nodes, late_s):
    """K1204."""
    with World(0) as world:
        nodes = join_in_turn(world, *[(512, 4)] * 2, *[(512, 0)] * small_nodes)
        before = weights(world)
        for node in nodes:
            node.kill(loses_power=True, silent_s=1)
        world.wait(5)  # for their records to go
        for node in nodes[2:]:
            node.directory = Directory(world.rng, 512 * KIB)
            world.start(node)
            world.wait(late_s)
        for node in nodes[:2]:
            world.start(node)
            world.wait(2)
        settle(world)
        assert weights(world) == before


@pytest.mark.parametrize("has_standing", [False, True])
def test_an_enlarged_node_gets_its_share_although_it_starts_first(has_standing):
    """K1204."""
    with World(0) as world:
        first, second = join_in_turn(world, *[(128, 4)] * 2)
        second.stop()
        first.directory.standing = first.directory.standing if has_standing else NEW
        first = start(world, 512, 16, like=first)
        world.wait(3)
        world.start(second)
        settle(world)
        assert share(world, first) == 0.8


@pytest.mark.parametrize("seed", range(12))
def test_shares_follow_memory_in_whatever_order_resized_nodes_start(seed):
    """All nodes have drives in proportion to their memory, or none has any."""
    with World(seed) as world:
        rng, drives = world.rng, seed % 2 * 4
        nodes = [start(world, 128, drives) for _ in range(rng.randint(2, 5))]
        settle(world)
        for _ in range(2):
            for node in nodes:
                node.stop()
            rng.shuffle(nodes)
            times = [rng.choice([1, 2, 4]) for _ in nodes]
            for at, factor in enumerate(times):
                nodes[at] = start(world, 128 * factor, drives * factor, like=nodes[at])
                world.wait(rng.choice([0, 0, 0.3, 3]))
            settle(world)
            assert [share(world, node) for node in nodes] == [n / sum(times) for n in times]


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
        first.directory.resize(size := 3 * first.capacity_bytes)
        world.nodes.append(grown := Node(world, first.host, first.directory, size))
        world.callback(grown.end)
        grown.isolate(10)
        world.wait(8)
        assert grown.serving and weights(world) == before
        world.wait(13)
        world.settle(30)
        others = mean(weight for address, weight in before.items() if address != first.address)
        assert before[first.address] <= weights(world)[first.address] < 1.1 * others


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
