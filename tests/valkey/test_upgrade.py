"""What earlier releases stored opens whole, and what they had hidden stays hidden."""

import base64
import gzip
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from hashlib import sha1
from pathlib import Path
from statistics import mode

import pytest
from cluster import eventually

from kvpact import Reason, Verdict
from kvpact.backends.valkey.keys import key_in_slot, slot_of_key
from kvpact.backends.valkey.location import TAGS_VARIABLE, parse_location
from kvpact.backends.valkey.retire import retire
from kvpact.keys.forms import hash_of
from kvpact.keys.identity import generation_id
from kvpact.migrations.valkey.labels import _LIBRARIES, DENIED
from kvpact.notes import cache_path
from kvpact.protocol import codes
from tests.valkey import released
from tests.valkey.released import CHAINS, KEPT, OUTDATED, RETIRED, REWRITTEN, WITHDRAWN
from tests.valkey.steps import (
    AT_ONCE,
    fail,
    found,
    name,
    new_keys,
    restart,
    step,
    wait_until_well,
    write,
)
from tests.valkey.test_resharding import Move

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
WITH_LIBRARIES = ["0.2", "0.3", "0.4", "0.5", "0.6", "0.7"]


@pytest.fixture
def restored(start, version):
    def restored(release, servers=1, *options, running=False):
        if version < 9 and release in released.RELEASES:
            pytest.skip("the snapshots are of Valkey 9")
        store = start(servers, *options)
        if release in released.RELEASES:
            released.restore(store, release)
        for server in store if release not in released.RELEASES else ():  # only its library is kept
            library = Path(__file__).with_name(f"library-{release}.lua.gz").read_bytes()
            server.ask("FUNCTION", "LOAD", gzip.decompress(library))
        if running:
            take_back_the_restart(store, release)
        return store

    return restored


def take_back_the_restart(store, release):
    """A snapshot lacks the release's labels, which are random. So its library is run, and the
    blocks that counted when the snapshot was taken get the labels that it draws."""
    blocks = [(server, key) for server, key in store.held() if not key.endswith(b"?")]  # no claims
    states = [(server, key, server.ask("HGET", key, "state")) for server, key in blocks]
    commonest = mode(state[:16] for _, _, state in states)
    old = None if release == "0.1" else Running(store, release, empty=False)

    @cache
    def label(server, slot):
        if not old:  # as its script has it
            name = re.search(rb"master_replid:(\w+)", server.ask("INFO", "replication"))[1]
            name += b"%d  " % (store.index(server) + 1) * (len(store) > 1)
            return sha1(name).hexdigest()[:16].encode()
        old.server, trial = server, key_in_slot(slot, b"0")
        old.write(trial)
        return server.ask("HGET", trial[:-1], "state")[:16]

    for server, key, state in states:
        if len(store) > 1 or state.startswith(commonest):
            server.ask("HSET", key, "state", label(server, slot_of_key(key)) + state[16:])


@pytest.fixture
def join(cluster):
    def join(store, **options):
        return cluster.replica(
            released.RANKS, 512, released.SLICE_BYTES, store=store.url, **options
        )

    return join


def assert_reloads(replica, keys):
    found(replica, keys, *map(hash_of, keys))  # waits until the store answers
    done = replica.run("reload", keys, range(len(keys)))
    assert all(done.ok)
    assert all(replica.holds(slot, hash_of(key)) for slot, key in enumerate(keys))
    return done.exact_keys


def assert_whole(replica, release="0.7"):
    assert_reloads(replica, assert_reloads(replica, KEPT + REWRITTEN))
    assert found(replica, OUTDATED + WITHDRAWN) == {None}
    assert_chains(replica, release)


def assert_chains(replica, release):
    for hashes in CHAINS if release != "0.1" else ():
        match = replica.run("match", hashes)
        assert match.leading_hits == len(hashes)
        assert_reloads(replica, match.keys)


