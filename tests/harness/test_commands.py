"""The commands, run as a user runs them, on real processes."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time

import msgspec
import numpy as np
import psutil
import pytest
from cluster import reserved_address

from kvpact.crashpoints import EXECUTOR_POINTS, NODE_POINTS
from kvpact.harness.checks import check_history
from kvpact.harness.cluster.process import is_running
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import load

KVPACT = [sys.executable, "-m", "kvpact"]
SMALL = "--ranks 2 --store-nodes 2 --capacity 16MiB --slice-bytes 5000"
APART = "--ranks 3 --replica-machines 3"


def kvpact(words, *more, expect=0):
    command = [*KVPACT, *words.split(), *map(str, more)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=110)
    assert result.returncode == expect, result.stdout + result.stderr
    return result


def bench(words, *more):
    shape = "" if "--trace" in words else "--request-blocks 8"
    return json.loads(kvpact(f"bench --json {SMALL} {shape} {words}", *more).stdout)


@contextlib.contextmanager
def started(words, *more):
    command = [*KVPACT, *words.split(), *map(str, more)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(
    ("keys", "rules"),
    [
        ("", ("damaged", "unreadable", "unmatched", "other_keys")),
        ("--ids none", ("damaged", "unreadable", "unmatched", "other_keys", "taken_for_sick")),
        ("--plain-keys --ids none", ("damaged", "rewritten", "unreadable")),
    ],
)
def test_a_run_is_reported_checked_and_drawn(tmp_path, keys, rules):
    report = bench(f"--replicas 2 --seconds 1.5 --think 0.1 {keys} --history", tmp_path / "h")
    assert report["stored_ratio"] == 1
    assert 0.5 < report["hit_ratio"] <= 1 and report["hit_per_s"] > 0
    assert report["cpu_s_per_gb"] > 0 and report["driver_cpu_s"] > 0
    assert all(report["checks"][rule]["checked"] for rule in rules)
    checked = {rule: tally["checked"] for rule, tally in report["checks"].items()}
    assert checked["other_write"] == checked["unstored"] > 0  # every hit was by an exact key
    assert json.loads(kvpact("check --json", tmp_path / "h").stdout) == report
    kvpact("timeline", tmp_path / "h", "-o", tmp_path / "run.svg")
    assert "prefix hits" in (tmp_path / "run.svg").read_text()


def test_a_trace_reloads_its_stored_prefix_and_offloads_the_rest(tmp_path):
    chains = [[1, 2, 3], [1, 2, 4, 5], [1, 2, 4, 6, 7], [9]]
    lines = [json.dumps({"timestamp": 6000 * n, "hash_ids": ids}) for n, ids in enumerate(chains)]
    (tmp_path / "t").write_text("\n".join(lines))
    report = bench("--replicas 2 --speed 10 --seconds 1.5 --trace", tmp_path / "t")
    assert (sum(report["series"]["stored"]), sum(report["series"]["hit"])) == (7, 5)
    assert report["hit_ratio"] == report["ideal_hit_ratio"] == 5 / 12


def test_a_request_may_be_longer_than_an_operation(tmp_path):
    lines = [{"timestamp": ms, "hash_ids": [*range(n)]} for ms, n in ((0, 4200), (2500, 4300))]
    (tmp_path / "t").write_text("\n".join(map(json.dumps, lines)))
    small = "--ranks 2 --store-nodes 2 --capacity 64MiB --slice-bytes 64"
    series = json.loads(kvpact(f"bench --json {small} --trace", tmp_path / "t").stdout)["series"]
    assert (sum(series["stored"]), sum(series["prefix_hits"])) == (4300, 4200)


def test_a_store_that_is_not_there_is_named_in_one_line():
    with reserved_address() as address:
        (line,) = kvpact(f"bench {SMALL} --store {address}", expect=2).stderr.splitlines()
    assert address in line and "refused" in line


def test_check_fails_on_a_bad_history(story, tmp_path):
    from kvpact.harness.history.file import save

    story.reload(2, [1], [999])
    save(story.history(), tmp_path / "h")
    assert "BROKEN" in kvpact("check", tmp_path / "h", expect=1).stdout


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("--mix 0:5", "at least 1% offloads"),
        ("--trace /no/such/file", "cannot read /no/such/file"),
        ("--history /no/such/folder/h", "folder that exists"),
        ("--capacity 1MiB", "at least one block"),
        ("--capacity 900GiB --store-nodes 1000", "GiB is available"),
        ("--workload race --mix 1:1", "--mix is for the chat or prompt workload"),
        ("--prompt-blocks 900", "raise --request-blocks"),
        ("--valkey v --data-dir d", "--data-dir is for the kvpact nodes"),
        ("--replica-machines 9", "at most the number of ranks, 8"),
        ("--disk-write-share 0.1", "need --disk-capacity"),
        ("--disk-capacity 1GiB --valkey v", "--disk-capacity is for the kvpact nodes"),
        ("--disk-capacity 1GiB --disk-dir /no/such/folder", "is no folder"),
        ("--machine a", "needs --rank-machines"),
    ],
)
def test_bad_options_are_refused_by_name(words, message):
    assert message in kvpact(f"bench {words}", expect=2).stderr


@pytest.mark.parametrize("words", ["bench --trace", "bench --store", "up --data-dir"])
def test_an_empty_value_does_not_pass_for_an_absent_option(words):
    assert f"{words.split()[1]}: it is empty" in kvpact(words, "", expect=2).stderr


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_the_command_even_while_paused(number):
    faults = "0 pause node:0; 0 pause rank:0.1; 0 partition node:1"
    with started(f"bench {SMALL} --seconds 60 --faults", faults) as process:
        assert any("blocks/s" in line for line in process.stderr)
        family = psutil.Process(process.pid).children(recursive=True)
        shared = [m.path for p in family for m in p.memory_maps() if m.path.startswith("/dev/shm")]
        process.send_signal(number)
        process.wait(20)
    deadline = time.monotonic() + 10
    while (left := [p for p in family if is_running(p)]) and time.monotonic() < deadline:
        time.sleep(0.05)
    for stray in left:
        stray.kill()
    assert len(family) >= 7 and not left
    assert not any(map(os.path.exists, shared))


def test_up_serves_a_bench_until_interrupted():
    with started("up --store-nodes 2 --capacity 16MiB --first-port 0") as process:
        store = process.stdout.readline().strip().removeprefix("store=")
        assert bench(f"--seconds 0.5 --store {store}")["stored_ratio"] == 1
        nodes = psutil.Process(process.pid).children()
        process.send_signal(signal.SIGINT)
        assert process.wait(20) == 0
    assert len(nodes) == 2 and not any(map(is_running, nodes))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("store", "rule"),
    [("--plain-keys", "other_write"), pytest.param("--etcd", "unmatched", marks=pytest.mark.etcd)],
)
def test_replicas_that_span_machines_merge_into_one_history(tmp_path, store, rule):
    if store == "--etcd" and not shutil.which("etcd"):
        pytest.skip("etcd is not on PATH")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = min(probe.getsockname()[1], 65000)
    common = f"bench {SMALL} --replicas 3 --seconds 3 --rank-machines 127.0.0.[2-3]"
    start_at = time.time() + (20 if store == "--etcd" else 8)
    common += f" --store-machines 127.0.0.4 --first-port {port} --start-at {start_at} {store}"
    with contextlib.ExitStack() as stack:
        machines = [
            stack.enter_context(started(f"{common} --machine {host} --history", tmp_path / host))
            for host in ("127.0.0.2", "127.0.0.3", "127.0.0.4")
        ]
        assert [machine.wait(60) for machine in machines] == [0, 0, 0]
    report = json.loads(kvpact("check --json", tmp_path).stdout)
    assert (report["missing_ranks"], report["stored_ratio"], report["clock_skew_ms"]) == (0, 1, 100)
    assert report["checks"][rule]["checked"] > 0


@pytest.mark.slow
@pytest.mark.parametrize(
    "fault",
    [
        "partition node:0",
        "partition node:0 way=out",
        "partition rank:0.2",
        "partition rank:0.2 way=in",
        "partition leader:0 way=out",
        "partition rank:0.1 from=store",
        "pause machine:0.1",
        "pause scheduler:0.1",
        "kill leader:0",
        "kill node:1",
    ],
)
def test_a_fault_bites_and_the_replica_recovers(fault):
    report = bench(f"{APART} --seconds 14 --plain-keys --faults", f"1 {fault} for=3")
    series = report["series"]
    assert series["failed"][2] + series["refused"][2] > 0
    assert series["failed"][13] + series["refused"][13] == 0 < series["stored"][13]


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["slow rank:0.2 delay=0.1", "throttle node:* share=0.1"])
def test_slowness_shows_in_the_wait(fault):
    assert bench(f"{APART} --seconds 3 --faults", f"0 {fault}")["reload_p99_ms"] > 50


@pytest.mark.slow
@pytest.mark.parametrize(
    ("target", "points"),
    [("rank:0.0", EXECUTOR_POINTS), ("executor:0.0", EXECUTOR_POINTS), ("node:0", NODE_POINTS)],
)
def test_every_crash_point_is_reached_and_survived(tmp_path, target, points):
    lines = [f"{1 + 6 * n} crash {target} point={point} for=0" for n, point in enumerate(points)]
    seconds = 6 * len(points)
    bench(f"{APART} --seconds {seconds} --history", tmp_path / "h", "--faults", ";".join(lines))
    assert [fault.options["reached"] for fault in load(tmp_path / "h").faults] == ["yes"] * len(
        points
    )


@pytest.mark.slow
def test_retire_drops_the_generation_that_the_replicas_left(tmp_path):
    schedule = "1 switch replica:*; 2 retire replica:1"
    words = f"bench {SMALL} --request-blocks 8 --replicas 2 --seconds 6 --history"
    result = kvpact(words, tmp_path / "run", "--faults", schedule)
    history = load(tmp_path / "run")
    assert f"retired '{history.plan.name}-0' on 2 of 2 nodes" in result.stderr
    assert history.faults[-1].options == {"confirmed": "yes", "number": "0"}


@pytest.mark.slow
def test_a_restored_directory_brings_no_retired_block_back(tmp_path):
    faults = "1.5 backup node:*; 2 retire replica:0 generation=current; 5 restore node:*"
    report = bench("--replicas 2 --seconds 10 --think 5 --data-dir", tmp_path, "--faults", faults)
    assert report["faults"] == 5 and report["checks"]["retired"]["checked"] > 0


@pytest.mark.parametrize(
    "schedule", ["2 retire replica:0", "1 switch replica:0; 2 retire replica:0"]
)
def test_a_generation_in_use_is_not_retired(schedule):
    result = kvpact(f"bench {SMALL} --replicas 2 --faults", schedule, expect=2)
    assert "every replica must switch" in result.stderr


@pytest.mark.parametrize(
    ("words", "schedule", "message"),
    [
        ("--data-dir d", "1 readdress node:0", "need --etcd"),
        ("--etcd", "1 readdress node:0", "needs --data-dir"),
        ("", "1 hang disk:0", "needs --disk-capacity"),
        ("--data-dir d", "1 backup node:1; 2 restore node:0", "needs an earlier `backup node:0`"),
    ],
)
def test_a_fault_of_a_volume_says_what_it_needs(words, schedule, message):
    assert message in kvpact(f"bench {SMALL} {words} --faults", schedule, expect=2).stderr


def test_a_rolling_switch_empties_each_replicas_view():
    report = bench("--replicas 2 --seconds 4 --think 1 --faults", "2 switch replica:* over=1")
    assert report["faults"] == 2 and report["checks"]["old_bytes"]["checked"] > 0
    series = report["series"]
    assert series["wanted"][2] - series["prefix_hits"][2] > 0 < series["stored"][3]


@pytest.mark.slow
def test_faults_are_recorded_as_they_really_held(tmp_path):
    faults = "0.5 kill node:0; 1 pause node:0 for=1; 2 restart node:0"
    bench("--seconds 8 --history", tmp_path / "h", "--faults", faults)
    kill, restart = load(tmp_path / "h").faults
    assert (kill.action, restart.action) == ("kill", "restart")
    assert kill.until_s == pytest.approx(restart.until_s)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("ids", "machines"), [("matches", 5), ("none", 5), ("none", 1), ("matches", 2)]
)
def test_random_faults_break_no_promise(ids, machines):
    shape = f"--replicas 2 --ranks 5 --replica-machines {machines}"
    report = bench(f"{shape} --seconds 42 --faults random:2 --ids {ids}")
    assert report["faults"] > 10 and report["checks"]["replica_stuck"]["checked"] > 0


@pytest.mark.parametrize("store", ["", pytest.param("--etcd", marks=pytest.mark.etcd)])
def test_the_history_names_the_node_that_really_holds_each_block(tmp_path, store):
    words = f"--store-nodes 5 --seconds 2 --prompt-share 0 {store} --history"  # a prompt has copies
    bench(words, tmp_path / "h")
    history = load(tmp_path / "h")
    blocks = check_history(history)[1].blocks
    named = np.bincount(blocks["node"][blocks["verdict"] == t.STORED], minlength=5).tolist()
    nodes = history.nodes
    assert named == [nodes["published"][nodes["node"] == node].max() for node in range(5)]


@pytest.mark.slow
def test_a_real_failure_is_excused_only_by_a_fault_on_its_own_node(tmp_path):
    words = "--store-nodes 5 --seconds 6 --rate 200 --history"
    bench(words, tmp_path / "h", "--faults", "2 pause node:0 for=3")
    history = load(tmp_path / "h")
    history.cores["busy_permille"] = 0
    history.faults = [msgspec.structs.replace(history.faults[0], index=1)]
    assert check_history(history)[0].rules["taken_for_sick"].violations
    history.faults = []
    assert check_history(history)[0].rules["failed"].violations


@pytest.mark.slow
@pytest.mark.etcd
@pytest.mark.parametrize("keys", ["", "--plain-keys"])
def test_no_work_depends_on_etcd(keys):
    words = f"bench --json {SMALL} {keys} --etcd --seconds 10 --rate 100 --faults".split()
    run = subprocess.run([*KVPACT, *words, "1 pause etcd:0-2 for=8"], capture_output=True)
    checks = json.loads(run.stdout)["checks"].values()
    broken = {tally["promise"] for tally in checks if tally["violations"]}
    assert not broken


@pytest.mark.slow
def test_a_deadline_ends_reads_that_a_paused_node_holds_up():
    report = bench("--seconds 4 --rate 200 --deadline 0.05 --faults", "2 pause node:0 for=0.3")
    assert report["causes"]["deadline"] > 0 and report["on_time_ratio"] < 1


@pytest.mark.slow
@pytest.mark.parametrize("ranks", [APART, "--ranks 3"])
def test_the_drill_of_a_rank_crash(ranks):
    output = kvpact(f"drill rank-crash {ranks} --slice-bytes 64KiB").stdout
    assert output.count("slices written") == output.count("failed after") == 3


@pytest.mark.slow
def test_the_demo():
    output = kvpact("demo").stdout
    assert "pause node:1" in output and "kill rank:0.5" in output
    assert output.count(" kept ") == 7
