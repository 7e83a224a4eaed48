"""Servers that hold blocks of kvpact 0.2, whose library is kept beside this file."""

import gzip
import time
from pathlib import Path

import pytest

from kvpact import codes
from kvpact.backends.valkey.keys import key_in_slot, write_key
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.upgrade import OLD_FUNCTION

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
OLD_LIBRARY = gzip.decompress(Path(__file__).with_name("library-0.2.lua.gz").read_bytes())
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


@pytest.fixture(params=[1, 2], ids=["alone", "cluster"])
def server(request, start):
    server = start(request.param)[0]
    server.ask("FUNCTION", "LOAD", OLD_LIBRARY)
    for key in KEYS:
        write(server, OLD_FUNCTION, key, 1)
    return server


def test_both_releases_serve_each_others_blocks(server, rules):
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"], *rules["cluster"])
    server.ask("ACL", "SETUSER", "ranks", "+cluster|getkeysinslot")  # which 0.2 needed
    connect(server, "ranks:word@")
    assert sorted(server.ask("KEYS", "*")) == sorted(KEYS)
    write(server, FUNCTION, KEYS[0], 2)
    write(server, OLD_FUNCTION, KEYS[1], 3)
    connect(server)
    assert stamps(server) == stamps(server, OLD_FUNCTION) == [2, 3, 1, 1]


def test_each_slot_keeps_its_own_label_after_a_reshard(start):
    server, other = start(2)
    server.ask("FUNCTION", "LOAD", OLD_LIBRARY)
    for key in KEYS:
        write(server, OLD_FUNCTION, key, 1)
    stale = server.ask("HGET", KEYS[1], "state")
    server.ask("MIGRATE", other.host, other.port, KEYS[0] + b"none", 0, 5000)
    for key in KEYS[:2]:  # which relabels their slots
        write(server, OLD_FUNCTION, key, 2)
    server.ask("HSET", KEYS[1], "state", stale)  # its label still counts in other slots
    connect(server)
    assert stamps(server) == [2, None, 1, 1]


@pytest.mark.parametrize("told", ["old library", "new library"])
def test_blocks_stay_dead_once_another_server_has_answered_for_them(server, told):
    answered_s = time.monotonic() + 0.1
    time.sleep(0.2)
    if told == "new library":
        connect(server)
    function = FUNCTION if told == "new library" else OLD_FUNCTION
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


def test_an_old_replica_that_comes_late_costs_no_new_block(start):
    server = start()[0]
    connect(server)
    write(server, FUNCTION, KEYS[0], 1)
    server.ask("FUNCTION", "LOAD", OLD_LIBRARY)
    connect(server)
    assert stamps(server)[0] == 1
