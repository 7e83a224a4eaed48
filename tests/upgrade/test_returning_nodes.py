"""Nodes that come back with release 0.10, after this one has run in their store."""

import json
import shutil
import time

import pytest
from cluster import eventually
from disk.nodes import Stored, disk_flags
from upgrade.test_rolling_upgrade import fleet, pytestmark  # noqa: F401

from benchmarks.upgrade.rig import LAST, NEW, PATIENCE_S
from kvpact.node.disk.arrears import OWN_LOG, OWN_TICK_S
from kvpact.node.volume.directory import BLOCKS, LOG
from kvpact.node.volume.saved_logs import LogFile

# ruff: noqa: F811


def stop(node):
    node.end_expected = True
    node.process.terminate()
    node.process.wait(PATIENCE_S)


def healths(fleet):
    status = json.loads(fleet.command("status", "--json", "--timeout", "60").stdout)
    return {node["address"]: node["health"] for node in status["nodes"]}


def miss_the_upgrade(fleet):
    """Returns the listed node that has, and is back."""
    fleet.found(2, in_etcd=False, python=LAST)
    upgraded, late = fleet.nodes
    fleet.restart(upgraded, NEW)
    stop(late)
    forced = fleet.command("upgrade", "--force")
    if forced.returncode != 1 or late.address not in forced.stderr:
        pytest.fail(f"the scene could not be set: {forced}")
    eventually(lambda: upgraded.stats().level_in_force == upgraded.stats().level, PATIENCE_S)
    late.start()
    return late


def test_status_names_a_listed_node_that_has_missed_the_upgrade(fleet):
    """K932."""
    late = miss_the_upgrade(fleet)
    assert healths(fleet)[late.address] == "degraded"
    assert fleet.command("status").returncode == 1
    fleet.restart(late, NEW)
    assert "degraded" not in healths(fleet).values()


def test_status_takes_no_emptied_node_for_a_finished_upgrade(fleet):
    fleet.found(2, in_etcd=False, python=LAST)
    stop(emptied := fleet.nodes[0])
    shutil.rmtree(fleet.root / "node-0")
    emptied.command[0] = NEW
    emptied.start()
    assert "degraded" not in healths(fleet).values()


@pytest.mark.xfail(reason="K932", strict=True, raises=AssertionError)
def test_a_listed_node_that_has_missed_the_upgrade_is_kept_out(fleet):
    late = miss_the_upgrade(fleet)
    replica = fleet.replica(1)
    for number in range(200):
        replica.run("offload", [b"%d" % number], [0])
    assert not late.stats().published


@pytest.mark.etcd
def test_a_drain_spares_a_drive_that_the_last_release_filled_after_it(fleet):
    """K897."""
    fleet.found(1, in_etcd=True, python=LAST)
    admin, folder, drive = fleet.etcd.admin(), fleet.root / "node", fleet.root / "drive"
    node = fleet.add_node("256MiB", "--data-dir", folder, *disk_flags(drive))

    def start(python):
        node.command[0] = python
        node.start()
        eventually(lambda: node.stats().drives_well, PATIENCE_S)
        admin.wait_even(2, PATIENCE_S)

    def enrolled():
        return sum(store == OWN_LOG for store, _ in LogFile(folder / LOG).records)

    start(NEW)
    eventually(lambda: enrolled() == 1, PATIENCE_S)
    stop(node)
    shutil.rmtree(drive)  # so that the node lacks a drive for good
    start(NEW)
    eventually(lambda: enrolled() == 2, PATIENCE_S)
    assert fleet.command("drain", node.address).returncode == 0
    node.process.wait(PATIENCE_S)
    time.sleep(2 * OWN_TICK_S)
    assert fleet.command("drain", "--undo", node.address).returncode == 0
    shutil.rmtree(drive)
    start(LAST)

    def store_a_set():
        sets.append(Stored(replica, 16))
        return node.stats().blocks

    replica, sets = fleet.replica(1, 16), []
    blocks = eventually(store_a_set, PATIENCE_S)
    eventually(lambda: node.stats().disk_blocks >= blocks, PATIENCE_S)
    stop(node)
    (folder / BLOCKS).unlink()  # so only the drive has them
    start(NEW)
    eventually(lambda: all(each.hits(replica) == 16 for each in sets), 60)
