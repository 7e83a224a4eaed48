import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from simulation.blocking import skip_calls
from simulation.checks import Violation
from simulation.faults import MACHINE_KINDS, SNAPSHOTS
from simulation.machine import SHAPES
from simulation.mixed import mixed
from simulation.revocations import restores
from simulation.scenarios import SCENARIOS, race, simulate
from simulation.starved import starved
from simulation.world import LARGE_STORE

ROOT = Path(__file__).parents[2]


def counts_of(seeds, **given):
    return sum((simulate(seed, **given).counts for seed in seeds), Counter())


@pytest.mark.parametrize(
    ("shape", "ranks", "seeds"),
    [
        *(("apart", *each) for each in [(1, 10), (2, 12), (3, 16), (8, 5), (16, 3)]),
        *((shape, *each) for shape in SHAPES[1:] for each in [(3, 12), (8, 5)]),
    ],
)
def test_the_promises_hold_under_faults(shape, ranks, seeds):
    counts = counts_of(range(seeds), scenario=race, shape=shape, ranks=ranks, fault_clusters=2)
    assert all(counts[happened] for happened in ("faults", "stored", "hit"))
    assert any(happened.startswith(("failed", "miss:")) for happened in counts)


K1331 = pytest.mark.xfail(
    reason="K1331", strict=True, raises=pytest.RaisesExc(Violation, match="saved means readable")
)


USUAL = [each for each, share in SCENARIOS.items() if share >= 1 and each is not starved]


@pytest.mark.parametrize(
    ("scenario", "seeds"),
    [
        *[pytest.param(each, (100, 101, 102), id=each.__name__) for each in USUAL],
        pytest.param(starved, (100, 102), id="starved"),
        pytest.param(starved, (101,), id="starved-101", marks=K1331),
    ],
)
def test_the_promises_hold_in_every_scenario(scenario, seeds):
    counts = counts_of(seeds, scenario=scenario)
    assert counts["stored"] and counts["hit"]


@pytest.mark.slow
@pytest.mark.parametrize("first", range(1000, 1250, 50))
def test_the_promises_hold_for_more_seeds(first):
    counts = counts_of(range(first, first + 50), features=False)
    assert counts["hit"] and counts["matches judged"]


@pytest.mark.parametrize("fault", ["put_node_back", "lead_address_away", "restart_node"])
def test_blocks_are_stored_twice_and_exact_keys_miss_when_a_node_forgets(fault):
    """Otherwise no check of an exact key could fail."""
    given = {"scenario": race, "ranks": 2, "slice_sizes": (24,), "capacity": 1000, "turnover": 0.15}
    given |= {"faults": [fault], "fault_clusters": 3, "durable": fault != "restart_node"}
    given |= {"drives": 0}
    counts = counts_of(range(8), **given)
    assert counts["blocks stored twice"] and counts["misses of exact keys judged"]


@pytest.mark.slow
@pytest.mark.parametrize("nodes", [3, LARGE_STORE])
@pytest.mark.parametrize("fault", MACHINE_KINDS)
def test_the_promises_hold_when_machines_reboot_stand_still_or_are_restored(fault, nodes):
    given = {"scenario": mixed, "ranks": 1, "sizes": (), "replicas": 2, "durable": True}
    given |= {"faults": [fault], "fault_clusters": 2, "expiring": 0.2, "erasures": 1}
    given |= {"quota": 0, "retaining": 0, "flood": False, "slice_sizes": (24,)}
    counts = counts_of(range(2), nodes=nodes, **given)
    assert counts["faults"] and counts["hit"]


@pytest.mark.parametrize("nodes", [3, LARGE_STORE])
@pytest.mark.parametrize("backup", ["copy", *SNAPSHOTS])
def test_a_restored_node_serves_no_retired_block_while_those_that_know_are_away(backup, nodes):
    assert counts_of(range(2), scenario=restores, backup=backup, nodes=nodes)["nodes put back"]


def test_a_run_replays_from_its_seed():
    first, again, other = [], [], []
    for seed, trace in ((5, first), (5, again), (6, other)):
        simulate(seed, trace.append, ranks=3, features=False)
    assert first == again != other


@pytest.mark.parametrize("scenario", ["race", "conversations", "mixed", "clocks"])
def test_a_run_is_the_same_in_every_process(scenario):
    def trace(hash_seed):
        command = [sys.executable, "-m", "simulation", "--scenario", scenario, "--trace"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.check_output([*command, "--seed", "7"], cwd=ROOT, env=environment)

    first = trace("1")
    assert b"reports" in first
    assert first == trace("2") == trace("3")


def test_a_setting_that_no_run_draws_is_an_error():
    with pytest.raises(TypeError, match="misspelt"):
        simulate(0, scenario=race, ranks=1, misspelt=1)


@pytest.mark.parametrize("ranks", [2, 8])
@pytest.mark.parametrize("skipped", [1, 2, 3])
def test_blocking_callers_get_back_in_step_after_a_skip(ranks, skipped):
    for seed in range(3):
        stored = skip_calls(seed, ranks, skipped, calls=10)
        assert stored[0] <= 2 * skipped
        assert stored == list(range(stored[0], 10))
