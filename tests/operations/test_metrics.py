import json
import math
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

import pytest
from cluster import eventually
from prometheus_client.parser import text_string_to_metric_families

from kvpact.cli import main
from kvpact.net.address import split_address

ROOT = Path(__file__).parents[2]
KEYS = [b"a private prompt %d" % number for number in range(4)]


def get(address, path="/metrics"):
    with build_opener(ProxyHandler({})).open(f"http://{address}{path}", timeout=15) as response:
        return response.read().decode()


def value(address, name, **labels):
    found = [
        sample.value
        for family in text_string_to_metric_families(get(address))
        for sample in family.samples
        if sample.name == name and labels.items() <= sample.labels.items()
    ]
    return sum(found) if found else None


@pytest.fixture
def watched(cluster):
    """A node and a replica that has used it, with the addresses of their metrics."""
    node = cluster.node("1MiB", "--metrics", "0")
    address = re.search(r"http://(.*)/", node.process.stdout.readline().decode())[1]
    replica = cluster.replica(ranks=2, metrics=0)
    assert all(replica.run("offload", KEYS[:3], range(3)).ok)
    assert replica.run("reload", KEYS, range(4)).leading_hits == 3
    return node, address, replica, replica.ranks[1].metrics_address


def test_the_counts_are_what_happened_and_name_nothing_private(watched):
    _, node, _, rank = watched
    assert value(node, "kvpact_node_received_bytes_total") == 3 * 2 * 4096
    assert value(node, "kvpact_node_hits_total") == value(node, "kvpact_node_blocks") == 3
    assert value(node, "kvpact_node_missed_new_blocks_total") == 3
    assert value(node, "kvpact_node_hit_ratio", capacity_scale="2") == 0.5
    assert value(rank, "kvpact_rank_blocks_total", verdict="stored", rank="1") == 3
    assert value(rank, "kvpact_rank_blocks_total", kind="reload", reason="absent") == 1
    assert value(rank, "kvpact_rank_operation_seconds_count", kind="reload") == 1
    assert value(rank, "kvpact_rank_operation_seconds_sum", kind="reload") > 0
    assert value(rank, "kvpact_rank_ready") == 1
    for address in (node, rank):
        assert address.startswith("127.0.0.1:")
        assert not re.search(f"prompt|{KEYS[0].hex()}|g1|test-model", get(address))


def test_a_pause_shows_as_stalled_time(watched):
    node, address, _, _ = watched
    before_s = value(address, "kvpact_node_stalled_seconds_total")
    node.pause()
    time.sleep(0.3)
    node.resume()
    eventually(lambda: value(address, "kvpact_node_stalled_seconds_total") > before_s + 0.25)
    assert value(address, "kvpact_node_shed_jobs_total", direction="in") == 0


def store_a_chain(replica):
    """Asks for 3 blocks and finds none, stores them, and then asks for 4 and finds those."""
    assert all(replica.run("offload", replica.run("match", KEYS[:3]).keys, range(3)).ok)
    assert replica.run("match", KEYS).leading_hits == 3


def test_prefix_hits_and_a_retired_generation_show(watched):
    node, address, replica, rank = watched

    def gauges():
        names = ("ready", "generation_retired", "generation_private")
        return [value(rank, f"kvpact_rank_{name}") for name in names]

    store_a_chain(replica)
    assert [value(rank, f"kvpact_rank_prefix_{name}_total") for name in ("blocks", "hits")] == [
        7,
        3,
    ]
    assert gauges() == [1, 0, 0]
    assert main(["retire", "g1", "--force", "--store", node.address]) == 0
    assert value(address, "kvpact_node_revocations") == 1
    replica.run("offload", KEYS, range(4), if_absent=True)
    eventually(lambda: gauges() == [0, 1, 0])
    for executor in replica.ranks:
        executor.switch_generation("g2")
    eventually(lambda: gauges() == [1, 0, 0])


def test_a_private_generation_shows(cluster):
    (rank,) = cluster.replica(ranks=1, metrics=0).ranks
    assert value(rank.metrics_address, "kvpact_rank_generation_private") == 0
    rank.switch_generation(None)
    eventually(lambda: value(rank.metrics_address, "kvpact_rank_generation_private") == 1)
    eventually(lambda: value(rank.metrics_address, "kvpact_rank_ready") == 1)


