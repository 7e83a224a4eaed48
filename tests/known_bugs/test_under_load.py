"""Open bugs that were seen under load. See the README.

Most were seen in a fleet, or once. Each test comes as near to that run as one machine allows, and
asserts the promise. So it may pass, and that does not show that the bug is gone.
"""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from raw import RawClient

from benchmarks.handshakes import connect
from kvpact.protocol.messages import Ping
from kvpact.timing import NODE_SILENCE_S

pytestmark = pytest.mark.timeout(300)
SMALL = "--store-nodes 3 --replicas 3 --ranks 2 --slice-bytes 32KiB --slots 2048 --warmup 4"
NEARLY_FULL = f"{SMALL} --node-mbit 200 --rate 960 --request-blocks 100 --think 2"


def known(bug):
    return pytest.mark.xfail(reason=bug, strict=False, raises=AssertionError)


def kvpact(words, *more):
    command = [sys.executable, "-m", "kvpact", *words.split(), *more]
    done = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[2])
    if done.returncode not in (0, 1):
        pytest.skip(f"the run did not start: {done.stderr[-2000:]}")
    return done


def case(bug, rule, options, faults=""):
    return pytest.param(rule, options, faults, id=bug, marks=known(bug))


@pytest.mark.parametrize(
    ("rule", "options", "faults"),
    [
        case("K25", "growth", "--ranks 1 --slice-bytes 4KiB --rate 200000 --seconds 30"),
        case(
            "K29",
            "late",
            f"{NEARLY_FULL} --seconds 30",
            "8 pause node:0 for=5; 18 switch replica:* over=2",
        ),
        case("K36", "taken_for_sick", f"{NEARLY_FULL} --loss 0.02 --seconds 30"),
        case("K36", "taken_for_sick", f"{NEARLY_FULL} --rate 300 --loss 0.1 --seconds 30"),
        case(
            "K320",
            "taken_for_sick",
            "--slice-bytes 256KiB --slots 64 --replica-mbit 10 --buffer-ms 50 --mtu 1500 "
            "--rate 0.3 --request-blocks 8 --mix 1:0 --plain-keys --warmup 1 --seconds 40",
        ),
        case("K37", "failed", f"{SMALL} --node-mbit 80 --rate 380 --think 2 --seconds 30"),
        case(
            "K405",
            "failed",
            "--replicas 2 --ranks 8 --slice-bytes 16KiB --request-blocks 3 --prompt-blocks 1 "
            "--slots 4096 --rate 27000 --warmup 1 --seconds 3",
        ),
    ],
)
def test_a_run_keeps_the_rule(rule, options, faults):
    result = json.loads(
        kvpact(f"bench --json {options}", *["--faults", faults] * bool(faults)).stdout
    )
    assert result["checks"][rule]["violations"] == 0, result["checks"][rule]


@pytest.mark.parametrize(
    "drill",
    [
        pytest.param(
            "full-link --replicas 2 --ranks 2 --slice-bytes 64KiB --link-rate 20MB",
            id="K35",
            marks=known("K35"),
        ),
        pytest.param("flapping --replicas 8 --ranks 2", id="K39", marks=known("K39")),
    ],
)
def test_a_drill_meets_its_targets(drill):
    assert "MISSED" not in kvpact(f"drill {drill}").stdout


@known("K18")
def test_a_node_on_a_shared_core_answers_while_thousands_dial_it(cluster):
    node, core = cluster.node(), {min(os.sched_getaffinity(0))}
    os.sched_setaffinity(node.process.pid, core)
    for _ in range(8):
        rival = cluster.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        cluster.callback(rival.kill)
        os.sched_setaffinity(rival.pid, core)
    callers = threading.Thread(target=connect, args=(node.address, 900), daemon=True)
    waits_s = []
    with RawClient(node.address) as client:
        callers.start()
        while callers.is_alive() and len(waits_s) < 2000:
            began_s = time.monotonic()
            client.ask(Ping(1))
            waits_s.append(time.monotonic() - began_s)
    assert max(waits_s) < NODE_SILENCE_S


@known("K30")
def test_reloads_end_within_20_ms_of_their_deadline(cluster):
    replica = cluster.replica(ranks=8, slots=64, slice_bytes=2 << 20)
    keys, late_s = [b"%d" % n for n in range(3)], []
    replica.run("offload", keys, range(3))
    for _ in range(200):
        began_s = time.monotonic()
        replica.run("reload", keys * 20, range(60), deadline_s=0.01)
        late_s.append(time.monotonic() - began_s - 0.01)
    assert max(late_s) < 0.02
