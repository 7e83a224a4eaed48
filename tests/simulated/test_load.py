"""A store that flaps, or that has more work than it can take. All times are simulated."""

from statistics import mean, median

import pytest
from cluster import together_and_apart
from open_bugs import open_bug, promised

from kvpact.timing import RECOVERY_S
from simulation import bugs
from simulation.checks import Violation
from simulation.flapping import MAX_LOAD, MAX_RESUME_S, flap
from simulation.overload import (
    full_link,
    reload_beside_offloads,
    reloads_behind_offloads,
    slow_node,
    work_beside_a_slow_node,
)

# These judge from 3.5 s on, and by then a slow node is out of use in only some runs.
K29 = pytest.mark.xfail(reason="K29", strict=False, raises=(AssertionError, Violation))


def missed(targets):
    return [line for line, met in targets.items() if not met]


@pytest.mark.slow
@pytest.mark.timeout(300)
@together_and_apart
def test_a_flapping_node_gets_no_storm_and_is_soon_used_again():
    result = flap(replicas=24, seed=0)
    assert result.peak_load <= MAX_LOAD
    assert max(result.resume_s) <= MAX_RESUME_S


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="K39: every rank sends the verdict", strict=False, raises=AssertionError)
def test_nor_does_one_that_has_time_for_only_one_verdict_an_offload():
    result = flap(replicas=24, seed=0, verdicts_an_offload=1)
    assert result.peak_load <= MAX_LOAD
    assert max(result.resume_s) <= MAX_RESUME_S


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="K39: holds and echoes", strict=False, raises=AssertionError)
def test_nor_does_one_whose_backlog_keeps_reads_waiting_for_verdicts():
    assert flap(replicas=24, seed=1).peak_load <= MAX_LOAD


@pytest.mark.slow
def test_naive_retries_storm_a_flapping_node():
    result = flap(replicas=12, seed=0, naive=True)
    assert result.peak_load > 3
    assert median(result.resume_s) > MAX_RESUME_S


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "factor"), [(1, 10), (8, 3)])
def test_a_full_link_sheds_load_and_keeps_its_goodput(ranks, factor):
    assert not missed(full_link(ranks, factor))


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "factor"), [(8, 10), (16, 10)])
@pytest.mark.parametrize("rank_layout", [pytest.param("together", marks=K29), "apart"])
def test_a_slow_node_costs_no_more_than_a_stopped_one(ranks, factor):
    assert not missed(slow_node(ranks, factor))


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "factor", "seed"), [(1, 3, 9), (1, 3, 11), (8, 10, 0)])
@pytest.mark.parametrize("rank_layout", ["together"])
def test_after_ten_seconds_a_slow_node_costs_no_more_than_a_stopped_one(ranks, factor, seed):
    assert not missed(slow_node(ranks, factor, seed, settling_s=RECOVERY_S))


@pytest.mark.slow
@pytest.mark.xfail(reason="K29", raises=(AssertionError, Violation))
def test_a_slow_node_costs_no_more_than_a_stopped_one_whatever_the_seed():
    assert not any(missed(slow_node(1, 3, seed)) for seed in range(12))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("rank_layout", "ranks", "factor"),
    [
        *(("apart", *case) for case in [(1, 3), (8, 10), (16, 10)]),
        *(("together", *case) for case in [(1, 3), (8, 10)]),
        pytest.param("together", 16, 10, marks=open_bug("K1336")),
    ],
)
def test_a_slow_node_costs_other_work_no_more_than_a_stopped_one(ranks, factor):
    lines = missed(work_beside_a_slow_node(ranks, factor))
    assert not [line for line in lines if not line.startswith("its own transfers")]
    promised(not lines, lines)


@pytest.mark.slow
@K29
@pytest.mark.parametrize("rank_layout", ["together"])
def test_a_slow_node_admits_no_more_than_it_can_move_in_time_whatever_the_seed():
    assert not any(missed(work_beside_a_slow_node(8, 10, seed)) for seed in (5, 6, 10))


def test_reloads_get_most_of_a_link_that_offloads_would_fill():
    assert reloads_behind_offloads() > 1.2
    with bugs.reloads_have_no_priority():
        # Equal shares. A single run is off by up to a fifth, either way.
        assert mean(map(reloads_behind_offloads, range(8))) < 1


def test_reloads_get_their_share_of_such_a_link_whatever_the_seed():
    assert all(reloads_behind_offloads(seed) > 1.2 for seed in range(8))


def test_a_reload_beside_a_queue_of_offloads_has_the_whole_of_its_own_direction():
    assert reload_beside_offloads() > 0.8
    with bugs.reloads_have_no_priority():
        assert reload_beside_offloads() < 0.6
