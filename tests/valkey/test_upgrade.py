"""Servers that hold blocks of kvpact 0.2 to 0.6, whose libraries are kept beside this file."""

import gzip
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import eventually
from valkey import Connection, ResponseError, exceptions

from kvpact import codes
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.handover import take_slots
from kvpact.backends.valkey.keys import key_in_slot, write_key
from kvpact.backends.valkey.library import EARLIER_FUNCTIONS, FUNCTION, LIBRARY
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.preparation import ask_witnesses
from kvpact.backends.valkey.retire import idle_times, retire
from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server
from kvpact.identity import generation_id
from tests.valkey.test_departures import migrate, remove
from tests.valkey.test_resharding import Move

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
LIBRARIES = {
    release: gzip.decompress(Path(__file__).with_name(f"library-{release}.lua.gz").read_bytes())
    for release in ("0.2", "0.3", "0.4", "0.5", "0.6")
}
FILL = "for n = 1, 6000 do redis.call('SET', KEYS[1] .. n, '') end"
UPGRADE_RULES = ("+multi", "+exec", "+function|delete")
KEYS = [key_in_slot(slot, b"ab") for slot in (0, 1, 300, 8191)]  # of a cluster's first server


def write(server, function, key, stamp):
    server.ask("HSET", write_key(key, stamp), "slice", "bytes")
    for step in ("put", "publish"):
        server.ask("FCALL", function, 0, step, key, f"{stamp:016x}", 1, "g")


def stamps(server, function=FUNCTION):
    answers = [server.ask("FCALL", function, 0, "get", key, "") for key in KEYS]
    return [int(answer[1:], 16) if answer[0] == codes.HIT else None for answer in answers]


def load(server, release):
    """Returns the name of its function."""
    function = server.ask("FUNCTION", "LOAD", LIBRARIES[release])
    if release >= "0.5":  # which serves no hash slot of a cluster until it has taken it
        for ticket, slots in server.ask("FCALL", function, 0, "wanted")[2:]:
            server.ask("FCALL", function, 0, "take", ticket, "\n".join(map(str, slots)))
    return function


@pytest.fixture(params=LIBRARIES)
def release(request):
    return request.param


@pytest.fixture(params=[1, 2], ids=["alone", "cluster"])
def server(request, start, release):
    server, *others = start(request.param)
    for other in others:
        other.ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all")
    server.old = load(server, release)
    for key in KEYS:
        write(server, server.old, key, 1)
    return server


def test_the_library_is_the_one_that_was_released():
    """If this fails after a release, put the old name first in EARLIER_FUNCTIONS, and its library
    in LIBRARIES."""
    assert FUNCTION == b"kvpact_0a3e2ecdbf34"
    names = [library.split(b"\n")[0].partition(b"=")[2] for library in LIBRARIES.values()]
    assert tuple(reversed(names)) == EARLIER_FUNCTIONS


def test_both_releases_serve_each_others_blocks(server, rules):
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    server.ask("ACL", "SETUSER", "ranks", *UPGRADE_RULES)
    server.connect("ranks:word@")
    assert sorted(server.ask("KEYS", "*")) == sorted(KEYS)
    write(server, FUNCTION, KEYS[0], 2)
    write(server, server.old, KEYS[1], 3)
    server.connect()
    assert stamps(server) == stamps(server, server.old) == [2, 3, 1, 1]


def test_each_slot_keeps_its_own_label_after_a_reshard(start):
    server, other = start(2)
    old = load(server, "0.2")
    for key in KEYS:
        write(server, old, key, 1)
    stale = server.ask("HGET", KEYS[1], "state")
    server.ask("MIGRATE", other.host, other.port, KEYS[0] + b"none", 0, 5000)
    for key in KEYS[:2]:  # which relabels their slots
        write(server, old, key, 2)
    server.ask("HSET", KEYS[1], "state", stale)  # its label still counts in other slots
    server.connect()
    assert stamps(server) == [2, None, 1, 1]


