"""Open bugs that the simulation's scenario `mixed` has found."""

import pytest

from simulation.checks import Violation
from simulation.mixed import mixed
from simulation.scenarios import simulate
from simulation.workload import Traffic

PLAIN = {"scenario": mixed, "ranks": 1, "sizes": (), "traffic": Traffic, "slice_sizes": (24,)}
PLAIN |= dict.fromkeys(("retaining", "pairing", "expiring", "flood", "quota", "erasures"), 0)
PLAIN |= {"capacity": 4000, "tenants": 1, "drives": 0, "switching": 0, "mischief": 0}


@pytest.mark.xfail(reason="K531", strict=True, raises=Violation)
def test_an_offload_of_two_copies_ends_in_2_s_while_nodes_cannot_reach_each_other():
    """It waits for a rival, and then for two seconds in turn."""
    given = {"pairing": 1, "nodes": 4, "replicas": 3, "racks": 0, "delay_s": 0.02}
    given |= {"faults": ["cut_between_nodes"], "fault_clusters": 5, "long_faults": True}
    for seed in range(100):
        simulate(seed, **PLAIN | given)


@pytest.mark.xfail(reason="K532", strict=True, raises=Violation)
def test_an_offload_with_an_expiry_stores_a_hit_that_is_evicted_meanwhile():
    """The node then cannot confirm the time, and the block fails as `incomplete_write`."""
    given = {"expiring": 0.5, "quota": 4, "nodes": 2, "replicas": 3, "delay_s": 0.02}
    for seed in range(100):
        simulate(seed, **PLAIN | given, fault_clusters=0)
