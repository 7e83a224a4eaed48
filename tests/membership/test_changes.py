"""Real nodes, executors and etcd, through every change of membership."""

import contextlib
import socket
import threading
import time

import pytest
from cluster import StoreNode, eventually
from membership.blocks import KEYS, hits, offload, settled_hits, store_all
from proxy import DOWN, UP, Proxy

from kvpact import Reason
from kvpact.cli import main
from kvpact.membership.client import Client
from kvpact.membership.location import parse_location
from kvpact.membership.storemap import MIN_RANGES as RANGES
from kvpact.membership.storemap import RAMP_STEPS
from kvpact.membership.timing import LEASE_S


class Wire:
    """A TCP proxy that can go silent, as a partition does."""

    def __init__(self, cluster, target):
        self.open = threading.Event()
        self.open.set()
        self._listener = cluster.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._target = ("127.0.0.1", int(target.rpartition(":")[2]))
        cluster.callback(self.open.set)
        cluster.callback(self._listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                ends = self._listener.accept()[0], socket.create_connection(self._target)
                for way in (ends, ends[::-1]):
                    threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source, sink):
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.open.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def test_replicas_share_blocks_and_retire_reaches_a_node_that_was_away(store, tmp_path):
    away, _ = store.node("--data-dir", tmp_path), store.node()
    store.admin.wait_even(2, 30)
    writer, reader = store.replica(), store.replica()
    assert all(offload(writer, "a").ok)
    assert hits(reader, "a") == len(KEYS)
    assert 64 < away.stats().blocks < 192

    away.pause()
    threading.Timer(3, away.resume).start()
    assert main(["retire", "g1", "--force", "--store", store.url]) == 0
    assert settled_hits(reader, "a") == 0
    assert eventually(lambda: set(offload(writer, "b").reasons) == {Reason.RETIRED})


@pytest.mark.slow
def test_retire_names_a_member_that_stays_paused(store, capsys):
    paused, other = store.nodes(2)
    paused.pause()
    assert main(["retire", "g1", "--force", "--store", store.url]) == 1
    errors = capsys.readouterr().err
    assert f"not confirmed by {paused.address}" in errors and other.address not in errors


@pytest.mark.slow
def test_a_node_that_was_down_during_a_retire_never_serves_it_from_its_disk(store, tmp_path):
    node = store.node("--data-dir", tmp_path)
    old, new = store.replica(), store.replica(generation="g2")
    store_all(old, "old")
    store_all(new, "new")
    assert hits(new, "new") == len(KEYS)
    node.kill()
    assert main(["retire", "g1", "--force", "--store", store.url]) == 1
    node.start()
    eventually(lambda: hits(old, "never") or hits(new, "new") == len(KEYS))
    assert hits(old, "never") == 0


@pytest.mark.slow
def test_a_joining_node_ramps_up_and_takes_only_its_share(store):
    store.nodes(3)
    replica = store.replica()
    store_all(replica, "a")
    before, pids = store.map, [rank.stats().executor_pid for rank in replica.ranks]
    newcomer, shares = store.node(), [0]
    while shares[-1] < RANGES // 4:
        assert hits(replica, "a") > len(KEYS) * 0.6
        if (share := store.map.shares().get(newcomer.address, 0)) != shares[-1]:
            shares.append(share)
    assert len(shares) == 1 + RAMP_STEPS
    assert sum(since > before.version for since in store.map.since) == RANGES // 4

    store.admin.wait_even(4, 30)  # until a node has read the last map, the one before looks settled
    assert settled_hits(replica, "a") == len(KEYS)
    assert all(offload(replica, "b").ok)
    assert hits(replica, "b") == len(KEYS)
    assert 32 < newcomer.stats().published < 96
    assert [rank.stats().executor_pid for rank in replica.ranks] == pids


@pytest.mark.slow
def test_a_planned_join_loses_no_block(store):
    store.nodes(2)
    replica = store.replica()
    store_all(replica, "a")
    store.node()
    store.admin.wait_even(3, 30)
    assert settled_hits(replica, "a") == len(KEYS)


