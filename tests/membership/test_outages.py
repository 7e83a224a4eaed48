"""Real nodes and executors while etcd is away, full, restored or emptied."""

import shutil
import time

import pytest
from cluster import eventually
from membership.blocks import COUNT, Chain, all_stored, offload, real, stop, store_all
from proxy import DOWN, UP, Proxy

from kvpact.cluster.etcd.client import Client
from kvpact.cluster.etcd.location import parse_location
from kvpact.timing import RECOVERY_S

outages = pytest.mark.parametrize(("fault", "heal"), [("kill", "start"), ("pause", "resume")])


def _leader(members):
    for member in members:
        client = Client(parse_location(f"etcd://{member.address}/any"))
        status = client.call("maintenance/status", {}, dict)
        if status["leader"] == status["header"]["member_id"]:
            return member


def work(replica, seconds):
    """Every offload is stored, and every block is found."""
    end_s = time.monotonic() + seconds
    while time.monotonic() < end_s:
        assert all_stored(replica) and Chain(replica).is_found(replica)
        time.sleep(0.1)


@real
@outages
def test_losing_etcds_leader_goes_unnoticed(store_on_three, fault, heal):
    store = store_on_three
    store.nodes(3)
    replica, before, leader = store.replica(), store.map, _leader(store.members)
    for action, seconds in ((fault, 10), (heal, 7)):
        getattr(leader, action)()
        work(replica, seconds)
    assert store.map == before


@real
@outages
@pytest.mark.timeout(180)
def test_losing_all_of_etcd_for_a_minute_stops_nothing(store_on_three, fault, heal, capfd):
    store = store_on_three
    store.nodes(3)
    blocks, before = store_all(replica := store.replica()), store.map
    for member in store.members:
        getattr(member, fault)()
    work(replica, 60)
    assert blocks.hits(store.replica()) == COUNT  # a replica that starts now
    for member in store.members:
        getattr(member, heal)()
    work(replica, 10)
    assert blocks.hits(replica) == COUNT and store.map == before
    assert "is sick" not in capfd.readouterr().err


@real
@outages
@pytest.mark.parametrize("keeps_blocks", [True, False])
def test_all_nodes_restart_during_an_outage(store_alone, tmp_path, keeps_blocks, fault, heal):
    store, (etcd,) = store_alone, store_alone.members
    nodes = store.durable(3, tmp_path) if keeps_blocks else store.nodes(3)
    replica, retired = store.replica(), store.replica(generation="g0")
    early, old, before = store_all(replica), store_all(retired), store.map
    assert store.run("retire", "g0", "--force") == 0
    getattr(etcd, fault)()
    for node in nodes:
        node.kill()
    for node in nodes:
        node.launch()
    eventually(lambda: all_stored(replica), RECOVERY_S)
    eventually(lambda: all(min(rank.stats().nodes.values()) == 1 for rank in replica.ranks), 10)
    during = Chain(replica)
    assert early.settled_hits(replica) == COUNT * keeps_blocks
    assert not old.settled_hits(retired) and not any(offload(retired)[0].ok)

    getattr(etcd, heal)()
    eventually(lambda: not any(node.stats().obstacle for node in nodes), RECOVERY_S)
    assert during.is_found(replica) and store.map == before


@real
def test_a_rank_and_a_node_on_new_machines_start_while_etcd_is_down(
    store_alone, tmp_path, monkeypatch
):
    seed, rebooted = store_alone.nodes(2)
    store_alone.members[0].kill()
    url = f"{store_alone.url}?nodes={seed.address}"
    rebooted.kill()
    rebooted.env["XDG_CACHE_HOME"] = str(tmp_path / "one machine")
    rebooted.set_flag("--join", url)
    rebooted.start()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "another machine"))
    replica = store_alone.replica(ranks=1, store=url, ready=False)
    replica.ranks[0].wait_ready(timeout_s=10)
    assert store_all(replica, RECOVERY_S).is_whole(replica) and rebooted.stats().blocks


@real
def test_wait_ready_says_why_a_node_with_no_map_does_not_serve(store_alone, cache_home):
    (node,), (etcd,) = store_alone.nodes(1), store_alone.members
    replica = store_alone.replica()
    etcd.kill()
    node.kill()
    shutil.rmtree(cache_home)
    node.start()

    def cause():
        try:
            replica.ranks[0].wait_ready(0.1)
        except TimeoutError as error:
            return str(error)
        offload(replica)  # so that it notices the restart
        return ""

    eventually(lambda: "awaits the map and the log of revocations: etcd at" in cause())


@real
def test_a_replica_on_a_new_machine_finds_the_store_in_an_etcd_without_a_quorum(store_on_three):
    store = store_on_three
    store.nodes(2)
    for member in store.members[1:]:
        member.kill()
    time.sleep(5)
    assert Chain(replica := store.replica()).is_found(replica)


@real
@outages
def test_a_node_that_dies_during_an_outage_costs_only_its_own_blocks(store_alone, fault, heal):
    store, (etcd,) = store_alone, store_alone.members
    *_, victim = store.nodes(3)
    blocks = store_all(replica := store.replica())
    others = COUNT - victim.stats().blocks
    getattr(etcd, fault)()
    time.sleep(6)
    victim.kill()
    assert blocks.hits(replica) == others
    getattr(etcd, heal)()
    end_s = time.monotonic() + 20
    while victim.address in replica.ranks[0].stats().nodes:
        assert blocks.hits(replica) == others and time.monotonic() < end_s
    assert blocks.settled_hits(replica) == others


