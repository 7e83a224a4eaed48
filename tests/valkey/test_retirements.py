"""A retired generation stays retired, whatever a server forgets."""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import patch

import pytest
from cluster import eventually

from kvpact import Reason
from kvpact.backends.valkey.library import LIBRARY
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.retire import retire
from tests.valkey.steps import new_keys, restart

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
KEYS = [b"%d" % n for n in range(16)]


def offload(replica, keys=KEYS):
    return set(replica.run("offload", keys, range(16), if_absent=True).reasons)


def retire_old(store):
    """As from another machine: only the command leaves a copy of the log on its own."""
    assert retire(parse_location(store.url), "old") == [None] * len(store)


def straggler(cluster, store):
    return cluster.replica(ranks=1, store=store.url, generation="old")


def test_a_restarted_server_hears_of_retirements_from_the_others(cluster, start):
    store = start(2)
    retire_old(store)
    restart(store[0])
    assert offload(straggler(cluster, store)) == {Reason.RETIRED}


def test_a_restarted_server_reads_its_own_marks(cluster, start):
    store = (server,) = start()
    retire_old(store)
    server.ask("SAVE")
    restart(server)
    assert offload(straggler(cluster, store)) == {Reason.RETIRED}


@pytest.mark.parametrize("forget", [restart, lambda server: server.ask("FUNCTION", "FLUSH")])
def test_a_lone_server_hears_of_retirements_from_a_replica_of_any_generation(
    cluster, start, forget
):
    store = (server,) = start()
    replica = cluster.replica(ranks=1, store=store.url, generation="new")
    retire_old(store)
    eventually(lambda: list(Path(os.environ["XDG_CACHE_HOME"]).glob("kvpact/*")))
    forget(server)
    eventually(lambda: offload(replica) == {None}, 10)
    shutil.rmtree(os.environ["XDG_CACHE_HOME"])  # the straggler is on another machine
    assert offload(straggler(cluster, store)) == {Reason.RETIRED}


def test_a_block_that_escapes_the_sweep_is_not_served(cluster, start):
    store = (server,) = start()
    replica = straggler(cluster, store)
    assert offload(replica) == {None}
    copies = [(key, 0, server.ask("DUMP", key)) for key in server.ask("KEYS", "*")]
    exact_keys = replica.run("lookup", KEYS).exact_keys
    retire_old(store)
    for keys in (KEYS, exact_keys):
        for copy in copies:
            server.ask("RESTORE", *copy, "REPLACE")
        assert not any(replica.run("lookup", keys).ok)


@pytest.mark.parametrize("loss", ["restart", "another rank has loaded the library again"])
def test_a_rank_that_knows_of_a_retirement_is_never_served_by_a_server_that_lost_it(
    cluster, start, loss
):
    store = (server,) = start()
    replica = straggler(cluster, store)
    assert offload(replica) == {None}
    server.ask("SAVE")
    copies = [(key, 0, server.ask("DUMP", key)) for key in server.ask("KEYS", "*")]
    with patch("kvpact.backends.valkey.retire.make_lasting"):  # so the snapshot stays an old one
        retire_old(store)
    eventually(lambda: list(Path(os.environ["XDG_CACHE_HOME"]).glob("kvpact/*")))
    if loss == "restart":
        restart(server)
    else:
        server.ask("FUNCTION", "FLUSH")
        server.ask("FUNCTION", "LOAD", "REPLACE", LIBRARY)
        for copy in copies:
            server.ask("RESTORE", *copy)

    def is_answered():
        done = replica.run("lookup", KEYS)
        assert not any(done.ok)
        return set(done.reasons) <= {Reason.ABSENT, Reason.RETIRED}

    eventually(is_answered, 10)


def test_a_retirement_in_one_store_leaves_another_alone(cluster, start):
    retired, other = start(), start()
    retire_old(retired)
    assert offload(straggler(cluster, retired)) == {Reason.RETIRED}
    assert offload(straggler(cluster, other)) == {None}


def test_an_offload_searches_no_list_of_retirements(cluster, start):
    store = (server,) = start()
    retire_old(store)
    replica = cluster.replica(ranks=1, store=store.url, generation="new")
    looks = server.calls("function|list")
    for turn in range(20):
        assert offload(replica, new_keys(turn, 16)) == {None}
    assert server.calls("function|list") == looks


@pytest.mark.parametrize("has_library", [True, False])
def test_a_full_server_that_evicts_nothing_can_retire(cluster, start, has_library):
    store = (server,) = start(1, "--maxmemory-policy", "noeviction")
    replica = cluster.replica(ranks=1, store=store.url, generation="old", slice_bytes=1 << 20)
    assert offload(replica) == {None}
    replica.close()
    if not has_library:
        server.ask("FUNCTION", "FLUSH")
    server.ask("CONFIG", "SET", "maxmemory", "12mb")
    retire_old(store)
    assert server.ask("DBSIZE") == 0
    assert offload(straggler(cluster, store)) == {Reason.RETIRED}


@pytest.mark.parametrize("knower", ["command", "replica"])
def test_a_machine_remembers_a_retirement_when_all_that_knew_it_have_ended(cluster, start, knower):
    store = (server,) = start()
    if knower == "command":
        command = sys.executable, "-m", "kvpact", "retire", "old", "--force"
        subprocess.run([*command, "--store", store.url], check=True)
    else:
        retire_old(store)
        cluster.replica(ranks=1, store=store.url, generation="new").close()
    restart(server)
    assert offload(straggler(cluster, store)) == {Reason.RETIRED}


def test_a_slot_that_is_half_moved_does_not_stop_a_retirement(cluster, start):
    source, target = store = start(2)
    assert offload(straggler(cluster, store)) == {None}
    key = source.ask("KEYS", "*")[0]
    slot = source.ask("CLUSTER", "KEYSLOT", key)
    target.ask("CLUSTER", "SETSLOT", slot, "IMPORTING", source.ask("CLUSTER", "MYID"))
    source.ask("MIGRATE", target.host, target.port, key, 0, 5000)
    retire_old(store)
    assert len(store.held()) <= 1
