"""Ordinary steps of an operator, just after something else has happened."""

import threading
from types import SimpleNamespace

import psutil
from cluster import eventually
from membership.blocks import real, store_all

from kvpact import memory
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.map.registry import LIVE, Change
from kvpact.cluster.operator.admin import Admin
from kvpact.cluster.rank.finder import Finder
from kvpact.harness.cluster import local_store
from kvpact.net.loop import Loop


@real
def test_a_drain_waits_for_the_keys_that_etcd_has_just_dropped(store):
    leaver, stayer = store.nodes(2)
    stayer.pause()
    store.admin._etcd.commit(Change(delete=(LIVE + stayer.address,)))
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
def test_a_node_that_cannot_save_its_map_serves_on_and_saves_it_once_it_can(store, tmp_path):
    (node,) = store.durable(1, tmp_path)
    path, process = tmp_path / "node0" / "kvpact.note-members", psutil.Process(node.process.pid)
    limits, first = process.rlimit(psutil.RLIMIT_FSIZE), path.read_bytes()
    process.rlimit(psutil.RLIMIT_FSIZE, (10, limits[1]))
    store.node()
    store.admin.wait_even(2, 30)
    assert store_all(replica := store.replica()).is_whole(replica) and path.read_bytes() == first
    process.rlimit(psutil.RLIMIT_FSIZE, limits)
    eventually(lambda: path.read_bytes() != first)


def test_no_one_call_that_holds_up_other_threads_covers_a_whole_arena():
    region, sizes = memory.Region.create("arena", 8 * memory.HUGE_PAGE_BYTES), []
    region._room = SimpleNamespace(madvise=lambda _, __, size: sizes.append(size))
    region.use_huge_pages()
    region.close()
    assert sizes == [memory.HUGE_PAGE_BYTES] * 8
