"""Ordinary steps of an operator, just after something else has happened."""

import errno
import json
import os
import threading
import time
from types import SimpleNamespace

import psutil
from cluster import eventually
from durable import witness_of
from membership.blocks import KEYS, settled_hits, store_all
from membership.test_standing import real, stop

from kvpact import memory, notes
from kvpact.harness.cluster import local_store
from kvpact.membership.admin import Admin
from kvpact.membership.agent import MEMORY_FILE
from kvpact.membership.client import Client
from kvpact.membership.finder import Finder
from kvpact.membership.history import Memory
from kvpact.membership.location import parse_location
from kvpact.membership.memory_file import MemoryFile
from kvpact.membership.registry import ALIVE, Change
from kvpact.timing import RECOVERY_S
from kvpact.wire.address import listen, resolve_secret
from kvpact.wire.loop import Loop


@real
def test_a_drain_waits_for_the_keys_that_etcd_has_just_dropped(store):
    leaver, stayer = store.nodes(2)
    stayer.pause()
    store.admin._commit(Change(delete=(ALIVE + stayer.address,)))
    threading.Timer(1, stayer.resume).start()
    store.admin.start_drain(leaver.address)
    store.admin.wait_drained(leaver.address, 30)


@real
def test_a_local_store_starts_though_one_of_its_nodes_is_drained(monkeypatch):
    monkeypatch.setattr("kvpact.harness.cluster.etcd.START_TIMEOUT_S", 30)
    with local_store(2, "1MiB", etcd_members=1) as local:
        admin = Admin(parse_location(local.url))
        admin.start_drain(local.nodes[0].address)
        admin.wait_drained(local.nodes[0].address, 30)
        for process in local.processes:
            process.kill()
        local.start()
        assert admin.snapshot().map.nodes == (local.nodes[1].address,)


@real
def test_a_rank_does_not_keep_asking_one_member_of_etcd(store, store_alone):
    """The other etcd stands for a member that was cut off before the store was founded."""
    store.nodes(1)
    addresses = [each.members[0].address for each in (store, store_alone)]
    location, loop = parse_location(f"etcd://{','.join(addresses)}/{store.name}"), Loop()
    found = [[] for _ in range(10)]
    finders = [Finder(location, loop, maps.append, lambda *_: None) for maps in found]

    def all_found():
        loop.run_once(0.01)
        for finder in finders:
            finder.look()
        return all(found)

    eventually(all_found, 15)


@real
def test_a_node_saves_its_memory_once_there_is_room_again(store, tmp_path):
    node = store.node("--data-dir", tmp_path / "a")
    store.admin.wait_even(1, 30)
    path, process = tmp_path / "a" / MEMORY_FILE, psutil.Process(node.process.pid)
    limits = process.rlimit(psutil.RLIMIT_FSIZE)
    process.rlimit(psutil.RLIMIT_FSIZE, (10, limits[1]))
    store.node()
    store.admin.wait_even(2, 30)
    time.sleep(1)
    assert not path.exists()
    process.rlimit(psutil.RLIMIT_FSIZE, limits)
    eventually(path.exists)


def test_no_one_call_that_holds_up_other_threads_covers_a_whole_arena():
    region, sizes = memory.Region.create("arena", 8 * memory.HUGE_PAGE_BYTES), []
    region._room = SimpleNamespace(madvise=lambda _, __, size: sizes.append(size))
    region.use_huge_pages()
    region.close()
    assert sizes == [memory.HUGE_PAGE_BYTES] * 8


@real
def test_the_time_that_etcd_is_full_counts_towards_no_eviction(store_alone, tmp_path):
    store, etcd = store_alone, Client(parse_location(store_alone.url))
    _, restarted = (store.node("--data-dir", tmp_path / name) for name in "ab")
    store.admin.wait_even(2, 30)
    before = store.map
    alarm = {"memberID": etcd.call("maintenance/status", {}, dict)["header"]["member_id"]}
    etcd.call("maintenance/alarm", alarm | {"action": "ACTIVATE", "alarm": "NOSPACE"}, dict)
    restarted.kill()
    restarted.start()
    time.sleep(RECOVERY_S + 4)
    restarted.pause()  # so that an eviction would come first
    etcd.call("maintenance/alarm", alarm | {"action": "DEACTIVATE", "alarm": "NOSPACE"}, dict)
    time.sleep(2)
    restarted.resume()
    store.admin.wait_even(2, 30)
    assert store.map == before


@real
def test_a_node_that_can_keep_its_memory_nowhere_serves_on_and_restarts_empty(store, tmp_path):
    node = store.node("--data-dir", tmp_path / "a")
    store.admin.wait_even(1, 30)
    process = psutil.Process(node.process.pid)
    process.rlimit(psutil.RLIMIT_FSIZE, (10, process.rlimit(psutil.RLIMIT_FSIZE)[1]))
    (path := tmp_path / "a" / MEMORY_FILE).unlink()
    path.mkdir()  # which, like a read-only disk, can be neither replaced nor unlinked
    store.node()
    store.admin.wait_even(2, 30)
    assert node.alive and not witness_of(node.address).exists()


@real
def test_a_memory_that_a_directory_cannot_take_is_kept_beside_the_witness(store, tmp_path):
    node = store.node("--data-dir", tmp_path / "a")
    store.admin.wait_even(1, 30)
    old = (path := tmp_path / "a" / MEMORY_FILE).read_bytes()
    path.unlink()
    path.mkdir()
    store.node()
    store.admin.wait_even(2, 30)
    store_all(replica := store.replica(), "a")
    node.kill()
    path.rmdir()
    path.write_bytes(old)
    store.members[0].pause()
    try:
        node.start()
        assert json.loads(path.read_bytes())[store.name]["version"] > 1
    finally:
        store.members[0].resume()
    assert settled_hits(replica, "a") == len(KEYS)


@real
def test_a_start_with_a_mistyped_name_of_the_store_leaves_the_memory(store_alone, tmp_path):
    store, node = store_alone, store_alone.node("--data-dir", tmp_path / "a")
    store.admin.wait_even(1, 30)
    store_all(replica := store.replica(), "a")
    for old, new in (store.url, store.url + "x"), (store.url + "x", store.url):
        stop(node)
        node.command[node.command.index(old)] = new
        node.start()
        Admin(parse_location(new)).wait_even(1, 30)
    assert settled_hits(replica, "a") == len(KEYS)


@real
def test_a_node_with_no_directory_announces_its_stop(store):
    (node,) = store.nodes(1)
    stop(node)
    assert store.admin.snapshot().records[node.address].away_s


def test_a_memory_is_saved_although_its_disk_stays_full(tmp_path, monkeypatch):
    """No file can be made or grow, as when another program takes each page that is freed."""

    def full(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    def write(fd, data, offset):
        return pwrite(fd, data, offset) if offset + len(data) <= os.fstat(fd).st_size else full()

    with listen("127.0.0.1:0", resolve_secret(None)) as listener:
        file, pwrite = MemoryFile(tmp_path / MEMORY_FILE, "s", listener, True), os.pwrite
        file.save(Memory(("era",), 1))
        monkeypatch.setattr(notes, "NamedTemporaryFile", full)
        monkeypatch.setattr(os, "pwrite", write)
        for version in range(2, 6):
            file.save(saved := Memory(("era" * 100 * (version % 3 + 1),), version))
            assert MemoryFile(tmp_path / MEMORY_FILE, "s", listener, True).memory == saved
