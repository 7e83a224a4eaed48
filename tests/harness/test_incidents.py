"""How benchmarks/fleet.py judges a run's incidents."""

import pytest

from benchmarks.fleet import judge_incidents, print_long_waits
from kvpact.harness.checks import check_history


def play(story, missing=(), slow_at=None, took=0.01):
    """Two reloads a second, which miss in the seconds named."""
    writes = story.offload(0.1, [1])
    for half in range(1, 120):
        at = half / 2
        found = () if int(at) in missing else writes
        story.reload(at, [1], found, took=took if at == slow_at else 0.01)
    history = story.history()
    return history, check_history(history)[1]


@pytest.mark.parametrize(("missing", "passes"), [([30], True), ([30, 38], False), ([22, 38], True)])
def test_any_ten_seconds_of_a_long_fault_are_judged(story, missing, passes):
    story.fault("20 pause node:0 for=30")
    assert judge_incidents(*play(story, missing)) == passes


def test_the_seconds_after_a_fault_count_too(story):
    story.fault("20 pause node:0 for=1")
    assert not judge_incidents(*play(story, missing=[27, 28]))


@pytest.mark.parametrize(("cold_s", "passes"), [(5, True), (13, False)])
def test_new_weights_may_start_cold_for_a_while(story, cold_s, passes):
    story.fault("10 kill etcd:0 for=40; 20 switch replica:*")
    assert judge_incidents(*play(story, missing=range(20, 20 + cold_s))) == passes


@pytest.mark.parametrize(
    ("fault", "took", "passes"),
    [("node:0", 0.515, True), ("node:0", 0.525, False), ("rank:1.0", 0.525, True)],
)
def test_only_the_stores_faults_are_held_to_the_deadline(story, fault, took, passes):
    story.change_plan(deadline_s=0.5)
    story.fault(f"20 pause {fault} for=3")
    assert judge_incidents(*play(story, slow_at=21, took=took)) == passes


@pytest.mark.parametrize(("paused", "untouched"), [(0, 0), (1, 1)])
def test_a_long_wait_is_put_down_to_a_fault_only_on_its_own_nodes(story, capsys, paused, untouched):
    story.change_plan(store_nodes=2)
    story.fault(f"20 pause node:{paused} for=3")
    story.offload(21, [5], took=2.5, node=0)
    print_long_waits(*play(story))
    assert f"1 operations took over 2 s, {untouched} of them" in capsys.readouterr().out
