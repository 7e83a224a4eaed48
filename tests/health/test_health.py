"""Transcripts of a replica's view of one node, and of one rank's contact with it."""

from random import Random

from kvpact.health.contact import Contact
from kvpact.health.tracker import FULL_SHARE, Standing, Tracker, Trouble
from kvpact.timing import PROBE_GAP_S

TIMEOUT = Trouble("node", "timeout")


def percent(tracker, now):
    standing = tracker.view(now).nodes.get("node")
    return round(100 * standing.share / FULL_SHARE) if standing else 100


def sick_tracker():
    tracker = Tracker()
    tracker.trouble(3, TIMEOUT, 0.0)
    tracker.trouble(5, TIMEOUT, 0.6)
    return tracker


def next_attempt_s(contact, now):
    return next(
        (ms / 1000 for ms in range(int(now * 1000), 99_000) if contact.due(ms / 1000)), None
    )


def test_one_incident_seen_by_every_rank_is_one_strike():
    tracker = Tracker()
    for rank in range(8):
        tracker.trouble(rank, TIMEOUT, 0.01 * rank)
    assert percent(tracker, 0.1) == 100


def test_failures_far_apart_do_not_add_up():
    tracker = Tracker()
    tracker.trouble(0, TIMEOUT, 0.0)
    tracker.trouble(0, TIMEOUT, 6.0)
    assert percent(tracker, 6.0) == 100


def test_a_second_strike_stops_all_traffic_and_its_witness_probes():
    assert sick_tracker().view(1000.0).nodes == {"node": Standing(0, 5, "timeout")}


def test_a_healed_node_is_ramped_up_in_three_seconds():
    tracker = sick_tracker()
    tracker.healed("node", 10.0)
    assert [percent(tracker, now) for now in (10.1, 10.3, 11.8, 13.1, 13.3)] == [0, 10, 55, 91, 100]


def test_one_failure_on_the_ramp_is_a_relapse_and_the_next_ramp_starts_lower():
    tracker = sick_tracker()
    tracker.healed("node", 10.0)
    tracker.trouble(1, TIMEOUT, 11.0)
    assert percent(tracker, 11.0) == 0
    tracker.healed("node", 12.0)
    assert [percent(tracker, now) for now in (12.3, 15.3)] == [5, 100]


def test_only_the_prober_contacts_a_sick_node_and_its_gaps_never_grow():
    prober, other = Contact([5], Random(0)), Contact([2], Random(0))
    for contact in (prober, other):
        contact.see(Standing(0, 5, "timeout"), 0.0)
    assert next_attempt_s(other, 0.0) is None
    now = next_attempt_s(prober, 0.0)
    for _ in range(100):
        prober.failed(now)
        before, now = now, next_attempt_s(prober, now)
        assert 0.25 <= now - before <= PROBE_GAP_S + 0.001


def test_healing_takes_two_good_probes_in_a_row():
    prober = Contact([5], Random(0))
    prober.see(Standing(0, 5, "timeout"), 0.0)
    assert not prober.answered(1.0)
    prober.failed(2.0)
    assert not prober.answered(3.0)
    assert prober.answered(4.0)
