import pytest

from simulation.blocking import skip_calls
from simulation.scenarios import simulate


def test_a_run_replays_from_its_seed():
    first, again, other = [], [], []
    for seed, trace in ((5, first), (5, again), (6, other)):
        simulate(seed, trace.append, ranks=3)
    assert first == again != other


@pytest.mark.parametrize("ranks", [2, 8])
@pytest.mark.parametrize("skipped", [1, 2, 3])
def test_blocking_callers_get_back_in_step_after_a_skip(ranks, skipped):
    for seed in range(3):
        stored = skip_calls(seed, ranks, skipped, calls=10)
        assert stored[0] <= 2 * skipped
        assert stored == list(range(stored[0], 10))
