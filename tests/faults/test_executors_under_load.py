"""Chats go on, and every promise is checked, while executors that ranks share fail."""

import json
import subprocess
import sys

import pytest

from kvpact.harness.history import load

pytestmark = [pytest.mark.slow, pytest.mark.cores(2)]
SHAPE = "--json --store-nodes 2 --capacity 64MiB --slice-bytes 5000 --request-blocks 8"
GAP_S = 5


def play(tmp_path, options, faults):
    """One fault every GAP_S. No promise may break, and work must resume before each next one.

    Returns the faults as they happened.
    """
    schedule = ";".join(f"{1 + GAP_S * n} {fault}" for n, fault in enumerate(faults))
    command = [sys.executable, "-m", "kvpact", "bench", *f"{SHAPE} {options}".split()]
    command += ["--seconds", str(1 + GAP_S * len(faults)), "--faults", schedule]
    command += ["--history", tmp_path / "history", "--log", tmp_path / "log"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    assert not {rule: c["examples"] for rule, c in report["checks"].items() if c["violations"]}
    assert all(report["series"]["stored"][GAP_S::GAP_S]), report["series"]["stored"]
    return load(tmp_path / "history").faults


@pytest.mark.parametrize("options", ["--ranks 3", "--ranks 6 --replica-machines 3"])
def test_a_shared_executor_is_killed_and_frozen_in_every_way(tmp_path, options):
    faults = [
        "pause executor:0.0 for=4",
        "pause executor:0.0 with=keeper for=4",
        "pause machine:0.0 for=2.5",
        "throttle executor:0.0 for=2.5",
        "kill executor:0.0",
        "kill keeper:0.0",
        "kill executor:0.0 with=keeper",
        "restart starter:0.0",
        "restart machine:0.0",
    ]
    done = play(tmp_path, options, faults)
    assert len(done) == len(faults)
    assert [fault.options["replaced"] for fault in done[:2]] == ["yes", "yes"]


@pytest.mark.parametrize("target", ["executor:0.0", "starter:0.0"])
def test_it_dies_at_each_step_of_an_operation(tmp_path, target):
    points = "taken", "transferred", "committed", "reported"
    done = play(tmp_path, "--ranks 3", [f"crash {target} point={point} for=0" for point in points])
    assert [fault.options["reached"] for fault in done] == ["yes"] * len(points)


@pytest.mark.parametrize("target", ["executor:0.1", "executor:0.1 with=keeper"])
def test_a_lone_ranks_frozen_executor_is_replaced_too(tmp_path, target):
    (fault,) = play(tmp_path, "--ranks 3 --replica-machines 3", [f"pause {target} for=4"])
    assert fault.options["replaced"] == "yes"


def test_ranks_restart_one_by_one(tmp_path):
    assert len(play(tmp_path, "--ranks 3 --ids none", ["restart rank:0.* over=3"] * 2)) == 6


def test_one_of_two_machines_is_cut_off_and_lost(tmp_path):
    faults = ["partition machine:0.3 for=2", "restart rank:0.3", "kill machine:0.0 for=1"]
    assert len(play(tmp_path, "--ranks 4 --replica-machines 2", faults)) == 3
