"""Servers that lose writes, change hands, or are set up so that they could."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from cluster import eventually, pause_executor, resume_executor
from proxy import Proxy

from kvpact import Reason, ReplicaError
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.link import IDLE_S
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.retire import idle_times, retire
from kvpact.backends.valkey.server import Server
from tests.valkey import steps
from tests.valkey.steps import AT_ONCE, found, name, new_keys, replicated, restart

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
PASSWORD = "p@ss:w/rd-hunter2"


def write(replica, label):
    """Each label has a key of its own. Returns it, and its exact key."""
    return [label.encode(), *steps.write(replica, label, [label.encode()])]


def read(replica, label):
    return replica.run("reload", [label.encode()], [1]).ok == (True,) and replica.holds(1, label)


def refusal(cluster, url):
    with pytest.raises(ReplicaError) as caught:
        cluster.replica(ranks=1, store=url)
    return str(caught.value)


def attach(replica, primary):
    replica.ask("REPLICAOF", primary.host, primary.port)
    replicated(replica, primary)


def place(store):
    """The server with the one block, the other server, and the block's slot."""
    ((owner, key),) = store.held()
    return owner, store[store[0] is owner], owner.ask("CLUSTER", "KEYSLOT", key)


@pytest.mark.parametrize("appendonly", ["no", "yes"])
@pytest.mark.parametrize("servers", [1, 2])
def test_a_restart_keeps_the_files_blocks_and_gives_no_other_write_for_a_lost_one(
    cluster, start, appendonly, servers
):
    store = start(servers, "--appendonly", appendonly)
    replica = cluster.replica(store=store.url, slots=32)
    saved = steps.write(replica, "saved")
    for server in store:
        server.ask("SAVE" if appendonly == "no" else "PING")
        server.ask("CONFIG", "SET", "appendonly", "no")
    steps.evict(store)
    lost = steps.write(replica, "lost")
    for server in store:
        restart(server)
    assert found(replica, lost) == {None}
    assert found(replica, saved, "saved") == found(replica, steps.KEYS, "saved") == {"saved"}
    write(replica, "new")


@pytest.mark.parametrize("old_primary", ["dies", "is demoted", "goes on"])
def test_a_lone_servers_failover_keeps_its_blocks_and_its_log(cluster, start, old_primary):
    (first,), (second,) = start(1, *AT_ONCE), start(1, *AT_ONCE)
    proxy = cluster.enter_context(Proxy(first.address))
    replica = cluster.replica(store=f"valkey://{proxy.address}")
    before = write(replica, "before")
    attach(second, first)
    meanwhile = write(replica, "meanwhile")
    assert retire(parse_location(f"valkey://{first.address}"), "old") == [None]
    replicated(second, first)
    with pytest.raises(ServerError, match="it is a replica"):
        second.connect()
    second.ask("REPLICAOF", "NO", "ONE")
    straggler = cluster.replica(ranks=1, store=f"valkey://{second.address}", generation="old")
    assert straggler.run("offload", [b"a"], [0]).reasons == (Reason.RETIRED,)
    proxy.target = second.address
    if old_primary == "goes on":
        steps.write(cluster.replica(store=f"valkey://{second.address}"), "after", [b"after"])
        eventually(lambda: read(replica, "after"), 10)
    else:
        first.kill() if old_primary == "dies" else attach(first, second)
        write(replica, "after")
    assert found(replica, before, "before") == {"before"}
    assert found(replica, meanwhile, "meanwhile") == {"meanwhile"}


@pytest.mark.parametrize("seed", ["the primary", "the replica"])
@pytest.mark.parametrize("planned", [False, True])
def test_a_clusters_failover_keeps_its_blocks(cluster, start, seed, planned):
    *_, primary, spare = store = start(4, *AT_ONCE, "--cluster-node-timeout", 1000)
    spare.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 12288, 16383, "NODE", name(primary))
    eventually(lambda: all(b"slave" in server.ask("CLUSTER", "NODES") for server in store))
    url = f"valkey://{(primary if seed == 'the primary' else spare).address}"
    replica = cluster.replica(store=url, slots=32)
    exact_keys = steps.write(replica, "before")
    assert retire(parse_location(url), "old") == [None] * 3
    replicated(spare, primary)
    spare.ask("CLUSTER", "FAILOVER") if planned else primary.kill()
    eventually(lambda: b"role:master" in spare.ask("INFO", "replication"))
    assert spare.ask("DBSIZE")
    assert (
        found(replica, exact_keys, "before") == found(replica, steps.KEYS, "before") == {"before"}
    )
    steps.write(replica, "after", new_keys("after"))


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
    pause_executor(pid := replica.ranks[0].stats().executor_pid)
    (offload,) = replica.submit("offload", [b"a"], [0])
    assert store[0].ask("CLIENT", "KILL", "TYPE", "normal")
    resume_executor(pid)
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


