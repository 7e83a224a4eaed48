"""Scrapes are answered by other threads, which must not say that a stuck loop is well."""

import os
import re
import signal
from contextlib import contextmanager

import pytest
from cluster import eventually, pause_keeper
from operations.test_metrics import value
from operations.test_probes import OK, prober


@pytest.fixture
def stuck(tmp_path, monkeypatch):
    """Holds a process's main thread in a read, as a stalled disk would. Its other threads run."""
    monkeypatch.setenv("KVPACT_CRASH_DIR", str(tmp_path))

    @contextmanager
    def hold(pid):
        os.mkfifo(tmp_path / str(pid))
        os.kill(pid, signal.SIGUSR1)
        with open(tmp_path / str(pid), "w") as orders:
            try:
                yield
            finally:
                orders.write("nowhere")

    return hold


def test_a_stuck_node_does_not_serve_and_its_stall_counts_while_it_lasts(stuck, cluster):
    node = cluster.node("1MiB", "--metrics", "0")
    address = re.search(r"http://(.*)/", node.process.stdout.readline().decode())[1]
    seen_s = []

    def stalled_s():
        seen_s.append(value(address, "kvpact_node_stalled_seconds_total"))
        return seen_s[-1] - seen_s[0]

    eventually(lambda: value(address, "kvpact_node_serving") == 1)
    with stuck(node.process.pid):
        eventually(lambda: stalled_s() > 1.5)
        assert value(address, "kvpact_node_serving") == 0
    eventually(lambda: stalled_s() and value(address, "kvpact_node_serving") == 1)
    assert seen_s == sorted(seen_s), "Prometheus would take a fall for a restart"


@pytest.mark.slow
def test_a_stuck_node_is_soon_not_ready_and_later_not_alive(stuck, cluster):
    probe = prober(node := cluster.node("1MiB", "--metrics", "0"))
    with stuck(node.process.pid):
        eventually(lambda: probe("readyz")[0] == 503)
        assert probe("livez") == OK
        eventually(lambda: probe("livez")[0] == probe("healthz")[0] == 503, 30)
        assert "has not turned" in probe("livez")[1]
    eventually(lambda: probe("livez") == probe("readyz") == OK)


def test_a_stuck_executor_is_not_ready(stuck, cluster):
    (rank,) = cluster.replica(ranks=1, metrics=0).ranks

    def gauges():
        return [value(rank.metrics_address, f"kvpact_rank_{n}") for n in ("ready", "pressure")]

    pause_keeper(keeper := os.getpgid(pid := rank.stats().executor_pid))
    cluster.callback(os.kill, keeper, signal.SIGCONT)  # which would replace it
    with stuck(pid):
        eventually(lambda: not rank.stats().ready)
        assert gauges() == [0, 1]
    eventually(lambda: gauges()[0] == 1)
