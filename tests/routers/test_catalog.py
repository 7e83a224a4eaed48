"""`Catalog` and `executor.identity`, on real nodes."""

import os
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psutil
import pytest
from cluster import eventually, together_and_apart
from disk.nodes import Stored, disk_flags, quiet_folder
from routers.chains import chain, store

from kvpact import Catalog, Peek, Reason, ReplicaError
from kvpact.catalog.searches import Searches
from kvpact.cli import main


@together_and_apart
def test_the_identity_is_the_stores_and_follows_the_generation(cluster, capsys):
    replica = cluster.replica(2, slice_bytes=[4096, 8192])
    store(replica, chain("a", 1))
    (first,) = {rank.identity for rank in replica.ranks}
    main(["status", "--identities", "--store", cluster.store])
    assert first in capsys.readouterr().out
    for rank in replica.ranks:
        rank.switch_generation("g2")
    with Catalog(cluster.store, replica.ranks[1].identity) as catalog:
        assert catalog.peek(chain("a", 1)).leading_hits == 0
        assert catalog.peek(store(replica, chain("b", 3))).leading_hits == 3


def test_the_identity_is_unknown_until_the_replica_has_formed(cluster):
    replica = cluster.replica(1)
    lonely = replica.open_rank(0, ranks=cluster.rank_addresses(2))
    with lonely, pytest.raises(ReplicaError, match="formed"):
        _ = lonely.identity


@pytest.mark.parametrize("in_etcd", [False, pytest.param(True, marks=pytest.mark.etcd)])
def test_a_peek_finds_what_a_match_finds_in_a_tree_of_chats(cluster, in_etcd):
    if in_etcd:
        cluster.add_etcd([cluster.address()])
    for _ in range(5):
        cluster.add_node("64MiB")
    cluster.start()
    replica, rng, chains = cluster.replica(1, slice_bytes=64), random.Random(5), [[]]
    for number in range(40):
        parent = rng.choice(chains)
        prefix = parent[: rng.choice([8, 20, len(parent)])]
        chains.append(store(replica, prefix + chain(number, rng.choice([1, 20, 70, 1100]))))
        chains = [each for each in chains if len(each) < 2500]
    with Catalog(cluster.store, replica.ranks[0].identity) as catalog:
        with ThreadPoolExecutor(4) as threads:
            peeks = list(threads.map(lambda each: catalog.peek(each, timeout_s=20), chains))
        assert peeks == [Peek(len(each), None) for each in chains]
        for each in chains:
            cut = rng.randint(0, len(each))
            assert catalog.peek(each[:cut] + chain("new", 5)) == Peek(cut, Reason.ABSENT)


def test_a_peek_sees_only_its_tenant(cluster):
    replica = cluster.replica(1)
    hashes = store(replica, chain("a", 20), tenant="acme")
    with Catalog(cluster.store, replica.ranks[0].identity) as catalog:
        found = [catalog.peek(hashes, tenant).leading_hits for tenant in ("acme", "other", None)]
    assert found == [20, 0, 0]


@pytest.mark.parametrize("asks", ["peek", "match"])
def test_peeks_do_not_keep_a_chain_from_eviction_as_matches_do(cluster, asks):
    cluster.node("1MiB")
    replica = cluster.replica(1)
    hashes = store(replica, chain("watched", 8))
    with Catalog(cluster.store, replica.ranks[0].identity) as catalog:
        ask = catalog.peek if asks == "peek" else lambda hashes: replica.run("match", hashes)
        for number in range(64):
            store(replica, chain(number, 16))
            ask(hashes)
        assert catalog.peek(hashes).leading_hits == (0 if asks == "peek" else 8)


