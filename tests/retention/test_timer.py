"""A node's timer, on a machine whose clocks the test sets."""

import errno
import time
from queue import Queue
from random import Random
from unittest.mock import Mock, patch

import pytest
from msgspec import json

from kvpact.node.disk import mounts
from kvpact.node.disk.file import NOTE
from kvpact.node.volume import notes, timer
from kvpact.node.volume.clock_note import NOTE_BYTES, ClockNote
from kvpact.node.volume.folder import Files
from kvpact.node.volume.notes import CLOCK, LISTS
from kvpact.node.volume.timer import NOTES_APART_S, Timer, name_of_uptime
from kvpact.node.volume.volume import NO_ID
from simulation.files import Notes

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


def test_the_date_counts_as_set_back_only_while_it_is_earlier_than_before_a_reboot():
    """K1194."""
    (machine := Machine()).start()
    machine.reboot(50)
    own = machine.start()
    machine.date_s -= 500
    assert not own.is_date_set_back and not machine.start().is_date_set_back
    machine.reboot(50)
    machine.date_s -= 500
    for _ in range(2):
        assert (own := machine.start()).is_date_set_back
    machine.date_s += 500
    assert not own.is_date_set_back


@pytest.mark.parametrize(
    ("has_run_here", "date_s", "gain_s"), [(0, 5, 5), (0, -9, 0), (1, -9, 9000)]
)
def test_the_uptime_of_a_clone_counts_only_as_far_as_the_date(has_run_here, date_s, gain_s):
    """K1193. It has the same boot id."""
    (machine := Machine()).start()
    machine.run(9000)
    machine.date_s, machine.notes.has_run_here = FIRST_S + date_s, has_run_here
    assert machine.start().now() == FIRST_S + gain_s


@pytest.mark.parametrize("restarts", [0, 2])
@pytest.mark.parametrize("is_of_0_12", [False, True])
def test_a_timer_that_began_without_a_drives_note_goes_on_from_it(is_of_0_12, restarts):
    """K1193."""
    (machine := Machine()).start()
    machine.reboot(7200)
    machine.start()
    note = machine.notes.pop(CLOCK)
    note = json.encode(json.decode(note)[:10]) if is_of_0_12 else note
    for _ in range(1 + restarts):
        own = machine.start()
        machine.run(10)
    for each in note, note, machine.notes[CLOCK], b"":
        own.meet(each)
        assert own.now() == machine.start().now() == FIRST_S + 10 * (1 + restarts)


def test_a_resizing_counts_the_time_since_the_note():
    """K1251."""
    uptime_s, date_s = time.clock_gettime(time.CLOCK_BOOTTIME), time.time()
    note = ClockNote(0, name_of_uptime(), 100, uptime_s - 3600, date_s=date_s - 3600)
    assert timer.timer_by(note.encode()) > 3699
    note.boot = "an earlier one"
    assert timer.timer_by(note.encode()) == 100


def test_a_stale_note_of_its_own_changes_nothing():
    (machine := Machine()).start()
    stale = machine.notes[CLOCK]
    machine.run(9000)
    (own := machine.start()).meet(stale)
    assert own.now() == FIRST_S + 9000


class Place(dict):
    def read_note(self, name):
        return self.get(name, b"")

    write_note, __hash__ = dict.__setitem__, object.__hash__


def place_with(timer_s, ago_s, lists):
    date_s = None if ago_s is None else time.time() - ago_s
    return Place({CLOCK: ClockNote(0, "1", timer_s, 0, date_s=date_s).encode(), LISTS: lists})


@pytest.mark.parametrize(
    ("latest", "stale"),
    [
        ((900, 10), (100, 810)),
        ((200, 10), (900, 200)),  # the node has run from a stale place alone
        ((900, 10), (100, -5000)),  # the date has been set back since
        ((900, None), (100, 810)),  # it has gone back to 0.12
    ],
)
def test_all_notes_come_from_the_place_with_the_latest_clock(latest, stale):
    """K1192."""
    for step in (1, -1):
        places = [place_with(*latest, b"new"), place_with(*stale, b"old"), Place({CLOCK: b"[1"})]
        own = notes.Notes(places[::step])
        assert ClockNote.of(own.read_note(CLOCK)).timer_s == latest[0]
        assert own.read_note(LISTS) == b"new" and places[1][LISTS] == b"new"


def test_the_latest_drive_gives_the_notes(tmp_path):
    """K1192."""
    folders = [tmp_path / name for name in ("latest", "stale")]
    for folder, timer_s in zip(folders, (900, 100), strict=True):
        folder.mkdir()
        (folder / f"{NOTE}{CLOCK}").write_bytes(place_with(timer_s, None, b"")[CLOCK])
    with patch.object(mounts, "read_label", lambda _: Mock(capacity_bytes=1, node_id=NO_ID)):
        own = mounts.Mounts(folders, 1, lambda call: None, knows_its_id=True)
    assert ClockNote.of(own.read_note(CLOCK)).timer_s == 900


def test_a_late_drive_with_another_id_than_the_guess_shows_its_clock_and_gets_the_next(tmp_path):
    """K1193."""
    (path := tmp_path / f"{NOTE}{CLOCK}").write_bytes(b"earlier")
    posted, shown = Queue(), []
    with patch.object(mounts, "read_label", side_effect=OSError(errno.EIO, "not yet")):
        own = mounts.Mounts([tmp_path], 1, posted.put, knows_its_id=False)
    own.give_to(own.new_id, lambda: None)
    own.show_clocks_to(shown.append)
    for name in CLOCK, LISTS:
        own.write_note(name, b"later")
    with patch.object(mounts, "read_label", lambda _: Mock(capacity_bytes=1, node_id=b"other")):
        own.ports[0].open()
    while not posted.empty():
        posted.get()()
    assert shown == [b"earlier"] and path.read_bytes() == b"later"
    assert not (tmp_path / f"{NOTE}{LISTS}").exists()


@pytest.mark.parametrize("earlier_bytes", [192, NOTE_BYTES])
def test_a_full_file_system_takes_the_next_note(tmp_path, earlier_bytes):
    """K1192."""
    files, opened = Files(tmp_path, "--disk"), Files.open

    def open_when_full(own, name, flags=0):
        if flags:
            raise OSError(errno.ENOSPC, "full")
        return opened(own, name)

    files.replace(CLOCK, bytes(earlier_bytes))
    note = place_with(1.8e9 / 7, 1 / 7, b"")[CLOCK]
    with patch.object(Files, "open", open_when_full):
        files.replace(CLOCK, note)
        for name, data in (CLOCK, b"shorter"), (CLOCK, bytes(513)), (LISTS, b"new"):
            with pytest.raises(OSError, match="full"):
                files.replace(name, data)
    assert files.read(CLOCK) == note
    files.close()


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


def test_release_0_12_finds_its_fields_in_the_note():
    (machine := Machine()).start()
    machine.reboot(1000)
    machine.start()
    assert json.decode(machine.notes[CLOCK])[1:10] == ["2", FIRST_S, 10, *[None] * 3, 0, 0, True]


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
