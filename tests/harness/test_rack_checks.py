"""Schedules can name racks, and the checks know what racks promise."""

import pytest

from kvpact.harness.errors import HarnessError
from kvpact.harness.history import tables as t


@pytest.fixture
def racked(story):
    story.change_plan(store_nodes=7, racks=3, placed_keys=True, capacity_bytes=1 << 30)
    story.cores()
    return story


def test_a_fault_on_a_rack_strikes_all_its_nodes_at_once(racked):
    racked.fault("2 kill rack:1-2 over=10 for=1")
    assert [(f.at_s, f.subject) for f in racked.faults] == [
        *((2, "node:3"), (2, "node:4"), (7, "node:5"), (7, "node:6"))
    ]
    with pytest.raises(HarnessError, match="there is no rack 3"):
        racked.fault("2 kill rack:3")
    racked.change_plan(racks=0)
    with pytest.raises(HarnessError, match="needs --racks"):
        racked.fault("2 kill rack:0")


@pytest.mark.parametrize(("nodes", "broken"), [([0, 2], set()), ([2, 3], {"scattered"})])
def test_a_run_stays_in_one_rack(racked, nodes, broken):
    for number in range(100):
        racked.offload(1 + number / 10, [2 * number, 2 * number + 1], node=nodes)
    assert racked.broken() == broken


@pytest.mark.parametrize(
    ("faults", "failing_until_s", "is_broken"),
    [
        ("5 pause rack:1 for=20", 7, False),
        ("5 pause rack:1 for=20", 8, True),
        ("5 kill rack:1", 8, True),
        ("5 pause rack:1 for=20; 6 pause node:0 for=1", 8, False),  # which may be its other home
    ],
)
def test_new_chains_avoid_a_lost_rack_after_two_seconds(racked, faults, failing_until_s, is_broken):
    racked.fault(faults)
    for number in range(150):
        if (at_s := 5 + number / 10) < failing_until_s:
            racked.offload(at_s, [number], t.FAILED, node=3, cause="node_unhealthy")
        else:
            racked.offload(at_s, [number], node=1)
    assert ("rack_needed" in racked.broken()) == is_broken
