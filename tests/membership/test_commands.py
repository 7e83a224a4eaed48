import contextlib
import json
import signal
import socket
import subprocess
import sys

import psutil
import pytest
from cluster import eventually

from kvpact import Reason
from kvpact.cli import main
from kvpact.cluster.map.registry import MAP, Change
from kvpact.cluster.operator import admin
from kvpact.store_option.locator import normalize_store

KEYS = [b"key-%d" % number for number in range(16)]


def test_a_location_has_one_spelling():
    assert normalize_store(" ETCD://B:2, a:1,b:2/Prod/\r\n") == "etcd://a:1,b:2/Prod"
    assert normalize_store("etcd://a:1/n/?nodes=D:4,c:3") == "etcd://a:1/n?nodes=c:3,d:4"


@pytest.mark.parametrize(
    "text",
    [
        "etcd://a:1",
        "etcd:///n",
        "etcd://a/n",
        "etcd://a:1/x/y",
        "etcd://u:p@a:1/n",
        "etcd://a:1/n?nodes=",
        "etcd://a:1/n?nodes=b",
        "etcd://a:1/n?seeds=b:2",
    ],
)
def test_a_bad_location_is_refused(text):
    with pytest.raises(ValueError, match="HOST:PORT"):
        normalize_store(text)


def test_a_fixed_list_loads_no_client_for_etcd():
    script = (
        "import sys, kvpact.executor.service, kvpact.node.serve.node;"
        "import kvpact.store_option.locator as l;"
        "l.normalize_store('a:1');"
        "assert 'kvpact.cluster.etcd.client' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", script], check=True)


def test_retire_on_a_fixed_list_names_the_nodes_it_missed_and_fails(cluster, capsys):
    reached, away = cluster.node(), cluster.node()
    old, new = cluster.replica(ranks=1), cluster.replica(ranks=1, generation="g2")
    for replica in (old, new):
        assert all(replica.run("offload", KEYS, range(16)).ok)
    assert main(["retire", "g1", "--force", "--store", cluster.store]) == 0
    assert not any(old.run("reload", KEYS, range(16)).ok)
    assert set(old.run("offload", KEYS, range(16)).reasons) == {Reason.RETIRED}
    assert all(new.run("reload", KEYS, range(16)).ok)

    away.kill()
    assert main(["retire", "g2", "--force", "--store", cluster.store]) == 1
    errors = capsys.readouterr().err
    assert away.address in errors and reached.address not in errors
    assert reached.stats().blocks == 0


def test_an_executor_says_why_it_has_no_map(store, cluster):
    replica = store.replica(ranks=1, ready=False)

    def cause(executor):
        with pytest.raises(TimeoutError) as raised:
            executor.wait_ready(0.1)
        return str(raised.value)

    eventually(lambda: "no node has joined" in cause(replica.ranks[0]))
    store.admin._etcd.commit(Change(put={MAP: b"somebody else's"}))
    eventually(lambda: "not a kvpact store's" in cause(replica.ranks[0]))
    lost = store.replica(ranks=1, ready=False, store=f"etcd://{cluster.address()}/n")
    eventually(lambda: "Connection refused" in cause(lost.ranks[0]))


def test_commands_fail_on_a_wrong_name_or_without_etcd(store, cluster, capsys, monkeypatch):
    assert main(["retire", "g1", "--store", store.url]) == 2
    assert "is its name right" in capsys.readouterr().err
    assert not store.admin.snapshot().log_head
    monkeypatch.setattr(admin, "ELECTION_S", 0)
    assert main(["retire", "g1", "--store", f"etcd://{cluster.address()}/n"]) == 2
    assert "Connection refused" in capsys.readouterr().err


def test_a_node_needs_an_address_that_executors_can_dial(store):
    command = [sys.executable, "-m", "kvpact", "store", "--listen", "127.0.0.1:0"]
    command += ["--join", store.url, "--advertise", "0.0.0.0:7400"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 2 and "cannot dial" in done.stderr


def two_free_ports(cluster):
    while True:
        port = int(cluster.address().rpartition(":")[2])
        following = cluster.enter_context(socket.socket())
        with contextlib.suppress(OSError):
            following.bind(("127.0.0.1", port + 1))
            following.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return str(port)


@pytest.mark.slow
@pytest.mark.etcd
def test_up_starts_etcd_and_keeps_blocks_across_a_restart(cluster, tmp_path):
    port = two_free_ports(cluster)
    command = [sys.executable, "-m", "kvpact", "up", "--etcd", "--nodes", "1", "--capacity", "1MiB"]
    command += ["--data-dir", tmp_path, "--first-port", port]
    for kind in ("offload", "reload"):
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                url = process.stdout.readline().strip().removeprefix("store=")
                children = psutil.Process(process.pid).children()
                replica = cluster.replica(ranks=1, store=url)
                assert url.startswith("etcd://") and all(replica.run(kind, KEYS, range(16)).ok)
                replica.close()
            finally:
                process.send_signal(signal.SIGINT)
        assert process.returncode == 0
        assert len(children) == 2 and not any(child.is_running() for child in children)


def test_membership_faults_need_etcd(capsys):
    assert main(["bench", "--faults", "1 drain node:0"]) == 2
    assert "need --etcd" in capsys.readouterr().err
    assert main(["bench", "--etcd", "--faults", "1 kill etcd:3"]) == 2
    assert "no etcd member 3" in capsys.readouterr().err


@pytest.mark.slow
@pytest.mark.etcd
def test_a_schedule_of_membership_faults_breaks_no_promise():
    faults = "1 join node:3; 2 drain node:0 for=1; 3 kill etcd:0 for=4; 11 pause node:1 for=14;"
    faults += "12 isolate node:2 for=15; 12 isolate replica:0 for=14.5"
    command = [sys.executable, "-m", "kvpact", "bench", "--etcd", "--json", "--faults", faults]
    command += ["--replicas=2", "--ranks=2", "--slice-bytes=256", "--capacity=32MiB"]
    command += ["--seconds=41", "--rewrite-share=0.3", "--plain-keys"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (report["violations"], report["faults"]) == (0, 6)
    assert (
        report["checks"]["other_write"]["checked"] > 0
        and report["checks"]["rewritten"]["checked"] > 0
    )
    assert report["checks"]["node_unused"]["checked"] > 0


@pytest.mark.parametrize("store", ["127.0.0.1:1", "127.0.0.1:1,127.0.0.1:2"])
def test_draining_a_fixed_list_says_that_it_takes_etcd(store, capsys):
    assert main(["drain", "127.0.0.1:1", "--store", store]) == 2
    assert "only a store in etcd can drain" in capsys.readouterr().err