@pytest.mark.parametrize("told", ["old library", "new library"])
def test_blocks_stay_dead_once_another_server_has_answered_for_them(server, told):
    answered_s = time.monotonic() + 0.1
    time.sleep(0.2)
    if told == "new library":
        server.connect()
    function = FUNCTION if told == "new library" else server.old
    assert server.ask("FCALL", function, 0, "check", (time.monotonic() - answered_s) * 1000) == 1
    server.connect()
    assert stamps(server) == [None] * 4


def test_an_old_file_brings_nothing_back(server):
    server.ask("SAVE")
    server.kill()
    server.start()
    server.connect()
    assert server.ask("DBSIZE") == 4
    assert stamps(server) == [None] * 4


def test_an_old_replica_that_comes_late_costs_no_new_block_and_shares_them(start, release):
    server = start()[0]
    server.connect()
    write(server, FUNCTION, KEYS[0], 1)
    with pytest.raises(ResponseError, match="already exists"):  # which its replicas pass over
        load(server, release)
    server.connect()
    old = LIBRARIES[release].split(b"\n")[0].partition(b"=")[2]
    assert stamps(server)[0] == stamps(server, old)[0] == 1


@pytest.mark.parametrize("told", ["old release", "new release"])
def test_what_one_release_hears_of_another_server_holds_for_both(server, told):
    server.connect()
    function = FUNCTION if told == "new release" else server.old
    time.sleep(0.01)
    assert server.ask("FCALL", function, 0, "check", 0) == 1
    assert stamps(server) == stamps(server, server.old) == [None] * 4


def test_an_old_replica_gets_the_answers_that_its_own_library_gave(server, release):
    def answers():
        walk = server.ask("FCALL", server.old, 0, "walk", KEYS[0], "go")
        opening = release == "0.2" and server.ask("FCALL", server.old, 0, "bequests", "urgent")
        return walk[:4], len(walk), opening

    before = answers()
    server.connect()
    assert answers() == before


def test_a_slot_that_is_half_moved_does_not_stop_the_upgrade(start):
    server, other = start(2)
    old = load(server, "0.3")
    server.ask("CLUSTER", "SETSLOT", 0, "MIGRATING", other.ask("CLUSTER", "MYID"))
    write(server, old, KEYS[1], 1)
    server.connect()
    assert stamps(server)[1] == 1


def test_ranks_that_start_together_keep_every_block(server):
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(server.connect, [""] * 16))
    assert sorted(server.ask("KEYS", "*")) == sorted(KEYS)
    assert stamps(server) == [1] * 4


def test_without_the_permissions_for_the_upgrade_nothing_changes(server, rules):
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    for missing in UPGRADE_RULES:
        server.ask("ACL", "SETUSER", "ranks", *UPGRADE_RULES, missing.replace("+", "-"))
        with pytest.raises(ServerError, match="permission"):
            server.connect("ranks:word@")
        assert len(server.ask("FUNCTION", "LIST", "LIBRARYNAME", server.old)) == 1
    server.connect()
    assert stamps(server) == [1] * 4


def test_a_library_of_0_2_that_nobody_uses_costs_0_3_no_block(start, rules):
    server, _ = store = start(2)
    load(server, "0.2")
    old = load(server, "0.3")
    write(server, old, KEYS[0], 1)
    allowed = *rules["server"], *rules["cluster"], *UPGRADE_RULES
    for each in store:
        each.ask("ACL", "SETUSER", "ranks", "on", ">word", *allowed)
    server.connect("ranks:word@")
    assert stamps(server)[0] == 1
    assert len(server.ask("FUNCTION", "LIST")) == 1


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("emptied", [False, True])
def test_of_two_libraries_in_use_each_is_asked_which_blocks_count(start, servers, emptied):
    server = start(servers)[0]
    oldest = load(server, "0.2")
    for key in KEYS:
        write(server, oldest, key, 1)
    old, probes = load(server, "0.3"), b" ".join(key + b"c" for key in KEYS)
    server.ask("FCALL", old, 0, "check")
    server.ask("FCALL", oldest, 0, "put", probes, "1" * 16 * len(KEYS), 0, "upgrade")
    server.ask("FCALL", old, 0, "inherit", probes, "1" * 16)
    assert stamps(server, old) == [1] * 4
    time.sleep(0.01)
    if emptied:
        assert server.ask("FCALL", oldest, 0, "check", 0) == 1
    server.connect()
    assert stamps(server) == [None if emptied else 1] * 4


