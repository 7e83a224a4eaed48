"""A retirement reaches every node that may hold its blocks, and stays in its store."""

import shutil
import threading
import time

import pytest
from cluster import eventually
from membership.blocks import COUNT, offload, real, refusal, stop, store_all
from proxy import DOWN, UP, Proxy
from raw import is_retired, retire

from kvpact import Reason
from kvpact.cli import main
from kvpact.cluster.etcd.client import Client, Transacted
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.log import EtcdLog
from kvpact.cluster.operator.admin import Admin
from kvpact.keys.identity import digest
from kvpact.protocol.revocations import retirement
from kvpact.timing import RECOVERY_S


def test_a_listed_node_with_no_directory_remembers_a_retirement(cluster):
    node = cluster.node()
    retire(node.address, digest("first"))
    node.kill()
    node.start()
    assert is_retired(node.address, digest("first"))


@pytest.mark.etcd
def test_replicas_share_blocks_and_retire_reaches_a_node_that_was_away(store, tmp_path):
    away, _ = store.durable(2, tmp_path)
    writer, reader = store.replica(), store.replica()
    blocks = store_all(writer, timeout_s=0)
    assert blocks.hits(reader) == COUNT and 64 < away.stats().blocks < 192

    away.pause()
    threading.Timer(3, away.resume).start()
    assert store.run("retire", "g1", "--force") == 0
    assert blocks.settled_hits(reader) == 0
    assert eventually(lambda: set(offload(writer)[0].reasons) == {Reason.RETIRED})


@real
def test_retire_fails_until_an_evicted_node_has_confirmed_or_is_gone(store, capsys):
    silent, other = store.nodes(2)
    silent.pause()
    assert store.run("retire", "g1", "--force") == 1
    errors = capsys.readouterr().err
    assert f"not confirmed by {silent.address}" in errors and other.address not in errors
    eventually(lambda: store.map.absent)
    silent.kill()
    assert store.run("retire", "g1", "--force") == 1  # it may start again
    assert store.run("drain", silent.address) == 1
    assert store.run("retire", "g1", "--force") == 1  # it has not heard
    assert store.run("drain", "--gone", silent.address) == 0
    assert store.run("retire", "g1", "--force") == 0


@real
def test_retire_fails_while_a_drained_node_that_is_out_of_reach_may_serve(store):
    silent, polite, _ = store.nodes(3)
    silent.pause()
    for node in silent, polite:
        store.admin.start_drain(node.address)
    for node in silent, polite:
        store.admin.wait_drained(node.address, 30)
    assert polite.process.wait(20) == 0
    (unconfirmed,) = store.admin.revoke(entry := retirement(digest("g1")))
    assert silent.address in str(unconfirmed)
    silent.resume()
    assert silent.process.wait(20) == 0
    assert store.admin.revoke(entry) == []


@real
def test_an_evicted_node_that_answers_the_operator_is_not_given_up_on(store, cluster, capsys):
    """K867. It reaches neither etcd nor another node, so it would hear of no later ban."""
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    node, other = store.node(url=f"etcd://{proxy.address}/{store.name}"), store.node()
    store.admin.wait_even(2, 30)
    store_all(replica := store.replica())
    replica.close(), proxy.hold(UP, DOWN), node.pause()
    eventually(lambda: store.map.absent, 30)
    other.pause(), node.resume()
    assert node.stats().blocks and store.run("drain", "--gone", node.address) == 2
    assert "is running" in capsys.readouterr().err and not store.map.drained
    with pytest.raises(ValueError, match="is running"):  # as if it had woken during the command
        store.admin.give_up_on(node.address)
    assert [volume.address for volume in store.map.absent] == [node.address]


@real
def test_a_node_that_refuses_the_operator_is_not_taken_for_dead(store, monkeypatch, capsys):
    """K944. It reaches neither etcd nor another node, and the command lacks its secret."""
    monkeypatch.setenv("KVPACT_SECRET", "the secret of the nodes")
    proxy = store.cluster.enter_context(Proxy(store.members[0].address))
    node, other = store.node(url=f"etcd://{proxy.address}/{store.name}"), store.node()
    store.admin.wait_even(2, 30)
    proxy.hold(UP, DOWN), node.pause()
    eventually(lambda: store.map.absent, 30)
    other.pause(), node.resume()
    node.stats()  # so it is awake
    monkeypatch.delenv("KVPACT_SECRET")
    assert store.run("drain", "--gone", node.address) == 2
    assert "wrong secret" in capsys.readouterr().err and not store.map.drained

    node.kill(), other.resume()
    monkeypatch.setenv("KVPACT_SECRET", "the secret of another store")
    stranger = store.cluster.add_node("1MiB")
    stranger.move_to(node.address)
    stranger.start()
    monkeypatch.setenv("KVPACT_SECRET", "the secret of the nodes")
    eventually(lambda: store.run("drain", "--gone", node.address) == 0, 30)


@real
def test_a_node_that_has_lost_etcd_confirms_a_retirement(store, cluster):
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    node = store.node(url=f"etcd://{proxy.address}/{store.name}")
    store_all(store.replica())
    proxy.hold(UP, DOWN)
    eventually(lambda: not store.admin.snapshot().records)
    assert store.run("retire", "g1", "--force") == 0 and node.stats().blocks == 0