def test_a_server_that_was_a_replica_for_a_moment_keeps_its_blocks(cluster, start):
    first, second = start(1, "--repl-backlog-ttl", 1)[0], start()[0]
    replica = cluster.replica(store=f"valkey://{first.address}")
    keys = write(replica, "before")
    second.pause()
    first.ask("REPLICAOF", second.host, second.port)
    first.ask("REPLICAOF", "NO", "ONE")
    eventually(lambda: b"repl_backlog_active:0" in first.ask("INFO", "replication"))
    assert found(replica, keys, "before") == {"before"}


def test_losing_the_library_costs_no_block(cluster, start):
    store = start()
    replica = cluster.replica(store=store.url)
    keys = write(replica, "before")
    store[0].ask("FUNCTION", "FLUSH")
    assert found(replica, keys, "before") == {"before"}
    write(replica, "after")


def test_a_slot_that_migrates_misses_meanwhile_and_is_followed_after(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url)
    keys = write(replica, "before")
    source, target, slot = place(store)
    target.ask("CLUSTER", "SETSLOT", slot, "IMPORTING", name(source))
    source.ask("CLUSTER", "SETSLOT", slot, "MIGRATING", name(target))
    assert read(replica, "before")
    source.ask("MIGRATE", target.host, target.port, store.held()[0][1], 0, 5000)
    assert not read(replica, "before")
    assert replica.run("offload", keys[:1], [0]).ok == (False,)
    for server in (target, source):
        server.ask("CLUSTER", "SETSLOT", slot, "NODE", name(target))
    assert found(replica, keys, "before") == {"before"}
    steps.evict(store)
    steps.write(replica, "after", keys[:1])
    assert {server.address for server, _ in store.held()} == {target.address}


@pytest.mark.parametrize("end", ["success", "cancelled", "failed", "forgotten"])
def test_an_atomic_migration_costs_no_block_however_it_ends(cluster, start, end):
    store = start(2)
    replica = cluster.replica(store=store.url)
    write(replica, "before")
    source, target, slot = place(store)
    order = ("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE", name(target))
    target.pause()
    source.ask(*order)
    assert read(replica, "before")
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
        assert read(replica, "before")
        target.start() if end == "failed" else source.ask("CLUSTER", "FORGET", order[-1])
    eventually(lambda: read(replica, "before"), 10)
    (target if end == "success" else source).ask("FLUSHALL")
    steps.write(replica, "after", [b"before"])
    if end == "forgotten":
        return
    assert place(store)[0] is (target if end == "success" else source)
    eventually(lambda: set(replica.ranks[0].stats().nodes.values()) == {1}, 10)


def test_a_slot_that_is_moved_by_hand_and_back_gives_each_exact_key_its_own_write(cluster, start):
    store = start(2)
    replica = cluster.replica(store=store.url)
    key, first = write(replica, "first")
    home, other, slot = place(store)

    def hand(source, target):
        source.ask("CLUSTER", "DELSLOTS", slot)
        target.ask("CLUSTER", "DELSLOTS", slot)
        target.ask("CLUSTER", "ADDSLOTS", slot)
        eventually(lambda: source.ask("CLUSTER", "SLOTS") == target.ask("CLUSTER", "SLOTS"))

    hand(home, other)
    second = steps.write(replica, "second", [key])
    hand(other, home)
    assert home.ask("DBSIZE") == 1
    assert found(replica, [key, first], "first") == {"first"}
    assert found(replica, second) == {None}


