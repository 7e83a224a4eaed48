"""Real nodes, executors and etcd, while nodes die, pause, move and are cut off."""

import contextlib
import shutil
import subprocess
import time

import pytest
from cluster import StoreNode, eventually
from losing_time import losing_time
from membership.blocks import (
    COUNT,
    Chain,
    all_stored,
    new_keys,
    offload,
    real,
    refusal,
    stop,
    store_all,
)
from proxy import DOWN, UP, Proxy

from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.operator.admin import Admin
from kvpact.sizes import MIN_RANGES as RANGES
from kvpact.timing import RECOVERY_S


@real
@pytest.mark.parametrize(
    ("fault", "heal", "limit_s"), [("kill", "start", 10), ("pause", "resume", 13.5)]
)
def test_a_dead_node_is_replaced_in_time_and_returns_with_its_blocks(
    store, tmp_path, fault, heal, limit_s
):
    victim, _ = store.durable(2, tmp_path)
    old, owners = store_all(replica := store.replica()), store.owners()
    chain = Chain(replica)
    assert old.is_whole(replica)  # so it has the verdicts
    getattr(victim, fault)()
    new = store_all(replica, limit_s, old.keys)
    assert victim.address not in store.map.nodes and len(new.writes) > 64

    getattr(victim, heal)()
    while store.share_of(victim) < RANGES // 2:
        assert new.hits(replica) == len(new.writes)
    store.admin.wait_even(2, 30)
    assert old.is_whole(replica) and new.is_whole(replica) and chain.is_found(replica)
    assert store.owners() == owners


@real
def test_pauses_and_flapping_change_nothing_and_lose_nothing(store, tmp_path):
    flapper, _ = store.durable(2, tmp_path)
    blocks, before = store_all(replica := store.replica()), store.map
    for fault, heal in [(flapper.pause, flapper.resume), (flapper.kill, flapper.start)] * 3:
        fault()
        time.sleep(3)
        heal()
        time.sleep(0.5)
    assert blocks.is_whole(replica)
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


@real
@pytest.mark.parametrize("how", ["held", "lost", "reset"])
@pytest.mark.parametrize("reach", ["one node", "one node from all", "most nodes"])
def test_a_link_broken_for_under_ten_seconds_loses_no_block(store, cluster, how, reach):
    to_first, to_second, to_last = (
        cluster.enter_context(Proxy(store.members[0].address)) for _ in range(3)
    )
    front, closed = cluster.enter_context(Proxy("")), cluster.address()
    first = store.node("--advertise", front.address, url=f"etcd://{to_first.address}/{store.name}")
    front.target = first.address
    for proxy in (to_second, to_last):
        store.node(url=f"etcd://{proxy.address}/{store.name}")
    store.admin.wait_even(3, 30)
    blocks, before = store_all(replica := store.replica()), store.map
    others = {"one node": [], "one node from all": [front], "most nodes": [to_second]}[reach]
    with contextlib.ExitStack() as cuts, contextlib.ExitStack() as earlier_cut:
        if reach == "most nodes":
            earlier_cut.enter_context(_broken(to_last, how, closed))
            time.sleep(5)
        for proxy in (to_first, *others):
            cuts.enter_context(_broken(proxy, how, closed))
        time.sleep(0.5)
        earlier_cut.close()
        time.sleep(9.4)
    eventually(lambda: blocks.hits(replica) == COUNT, 10)
    assert store.map == before


@real
@pytest.mark.parametrize("inside", [1, 2], ids=["minority", "half"])
def test_a_cut_of_etcds_rack_with_some_of_the_nodes_loses_no_block(store, cluster, inside):
    """The others have no directory, so what they dropped would be gone. Half of the nodes evict
    them, and a minority does not."""
    for _ in range(inside):
        store.node()
    proxies = [to_etcd := cluster.enter_context(Proxy(store.members[0].address))]
    for _ in range(2):
        proxies.append(front := cluster.enter_context(Proxy("")))
        url = f"etcd://{to_etcd.address}/{store.name}"
        front.target = store.node("--advertise", front.address, url=url).address
    store.admin.wait_even(inside + 2, 30)
    old, owners = store_all(replica := store.replica()), store.owners()
    chain, new, before = Chain(replica), old, store.map
    for proxy in proxies:
        proxy.hold(UP, DOWN)
    if inside == 1:
        time.sleep(16)
        assert store.map == before
    else:
        eventually(lambda: len(store.map.members) == inside, 16)
        new = store_all(replica, keys=old.keys)
        assert len(new.writes) > COUNT / 3
    for proxy in proxies:
        proxy.release()
    store.admin.wait_even(inside + 2, RECOVERY_S)
    if inside == 1:  # no map shows when the links are back
        eventually(lambda: old.hits(replica) == COUNT, RECOVERY_S)
    assert old.is_whole(replica) and new.is_whole(replica) and chain.is_found(replica)
    assert store.owners() == owners