@pytest.mark.slow
def test_a_prefetch_reads_the_disk_so_that_the_reload_need_not(cluster):
    node = cluster.node("1MiB", *disk_flags(quiet_folder(cluster)))
    replica = cluster.replica(1)
    wanted = Stored(replica, 16, node)
    Stored(replica, 600, node, at_once=16)
    with Catalog(cluster.store, replica.ranks[0].identity) as catalog:
        before = node.stats().disk_bytes_read
        assert [catalog.peek(wanted.hashes).leading_hits for _ in range(20)] == [16] * 20
        assert node.stats().disk_bytes_read == before
        assert catalog.prefetch(wanted.hashes).leading_hits == 16
        eventually(lambda: node.stats().disk_bytes_read >= before + 16 * 4096)
    read = node.stats().disk_bytes_read
    assert wanted.hits(replica) == 16
    assert node.stats().disk_bytes_read == read


@pytest.mark.slow
def test_it_answers_through_a_pause_and_a_restart(cluster):
    node = cluster.node("8MiB", "--data-dir", quiet_folder(cluster))
    replica = cluster.replica(1)
    hashes = store(replica, chain("a", 4))
    with Catalog(cluster.store, replica.ranks[0].identity) as catalog:
        assert catalog.peek(hashes, timeout_s=20) == Peek(4, None)
        node.pause()
        assert catalog.peek(hashes, timeout_s=0.05) == Peek(0, Reason.DEADLINE)
        node.kill()
        eventually(lambda: node.address in catalog.obstacle)
        assert catalog.peek(hashes) == Peek(0, Reason.NODE_UNHEALTHY)
        node.start()
        eventually(lambda: catalog.peek(hashes) == Peek(4, None) and not catalog.obstacle)


def test_a_wrong_secret_is_named(cluster):
    cluster.node()
    with Catalog(cluster.store, "0" * 32, secret="not the store's secret") as catalog:
        eventually(lambda: "secret" in catalog.obstacle)


@pytest.mark.parametrize("store_url", ["{0}", "etcd://{1}/name", "valkey://{1}"])
def test_it_has_no_child_and_leaves_nothing_behind(cluster, store_url):
    store_url = store_url.format(cluster.node().address, cluster.address())
    me, threads = psutil.Process(), set(threading.enumerate())
    children, descriptors = me.children(), set(os.listdir("/proc/self/fd"))
    with Catalog(store_url, "0" * 32) as catalog:
        assert catalog.peek(chain("a", 4), timeout_s=0.3).leading_hits == 0
        assert set(me.children()) <= set(children)
    with pytest.raises(RuntimeError, match="closed"):
        catalog.peek(chain("a", 4))
    eventually(lambda: set(threading.enumerate()) <= threads)
    eventually(lambda: len(os.listdir("/proc/self/fd")) <= len(descriptors))


def test_bad_arguments_are_named(cluster):
    cluster.node()
    with pytest.raises(ValueError, match="no identity"):
        Catalog(cluster.store, "my-model")
    with Catalog(cluster.store, " " + "AB" * 16 + "\n") as catalog:
        assert catalog.peek([]) == Peek(0, None)
        for error, words, arguments in [
            (TypeError, "sequence of hashes", [b"one hash"]),
            (ValueError, "at most 65536", [[b"a"] * 65537]),
            (ValueError, "tenant", [[b"a"], ""]),
        ]:
            with pytest.raises(error, match=words):
                catalog.peek(*arguments)


def test_a_program_may_end_without_closing_it(cluster):
    code = (
        f"import kvpact; c = kvpact.Catalog('{cluster.node().address}', '0' * 32); c.peek([b'a'])"
    )
    ended = subprocess.run([sys.executable, "-c", code], capture_output=True, timeout=60)
    assert (ended.returncode, ended.stderr) == (0, b"")


def test_a_timeout_may_be_any_kind_of_number(cluster):
    with Catalog(cluster.node().address, "ab" * 16) as catalog:
        assert catalog.peek([b"a"], timeout_s=Decimal(20)).reason == "absent"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_a_thread_that_dies_fails_its_callers(cluster, monkeypatch):
    monkeypatch.setattr(Searches, "ask", lambda *_: 1 / 0)
    with Catalog(cluster.node().address, "ab" * 16) as catalog:
        with pytest.raises(RuntimeError, match="has failed"):
            catalog.peek([b"a"])
        assert "ZeroDivisionError" in catalog.obstacle
