"""Members that leave a cluster, fail, or come back."""

import os
import signal
import time
from contextlib import nullcontext
from unittest.mock import Mock, patch

import pytest
from cluster import eventually

from kvpact.backends.valkey.backend import ValkeyBackend
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.members import Members
from kvpact.backends.valkey.server import Server
from kvpact.net.tcp import TcpNetwork
from kvpact.notes import write_note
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


def note_of_members(store):
    return Members(parse_location(store.url)).path


@pytest.mark.parametrize("then", ["runs on", "is stopped"])
def test_a_new_executor_finds_a_cluster_that_has_lost_its_seed(cluster, start, then):
    """K707."""
    *others, seed = store = start(3, *STAYS_PRIMARY)
    replica = join(cluster, url := f"valkey://{seed.address}")
    exact_keys, store.url = write(replica, "kept"), url
    eventually(note_of_members(store).exists)
    migrate(seed, others[0], store)
    remove(seed, others)
    if then == "is stopped":
        seed.kill()
    os.kill(replica.ranks[0].stats().executor_pid, signal.SIGKILL)
    assert_kept(replica, exact_keys)


def test_a_new_executor_joins_no_other_cluster_at_a_noted_address(cluster, start):
    store, strangers = start(2), start(2)
    replica = join(cluster, store.url)
    eventually(note_of_members(store).exists)
    replica.close()
    for server in store:
        server.kill()
    write_note(note_of_members(store), {"f" * 40: strangers[1].address})
    (rank,) = cluster.replica(ranks=1, store=store.url, ready=False).ranks
    with pytest.raises(TimeoutError):
        rank.wait_ready(4)
    assert strangers[1].calls("cluster|nodes") and not strangers[1].calls("fcall")


@pytest.mark.parametrize("is_seed", [False, True])
def test_a_server_of_another_cluster_at_a_members_address_is_not_used(start, is_seed):
    """K1170. The backend is told what it would have seen before that member died."""
    store, strangers = start(2), start(2)
    strangers[1].ask("CLUSTER", "RESET", "HARD")  # or it would have a member's name
    taken, living = strangers[1].address, store[0].address
    location = parse_location(f"valkey://{taken if is_seed else living}")
    context = Mock(network=Mock(TcpNetwork, secrets=[b""], loop=Mock()), key_ids=b"")
    with patch("kvpact.backends.valkey.backend.start_thread"):
        backend = ValkeyBackend(location, context)
    setup = store[0].connect()
    backend._clients[living] = Mock(setup=setup)
    backend.connected(living, setup)
    with pytest.raises(ServerError, match="another cluster"):
        Server(backend.location, taken, 30)
    with Server(backend.location, store[1].address, 30):
        del backend._clients[living]
    with nullcontext() if is_seed else pytest.raises(ServerError, match="another cluster"):
        Server(backend.location, taken, 30).__exit__()
