"""Retention and expiry under floods and faults, and that the checks catch each planted bug."""

from collections import Counter
from functools import partial
from math import inf
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact.node.disk.index import DriveIndex
from kvpact.node.disk.layout import Entry
from kvpact.node.index.pins import Pins
from kvpact.node.volume.ledger import Ledger
from simulation import bugs
from simulation.retention import retention
from simulation.scenarios import simulate

pytestmark = pytest.mark.slow
CALM = {"ranks": 1, "nodes": 1, "fault_share": 0, "drives": 0, "ahead_s": 0}
BUGS = {
    "a pin does nothing": (Pins, "pin", lambda *_: None, "retained", CALM),
    "the ring overwrites": (
        DriveIndex,
        "_reserve",
        lambda *_: None,
        "retained",
        CALM | {"drives": 1},
    ),
    "a renewal is not saved": (
        Ledger,
        "amend",
        lambda *_: True,
        "retained",
        CALM | {"fault_share": 1},
    ),
    "a pin stays": (Pins, "lapse", lambda *_: False, "bounded state", CALM),
}


@pytest.mark.parametrize("first", [0, 5])
def test_the_promises_hold(first):
    runs = [simulate(seed, scenario=retention) for seed in range(first, first + 5)]
    counts = sum((run.counts for run in runs), Counter())
    assert counts["reads of retained blocks"] and counts["reads of expired blocks"]
    assert counts["ends judged"] and counts["longer writes judged"]


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name):
    *change, promise, given = BUGS[name]
    run = partial(simulate, scenario=retention, **given)
    assert_caught(partial(patch.object, *change), promise, run, 300)


def test_a_drive_that_forgets_both_ends_of_a_write_is_caught():
    """Either one alone would hide the write."""
    bug = partial(patch.multiple, Entry, expires_s=inf, date_s=inf)
    assert_caught(
        bug, "expired", partial(simulate, scenario=retention, **CALM | {"drives": 1}), 300
    )


@pytest.mark.parametrize(
    ("bug", "promise"),
    [
        (bugs.longer_write_is_a_hit, "expired"),
        (bugs.write_outlasts_its_own_life, "outlasts"),
        (bugs.later_call_ends_a_longer_write, "retained"),
    ],
)
def test_a_changed_or_misreported_end_is_caught(bug, promise):
    assert_caught(bug, promise, partial(simulate, scenario=retention, **CALM), 300)