@pytest.mark.parametrize("replaced", [False, True])
def test_what_a_server_has_witnessed_outlasts_its_upgrade(start, release, replaced):
    witness, member = start(2)
    old, name = load(witness, release), member.ask("CLUSTER", "MYID")
    process = re.search(rb"run_id:(\w+)", member.ask("INFO", "server"))[1]
    witness.ask("FCALL", old, 0, "witness", name, "another" if replaced else process)
    witness.connect()
    assert (member.connect().replaced_s is not None) == replaced


def test_a_user_that_may_not_list_a_slots_keys_leaves_the_old_library_in_place(start, rules):
    server = start(2)[0]
    old = load(server, "0.4")
    allowed = *rules["server"], *rules["cluster"], *UPGRADE_RULES, "-cluster|getkeysinslot"
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *allowed)
    with pytest.raises(ServerError, match="permission"):
        server.connect("ranks:word@")
    assert server.ask("FUNCTION", "LIST", "LIBRARYNAME", old)


@pytest.mark.parametrize("release", ["0.5", "0.6"])
def test_a_large_server_whose_keys_may_have_been_copied_keeps_every_slot(start, release):
    server = start(2)[0]
    old = load(server, release)
    for key in KEYS:
        write(server, old, key, 1)
    for key in KEYS:
        server.ask("EVAL", FILL, 1, key)
    server.ask("DUMP", KEYS[0])
    server.connect()
    assert stamps(server) == [1] * 4
    assert server.ask("DBSIZE") == 6001 * 4


@pytest.mark.parametrize("release", ["0.5", "0.6"])
def test_a_retirement_that_has_no_mark_outlasts_the_upgrade(start, release):
    (server,) = start()
    server.ask("FCALL", load(server, release), 0, "retire", "", "old")
    server.connect()
    assert server.ask("FCALL", FUNCTION, 0, "retired", 0)[1] == [b"old"]


def test_a_member_that_is_silent_during_the_swap_keeps_its_blocks(start, release):
    server, other = store = start(2)
    old, _ = (load(each, release) for each in store)
    write(server, old, KEYS[0], 1)
    process = re.search(rb"run_id:(\w+)", server.ask("INFO", "server"))[1]
    other.ask("FCALL", old, 0, "witness", server.ask("CLUSTER", "MYID"), process)
    server.pause()
    with pytest.raises(ServerError):
        other.connect()
    server.resume()
    assert server.connect().replaced_s is None
    assert stamps(server)[0] == 1


def test_the_witnesses_that_earlier_releases_tell_are_asked(start):
    """Their addresses are made to sort against their names."""
    server, *others = store = start(6, "--bind", *(f"127.0.0.{n}" for n in range(1, 10)))
    hosts = {each.ask("CLUSTER", "MYID").decode(): 9 - n for n, each in enumerate(others)}
    name = server.ask("CLUSTER", "MYID")
    addresses = {
        other: f"127.0.0.{host}:{each.port}"
        for (other, host), each in zip(hosts.items(), others, strict=True)
    }
    for each in store:
        each.ask("FUNCTION", "LOAD", LIBRARY)
    others[-1].ask("FCALL", FUNCTION, 0, "witness", name, "another")
    with Server(parse_location(store.url), server.address) as client:
        assert ask_witnesses(client, client.topology().moved(addresses), client.process())


@pytest.fixture
def full(start, release):
    (server,) = start(1, "--maxmemory-policy", "noeviction")
    server.old = load(server, release)
    write(server, server.old, KEYS[0], 1)
    server.ask("SET", "filling", bytes(16 << 20))
    server.ask("CONFIG", "SET", "maxmemory", "12mb")
    return server


