"""Servers that lose writes, change hands, or are set up so that they could."""

import os
import re
import signal
import subprocess
import time

import pytest
from cluster import eventually

from kvpact import ReplicaError
from kvpact.backends.valkey.link import IDLE_S
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.retire import idle_times, retire
from kvpact.backends.valkey.server import Server

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
PASSWORD = "p@ss:w/rd-hunter2"


def write(replica, label):
    replica.fill(0, label)
    eventually(lambda: replica.run("offload", [b"a"], [0]).ok == (True,), 10)
    assert read(replica, label)


def read(replica, label):
    return replica.run("reload", [b"a"], [1]).ok == (True,) and replica.holds(1, label)


def settled_read(replica):
    """The reason for a miss, or None for a hit, once the store answers."""

    def attempt():
        (reason,) = replica.run("reload", [b"a"], [1]).reasons
        return [reason] if reason in (None, "absent") else None

    return eventually(attempt, 10)[0]


def refusal(cluster, url):
    with pytest.raises(ReplicaError) as caught:
        cluster.replica(ranks=1, store=url)
    return str(caught.value)


def attach(replica, primary):
    replica.ask("REPLICAOF", primary.host, primary.port)
    eventually(lambda: b"master_link_status:up" in replica.ask("INFO", "replication"))


def place(store):
    """The server with the one block, the other server, and the block's slot."""
    ((owner, key),) = store.held()
    return owner, store[store[0] is owner], owner.ask("CLUSTER", "KEYSLOT", key)


def name(server):
    return server.ask("CLUSTER", "MYID")


@pytest.mark.parametrize("appendonly", ["no", "yes"])
def test_a_restart_from_an_old_file_brings_no_replaced_write_back(cluster, start, appendonly):
    store = start(1, "--appendonly", appendonly)
    replica, server = cluster.replica(store=store.url), store[0]
    write(replica, "replaced")
    server.ask("SAVE")
    server.ask("CONFIG", "SET", "appendonly", "no")
    write(replica, "lost")
    server.kill()
    server.start()
    assert len(store.held()) == 1
    assert settled_read(replica) == "absent"
    write(replica, "new")


def test_replication_is_refused_from_its_start_and_after_a_failover(cluster, start):
    first, second = start(1, "--repl-diskless-sync-delay", 0), start()
    replica = cluster.replica(store=first.url)
    write(replica, "before")
    attach(second[0], first[0])
    assert not read(replica, "before")
    assert "without replicas" in refusal(cluster, first.url)
    assert "without replicas" in refusal(cluster, second.url)
    second[0].ask("REPLICAOF", "NO", "ONE")
    eventually(lambda: b"connected_slaves:0" in first[0].ask("INFO", "replication"))
    assert "restart any that had one" in refusal(cluster, first.url)
    assert "restart any that had one" in refusal(cluster, second.url)
    first[0].ask("SAVE")  # as Valkey's default persistence does at shutdown
    first[0].kill()
    first[0].start()
    assert b"repl_backlog_active:1" in first[0].ask("INFO", "replication")
    assert settled_read(replica) == "absent"
    write(replica, "after the fix")


def test_a_cluster_with_a_replica_is_refused(cluster, start):
    store = start(3)
    slots = (10922, 16383)
    for server in store:
        server.ask("CLUSTER", "DELSLOTSRANGE", *slots)
    store[2].ask("CLUSTER", "REPLICATE", name(store[1]))
    eventually(lambda: b"slave" in store[0].ask("CLUSTER", "NODES"))
    assert "remove the replicas" in refusal(cluster, store.url)


def test_separate_servers_are_not_taken_for_a_cluster(cluster, start):
    assert "not in a cluster" in refusal(cluster, f"{start().url},{start()[0].address}")


@pytest.mark.parametrize("slice_bytes", [4096, 1 << 20])  # with one link, and with two
def test_a_server_that_closes_idle_connections_costs_no_block(cluster, start, slice_bytes):
    store = start(1, "--timeout", 1)
    replica = cluster.replica(store=store.url, slice_bytes=slice_bytes)
    write(replica, "kept")

    def connections():
        return int(re.search(rb"connections_received:(\d+)", store[0].ask("INFO", "stats"))[1])

    before, until_s = connections(), time.monotonic() + 4
    while time.monotonic() < until_s:  # only the link for offloads is idle
        assert read(replica, "kept")
    for _ in range(250):
        time.sleep(0.01)
        assert all(executor.stats().ready for executor in replica.ranks)
    assert replica.run("offload", [b"a"], [0]).ok == (True,)
    assert read(replica, "kept")
    assert connections() >= before + 3


