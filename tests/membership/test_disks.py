"""Blocks that are only on disks follow joins and drains, and a node is its disks."""

from cluster import eventually
from disk.nodes import Stored, await_commit, disk_flags, quiet_folder
from membership.blocks import real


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
