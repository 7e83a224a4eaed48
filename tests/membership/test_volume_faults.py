"""A member's volume stays full, or the whole machine is put back from a snapshot."""

import shutil

import pytest
from cluster import eventually
from losing_time import losing_time
from membership.blocks import COUNT, Chain, all_stored, real, store_all

from kvpact.harness.cluster.drive import Drive
from kvpact.timing import RECOVERY_S


@real
def test_a_node_whose_disk_stays_full_follows_the_map_and_restarts_without_etcd(
    store_alone, cluster, tmp_path, own_drives
):
    """It can save none of the later maps, and so comes back with one from before the join."""
    store, drive = store_alone, cluster.enter_context(Drive(tmp_path / "drive", 128 << 20))
    (node,) = store.durable(1, drive.folder)
    early = store_all(replica := store.replica())
    note = eventually(lambda: next(drive.folder.glob("*/kvpact.note-members"), None))
    drive.fill()
    saved, joiner = note.read_bytes(), store.node()
    store.admin.wait_even(2, 30)
    late = Chain(replica)
    assert early.is_whole(replica) and joiner.stats().blocks
    assert note.read_bytes() == saved

    store.members[0].kill()
    node.kill()
    node.start()
    eventually(lambda: all_stored(replica), RECOVERY_S)
    assert early.is_whole(replica) and late.is_whole(replica)
    store.members[0].start()
    store.admin.wait_even(2, 30)
    assert early.is_whole(fresh := store.replica()) and late.is_found(fresh)


@real
@pytest.mark.parametrize("lost_s", [0, 5], ids=["its clock runs on", "its clock goes back too"])
def test_a_running_member_that_is_put_back_at_once_serves_no_other_write(store, tmp_path, lost_s):
    """It is back before it can be evicted, so the map never learns of it. In between, a generation
    is retired and blocks are stored, which are then written a second time."""
    (environment, lose), data = losing_time(tmp_path), tmp_path / "data"
    node = store.cluster.node("64MiB", "--join", store.url, "--data-dir", data, env=environment)
    store.node()
    store.admin.wait_even(2, 30)
    replica, retired = store.replica(), store.replica(generation="g0")
    early, old, owners = store_all(replica), store_all(retired), store.owners()
    node.pause()
    shutil.copytree(data, tmp_path / "snapshot")
    node.resume()
    assert store.run("retire", "g0", "--force") == 0
    first = store_all(replica)

    node.kill()
    shutil.rmtree(data)
    (tmp_path / "snapshot").rename(data)
    lose(lost_s)
    node.start()
    assert not old.settled_hits(retired) and early.is_whole(replica)
    assert 0 < (kept := first.settled_hits(replica)) < COUNT
    second = store_all(replica, keys=first.keys)
    assert len(second.writes) == COUNT - kept and second.is_whole(replica)
    assert first.settled_hits(replica) == kept and store.owners() == owners
