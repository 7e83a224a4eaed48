"""Servers that hold blocks of kvpact 0.2 or 0.3, whose libraries are kept beside this file."""

import gzip
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from valkey import ResponseError

from kvpact import codes
from kvpact.backends.valkey.keys import key_in_slot, write_key
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.server import Server, ServerError

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
LIBRARIES = {
    release: gzip.decompress(Path(__file__).with_name(f"library-{release}.lua.gz").read_bytes())
    for release in ("0.2", "0.3")
}
UPGRADE_RULES = ("+multi", "+exec", "+function|delete")
KEYS = [key_in_slot(slot, b"ab") for slot in (0, 1, 300, 8191)]  # of a cluster's first server


def write(server, function, key, stamp):
    server.ask("HSET", write_key(key, stamp), "slice", "bytes")
    for step in ("put", "publish"):
        server.ask("FCALL", function, 0, step, key, f"{stamp:016x}", 1, "g")


def stamps(server, function=FUNCTION):
    answers = [server.ask("FCALL", function, 0, "get", key, "") for key in KEYS]
    return [int(answer[1:], 16) if answer[0] == codes.HIT else None for answer in answers]


def connect(server, login=""):
    with Server(parse_location(f"valkey://{login}{server.address}"), server.address) as client:
        client.prepare()


def load(server, release):
    """Returns the name of its function."""
    return server.ask("FUNCTION", "LOAD", LIBRARIES[release])


@pytest.fixture(params=LIBRARIES)
def release(request):
    return request.param


@pytest.fixture(params=[1, 2], ids=["alone", "cluster"])
def server(request, start, release):
    server = start(request.param)[0]
    server.old = load(server, release)
    for key in KEYS:
        write(server, server.old, key, 1)
    return server


def test_the_library_is_the_one_that_was_released():
    """If this fails, put the old name first in EARLIER_FUNCTIONS, and its library in LIBRARIES."""
    assert FUNCTION == b"kvpact_276a0f653d23"


def test_both_releases_serve_each_others_blocks(server, rules):
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    server.ask("ACL", "SETUSER", "ranks", *UPGRADE_RULES)
    server.ask("ACL", "SETUSER", "ranks", "+cluster|getkeysinslot")  # which 0.2 needed
    connect(server, "ranks:word@")
    assert sorted(server.ask("KEYS", "*")) == sorted(KEYS)
    write(server, FUNCTION, KEYS[0], 2)
    write(server, server.old, KEYS[1], 3)
    connect(server)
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
    connect(server)
    assert stamps(server) == [2, None, 1, 1]


@pytest.mark.parametrize("told", ["old library", "new library"])
def test_blocks_stay_dead_once_another_server_has_answered_for_them(server, told):
    answered_s = time.monotonic() + 0.1
    time.sleep(0.2)
    if told == "new library":
        connect(server)
    function = FUNCTION if told == "new library" else server.old
    assert server.ask("FCALL", function, 0, "check", (time.monotonic() - answered_s) * 1000) == 1
    connect(server)
    assert stamps(server) == [None] * 4


def test_an_old_file_brings_nothing_back(server):
    server.ask("SAVE")
    server.kill()
    server.start()
    connect(server)
    assert server.ask("DBSIZE") == 4
    assert stamps(server) == [None] * 4


def test_an_old_replica_that_comes_late_costs_no_new_block_and_shares_them(start, release):
    server = start()[0]
    connect(server)
    write(server, FUNCTION, KEYS[0], 1)
    with pytest.raises(ResponseError, match="already exists"):  # which its replicas pass over
        load(server, release)
    connect(server)
    old = LIBRARIES[release].split(b"\n")[0].partition(b"=")[2]
    assert stamps(server)[0] == stamps(server, old)[0] == 1


@pytest.mark.parametrize("told", ["old release", "new release"])
def test_what_one_release_hears_of_another_server_holds_for_both(server, told):
    connect(server)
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
    connect(server)
    assert answers() == before


def test_a_slot_that_is_half_moved_does_not_stop_the_upgrade(start):
    server, other = start(2)
    old = load(server, "0.3")
    server.ask("CLUSTER", "SETSLOT", 0, "MIGRATING", other.ask("CLUSTER", "MYID"))
    write(server, old, KEYS[1], 1)
    connect(server)
    assert stamps(server)[1] == 1


def test_ranks_that_start_together_keep_every_block(server):
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(connect, [server] * 16))
    assert sorted(server.ask("KEYS", "*")) == sorted(KEYS)
    assert stamps(server) == [1] * 4


def test_without_the_permissions_for_the_upgrade_nothing_changes(server, rules):
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    server.ask("ACL", "SETUSER", "ranks", "+cluster|getkeysinslot")
    for missing in UPGRADE_RULES:
        server.ask("ACL", "SETUSER", "ranks", *UPGRADE_RULES, missing.replace("+", "-"))
        with pytest.raises(ServerError, match="permission"):
            connect(server, "ranks:word@")
        assert len(server.ask("FUNCTION", "LIST", "LIBRARYNAME", server.old)) == 1
    connect(server)
    assert stamps(server) == [1] * 4


def test_the_library_of_0_2_needs_no_permission_once_0_3_has_followed_it(start, rules):
    server = start(2)[0]
    load(server, "0.2")
    old = load(server, "0.3")
    write(server, old, KEYS[0], 1)
    allowed = *rules["server"], *rules["cluster"], *UPGRADE_RULES
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *allowed)
    connect(server, "ranks:word@")
    assert stamps(server)[0] == 1
    assert len(server.ask("FUNCTION", "LIST")) == 1
