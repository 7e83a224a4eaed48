"""Which drives pay a blanket of the node's own log (K897)."""

from math import inf

import pytest

from kvpact.node.disk.arrears import OWN_LOG, OWN_TICK_S, DriveArrears
from kvpact.node.disk.layout import Entry, Region
from kvpact.protocol.debts import ALL_TENANTS, Blanket

DRAINED_S, LATER_S = 1_800_000_000, 1_800_000_010
BLANKET = OWN_LOG, Blanket(ALL_TENANTS, b"", DRAINED_S, 0).entry(DRAINED_S // OWN_TICK_S + 1)


def pays(commits_s=(LATER_S,), for_enrolled=BLANKET[1:], enrolled_in=""):
    (drive := DriveArrears()).opened(7, [])
    enrolment = [(OWN_LOG, drive.enrolment)]
    drive.for_enrolled = for_enrolled
    drive.withhold([BLANKET, *enrolment * bool(enrolled_in)])
    drive.opened(7, enrolment * (enrolled_in == "its own log too"))
    for committed_s in commits_s:
        drive.found(committed_s)
        drive.turn((9, 0), is_listed=False)
    assert BLANKET in drive.turn((9, 0), is_listed=True)
    return drive.voids(Region(1, 0, 1), Entry(bytes(16), 1, bytes(16), bytes(16), 4096, 1))


def test_a_drive_that_came_after_a_blanket_does_not():
    assert not pays()


@pytest.mark.parametrize("where", ["the node's log", "its own log too"])
def test_one_that_the_node_has_had_pays_although_all_its_regions_are_new(where):
    assert pays(enrolled_in=where)


def test_any_other_blanket_is_paid_whatever_its_time():
    """One of this start may have a date that is behind, or be for a drive that never opened."""
    assert pays(for_enrolled=())


@pytest.mark.parametrize("commits_s", [(DRAINED_S, LATER_S), (LATER_S, DRAINED_S), (LATER_S, inf)])
def test_one_region_that_may_be_older_is_enough(commits_s):
    assert pays(commits_s)