@real
def test_a_node_that_has_lost_only_etcd_stays_and_follows_the_map(store, cluster, capsys):
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    isolated = store.node(url=f"etcd://{proxy.address}/{store.name}")
    store.node()
    store.admin.wait_even(2, 30)
    blocks, before = store_all(replica := store.replica()), store.map
    proxy.hold(UP, DOWN)
    work(replica, 14)
    assert store.map == before and store.run("status", "--interval", "0.05") == 1
    assert f"{isolated.address} is isolated" in capsys.readouterr().out
    assert store.run("drain", isolated.address) == 0
    assert isolated.process.wait(20) == 0 and blocks.is_whole(replica)


@pytest.mark.etcd
def test_ranks_ask_etcd_only_as_they_start(store, cluster):
    store.nodes(1)
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    replica = store.replica(store=f"etcd://{proxy.address}/{store.name}")
    sent = sum(proxy.sent_up.values())
    newcomer = store.node()
    eventually(lambda: all(newcomer.address in rank.stats().nodes for rank in replica.ranks))
    assert sum(proxy.sent_up.values()) == sent > 0


@real
def test_a_node_that_restarts_while_etcd_is_full_serves_and_stays(store_alone, tmp_path):
    store, etcd = store_alone, Client(parse_location(store_alone.url))
    _, restarted = store.durable(2, tmp_path)
    blocks, before = store_all(replica := store.replica()), store.map
    alarm = {"memberID": etcd.call("maintenance/status", {}, dict)["header"]["member_id"]}
    etcd.call("maintenance/alarm", alarm | {"action": "ACTIVATE", "alarm": "NOSPACE"}, dict)
    restarted.kill()
    restarted.start()
    assert blocks.is_whole(replica, RECOVERY_S)
    time.sleep(RECOVERY_S + 4)
    restarted.pause()  # so that an eviction would come first
    etcd.call("maintenance/alarm", alarm | {"action": "DEACTIVATE", "alarm": "NOSPACE"}, dict)
    time.sleep(2)
    restarted.resume()
    store.admin.wait_even(2, 30)
    assert store.map == before


@real
@pytest.mark.parametrize("empty", [False, True], ids=["restored", "emptied"])
@pytest.mark.parametrize("stayer_is", ["running", "late"])
def test_an_etcd_that_goes_back_loses_no_block_and_no_revocation(
    store_alone, tmp_path, empty, stayer_is
):
    """The node that returns has missed everything, and so has etcd."""
    store = store_alone
    leaver, stayer = store.durable(2, tmp_path)
    replica, retired = store.replica(), store.replica(generation="g0")
    old, revoked = store_all(replica), store_all(retired)
    retired.close()
    restore = store.back_up(tmp_path)
    leaver.kill()
    new = store_all(replica, 30, old.keys)
    assert store.run("retire", "g0", "--force") == 1

    if stayer_is == "late":
        stayer.kill()
    restore(empty)
    leaver.start()
    until_s = time.monotonic() + 3
    while time.monotonic() < until_s:
        old.hits(replica), new.hits(replica)  # which check each
    if stayer_is == "late":
        stayer.start()
    eventually(lambda: store.admin.snapshot().log_head)
    store.admin.wait_even(2, 30)
    assert old.is_whole(replica) and new.is_whole(replica) and len(new.writes) > 64
    assert not revoked.settled_hits(store.replica(generation="g0", ready=False))
    assert leaver.stats().blocks + stayer.stats().blocks == COUNT + len(new.writes)


@real
def test_a_restore_undoes_no_join_and_no_drain(store_alone, tmp_path):
    store = store_alone
    first, _ = store.nodes(2)
    blocks, restore = store_all(replica := store.replica()), store.back_up(tmp_path)
    store.node()
    store.admin.wait_even(3, 30)
    assert store.run("drain", first.address) == 0
    owners = store.owners()
    restore()
    work(replica, 3)
    assert store.owners() == owners and store.admin.snapshot().unwanted == {first.address}
    assert blocks.hits(replica) == COUNT


@real
def test_ranks_follow_a_backups_nodes_though_they_know_a_later_map(store_alone, tmp_path):
    """No node is up that saw what followed the backup."""
    store = store_alone
    (founder,) = store.durable(1, tmp_path)
    old, restore = store_all(replica := store.replica()), store.back_up(tmp_path)
    stop(founder)
    successor = store.node()
    eventually(lambda: successor.address in store.map.nodes)
    assert store.run("drain", founder.address, "--gone") == 0  # by mistake
    new = store_all(replica, 30, old.keys)

    successor.kill()
    restore()
    founder.start()
    eventually(lambda: all_stored(replica), RECOVERY_S)
    assert old.is_whole(replica) and not new.settled_hits(replica)


@real
def test_a_store_that_was_founded_anew_gets_the_blocks_of_the_old_nodes(store_alone, tmp_path):
    store = store_alone
    nodes = store.durable(2, tmp_path)
    blocks, chain = store_all(replica := store.replica()), Chain(replica)
    stop(*nodes)
    store.back_up(tmp_path)(empty=True)
    store.node()
    store.admin.wait_even(1, 30)
    for node in nodes:
        node.start()
    store.admin.wait_even(3, 30)
    eventually(lambda: blocks.hits(replica) == COUNT, RECOVERY_S)
    assert chain.is_found(replica)
