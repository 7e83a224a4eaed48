"""A slow, stuttering or lossy node is taken out of use, and a busy one is not."""

from unittest.mock import patch

import pytest

from kvpact.health.exams import Exams
from simulation.ailing import CASES, ailing
from simulation.checks import Violation
from simulation.scenarios import simulate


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
