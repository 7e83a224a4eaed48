import json
import signal
import subprocess
import sys
import time

import pytest
from cluster import eventually

from kvpact.cli import main
from kvpact.cli.status import _table
from kvpact.cli.survey import NodeStatus, StoreStatus, Survey, _measured
from kvpact.protocol.queries import NodeStats

KEYS = [b"%d" % number for number in range(16)]


def status(store, *flags):
    return main(["status", "--store", store, "--interval", "0.05", *flags])


def test_rates_fill_and_eviction_age_and_no_rates_across_a_restart(cluster):
    node = cluster.node("64KiB")
    replica, survey = cluster.replica(ranks=1), Survey(cluster.store, 10)
    (before,) = survey.look().nodes
    assert (before.fill, before.rates, before.stats["eviction_age_s"]) == (0, None, None)
    for prefix in (b"a", b"b"):
        assert all(replica.run("offload", [prefix + key for key in KEYS], range(16)).ok)
    (after,) = survey.look().nodes
    gap_s = after.stats["uptime_s"] - before.stats["uptime_s"]
    assert after.rates["bytes_in"] * gap_s == pytest.approx(32 * 4096)
    assert after.rates["evicted"] * gap_s == pytest.approx(16)
    assert after.fill == 1
    assert 0 <= after.stats["eviction_age_s"] < gap_s
    node.kill()
    node.start()
    assert survey.look().nodes[0].rates is None


def test_it_tells_evicted_blocks_from_new_ones_and_what_a_larger_store_would_hit(cluster):
    node = cluster.node("128KiB")  # 32 blocks
    replica, survey = cluster.replica(ranks=1), Survey(cluster.store, 10)
    assert survey.look().hit_ratios == {}
    for turn in range(40):  # a loop over 80 blocks
        found = replica.run("match", [b"%d" % (turn % 10) + key for key in KEYS[:8]])
        if found.leading_hits < 8:
            assert all(replica.run("offload", found.keys, range(8)).ok)
    eventually(lambda: not node.stats().staged_writes)
    seen = survey.look()
    stats, ratios = seen.nodes[0].stats, seen.hit_ratios
    assert (stats["missed_new"], stats["missed_evicted"]) == (80, stats["published"] - 80)
    assert ratios["0.5"] <= ratios["1"] < 0.4 and ratios["4"] == pytest.approx(0.75, abs=0.03)
    headings, row, *_, last = _table(seen).splitlines()
    once_held = row[: headings.index("ONCE HELD") + len("ONCE HELD")].split()
    assert once_held[-1] == f"{stats['missed_evicted'] / stats['published']:.0%}"
    assert once_held[-2] != "0" and f"{ratios['4']:.1%} at four times" in last


def test_a_node_that_is_down_is_named_with_the_cause(cluster, capsys):
    well = cluster.node()
    assert status(cluster.store) == 0
    assert "1 of 1 nodes up; 0 B of 64.0 MiB" in capsys.readouterr().out
    dead, locked = cluster.node(), cluster.node("1MiB", env={"KVPACT_SECRET": "another"})
    dead.kill()
    assert status(cluster.store) == 1
    assert f"{dead.address} is down: connection refused" in capsys.readouterr().out
    assert status(cluster.store, "--json") == 1
    nodes = {node["address"]: node for node in json.loads(capsys.readouterr().out)["nodes"]}
    assert nodes[well.address]["health"] == "ok"
    assert "wrong secret" in nodes[locked.address]["cause"]


@pytest.mark.slow
def test_a_node_that_seldom_runs_is_slow_until_it_has_run_for_a_while(cluster, capsys):
    _, throttled = cluster.node(), cluster.node()
    for _ in range(12):
        throttled.pause()
        time.sleep(0.3)
        throttled.resume()
        time.sleep(0.05)
    assert status(cluster.store) == 1
    output = capsys.readouterr().out
    assert f"{throttled.address} is slow: " in output and output.count(" is slow") == 1
    assert throttled.stats().stalled_s > 12 * 0.25
    eventually(lambda: status(cluster.store) == 0, 30)


def test_each_direction_of_a_link_is_busy_only_with_its_own_work(cluster):
    node = cluster.node()
    replica = cluster.replica(ranks=1, slice_bytes=2 << 20)
    assert all(replica.run("offload", KEYS, range(16)).ok)
    offloaded = node.stats()
    assert 0 == offloaded.busy_out_s < offloaded.busy_in_s < offloaded.uptime_s
    assert all(replica.run("reload", KEYS, range(16)).ok)
    reloaded = node.stats()
    assert reloaded.busy_out_s > 0 and reloaded.busy_in_s == offloaded.busy_in_s


def test_a_node_that_sheds_is_overloaded_and_its_load_is_shown():
    earlier = NodeStats(capacity_bytes=1, uptime_s=1, shed_in=5, shed_out=5)
    later = NodeStats(1, uptime_s=3, shed_in=12, shed_out=5, busy_in_s=2, busy_out_s=0.5)
    later.wait_in_s = 0.4
    table = _table(StoreStatus([_measured(NodeStatus("a:1"), later, earlier)]))
    assert "a:1 100% 25% 400 ms 0 ms 3.5 0%" in " ".join(table.split())
    assert "a:1 is overloaded: its link is full, so it sheds offloads\n" in table


def test_watching_follows_a_pause_until_interrupted(cluster):
    node = cluster.node()
    command = [sys.executable, "-m", "kvpact", "status", "--store", node.address, "--json"]
    command += ["--watch", "--interval", "0.05", "--timeout", "0.3"]
    watcher = cluster.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    cluster.callback(watcher.kill)
    healths = (json.loads(line)["nodes"][0]["health"] for line in watcher.stdout)
    for change, health in ((node.resume, "ok"), (node.pause, "down"), (node.resume, "ok")):
        change()
        assert health in healths
    watcher.send_signal(signal.SIGINT)
    assert watcher.wait(10) == 130


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["valkey://127.0.0.1:6379"], "valkey-cli INFO"),
        (["nowhere"], "HOST:PORT"),
        (["127.0.0.1:7400", "--interval", "nan"], "--interval is 0.05 to 3600"),
    ],
)
def test_bad_input_is_named(capsys, arguments, message):
    assert status(*arguments) == 2
    assert message in capsys.readouterr().err
