"""Operations and tasks are hidden from the garbage collector, so a cycle through one never goes."""

import gc

from kvpact.executor.matching.walk import Walk
from simulation.scenarios import conversations, simulate


def walks():
    gc.collect()
    return sum(isinstance(each, Walk) for each in gc.get_objects())


def test_no_walk_outlives_its_match():
    before = walks()
    counts = simulate(0, scenario=conversations).counts
    assert counts["matches judged"] > 10
    assert walks() <= before