@pytest.mark.slow
def test_ranges_that_come_back_after_a_drain_bring_their_latest_writes(store):
    store.nodes(2)
    replica = store.replica()
    store_all(replica, "old")
    guest = store.node()
    store.admin.wait_even(3, 30)
    store_all(replica, "new")
    assert hits(replica, "new") == len(KEYS)
    assert guest.stats().blocks
    assert main(["drain", guest.address, "--store", store.url]) == 0
    assert guest.process.wait(10) == 0
    assert settled_hits(replica, "new") == len(KEYS)
    assert guest.address not in replica.ranks[0].stats().nodes
    assert all(offload(replica, "newer").ok)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("fault", "heal", "limit_s"), [("kill", "start", 10), ("pause", "resume", 13.5)]
)
def test_a_dead_node_is_replaced_in_time_and_its_old_blocks_stay_dead(
    store, tmp_path, fault, heal, limit_s
):
    victim, _ = store.node("--data-dir", tmp_path), store.node()
    store.admin.wait_even(2, 30)
    replica = store.replica()
    store_all(replica, "old")
    getattr(victim, fault)()
    store_all(replica, "new", timeout_s=limit_s)
    assert victim.address not in store.map.nodes

    getattr(victim, heal)()
    while store.map.shares().get(victim.address, 0) < RANGES // 2:
        assert hits(replica, "new") > 64
    store.admin.wait_even(2, 30)
    assert settled_hits(replica, "new") == len(KEYS)


@pytest.mark.slow
def test_pauses_and_flapping_change_nothing_and_lose_nothing(store, tmp_path):
    flapper, _ = store.node("--data-dir", tmp_path), store.node()
    store.admin.wait_even(2, 30)
    replica = store.replica()
    store_all(replica, "a")
    before = store.map
    for fault, heal in [(flapper.pause, flapper.resume), (flapper.kill, flapper.start)] * 3:
        fault()
        time.sleep(3)
        heal()
        time.sleep(0.5)
    assert settled_hits(replica, "a") == len(KEYS)
    assert store.map == before


@contextlib.contextmanager
def _broken(proxy, how, closed_address):
    """The link goes silent or is reset. "lost" never answers what was sent meanwhile."""
    target = proxy.target
    if how == "held":
        proxy.hold(UP, DOWN)
    elif how == "lost":
        proxy.swallowing = True
        for connection in list(proxy.sent_up):
            proxy.stall(connection)
    else:
        proxy.target = closed_address
        proxy.cut()
    yield
    proxy.target, proxy.swallowing = target, False
    if how == "held":
        proxy.release()


@pytest.mark.slow
@pytest.mark.parametrize("how", ["held", "lost", "reset"])
@pytest.mark.parametrize("reach", ["one node", "one node from all", "most nodes"])
def test_a_link_broken_for_under_ten_seconds_loses_no_block(store, cluster, how, reach):
    """With most nodes cut off, the other loses its lease too, and calls the roll without them."""
    to_first, to_second, to_last = (
        cluster.enter_context(Proxy(store.members[0].address)) for _ in range(3)
    )
    front, closed = cluster.enter_context(Proxy("")), cluster.address()
    first = store.node("--advertise", front.address, url=f"etcd://{to_first.address}/{store.name}")
    front.target = first.address
    for proxy in (to_second, to_last):
        store.node(url=f"etcd://{proxy.address}/{store.name}")
    store.admin.wait_even(3, 30)
    replica, before = store.replica(), store.map
    store_all(replica, "a")
    others = {"one node": [], "one node from all": [front], "most nodes": [to_second]}[reach]
    with contextlib.ExitStack() as cuts, contextlib.ExitStack() as earlier_cut:
        if reach == "most nodes":
            earlier_cut.enter_context(_broken(to_last, how, closed))
            time.sleep(LEASE_S)
        for proxy in (to_first, *others):
            cuts.enter_context(_broken(proxy, how, closed))
        time.sleep(0.5)
        earlier_cut.close()
        time.sleep(9.4)
    eventually(lambda: hits(replica, "a") == len(KEYS), 10)
    assert store.map == before