def test_a_full_server_that_evicts_nothing_is_upgraded_and_keeps_its_limit(full):
    def connect(_):
        with suppress(ServerError):  # another's limit has ended in the middle of this one's swap
            full.connect()

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(connect, range(8)))
    full.connect()
    assert stamps(full) == stamps(full, full.old) == [1, None, None, None]
    assert int(full.ask("CONFIG", "GET", "maxmemory")[1]) == 12 << 20
    assert full.ask("EXISTS", "filling")


@pytest.mark.parametrize("release", ["0.3", "0.4", "0.5", "0.6"])
def test_an_old_replica_has_no_library_to_load_into_a_full_server(full):
    full.ask("CONFIG", "SET", "maxmemory", "64mb")
    full.connect()
    assert full.ask("FUNCTION", "LIST", "LIBRARYNAME", full.old)
    full.connect()
    assert stamps(full, full.old)[0] == 1


def test_a_user_that_may_not_raise_the_limit_is_told_the_ways_out(full):
    full.ask("ACL", "SETUSER", "ranks", "on", ">word", "~*", "+@all", "-config")
    with pytest.raises(ServerError, match="too full"):
        full.connect("ranks:word@")
    assert stamps(full, full.old)[0] == 1


def test_retire_leaves_an_earlier_library_in_place(start, release):
    store = (server,) = start()
    old, location = load(server, release), parse_location(store.url)
    server.ask("HSET", write_key(KEYS[0], 1), "slice", "bytes")
    server.ask("FCALL", old, 0, "put", KEYS[0], f"{1:016x}", 1, generation_id("g"))
    (idle_s,) = idle_times(location, "g")
    assert idle_s is not None
    assert retire(location, "g") == [None]
    assert not server.ask("FUNCTION", "LIST", "LIBRARYNAME", FUNCTION)
    server.connect()
    assert server.ask("FCALL", FUNCTION, 0, "retired", 0)[1] == [generation_id("g")]


@pytest.mark.parametrize("release", ["0.4", "0.5", "0.6"])
def test_replication_that_ended_long_ago_does_not_count_again(start, release, back_up):
    (server,), (other,) = start(1, "--repl-diskless-sync-delay", 0), start()
    other.ask("REPLICAOF", server.host, server.port)
    eventually(lambda: b"master_link_status:up" in other.ask("INFO", "replication"))
    other.kill()
    server.ask("CONFIG", "SET", "repl-backlog-ttl", 1)
    eventually(lambda: b"repl_backlog_active:0" in server.ask("INFO", "replication"))
    server.ask("CONFIG", "SET", "repl-backlog-ttl", 3600)
    write(server, load(server, release), KEYS[0], 1)
    back_up(server)
    server.connect()
    assert stamps(server)[0] == 1


def test_the_documented_permissions_suffice_for_the_swap_on_every_member(start, rules, release):
    store = start(3)
    allowed = *rules["server"], *rules["cluster"], *UPGRADE_RULES
    for server in store:
        load(server, release)
        server.ask("ACL", "SETUSER", "ranks", "on", ">word", *allowed)
    store[0].connect("ranks:word@")
    for server in store:
        assert server.ask("FUNCTION", "LIST", "LIBRARYNAME", FUNCTION)
        assert server.ask("ACL", "LOG") == []


@pytest.mark.parametrize("release", ["0.5"])
def test_a_link_that_breaks_in_the_swap_leaves_the_limit_as_it_was(full, monkeypatch):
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


@pytest.mark.parametrize("end", ["before", "after", "cancelled"])
@pytest.mark.parametrize("release", ["0.5", "0.6"])
def test_slots_that_have_moved_or_are_moving_keep_their_blocks(start, end, release):
    source, target = store = start(2)
    old, _ = (load(server, release) for server in store)
    write(source, old, KEYS[0], 1)
    move = Move(store, source, KEYS[0])
    move.atomic() if end == "before" else move.begin()
    for server in store:
        server.connect()
    if end != "before":
        move.finish() if end == "after" else move.abandon()
    owner = source if end == "cancelled" else target
    owner.connect()
    assert owner.ask("FCALL", FUNCTION, 0, "get", KEYS[0], "")[0] == codes.HIT