@pytest.mark.parametrize("servers", released.SERVERS)
@pytest.mark.parametrize("release", released.RELEASES)
def test_what_a_release_stored_opens_whole(restored, join, release, servers):
    store = restored(release, servers, running=True)
    replica = join(store)
    assert_whole(replica, release)
    assert set(replica.run("offload", KEPT, [0] * 24, if_absent=True).verdicts) == {Verdict.HIT}
    write(replica, "new", OUTDATED + WITHDRAWN)
    straggler = join(store, generation="old")
    assert not any(straggler.run("lookup", RETIRED).ok)
    assert set(straggler.run("offload", RETIRED, [0] * 8).reasons) == {Reason.RETIRED}


@pytest.mark.parametrize("servers", released.SERVERS)
@pytest.mark.parametrize("release", released.WRITE_ONCE)
def test_a_snapshot_of_release_0_8_or_later_opens_whole(start, version, join, release, servers):
    if version < 9:
        pytest.skip("the snapshots are of Valkey 9")
    released.restore(store := start(servers), release)
    assert_whole(join(store))
    straggler = join(store, generation="old")
    assert not any(straggler.run("lookup", RETIRED).ok)
    assert set(straggler.run("offload", RETIRED, [0] * 8).reasons) == {Reason.RETIRED}


@pytest.mark.parametrize("release", ["0.7", "0.9"])
def test_with_a_secret_untagged_blocks_stay_and_open_whole_by_the_setting(
    start, restored, version, join, monkeypatch, release
):
    """K550."""
    if version < 9:
        pytest.skip("the snapshots are of Valkey 9")
    if release in released.WRITE_ONCE:
        released.restore(store := start(), release)
    else:
        store = restored(release, running=True)
    assert not any(join(store, secret="secret").run("reload", KEPT, range(len(KEPT))).ok)
    monkeypatch.setenv(TAGS_VARIABLE, "optional")
    assert_whole(join(store, secret="secret"))


@pytest.mark.parametrize("servers", released.SERVERS)
@pytest.mark.parametrize("release", released.RELEASES)
def test_a_snapshot_that_its_release_has_not_run_on_opens_but_for_its_plain_keys(
    restored, join, release, servers
):
    """They may have been replaced since it was taken."""
    store = restored(release, servers)
    assert_chains(replica := join(store), release)
    assert found(replica, KEPT + REWRITTEN + OUTDATED + WITHDRAWN) == {None}
    assert set(join(store, generation="old").run("offload", RETIRED, [0] * 8).reasons) == {
        Reason.RETIRED
    }


def test_old_blocks_outlast_a_restart_a_reshard_and_the_old_library(restored, join):
    source, target = store = restored("0.7", 2, *AT_ONCE, running=True)
    replica = join(store)
    source.ask("FUNCTION", "DELETE", _LIBRARIES[7])
    source.ask("SAVE")
    restart(source)
    assert_whole(replica)
    source.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 8191, "NODE", name(target))
    eventually(lambda: b"role:slave" in source.ask("INFO", "replication"))
    assert_whole(replica)


def test_an_old_chain_goes_on_and_can_be_retired(restored, join):
    store = restored("0.7", 2, running=True)
    replica, longer = join(store), CHAINS[-1] + new_keys("more", 4)
    assert all(replica.run("offload", replica.run("match", longer).keys[-4:], range(4)).ok)
    assert replica.run("match", longer).leading_hits == len(longer)
    assert retire(parse_location(store.url), "g1") == [None, None]
    assert not any(replica.run("lookup", KEPT).ok)


def test_ranks_that_start_together_keep_every_block(restored, join):
    store = (server,) = restored("0.7", running=True)
    with ThreadPoolExecutor(8) as threads:
        assert not any(setup.advice for setup in threads.map(lambda _: server.connect(), range(8)))
    assert_whole(join(store))


