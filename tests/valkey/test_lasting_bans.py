"""An expiry or a ban holds through Valkey's own files, moves and other releases' libraries."""

import time
from pathlib import Path
from threading import Event

import pytest
from cluster import eventually
from retention.prompts import Prompt, replica_of, run

from kvpact import Catalog
from kvpact.backends.valkey import retire
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.jobs import Revoke
from kvpact.backends.valkey.keys import key_in_slot
from kvpact.backends.valkey.lasting import make_lasting
from kvpact.backends.valkey.library import FUNCTION, LIBRARY
from kvpact.backends.valkey.link import ValkeyLink
from kvpact.backends.valkey.location import parse_location
from kvpact.cli import main
from kvpact.keys.identity import generation_id, tenant_id
from kvpact.net.loop import Loop
from kvpact.protocol import codes
from kvpact.protocol.revocations import retirement
from tests.valkey.steps import (
    AT_ONCE,
    call,
    complete,
    log_length,
    name,
    only_block,
    replicated,
    restart,
    step,
    wait_until_well,
)
from tests.valkey.test_resharding import Move
from tests.valkey.test_saved_log import link_to

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


def erase(store):
    return main(["erase", "acme", "--store", store.url, "--yes"])


def test_repeating_an_expiry_or_counting_down_takes_no_entry(cluster, start):
    store = (server,) = start()
    replica = replica_of(cluster, store=store.url)
    end_s, prompt = time.monotonic() + 3600, Prompt(replica, expire_s=3600)
    for _ in range(5):
        assert all(prompt.offload(expire_s=3600).ok)
        assert all(prompt.offload(expire_s=end_s - time.monotonic()).ok)
    assert log_length(server) == 0


def test_a_restored_key_does_not_outlive_its_expiry(cluster, start):
    store = (server,) = start()
    prompt = Prompt(replica_of(cluster, store=store.url), expire_s=3)
    dumps = [(key, 60_000, server.ask("DUMP", key)) for _, key in store.held()]
    prompt.wait_out(3)
    for dump in dumps:
        server.ask("RESTORE", *dump)
    assert len(dumps) == 4 and prompt.hits() == 0


@pytest.mark.parametrize("appends", ["no", "yes"])
def test_an_erasure_outlasts_a_crash(cluster, start, appends):
    store = (server,) = start(1, "--appendonly", appends)
    Prompt(replica := replica_of(cluster, store=store.url), tenant="acme")
    replica.close()
    server.ask("SAVE")
    assert erase(store) == 0
    restart(server)
    server.connect()
    assert not store.held() and call(server, "era", tenant_id("acme").hex())


def test_an_erasure_deletes_keys_that_are_half_moved(cluster, start):
    store = start(2)
    Prompt(replica_of(cluster, store=store.url), 1, tenant="acme")
    (move := Move(store, *only_block(store))).begin()
    move.carry()
    assert erase(store) == 0 and not store.held()


def test_an_erasure_is_not_confirmed_while_a_key_is_out_of_reach(cluster, start, capsys):
    store = start(2)
    Prompt(replica_of(cluster, store=store.url), 1, tenant="acme")
    (move := Move(store, *only_block(store))).begin()
    move.carry()
    move.abandon()
    assert erase(store) == 1 and "--cluster fix" in capsys.readouterr().err


def test_an_erasure_leaves_the_life_of_others_restored_blocks(cluster, start):
    store = (server,) = start()
    Prompt(replica_of(cluster, store=store.url), 1, tenant="other")
    server.ask("PERSIST", key := only_block(store)[1])
    assert erase(store) == 0 and server.ask("TTL", key) == -1


def test_a_ban_is_at_once_in_force_for_another_release(start):
    store, other = start(), b"kvpact_0123456789ab"
    store[0].ask("FUNCTION", "LOAD", LIBRARY.replace(FUNCTION, other))
    assert erase(store) == 0
    assert store[0].ask("FCALL", other, 0, "era", tenant_id("acme").hex())


def test_a_generation_that_is_only_read_is_in_use(cluster, start):
    store = start()
    prompt = Prompt(replica := replica_of(cluster, store=store.url, generation="read"))
    prompt.wait_out(1)
    began_s = time.monotonic()
    assert all(run(replica, "lookup", prompt.keys).ok)
    (idle_s,) = retire.idle_times(parse_location(store.url), "read")
    assert idle_s < time.monotonic() - began_s + 0.1


