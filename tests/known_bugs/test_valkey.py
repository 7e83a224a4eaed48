"""Open bugs with Valkey as the store. The README describes each."""

import contextlib
import json
import re
import time

import pytest
from cluster import eventually
from proxy import Proxy

from kvpact import Reason, ReplicaError, codes
from kvpact.timing import RECOVERY_S, TERM_S
from tests.known_bugs.test_under_load import kvpact
from tests.valkey.conftest import binary, start, version  # noqa: F401
from tests.valkey.test_departures import fail, migrate, remove
from tests.valkey.test_migration_model import rig  # noqa: F401
from tests.valkey.test_moves import Address, forget_on_this_machine
from tests.valkey.test_retirements import retire_old
from tests.valkey.test_terms import Earlier
from tests.valkey.test_upgrade import KEYS as SLOT_KEYS
from tests.valkey.test_upgrade import load, write

# ruff: noqa: F811
pytestmark = [pytest.mark.valkey, pytest.mark.slow]
KEYS = [b"%d" % n for n in range(16)]


def open_bug(bug, raises=AssertionError, strict=True):
    return pytest.mark.xfail(reason=bug, strict=strict, raises=raises)


def stored(cluster, url, label="kept", **options):
    replica = cluster.replica(ranks=1, store=url, **options)
    replica.fill(0, label)
    if not all(replica.run("offload", KEYS, [0] * len(KEYS)).ok):
        pytest.fail("the scene could not be set")
    return replica


def finds(replica):
    return all(replica.run("lookup", KEYS).ok)


@open_bug("K3")
def test_a_lone_server_whose_own_address_returns_unseen_serves_no_replaced_write(cluster, start):
    store = start()
    address = Address(cluster, store[0], start()[0])
    for label in ("replaced", "newer"):
        stored(cluster, store.url, label).close()
        address.move()
    forget_on_this_machine()
    assert not finds(cluster.replica(ranks=1, store=store.url))


@open_bug("K3")
def test_an_address_that_leads_to_two_servers_in_turn_serves_no_replaced_write(cluster, start):
    """Each is reached often enough to keep its term, and by replicas that never meet the other."""
    first, second = start()[0], start()[0]
    proxy = cluster.enter_context(Proxy(first.address))
    url = f"valkey://{proxy.address}"
    for server in (first, second):
        way = cluster.enter_context(Proxy(server.address))  # as the balancer is to some replicas
        cluster.replica(ranks=1, store=f"valkey://{way.address}")
    for server, label in ((first, "replaced"), (second, "newer")):
        proxy.target = server.address
        stored(cluster, url, label).close()
    proxy.target = first.address
    assert not finds(cluster.replica(ranks=1, store=url))


@open_bug("K3")
def test_a_cluster_whose_seed_returns_unseen_serves_no_replaced_write(cluster, start):
    first, second = start(2), start(2)
    seed = cluster.enter_context(Proxy(first[0].address))
    for store, label in ((first, "replaced"), (second, "newer")):
        seed.target = store[0].address
        stored(cluster, f"valkey://{seed.address}", label).close()
    seed.target = first[0].address
    forget_on_this_machine()
    assert not finds(cluster.replica(ranks=1, store=f"valkey://{seed.address}"))


@open_bug("K15")
def test_plain_keys_behind_a_proxy_outlast_a_time_without_replicas(cluster, start):
    url = f"valkey://{cluster.enter_context(Proxy(start()[0].address)).address}"
    stored(cluster, url).close()
    time.sleep(TERM_S + 1)
    assert finds(cluster.replica(ranks=1, store=url))


@open_bug("K15")
def test_a_reset_of_the_statistics_after_a_backup_keeps_plain_keys(cluster, start):
    store = (server,) = start()
    server.ask("SAVE")
    replica = stored(cluster, store.url)
    server.ask("CONFIG", "RESETSTAT")
    assert finds(replica)


@open_bug("K260")
def test_a_server_that_restarts_behind_a_proxy_takes_plain_keys_in_time(cluster, start):
    (server,) = start()
    replica = stored(cluster, f"valkey://{cluster.enter_context(Proxy(server.address)).address}")
    server.kill()
    server.start()
    eventually(lambda: all(replica.run("offload", KEYS, [0] * len(KEYS)).ok), RECOVERY_S)


@open_bug("K260", raises=TimeoutError)
def test_a_rank_that_starts_just_after_that_restart_is_ready_in_time(cluster, start):
    (server,) = start()
    url = f"valkey://{cluster.enter_context(Proxy(server.address)).address}"
    stored(cluster, url)
    server.kill()
    server.start()
    cluster.replica(ranks=1, store=url, ready=False).ranks[0].wait_ready(RECOVERY_S)


@open_bug("K6")
def test_a_retirement_outlasts_every_server_and_machine_that_knew_it(cluster, start):
    store = (server,) = start()
    retire_old(store)
    server.kill()
    server.start()
    replica = cluster.replica(ranks=1, store=store.url, generation="old")
    assert replica.run("offload", KEYS[:1], [0]).reasons == (Reason.RETIRED,)


@open_bug("K15")
def test_a_server_that_restarts_from_its_latest_file_keeps_its_blocks(cluster, start):
    store = (server,) = start()
    stored(cluster, store.url).close()
    server.ask("SAVE")
    server.kill()
    server.start()
    assert finds(cluster.replica(ranks=1, store=store.url))


