"""Placed keys on real processes: without etcd, and while their ranges change owner."""

import shutil
import time
from itertools import count

import pytest
from cluster import eventually
from membership.blocks import KEYS, SLOTS, hits, store_all
from proxy import DOWN, UP, Proxy

from kvpact import Reason
from kvpact.chains import NO_MAP
from kvpact.cli import main
from kvpact.keys import MARK
from kvpact.membership.timing import LEASE_S

pytestmark = pytest.mark.etcd

_chains = count()


def new_chain(blocks=256):
    number = next(_chains)
    return [b"chain %d block %d" % (number, position) for position in range(blocks)]


def write(replica, keys, label):
    for slot in range(len(keys)):
        replica.fill(slot, (label, slot))
    return replica.run("offload", keys, range(len(keys)))


def read(replica, keys, label):
    """Which blocks come back. Each must be this label's."""
    ok = list(replica.run("reload", keys, range(len(keys))).ok)
    assert all(replica.holds(slot, (label, slot)) for slot in range(len(keys)) if ok[slot])
    return ok


def store_chain(replica, label):
    chain = new_chain()
    keys = replica.run("match", chain).keys
    assert all(write(replica, keys, label).ok)
    return chain, keys


def assert_found(replica, chain, label):
    found = replica.run("match", chain)
    assert found.leading_hits == len(chain) and all(read(replica, found.keys, label))


@pytest.mark.slow
@pytest.mark.parametrize(("fault", "heal"), [("kill", "start"), ("pause", "resume")])
def test_placed_keys_work_through_an_outage_and_plain_keys_soon_after(
    store_alone, fault, heal, capfd
):
    store, (etcd,) = store_alone, store_alone.members
    store.nodes(3)
    writer, reader = store.replica(), store.replica()
    store_all(writer, "plain")
    early, _ = store_chain(writer, "early")
    getattr(etcd, fault)()
    end_s = time.monotonic() + 2 * LEASE_S
    while time.monotonic() < end_s:
        assert_found(reader, store_chain(writer, "during")[0], "during")
        time.sleep(0.1)
    assert hits(reader, "plain") == 0
    assert_found(store.replica(), early, "early")  # a replica that starts now

    getattr(etcd, heal)()
    end_s = time.monotonic() + 10
    while hits(reader, "plain") < len(KEYS):
        assert_found(reader, store_chain(writer, "after")[0], "after")
        assert time.monotonic() < end_s
    assert "is sick" not in capfd.readouterr().err


@pytest.mark.slow
@pytest.mark.parametrize("keeps_blocks", [True, False])
@pytest.mark.parametrize(("fault", "heal"), [("kill", "start"), ("pause", "resume")])
def test_a_node_that_restarts_during_an_outage_serves_placed_keys(
    store_alone, tmp_path, keeps_blocks, fault, heal
):
    store, (etcd,) = store_alone, store_alone.members
    node = store.node(*["--data-dir", tmp_path / "node"] * keeps_blocks)
    replica, retired = store.replica(), store.replica(generation="g0")
    early, _ = store_chain(replica, "early")
    _, retired_keys = store_chain(retired, "retired")
    assert main(["retire", "g0", "--force", "--store", store.url]) == 0
    getattr(etcd, fault)()
    node.kill()
    node.start()
    eventually(lambda: all(write(replica, replica.run("match", new_chain()).keys, "a").ok), 10)
    eventually(lambda: all(rank.stats().nodes[node.address] == 1 for rank in replica.ranks), 10)
    during, _ = store_chain(replica, "during")
    assert replica.run("match", early).leading_hits == len(early) * keeps_blocks
    assert not any(write(retired, retired_keys, "retired").ok)
    assert not any(replica.run("offload", KEYS, SLOTS).ok)

    getattr(etcd, heal)()
    eventually(lambda: all(replica.run("offload", KEYS, SLOTS).ok), 10)
    assert_found(replica, during, "during")


@pytest.mark.slow
def test_wait_ready_says_that_a_node_with_no_map_holds_no_lease(store_alone, cache_home):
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
        replica.run("lookup", KEYS)  # so that it notices the restart
        return ""

    eventually(lambda: "holds no lease: etcd at" in cause())


@pytest.mark.slow
def test_a_replica_on_a_new_machine_finds_the_store_in_an_etcd_without_a_quorum(store_on_three):
    store = store_on_three
    store.nodes(2)
    for member in store.members[1:]:
        member.kill()
    time.sleep(LEASE_S)
    replica = store.replica()
    assert_found(replica, store_chain(replica, "a")[0], "a")


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True], ids=["paused", "restarted"])
def test_a_node_that_dies_during_an_outage_costs_no_other_nodes_placed_keys(store_alone, restarts):
    store, (etcd,) = store_alone, store_alone.members
    *_, victim = store.nodes(3)
    replica = store.replica()
    store_all(replica, "plain")
    plain = len(KEYS) - victim.stats().blocks
    keys = [store_chain(replica, "a")[1] for _ in range(4)]
    etcd.kill() if restarts else etcd.pause()
    time.sleep(LEASE_S + 1)
    victim.kill()
    before = [read(replica, some, "a") for some in keys]
    etcd.start() if restarts else etcd.resume()
    eventually(lambda: victim.address not in replica.ranks[0].stats().nodes, 20)
    assert [read(replica, some, "a") for some in keys] == before and any(map(any, before))
    assert hits(replica, "plain") == (0 if restarts else plain)


