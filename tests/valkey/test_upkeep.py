"""An operator's ordinary steps cost no block that they need not, and put no server out of use."""

import itertools
from contextlib import suppress

import pytest
from cluster import eventually
from proxy import Proxy
from valkey import ResponseError

from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.retire import retire
from kvpact.backends.valkey.topology import Topology
from tests.valkey.steps import new_keys

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
KEYS = [b"%d" % n for n in range(16)]


def stores(replica, keys=KEYS):
    return all(replica.run("offload", keys, range(16), if_absent=True).ok)


def finds(replica):
    return all(replica.run("lookup", KEYS).ok)


def restart_from_a_snapshot(server):
    eventually(lambda: b"rdb_bgsave_in_progress:0" in server.ask("INFO", "persistence"))
    server.ask("SAVE")
    server.kill()
    server.start()


@pytest.mark.parametrize("then", ["restart", "reset"])
def test_the_end_of_a_backups_backlog_costs_no_block(cluster, start, back_up, then):
    store = (server,) = start(1, "--repl-diskless-sync-delay", 0)
    replica = cluster.replica(ranks=1, store=store.url)
    back_up(server)
    assert stores(replica)
    if then == "restart":
        restart_from_a_snapshot(server)
    else:
        server.ask("CONFIG", "RESETSTAT")
    eventually(lambda: finds(replica))
    eventually(lambda: stores(replica, new_keys("later", 16)))
    assert b"repl_backlog_active:1" in server.ask("INFO", "replication")
    server.ask("CONFIG", "SET", "repl-backlog-ttl", 1)
    eventually(lambda: b"repl_backlog_active:0" in server.ask("INFO", "replication"))
    assert finds(replica)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_replicaof_that_changes_nothing_costs_no_block(cluster, start, back_up, restarted):
    store = (server,) = start(1, "--repl-diskless-sync-delay", 0)
    if restarted:  # so that it has a backlog, and a second id
        back_up(server)
        restart_from_a_snapshot(server)
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    server.ask("REPLICAOF", "NO", "ONE")
    back_up(server)
    assert finds(replica)


@pytest.mark.parametrize(
    "order",
    [
        ("CONFIG", "RESETSTAT"),
        ("CLUSTER", "ADDSLOTSRANGE", 0, 16383),
        ("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 0, "NODE", "nobody"),
        ("CLUSTER", "BUMPEPOCH"),
    ],
    ids=lambda order: order[1],
)
def test_an_order_that_moves_no_slot_costs_no_block(cluster, start, order):
    store = start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    for server in store:
        with suppress(ResponseError):
            server.ask(*order)
    assert finds(replica)
    assert replica.run("offload", [b"another"], [0]).ok == (True,)
    assert finds(replica)


def test_a_reset_of_the_statistics_after_a_backup_costs_no_block(cluster, start):
    store = (server,) = start()
    replica = cluster.replica(ranks=1, store=store.url)
    server.ask("SAVE")
    assert stores(replica)
    assert replica.run("offload", replica.run("match", [b"a"]).keys, [0]).ok == (True,)
    for _ in range(2):
        server.ask("CONFIG", "RESETSTAT")
        assert finds(replica) and replica.run("match", [b"a"]).leading_hits == 1


def test_a_new_replica_uses_the_others_once_a_dead_server_is_forgotten(cluster, start):
    *others, dead = store = start(3)
    assert stores(cluster.replica(ranks=1, store=store.url))
    name, kept = dead.ask("CLUSTER", "MYID"), len(KEYS) - dead.ask("DBSIZE")
    dead.kill()
    for server in others:
        server.ask("CLUSTER", "FORGET", name)
    replica = cluster.replica(ranks=1, store=store.url)
    assert 0 < sum(replica.run("lookup", KEYS).ok) == kept < len(KEYS)
    assert sum(replica.run("offload", KEYS, range(16), if_absent=True).ok) == kept
    assert set(replica.ranks[0].stats().nodes.values()) == {1}
    others[0].ask("CLUSTER", "ADDSLOTSRANGE", 10922, 16383)
    eventually(lambda: stores(replica), 10)


def test_a_server_is_used_where_it_answers_whatever_address_is_announced(cluster, start):
    """A server that has moved, or has two addresses, names another than the one that is in use."""
    _, second = store = start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    eventually(lambda: stores(replica))
    second.ask("CONFIG", "SET", "cluster-announce-port", cluster.address().rpartition(":")[2])
    asked = sum(server.calls("cluster|nodes") for server in store)
    turns = itertools.count()
    while sum(server.calls("cluster|nodes") for server in store) < asked + 3:
        assert stores(replica, new_keys(next(turns), 16))
    assert finds(replica)


def test_a_cluster_that_is_replaced_behind_its_seed_is_found_in_time(cluster, start):
    old, new = start(8), start(2)
    seed = cluster.enter_context(Proxy(old[0].address))
    replica = cluster.replica(ranks=4, store=f"valkey://{seed.address}")
    eventually(lambda: stores(replica))
    for server in old:
        server.kill()
    seed.target = new[0].address
    eventually(lambda: stores(replica), timeout_s=10)


def test_retire_does_not_take_a_blank_server_for_the_cluster(start):
    blank, *others = store = start(3)
    blank.ask("CLUSTER", "RESET", "HARD")
    (unseen, *_) = retire(parse_location(f"valkey://{blank.address}"), "g1")
    assert "16384 hash slots" in str(unseen)
    retire(parse_location("valkey://" + ",".join(server.address for server in store)), "g1")
    for server in others:
        assert server.ask("FUNCTION", "LIST", "LIBRARYNAME", "kvpact_log_*")


def test_retire_reaches_every_member_through_a_seed_that_leads_to_any(cluster, start):
    store = start(3)
    seed, turns = cluster.enter_context(Proxy(store[0].address)), itertools.cycle(store)
    join = seed._join
    seed._join = lambda near: (setattr(seed, "target", next(turns).address), join(near))
    assert retire(parse_location(f"valkey://{seed.address}"), "g1") == [None] * 3
    for server in store:
        assert server.ask("FUNCTION", "LIST", "LIBRARYNAME", "kvpact_log_*")


def test_two_servers_that_are_listed_at_one_address_keep_their_own_slots():
    lines = (
        "a old:1@2 myself,master - 0 0 1 connected 0-9\nb old:1@2 master - 0 0 2 connected 10-16383"
    )
    topology = Topology.of_cluster(lines, "new:1").moved({"a": "new:1", "b": "old:1"})
    assert topology.ranges == ((0, 9, "new:1"), (10, 16383, "old:1"))


def test_a_new_member_whose_epoch_collides_costs_no_block(cluster, start):
    store, (newcomer, other) = start(2), start(2)
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    other.kill()
    newcomer.ask("CLUSTER", "RESET", "HARD")
    newcomer.ask("CLUSTER", "SET-CONFIG-EPOCH", 1)  # the first server's name is lower, so it yields
    bus_port = newcomer.ask("CONFIG", "GET", "cluster-port")[1]
    store[0].ask("CLUSTER", "MEET", newcomer.host, newcomer.port, bus_port)
    eventually(lambda: b"cluster_my_epoch:1\r" not in store[0].ask("CLUSTER", "INFO"))
    assert finds(replica)
