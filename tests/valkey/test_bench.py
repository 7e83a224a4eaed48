"""The history check that the native store passes, on real servers."""

import json
import subprocess
import sys

import pytest

from kvpact.harness import history
from kvpact.timing import NODE_SILENCE_S

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
FAULTS = """
2 restart node:0; 5 pause node:0 for=1.5; 8 crash rank:0.1 point=transferred for=1
9 partition node:0 for=1 way=out; 12 crash leader:1 point=reported for=1; 14 switch replica:* over=1
15 restart node:0
"""


def bench(*options, statuses=(0,)):
    command = [sys.executable, "-m", "kvpact", "bench", "--json", "--slice-bytes", "8KiB"]
    done = subprocess.run([*command, *map(str, options)], capture_output=True, text=True)
    assert done.returncode in statuses, done.stdout + done.stderr
    return json.loads(done.stdout)


@pytest.mark.parametrize("servers", [1, 3])
def test_the_promises_hold_through_faults_evictions_and_old_snapshots(binary, servers):
    result = bench(
        *("--valkey", binary, "--store-nodes", servers, "--capacity", "24MiB"),
        "--store-options=--save '1 1'",
        *("--replicas", 2, "--ranks", 3, "--rate", 600, "--rewrite-share", 0.3),
        *("--replica-machines", 3, "--seconds", 28, "--faults", FAULTS),
        statuses=(0, 1),
    )
    broken = {name: check for name, check in result["checks"].items() if check["violations"]}
    assert result["violations"] == 0, broken
    assert result["hit_per_s"] > 10


@pytest.mark.parametrize(("size", "rate"), [("16MiB", "12MB"), ("8MiB", "6MB")])
def test_a_slow_link_is_not_taken_for_a_dead_one(binary, size, rate):
    """A slice takes 1.4 s to arrive. The relay acknowledges its last MB or so early.

    At the lower rate, the sender's own socket buffer takes more than a timeout to drain.
    """
    result = bench(
        *("--valkey", binary, "--store-nodes", 1, "--ranks", 1, "--slice-bytes", size),
        *("--steady", "--request-blocks", 1, "--prompt-share", 0, "--mix", "1:0", "--rate", 0.5),
        *("--seconds", 8, "--faults", f"0 slow node:0 delay=0 rate={rate}"),
    )
    assert result["stored_ratio"] == 1
    # Or else the link was not slow enough to tell.
    assert result["offload_p50_ms"] > 1250 * NODE_SILENCE_S


def test_a_history_does_not_hold_the_password(start, tmp_path):
    server, path = start(password="hunter2")[0], tmp_path / "run.kvh"
    store = f"valkey://:hunter2@{server.address}"
    assert bench("--store", store, "--ranks", 2, "--seconds", 1, "--history", path)["stored_per_s"]
    assert history.load(path).plan.store == f"valkey://{server.address}"
