"""What an operator does to a store in etcd, and sees of it."""

import json
import re
import time

import pytest
from cluster import eventually
from membership.blocks import stop, store_all

from kvpact.cli import main

pytestmark = [pytest.mark.etcd, pytest.mark.slow]


@pytest.fixture
def status(store, capsys):
    def look():
        """The exit status, and each node's health."""
        capsys.readouterr()
        code = main(["status", "--store", store.url, "--interval", "0.05", "--json"])
        nodes = json.loads(capsys.readouterr().out)["nodes"]
        return code, {node["address"]: node["health"] for node in nodes}

    return look


def test_status_shows_shares_by_capacity_and_misses_a_dead_node_until_it_is_drained(
    store, cluster, status, capsys
):
    large, small = (
        cluster.node("3MiB", "--join", store.url),
        cluster.node("1MiB", "--join", store.url),
    )
    store.admin.wait_even(2, 30)
    assert main(["status", "--store", store.url, "--interval", "0.05"]) == 0
    assert re.search(rf"{large.address} +ok +75.0%", capsys.readouterr().out)
    small.kill()
    assert status() == (1, {large.address: "ok", small.address: "down"})
    eventually(lambda: small.address not in store.map.nodes, 30)
    assert status() == (1, {large.address: "ok", small.address: "evicted"})
    assert main(["drain", small.address, "--store", store.url]) == 1
    assert main(["drain", "--gone", small.address, "--store", store.url]) == 0
    assert status() == (0, {large.address: "ok"})
    assert main(["status", "--store", store.url + "-mistyped"]) == 2
    assert "is its name right?" in capsys.readouterr().err


def test_a_planned_restart_keeps_a_nodes_ranges_and_blocks(store, status, tmp_path):
    _, stopped, _ = nodes = store.durable(3, tmp_path)
    blocks, before = store_all(replica := store.replica()), store.map
    stop(stopped)
    time.sleep(14)
    assert [status()[1][node.address] for node in nodes] == ["ok", "restarting", "ok"]
    stopped.start()
    assert blocks.is_whole(replica)

    stop(*nodes)
    for node in nodes:
        node.start()
    assert blocks.is_whole(replica)
    assert store.map == before and status()[0] == 0


def test_a_node_whose_address_has_passed_to_another_is_given_up_by_its_id(store, tmp_path, capsys):
    node, _ = store.durable(2, tmp_path)
    node.kill()
    node.set_flag("--data-dir", str(tmp_path / "new disk"))
    node.start()
    (absent,) = eventually(lambda: store.map.absent)
    assert store.run("status", "--interval", "0.05") == 1
    assert f"`kvpact drain --gone {absent.name}`" in capsys.readouterr().out
    assert store.run("retire", "g1", "--force") == 1
    assert "another node has its address" in capsys.readouterr().err
    assert store.run("drain", "--gone", absent.name) == 0
    assert store.run("retire", "g1", "--force") == store.run("status", "--interval", "0.05") == 0
    assert node.address in store.map.nodes


def test_a_drain_outlasts_restarts_until_it_is_undone(store, status, capsys):
    stayer, leaver = store.nodes(2)
    assert main(["drain", leaver.address, "--store", store.url]) == 0
    assert leaver.process.wait(10) == 0
    leaver.start()

    eventually(lambda: "kvpact drain --undo" in leaver.stats().obstacle)
    assert leaver.alive and status() == (0, {stayer.address: "ok"})
    assert main(["drain", "--undo", stayer.address, "--store", store.url]) == 2
    assert f"these were: {leaver.address}" in capsys.readouterr().err
    assert main(["drain", "--undo", leaver.address, "--store", store.url]) == 0
    eventually(lambda: status() == (1, {stayer.address: "ok", leaver.address: "joining"}))
    eventually(lambda: status() == (0, {stayer.address: "ok", leaver.address: "ok"}), 30)


def test_each_map_is_logged_once_and_a_node_that_left_is_forgotten(store, capfd):
    _, second = store.nodes(2)
    replica = store.replica()
    second.kill()
    eventually(lambda: second.address not in replica.ranks[0].stats().nodes, 30)
    second.start()
    store.admin.wait_even(2, 60)
    eventually(lambda: replica.ranks[0].stats().nodes.get(second.address) == 1)
    log = capfd.readouterr().err
    assert sorted(map(int, re.findall(r"map (\d+): \w", log))) == [*range(1, store.map.version + 1)]
    assert re.findall(r"store node \S+ is (\w+)", log) == ["sick"]
