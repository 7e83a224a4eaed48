"""Open bugs of rolling upgrades."""

import subprocess

import pytest
from cluster import eventually
from upgrade.test_rolling_upgrade import fleet, pytestmark  # noqa: F401

from benchmarks.upgrade.rig import NEW, OLD


@pytest.mark.xfail(reason="K515", strict=True, raises=pytest.fail.Exception)
def test_a_listed_node_with_drives_and_no_directory_can_go_back(fleet, tmp_path):  # noqa: F811
    node = fleet.add_node("16MiB", "--disk", tmp_path, "--disk-capacity", "16MiB")
    node.command[0] = OLD
    fleet.start()
    fleet.restart(node, NEW)
    eventually(lambda: node.stats().drives_well, 30)
    assert all(fleet.replica(1).run("offload", [b"key"], [0], retain_s=600).ok)
    eventually(lambda: node.stats().disk_blocks, 30)
    node.kill()
    try:
        back = subprocess.run([OLD, *node.command[1:]], capture_output=True, text=True, timeout=20)
    except subprocess.TimeoutExpired:
        return
    assert "format version is 2" in back.stderr
    pytest.fail("release 0.9 refuses the drive, though the upgrade was not finished")