def test_a_cluster_serves_with_a_seed_down_and_forgets_a_server(cluster, start):
    store = start(3)
    store[0].kill()
    replica = cluster.replica(store="valkey://" + ",".join(server.address for server in store))
    keys = [b"%d" % n for n in range(64)]
    assert set(replica.run("offload", keys, [0] * 64).ok) == {True, False}
    for server in store[1:]:
        server.ask("CLUSTER", "FORGET", f"{1:040x}")
    store[1].ask("CLUSTER", "ADDSLOTSRANGE", 0, 5460)
    eventually(lambda: all(replica.run("offload", keys, [0] * 64, if_absent=True).ok), 10)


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
    url = f"valkey://:{PASSWORD}@{no_auth.address}"
    (rank,) = cluster.replica(ranks=1, store=url, ready=False).ranks

    def names_the_command():
        with pytest.raises((ReplicaError, TimeoutError)) as caught:
            rank.wait_ready(2)
        shown.append(str(caught.value))
        return "AUTH" in shown[-1]

    eventually(names_the_command)  # its executor may take longer than that to start
    monkeypatch.setenv("KVPACT_VALKEY_PASSWORD", PASSWORD)
    write(cluster.replica(store=f"valkey://{server.address}"), "in the environment")
    assert "hunter2" not in "".join([*shown, *capfd.readouterr()])


def test_a_cluster_needs_the_documented_permissions(cluster, start, rules):
    store = start(2)
    url = f"valkey://ranks:{PASSWORD}@{store[0].address}"

    def allow(*words):
        for server in store:
            server.ask("ACL", "SETUSER", "ranks", "on", f">{PASSWORD}", *words)

    for rule in rules["cluster"]:
        if rule == "+asking":  # its lack costs only old plain keys whose hash slot is moving
            continue
        allow(*rules["server"], *rules["cluster"], f"-{rule[1:]}")
        assert re.search(f"permission|{rule.partition('|')[2]}", refusal(cluster, url))
    allow(*rules["cluster"], "-asking")
    replica = cluster.replica(store=url)
    write(replica, "allowed")
    assert replica.run("match", [b"a"]).end.placed
    assert set(replica.ranks[0].stats().nodes.values()) == {1}
    allow(*rules["cluster"], *rules["retire"])
    assert idle_times(parse_location(url), "mistyped") == [None, None]
    assert sum(idle_s is not None for idle_s in idle_times(parse_location(url), "g1")) == 1
    assert retire(parse_location(url), "g1") == [None, None]
    assert not store.held()


@pytest.fixture
def full(start):
    """It evicts nothing, and has yet to load the library."""
    (server,) = start(1, "--maxmemory-policy", "noeviction")
    server.ask("SET", "filling", bytes(16 << 20))
    server.ask("CONFIG", "SET", "maxmemory", "12mb")
    return server


def test_ranks_that_load_the_library_into_a_full_server_leave_its_limit_as_it_was(full):
    def connect(_):
        with suppress(ServerError):  # another's limit has ended in the middle of this one's load
            full.connect()

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(connect, range(8)))
    full.connect()
    assert int(full.ask("CONFIG", "GET", "maxmemory")[1]) == 12 << 20
    assert full.ask("EXISTS", "filling")


def test_so_does_a_link_that_breaks_meanwhile(full, monkeypatch):
    ask_all = Server.ask_all

    def break_off(server, commands):
        if commands[0][:2] == ("CONFIG", "SET") and commands[1:]:
            ask_all(server, commands[:1])
            raise ServerError("Timeout writing to socket")
        return ask_all(server, commands)

    monkeypatch.setattr(Server, "ask_all", break_off)
    with pytest.raises(ServerError, match="Timeout"):
        full.connect()
    assert int(full.ask("CONFIG", "GET", "maxmemory")[1]) == 12 << 20


def test_a_user_that_may_not_raise_the_limit_is_told_the_ways_out(full):
    full.ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all", "-config")
    with pytest.raises(ServerError, match="too full"):
        full.connect("ranks:word@")


def test_a_log_that_nobody_reads_does_not_stop_a_local_server(start):
    server = start()[0]
    with Server(parse_location(f"valkey://{server.address}"), server.address) as client:
        flood = "for _ = 1, 1000 do redis.log(redis.LOG_WARNING, string.rep('x', 500)) end return 1"
        assert client.ask("EVAL", flood, 0) == 1
