"""A slow, stuttering or lossy node is taken out of use, and a busy one is not."""

from math import inf
from unittest.mock import patch

import pytest
from open_bugs import open_bug, promised

from kvpact import Kind, Reason
from kvpact.health.exams import Exams
from simulation.ailing import CALL_GAP_S, CASES, SLICE_BYTES, ailing, slow_link
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.places import nodes_of
from simulation.scenarios import simulate
from simulation.world import RECOVERY_BOUND_S, Setup, running


@pytest.mark.parametrize("ailment", CASES)
def test_only_unfit_nodes_are_out_of_use_and_only_until_they_heal(ailment):
    for seed in range(4):
        assert simulate(seed, scenario=ailing, ailment=ailment).counts["stored"]


@pytest.mark.parametrize(
    ("bug", "ailment", "promise"),
    [
        (patch.object(Exams, "late"), "slow", "unfit nodes"),
        (patch.object(Exams, "begin"), "lossy_rack", "unfit nodes"),
        (patch("kvpact.node.serve.stalls.Stalls.recur", False), "stutters", "unfit nodes"),
        (patch("kvpact.node.serve.trials.BUSY_CORES", 9), "busy", "work succeeds"),
        (patch("kvpact.health.exams.COMPARISONS", 0), "all_slow", "work succeeds"),
        (patch("kvpact.health.exams.GOOD_FINDINGS", 999), "slow", "recovery"),
    ],
)
def test_the_scenario_catches_a_planted_bug(bug, ailment, promise):
    with bug, pytest.raises(Violation) as caught:
        for seed in range(8):
            simulate(seed, scenario=ailing, ailment=ailment)
    assert caught.value.promise == promise


def test_a_replica_that_has_yet_to_meet_an_unfit_node_is_kept_from_it():
    with running(clock := Clock(0), Setup(1, 4, nodes=6, slice_sizes=(SLICE_BYTES,))) as world:
        world.wait_healthy()
        *busy, idle = world.replicas
        offload = world.store_chain(idle, chain := world.fresh_keys(1))
        [node] = [node for node in world.nodes if node.name in nodes_of(offload)]
        world.checks.throttled_until_s = inf
        slow_link(world, node)
        while clock.now < RECOVERY_BOUND_S:
            for replica in busy:
                world.start(replica, Kind.OFFLOAD, world.fresh_keys(2))
            clock.run(clock.now + CALL_GAP_S)
        assert world.match(idle, chain).first.completion.reasons == (Reason.OVERLOADED,)
        clock.run(2 * RECOVERY_BOUND_S)
        assert world.match(idle, chain).ok


@pytest.mark.parametrize(
    ("descriptors", "reasons", "after_s"),
    [
        (32, {None}, 0),
        (0, {None, Reason.OVERLOADED}, 30),
        pytest.param(0, {None, Reason.OVERLOADED}, 0, marks=open_bug("K1330")),
    ],
)
def test_a_rank_that_is_short_of_descriptors_blames_no_node(descriptors, reasons, after_s):
    """In a new store the rank begins by reading every node's log."""
    with running(clock := Clock(0), Setup(ranks=1, nodes=70, capacity_blocks=50)) as world:
        world.wait_healthy()
        clock.run(clock.now + after_s)
        [replica], [rank], seen = world.replicas, world.ranks, set()
        world.network.descriptors[rank.executor.host] = descriptors
        for _ in range(60):
            seen.update(world.store_plain(replica, world.fresh_keys(1)).first.completion.reasons)
            clock.run(clock.now + 0.1)
            promised(set(rank.api.stats().nodes.values()) == {1})
        assert seen == reasons