@open_bug("K15", strict=False)
def test_a_full_server_evicts_no_new_block(cluster, start):
    store = start(capacity=32 << 20)
    replica = cluster.replica(ranks=1, store=store.url, slice_bytes=64 << 10)
    for turn in range(100):
        earlier, later = ([b"%d %d %b" % (turn, n, key) for key in KEYS] for n in range(2))
        for keys in (earlier, later):
            replica.run("offload", keys, [0] * len(keys))
        assert all(replica.run("lookup", earlier).ok)


@open_bug("K84")
def test_a_server_that_is_stopped_as_soon_as_its_slots_have_moved_costs_no_block(cluster, start):
    *others, leaving = store = start(3)
    stored(cluster, store.url).close()
    migrate(leaving, others[0], store)
    remove(leaving, others)
    leaving.kill()
    assert finds(cluster.replica(ranks=1, store=store.url))


@open_bug("K84")
def test_under_an_acl_user_a_server_that_takes_anothers_last_slots_stays_in_use(cluster, start):
    taker, _, leaving = store = start(3, "--repl-diskless-sync-delay", 0)
    for server in store:
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all", "-config")
    replica = stored(cluster, f"valkey://ranks:word@{taker.address}")
    slots = "SLOTSRANGE", 10922, 16383
    leaving.ask("CLUSTER", "MIGRATESLOTS", *slots, "NODE", taker.ask("CLUSTER", "MYID"))
    eventually(lambda: b"master_link_status:up" in leaving.ask("INFO", "replication"))
    eventually(lambda: finds(replica), 10)


@open_bug("K208", strict=False)
def test_under_overload_completions_come_within_2_s_of_a_fault(binary):
    options = "--store-nodes 3 --ranks 2 --slice-bytes 64KiB --node-mbit 40 --rate 300 --seconds 8"
    done = kvpact(f"bench --json {options}", "--valkey", binary, "--faults", "4 kill node:2")
    assert json.loads(done.stdout)["checks"]["late"]["violations"] == 0


@open_bug("K334")
def test_a_replica_of_0_5_that_starts_on_a_returned_server_brings_no_replaced_write_back(
    cluster, start
):
    earlier = Earlier(cluster, start, "0.5")
    earlier.proxy.target, url = start()[0].address, f"valkey://{earlier.proxy.address}"
    stored(cluster, url).close()
    earlier.proxy.target = earlier.server.address
    write(earlier.server, earlier.function, b"kvpact:{ab}", 2)
    cluster.replica(ranks=1, store=url)
    assert not earlier.hits()


@open_bug("K15")
def test_plain_keys_of_0_5_behind_a_proxy_outlast_a_time_without_replicas(cluster, start):
    earlier = Earlier(cluster, start, "0.5")
    time.sleep(TERM_S + 1)
    cluster.replica(ranks=1, store=f"valkey://{earlier.proxy.address}")
    assert earlier.hits()


@open_bug("K359")
def test_a_member_that_is_marked_as_failed_during_the_upgrade_keeps_its_blocks(cluster, start):
    away, *others = store = start(3, "--cluster-node-timeout", 1000)
    old, *_ = [load(server, "0.6") for server in store]
    write(away, old, SLOT_KEYS[0], 1)
    process = re.search(rb"run_id:(\w+)", away.ask("INFO", "server"))[1]
    for other in others:
        other.ask("FCALL", old, 0, "witness", away.ask("CLUSTER", "MYID"), process)
    fail([away], others)
    others[0].connect()
    away.resume()
    for server in store:
        eventually(lambda s=server: b"fail" not in s.ask("CLUSTER", "NODES"))
    eventually(lambda: b"cluster_state:ok" in away.ask("CLUSTER", "INFO"))
    away.connect()
    assert away.ask("FCALL", old, 0, "get", SLOT_KEYS[0], "")[0] == codes.HIT


@open_bug("K365")
def test_a_target_that_takes_over_unheard_and_falls_silent_gets_every_stored_write(rig):
    source, target, _ = rig.servers
    (key,) = rig.blocks(source)
    rig.deafen(source)
    rig.export(source, target, key)
    rig.wait_for(target, b"success")
    target.pause()
    source.ask("CLUSTER", "CANCELSLOTMIGRATIONS")
    stored = rig.write(source, key)
    target.resume()
    assert rig.settled_read(target, key) == stored


@open_bug("K164")
def test_one_dead_server_of_two_does_not_stop_the_other(cluster, start):
    kept, dead = store = start(2, "--cluster-node-timeout", 1000)
    replica = stored(cluster, store.url)
    dead.kill()
    eventually(lambda: b"cluster_state:fail" in kept.ask("CLUSTER", "INFO"))
    assert any(replica.run("lookup", KEYS).ok)


@open_bug("K389")
def test_a_rank_with_a_secret_stores_nothing_on_a_server_that_proves_nothing(cluster, start):
    (rank,) = cluster.replica(ranks=1, store=start().url, secret="secret" * 4, ready=False).ranks
    with contextlib.suppress(TimeoutError, ReplicaError):
        rank.wait_ready(timeout_s=5)
    assert not any(rank.offload(None, [b"key"], [0]).result(10).ok)


@open_bug("K390")
def test_a_replica_of_0_6_behind_a_proxy_goes_on_when_a_fixed_address_upgrades(cluster, start):
    (server,) = store = start()
    old = load(server, "0.6")

    def wait_for_plain_keys_ms(newcomer_s):
        now_ms, lengths = int(time.time() * 1000), (int(TERM_S * 1000), newcomer_s * 1000)
        return server.ask("FCALL", old, 0, "dialled", now_ms, "1", *lengths)[0]

    if wait_for_plain_keys_ms(0):
        pytest.fail("the scene could not be set")
    cluster.replica(ranks=1, store=f"{store.url}?fixed-address")
    assert not wait_for_plain_keys_ms(12)
