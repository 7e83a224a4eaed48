"""A retirement reaches every node that it can, stays in its store, and costs etcd little."""

import time
from types import SimpleNamespace

import pytest
from cluster import eventually
from membership.blocks import offload, store_all
from membership.test_standing import real, stop
from store.test_retired_lists import FIRST, is_retired, retire

from kvpact.identity import digest
from kvpact.membership import registry
from kvpact.membership.admin import Admin
from kvpact.membership.client import EtcdError
from kvpact.membership.etcd import Etcd
from kvpact.membership.location import parse_location
from kvpact.membership.registry import DRAIN, LAST_RETIRED, NODES, RETIRED, Change
from simulation.clock import Clock
from simulation.membership.etcd import Server


def test_a_listed_node_with_no_directory_remembers_a_retirement(cluster):
    node = cluster.node()
    retire(node, FIRST)
    node.kill()
    node.start()
    assert is_retired(node, FIRST)


@real
@pytest.mark.parametrize("same_name", [False, True], ids=["another name", "another etcd"])
def test_a_node_takes_no_retirement_along_to_another_store(store, store_alone, tmp_path, same_name):
    node = store.node("--data-dir", tmp_path / "a")
    store.admin.wait_even(1, 30)
    assert store.admin.retire("g1") == []
    address = store_alone.members[0].address
    other = f"etcd://{address}/{store.name}" if same_name else store.url + "x"
    for old, new in (store.url, other), (other, store.url):
        stop(node)
        node.command[node.command.index(old)] = new
        node.start()
        Admin(parse_location(new)).wait_even(1, 30)
        if new == other:
            store_all(store.replica(store=other), "a")
    store_all(store.replica(generation="g2"), "b")
    replica = store.replica(ready=False)
    eventually(lambda: any(offload(replica, "c").ok) or replica.ranks[0].stats().generation_retired)
    assert replica.ranks[0].stats().generation_retired


@real
def test_a_node_that_was_drained_without_hearing_of_it_is_told_of_a_retirement(store, monkeypatch):
    store.nodes(1)
    asked = []
    monkeypatch.setattr(
        "kvpact.membership.admin.ask_nodes",
        lambda nodes, *_: [asked.append(node) or ConnectionError(node) for node in nodes],
    )
    store.admin._commit(Change(put={DRAIN + "127.0.0.1:9": b""}))
    unconfirmed = store.admin.retire("g1")
    assert NODES + "127.0.0.1:9" not in store.admin.snapshot().revisions
    assert "127.0.0.1:9" in asked and len(unconfirmed) == 1


@real
def test_retire_fails_while_a_drained_node_that_is_out_of_reach_may_serve(store):
    silent, polite, _ = store.nodes(3)
    silent.pause()
    for node in silent, polite:
        store.admin.start_drain(node.address)
    for node in silent, polite:
        store.admin.wait_drained(node.address, 30)
    assert polite.process.wait(20) == 0
    (unconfirmed,) = store.admin.retire("g1")
    assert silent.address in str(unconfirmed)
    silent.resume()
    assert silent.process.wait(20) == 0
    store.admin.start_drain(silent.address)
    assert store.admin.retire("g1") == []


@pytest.fixture
def busy_etcd():
    """With 5,000 retired generations. It counts the keys that it sends, and can fail calls."""
    server, link = Server(Clock(0, None)), SimpleNamespace(sent=0, calls=0, fails_every=0)

    def call(path, request, _):
        link.calls += 1
        if link.fails_every and link.calls % link.fails_every == 0:
            raise EtcdError("timed out")
        reply = server.call(path, request)
        keys = sum(len(r.response_range.kvs) for r in reply.responses if r.response_range)
        link.sent += keys
        if keys > 2000:
            raise EtcdError("timed out")
        return reply

    link.call, link.server = call, server
    link.open = lambda: Etcd(link, "s", time.monotonic)
    link.retired = {digest(number) for number in range(5000)}
    keys = {RETIRED + generation.hex(): b"" for generation in link.retired}
    link.open().commit(Change(put=keys | {LAST_RETIRED: b""}))  # as earlier releases did
    return link


def patient_snapshot(etcd):
    for _ in range(20):
        try:
            return etcd.snapshot()
        except EtcdError:
            continue
    raise AssertionError("it never got a snapshot")


def test_many_retired_generations_are_read_in_pages_though_calls_fail(busy_etcd):
    busy_etcd.fails_every = 6
    assert patient_snapshot(busy_etcd.open()).retired == busy_etcd.retired


def test_a_retirement_or_a_failure_makes_nobody_read_them_all_again(busy_etcd):
    node = busy_etcd.open()
    snapshot, backup = node.snapshot(), busy_etcd.server.backup()
    busy_etcd.sent, busy_etcd.fails_every = 0, 1
    with pytest.raises(EtcdError):
        node.snapshot()
    busy_etcd.fails_every = 0
    assert node.commit(registry.retire(snapshot, FIRST, b"name"))
    assert node.snapshot().retired == busy_etcd.retired | {FIRST}
    assert busy_etcd.sent < 10
    busy_etcd.server.restore(backup)
    assert node.snapshot().retired == busy_etcd.retired


def test_a_generation_that_the_first_release_retired_is_known():
    server = Server(Clock(0, None))
    link = SimpleNamespace(call=lambda path, request, _: server.call(path, request))
    Etcd(link, "s", time.monotonic).commit(Change(put={RETIRED + FIRST.hex(): b"name"}))
    assert Etcd(link, "s", time.monotonic).snapshot().retired == {FIRST}


@pytest.mark.parametrize("is_right", [True, False])
def test_a_restart_reads_them_all_again_only_if_its_memory_does_not_fit(busy_etcd, is_right):
    busy_etcd.open().commit(registry.retire(busy_etcd.open().snapshot(), FIRST, b"name"))
    node, busy_etcd.sent = busy_etcd.open(), 0
    node.start_from(frozenset(busy_etcd.retired | (set() if is_right else {digest("lost")})))
    assert node.snapshot().retired == busy_etcd.retired | {FIRST}
    assert (busy_etcd.sent < 10) == is_right