@real
@pytest.mark.parametrize("swapped", [False, True], ids=["new", "swapped"])
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_nodes_that_all_restart_under_other_addresses_keep_everything(
    store, cluster, tmp_path, swapped, end
):
    nodes = store.durable(3, tmp_path)
    blocks, owners = store_all(replica := store.replica()), store.owners()
    chain = Chain(replica)
    assert chain.is_found(replica)
    stop(*nodes) if end == "stop" else [node.kill() for node in nodes]
    addresses = [node.address if swapped else cluster.address() for node in nodes]
    for node, address in zip(nodes, addresses[1:] + addresses[:1], strict=True):
        node.move_to(address)
        node.launch()
    eventually(lambda: all_stored(replica), RECOVERY_S)
    store.admin.wait_even(3, RECOVERY_S)
    assert blocks.is_whole(replica) and chain.is_found(replica)
    assert store.owners() == owners and not store.map.absent


@real
def test_a_node_with_no_directory_takes_over_the_share_of_its_address(store):
    first, _ = store.nodes(2)
    blocks, before = store_all(replica := store.replica()), store.map
    own = first.stats().blocks
    first.kill()
    first.start()
    eventually(lambda: all_stored(replica), RECOVERY_S)
    assert blocks.settled_hits(replica) == COUNT - own and store.map == before


@real
def test_a_stand_in_with_an_empty_directory_costs_the_first_node_no_block(store, tmp_path):
    first, _ = store.durable(2, tmp_path)
    old, owners = store_all(replica := store.replica()), store.owners()
    stop(first)
    first.set_flag("--data-dir", str(tmp_path / "spare"))
    first.start()
    new = store_all(replica, RECOVERY_S, old.keys)
    assert len(new.writes) > 64
    store.node("--data-dir", tmp_path / "node0")
    store.admin.wait_even(3, 30)
    assert old.is_whole(replica) and new.is_whole(replica)
    assert set(owners) < set(store.owners())


@real
@pytest.mark.parametrize("shared", ["address", "directory"])
def test_a_second_process_with_a_running_nodes_id_or_address_is_refused(
    store, cluster, tmp_path, shared
):
    (first,) = store.durable(1, tmp_path)
    blocks, before = store_all(replica := store.replica()), store.map
    shutil.copytree(tmp_path / "node0", tmp_path / "copy")
    command = [word for word in first.command if word != "--exit-with-parent"]
    command[command.index(first.address)] = cluster.address()
    folder = tmp_path / ("copy" if shared == "directory" else "own")
    command[command.index(str(tmp_path / "node0"))] = str(folder)
    command += ["--advertise", first.address] * (shared == "address")
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 2 and "another running node has" in done.stderr
    assert blocks.is_whole(replica) and store.map == before


@real
def test_a_rank_that_has_lost_all_its_nodes_finds_the_new_ones(store):
    """They are silent, so each would take a while to give up on."""
    nodes = store.nodes(8)
    replica = store.replica(ranks=1)
    for node in nodes:
        node.pause()
    newcomer = store.node()
    eventually(lambda: newcomer.address in store.map.nodes)
    eventually(lambda: newcomer.address in replica.ranks[0].stats().nodes, RECOVERY_S)
    eventually(lambda: all_stored(replica), 13.5)


@real
def test_a_machine_that_was_frozen_with_its_clock_keeps_its_blocks(store, cluster, tmp_path):
    environment, lose = losing_time(tmp_path)
    frozen = cluster.node("64MiB", "--join", store.url, env=environment)
    store.node()
    store.admin.wait_even(2, 30)
    old = store_all(replica := store.replica())
    assert old.is_whole(replica)
    frozen.pause()
    frozen_s = time.monotonic()
    new = store_all(replica, 30, old.keys)
    lose(time.monotonic() - frozen_s)
    frozen.resume()
    while frozen.address not in store.map.nodes:
        assert new.hits(replica) == len(new.writes) > 64
    store.admin.wait_even(2, 30)
    assert old.is_whole(replica) and new.is_whole(replica)