@real
@pytest.mark.parametrize("source", ["etcd", "other nodes"])
def test_an_old_copy_of_a_directory_revives_no_retired_block(
    store_alone, tmp_path, monkeypatch, source
):
    store = store_alone
    node, *_ = store.durable(1 if source == "etcd" else 3, tmp_path)
    old, new = store.replica(), store.replica(generation="g2")
    revoked, kept, own = store_all(old), store_all(new), tmp_path / "node0"
    old.close(), new.close()  # or they would bring the log
    stop(node)
    shutil.copytree(own, tmp_path / "copy")
    node.start()
    assert store.run("retire", "g1", "--force") == 0
    stop(node)
    shutil.rmtree(own)
    (tmp_path / "copy").rename(own)
    if source != "etcd":
        store.members[0].kill()
    node.start()
    eventually(lambda: "awaits" not in node.stats().obstacle, RECOVERY_S)
    assert sum(each.stats().blocks for each in store.cluster.nodes) == COUNT
    assert kept.is_whole(store.replica(generation="g2"))
    assert not revoked.settled_hits(store.replica(ready=False))


@real
def test_a_node_that_reaches_neither_etcd_nor_most_nodes_serves_nothing(store_alone, tmp_path):
    store = store_alone
    first, second, third = store.durable(3, tmp_path)
    blocks = store_all(replica := store.replica())
    store.members[0].kill()
    for node in (first, second, third):
        node.kill()
    first.start()
    until_s = time.monotonic() + 5
    while time.monotonic() < until_s:
        assert not blocks.hits(replica) and "awaits" in first.stats().obstacle
    second.start()
    eventually(lambda: blocks.hits(replica) > COUNT / 2, RECOVERY_S)


@real
def test_a_node_takes_no_retirement_along_to_a_store_of_another_name(store, tmp_path):
    (node,) = store.durable(1, tmp_path)
    assert store.run("retire", "g1", "--force") == 0
    for url in (other := store.url + "x"), store.url:
        stop(node)
        node.set_flag("--join", url)
        node.start()
        Admin(parse_location(url)).wait_even(1, 30)
        if url == other:
            store_all(store.replica(store=other))
    store_all(store.replica(generation="g2"))
    replica = store.replica(ready=False)
    eventually(lambda: any(offload(replica)[0].ok) or replica.ranks[0].stats().generation_retired)
    assert replica.ranks[0].stats().generation_retired


@real
def test_a_node_takes_no_retirement_along_to_a_namesake_in_another_etcd(
    store, store_alone, tmp_path
):
    (node,) = store.durable(1, tmp_path)
    assert store.run("retire", "g1", "--force") == 0
    store.node(url=(other := f"etcd://{store_alone.members[0].address}/{store.name}"))
    blocks = store_all(replica := store.replica(store=other))
    stop(node)
    node.set_flag("--join", other)
    for _ in range(2):
        assert "same name in another etcd" in refusal(node)
    assert blocks.hits(replica) == COUNT and not Admin(parse_location(other)).snapshot().log_head
    node.set_flag("--join", store.url)
    node.start()
    store_all(store.replica(generation="g2"))
    assert not any(offload(store.replica(ready=False))[0].ok)


@real
def test_a_node_brings_its_retirements_to_an_empty_etcd_only_if_the_store_is_moved_there(
    store, store_alone, tmp_path
):
    """K410."""
    (node,) = store.durable(1, tmp_path)
    assert store.run("retire", "g1", "--force") == 0
    empty = store_alone.back_up(tmp_path)
    other = f"etcd://{store_alone.members[0].address}/{store.name}"
    stop(node)
    node.set_flag("--join", other)
    assert "To move the store here" in refusal(node)
    stranger = store.node(url=other)
    store_all(replica := store.replica(store=other))
    replica.close()
    stop(stranger)
    empty()
    store.members[0].pause()
    store.cluster.callback(store.members[0].resume)
    node.set_flag("--join", other.replace("//", f"//{store.members[0].address},"))
    node.start()
    eventually(lambda: Admin(parse_location(other)).snapshot().log_head, 30)


@real
def test_a_retirement_in_a_copy_leaves_the_nodes_of_the_original_alone(store, store_alone, capsys):
    """As in a drill of a restore."""
    store.nodes(2)
    blocks = store_all(replica := store.replica())
    prefix = f"/kvpact/{store.name}".encode()
    read = {"request_range": {"key": prefix + b"/", "range_end": prefix + b"0"}}
    found = Client(parse_location(store.url)).call("kv/txn", {"success": [read]}, Transacted)
    pairs = [pair for pair in found.responses[0].response_range.kvs if b"/live/" not in pair.key]
    puts = [{"request_put": {"key": pair.key, "value": pair.value}} for pair in pairs]
    copy = f"etcd://{store_alone.members[0].address}/{store.name}"
    Client(parse_location(copy)).call("kv/txn", {"success": puts}, Transacted)
    code = main(["retire", "g1", "--force", "--store", copy])
    assert (code, blocks.hits(replica)) == (1, COUNT)
    assert "another etcd" in capsys.readouterr().err


@real
@pytest.mark.timeout(300)
def test_nodes_that_restart_together_under_a_long_log_keep_their_shares(
    store_alone, cluster, tmp_path
):
    """A slow link stands for an etcd that dozens of nodes read the log from."""
    store, entries = store_alone, [retirement(digest(number)) for number in range(60_000)]
    log = EtcdLog(store.admin._etcd)
    eventually(lambda: log.append(entries), 60)
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    url = f"etcd://{proxy.address}/{store.name}"
    nodes = [store.node("--data-dir", tmp_path / f"node{n}", url=url) for n in range(4)]
    store.admin.wait_even(4, 120)
    blocks = store_all(replica := store.replica(), 60)
    version, proxy.bytes_per_s = store.map.version, 250_000
    for node in nodes[1:]:
        node.kill()
    for node in nodes[1:]:
        node.launch()
    for node in nodes[1:]:
        node.wait_ready()
    time.sleep(RECOVERY_S)
    eventually(lambda: not any(node.stats().obstacle for node in nodes), 60)
    assert store.map.version == version and blocks.is_whole(replica)
