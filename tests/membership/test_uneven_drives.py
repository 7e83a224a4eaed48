"""K918: shares follow what nodes can hold, where their drives are out of proportion to memory."""

from collections import Counter
from random import Random

import pytest
from disk.nodes import Stored, disk_flags, quiet_folder
from membership.blocks import real
from membership.test_moves_evict_nothing import NODE_BLOCKS, SLICE_BYTES, found
from msgspec import structs

from kvpact.cluster.map.differences import apply_difference, difference
from kvpact.cluster.map.editor import next_map
from kvpact.cluster.map.registry import Record, Report
from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Volume, encode_map, unpack_map
from kvpact.node.disk.layout import SECTOR_BYTES
from kvpact.protocol.version import LEVEL, TERMS_LEVEL
from simulation.checks import Violation
from simulation.disks import SAFE_S
from simulation.membership import replica, simulate

K918 = pytest.mark.xfail(reason="K918", strict=True, raises=Violation)


def record(name, memory, drives, level=LEVEL):
    return Record(Volume(name, f"{name}:1", memory), "", level=level, drive_bytes=drives)


def settled(current, *records):
    """Each map must also arrive whole, in either form."""
    while True:
        report = Report(clean_at=current.version)
        running = {each.volume.name: structs.replace(each, report=report) for each in records}
        if (new := next_map(current, running, (), True, Random(0))) is None:
            return current
        assert unpack_map(encode_map(new)) == new
        assert not (told := difference(current, new)) or apply_difference(current, told) == new
        current = new


def quarters(current):
    return [round(4 * count / len(current.owners)) for count in current.shares().values()]


A, B = record("a", 1, 30), record("b", 3, 10)
BY_MEMORY = first_map([A.volume, B.volume], Random(0))


def test_shares_follow_drives_also_while_a_node_restarts():
    assert quarters(by_drives := settled(BY_MEMORY, A, B)) == [3, 1]
    assert settled(by_drives, A) == by_drives


def test_memory_counts_where_it_is_larger():
    assert quarters(settled(BY_MEMORY, record("a", 1, 3), record("b", 3, 1))) == [2, 2]


def test_the_first_node_to_get_a_drive_does_not_get_the_stores_traffic():
    assert settled(BY_MEMORY, A, record("b", 3, 0)).owners == BY_MEMORY.owners


def test_shares_follow_memory_while_an_editor_of_0_10_may_run_even_outside_the_map():
    by_drives, old = settled(BY_MEMORY, A, B), record("c", 1, 0, TERMS_LEVEL)
    assert quarters(settled(structs.replace(by_drives, drained=(old.volume,)), A, B, old)) == [1, 3]


@pytest.mark.slow
@pytest.mark.parametrize(
    "case",
    ["more memory", pytest.param("two copies", marks=K918), pytest.param("no drive", marks=K918)],
)
def test_a_node_that_joins_is_given_no_more_than_it_can_hold(monkeypatch, case):
    monkeypatch.setattr(replica, "SLICE_BYTES", SLICE_BYTES)

    def story(world):
        block_bytes = SLICE_BYTES * len(world.replica().ranks)
        world.has_drives, world.copies = True, 1 + (case == "two copies")
        world.over_a_drive_bytes = NODE_BLOCKS * block_bytes // 8
        world.drive_bytes = 2 * NODE_BLOCKS * (block_bytes + SECTOR_BYTES)
        found(world, " " * 4, 6 * NODE_BLOCKS // world.copies)
        world.wait(SAFE_S)
        world.require_all_blocks()
        world.has_drives, world.capacity_bytes = case != "no drive", world.over_a_drive_bytes
        world.drive_bytes //= 2
        world.join(weight=6)
        world.settle(120)
        world.wait(SAFE_S)
        world.require_all_blocks()
        copies = Counter(write for node in world.living() for write in set(node.writes()))
        if min(copies.values()) < world.copies:
            raise Violation("lost", "a block has only one copy")

    simulate(0, story=story)


@real
def test_a_node_with_more_memory_takes_no_more_than_it_can_hold(cluster):
    root = quiet_folder(cluster)
    cluster.add_etcd([cluster.address()], root)
    nodes = [cluster.add_node("1MiB", *disk_flags(root / n, capacity="32MiB")) for n in "ab"]
    cluster.start()
    replica = cluster.replica(1, 8, 64 << 10)
    chains = [Stored(replica, 4, *nodes) for _ in range(96)]
    cluster.node("8MiB", *disk_flags(root / "c", capacity="8MiB"))
    cluster.etcd.admin().wait_even(3, 60)
    if lost := sum(4 - chain.hits(replica) for chain in chains):
        pytest.fail(f"the join has lost {lost} blocks")
