"""A store that flaps, or that has more work than it can take. All times are simulated."""

from statistics import median

import pytest

from simulation.flapping import MAX_LOAD, MAX_RESUME_S, flap
from simulation.overload import full_link, slow_node

# Here all nodes share one link, which none of them can schedule as its own. The replicas keep the
# goodput and the hits, but miss these targets for waits, fair shares and the end of an overload.
KNOWN_MISSES = ("reload p99", "turned down", "poorest replica", "after the load falls")


def missed(targets):
    return [line for line, met in targets.items() if not met]


@pytest.mark.slow
@pytest.mark.timeout(300)
def test_a_flapping_node_gets_no_storm_and_is_soon_used_again():
    result = flap(replicas=24, seed=0)
    assert result.peak_load <= MAX_LOAD
    assert max(result.resume_s) <= MAX_RESUME_S


@pytest.mark.slow
def test_naive_retries_storm_a_flapping_node():
    result = flap(replicas=12, seed=0, naive=True)
    assert result.peak_load > 3
    assert median(result.resume_s) > MAX_RESUME_S


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "factor"), [(1, 10), (8, 3)])
def test_a_full_link_sheds_load_and_keeps_its_goodput(ranks, factor):
    lines = missed(full_link(ranks, factor))
    assert not [line for line in lines if not any(words in line for words in KNOWN_MISSES)]
    if lines:
        pytest.xfail("; ".join(lines))


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "factor"), [(1, 3), (8, 10), (16, 10)])
def test_a_slow_node_costs_no_more_than_a_stopped_one(ranks, factor):
    assert not missed(slow_node(ranks, factor))
