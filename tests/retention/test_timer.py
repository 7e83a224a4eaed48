"""A node's timer, on a machine whose clocks the test sets."""

from random import Random

import pytest
from msgspec import json

from kvpact.node.volume import timer
from kvpact.node.volume.notes import CLOCK
from kvpact.node.volume.timer import NOTES_APART_S, Timer, name_of_uptime
from simulation.node import Notes

FIRST_S = 1.8e9


class Machine:
    def __init__(self):
        self.notes, self.boots = Notes(), 1
        self.true_s, self.date_s, self.uptime_s, self.raw_s = 0.0, FIRST_S, 100.0, 90.0

    def date(self):
        return self.date_s

    def clock(self):
        return self.uptime_s

    def raw_clock(self):
        return self.raw_s

    def start(self):
        return Timer(self, self.notes, str(self.boots))

    def run(self, seconds, slewed_s=0.0):
        self.true_s += seconds
        self.raw_s += seconds
        self.uptime_s += seconds + slewed_s
        self.date_s += seconds + slewed_s

    def reboot(self, seconds):
        self.run(seconds)
        self.boots, self.uptime_s, self.raw_s = self.boots + 1, 10.0, 10.0


@pytest.mark.parametrize("seed", range(40))
def test_it_never_runs_ahead_and_loses_only_what_it_cannot_know(seed):
    rng, machine, lost_s = Random(seed), Machine(), 0.0
    own = machine.start()
    for _ in range(60):
        seconds = rng.choice((0.1, 30, 4000))
        match rng.choice(("run", "step", "slew", "restart", "reboot", "freeze")):
            case "run":
                machine.run(seconds)
            case "step":
                machine.date_s += rng.choice((-1, 1)) * seconds
            case "slew":
                machine.run(seconds, slewed_s := rng.uniform(-0.08, 0.08) * seconds)
                lost_s += max(-slewed_s, 0)
            case "restart":
                machine.run(seconds)
                own = machine.start()
            case "reboot":
                machine.reboot(seconds)
                own, lost_s = machine.start(), lost_s + seconds + NOTES_APART_S
            case "freeze":
                machine.true_s, lost_s = machine.true_s + seconds, lost_s + seconds
        own.turn()
        assert -lost_s - 1e-3 <= own.now() - FIRST_S - machine.true_s <= 1e-3


def test_a_gap_is_remembered_through_later_restarts():
    (machine := Machine()).start()
    assert not machine.start().has_gap
    machine.reboot(50)
    assert machine.start().has_gone_back
    assert (own := machine.start()).has_gap and not own.has_gone_back


@pytest.mark.parametrize(
    ("rest", "lead_s"),
    [
        ([None, None, None], 500),
        ([20, None, 0], 500),  # the date was set back after a reboot
        ([20, None, 30], 470),  # an executor had told it that the date lagged
        ([20, int(FIRST_S), None], 20),  # the date was earlier after the reboot than before
    ],
)
def test_it_goes_on_from_the_clock_of_release_0_11(rest, lead_s):
    machine = Machine()
    machine.notes[CLOCK] = json.encode([500, "1", FIRST_S + 500, 100, *rest, 10])
    machine.run(7)
    for _ in range(2):
        own = machine.start()
        assert (own.now(), own.old_lead_s) == (FIRST_S + 507, lead_s)
        machine.reboot(1000)


def test_release_0_11_would_not_go_on_behind_the_date():
    (machine := Machine()).start()
    machine.reboot(1000)
    machine.start()
    ahead_s, boot, *_ = json.decode(machine.notes[CLOCK])
    assert (ahead_s, boot) == (0, "2")


@pytest.mark.parametrize("note", [b"", b"[1", b'["a", 2]', bytes(192)])
def test_without_a_note_it_begins_at_the_date(note):
    (machine := Machine()).notes[CLOCK] = note
    assert machine.start().now() == FIRST_S


def test_a_change_of_time_namespace_counts_as_a_reboot(tmp_path, monkeypatch):
    """K951."""
    monkeypatch.setattr(timer, "SHIFTS", path := tmp_path / "offsets")
    names = [name_of_uptime()]
    for shift_s in (0, 5000, 70):
        path.write_text(f"monotonic 0 0\nboottime {shift_s} 0\n")
        names.append(name_of_uptime())
    assert names[0] == names[1] and len(set(names)) == 3
