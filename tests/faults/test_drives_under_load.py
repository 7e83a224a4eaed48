"""Chats replay on nodes whose drives lose power, fill up, slow down, hang and fail."""

import json
import os
import subprocess
import sys

import pytest

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("own_drives")]
SHAPE = "--json --ranks 2 --store-nodes 2 --slice-bytes 4KiB --disk-capacity 256MiB"


def replay(tmp_path, passes_s, faults, *options, planted=""):
    """Each pass asks for the same 40 chats, in 2 s. Returns the report and the broken rules.

    `planted` runs in each node as it starts.
    """
    with (tmp_path / "trace").open("w") as file:
        for from_s in passes_s:
            for chat in range(40):
                ids = [*range(100 * chat, 100 * chat + 40)]
                print(
                    json.dumps({"timestamp": 1000 * from_s + 50 * chat, "hash_ids": ids}), file=file
                )
    site = f"import os, sys\nif 'store' in sys.orig_argv: {planted or 'pass'}\n"
    (tmp_path / "sitecustomize.py").write_text(site)
    command = [
        sys.executable,
        "-m",
        "kvpact",
        "bench",
        *SHAPE.split(),
        "--faults",
        faults,
        *options,
    ]
    for name in ("trace", "history", "log"):
        command += [f"--{name}", tmp_path / name]
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, env=environment).stdout)
    checks = report["checks"]
    return report, {rule: checks[rule]["examples"] for rule in checks if checks[rule]["violations"]}


@pytest.mark.cores(4)  # the checker judges the second pass only if the reboot takes under 3 s
def test_every_block_outlasts_a_power_cut(tmp_path):
    options = "--capacity=128MiB", "--data-dir", tmp_path / "data", "--contents=bfloat16"
    report, broken = replay(tmp_path, [0, 20], "7.5 reboot node:*", *options)
    assert broken == {} and report["hit_ratio"] == 1 / 2
    assert report["checks"]["unreadable"]["checked"] > 800
    assert 1 <= report["disk_write_share"] < 1.5


@pytest.mark.cores(4)
def test_a_node_that_never_syncs_is_caught(tmp_path):
    planted = "os.fdatasync = os.fsync = lambda fd: None"
    _, broken = replay(tmp_path, [0, 20], "7.5 reboot node:*", "--capacity=128MiB", planted=planted)
    assert "unmatched" in broken


SICKNESSES = (
    "3 fill disk:0 for=2; 4 slow disk:1 rate=1MB for=3; 7 hang disk:0 for=4; 11 fail disk:1"
)


@pytest.mark.cores(2)
def test_sick_drives_hold_nothing_up_although_reloads_need_them(tmp_path):
    report, broken = replay(tmp_path, range(0, 14, 2), SICKNESSES, "--capacity=4MiB")
    assert broken == {} and report["faults"] == 4
    assert report["stored_ratio"] == 1 and report["times_sick"] == 0
    assert report["series"]["prefix_hits"][2] == report["series"]["wanted"][2]  # from disk


def test_a_node_that_waits_for_its_drive_is_caught(tmp_path):
    """Each turn of its loop syncs a file there."""
    planted = """
        from kvpact.net.loop import Loop
        folder, run_once = sys.orig_argv[sys.orig_argv.index("--disk") + 1], Loop.run_once
        file = os.open(f"{folder}/planted", os.O_CREAT | os.O_WRONLY)
        Loop.run_once = lambda *words: os.fsync(file) or run_once(*words)
    """
    _, broken = replay(tmp_path, [0, 2, 4], "1 hang disk:* for=4", planted=planted)
    assert "taken_for_sick" in broken