def test_a_member_that_is_silent_during_the_upgrade_keeps_its_blocks(restored, join):
    away, other = store = restored("0.7", 2, running=True)
    away.pause()
    other.connect()
    away.resume()
    assert_whole(join(store))


def test_the_documented_permissions_suffice_and_fewer_are_named(restored, join, rules):
    store = (server,) = restored("0.7", running=True)
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], "-scan")
    assert server.connect("ranks:word@").advice == DENIED
    store.url = f"valkey://ranks:word@{server.address}"
    assert found(join(store), KEPT + OUTDATED) == {None}
    server.ask("ACL", "SETUSER", "ranks", "+scan")
    assert_whole(join(store))
    assert server.ask("ACL", "LOG") == []


def test_a_full_server_that_evicts_nothing_is_opened_and_keeps_its_limit(restored, join):
    store = (server,) = restored("0.7", 1, "--maxmemory-policy", "noeviction", running=True)
    server.ask("CONFIG", "SET", "maxmemory", 1000)
    assert_whole(join(store))
    assert server.ask("CONFIG", "GET", "maxmemory")[1] == b"1000"


def test_a_retirement_that_only_a_machine_has_noted_holds(restored, join):
    store = restored("0.7", running=True)
    note = cache_path("retired-on-valkey", store[0].address)
    note.parent.mkdir(parents=True, exist_ok=True)
    note.write_text(json.dumps([base64.b64encode(generation_id("g1")).decode()]))
    assert not any(join(store).run("lookup", KEPT).ok)


class Running:
    """A release's library, called as that release's replicas did."""

    def __init__(self, store, release, empty=True):
        self.store, self.server, self.release = store, store[0], release
        self.function, self.stamp = _LIBRARIES[int(release[2:])], 1 << 62
        for server in store if empty else ():
            server.ask("FLUSHALL")
        self.connect()

    def connect(self):
        store = self.store
        for server in store:
            self.call("check", server=server)
        if self.release >= "0.5":
            for server in store:
                self.call("retire", 2, server=server)
            for server in store if len(store) > 1 else ():
                self.take_slots(server)

    def call(self, *words, server=None):
        return (server or self.server).ask("FCALL", self.function, 0, *words)

    def take_slots(self, server):
        for ticket, slots in self.call("wanted", server=server)[2:]:
            self.call("take", ticket, "\n".join(map(str, slots)), server=server)

    def write(self, key, publish=True):
        """`key` is today's."""
        self.stamp += 1 << 32
        stamp = b"%016x" % self.stamp
        self.server.ask("HSET", key[:-1] + stamp, "slice", "bytes")
        assert self.call("put", key[:-1], stamp, 1, "g")[0] == codes.STORED
        if publish:
            self.call("publish", key[:-1], stamp)
        return self.stamp

    def end_era(self):
        """As a replica did that had seen another server answer for this one."""
        eventually(lambda: self.call("check", 0))

    def hits(self, key):
        return self.call("get", key[:-1], "")[0] == codes.HIT


def served(server, key):
    return step(server, "get", key)[1]


PLAIN = [b"kvpact:{%b}:" % key_in_slot(slot, b"")[8:12] for slot in range(4)]
PLACED = key_in_slot(0, b"0")


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("release", WITH_LIBRARIES)
def test_a_running_release_says_which_blocks_count(restored, release, servers):
    old = Running(restored(release, servers), release)
    outdated, kept, in_doubt, later = PLAIN
    old.write(outdated)
    old.end_era()
    if release >= "0.5" and servers > 1:
        old.take_slots(old.server)
    stamp = old.write(kept)
    old.write(in_doubt)
    old.write(in_doubt, publish=False)
    old.server.connect()
    assert [served(old.server, key) for key in PLAIN] == [0, stamp, 0, 0]
    assert old.hits(kept)
    assert old.write(later) == served(old.server, later)


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("release", WITH_LIBRARIES)
def test_a_server_that_has_just_been_emptied_stays_empty(restored, release, servers):
    old = Running(restored(release, servers), release)
    old.write(PLAIN[0])
    old.end_era()
    old.server.connect()
    assert not served(old.server, PLAIN[0])


