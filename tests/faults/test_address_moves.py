"""An address of a fixed list leads to server A, then B, then A again. Each takes its own write of
the same keys. An exact key gives its write or a miss, and neither server loses a block."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster import Cluster, eventually, kill_paused_executor, pause_executor
from durable import durable_node, restart
from proxy import Proxy
from writes import FORMS, HASHES, Visitor, Writes, all_of, new_replica

from kvpact import Reason
from kvpact.timing import RECOVERY_S

MISSES = all_of(None)


def move(proxy, node):
    proxy.target = node.address
    proxy.cut()


@pytest.mark.parametrize("form", FORMS)
def test_the_keys_of_a_second_write_never_give_the_first(cluster, form):
    """K394."""
    a, b = cluster.node(), cluster.node()
    proxy = cluster.enter_context(Proxy(a.address))
    replica, writes = new_replica(cluster, proxy.address, ranks=2), Writes(form)
    first = writes.store(replica, "first")
    move(proxy, b)
    second = writes.store(replica, "second")
    assert writes.named_by(second) == all_of("second")
    move(proxy, a)
    assert writes.read(replica, second) == MISSES
    assert writes.read(replica, first) == writes.read(replica) == all_of("first")
    move(proxy, b)
    assert writes.read(replica, first) == MISSES
    assert writes.read(replica, second) == writes.read(replica) == all_of("second")


@pytest.mark.parametrize("witness", ["the rank", "the neighbour"])
def test_a_server_that_comes_back_serves_only_its_own_writes(cluster, witness):
    a, b = cluster.node(), cluster.node()
    proxy = cluster.enter_context(Proxy(a.address))
    store = ",".join([proxy.address] + [cluster.node().address] * (witness == "the neighbour"))
    reader = writer = new_replica(cluster, store)
    old = (writes := Writes()).store(writer, "old")
    eventually(lambda: a.stats().blocks)
    move(proxy, b)
    new = writes.store(writer, "new")
    if witness == "the rank":  # whose executor does not live to see the return
        pid = writer.ranks[0].stats().executor_pid
        pause_executor(pid)
        move(proxy, a)
        kill_paused_executor(pid)
    else:
        writer.close()
        move(proxy, a)
        reader = new_replica(cluster, store)
    labels = writes.named_by(new)
    assert "new" in labels
    assert writes.read(reader, new) == [None if label == "new" else "old" for label in labels]
    assert writes.read(reader, old) == all_of("old")
    assert writes.store(reader, "newest") == old


@pytest.mark.parametrize("neighbour_misses", ["the reader", "the writer"])
def test_an_address_that_leads_to_two_servers_at_once(cluster, neighbour_misses):
    """K2: it leads the reader to one, and the writer to the other. Their neighbour restarts."""
    a, b, neighbour = (cluster.node() for _ in range(3))
    proxy = cluster.enter_context(Proxy(a.address))
    store, writes = f"{proxy.address},{neighbour.address}", Writes()
    old = writes.store(reader := new_replica(cluster, store), "old")
    neighbour.kill()
    proxy.target = b.address
    if neighbour_misses == "the reader":
        neighbour.start()
        writes.read(reader)
    writer = new_replica(cluster, store, ready=False)
    if neighbour_misses == "the writer":
        eventually(lambda: Reason.ABSENT in writer.run("lookup", HASHES).reasons)
        neighbour.start()
    new = writes.store(writer.wait_ready(), "new")
    assert writes.read(writer, new) == all_of("new") and writes.read(writer, old) == MISSES
    proxy.target = a.address  # as the reader sees it
    eventually(lambda: None in writes.read(reader, new), RECOVERY_S)
    on_a = [label is None for label in writes.read(reader, new)]
    assert any(on_a) and [label == "old" for label in writes.read(reader, old)] == on_a


def test_a_link_that_breaks_after_a_restart_costs_no_block(cluster):
    node, other = cluster.node(), cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    store, writes = f"{proxy.address},{other.address}", Writes()
    replica = new_replica(cluster, store, ranks=2)
    node.kill()
    node.start()
    keys = writes.store(replica, "kept")
    proxy.cut()
    assert writes.read(replica, keys) == all_of("kept")
    assert writes.read(new_replica(cluster, store, ranks=2)) == all_of("kept")


@pytest.mark.slow
@pytest.mark.parametrize("meanwhile", ["runs", "is paused", "is down"])
def test_a_move_that_nobody_is_left_to_tell_of(cluster, tmp_path, meanwhile):
    a, b = durable_node(cluster, tmp_path), cluster.node()
    proxy = cluster.enter_context(Proxy(a.address))
    old = (visitor := Visitor(cluster, proxy.address)).writes("old")
    leave, come_back = {"is paused": (a.pause, a.resume), "is down": (a.kill, a.start)}.get(
        meanwhile, (lambda: None, lambda: None)
    )
    leave()
    move(proxy, b)
    assert visitor.reads(new := visitor.writes("new")) == all_of("new")
    move(proxy, a)
    come_back()
    assert visitor.reads(new) == MISSES
    assert visitor.reads(old) == visitor.reads() == all_of("old")


@pytest.mark.slow
@pytest.mark.parametrize("away", ["paused", "down", "cut off"])
def test_a_long_absence_behind_a_proxy_loses_no_block(cluster, tmp_path, away):
    """K210: nor does the node wait, when it is back, before it takes new ones."""
    node = durable_node(cluster, tmp_path)
    proxy = cluster.enter_context(Proxy(node.address))
    visitors = [Visitor(cluster, proxy.address, form) for form in FORMS]
    stored = [visitor.writes("old") for visitor in visitors]
    proxy.swallowing = away == "cut off"
    {"paused": node.pause, "down": node.kill, "cut off": proxy.cut}[away]()
    time.sleep(RECOVERY_S + 2)
    proxy.swallowing = False
    {"paused": node.resume, "down": node.start, "cut off": proxy.cut}[away]()
    back_s = time.monotonic()
    assert new_replica(cluster, proxy.address).run("offload", [b"new"], [0]).ok == (True,)
    assert time.monotonic() - back_s < RECOVERY_S
    for _ in range(2):
        assert [v.reads(keys) for v, keys in zip(visitors, stored, strict=True)] == [
            all_of("old")
        ] * 2
        restart(node)


@pytest.mark.parametrize("durable", [False, True])
def test_a_node_that_is_back_empty_takes_plain_keys_in_time(cluster, tmp_path, durable):
    node = durable_node(cluster, tmp_path) if durable else cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    replica, writes = new_replica(cluster, proxy.address), Writes()
    old = writes.store(replica, "old")
    node.kill()
    for path in tmp_path.iterdir():
        path.unlink()
    node.start()
    assert writes.named_by(writes.store(replica, "new", RECOVERY_S)) == all_of("new")
    assert writes.read(replica, old) == MISSES


def test_a_link_that_outlives_a_move_gives_no_other_write(cluster):
    a, b = cluster.node(), cluster.node()
    proxy = cluster.enter_context(Proxy(a.address))
    reader, visitor = new_replica(cluster, proxy.address), Visitor(cluster, proxy.address)
    old = visitor.writes("old")
    assert visitor.read(reader, old) == all_of("old")
    proxy.target = b.address
    new = visitor.writes("new")
    assert visitor.read(reader, new) in (MISSES, all_of("new"))
    assert visitor.read(reader, old) in (MISSES, all_of("old"))
    proxy.cut()
    assert visitor.read(reader, new) == all_of("new") and visitor.read(reader, old) == MISSES
    move(proxy, a)  # which has lost nothing by being asked for the other's writes
    assert visitor.read(reader, new) == MISSES and visitor.read(reader, old) == all_of("old")


@pytest.mark.slow
@pytest.mark.parametrize("link", ["idle", "busy"])
def test_an_open_link_follows_its_address(cluster, link):
    a, b = cluster.node(), cluster.node()
    proxy = cluster.enter_context(Proxy(a.address))
    reader, visitor = new_replica(cluster, proxy.address), Visitor(cluster, proxy.address)
    old = visitor.writes("old")
    assert visitor.read(reader, old) == all_of("old")
    proxy.target, until_s = b.address, time.monotonic() + RECOVERY_S
    new = visitor.writes("new")
    while time.monotonic() < until_s:
        if link == "busy":
            assert Reason.NODE_UNHEALTHY not in reader.run("lookup", HASHES).reasons
        time.sleep(0.05)
    assert visitor.read(reader, new) == all_of("new") and visitor.read(reader, old) == MISSES


def test_a_floating_ip_that_was_away_costs_no_block(own_network, tmp_path):
    """It runs `float_an_ip` in a network of its own."""
    script = f"import test_address_moves as t; t.float_an_ip({str(tmp_path)!r})"
    folders = os.pathsep.join(map(str, Path(__file__).parents[:2]))
    env = os.environ | {"PYTHONPATH": folders, "KVPACT_SECRET": "secret"}
    subprocess.run(["unshare", "-rn", sys.executable, "-c", script], env=env, check=True)


def float_an_ip(folder):
    def ip(command):
        subprocess.run(["ip", *command.split()], check=True)

    def float_away_and_back():
        ip("address delete 192.0.2.1/32 dev lo")
        time.sleep(0.05)
        ip("address add 192.0.2.1/32 dev lo")

    ip("link set lo up")
    ip("address add 192.0.2.1/32 dev lo")
    with Cluster() as cluster:
        node = cluster.add_node("64MiB", "--data-dir", folder, address="0.0.0.0:7400")
        node.start()
        keys = (visitor := Visitor(cluster, "192.0.2.1:7400")).writes("old")
        for leave, come_back in ((node.pause, node.resume), (node.kill, node.start)):
            leave()
            float_away_and_back()
            come_back()
            assert visitor.reads(keys) == visitor.reads() == all_of("old")
