"""Members that leave a cluster, fail, or come back."""

import time

import pytest
from cluster import eventually

from kvpact.backends.valkey.handover import PATIENT_S
from kvpact.backends.valkey.library import FUNCTION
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


def test_a_server_that_is_removed_before_any_replica_has_looked_hands_its_blocks_on(cluster, start):
    *others, leaving = store = start(3, "--cluster-allow-replica-migration", "no")
    replica = cluster.replica(ranks=1, store=store.url)
    assert stores(replica)
    replica.close()
    migrate(leaving, others[0], store)
    remove(leaving, others)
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