def test_what_0_7_has_withdrawn_or_been_told_is_retired_is_not_read(restored):
    old = Running(restored("0.7"), "0.7")
    withdrawn, retired, copy, _ = PLAIN
    old.call("drop", withdrawn[:-1], b"%016x" % old.write(withdrawn))
    old.write(retired)
    old.server.ask("HSET", retired[:-1], "generation", generation_id("unmarked"))
    old.call("retire", "", generation_id("unmarked"))
    old.stamp = 1 << 63
    old.write(copy)
    old.server.connect()
    assert not any(served(old.server, key) for key in PLAIN)
    assert step(old.server, "claim", retired, 1, generation_id("unmarked"))[0] == codes.RETIRED


def test_plain_keys_whose_term_has_lapsed_stay_hidden(restored):
    """Its address may have led to another server meanwhile. The term is a moment here."""
    old = Running(restored("0.7"), "0.7")
    seconds, _ = old.server.ask("TIME")
    old.call("dialled", (int(seconds) + 1) * 1000, 1, 500, 0)
    stamps = [old.write(key) for key in (PLAIN[0], PLACED)]
    eventually(lambda: int(old.server.ask("TIME")[0]) >= int(seconds) + 2)
    old.server.connect()
    assert [served(old.server, key) for key in (PLAIN[0], PLACED)] == [0, stamps[1]]


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("release", WITH_LIBRARIES)
def test_an_old_file_brings_no_replaced_write_back(restored, release, servers):
    old = Running(restored(release, servers), release)
    old.write(PLAIN[0])
    old.server.ask("SAVE")
    old.write(PLAIN[0])
    restart(old.server)
    assert old.server.ask("DBSIZE") == 1
    old.server.connect()
    assert not served(old.server, PLAIN[0])


def test_a_files_chain_from_before_its_latest_label_stays_hidden(restored):
    old, later = Running(restored("0.7"), "0.7"), key_in_slot(1, b"1")
    old.write(PLACED)
    old.end_era()
    time.sleep(0.01)
    stamp = old.write(later)
    old.server.ask("SAVE")
    restart(old.server)
    old.server.connect()
    assert [served(old.server, key) for key in (PLACED, later)] == [0, stamp]


def test_replicas_of_0_7_behind_a_proxy_go_on_through_the_upgrade(restored):
    old = Running(restored("0.7"), "0.7")

    def wait_for_plain_keys_ms(newcomer_ms):
        now_ms = int(old.server.ask("TIME")[0]) * 1000
        return old.call("dialled", now_ms, 1, 10_800, newcomer_ms)[0]

    assert not wait_for_plain_keys_ms(0)
    old.write(PLAIN[0])
    old.server.connect()
    assert not wait_for_plain_keys_ms(12_140)
    assert old.hits(PLAIN[0]) and old.write(PLAIN[1])


def test_a_member_that_is_marked_as_failed_during_the_upgrade_keeps_its_blocks(restored):
    away, *others = store = restored("0.6", 3, "--cluster-node-timeout", 1000)
    stamp = Running(store, "0.6").write(PLAIN[0])
    fail([away], others)
    for server in others:
        eventually(lambda s=server: b"cluster_state:ok" in s.ask("CLUSTER", "INFO"))
        server.connect()
    away.resume()
    wait_until_well(store)
    away.connect()
    assert served(away, PLAIN[0]) == stamp