@pytest.mark.parametrize("release", ["0.5", "0.6"])
def test_a_moved_slot_that_is_asked_for_in_the_middle_of_the_swap_keeps_its_blocks(
    start, release, monkeypatch
):
    source, target = store = start(2)
    old, _ = (load(server, release) for server in store)
    write(source, old, KEYS[0], 1)
    Move(store, source, KEYS[0]).atomic()
    location, ask_with_room = parse_location(store.url), Server.ask_with_room
    with Server(location, target.address) as taker, Server(location, source.address) as giver:
        taker.load_library()

        def swap_and_ask(server, commands):
            answers = ask_with_room(server, commands)
            if ("FUNCTION", "LOAD", LIBRARY) in commands:
                take_slots(taker, Retirements())
            return answers

        monkeypatch.setattr(Server, "ask_with_room", swap_and_ask)
        giver.load_library()
    target.connect()
    assert target.ask("FCALL", FUNCTION, 0, "get", KEYS[0], "")[0] == codes.HIT


@pytest.mark.parametrize("release", ["0.5", "0.6"])
def test_a_swap_on_a_link_with_little_patience_leaves_no_key_and_loses_no_slot(start, release):
    source, target = store = start(2)
    old, _ = (load(server, release) for server in store)
    write(source, old, KEYS[0], 1)
    Move(store, source, KEYS[0]).atomic()
    with Server(parse_location(store.url), source.address) as link:
        link.sock.settimeout(0.05)  # the transaction takes 0.2 s
        with suppress(ServerError):
            link.load_library()
    eventually(lambda: source.ask("FUNCTION", "LIST", "LIBRARYNAME", FUNCTION))
    target.connect()
    assert target.ask("FCALL", FUNCTION, 0, "get", KEYS[0], "")[0] == codes.HIT
    assert store.held() == [(target, KEYS[0])]


def test_a_link_that_breaks_in_the_trial_writes_leaves_no_key(start, monkeypatch):
    server = start(2)[0]
    load(server, "0.5")
    send = Connection.send_packed_command

    def send_and_break(connection, chunks, *more, **options):
        send(connection, chunks, *more, **options)
        if b"upgrade" in b"".join(chunks):
            assert connection._sock.recv(1)
            raise exceptions.ConnectionError

    with monkeypatch.context() as patch, pytest.raises(ServerError):
        patch.setattr(Connection, "send_packed_command", send_and_break)
        server.connect()
    server.connect()
    assert server.ask("KEYS", "*") == []


def test_a_server_that_was_removed_before_the_upgrade_hands_its_blocks_on(start):
    *others, leaving = store = start(3, "--cluster-allow-replica-migration", "no")
    old, *_ = [load(server, "0.6") for server in store]
    write(leaving, old, key := key_in_slot(16000, b"ab"), 1)
    migrate(leaving, others[0], store)
    remove(leaving, others)
    others[0].connect()
    assert others[0].ask("FCALL", FUNCTION, 0, "get", key, "")[0] == codes.HIT


@pytest.mark.parametrize("release", ["0.5", "0.6"])
def test_a_migration_just_before_the_swap_costs_a_large_server_no_slot(start, release, monkeypatch):
    server = start(2)[0]
    old = load(server, release)
    for key in KEYS:
        write(server, old, key, 1)
        server.ask("EVAL", FILL, 1, key)
    ask_with_room = Server.ask_with_room

    def copy_and_ask(link, commands):
        server.ask("DUMP", KEYS[0])
        return ask_with_room(link, commands)

    monkeypatch.setattr(Server, "ask_with_room", copy_and_ask)
    server.connect()
    assert stamps(server) == [1] * 4