@pytest.mark.etcd
def test_a_node_without_etcd_serves_and_says_so(cluster, tmp_path):
    etcd = cluster.add_etcd([cluster.address()], tmp_path)
    (member,) = etcd.members.values()
    member.start()
    node = cluster.node("1MiB", "--metrics", "0", "--join", f"etcd://{etcd.addresses[0]}/store")
    address = re.search(r"http://(.*)/", node.process.stdout.readline().decode())[1]

    def gauges():
        return [value(address, f"kvpact_node_{name}") for name in ("serving", "isolated")]

    eventually(lambda: gauges() == [1, 0] and value(address, "kvpact_node_map_version"), 30)
    eventually(lambda: value(address, "kvpact_node_handing_over") == 0)
    member.kill()
    eventually(lambda: gauges() == [1, 1], 30)
    member.start()
    eventually(lambda: gauges() == [1, 0], 30)


def test_a_replica_is_labelled_by_the_name_that_it_is_given(cluster, monkeypatch):
    cluster.node()
    monkeypatch.setenv("KVPACT_REPLICA", "chat-3")
    for executor in cluster.replica(ranks=2, metrics=0).ranks:
        assert value(executor.metrics_address, "kvpact_rank_ready", replica="chat-3") == 1


def test_a_dead_node_shows(watched):
    node, _, replica, rank = watched
    assert value(rank, "kvpact_rank_node_share") is None
    node.kill()
    eventually(lambda: not any(executor.stats().ready for executor in replica.ranks))
    assert value(rank, "kvpact_rank_node_share", node=node.address) == 0
    assert (value(rank, "kvpact_rank_ready"), value(rank, "kvpact_rank_pressure")) == (0, 1)
    replica.run("lookup", KEYS)
    assert value(rank, "kvpact_rank_refusals_total", pressure="store_unhealthy") == 1


def test_the_address_and_the_counts_outlast_an_executor_and_end_with_the_rank(watched):
    _, _, replica, rank = watched
    pid = replica.ranks[1].stats().executor_pid
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: replica.ranks[1].stats().executor_pid != pid)
    assert value(rank, "kvpact_rank_executor_restarts_total") == 1
    assert value(rank, "kvpact_rank_blocks_total", verdict="stored") == 3
    replica.close()
    socket.create_server(split_address(rank)).close()


def test_a_silent_or_confused_scraper_holds_nothing_up(watched, capfd):
    _, node, replica, rank = watched
    for address in (node, rank):
        with socket.create_connection(split_address(address)):
            with socket.create_connection(split_address(address)) as confused:
                confused.sendall(b"\x16\x03\x01 no HTTP\r\n\r\n")
            assert replica.run("lookup", KEYS).leading_hits == 3
            assert "kvpact_" in get(address)
    assert not capfd.readouterr().err


def test_the_scheduler_gains_no_thread_and_nobody_imports_prometheus_unasked(cluster):
    threads = threading.active_count()
    assert value(
        cluster.replica(ranks=1, metrics=":0").ranks[0].metrics_address, "kvpact_rank_ready"
    )
    assert threading.active_count() == threads
    modules = "kvpact, kvpact.executor.service, kvpact.node.serve.node, kvpact.cli.store"
    check = f"import sys, {modules}; assert 'prometheus_client' not in sys.modules"
    subprocess.run([sys.executable, "-c", check], check=True)


def test_a_bad_or_taken_address_is_refused_at_once(cluster):
    taken = cluster.node().address
    with pytest.raises(OSError, match=f"cannot serve metrics on {taken}: Address already"):
        cluster.replica(ranks=1, metrics=taken)
    for bad in ("", "localhost", 70000, -1, True, "http://localhost:9400"):
        with pytest.raises(ValueError, match="HOST:PORT"):
            cluster.replica(ranks=1, metrics=bad)


