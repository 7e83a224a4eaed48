"""What a node has saved counts only for the store and the blocks that it was saved with."""

import shutil
import socket
import time

import pytest
from cluster import eventually
from membership.blocks import KEYS, hits, settled_hits, store_all
from membership.conftest import answers
from membership.test_history import back_up

from kvpact.membership.admin import Admin
from kvpact.membership.agent import Agent
from kvpact.membership.location import parse_location
from kvpact.membership.timing import LEASE_OVER_S
from kvpact.wire.address import listen, resolve_secret
from simulation.membership import simulate
from simulation.membership.stories import stand_in


def real(test):
    return pytest.mark.etcd(pytest.mark.slow(test))


def stop(*nodes):
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        assert node.process.wait(20) == 0


def test_a_node_serves_nothing_that_was_replaced_on_a_stand_in_at_its_socket():
    runs = [simulate(seed, story=stand_in) for seed in range(8)]
    assert all(run["hit"] and run["placed hit"] for run in runs)


@real
def test_a_restored_directory_never_vouches_however_often_it_is_started(store_alone, tmp_path):
    store, (member,) = store_alone, store_alone.members
    leaver, stayer = (store.node("--data-dir", tmp_path / name) for name in "ab")
    store.admin.wait_even(2, 30)
    replica = store.replica()
    store_all(replica, "old")
    restore_etcd = back_up(member, tmp_path)
    shutil.copytree(tmp_path / "b", tmp_path / "copy")
    leaver.kill()
    store_all(replica, "new", 30)

    stayer.kill()
    member.kill()
    shutil.rmtree(tmp_path / "b")
    (tmp_path / "copy").rename(tmp_path / "b")
    stayer.start()
    stayer.kill()
    stayer.start()
    leaver.start()
    restore_etcd()
    assert settled_hits(replica, "new", 30) == 0


@real
@pytest.mark.parametrize("founded", [False, True], ids=["an empty etcd", "another store"])
def test_a_node_that_was_started_with_the_wrong_etcd_costs_no_block(
    store, store_alone, tmp_path, founded
):
    *_, mover = (store.node("--data-dir", tmp_path / name) for name in "abc")
    store.admin.wait_even(3, 30)
    replica, before = store.replica(), store.map
    store_all(replica, "a")
    wrong = f"etcd://{store_alone.members[0].address}/{store.name}"
    if founded:
        store.node(url=wrong)
        eventually(lambda: Admin(parse_location(wrong)).snapshot().map, 30)
    for old, new in (store.url, wrong), (wrong, store.url):
        stop(mover)
        mover.command[mover.command.index(old)] = new
        mover.start()
        Admin(parse_location(new)).wait_even(1 + founded if new == wrong else 3, 30)
    time.sleep(1)
    assert settled_hits(replica, "a") == len(KEYS) and store.map == before


@real
def test_a_store_that_was_founded_anew_is_not_undone_by_a_backup_of_the_old_one(
    store_alone, tmp_path
):
    store, (member,) = store_alone, store_alone.members
    store.nodes(2)
    store_all(replica := store.replica(), "old")
    restore = back_up(member, tmp_path)
    member.kill()
    shutil.rmtree(tmp_path / "etcd-0")
    member.start()
    eventually(lambda: answers(member.address), 30)
    store.admin.wait_even(2, 30)
    store_all(replica, "new", 40)
    restore()
    until_s = time.monotonic() + LEASE_OVER_S
    while time.monotonic() < until_s:
        hits(replica, "new")  # which checks each
    assert settled_hits(store.replica(), "new", 30) == 0


@real
def test_a_renamed_machine_is_the_same_node(store, tmp_path, monkeypatch):
    node = store.node("--data-dir", tmp_path / "a")
    store.admin.wait_even(1, 30)
    stop(node)
    monkeypatch.setattr(socket, "gethostname", lambda: "renamed.example.com")
    with listen(node.address, resolve_secret(None)) as listener:
        agent = Agent(parse_location(store.url), listener, node.address, 1, tmp_path / "a")
        agent.leave()
    assert agent._node.socket_id == store.admin.snapshot().records[node.address].socket_id


@pytest.mark.parametrize("variable", ["CACERT", "CERT", "KEY"])
def test_a_key_that_is_given_in_place_of_its_path_is_not_printed(variable, monkeypatch):
    for name in ("CERT", "KEY"):
        monkeypatch.setenv(f"KVPACT_ETCD_{name}", __file__)
    monkeypatch.setenv(f"KVPACT_ETCD_{variable}", "-----BEGIN PRIVATE KEY-----\nMIIEvQIBADANBg\n")
    with pytest.raises(ValueError, match=f"KVPACT_ETCD_{variable}") as raised:
        parse_location("etcd://127.0.0.1:1/a")
    assert "MIIE" not in str(raised.value)
