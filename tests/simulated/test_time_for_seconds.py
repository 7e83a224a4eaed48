"""A second copy is made within the call's time, or not at all."""

from itertools import product

import pytest
from simulated.test_mixed import PLAIN

from kvpact import Kind
from kvpact.timing import VERDICT_S
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.retention import _call as call
from simulation.scenarios import simulate
from simulation.world import Setup, running


@pytest.mark.parametrize("stall_s", [0, 0.35, 0.55, 0.6, 0.65, 0.75])
def test_a_stall_and_two_silent_seconds_take_under_2_s_together(stall_s):
    """K531."""
    with running(Clock(0), Setup(ranks=1, nodes=4)) as world:
        world.wait_healthy()
        owner, *others = world.nodes
        assert call(world, Kind.OFFLOAD, world.keys_on(owner, 1), copies=2).ok
        keys = world.keys_on(owner, 1)
        world.network.slow(world.ranks[0].name, 10, 0.02)
        for node in others:
            world.network.cut(owner.name, node.name, 10)
        Faults(world).lose_nodes([owner], "pause", stall_s)
        offload = call(world, Kind.OFFLOAD, keys, copies=2)
        assert not offload.ok and offload.ended_s - offload.began_s < VERDICT_S


@pytest.mark.parametrize("seed", [367, 567])
def test_an_offload_of_two_copies_ends_in_2_s_under_cuts_and_pauses(seed):
    given = {"pairing": 1, "nodes": 4, "replicas": 3, "racks": 0, "delay_s": 0.02}
    given |= {"faults": ["cut_between_nodes", "pause_node", "cut_from_node", "pause"]}
    simulate(seed, **PLAIN | given | {"fault_clusters": 5, "long_faults": True})


@pytest.mark.parametrize("shape", ["apart", "together"])
@pytest.mark.parametrize("slice_bytes", [64, 128 << 10])
def test_a_deadline_ends_an_offload_of_two_copies_at_any_step(shape, slice_bytes):
    setup = Setup(ranks=2, nodes=3, slice_sizes=(slice_bytes,), delay_s=0.0002, poll_lags_s=(0,))
    with running(Clock(0, given={"shape": shape}), setup) as world:
        world.wait_healthy()
        [replica], outcomes = world.replicas, set()
        for step, stored_for_s in product(range(1, 40), (None, 60, 600)):
            keys = world.fresh_keys(3)
            if stored_for_s:
                assert call(world, Kind.OFFLOAD, keys, expire_s=stored_for_s).ok
            offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys)
            offload.terms, offload.deadline_s = {"copies": 2, "expire_s": 60}, 1e-4 * 1.15**step
            for rank in replica.ranks:
                rank.submit(offload)
            outcomes.add(world.finish(offload).ok)
            assert offload.ended_s - offload.began_s < offload.deadline_s + 0.005
        assert outcomes == {False, True}