def test_the_manual_lists_every_metric(watched):
    _, node, _, rank = watched
    manual = (ROOT / "docs/operations.md").read_text()
    names = re.findall(r"# TYPE kvpact_(?:node|rank)_(\w+)", get(node) + get(rank))
    assert len(names) > 20
    assert [name for name in names if f"`{name}" not in manual] == []


@pytest.mark.prometheus
@pytest.mark.slow
class TestWithPrometheus:
    def test_the_rules_pass_their_own_tests(self):
        for check in ("check config prometheus.yml", "test rules alerts.test.yml"):
            subprocess.run(["promtool", *check.split()], cwd=ROOT / "deploy", check=True)

    def test_promtool_finds_no_fault_and_the_rules_name_real_metrics(self, watched):
        _, node, _, rank = watched
        texts = [get(node), get(rank)]
        for text in texts:
            subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        for name in re.findall(r"kvpact_\w+", (ROOT / "deploy/alerts.yml").read_text()):
            assert re.search(rf"^(# TYPE )?{name}[ {{]", "".join(texts), re.MULTILINE), name

    def test_a_server_scrapes_draws_every_panel_and_alerts(self, cluster, watched, tmp_path):
        node, node_address, replica, _ = watched
        config = (ROOT / "deploy/prometheus.yml").read_text().replace("15s", "1s")
        alerts = (ROOT / "deploy/alerts.yml").read_text()
        (tmp_path / "alerts.yml").write_text(re.sub(r"(offset \d)m", r"\1s", alerts))
        targets = [node_address, *(executor.metrics_address for executor in replica.ranks)]
        (tmp_path / "config.yml").write_text(
            re.sub(r"127\.0\.0\.1:\d+", lambda _: targets.pop(0), config)
        )
        web = cluster.address()
        command = ["prometheus", "--config.file=config.yml", f"--web.listen-address={web}"]
        server = subprocess.Popen([*command, "--storage.tsdb.path=data"], cwd=tmp_path)
        cluster.enter_context(server)
        cluster.callback(server.kill)

        def query(expression):
            with suppress(OSError):
                reply = json.loads(get(web, "/api/v1/query?" + urlencode({"query": expression})))
                return [float(series["value"][1]) for series in reply["data"]["result"]]

        eventually(lambda: query("sum(up)") == [3], 60)
        assert query('kvpact_rank_blocks_total{verdict="hit"}') == [3, 3]
        assert query("kvpact_node_sent_slices_total") == [6]
        assert query("ALERTS") == []
        panels = json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]
        queries = {
            (panel["title"], target["refId"]): target["expr"].replace("$__rate_interval", "1m")
            for panel in panels
            for target in panel["targets"]
        }
        store_a_chain(replica)
        saved = "Blocks that the store saves"
        eventually(lambda: query(queries[saved, "B"]) == [pytest.approx(3 / 7)], 30)
        assert query(queries[saved, "A"]) == [0]  # as when the engine has the blocks itself
        assert replica.run("reload", KEYS[:2], range(2)).leading_hits == 2
        # Prometheus extrapolates a counter that did not start at 0 a little further.
        eventually(lambda: query(queries[saved, "A"]) == [pytest.approx(2 / 7, 0.1)], 30)
        assert query(queries["Blocks on time", "A"]) == [1]
        node.pause()
        replica.run("reload", KEYS[:2], range(2), deadline_s=0.05)
        node.resume()
        eventually(lambda: query(queries["Blocks on time", "A"]) == [pytest.approx(1 / 2, 0.1)], 30)
        assert query(queries["Nodes serving", "A"]) == [1]
        assert query(queries["Replicas not ready", "A"]) == [0]
        avoided = queries.pop(("Nodes that replicas avoid", "A"))
        for expression in queries.values():  # each target is scraped at a moment of its own
            eventually(lambda asked=expression: any(map(math.isfinite, query(asked) or ())))
        os.kill(replica.ranks[0].stats().executor_pid, signal.SIGKILL)
        node.kill()
        for alert in ("ExecutorRestarted", "NodeDown", "NodeAvoided", "ReplicaRefusesWork"):
            eventually(lambda alert=alert: query(f'ALERTS{{alertname="Kvpact{alert}"}}'), 30)
        assert query(avoided) == [1]
