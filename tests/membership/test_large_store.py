"""A store of real nodes that is too large for all to keep a record in etcd."""

import pytest
from cluster import eventually
from membership.blocks import real, stop, store_all

from kvpact.cluster.map.registry import SMALL_STORE
from kvpact.cluster.node.attendance import FEWEST_REGULARS


@real
@pytest.mark.cores(3)
def test_the_operators_commands_work_on_nodes_that_are_only_polled(store, tmp_path):
    count, admin = SMALL_STORE + 4, store.admin
    flags = "--join", store.url, "--threads", 1, "--data-dir"
    nodes = [store.cluster.add_node("4MiB", *flags, tmp_path / str(n)) for n in range(count)]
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
