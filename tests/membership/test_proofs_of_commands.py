"""A command succeeds only on proof, and one that is refused changes nothing."""

import time
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import pytest
from cluster import eventually
from membership.blocks import real
from msgspec import structs

from kvpact.cli import main, pod
from kvpact.cluster.etcd.client import EtcdError
from kvpact.cluster.map.registry import Record, Snapshot
from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Holding, Volume, names
from kvpact.cluster.operator import admin
from kvpact.cluster.operator.admin import Admin
from kvpact.cluster.timing import RESTART_S
from kvpact.executor.transfer.log_file import LogFile


@real
def test_the_drain_of_a_node_that_has_died_fails(store, tmp_path, capsys):
    """K682."""
    dead, _ = store.durable(2, tmp_path)
    dead.kill()
    assert store.run("drain", dead.address) == 1
    assert "has left" not in capsys.readouterr().out
    assert store.run("status", "--interval", "0.05") == 1
    assert store.run("drain", "--gone", dead.address) == 0
    assert store.run("status", "--interval", "0.05") == 0


@real
def test_an_etcd_that_has_lost_the_map_ends_no_drain(store, monkeypatch):
    """K683."""
    leaver, _ = store.nodes(2)
    store.admin.start_drain(leaver.address)
    draining = store.admin.snapshot()
    shown = iter([draining] * 4)
    monkeypatch.setattr(Admin, "snapshot", lambda _: next(shown, replace(draining, map=None)))
    with pytest.raises(TimeoutError):
        store.admin.wait_drained(leaver.address, 1)


@real
@pytest.mark.parametrize("step", ["running_at", "start_drain", "wait_drained"])
def test_the_hook_of_a_pod_outlasts_an_outage_of_etcd(store, monkeypatch, step):
    """K684."""
    leaver, _ = store.nodes(2)
    usual = getattr(Admin, step)

    def fail_once(*_):
        monkeypatch.setattr(Admin, step, usual)
        raise EtcdError("no answer")

    monkeypatch.setattr(Admin, step, fail_once)
    monkeypatch.setattr(pod, "_ask", lambda *_: {"spec": {"replicas": 1}})
    flags = "--api", leaver.address, "--account", "none", "--store", store.url
    assert main(["pod", "leave", *flags, "cache", "kvpact-1", leaver.address]) == 0
    assert leaver.process.wait(10) == 0


@real
def test_an_erasure_waits_for_a_node_whose_drain_was_undone(store, tmp_path, capsys):
    """K651."""
    leaver, _ = store.durable(2, tmp_path)
    assert store.run("drain", leaver.address) == 0 == leaver.process.wait(10)
    assert store.run("drain", "--undo", leaver.address) == 0
    capsys.readouterr()
    assert store.run("erase", "acme", "--yes") == 1
    assert leaver.address in capsys.readouterr().err


@real
def test_giving_up_on_an_address_twice_spares_its_new_node(store, tmp_path):
    """K725."""
    node, other = store.durable(2, tmp_path)
    node.kill()
    node.set_flag("--data-dir", str(tmp_path / "new"))
    node.start()
    eventually(lambda: store.map.absent)
    for _ in range(2):
        assert store.run("drain", "--gone", node.address) == 0
    assert store.run("drain", "--gone", other.address) == 2
    assert len(names(store.map.members) - names(store.map.drained)) == 2


@real
def test_a_drained_node_stays_out_though_a_reboot_empties_its_directory(store, tmp_path):
    """K771."""
    node, _ = store.durable(2, tmp_path)
    assert store.run("drain", node.address) == 0 == node.process.wait(10)
    node.set_flag("--data-dir", str(tmp_path / "new"))
    node.start()
    eventually(lambda: "drain --undo" in node.stats().obstacle)
    assert node.address not in store.map.nodes
    assert store.run("drain", "--undo", node.address) == 0
    store.admin.wait_even(2, 30)
    assert not store.map.absent


@real
def test_of_two_drains_of_the_last_two_nodes_one_is_refused(store, monkeypatch):
    """K774."""
    first, second = store.nodes(2)
    edit = Admin._edit

    def overtaken(admin, change):
        monkeypatch.setattr(Admin, "_edit", edit)
        admin.start_drain(second.address)
        edit(admin, change)

    monkeypatch.setattr(Admin, "_edit", overtaken)
    assert store.run("drain", "--no-wait", first.address) == 2
    assert store.admin.snapshot().unwanted == {second.address}


@real
def test_a_command_with_a_wrong_secret_writes_nothing_to_etcd(store, monkeypatch):
    """K773."""
    monkeypatch.setenv("KVPACT_SECRET", "the secret of the nodes")
    store.nodes(2)
    time.sleep(1)
    before = store.admin.snapshot().log_head
    monkeypatch.setenv("KVPACT_SECRET", "the secret of another store")
    for command in ("erase acme --yes", "quota acme 0", "retire g1 --force"):
        assert store.run(*command.split())
    assert store.admin.snapshot().log_head == before and not LogFile(store.url).load()


