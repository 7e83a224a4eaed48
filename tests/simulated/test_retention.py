"""Retention and expiry under floods and faults, and that the checks catch each planted bug."""

from collections import Counter
from functools import partial
from unittest.mock import patch

import pytest
from planted import assert_caught

from kvpact.node.disk.index import DriveIndex
from kvpact.node.disk.layout import Entry
from kvpact.node.index.pins import Pins
from kvpact.node.serve import shortenings
from kvpact.node.volume.ledger import Ledger
from kvpact.protocol.dates import Dates
from kvpact.protocol.expiries import Expiries, expiries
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
    "an earlier time is ignored": (Expiries, "lapse", lambda *_: False, "expired", CALM),
    "an entry leaves the log when its own time has come": (
        shortenings,
        "expiries",
        lambda writes, at_s, _: expiries([w._replace(expires_s=at_s) for w in writes], at_s),
        "expired",
        CALM | {"drives": 1},
    ),
    "no entry leaves the log": (Dates, "due", lambda *_: [], "bounded state", CALM),
    "an executor's date is enough for a horizon": (
        Dates,
        "note",
        lambda dates, node, _, clock_s, note=Dates.note: note(dates, node, 3e9, clock_s),
        "retained",
        CALM | {"nodes": 2, "ahead_s": 10**6, "times_s": (2.0, 60.0)},
    ),
    "a drive forgets the expiry": (
        Entry,
        "expires_s",
        float("inf"),
        "expired",
        CALM | {"drives": 1},
    ),
    "a pin stays": (Pins, "lapse", lambda *_: False, "bounded state", CALM),
}


@pytest.mark.parametrize("first", [0, 5])
def test_the_promises_hold(first):
    runs = [simulate(seed, scenario=retention) for seed in range(first, first + 5)]
    counts = sum((run.counts for run in runs), Counter())
    assert counts["reads of retained blocks"] and counts["reads of expired blocks"]
    assert counts["logs with a horizon"]


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name):
    *change, promise, given = BUGS[name]
    run = partial(simulate, scenario=retention, **given)
    assert_caught(partial(patch.object, *change), promise, run, 300)


def test_once_the_log_has_its_share_of_expiries_no_further_one_is_confirmed():
    with patch.multiple("kvpact.protocol.expiries", MOST_PASSING=0, MOST_LASTING=0):
        runs = (simulate(seed, scenario=retention, **CALM) for seed in range(100))
        assert any(run.counts["failed: store_full"] for run in runs)