@pytest.mark.parametrize("release", ["0.4", "0.6", "0.7"])
def test_a_server_that_restarted_just_before_keeps_only_what_was_stored_since(
    cluster, restored, release
):
    old = Running(store := restored(release), release)
    old.write(PLAIN[0])
    old.server.ask("SAVE")
    restart(old.server)
    old.connect()
    stamp = old.write(PLAIN[1])
    cluster.replica(ranks=1, store=store.url)
    assert [served(old.server, key) for key in PLAIN[:2]] == [0, stamp]


def test_each_slot_keeps_its_own_label_after_a_reshard(restored):
    server, other = store = restored("0.2", 2)
    old = Running(store, "0.2")
    stamps = [old.write(key) for key in PLAIN]
    stale = server.ask("HGET", PLAIN[1][:-1], "state")
    server.ask("MIGRATE", other.host, other.port, PLAIN[0] + b"none", 0, 5000)
    stamps[:2] = [old.write(key) for key in PLAIN[:2]]  # which relabels their slots
    server.ask("HSET", PLAIN[1][:-1], "state", stale)  # its label still counts in other slots
    server.connect()
    assert [served(server, key) for key in PLAIN] == [stamps[0], 0, *stamps[2:]]


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("oldest_is", ["unused", "in use", "emptied"])
def test_of_two_libraries_in_use_each_is_asked_which_blocks_count(restored, servers, oldest_is):
    """Only those of 0.2 and 0.3 can stand side by side."""
    (code,) = restored("0.3")[0].ask("FUNCTION", "LIST", "WITHCODE", "LIBRARYNAME", _LIBRARIES[3])
    oldest = Running(store := restored("0.2", servers), "0.2")
    for server in store:
        server.ask("FUNCTION", "LOAD", code[-1])
    old = Running(store, "0.3")
    stamp = (old if oldest_is == "unused" else oldest).write(PLAIN[0])
    if oldest_is != "unused":
        oldest.call("put", PLAIN[0] + b"c", "1" * 16, 0, "upgrade")
        old.call("inherit", PLAIN[0] + b"c", "1" * 16)
    assert old.hits(PLAIN[0])
    if oldest_is == "emptied":
        oldest.end_era()
    old.server.connect()
    assert served(old.server, PLAIN[0]) == (0 if oldest_is == "emptied" else stamp)


@pytest.mark.parametrize("release", ["0.5", "0.6", "0.7"])
@pytest.mark.parametrize("move", ["atomic", "from a removed server", "abandoned"])
def test_slots_that_have_moved_before_the_upgrade_keep_their_chains(restored, release, move):
    source, target = store = restored(release, 2)
    stamp, slots = Running(store, release).write(PLACED), Move(store, source, PLACED)
    if move == "abandoned":
        slots.begin()
        source.connect()
        slots.abandon()
    else:
        slots.atomic()
    if move == "from a removed server":
        target.ask("CLUSTER", "FORGET", name(source))
        source.kill()
    (owner := source if move == "abandoned" else target).connect()
    assert served(owner, PLACED) == stamp


@pytest.mark.parametrize("release", ["0.5", "0.6", "0.7"])
@pytest.mark.parametrize("upgraded", ["in the middle", "before any old replica has looked"])
def test_an_upgrade_during_a_reshard_keeps_the_moving_blocks(restored, upgraded, release):
    source, target = store = restored(release, 2)
    old, keys = Running(store, release), [key_in_slot(0, b"%032x" % n) for n in range(2)]
    stamps = [old.write(key) for key in keys]
    target.ask("CLUSTER", "SETSLOT", 0, "IMPORTING", name(source))
    source.ask("CLUSTER", "SETSLOT", 0, "MIGRATING", name(target))
    for key in keys:
        source.ask("MIGRATE", target.host, target.port, key[:-1], 0, 5000)
        for server in store if upgraded == "in the middle" else ():
            server.connect()
    for server in (target, source):
        server.ask("CLUSTER", "SETSLOT", 0, "NODE", name(target))
        server.connect()
    assert [served(target, key) for key in keys] == stamps