@pytest.mark.slow
def test_an_old_owner_and_its_client_serve_on_under_keys_that_nobody_else_stores(
    store, cluster, capsys, monkeypatch
):
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    old_owner, stale, current = store.split(f"etcd://{proxy.address}/{store.name}")
    chain, keys = store_chain(current, "old")
    on_old_owner = read(stale, keys, "old")
    assert any(on_old_owner)
    monkeypatch.setenv("KVPACT_SECRET", "common" * 4)

    proxy.hold(UP, DOWN)
    eventually(lambda: all(old_owner.address not in r.stats().nodes for r in current.ranks), 20)
    assert list(write(current, keys, "new").ok) == [not there for there in on_old_owner]
    again = current.run("match", chain).keys
    assert set(again).isdisjoint(keys) and all(write(current, again, "new").ok)
    assert read(stale, keys, "old") == on_old_owner
    assert not any(read(stale, again, "new"))

    old_owner.pause()
    assert main(["retire", "g1", "--force", "--store", store.url]) == 1
    assert f"not confirmed by {old_owner.address}" in capsys.readouterr().err
    old_owner.resume()
    assert main(["retire", "g1", "--force", "--store", store.url]) == 0
    assert not any(read(stale, keys, "old"))
    old_owner.kill()
    assert main(["retire", "g2", "--force", "--store", store.url]) == 1  # it may start again
    assert main(["drain", old_owner.address, "--store", store.url]) == 0
    assert main(["retire", "g2", "--force", "--store", store.url]) == 1  # it has not heard
    assert main(["drain", "--gone", old_owner.address, "--store", store.url]) == 0
    assert main(["retire", "g2", "--force", "--store", store.url]) == 0


@pytest.mark.slow
def test_a_join_fails_no_placed_block_that_stays_where_it_is(store):
    """The ranks of a replica hear of each map at different times."""
    store.nodes(3)
    replica, before = store.replica(ranks=4), store.map
    matches = []
    store.node()
    while len(store.map.shares()) < 4 or min(store.map.shares().values()) < len(before.owners) / 4:
        keys = replica.run("match", new_chain(16)).keys
        matches.append((keys[0], all(write(replica, keys, "a").ok)))
    after = store.map
    for key, stored in matches:
        place = int.from_bytes(key[60:64], "little")
        assert stored or after.since[place % len(after.since)] > before.version
    assert len({key[:60] for key, _ in matches}) > 2


def test_one_operation_takes_keys_from_before_and_after_a_change_of_the_map(store):
    store.nodes(1)
    replica = store.replica()
    _, earlier = store_chain(replica, "a")
    store.node()
    store.admin.wait_even(2, 30)
    stayed = eventually(lambda: not all(ok := read(replica, earlier, "a")) and ok)
    later = replica.run("match", new_chain()).keys
    assert all(write(replica, later, "a").ok)
    mixed = read(replica, earlier[:100] + later[100:], "a")
    assert mixed[:100] == stayed[:100] and any(mixed[100:])


@pytest.mark.slow
def test_a_placed_key_that_names_no_map_is_found_and_needs_a_lease(store_alone):
    """Earlier releases gave out such keys."""
    store_alone.nodes(2)
    replica = store_alone.replica()
    _, keys = store_chain(replica, "a")
    old_keys = [MARK + NO_MAP + key[len(MARK + NO_MAP) :] for key in keys]
    assert old_keys != list(keys) and all(read(replica, old_keys, "a"))
    store_alone.members[0].pause()
    time.sleep(LEASE_S)
    assert set(replica.run("reload", old_keys, SLOTS).reasons) == {Reason.NODE_UNHEALTHY}


def test_ranks_ask_etcd_only_as_they_start(store, cluster):
    store.nodes(1)
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    replica = store.replica(store=f"etcd://{proxy.address}/{store.name}")
    sent = sum(proxy.sent_up.values())
    newcomer = store.node()
    eventually(lambda: all(newcomer.address in rank.stats().nodes for rank in replica.ranks))
    assert sum(proxy.sent_up.values()) == sent > 0


@pytest.mark.slow
def test_a_node_that_is_still_starting_is_not_called_sick(store, cluster, capfd):
    """It is in the first map, and hears of that only later."""
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    replica = store.replica(ready=False)
    store.node()
    late = store.node(url=f"etcd://{proxy.address}/{store.name}")
    eventually(lambda: late.address in store.admin.snapshot().alive)
    proxy.hold(DOWN)
    eventually(lambda: late.address in replica.ranks[0].stats().nodes)
    time.sleep(1.2)
    proxy.release()
    replica.wait_ready()
    store_all(replica, "a")
    assert "is sick" not in capfd.readouterr().err


def test_a_link_that_died_while_idle_costs_no_operation_and_blames_no_node(store, cluster, capfd):
    """As after a power loss, the rank learns of it only when it next sends something."""
    front = cluster.enter_context(Proxy(""))
    front.target = store.node("--advertise", front.address).address
    replica = store.replica(ranks=3)
    for _ in range(2):
        store_all(replica, "a")
        time.sleep(1)
        front.hold(UP)
        submissions = replica.submit("offload", KEYS, SLOTS)
        time.sleep(0.05)
        front.cut()
        front.release()
        assert all(all(submission.result(10).ok) for submission in submissions)
    assert "is sick" not in capfd.readouterr().err
