"""A node knows which store it is of, whichever of its folders a reboot has left."""

import shutil

import pytest
from cluster import eventually
from disk.nodes import disk_flags, quiet_folder
from membership.blocks import real, refusal, stop
from proxy import Proxy

from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.operator.admin import Admin


def has_noted(folder):
    return any(folder.glob("kvpact.*note-members"))


@real
def test_a_drive_takes_no_retirement_to_another_etcd(store, store_alone, cluster, cache_home):
    root = quiet_folder(cluster)
    node = store.node("--data-dir", root / "data", *disk_flags(root))
    store.admin.wait_even(1, 30)
    assert store.run("retire", "g1", "--force") == 0
    store.node(url=(other := f"etcd://{store_alone.members[0].address}/{store.name}"))
    (admin := Admin(parse_location(other))).wait_even(1, 30)
    stop(node)
    for folder in (root / "data", cache_home):
        shutil.rmtree(folder, ignore_errors=True)
    node.set_flag("--join", other)
    assert "same name in another etcd" in refusal(node) and not admin.snapshot().log_head


@real
@pytest.mark.parametrize("has_drive", [True, False])
def test_a_node_that_reboots_while_etcd_is_down_serves(store_alone, cluster, tmp_path, has_drive):
    root = quiet_folder(cluster)
    store_alone.durable(2, tmp_path)
    node = store_alone.node("--data-dir", root / "data", *disk_flags(root) * has_drive)
    store_alone.admin.wait_even(3, 30)
    eventually(lambda: has_noted(root / "data"))
    store_alone.members[0].kill()
    node.kill()
    shutil.rmtree(root / "data")
    node.start()
    eventually(lambda: "awaits the map" not in node.stats().obstacle)


@real
def test_a_node_gives_nothing_to_a_running_store_of_another_name(store, tmp_path):
    (node,) = store.durable(1, tmp_path)
    store.node(url=(other := store.url + "x"))
    Admin(parse_location(other)).wait_even(1, 30)
    stop(node)
    node.set_flag("--join", other)
    for _ in range(2):
        assert "a store of another name" in refusal(node)


@real
def test_a_node_notes_etcds_new_addresses_though_the_map_stays(store, cluster, tmp_path):
    (node,) = store.durable(1, tmp_path)
    eventually(lambda: has_noted(tmp_path / "node0"))
    stop(node)
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    node.set_flag("--join", f"etcd://{proxy.address}/{store.name}")
    node.start()
    eventually(lambda: proxy.address in (tmp_path / "node0" / "kvpact.note-members").read_text())
