"""A store of real nodes that is too large for all to keep a record in etcd."""

import os
import sys

import pytest
from cluster import eventually
from membership.blocks import real, stop, store_all

from benchmarks.upgrade.rig import LAST
from kvpact.cluster.map.registry import EDITORS, SMALL_STORE
from kvpact.cluster.node.attendance import FEWEST_REGULARS


def add_nodes(store, count, folder):
    flags = "--join", store.url, "--threads", 1, "--data-dir"
    return [store.cluster.add_node("4MiB", *flags, folder / str(n)) for n in range(count)]


@real
@pytest.mark.cores(3)
def test_the_operators_commands_work_on_nodes_that_are_only_polled(store, tmp_path):
    count, admin = SMALL_STORE + 4, store.admin
    nodes = add_nodes(store, count, tmp_path)
    for node in nodes:
        node.launch()
    admin.wait_even(count, 120)
    eventually(lambda: len(admin.snapshot().records) <= 2 * FEWEST_REGULARS, 60)
    replica, retired = store.replica(), store.replica(generation="g0")
    blocks, old = store_all(replica), store_all(retired)
    eventually(lambda: store.run("status", "--interval", "0.05") == 0, 60)
    assert store.run("retire", "g0", "--force") == 0 and not old.settled_hits(retired)

    recorded = {record.volume.address for record in admin.snapshot().records.values()}
    leaver, restarted, dead = [node for node in nodes if node.address not in recorded][:3]
    assert store.run("drain", leaver.address) == 0 and leaver.process.wait(30) == 0
    assert blocks.is_whole(replica)
    stop(restarted)
    dead.kill()
    absent = eventually(lambda: store.map.absent, 30)
    assert [volume.address for volume in absent] == [dead.address]
    restarted.start(), dead.start()
    admin.wait_even(count - 1, 60)
    assert blocks.is_whole(replica) and eventually(lambda: not admin.snapshot().restarting)


@real
@pytest.mark.cores(3)
@pytest.mark.skipif(not os.path.exists(LAST), reason="run scripts/install-previous first")
def test_nodes_of_the_previous_release_can_be_its_editors_and_its_members(store, tmp_path):
    def restart(node, python):
        stop(node)
        node.command[0] = str(python)
        node.start()

    def records():
        return len(admin.snapshot().records)

    count, admin = SMALL_STORE + 2, store.admin
    founder, *others = nodes = add_nodes(store, count, tmp_path)
    founder.command[0] = str(LAST)  # so that every node can go back
    founder.start()
    admin.wait_even(1, 30)
    for node in others:
        node.launch()
    admin.wait_even(count, 120)
    blocks, owners = store_all(replica := store.replica()), store.owners()
    by_address = {node.address: node for node in nodes}
    first = sorted(store.map.members, key=lambda member: member.name)[:EDITORS]
    for node in (editors := [by_address[member.address] for member in first]):
        restart(node, LAST)
    eventually(lambda: records() <= 2 * FEWEST_REGULARS, 60)
    assert blocks.is_whole(replica)
    for node in editors:
        restart(node, sys.executable)
    restart(founder, sys.executable)
    eventually(lambda: records() <= 2 * FEWEST_REGULARS, 60)
    assert store.owners() == owners and not store.map.absent and blocks.is_whole(replica)