def test_work_that_meets_the_close_of_an_idle_connection_succeeds(cluster, start):
    """The executor learns of both at once."""
    store = start()
    replica = cluster.replica(ranks=1, store=store.url)
    write(replica, "kept")
    time.sleep(IDLE_S)
    os.kill(pid := replica.ranks[0].stats().executor_pid, signal.SIGSTOP)
    (offload,) = replica.submit("offload", [b"a"], [0])
    assert store[0].ask("CLIENT", "KILL", "TYPE", "normal")
    os.kill(pid, signal.SIGCONT)
    assert offload.result(10).ok == (True,)


def test_an_idle_replica_reconnects_by_itself(cluster, start):
    store = start()
    replica = cluster.replica(ranks=1, store=store.url)
    store[0].kill()
    eventually(lambda: not replica.ranks[0].stats().ready)
    store[0].start()
    assert replica.wait_ready().run("offload", [b"a"], [0]).ok == (True,)


@pytest.mark.parametrize("servers", [1, 2])
def test_a_backup_costs_no_block(cluster, start, binary, tmp_path, servers):
    store = start(servers, "--repl-diskless-sync-delay", 1, "--repl-backlog-ttl", 1)
    replica = cluster.replica(store=store.url)
    write(replica, "kept")
    ((server, _),) = store.held()
    command = [binary.with_name("valkey-cli"), "-p", str(server.port), "--rdb", tmp_path / "backup"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as backup:
        eventually(lambda: b"connected_slaves:1" in server.ask("INFO", "replication"))
        assert read(replica, "kept")
    assert backup.returncode == 0
    assert read(cluster.replica(store=store.url), "kept")
    eventually(lambda: b"repl_backlog_active:0" in server.ask("INFO", "replication"))
    assert read(replica, "kept")


def test_a_server_that_was_a_replica_unseen_brings_no_old_block_back(cluster, start):
    first, second = start(1, "--repl-backlog-ttl", 1)[0], start()[0]
    replica = cluster.replica(store=f"valkey://{first.address}")
    write(replica, "before")
    second.pause()
    first.ask("REPLICAOF", second.host, second.port)
    first.ask("REPLICAOF", "NO", "ONE")
    eventually(lambda: b"repl_backlog_active:0" in first.ask("INFO", "replication"))
    assert first.ask("DBSIZE") == 1
    assert settled_read(replica) == "absent"


def test_losing_the_library_costs_the_blocks_and_no_more(cluster, start):
    store = start()
    replica = cluster.replica(store=store.url)
    write(replica, "before")
    store[0].ask("FUNCTION", "FLUSH")
    assert settled_read(replica) == "absent"
    write(replica, "after")


def test_a_slot_that_migrates_misses_meanwhile_and_is_followed_after(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url)
    write(replica, "before")
    source, target, slot = place(store)
    target.ask("CLUSTER", "SETSLOT", slot, "IMPORTING", name(source))
    source.ask("CLUSTER", "SETSLOT", slot, "MIGRATING", name(target))
    assert not read(replica, "before")
    assert replica.run("offload", [b"a"], [0]).ok == (False,)
    source.ask("MIGRATE", target.host, target.port, store.held()[0][1], 0, 5000)
    assert not read(replica, "before")
    for server in (target, source):
        server.ask("CLUSTER", "SETSLOT", slot, "NODE", name(target))
    assert settled_read(replica) is None
    assert replica.holds(1, "before")
    write(replica, "after")
    assert {server.address for server, _ in store.held()} == {target.address}


@pytest.mark.parametrize("end", ["success", "cancelled", "failed", "forgotten"])
def test_an_atomic_migration_stops_its_slot_only_while_it_runs(cluster, start, end):
    store = start(2)
    replica = cluster.replica(store=store.url)
    write(replica, "before")
    source, target, slot = place(store)
    order = ("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE", name(target))
    target.pause()
    source.ask(*order)
    assert not read(replica, "before")
    if end == "success":
        target.resume()
        eventually(lambda: b"success" in source.ask("CLUSTER", "GETSLOTMIGRATIONS")[0])
    elif end == "cancelled":
        source.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
        assert read(replica, "before")
        target.resume()
    else:
        target.kill()
        eventually(lambda: b"failed" in source.ask("CLUSTER", "GETSLOTMIGRATIONS")[0])
        write(replica, "before")
        target.start() if end == "failed" else source.ask("CLUSTER", "FORGET", order[-1])
    eventually(lambda: read(replica, "before"), 10)
    write(replica, "after")
    if end == "forgotten":
        return
    assert place(store)[0] is (target if end == "success" else source)
    eventually(lambda: set(replica.ranks[0].stats().nodes.values()) == {1}, 10)


def test_a_slot_that_is_moved_by_hand_and_back_brings_no_replaced_write_back(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url)
    write(replica, "replaced")
    home, other, slot = place(store)

    def hand(source, target):
        source.ask("CLUSTER", "DELSLOTS", slot)
        target.ask("CLUSTER", "DELSLOTS", slot)
        target.ask("CLUSTER", "ADDSLOTS", slot)
        eventually(lambda: source.ask("CLUSTER", "SLOTS") == target.ask("CLUSTER", "SLOTS"))

    hand(home, other)
    write(replica, "newer")
    hand(other, home)
    assert home.ask("DBSIZE") == 1
    assert settled_read(replica) == "absent"


def test_a_cluster_serves_with_a_seed_down_and_forgets_a_server(cluster, start):
    store = start(3)
    store[0].kill()
    replica = cluster.replica(store="valkey://" + ",".join(server.address for server in store))
    keys = [b"%d" % n for n in range(64)]
    assert set(replica.run("offload", keys, [0] * 64).ok) == {True, False}
    for server in store[1:]:
        server.ask("CLUSTER", "FORGET", f"{1:040x}")
    store[1].ask("CLUSTER", "ADDSLOTSRANGE", 0, 5460)
    eventually(lambda: all(replica.run("offload", keys, [0] * 64).ok), 10)


def test_a_password_works_and_is_never_shown(cluster, start, rules, capfd, monkeypatch):
    monkeypatch.setenv("KVPACT_LOG", "DEBUG")
    server = start(password=PASSWORD)[0]
    server.ask("ACL", "SETUSER", "ranks", "on", f">{PASSWORD}", *rules["server"])
    server.ask("ACL", "SETUSER", "weak", "on", f">{PASSWORD}", "+ping")
    write(cluster.replica(store=f"valkey://ranks:{PASSWORD}@{server.address}"), "in the URL")
    shown = [
        refusal(cluster, f"valkey://{login}{server.address}")
        for login in ("", f":{PASSWORD}x@", f"weak:{PASSWORD}@")
    ]
    assert ["password" in shown[0], "password" in shown[1], "permission" in shown[2]] == [True] * 3
    no_auth = start(1, "--rename-command", "AUTH", "")[0]  # its error quotes the arguments
    with pytest.raises((ReplicaError, TimeoutError), match="AUTH") as caught:
        url = f"valkey://:{PASSWORD}@{no_auth.address}"
        cluster.replica(ranks=1, store=url, ready=False).ranks[0].wait_ready(2)
    monkeypatch.setenv("KVPACT_VALKEY_PASSWORD", PASSWORD)
    write(cluster.replica(store=f"valkey://{server.address}"), "in the environment")
    assert "hunter2" not in "".join([*shown, str(caught.value), *capfd.readouterr()])


def test_a_cluster_needs_the_documented_permissions_and_skips_no_check(cluster, start, rules):
    store = start(2)
    url = f"valkey://ranks:{PASSWORD}@{store[0].address}"

    def allow(*words):
        for server in store:
            server.ask("ACL", "SETUSER", "ranks", "on", f">{PASSWORD}", *words)

    for rule in rules["cluster"]:
        allow(*rules["server"], *rules["cluster"], f"-{rule[1:]}")
        assert re.search(f"permission|{rule.partition('|')[2]}", refusal(cluster, url))
    allow(*rules["cluster"])
    replica = cluster.replica(store=url)
    write(replica, "allowed")
    assert replica.run("match", [b"a"]).end.placed
    assert set(replica.ranks[0].stats().nodes.values()) == {1}
    allow(*rules["retire"])
    assert idle_times(parse_location(url), "mistyped") == [None, None]
    assert sum(idle_s is not None for idle_s in idle_times(parse_location(url), "g1")) == 1
    assert retire(parse_location(url), "g1") == [None, None]
    assert not store.held()


def test_a_log_that_nobody_reads_does_not_stop_a_local_server(start):
    server = start()[0]
    with Server(parse_location(f"valkey://{server.address}"), server.address) as client:
        flood = "for _ = 1, 1000 do redis.log(redis.LOG_WARNING, string.rep('x', 500)) end return 1"
        assert client.ask("EVAL", flood, 0) == 1
