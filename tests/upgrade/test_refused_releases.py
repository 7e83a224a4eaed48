"""Programs of releases before 0.12 do not work beside this one, and say why."""

import subprocess
from pathlib import Path

import pytest

from benchmarks.upgrade.rig import NEW, RELEASES
from kvpact.harness.cluster import reserve_rank_ports

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("release", ["0.9", "0.10", "0.11"])
@pytest.mark.parametrize("old", ["replica", "node"])
def test_a_replica_is_told_which_side_to_upgrade(fleet, old, release):
    pythons = {"replica": NEW, "node": NEW, old: RELEASES[release]}
    fleet.found(1, in_etcd=False, python=pythons["node"])
    script, ports = Path(__file__).with_name("one_block.py"), reserve_rank_ports(fleet, 1, 1)
    command = [pythons["replica"], script, fleet.url, *ports]
    done = subprocess.run(command, input="", capture_output=True, text=True, timeout=110)
    error = done.stderr.splitlines()[-1]
    assert done.returncode and f"the {old} runs kvpact {release}, and" in error
    assert f"upgrade the {old}" in error
