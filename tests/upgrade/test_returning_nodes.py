"""Nodes that come back with the last release, after this one has run in their store."""

import json
import shutil
from itertools import count

import pytest
from cluster import eventually

from benchmarks.upgrade.rig import LAST, NEW, PATIENCE_S

pytestmark = pytest.mark.slow


def healths(fleet):
    status = json.loads(fleet.command("status", "--json", "--timeout", "60").stdout)
    return {node["address"]: node["health"] for node in status["nodes"]}


def miss_the_upgrade(fleet):
    """Returns the listed node that has, and is back."""
    fleet.found(2, in_etcd=False, python=LAST)
    upgraded, late = fleet.nodes
    fleet.restart(upgraded, NEW)
    fleet.stop(late)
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
    fleet.stop(emptied := fleet.nodes[0])
    shutil.rmtree(fleet.root / "node-0")
    emptied.command[0] = NEW
    emptied.start()
    assert "degraded" not in healths(fleet).values()


def test_a_listed_node_that_has_missed_the_upgrade_is_kept_out(fleet):
    """K932."""
    late = miss_the_upgrade(fleet)
    replica = fleet.replica(1)
    for number in range(200):
        replica.run("offload", [b"%d" % number], [0])
    assert fleet.nodes[0].stats().published and not late.stats().published
    fleet.restart(late, NEW)
    keys = (b"later %d" % number for number in count())
    eventually(lambda: replica.run("offload", [next(keys)], [0]) and late.stats().published, 60)
