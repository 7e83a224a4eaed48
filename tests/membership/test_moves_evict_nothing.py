"""Blocks change nodes in a simulated store that is nearly full, or whose tenant is."""

import errno

import pytest

from kvpact.keys.identity import tenant_id
from kvpact.node.disk.layout import SECTOR_BYTES
from kvpact.protocol.revocations import quota
from simulation.disks import SAFE_S
from simulation.membership import replica, simulate
from simulation.membership.stories import FAILOVER_S

pytestmark = pytest.mark.slow

NODE_BLOCKS, SLICE_BYTES = 512, 4096


@pytest.fixture(autouse=True)
def _larger_slices(monkeypatch):
    """So that it is bytes that fill a node, and not entries of its index."""
    monkeypatch.setattr(replica, "SLICE_BYTES", SLICE_BYTES)


def found(world, racks, blocks, quota_blocks=0):
    """A node for each letter of `racks`, and so many stored blocks. A blank is no rack."""
    writer, by_name = world.replica(), {}
    world.capacity_bytes = NODE_BLOCKS * (block_bytes := SLICE_BYTES * len(writer.ranks))
    letters = iter(racks)
    world.rack_of = lambda name: by_name.setdefault(name, next(letters, "").strip())
    nodes = [world.join() for _ in racks]
    world.settle()
    if quota_blocks:
        writer.tenant = "acme"
        assert world.revoke(quota(tenant_id("acme"), 1, quota_blocks * block_bytes))
    for _ in range(blocks // 32):
        world.finish(writer, world.traffic.write(writer, "plain", 32))
    world.wait(2)
    return nodes, by_name


def require_all(world):
    world.settle(60)
    world.wait(5)
    assert not any(node.index.stats.evicted for node in world.nodes)
    world.require_all_blocks()


@pytest.mark.parametrize("seed", range(2))
def test_the_last_rack_keeps_every_last_copy(seed):
    """K663."""

    def story(world):
        world.copies = 2
        nodes, _ = found(world, "aaaabbbb", 3 * NODE_BLOCKS)
        world.disturb()
        for node in nodes[:4]:
            node.kill()
        world.wait(FAILOVER_S)
        require_all(world)

    simulate(seed, story=story)


@pytest.mark.parametrize("seed", range(2))
def test_nodes_that_are_given_racks_swap_their_blocks(seed):
    """K666."""

    def story(world):
        nodes, racks = found(world, " " * 6, 5 * NODE_BLOCKS)
        for node, rack in zip(nodes, "aabbcc", strict=True):
            world.disturb()
            node.stop()
            racks[node.name] = rack
            world.start(node)
            world.wait(3)
            world.settle(60)
        require_all(world)

    simulate(seed, story=story)


@pytest.mark.parametrize(("copies", "seed"), [(1, 0), (2, 0), (2, 1)])
def test_drives_that_are_nearly_full_outlast_racks_a_join_and_a_drain(copies, seed):
    """K839."""

    def story(world):
        block_bytes = SLICE_BYTES * len(world.replica().ranks)
        world.has_drives, world.copies = True, copies
        world.over_a_drive_bytes = NODE_BLOCKS * block_bytes // 2
        world.drive_bytes = int(2 * NODE_BLOCKS * (block_bytes + SECTOR_BYTES) * 1.1)
        nodes, racks = found(world, " " * 4, int(0.8 * 8 * NODE_BLOCKS / copies))
        drives = [node.node.context.tier for node in nodes]
        for node, tier in zip(nodes, drives, strict=True):
            tier.count()
            assert node.index.stats.disk_used_bytes > 0.65 * world.drive_bytes
        for node, rack in zip(nodes, "abab", strict=True):
            world.wait(SAFE_S)
            world.disturb()
            node.stop()
            racks[node.name] = rack
            leaver = world.start(node)
            world.wait(3)
            world.settle(120)
        world.require_all_blocks()
        world.rack_of = lambda name: racks.get(name, "b")
        world.join()
        world.settle(120)
        world.drain(leaver)
        world.settle(120)
        world.require_all_blocks()

    simulate(seed, story=story)


def test_a_repair_waits_for_drives_that_hang_briefly():
    """K847."""

    def story(world):
        world.has_drives, world.copies = True, 2
        world.over_a_drive_bytes = 1 << 20
        (emptied, other), _ = found(world, "ab", NODE_BLOCKS)
        world.disturb()
        emptied.kill()
        emptied.directory.lose_power()
        emptied.directory.drives[0].resize(0)
        other.directory.drives[0].hang(6)
        emptied = world.start(emptied)
        world.wait(5)
        assert other.node.copying.short_blocks
        world.wait(15)
        assert len(set(emptied.writes())) == NODE_BLOCKS

    simulate(0, story=story)


@pytest.mark.parametrize("fault", ["its blocks fail", "it hangs", "it cannot be opened"])
def test_a_drain_waits_for_a_sick_drive(monkeypatch, fault):
    """K857."""

    def story(world):
        world.has_drives, world.over_a_drive_bytes = True, 1 << 20
        (leaver, _), _ = found(world, "  ", 2 * NODE_BLOCKS)
        (drive,), seconds = leaver.directory.drives, 30
        read, until_s = drive.read, world.clock.now + seconds

        def read_only_labels(at, buffers):
            if len(buffers) > 1 and world.clock.now < until_s:
                raise OSError(errno.EIO, "EIO")
            read(at, buffers)

        world.disturb()
        if fault == "its blocks fail":
            monkeypatch.setattr(drive, "read", read_only_labels)
        elif fault == "it hangs":
            drive.hang(seconds)
        else:
            leaver.stop()
            drive.fail(["read"], seconds)
            leaver = world.start(leaver)
        world.drain(leaver)
        world.wait(seconds - 1)
        assert not leaver.has_left
        world.settle(60)
        world.require_all_blocks()

    simulate(0, story=story)


@pytest.mark.parametrize("fault", ["restart", "pause"])
def test_a_drain_while_another_node_is_away_evicts_nothing(fault):
    """K1293."""

    def story(world):
        (away, leaver, _), _ = found(world, " " * 3, int(1.7 * NODE_BLOCKS))
        world.disturb()
        away.stop() if fault == "restart" else away.pause(9)
        world.wait(3)
        world.drain(leaver)
        world.wait(12)
        if fault == "restart":
            world.start(away)
        require_all(world)

    simulate(0, story=story)


def test_nodes_that_are_too_full_to_swap_do_not_wait_for_each_other():
    def story(world):
        nodes, racks = found(world, " " * 4, 5 * NODE_BLOCKS)
        world.disturb()
        for node, rack in zip(nodes, "aabb", strict=True):
            node.stop()
            racks[node.name] = rack
            world.start(node)
        world.wait(3)
        world.settle(30)
        assert sum(len(node.writes()) for node in world.living()) > 3 * NODE_BLOCKS

    simulate(0, story=story)


def test_full_nodes_do_not_wait_for_each_other_because_one_taker_has_a_pair_already():
    """K1036."""

    def story(world):
        world.copies = 2
        nodes, racks = found(world, " " * 6, int(3.9 * NODE_BLOCKS))
        world.disturb()
        for node, rack in zip(nodes, "aabbcc", strict=True):
            node.stop()
            racks[node.name] = rack
            leaver = world.start(node)
        world.wait(3)
        world.drain(leaver)
        world.settle(60)
        assert sum(len(node.writes()) for node in world.living()) > 4 * NODE_BLOCKS

    simulate(0, story=story)


@pytest.mark.parametrize("copies", [1, 2])
def test_a_tenant_under_its_quota_keeps_all_through_joins_and_drains(copies):
    """K665."""

    def story(world):
        world.copies = copies
        found(world, " " * 3, 1024 // copies, quota_blocks=1280)
        for leaver in world.nodes[:2]:
            world.join()
            require_all(world)
            world.drain(leaver)
            require_all(world)

    simulate(0, story=story)


def test_a_nodes_part_of_a_quota_has_room_for_its_second_copies():
    """K667. The parts still add up to the quota."""

    def story(world):
        world.copies = 2
        nodes, _ = found(world, "aaaabb", 640, quota_blocks=1600)
        require_all(world)
        for _ in range(24):
            world.finish(writer := world.replicas[0], world.traffic.write(writer, "plain", 32))
        world.wait(2)
        used_bytes = sum(node.index.snapshot().used_bytes for node in nodes)
        assert 1550 < used_bytes / world.capacity_bytes * NODE_BLOCKS <= 1600

    simulate(0, story=story)


def test_a_leaver_that_restarts_without_etcd_keeps_its_tenants():
    """K697."""

    def story(world):
        (leaver, *others), _ = found(world, " " * 3, 512, quota_blocks=1024)
        world.disturb()
        world.part([leaver.host], [node.host for node in others], 5)
        world.drain(leaver)
        world.wait(4)
        assert not world.map.shares()[leaver.name] and leaver.writes()
        world.etcd.down_until_s = world.clock.now + 8
        leaver.kill()
        world.start(leaver)
        world.wait(8)
        require_all(world)

    simulate(0, story=story)