@pytest.mark.parametrize("release", ["0.5", "0.6", "0.7"])
@pytest.mark.parametrize("move", ["atomic", "by_key"])
def test_plain_keys_whose_slot_has_moved_unseen_by_the_old_release_stay(restored, release, move):
    source, target = store = restored(release, 2)
    stamp = (old := Running(store, release)).write(PLAIN[0])
    getattr(Move(store, source, PLAIN[0]), move)()
    target.connect()
    assert served(target, PLAIN[0]) == stamp
    old.server = target
    assert old.hits(PLAIN[0])


@pytest.mark.parametrize("release", ["0.5", "0.6", "0.7"])
def test_a_replaced_write_that_an_abandoned_move_left_behind_stays_hidden(restored, release):
    source, target = store = restored(release, 2)
    old, move = Running(store, release), Move(store, source, PLAIN[0])
    old.write(PLAIN[0])
    move.begin()
    move.carry()
    move.abandon()
    old.write(PLAIN[0])
    source.ask("DEL", PLAIN[0][:-1])  # as an eviction does
    move.by_key()
    assert target.ask("EXISTS", PLAIN[0][:-1])
    target.connect()
    assert not served(target, PLAIN[0])


@pytest.mark.parametrize("release", ["0.5", "0.6", "0.7"])
@pytest.mark.parametrize("opened", ["source", "both", "both, once the key has moved"])
def test_plain_keys_whose_slot_is_on_its_way_outlast_the_upgrade(restored, release, opened):
    """K358."""
    source, target = store = restored(release, 2)
    old, move = Running(store, release), Move(store, source, PLAIN[0])
    stamp, outdated = old.write(PLAIN[0]), PLAIN[0][:-1] + b"}"
    source.ask("HSET", outdated, "state", b"%016x%016x" % (1, stamp), "generation", "g")
    move.begin()
    if opened == "both, once the key has moved":
        move.carry()
    for server in store[: 1 if opened == "source" else 2]:
        server.connect()
    move.finish()
    target.connect()
    assert [served(target, key) for key in (PLAIN[0], outdated + b":")] == [stamp, 0]


@pytest.mark.parametrize("is_evicted", [False, True])
@pytest.mark.parametrize("is_moving_again", [False, True])
def test_a_replaced_write_that_its_server_cannot_show_at_the_upgrade_stays_hidden(
    restored, is_evicted, is_moving_again
):
    """K1006."""
    source, target = store = restored("0.7", 2)
    old, move = Running(store, "0.7"), Move(store, source, PLAIN[0])
    old.write(PLAIN[0])
    move.begin()
    move.carry()
    move.abandon()
    stamp = old.write(PLAIN[0])
    if is_moving_again:
        move.begin()
    for server in store:
        server.connect()
    if is_evicted:
        source.ask("DEL", PLAIN[0][:-1])
    move.by_key()
    target.ask("SAVE")
    restart(target)
    wait_until_well(store)
    target.connect()
    assert served(target, PLAIN[0]) == (0 if is_evicted else stamp)


def leave_replaced_write_behind(restored):
    """On the target of an abandoned move. Both servers are marked as 0.8 to 0.11 left them."""
    source, target = store = restored("0.7", 2)
    old, move = Running(store, "0.7"), Move(store, source, PLAIN[0])
    stamp = old.write(PLAIN[0])
    move.begin()
    move.carry()
    move.abandon()
    old.write(PLAIN[0])
    source.ask("DEL", PLAIN[0][:-1])
    for server in store:
        mark = b"#!lua name=kvpact_sifted\nredis.register_function('kvpact_sifted', function() end)"
        server.ask("FUNCTION", "LOAD", mark)
    return target, move, stamp


def test_so_it_does_if_an_earlier_release_has_sifted_that_server(restored):
    """K1263."""
    target, move, _ = leave_replaced_write_behind(restored)
    target.connect()
    move.by_key()
    assert served(target, PLAIN[0]) == 0
