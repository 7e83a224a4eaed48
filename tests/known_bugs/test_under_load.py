"""Open bugs that were seen under load. See docs/known-issues.md.

Most were seen in a fleet, or once. Each test comes as near to that run as one machine allows, and
asserts the promise. So it may pass, and that does not show that the bug is gone. They overload the
machine on purpose, so a run that breaks down shows nothing either way, and is skipped.
"""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest
from open_bugs import open_bug, promised
from raw import RawClient

from benchmarks.handshakes import connect
from kvpact.net.address import TCP_RTO_MIN_US
from kvpact.protocol.messages import Ping
from kvpact.timing import NODE_SILENCE_S

pytestmark = pytest.mark.timeout(300)
ROOT = Path(__file__).parents[2]
SMALL = "--store-nodes 3 --replicas 3 --ranks 2 --slice-bytes 32KiB --slots 2048 --warmup 4"
NEARLY_FULL = f"{SMALL} --node-mbit 200 --rate 960 --request-blocks 100 --think 2"
# With an executor for each rank, 64 connections overflow the link's queue.
ONE_LINK = (
    "--replica-machines 8 --store-nodes 8 --slots 64 "
    "--rate 2 --steady --request-blocks 8 --mix 1:0 --plain-keys --warmup 1 --seconds 12"
)


def known(bug):
    return open_bug(bug, strict=False)


def kvpact(words, *more):
    command = [sys.executable, "-m", "kvpact", *words.split(), *more]
    done = subprocess.run(command, capture_output=True, text=True, cwd=ROOT)
    if done.returncode not in (0, 1) or not done.stdout:
        pytest.skip(f"the scene failed: {done.stderr[-2000:]}")
    return done


def bench(options, *more):
    return json.loads(kvpact(f"bench --json {options}", *more).stdout)


def case(bug, rule, options, faults="", marks=()):
    return pytest.param(rule, options, faults, id=bug, marks=[known(bug), *marks])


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
        case("K36", "taken_for_sick", f"{ONE_LINK} --replica-mbit 40 --slice-bytes 1MiB"),
        case(
            "K320",
            "taken_for_sick",
            f"{ONE_LINK} --replica-mbit 4 --slice-bytes 256KiB --buffer-ms 50 --mtu 1500",
        ),
        case("K37", "failed", f"{SMALL} --node-mbit 80 --rate 380 --think 2 --seconds 30"),
        case(
            "K405",
            "failed",
            "--ranks 2 --slice-bytes 16KiB --request-blocks 3 --prompt-blocks 1 "
            "--slots 4096 --rate 9000 --warmup 2 --seconds 5",
            marks=[pytest.mark.cores(4)],  # two would be full, which excuses every refusal
        ),
    ],
)
def test_a_run_keeps_the_rule(rule, options, faults):
    check = bench(options, *["--faults", faults] * bool(faults))["checks"][rule]
    promised(check["violations"] == 0, check)


# Before Linux 6.15, a socket cannot have lost packets repeated sooner.
OLDER_KERNEL = """
#include <errno.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int sock, int level, int option, const void *value, socklen_t size) {
    if (level != IPPROTO_TCP || option != UNKNOWN)
        return syscall(SYS_setsockopt, sock, level, option, value, size);
    errno = ENOPROTOOPT;
    return -1;
}
"""


@known("K36")
@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_lost_packets_make_no_node_seem_sick_on_an_older_kernel(tmp_path, monkeypatch):
    library = tmp_path / "older_kernel.so"
    build = f"cc -shared -fPIC -DUNKNOWN={TCP_RTO_MIN_US} -x c - -o".split()
    subprocess.run([*build, library], input=OLDER_KERNEL, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library), prepend=":")
    options = (
        f"{SMALL} --replica-machines 2 --store-nodes 6 --node-mbit 200 --loss 0.1 "
        "--mtu 1500 --rate 300 --request-blocks 8 --seconds 20"
    )
    test_a_run_keeps_the_rule("taken_for_sick", options, faults="")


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
    done = kvpact(f"drill {drill}")
    promised("MISSED" not in done.stdout, done.stdout)
    if done.returncode:
        pytest.skip(f"the scene failed: {done.stdout[-1000:]}{done.stderr[-1000:]}")


CROWD = """
import resource, sys
from benchmarks.handshakes import connect
_, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
connect(sys.argv[1], 2000)
"""


def start(cluster, code, *arguments):
    command = [sys.executable, "-c", code, *arguments]
    process = cluster.enter_context(subprocess.Popen(command, cwd=ROOT))
    cluster.callback(process.kill)
    return process


def keep_busy(cluster, core, rivals):
    for _ in range(rivals):
        os.sched_setaffinity(start(cluster, "while True: pass").pid, {core})


@known("K18")
def test_a_node_on_a_shared_core_answers_while_thousands_dial_it(cluster):
    node, core = cluster.node(), min(os.sched_getaffinity(0))
    os.sched_setaffinity(node.process.pid, {core})
    keep_busy(cluster, core, rivals=24)
    callers, waits_s = start(cluster, CROWD, node.address), []
    while not waits_s or (callers.poll() is None and sum(waits_s) < 15):
        began_s = time.monotonic()
        # Only those who dial meet the silence. A dial that fails counts by how long it took.
        with suppress(OSError), RawClient(node.address) as client:
            client.ask(Ping(1))
        waits_s.append(time.monotonic() - began_s)
    promised(max(waits_s) < NODE_SILENCE_S, max(waits_s))


@known("K18")
def test_it_answers_on_an_open_link_meanwhile(cluster):
    node, core = cluster.node(), min(os.sched_getaffinity(0))
    os.sched_setaffinity(node.process.pid, {core})
    keep_busy(cluster, core, rivals=8)
    callers = threading.Thread(target=connect, args=(node.address, 900), daemon=True)
    waits_s = []
    with RawClient(node.address) as client:
        callers.start()
        while not waits_s or (
            callers.is_alive() and len(waits_s) < 2000 and waits_s[-1] < NODE_SILENCE_S
        ):
            began_s = time.monotonic()
            with suppress(TimeoutError):  # which counts by how long it took
                client.ask(Ping(1))
            waits_s.append(time.monotonic() - began_s)
    promised(max(waits_s) < NODE_SILENCE_S, max(waits_s))


@known("K30")
def test_reloads_end_within_20_ms_of_their_deadline(cluster):
    replica = cluster.replica(ranks=8, slots=64, slice_bytes=2 << 20)
    keys, late_s = [b"%d" % n for n in range(3)], []
    replica.run("offload", keys, range(3))
    for core in os.sched_getaffinity(0):
        keep_busy(cluster, core, rivals=8)
    while len(late_s) < 200 and sum(late_s) < 3:
        began_s = time.monotonic()
        replica.run("reload", keys * 20, range(60), deadline_s=0.01)
        late_s.append(time.monotonic() - began_s - 0.01)
    promised(max(late_s) < 0.02, max(late_s))
