"""What a replica and its nodes write to stderr at the default level."""

import re
import subprocess
import time
from functools import partial

import pytest
from cluster import eventually, pause_executor, resume_executor

from kvpact.timing import GOSSIP_S


class Log:
    def __init__(self, path):
        self.path = path

    def lines(self):
        return re.sub(r"(?m)^.* kvpact (?=rank|store)", "", self.path.read_text()).splitlines()

    def wait_for(self, text):
        eventually(lambda: text in self.path.read_text())

    def expect(self, *patterns):
        lines = self.lines()
        assert len(lines) == len(patterns), lines
        assert all(map(re.fullmatch, patterns, lines)), lines


@pytest.fixture
def log(tmp_path, monkeypatch):
    """Processes that are started in the test inherit this file as their stderr."""
    monkeypatch.delenv("KVPACT_LOG", raising=False)
    popen = subprocess.Popen
    with open(tmp_path / "log", "a") as file:
        monkeypatch.setattr(subprocess, "Popen", partial(popen, stderr=file))
        yield Log(tmp_path / "log")


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 0, 1)])
def test_an_orderly_start_and_close_log_only_the_identity(cluster, log, order):
    replica = cluster.replica()
    assert all(replica.run("offload", [b"key"], [0]).ok)
    replica.ranks[order[0]].close()
    time.sleep(2 * GOSSIP_S)
    for rank in order[1:]:
        replica.ranks[rank].close()
    cluster.nodes[0].process.terminate()
    assert cluster.nodes[0].process.wait(10) == 0
    log.expect(r"rank 0: blocks have identity \w+: model 'test-model', .* generation 'g1', .*")


def test_each_change_of_a_nodes_health_is_logged_once(cluster, log):
    node = cluster.node()
    cluster.replica()
    node.kill()
    log.wait_for("is sick")
    node.start()
    log.wait_for("is healthy")
    start = f"rank 0: store node {node.address} is"
    log.expect(
        rf"{start} sick \(connection refused, seen by rank \d\)",
        rf"{start} recovering \(it answers probes again\)",
        rf"{start} healthy \(its ramp is complete\)",
    )


@pytest.mark.parametrize(("victim", "speaker"), [(0, 1), (2, 0)])
def test_a_break_and_the_next_epoch_are_logged_once(cluster, log, victim, speaker):
    replica = cluster.replica()
    pid = replica.ranks[victim].stats().executor_pid
    pause_executor(pid)
    log.wait_for("incomplete")
    resume_executor(pid)
    log.wait_for("formed")
    epoch = replica.wait_ready().ranks[1].stats().epoch
    log.expect(
        rf"rank {speaker}: the replica is incomplete .*\(rank .*; waiting for rank {victim}\)",
        rf"rank 0: the replica has formed epoch {epoch:016x}, led by rank 0 \(.*\)",
    )


@pytest.mark.slow
def test_a_rank_that_is_closed_alone_is_missed_and_its_return_logged(cluster, log):
    replica = cluster.replica()
    replica.ranks[0].close()
    log.wait_for("incomplete")
    replica.ranks[0] = replica.open_rank(0)
    log.wait_for("formed")
    replica.wait_ready()
    log.expect(
        r"rank 1: the replica is incomplete .*\(rank 0 was closed; waiting for rank 0\)",
        r"rank 1: the replica has formed epoch .*",
    )


def test_a_mistyped_level_costs_one_line(cluster, log):
    cluster.node("1MiB", env={"KVPACT_LOG": "loud"})
    log.expect(r"store .*: KVPACT_LOG is debug, info, warning or error, not 'loud'")