def test_an_erasure_that_every_node_refused_is_not_kept_for_later(cluster, monkeypatch):
    """K681."""
    monkeypatch.setenv("KVPACT_SECRET", "the secret of the nodes")
    node = cluster.node("1MiB")
    monkeypatch.setenv("KVPACT_SECRET", "the secret of another store")
    assert main(["erase", "acme", "--yes", "--store", node.address])
    assert not LogFile(node.address).load()


@pytest.mark.parametrize("command", [("erase", "acme\r", "--yes"), ("quota", "acme\n", "0")])
def test_a_line_end_makes_no_new_tenant(cluster, capsys, command):
    """K776."""
    assert main([*command, "--store", cluster.node("1MiB").address]) == 2
    assert "'acme'" in capsys.readouterr().err


def test_a_tenant_that_the_nodes_have_forgotten_can_be_erased_whatever_its_name(cluster):
    """K859."""
    cluster.replica(1).run("offload", [b"a"], [0])
    assert main(["erase", "acme ", "--yes", "--force", "--store", cluster.store]) == 0


@real
def test_an_upgrade_waits_for_a_drained_node_that_runs(store, monkeypatch, capsys):
    """K781."""
    store.nodes(1)
    old, snapshot = Record(Volume("old", "old:7400"), "process"), store.admin.snapshot()
    drained = structs.replace(snapshot.map, drained=(old.volume,))
    snapshot = replace(snapshot, map=drained, records={**snapshot.records, "old": old})
    monkeypatch.setattr(Admin, "snapshot", lambda _: snapshot)
    assert store.run("upgrade") == 2
    assert "old:7400" in capsys.readouterr().err


@real
def test_a_drain_in_which_no_block_moves_is_not_awaited_for_ever(store, monkeypatch):
    """K779."""
    leaver, _ = store.nodes(2)
    snapshot, volume = store.admin.snapshot(), store.admin.find(leaver.address)
    stuck = structs.replace(
        snapshot.map, drained=(volume,), holdings=(Holding(volume.name, 1, (0,)),)
    )
    monkeypatch.setattr(Admin, "snapshot", lambda _: replace(snapshot, map=stuck))
    with pytest.raises(TimeoutError, match="no block has moved"):
        store.admin.wait_drained(leaver.address, 0.5)


def test_a_drain_is_awaited_for_as_long_as_another_node_restarts(monkeypatch):
    """K195."""
    founded, now_s = first_map([leaver := Volume("a", "a:1"), Volume("b", "b:1")], Random(0)), [0]
    waiting = structs.replace(founded, drained=(leaver,))
    ended = structs.replace(first_map(founded.members[1:], Random(0)), drained=(leaver,))

    def snapshot(_):
        restarting = frozenset(["b"] if now_s[0] < RESTART_S else [])
        return Snapshot(
            {}, waiting if now_s[0] < RESTART_S + 5 else ended, b"", {}, {}, restarting, 0, b""
        )

    clock = SimpleNamespace(
        monotonic=lambda: now_s[0], sleep=lambda s: now_s.append(now_s.pop() + s)
    )
    monkeypatch.setattr(admin, "time", clock)
    monkeypatch.setattr(admin, "Client", lambda _: None)
    monkeypatch.setattr(Admin, "snapshot", snapshot)
    assert Admin(SimpleNamespace(scope="store", name="store")).wait_drained("a", RESTART_S)


@real
def test_the_wait_for_a_drain_ends_when_that_is_undone(store):
    """K789."""
    leaver, _ = store.nodes(2)
    leaver.pause()
    store.admin.start_drain(leaver.address)
    store.admin.end_drain(leaver.address)
    leaver.resume()
    with pytest.raises(ValueError, match="undone"):
        store.admin.wait_drained(leaver.address, 1)


@real
def test_undoing_at_a_members_address_revives_no_earlier_node(store):
    """K831."""
    (node,) = store.nodes(1)
    store.admin._edit(lambda draft: draft.drained.update(gone=Volume("gone", node.address)))
    assert store.run("drain", "--undo", node.address) == 2
    assert not store.map.absent


@real
@pytest.mark.parametrize("earlier_id_is", ["absent", "given up on"])
def test_a_drain_is_undone_for_the_last_node_at_its_address(store, tmp_path, earlier_id_is):
    """K852 and K846."""
    node, _ = store.durable(2, tmp_path)
    node.kill()
    node.set_flag("--data-dir", str(tmp_path / "new"))
    node.start()
    (earlier,) = eventually(lambda: store.map.absent)
    assert store.run("drain", node.address) == 0 == node.process.wait(10)
    if is_gone := earlier_id_is == "given up on":
        assert store.run("drain", "--gone", earlier.name) == 0
    assert store.run("drain", "--undo", node.address) == 0
    assert store.map.drained == (earlier,) * is_gone


@real
def test_giving_up_on_an_address_forgets_all_its_dead_nodes(store, tmp_path):
    """K858."""
    node, _ = store.durable(2, tmp_path)
    for count in (1, 2):
        node.kill()
        node.set_flag("--data-dir", str(tmp_path / f"new{count}"))
        node.start()
        eventually(lambda count=count: len(store.map.absent) == count)
    assert store.run("drain", "--gone", node.address) == 0 == store.run("erase", "acme", "--yes")