@pytest.mark.slow
def test_an_old_owner_and_a_client_cut_off_together_see_no_replaced_write(store, cluster):
    wire = Wire(cluster, store.members[0].address)
    far = f"etcd://{wire.address}/{store.name}"
    old_owner, stale, current = store.split(far)
    store_all(current, "old")
    assert 64 < hits(stale, "old") < 192

    wire.open.clear()
    eventually(lambda: old_owner.address not in store.map.nodes)
    store_all(current, "new")
    assert old_owner.address in stale.ranks[0].stats().nodes
    assert hits(stale, "new") == 0
    assert not any(offload(stale, "newer").ok)
    wire.open.set()
    store.admin.wait_even(2, 30)
    store_all(current, "newest")
    eventually(lambda: hits(stale, "newest") > 64)


@pytest.mark.slow
def test_a_second_node_under_one_address_waits_until_the_first_has_stopped(store, cluster):
    (first,) = store.nodes(1)
    second = store.node("--advertise", first.address)
    time.sleep(LEASE_S + 1)
    with pytest.raises(ConnectionError, match="another machine or socket"):
        second.stats()
    first.kill()
    killed_s = time.monotonic()

    def serves():
        with contextlib.suppress(ConnectionError):
            return second.stats()

    eventually(serves)
    assert time.monotonic() - killed_s > LEASE_S


def _leader(members):
    for member in members:
        client = Client(parse_location(f"etcd://{member.address}/any"))
        status = client.call("maintenance/status", {}, dict)
        if status["leader"] == status["header"]["member_id"]:
            return member


@pytest.mark.slow
@pytest.mark.parametrize(("fault", "heal"), [("kill", "start"), ("pause", "resume")])
def test_losing_etcds_leader_goes_unnoticed(store_on_three, fault, heal):
    store = store_on_three
    store.nodes(3)
    replica, before, leader = store.replica(), store.map, _leader(store.members)
    for action, seconds in ((fault, 2 * LEASE_S), (heal, LEASE_S + 2)):
        getattr(leader, action)()
        end_s = time.monotonic() + seconds
        while time.monotonic() < end_s:
            assert all(offload(replica, end_s).ok)
            assert hits(replica, end_s) == len(KEYS)
    assert store.map == before


@pytest.mark.slow
@pytest.mark.timeout(180)
@pytest.mark.parametrize(("fault", "heal"), [("kill", "start"), ("pause", "resume")])
def test_losing_all_of_etcd_for_a_minute_loses_no_block(store_on_three, fault, heal):
    store = store_on_three
    store.nodes(3)
    replica, before = store.replica(), store.map
    store_all(replica, "a")
    for member in store.members:
        getattr(member, fault)()
    back_s = time.monotonic() + 60
    eventually(lambda: hits(replica, "a") == 0, LEASE_S + 1)
    assert not any(offload(replica, "b").ok)
    time.sleep(back_s - time.monotonic())
    for member in store.members:
        getattr(member, heal)()
    eventually(lambda: hits(replica, "a") == len(KEYS), 10)
    time.sleep(2 * LEASE_S)
    assert store.map == before


def test_a_node_restarted_without_its_store_serves_none_of_it(store, cluster, capsys):
    (node,) = store.nodes(1)
    replica, listed = store.replica(), cluster.replica(ranks=1, store=node.address, ready=False)
    with pytest.raises(TimeoutError, match=node.address):
        listed.ranks[0].wait_ready(3)
    assert not any(listed.submit("offload", KEYS[:1], [0])[0].result(10).ok)
    assert node.stats().slices_in == 0

    assert main(["drain", node.address, "--store", store.url]) == 2
    assert "no other node" in capsys.readouterr().err
    assert main(["drain", cluster.address(), "--store", store.url]) == 2
    assert f"is not in the store, which has {node.address}" in capsys.readouterr().err

    node.kill()
    stray = StoreNode(node.address, "1MiB")
    cluster.callback(stray.kill)
    eventually(lambda: any(offload(replica, "a").ok) or stray.stats().requests > 8)
    assert stray.stats().slices_in == 0
