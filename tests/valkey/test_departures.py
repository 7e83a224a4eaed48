"""Members that leave a cluster, fail, or come back."""

import time

import pytest
from cluster import eventually

from tests.valkey.steps import (
    AT_ONCE,
    KEYS,
    LAST_THIRD,
    fail,
    found,
    migrate,
    name,
    new_keys,
    primaries,
    remove,
    wait_until_well,
    write,
)

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
STAYS_PRIMARY = "--cluster-allow-replica-migration", "no"


def join(cluster, url):
    return cluster.replica(ranks=1, store=url, slots=64)


def assert_kept(replica, exact_keys):
    assert found(replica, [*KEYS, *exact_keys], "kept") == {"kept"}
    write(replica, "later", new_keys("later"))


@pytest.mark.parametrize("has_config", [True, False])
def test_a_server_that_takes_anothers_last_slots_stays_in_use(cluster, start, rules, has_config):
    """Valkey makes the other its replica."""
    hidden = () if has_config else ("--rename-command", "CONFIG", "HIDDEN")
    taker, other, leaving = store = start(3, *AT_ONCE, *hidden)
    for server in store:
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    replica = join(cluster, f"valkey://ranks:word@{taker.address}")
    exact_keys = write(replica, "kept")
    migrate(leaving, taker, store)
    eventually(lambda: b"master_link_status:up" in leaving.ask("INFO", "replication"))
    assert_kept(replica, exact_keys)
    left = name(leaving)
    leaving.kill()
    for server in (taker, other):
        server.ask("CLUSTER", "FORGET", left)
    assert all(replica.run("lookup", KEYS).ok)


@pytest.mark.parametrize("then", ["runs on", "is silent", "is stopped"])
@pytest.mark.parametrize("options", [(), STAYS_PRIMARY], ids=["replica", "primary"])
def test_a_server_that_is_removed_before_any_replica_has_looked_costs_no_block(
    cluster, start, then, options
):
    *others, leaving = store = start(3, *options)
    exact_keys = write(replica := join(cluster, store.url), "kept")
    replica.close()
    migrate(leaving, others[0], store)
    remove(leaving, others)
    if then != "runs on":
        leaving.pause() if then == "is silent" else leaving.kill()
    assert_kept(join(cluster, store.url), exact_keys)


def test_a_silent_server_whose_slots_are_given_to_another_is_not_waited_for(cluster, start):
    *others, dead = store = start(3)
    replica, dead_name = join(cluster, store.url), name(dead)
    dead.pause()
    for server in others:
        server.ask("CLUSTER", "FORGET", dead_name)
    others[0].ask("CLUSTER", "ADDSLOTSRANGE", *LAST_THIRD)
    write(replica, "kept")


@pytest.mark.parametrize("target", [1, 2], ids=["onward", "back"])
def test_a_server_that_has_failed_and_lost_its_slots_costs_a_later_reshard_no_block(
    cluster, start, target
):
    *others, failed = store = start(3, "--cluster-node-timeout", 1000, *STAYS_PRIMARY)
    replica = join(cluster, store.url)
    first = write(replica, "first")
    fail([failed], others)
    others[0].ask("CLUSTER", "DELSLOTSRANGE", *LAST_THIRD)
    others[0].ask("CLUSTER", "ADDSLOTSRANGE", *LAST_THIRD)
    others[0].ask("CLUSTER", "BUMPEPOCH")
    for server in others:
        server.ask("FLUSHALL")
    exact_keys = write(replica, "kept")
    failed.resume()
    eventually(lambda: all(primaries(server) == primaries(others[0]) for server in store))
    wait_until_well(store)
    assert found(replica, exact_keys, "kept") == {"kept"}
    migrate(store[0], store[target], store)
    assert_kept(replica, exact_keys)
    assert found(replica, first) == {None}


def test_failed_members_do_not_hold_a_restarted_server_up(start):
    store = start(7, "--cluster-node-timeout", 1000, "--timeout", 1)
    fail(store[4:], store[:4])
    began_s = time.monotonic()
    eventually(lambda: b"cluster_state:ok" in store[0].ask("CLUSTER", "INFO"))
    store[0].connect()
    assert time.monotonic() - began_s < 4