@real
@pytest.mark.parametrize("same_name", [False, True], ids=["another name", "another etcd"])
def test_a_node_of_another_store_at_a_members_address_is_not_used(
    store, store_alone, same_name, capsys
):
    (node,) = store.nodes(1)
    store_all(replica := store.replica())
    node.kill()
    other = (
        f"etcd://{store_alone.members[0].address}/{store.name}" if same_name else store.url + "x"
    )
    node.set_flag("--join", other)
    node.start()
    store_all(store.replica(store=other, generation="g2"))

    probed_s = time.monotonic() + 3
    while time.monotonic() < probed_s:
        assert not any(offload(replica)[0].ok) and not replica.ranks[0].stats().ready
        time.sleep(0.05)
    assert node.stats().blocks == COUNT
    assert store.run("status", "--interval", "0.05") == 1
    assert "another store" in capsys.readouterr().out


@real
@pytest.mark.parametrize("wrong", ["an empty etcd", "another store", "a mistyped name"])
def test_a_node_that_was_started_in_the_wrong_store_costs_no_block(
    store, store_alone, tmp_path, wrong
):
    *_, mover = store.durable(3, tmp_path)
    blocks, owners = store_all(replica := store.replica()), store.owners()
    url = f"etcd://{store_alone.members[0].address}/{store.name}"
    url = store.url + "x" if wrong == "a mistyped name" else url
    admin = Admin(parse_location(url))
    if wrong == "another store":
        other = store.node(url=url)
        admin.wait_even(1, 30)
    stop(mover)
    mover.set_flag("--join", url)
    if wrong == "another store":
        assert "same name in another etcd" in refusal(mover) and not other.stats().blocks
    elif wrong == "an empty etcd":
        assert "this etcd has none" in refusal(mover) and not admin.snapshot().map
    else:
        mover.start()
        eventually(lambda: (current := admin.snapshot().map) and mover.address in current.nodes)
        time.sleep(3)
        stop(mover)
    mover.set_flag("--join", store.url)
    mover.start()
    store.admin.wait_even(3, 30)
    assert blocks.is_whole(replica) and store.owners() == owners


@pytest.mark.etcd
def test_a_node_restarted_without_its_store_serves_none_of_it(store, cluster, capsys):
    (node,) = store.nodes(1)
    replica, listed = store.replica(), cluster.replica(ranks=1, store=node.address, ready=False)
    with pytest.raises(TimeoutError, match=node.address):
        listed.ranks[0].wait_ready(3)
    assert not any(listed.submit("offload", new_keys(1), [0])[0].result(10).ok)
    assert node.stats().slices_in == 0

    assert store.run("drain", node.address) == 2
    assert "no other node" in capsys.readouterr().err
    assert store.run("drain", cluster.address()) == 2
    assert f"is not in the store, which has {node.address}" in capsys.readouterr().err

    node.kill()
    stray = StoreNode(node.address, "1MiB")
    cluster.callback(stray.kill)
    until_s = time.monotonic() + 3
    while time.monotonic() < until_s:
        assert not any(offload(replica)[0].ok)
    assert stray.stats().slices_in == 0


@real
def test_a_node_that_is_still_starting_is_not_called_sick(store, cluster, capfd):
    """It is in the first map, and hears of that only later."""
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    replica = store.replica(ready=False)
    store.node()
    late = store.node(url=f"etcd://{proxy.address}/{store.name}")
    eventually(lambda: late.address in store.admin.snapshot().records)
    proxy.hold(DOWN)
    eventually(lambda: late.address in replica.ranks[0].stats().nodes)
    time.sleep(1.2)
    proxy.release()
    replica.wait_ready()
    store_all(replica)
    assert "is sick" not in capfd.readouterr().err


@pytest.mark.etcd
def test_a_link_that_died_while_idle_costs_no_operation_and_blames_no_node(store, cluster, capfd):
    """As after a power loss, the rank learns of it only when it next sends something."""
    front = cluster.enter_context(Proxy(""))
    front.target = store.node("--advertise", front.address).address
    replica = store.replica(ranks=3)
    for _ in range(2):
        store_all(replica)
        time.sleep(1)
        front.hold(UP)
        submissions = replica.submit("offload", new_keys(), range(COUNT))
        time.sleep(0.05)
        front.cut()
        front.release()
        assert all(all(submission.result(10).ok) for submission in submissions)
    assert "is sick" not in capfd.readouterr().err
