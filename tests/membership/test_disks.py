"""Blocks that are only on disks follow joins and drains, and a node is its disks."""

from cluster import eventually
from disk.nodes import Stored, await_commit, disk_flags, quiet_folder
from membership.blocks import real, stop

from kvpact.harness.cluster.drive import Drive, Sickness


@real
def test_no_block_on_a_disk_misses_while_nodes_join_and_drain(store):
    root = quiet_folder(store.cluster)

    def node(name):
        return store.cluster.node("1MiB", "--join", store.url, *disk_flags(root / name))

    def all_hit():
        return all(chain.matched(replica) == chain.hits(replica) == 32 for chain in chains)

    first, second = node("a"), node("b")
    store.admin.wait_even(2, 30)
    replica = store.replica(slice_bytes=4096)
    chains = [Stored(replica, 32, first, second, at_once=32) for _ in range(40)]  # 10 MiB
    third = node("c")
    assert all_hit()
    store.admin.wait_even(3, 30)
    assert all_hit() and third.stats().disk_blocks > 128
    assert store.run("drain", first.address) == 0 and first.process.wait(10) == 0
    assert all_hit()
    eventually(lambda: second.stats().disk_blocks + third.stats().disk_blocks == 32 * 40)


@real
def test_a_power_cut_right_after_a_handover_loses_no_block(own_drives, store, tmp_path):
    drive = store.cluster.enter_context(Drive(tmp_path / "drive", 160 << 20))
    giver = store.node(*disk_flags(quiet_folder(store.cluster)))
    taker = store.node(*disk_flags(drive.folder, capacity="128MiB"))
    store.admin.wait_even(2, 30)
    replica = store.replica()
    chains = [Stored(replica, 32, giver, taker, at_once=32) for _ in range(40)]
    assert store.run("drain", giver.address, "--no-wait") == 0
    eventually(lambda: not giver.stats().disk_blocks)
    drive.cut_power()
    taker.kill()
    drive.power_on()
    taker.start()
    replica = store.replica()
    eventually(lambda: all(chain.hits(replica) == 32 for chain in chains))


@real
def test_a_drive_that_returns_after_a_join_hands_over_its_blocks_then(own_drives, store, tmp_path):
    drive = store.cluster.enter_context(Drive(tmp_path / "drive", 40 << 20))
    first = store.node(*disk_flags(drive.folder), "--data-dir", data := quiet_folder(store.cluster))
    store.admin.wait_even(1, 30)
    replica = store.replica()
    chains = [Stored(replica, 4, first) for _ in range(20)]
    stop(first)
    (data / "kvpact.ledger").unlink()  # so that only the drive has them
    with drive.sick(Sickness(hung=True)):
        first.start()
        second = store.node()
        store.admin.wait_even(2, 30)
        eventually(lambda: not store.map.holders())
        assert not second.stats().blocks
    eventually(lambda: all(chain.hits(replica) == 4 for chain in chains))


@real
def test_a_node_with_only_a_disk_keeps_its_share_and_blocks_at_a_new_address(store):
    root = quiet_folder(store.cluster)
    nodes = [store.node(*disk_flags(root / name)) for name in "ab"]
    store.admin.wait_even(2, 30)
    replica, owners = store.replica(), store.owners()
    chains = [Stored(replica, 32, *nodes, at_once=32) for _ in range(8)]
    await_commit()
    nodes[0].kill()
    nodes[0].move_to(store.cluster.address())
    nodes[0].start()
    eventually(lambda: store.share_of(nodes[0]))
    replica = store.replica()
    eventually(lambda: all(chain.hits(replica) == 32 for chain in chains))
    assert store.owners() == owners and nodes[0].stats().disk_hits
