"""No replaced write is served when etcd goes back in time, or an address changes stores."""

import shutil
import time

import pytest
from cluster import eventually
from membership.blocks import KEYS, hits, offload, settled_hits, store_all

from kvpact.cli import main
from kvpact.membership.timing import LEASE_S

pytestmark = [pytest.mark.etcd, pytest.mark.slow]


def back_up(member, folder):
    """Returns what restores it. A copy of the files leaves no sign, as `etcdutl` might."""
    live, backup = folder / "etcd-0", folder / "backup"
    member.pause()
    shutil.copytree(live, backup)
    member.resume()

    def restore():
        member.kill()
        shutil.rmtree(live)
        backup.rename(live)
        member.start()

    return restore


def test_a_restored_etcd_brings_back_no_replaced_write(store_alone, tmp_path):
    """The node that returns missed everything, and the only one that knows has been restarted."""
    store, (member,) = store_alone, store_alone.members
    leaver, stayer = (store.node("--data-dir", tmp_path / name) for name in "ab")
    store.admin.wait_even(2, 30)
    replica = store.replica()
    store_all(replica, "old")
    restore = back_up(member, tmp_path)
    leaver.kill()
    store_all(replica, "new", 30)

    stayer.kill()
    restore()
    leaver.start()
    late_s = time.monotonic() + 3
    while time.monotonic() < late_s:
        assert hits(replica, "new") == 0
    stayer.start()
    assert settled_hits(replica, "new", 30) == 0
    store_all(replica, "newer")
    assert leaver.stats().slices_in


def test_a_majority_that_slept_through_the_lost_changes_starts_empty(store_alone, tmp_path):
    """The only node that saw them is dead, so the others cannot tell the restore from an outage."""
    store, (member,) = store_alone, store_alone.members
    *sleepers, witness = store.nodes(3)
    replica = store.replica()
    store_all(replica, "old")
    restore = back_up(member, tmp_path)
    for node in sleepers:
        node.pause()
    store_all(replica, "new", 30)

    witness.kill()
    restore()
    for node in sleepers:
        node.resume()
    assert settled_hits(replica, "new", 30) == 0


@pytest.mark.parametrize("same_name", [False, True], ids=["another name", "another etcd"])
def test_a_node_of_another_store_at_a_members_address_is_not_used(
    store, store_alone, cluster, same_name, capsys
):
    (node,) = store.nodes(1)
    replica = store.replica()
    store_all(replica, "a")
    node.kill()
    other = (
        f"etcd://{store_alone.members[0].address}/{store.name}" if same_name else store.url + "x"
    )
    node.command[node.command.index(store.url)] = other
    node.start()
    store_all(store.replica(store=other, generation="g2"), "b")

    probed_s = time.monotonic() + 3
    while time.monotonic() < probed_s:
        assert not any(offload(replica, "c").ok) and not replica.ranks[0].stats().ready
        time.sleep(0.05)
    assert node.stats().blocks == len(KEYS)
    assert main(["status", "--store", store.url, "--interval", "0.05"]) == 1
    assert "another store" in capsys.readouterr().out


@pytest.mark.parametrize("witness", ["running", "restarted"])
def test_a_rank_tells_a_backups_nodes_that_they_have_been_replaced(store_alone, tmp_path, witness):
    """No node is up that saw what followed the backup."""
    store, (member,) = store_alone, store_alone.members
    founder = store.node("--data-dir", tmp_path / "a")
    store.admin.wait_even(1, 30)
    replica = store.replica()
    store_all(replica, "old")
    restore = back_up(member, tmp_path)
    founder.kill()
    successor = store.node()
    eventually(lambda: store.map.departed, 40)
    assert main(["drain", founder.address, "--gone", "--store", store.url]) == 0  # by mistake
    store_all(replica, "new", 40)

    successor.kill()
    restore()
    if witness == "restarted":
        for rank in replica.ranks:
            rank.close()
    founder.start()
    if witness == "restarted":
        store.admin.wait_even(1, 30)
        replica = store.replica(ready=False)
    assert settled_hits(replica, "new", 30) == 0
    store_all(replica, "newer", 30)


def test_a_node_that_dies_while_etcd_has_no_quorum_costs_only_its_own_keys(store_on_three):
    store = store_on_three
    dead, *_ = store.nodes(3)
    store_all(replica := store.replica(), "a")
    eventually(lambda: len(store.admin.snapshot().processes) == 3, 30)
    own = dead.stats().blocks
    for member in store.members[1:]:
        member.kill()
    dead.kill()
    time.sleep(LEASE_S + 2)
    store.members[1].start()
    assert settled_hits(replica, "a", 40) == len(KEYS) - own