def test_a_link_closes_at_once_while_a_ban_waits_for_another_connection(start):
    class Owner:
        opened = broke = staticmethod(lambda *_: None)

    def dial():
        dialling.set()
        closed_in_time.append(closed.wait(10))
        ended.set()
        raise ConnectionError

    store, loop, closed_in_time = start(), Loop(), []
    dialling, closed, ended = Event(), Event(), Event()
    link = ValkeyLink(parse_location(store.url), store[0].address, loop, Owner())
    link.add(Revoke(retirement(bytes(16)), dial))
    loop.flush()
    assert dialling.wait(20)
    link.close()
    closed.set()
    assert ended.wait(20) and closed_in_time == [True]


def test_an_erasure_outranks_one_that_the_server_has_only_saved(start):
    store, tenant, ahead = start(), tenant_id("acme"), (1 << 32) - 100
    retire.erase(parse_location(store.url), tenant, ahead)
    store[0].ask("SAVE")
    restart(store[0])
    assert erase(store) == 0 and call(store[0], "era", tenant.hex()) > ahead


def test_an_erasure_counts_as_no_use_of_other_blocks(cluster, start):
    store = (server,) = start()
    Prompt(replica_of(cluster, store=store.url), 1).wait_out(4)
    assert erase(store) == 0 and server.ask("OBJECT", "IDLETIME", only_block(store)[1]) >= 3


def test_an_erasure_is_not_confirmed_while_a_replica_is_cut_off(start, capsys):
    primary, spare = store = start(2, *AT_ONCE)
    spare.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 8192, 16383, "NODE", name(primary))
    eventually(lambda: all(b"slave" in server.ask("CLUSTER", "NODES") for server in store))
    replicated(spare, primary)
    spare.ask("CONFIG", "SET", "masterauth", "wrong")
    spare.ask("CLIENT", "KILL", "TYPE", "master")
    assert erase(store) == 1 and "replicas" in capsys.readouterr().err
    spare.ask("CONFIG", "SET", "masterauth", "")
    assert erase(store) == 0


def test_an_erasure_is_not_confirmed_until_the_append_only_file_is_synced(start, capsys):
    store = start(1, "--appendonly", "yes", "--appendfsync", "no")
    assert erase(store) == 1 and "not synced" in capsys.readouterr().err
    store[0].ask("CONFIG", "SET", "appendfsync", "everysec")
    assert erase(store) == 0


@pytest.mark.parametrize("age_s", [0, 2])
def test_an_erasure_renews_a_snapshot_that_the_statistics_have_forgotten(start, age_s):
    store = (server,) = start()
    time.sleep(age_s)
    server.ask("SAVE")
    server.ask("CONFIG", "RESETSTAT")
    assert erase(store) == 0
    restart(server)
    server.connect()
    assert call(server, "era", tenant_id("acme").hex())


def test_an_erasure_makes_no_server_write_its_first_file(start):
    store = (server,) = start()
    assert erase(store) == 0 and not server.calls("bgsave")


@pytest.mark.parametrize(("depth", "appends"), [(1, "no"), (2, "no"), (1, "yes"), (2, "yes")])
def test_an_erasure_outlasts_a_failover_and_then_a_crash(cluster, start, depth, appends):
    """K826. A full synchronisation leaves a replica a snapshot, whatever its settings."""
    store = (last,) = start(1, *AT_ONCE)
    Prompt(replica := replica_of(cluster, store=store.url), tenant="acme")
    replica.close()
    for _ in range(depth):
        source, (last,) = last, start(1, *AT_ONCE, "--appendonly", appends)
        last.ask("REPLICAOF", source.host, source.port)
        replicated(last, source)
    assert erase(store) == 0
    store[0].kill()
    last.ask("REPLICAOF", "NO", "ONE")
    restart(last)
    last.connect()
    assert not last.ask("KEYS", "*") and call(last, "era", tenant_id("acme").hex())


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (("--appendonly", "yes", "--appendfsync", "no"), "not synced"),
        (("--rename-command", "BGSAVE", "HIDDEN"), "its replica at"),
    ],
)
def test_an_erasure_is_not_confirmed_while_a_replicas_file_lacks_it(start, capsys, options, cause):
    store, (spare,) = start(1, *AT_ONCE), start(1, *options)
    store[0].ask("SET", "key", "value")
    spare.ask("REPLICAOF", store[0].host, store[0].port)
    replicated(spare, store[0])
    assert erase(store) == 1
    assert cause in (said := capsys.readouterr().err) and "has deleted" not in said


