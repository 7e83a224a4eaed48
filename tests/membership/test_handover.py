"""Joins and drains on real processes lose no block, hide none, and fail no offload."""

import threading
import time
from contextlib import contextmanager
from math import inf

import pytest
from cluster import eventually
from losing_time import losing_time
from membership.blocks import COUNT, Chain, all_stored, real, stop, store_all
from proxy import Proxy
from store.sides import PIECE_BYTES

from kvpact.cluster.map.shares import RAMP_STEPS
from kvpact.sizes import MIN_RANGES as RANGES


@contextmanager
def meanwhile(action):
    """Gives a function that says whether the action is still going on."""
    results = []
    thread = threading.Thread(target=lambda: results.append(action()))
    thread.start()
    try:
        yield thread.is_alive
    finally:
        thread.join()
    assert results in ([None], [0])


def slow_node(store, *flags):
    """Givers take seconds to fill it, once it has been given a `bytes_per_s`."""
    front = store.cluster.enter_context(Proxy(""))
    node = store.node("--advertise", front.address, *flags)
    front.target = node.address
    return node, front


@real
def test_a_joining_node_ramps_up_and_takes_only_its_share(store):
    store.nodes(3)
    blocks = store_all(replica := store.replica())
    before, pids = store.map, [rank.stats().executor_pid for rank in replica.ranks]
    newcomer, shares = store.node(), [0]
    while shares[-1] < RANGES // 4:
        assert blocks.hits(replica) == COUNT
        if (share := store.share_of(newcomer)) != shares[-1]:
            shares.append(share)
    assert len(shares) == 1 + RAMP_STEPS
    assert sum(since > before.version for since in store.map.since) == RANGES // 4

    store.admin.wait_even(4, 30)
    assert blocks.hits(replica) == COUNT and all_stored(replica)
    assert 32 < newcomer.stats().published < 96
    assert [rank.stats().executor_pid for rank in replica.ranks] == pids


@real
def test_no_offload_fails_and_no_block_misses_while_nodes_join_and_drain(store):
    """The ranks of a replica hear of each map at different times."""
    first, _ = nodes = store.nodes(2)
    written = [store_all(replica := store.replica(ranks=4))]
    chains = [Chain(replica, 20) for _ in range(10)]

    def change():
        nodes.append(store.node())
        store.admin.wait_even(3, 30)
        return store.run("drain", first.address)

    with meanwhile(change) as is_changing:
        while is_changing():
            written.append(store_all(replica, timeout_s=0))
            chains.append(Chain(replica, 20))
            assert written[0].hits(replica) == written[-2].hits(replica) == COUNT
            assert chains[len(chains) % 10].is_found(replica) and chains[-2].is_found(replica)
    assert first.process.wait(10) == 0 and first.address not in replica.ranks[0].stats().nodes
    assert all(blocks.hits(replica) == COUNT for blocks in written)
    assert all(chain.is_found(replica) for chain in chains)


@real
@pytest.mark.parametrize("slice_bytes", [64, PIECE_BYTES // 2 + 8], ids=["short", "long"])
def test_a_join_and_a_drain_leave_one_copy_of_each_block(store, tmp_path, slice_bytes):
    def node(name):
        return store.cluster.node("128MiB", "--join", store.url, "--data-dir", tmp_path / name)

    first, second = node("a"), node("b")
    store.admin.wait_even(2, 30)
    blocks = store_all(replica := store.replica(slice_bytes=slice_bytes))
    newcomer = node("c")
    store.admin.wait_even(3, 30)
    assert blocks.hits(replica) == COUNT
    assert store.run("drain", first.address) == 0
    assert first.process.wait(10) == 0
    assert blocks.hits(replica) == second.stats().blocks + newcomer.stats().blocks == COUNT
    stop(newcomer)
    newcomer.start()
    assert blocks.is_whole(replica)


@real
@pytest.mark.parametrize("victim", ["giver", "taker"])
def test_a_handover_goes_on_after_a_kill_half_way(store, tmp_path, victim):
    giver = store.node("--data-dir", tmp_path / "giver")
    taker, front = slow_node(store, "--data-dir", tmp_path / "taker")
    store.admin.wait_even(2, 30)
    blocks = store_all(replica := store.replica(slice_bytes=16 << 10))
    own, front.bytes_per_s = taker.stats().blocks, 2e6
    store.admin.start_drain(giver.address)
    eventually(lambda: taker.stats().blocks > own + 16)
    assert taker.stats().blocks < COUNT
    (killed := giver if victim == "giver" else taker).kill()
    front.bytes_per_s = inf
    killed.start()
    store.admin.wait_drained(giver.address, 30)
    assert blocks.is_whole(replica) and taker.stats().blocks == COUNT


@real
def test_a_slow_drain_hides_no_block_and_keeps_no_newcomer_waiting(store):
    leaver = store.node()
    _, front = slow_node(store)
    store.admin.wait_even(2, 30)
    blocks = store_all(replica := store.replica(slice_bytes=64 << 10))
    front.bytes_per_s = 5e5
    store.admin.start_drain(leaver.address)
    eventually(lambda: not store.share_of(leaver))
    newcomer = store.node()
    eventually(lambda: store.share_of(newcomer) == RANGES // 2, 5)
    assert leaver.stats().blocks > 16
    keys = [key for key, _ in blocks.writes.values()]
    assert all(replica.run("lookup", keys).ok)
    front.bytes_per_s = inf
    store.admin.wait_drained(leaver.address, 30)
    assert blocks.is_whole(replica)


@real
def test_a_newcomer_whose_date_is_ahead_gets_its_blocks(store, tmp_path):
    store.nodes(2)
    blocks = store_all(replica := store.replica())
    environment, lose = losing_time(tmp_path)
    lose(-60)
    newcomer = store.cluster.node("64MiB", "--join", store.url, env=environment)
    store.admin.wait_even(3, 30)
    assert blocks.hits(replica) == COUNT and newcomer.stats().blocks


@real
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_leaver_that_is_down_for_twenty_seconds_loses_no_block(store, tmp_path, end):
    leaver, _ = store.durable(2, tmp_path)
    blocks = store_all(replica := store.replica())
    store.admin.start_drain(leaver.address)
    stop(leaver) if end == "stop" else leaver.kill()
    time.sleep(20)
    leaver.start()
    assert leaver.process.wait(30) == 0
    assert blocks.is_whole(replica)


@real
def test_old_keys_and_new_matches_find_the_chains_of_ranges_that_have_moved(store):
    first, _ = store.nodes(2)
    replica = store.replica()
    chains = [Chain(replica, 20) for _ in range(200)]
    store.node()
    store.admin.wait_even(3, 30)
    assert all(chain.is_found(replica) for chain in chains)
    assert store.run("drain", first.address) == 0
    assert all(chain.is_found(replica) for chain in chains)
    assert all(replica.run("lookup", [key for chain in chains for key in chain.keys[:2]]).ok)
