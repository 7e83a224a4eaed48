"""Members that leave a cluster, fail, or come back."""

import time

import pytest
from cluster import eventually

from kvpact.backends.valkey.handover import PATIENT_S
from kvpact.backends.valkey.library import FUNCTION
from kvpact.timing import RECOVERY_S
from tests.valkey.test_upkeep import finds, stores

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
LAST_THIRD = 10922, 16383


def name(server):
    return server.ask("CLUSTER", "MYID")


def migrate(source, target, store):
    source.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", *LAST_THIRD, "NODE", name(target))
    eventually(lambda: b"success" in source.ask("CLUSTER", "GETSLOTMIGRATIONS")[0])
    eventually(lambda: len({str(server.ask("CLUSTER", "SLOTS")) for server in store}) == 1)


def remove(leaving, others):
    """As `valkey-cli --cluster del-node` does."""
    for server in others:
        server.ask("CLUSTER", "FORGET", name(leaving))
    leaving.ask("CLUSTER", "RESET", "SOFT")


def fail(silent, others):
    for server in silent:
        server.pause()
    for server in others:
        eventually(lambda s=server: s.ask("CLUSTER", "NODES").count(b",fail ") == len(silent))


def test_a_server_that_takes_anothers_last_slots_stays_in_use(cluster, start):
    taker, _, leaving = store = start(3, "--repl-diskless-sync-delay", 0)
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    migrate(leaving, taker, store)
    eventually(lambda: finds(replica), 10)
    assert b"role:master" in leaving.ask("INFO", "replication")
    assert stores(replica)


def test_an_acl_user_that_may_change_settings_keeps_that_server_a_primary(cluster, start):
    taker, _, leaving = store = start(3, "--repl-diskless-sync-delay", 0)
    for server in store:
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all")
    replica = cluster.replica(ranks=1, store=f"valkey://ranks:word@{taker.address}")
    assert stores(replica)
    migrate(leaving, taker, store)
    assert b"role:master" in leaving.ask("INFO", "replication")
    eventually(lambda: finds(replica), 10)


def test_an_acl_user_can_use_a_cluster_that_has_no_config_command(cluster, start):
    store = start(3, "--rename-command", "CONFIG", "HIDDEN")
    for server in store:
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all")
    assert stores(cluster.replica(ranks=1, store=f"valkey://ranks:word@{store[0].address}"))


@pytest.mark.parametrize("no_failover", ["no", "yes"])
def test_a_server_that_is_removed_before_any_replica_has_looked_hands_its_blocks_on(
    cluster, start, no_failover
):
    *others, leaving = store = start(3, "--cluster-replica-no-failover", no_failover)
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    replica.close()
    migrate(leaving, others[0], store)
    remove(leaving, others)
    assert finds(cluster.replica(ranks=1, store=store.url))


@pytest.fixture
def removed(cluster, start):
    """The last server's slots have gone to the first, and nobody has asked it for their labels."""
    *others, leaving = store = start(3)
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    replica.close()
    migrate(leaving, others[0], store)
    remove(leaving, others)
    return store


def test_a_removed_server_that_is_silent_for_under_10_s_hands_its_blocks_on(cluster, removed):
    removed[2].pause()
    until_s = time.monotonic() + RECOVERY_S - 2
    while time.monotonic() < until_s:
        removed[0].connect()
    removed[2].resume()
    assert finds(cluster.replica(ranks=1, store=removed.url))


def test_one_that_stays_silent_is_given_up(cluster, removed):
    removed[2].pause()
    replica = cluster.replica(ranks=1, store=removed.url)
    eventually(lambda: stores(replica), RECOVERY_S + 5)


def test_one_whose_slots_come_empty_is_not_waited_for(cluster, start):
    *others, dead = store = start(3)
    cluster.replica(ranks=1, store=store.url).close()
    dead_name = name(dead)
    dead.pause()
    for server in others:
        server.ask("CLUSTER", "FORGET", dead_name)
    others[0].ask("CLUSTER", "ADDSLOTSRANGE", *LAST_THIRD)
    others[0].connect()
    assert others[0].ask("FCALL", FUNCTION, 0, "wanted")[2:] == []


def test_a_member_that_was_passed_over_keeps_the_blocks_of_a_later_reshard(cluster, start):
    first, giver, spare = store = start(3)
    replica = cluster.replica(ranks=1, store=store.url)
    migrate(spare, giver, store)
    eventually(lambda: stores(replica))
    replica.close()
    first.ask("FCALL", FUNCTION, 0, "pass_over", name(first) + name(giver), name(spare))
    migrate(giver, spare, store)
    assert finds(cluster.replica(ranks=1, store=store.url))


@pytest.fixture
def returned(cluster, start):
    """The last server has failed, lost its slots to the first, and come back."""
    options = "--cluster-node-timeout", 1000, "--cluster-allow-replica-migration", "no"
    *others, failed = store = start(3, *options)
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    fail([failed], others)
    others[0].ask("CLUSTER", "DELSLOTSRANGE", *LAST_THIRD)
    others[0].ask("CLUSTER", "ADDSLOTSRANGE", *LAST_THIRD)
    others[0].ask("CLUSTER", "BUMPEPOCH")
    eventually(lambda: stores(replica))
    failed.resume()
    for server in store:
        eventually(lambda s=server: s.ask("CLUSTER", "SLOTS") == others[0].ask("CLUSTER", "SLOTS"))
        eventually(lambda s=server: b"fail" not in s.ask("CLUSTER", "NODES"))
        eventually(lambda s=server: b"cluster_state:ok" in s.ask("CLUSTER", "INFO"))
    assert finds(replica)
    return store, replica


@pytest.mark.parametrize("target", [1, 2], ids=["onward", "back"])
def test_labels_that_a_failed_server_has_kept_cost_a_later_reshard_no_block(returned, target):
    store, replica = returned
    migrate(store[0], store[target], store)
    eventually(lambda: finds(replica), 10)


def test_failed_members_do_not_hold_a_restarted_server_up(start):
    store = start(7, "--cluster-node-timeout", 1000, "--timeout", 1)
    fail(store[4:], store[:4])
    began_s = time.monotonic()
    eventually(lambda: b"cluster_state:ok" in store[0].ask("CLUSTER", "INFO"))
    store[0].connect()
    assert time.monotonic() - began_s < 2 * PATIENT_S
    assert store[0].ask("FCALL", FUNCTION, 0, "wanted")[0] == 1