def test_a_generation_that_a_router_only_peeks_at_is_not_in_use(cluster, start):
    store = start()
    prompt = Prompt(replica := replica_of(cluster, store=store.url, generation="seen"))
    prompt.wait_out(1)
    with Catalog(store.url, replica.ranks[0].identity) as catalog:
        began_s = time.monotonic()
        (before_s,) = retire.idle_times(parse_location(store.url), "seen")
        eventually(lambda: catalog.peek(prompt.hashes).leading_hits == 4)
    (idle_s,) = retire.idle_times(parse_location(store.url), "seen")
    assert idle_s >= before_s and idle_s > time.monotonic() - began_s


def test_a_generation_that_another_release_offloads_is_in_use(start):
    store, other = start(), b"kvpact_0123456789ab"
    store[0].ask("FUNCTION", "LOAD", LIBRARY.replace(FUNCTION, other))
    store[0].ask("FCALL", other, 0, "claim", "kvpact:{a}:", "1" * 16, generation_id("used"))
    assert retire.idle_times(parse_location(store.url), "used") != [None]


def test_a_saved_era_is_read_without_loading_a_library(start):
    """A full server may have no room for one until the erasure has deleted blocks."""
    location, tenant = parse_location((store := start()).url), tenant_id("acme")
    retire.erase(location, tenant, 7)
    store[0].ask("FUNCTION", "DELETE", FUNCTION)
    assert retire.latest_era(location, tenant) == (7, [])
    assert not store[0].ask("FUNCTION", "LIST", "LIBRARYNAME", FUNCTION)


def test_a_full_server_without_config_is_swept_to_make_room(cluster, start):
    flags = "--maxmemory-policy", "noeviction", "--rename-command", "CONFIG", "HIDDEN"
    store = (server,) = start(1, *flags)
    Prompt(replica := cluster.replica(1, 16, 1 << 20, store=store.url), 16, tenant="acme")
    replica.close()
    server.ask("FUNCTION", "FLUSH")
    server.ask("HIDDEN", "SET", "maxmemory", "12mb")
    assert erase(store) == 0 and not store.held()


def test_the_sync_that_is_due_every_second_is_awaited_whatever_waitaof_says(start):
    """K917."""
    (server,) = start(1, "--appendonly", "yes")

    def syncs():
        """The thread that does them falls asleep after each."""
        states = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")]
        (state,) = [each for each in states if "bio_aof" in each]
        return int(state.partition("\nvoluntary_ctxt_switches:")[2].split()[0])

    with link_to(server) as link:
        pid = link.info("server")["process_id"]
        before = syncs()
        link.write_something()
        eventually(lambda: syncs() > before)
        time.sleep(0.1)
        before = syncs()
        make_lasting(link)
        eventually(lambda: syncs() > before, 0.4)


def test_a_server_that_is_put_back_serves_nothing_until_another_has_told_it_the_bans(start):
    """K6. No machine that knows of the ban takes part."""
    server, *others = store = start(3, "--cluster-node-timeout", 600_000)
    key, generation = key_in_slot(0, b"0" * 32), generation_id("old")
    server.connect()
    assert complete(server, key, 1, generation) == codes.STORED
    step(server, "publish", key, 1)
    server.ask("SAVE")
    snapshot = Path(server.ask("CONFIG", "GET", "dir")[1].decode(), "dump.rdb")
    backup = snapshot.read_bytes()
    assert retire.retire(parse_location(store.url), "old") == [None] * 3
    server.kill()
    snapshot.write_bytes(backup)
    server.start()
    wait_until_well(store)
    assert server.ask("EXISTS", key)
    for other in others:
        other.pause()
    with pytest.raises(ServerError, match="know the bans"):
        server.connect()
    others[0].resume()
    server.connect()
    assert step(server, "get", key)[0] == codes.ABSENT
    others[0].pause()
    server.connect()  # it is asked only once
