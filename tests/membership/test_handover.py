"""Blocks follow their ranges at a join or a drain, and no copy is a replaced write."""

import time
from functools import partial
from math import inf
from unittest.mock import patch

import pytest
from cluster import eventually
from losing_time import losing_time
from membership.blocks import KEYS, settled_hits, store_all
from membership.test_simulated import around
from membership.test_standing import real, stop
from msgspec import json, structs
from planted import assert_caught

from kvpact.cli import main
from kvpact.membership import lease, storemap
from kvpact.membership.handover import Handover
from kvpact.membership.registry import MAP, NODES, Change, Snapshot
from kvpact.membership.storemap import is_even
from kvpact.membership.timing import PIECE_S, RESTART_S, SILENT_GIVER_S
from kvpact.wire.links import Refusal
from kvpact.wire.store_messages import PIECE_BYTES
from simulation.membership import simulate
from simulation.membership.node import NAME
from simulation.membership.shelf import Shelf
from simulation.membership.stories import (
    FAILOVER_S,
    FORMED_S,
    RECOVERY_S,
    comeback,
    handovers,
    planned,
)


@pytest.mark.parametrize("story", [planned, handovers])
@pytest.mark.parametrize(
    "seeds", [range(2), pytest.param(range(2, 50), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_blocks_follow_their_ranges_and_no_copy_is_a_replaced_write(story, seeds):
    assert sum(simulate(seed, story=story)["copied"] for seed in seeds) > 20 * len(seeds)


@pytest.mark.parametrize("seed", range(3))
def test_slow_copies_do_not_delay_nodes_that_are_back_from_an_eviction(seed):
    def story(world):
        world.piece_s = 1
        comeback(world)

    assert simulate(seed, story=story)["maps"] > 2


def test_slow_copies_do_not_delay_the_steps_of_a_join():
    def story(world):
        world.piece_s = 1
        world.clock.run(FORMED_S)
        assert world.everywhere(world.write)
        world.join()
        world.clock.run(FORMED_S + 2)
        snapshot = world.snapshot()
        assert snapshot.copying and is_even(snapshot.map, snapshot.capacities(snapshot.nodes))
        world.clock.run(60)
        assert world.everywhere(world.read)

    assert simulate(0, story=story)["copied"]


@pytest.mark.xfail(reason="K187", strict=True, raises=AssertionError)
def test_a_block_hits_while_its_copy_is_on_its_way():
    def story(world):
        world.piece_s = 1
        world.clock.run(FORMED_S)
        world.everywhere(world.write)
        world.join()
        world.clock.run(FORMED_S + 2.5)
        assert world.everywhere(world.read)

    simulate(0, story=story)


@pytest.mark.parametrize("new_era", [False, True])
def test_handovers_leave_one_copy_of_each_block(new_era):
    def story(world):
        world.clock.run(FORMED_S)
        if new_era:  # in which placed keys have other salts than plain ones
            new = storemap.forget_plain_keys(world.snapshot().map, world.rng)
            world.operator.commit(Change(put={MAP: storemap.encode_map(new)}))
            world.clock.run(2 * FORMED_S)
        current = world.snapshot().map
        assert world.everywhere(world.write) and world.placed.everywhere(current, current, True)
        for number in range(6):
            world.join()
            world.clock.run(world.clock.now + 5)
            world.drain(world.living()[-(number % 2)], gone=False)
            world.clock.run(world.clock.now + 5)
        current = world.snapshot().map
        assert world.everywhere(world.read) and world.placed.everywhere(current, current, False)
        held = sum(len(node.directory.blocks) for node in world.living())
        assert held == len(world.blocks) + len(world.placed.blocks)

    simulate(0, story=story)


def test_a_node_starts_empty_after_an_earlier_release_has_served_its_blocks():
    """That release has other names for them, so it replaces none."""

    def story(world):
        world.clock.run(FORMED_S)
        node, key = world.nodes[0], NODES + world.nodes[0].address
        node.stop_for_restart()
        before = world.snapshot()
        record = structs.replace(before.records[node.address], copied=None)
        world.operator.commit(Change(put={key: json.encode(record)}))
        world.start(node, with_blocks=True)
        world.clock.run(2 * FORMED_S)
        assert world.snapshot().records[node.address].contents_id != record.contents_id

    simulate(0, story=story)


def test_a_newcomer_that_reaches_no_other_node_gives_up_on_all_of_them_together():
    def story(world):
        for _ in range(6):
            world.join()
        world.clock.run(FORMED_S)
        world.join()
        newcomer = world.nodes[-1]
        newcomer.ask = lambda *args: newcomer.soon(PIECE_S, args[-1], Refusal("no answer", False))
        world.clock.run(2 * FORMED_S)
        world.drain(newcomer, gone=False)
        world.clock.run(world.clock.now + SILENT_GIVER_S + 5)
        assert not world.snapshot().map.shares().get(newcomer.address)

    simulate(0, story=story)


@pytest.mark.parametrize("who", ["giver", "takers"])
def test_a_suspicion_that_ends_loses_no_block(who):
    def story(world):
        world.clock.run(FORMED_S)
        assert world.everywhere(world.write)
        giver, *takers = world.living()
        world.drain(giver, gone=False)
        for node in [giver] if who == "giver" else takers:
            node.directory.suspected_until_s = world.clock.now + 9
        world.clock.run(30)
        assert world.everywhere(world.read) and not giver.alive

    simulate(0, story=story)


@pytest.mark.parametrize("change", ["drain", "join"])
@pytest.mark.parametrize("after_s", [0, 0.7, 3])
@pytest.mark.parametrize("down_s", [9, RESTART_S - 1])
def test_a_giver_that_restarts_slowly_hands_over_the_rest(change, after_s, down_s):
    def story(world):
        world.piece_s, world.blocks = 0.2, [world.rng.randbytes(16) for _ in range(200)]
        world.join()  # so that some takers are no editors
        world.clock.run(FORMED_S)
        assert world.everywhere(world.write)
        giver = world.nodes[0]
        world.drain(giver, gone=False) if change == "drain" else world.join()
        world.clock.run(FORMED_S + after_s)
        giver.stop_for_restart()
        world.restart(giver, down_s, with_blocks=True)
        world.clock.run(3 * RESTART_S)
        assert world.everywhere(world.read)
        assert (giver.address in world.snapshot().nodes) == (change == "join")

    simulate(0, story=story)


@pytest.mark.parametrize("after_s", [0, 3])
@pytest.mark.parametrize("why", ["drained again", "gone", "no directory", "time is up"])
def test_the_wait_for_a_leaver_that_has_stopped_ends(why, after_s):
    def story(world):
        world.piece_s, leaver = 1, world.nodes[0]
        if why == "no directory":
            leaver.applicant = leaver.applicant._replace(keeps_blocks=False)
            world.restart(leaver, 0, with_blocks=False)
        world.clock.run(FORMED_S)
        assert world.everywhere(world.write)
        leaver = next(node for node in world.living() if node.address == leaver.address)
        world.drain(leaver, gone=why == "gone")
        world.clock.run(FORMED_S + after_s)
        leaver.stop_for_restart()
        if why == "drained again":
            world.drain(leaver, gone=False)
        world.clock.run(world.clock.now + FAILOVER_S + RESTART_S * (why == "time is up"))
        assert world.everywhere(world.write)
        assert leaver.address not in world.snapshot().nodes and not world.snapshot().copying

    simulate(0, story=story)


def evict_one(world):
    """And then write many blocks, which will be slow to copy."""
    world.join()
    world.join()
    world.clock.run(FORMED_S)
    (evicted := world.nodes[-1]).alive = False
    world.clock.run(FORMED_S + FAILOVER_S)
    world.piece_s, world.blocks = 0.9, [world.rng.randbytes(16) for _ in range(4000)]
    assert world.everywhere(world.write)
    return evicted


@pytest.mark.parametrize("seed", range(4))
def test_a_node_that_is_back_from_an_eviction_cuts_no_drain_short(seed):
    def story(world):
        evicted, leaver = (
            evict_one(world),
            min(world.living(), key=lambda n: n.applicant.capacity_bytes),
        )
        world.drain(leaver, gone=False)
        world.clock.run(world.clock.now + 3)
        world.start(evicted, with_blocks=False)
        world.clock.run(world.clock.now + RECOVERY_S)
        assert world.snapshot().map.shares()[evicted.address]
        world.clock.run(200)
        assert world.everywhere(world.read) and not leaver.alive

    simulate(seed, story=story)


@pytest.mark.xfail(reason="K350", strict=True, raises=AssertionError)
def test_a_node_that_is_back_from_an_eviction_costs_a_newcomer_no_block():
    def story(world):
        evicted = evict_one(world)
        world.join()
        world.clock.run(world.clock.now + 3)
        world.start(evicted, with_blocks=False)
        world.clock.run(200)
        assert world.everywhere(world.read)

    simulate(0, story=story)


def test_an_outage_of_etcd_before_the_giver_has_read_the_map_loses_no_block():
    def story(world):
        world.clock.run(FORMED_S)
        world.blocks = [world.rng.randbytes(16) for _ in range(200)]
        assert world.everywhere(world.write)
        leaver = world.nodes[0]
        world.drain(leaver, gone=False)
        while not world.snapshot().copying:
            world.clock.run(world.clock.now + 0.001)
        leaver.pause(1)
        world.clock.run(world.clock.now + 0.9)
        world.etcd.down_until_s = world.clock.now + 30
        world.clock.run(90)
        assert world.everywhere(world.read) and not leaver.alive

    simulate(0, story=story)


@pytest.mark.xfail(reason="K321", strict=True, raises=AssertionError)
def test_a_node_with_the_names_of_an_earlier_release_hands_over_no_other_block():
    def story(world):
        with patch.object(lease, "SHOWS_RANGES", "earlier-"):
            world.clock.run(FORMED_S)
            world.join()
            world.clock.run(3 * FORMED_S)
        world.blocks = [world.rng.randbytes(16) for _ in range(400)]
        world.everywhere(world.write)
        world.drain(world.nodes[-1], gone=False)
        world.clock.run(30)
        assert sum(len(node.directory.blocks) for node in world.living()) == len(world.blocks)

    simulate(0, story=story)


def copy_outlives_a_lost_write():
    return patch.object(Shelf, "watch", lambda *_: None)


def giver_awaits_no_verdict():
    return patch.object(Shelf, "unsettled", lambda _: set())


def restarted_taker_goes_on():
    def begin(real, me, current):
        if me._seen == inf:
            me._store_id, me._seen = current.store_id(NAME), 0
        real(me, current)

    return around(Handover, "_begin", begin)


def next_step_does_not_wait():
    return patch.object(Snapshot, "copying", [])


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize(
    ("bug", "story", "promise"),
    [
        (copy_outlives_a_lost_write, handovers, "one write"),
        (giver_awaits_no_verdict, handovers, "one write"),
        (restarted_taker_goes_on, handovers, "one write"),
        (next_step_does_not_wait, planned, "kept"),
    ],
)
def test_those_stories_catch_a_planted_bug(bug, story, promise):
    assert_caught(bug, promise, partial(simulate, story=story), 200)


@real
@pytest.mark.parametrize("slice_bytes", [64, PIECE_BYTES // 2 + 8], ids=["short", "long"])
def test_a_join_and_a_drain_lose_no_block(store, tmp_path, slice_bytes):
    def node(name):
        return store.cluster.node("128MiB", "--join", store.url, "--data-dir", tmp_path / name)

    first, _ = node("a"), node("b")
    store.admin.wait_even(2, 30)
    store_all(replica := store.replica(slice_bytes=slice_bytes), "a")
    newcomer = node("c")
    store.admin.wait_even(3, 30)
    assert settled_hits(replica, "a") == len(KEYS)
    assert main(["drain", first.address, "--store", store.url]) == 0
    assert first.process.wait(10) == 0
    assert settled_hits(replica, "a") == len(KEYS)
    stop(newcomer)
    newcomer.start()
    assert settled_hits(replica, "a") == len(KEYS)


@real
def test_a_newcomer_whose_date_is_ahead_gets_its_blocks_once_a_rank_has_called(store, tmp_path):
    store.nodes(2)
    store_all(replica := store.replica(), "a")
    replica.close()
    environment, lose = losing_time(tmp_path)
    lose(-60)
    store.cluster.node("64MiB", "--join", store.url, env=environment)
    eventually(lambda: len(store.map.owning) == 3)
    time.sleep(2)
    settled_hits(replica := store.replica(), "a")
    store.admin.wait_even(3, 30)
    assert settled_hits(replica, "a") == len(KEYS)


@real
def test_a_leaver_that_is_down_for_twenty_seconds_loses_no_block(store, tmp_path):
    leaver = store.node("--data-dir", tmp_path / "a")
    store.node()
    store.admin.wait_even(2, 30)
    store_all(replica := store.replica(), "a")
    store.admin.start_drain(leaver.address)
    stop(leaver)
    time.sleep(20)
    leaver.start()
    store.admin.wait_drained(leaver.address, 30)
    assert settled_hits(replica, "a") == len(KEYS)


@real
def test_a_new_match_finds_the_chains_of_ranges_that_have_moved(store):
    first, _ = store.nodes(2)
    replica = store.replica()
    chains = [[b"%d-%d" % (chain, n) for n in range(20)] for chain in range(200)]

    def found():
        return [replica.run("match", chain).leading_hits for chain in chains]

    for chain in chains:
        assert all(replica.run("offload", replica.run("match", chain).keys, range(20)).ok)
    store.node()
    store.admin.wait_even(3, 30)
    settled_hits(replica, "none")
    assert found() == [20] * len(chains)
    assert main(["drain", first.address, "--store", store.url]) == 0
    settled_hits(replica, "none")
    assert found() == [20] * len(chains)
