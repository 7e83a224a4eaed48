"""A lease must also last by the rank's clock, since the node's own may have stood still."""

import time
from unittest.mock import patch

import pytest
from cluster import eventually
from losing_time import losing_time
from membership.blocks import KEYS, hits, settled_hits, store_all
from membership.test_standing import real
from planted import assert_caught
from proxy import UP, Proxy

from kvpact.membership.rank_clocks import RankClocks
from kvpact.membership.timing import LEASE_S
from kvpact.timing import REWIND_S
from simulation.checks import Violation
from simulation.membership import World, simulate
from simulation.membership.stories import FORMED_S, freezes


@pytest.mark.parametrize(
    "seeds", [range(3), pytest.param(range(3, 60), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_a_machine_that_was_frozen_with_its_clock_serves_no_range_that_it_has_lost(seeds):
    assert all(simulate(seed, story=freezes)["hit"] for seed in seeds)


def test_that_story_catches_a_node_that_trusts_its_own_clock():
    def own_clock_is_enough():
        return patch.object(RankClocks, "lasts", lambda *_: True)

    assert_caught(own_clock_is_enough, "one owner", lambda seed: simulate(seed, story=freezes), 20)


def test_a_clock_that_is_ahead_is_believed_from_the_next_lease_on():
    clocks = RankClocks(1000, 0)
    assert clocks.lasts(LEASE_S, 1001, 1) and clocks.lasts(LEASE_S, 900, 1)
    assert not clocks.lasts(LEASE_S, 1101, 1)
    assert not clocks.lasts(0.9 + LEASE_S, 1102, 2)
    assert clocks.lasts(1.1 + LEASE_S, 1102, 2)


@real
def test_a_rank_with_an_old_map_reads_no_replaced_write_from_a_thawed_node(
    store, cluster, tmp_path
):
    environment, lose = losing_time(tmp_path)
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    url = f"etcd://{proxy.address}/{store.name}"
    frozen, stale, current = store.split(url, **environment)
    store_all(current, "old")
    assert eventually(lambda: hits(stale, "old"))
    frozen.pause()
    frozen_s = time.monotonic()
    proxy.hold(UP)
    store_all(current, "new", 30)
    lose(time.monotonic() - frozen_s)
    frozen.resume()
    until_s = time.monotonic() + LEASE_S
    while time.monotonic() < until_s:
        assert hits(stale, "new") == 0


@real
@pytest.mark.parametrize("lost_s", [0, REWIND_S + 1])
def test_a_node_that_is_not_evicted_misses_plain_keys_if_its_clock_has_lost_time(
    store, cluster, tmp_path, lost_s
):
    """It may have been put back from a snapshot."""
    environment, lose = losing_time(tmp_path)
    node = cluster.node("64MiB", "--join", store.url, env=environment)
    store.admin.wait_even(1, 30)
    store_all(replica := store.replica(), "old")
    node.pause()
    time.sleep(REWIND_S + 1)
    lose(lost_s)
    node.resume()
    assert settled_hits(replica, "old") == (0 if lost_s else len(KEYS))


@pytest.mark.xfail(strict=True, raises=Violation, reason="it is the block's only holder")
def test_a_machine_that_is_put_back_from_a_snapshot_at_once_serves_no_replaced_write():
    world = World(0)
    try:
        world.clock.run(FORMED_S)
        world.everywhere(world.write)
        node, blocks = world.nodes[0], dict(world.nodes[0].directory.blocks)
        world.clock.run(FORMED_S + 1)
        world.everywhere(world.write)
        node.directory.blocks = blocks
        world.clock.run(FORMED_S + 2)
        world.everywhere(world.read, 0)  # which checks each hit
    finally:
        for node in world.nodes:
            node.end()
