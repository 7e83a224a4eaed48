"""A node whose machine's date is stepped, while it runs or while it is down."""

import time

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import stop
from retention.prompts import Prompt, replica_of

from kvpact.node.volume.dates import Dates
from kvpact.node.volume.notes import Notes
from kvpact.timing import RAMP_S

REBOOTED = "\nimport kvpact.node.volume.dates as d\nd.BOOT_ID = d.BOOT_ID.with_name('uuid')"
WRONG = "import os, time\ntime.time = lambda date=time.time: date() + {} * os.path.exists(__file__)"


@pytest.mark.slow
@pytest.mark.parametrize(("ahead_s", "again"), [(30_000, False), (-30_000, False), (30_000, True)])
def test_its_blocks_keep_just_their_time(cluster, tmp_path, ahead_s, again):
    (patch := tmp_path / "sitecustomize.py").write_text(WRONG.format(ahead_s))
    flags = "--disk", quiet_folder(cluster), "--disk-capacity", "16MiB"
    node = cluster.node("8MiB", *flags, env={"PYTHONPATH": str(tmp_path)})
    patch.unlink()
    replica = replica_of(cluster, machines=1)
    kept, brief = Prompt(replica, expire_s=3000), Prompt(replica, expire_s=6)
    brief.wait_out(6)
    stop(node)
    if ahead_s < 0:  # as if the drive were slow
        (flags[1] / "kvpact.disk-note-clock").unlink()
    if again:
        patch.write_text(WRONG.format(ahead_s) + REBOOTED)
    node.start()
    kept.replica = brief.replica = replica_of(cluster, machines=1)
    assert (kept.hits(), brief.hits()) == (4, 0)


def restart_behind(cluster, tmp_path, code, *lives_s, is_timed=True):
    """The first life ends while the node is down. Returns the node, its patch and the prompts."""
    patch = tmp_path / "sitecustomize.py"
    flags = "--disk", quiet_folder(cluster), "--disk-capacity", "16MiB"
    node = cluster.node("8MiB", *flags, env={"PYTHONPATH": str(tmp_path)})
    replica = replica_of(cluster, machines=1)
    prompts = [Prompt(replica, expire_s=life_s) for life_s in lives_s]
    stop(node)
    prompts[0].wait_out(lives_s[0])
    patch.write_text(code)
    if not is_timed:
        replica.close()
    node.start()
    for prompt in () if is_timed else prompts:
        prompt.replica = replica_of(cluster, machines=1)
    return node, patch, prompts


@pytest.mark.slow
def test_a_reboot_with_the_date_a_little_behind_adds_no_time(cluster, tmp_path):
    """K638."""
    *_, prompts = restart_behind(cluster, tmp_path, WRONG.format(-15) + REBOOTED, 25, 3000)
    assert [prompt.hits() for prompt in prompts] == [0, 4]


@pytest.mark.slow
def test_a_restart_with_the_date_behind_revives_nothing(cluster, tmp_path):
    """K638."""
    *_, prompts = restart_behind(cluster, tmp_path, WRONG.format(-3600), 6, 3000)
    assert [prompt.hits() for prompt in prompts] == [0, 4]


@pytest.mark.slow
def test_after_a_reboot_with_the_date_behind_all_that_expires_is_gone_for_good(cluster, tmp_path):
    code = WRONG.format(-3600) + REBOOTED
    node, patch, prompts = restart_behind(cluster, tmp_path, code, 6, 3000, None)
    assert [prompt.hits() for prompt in prompts] == [0, 0, 4]
    eventually(lambda: all(prompts[2].offload().ok))
    time.sleep(RAMP_S)
    prompts.append(Prompt(prompts[0].replica, expire_s=9000))
    stop(node)
    patch.write_text(code)
    node.start()
    assert [prompt.hits() for prompt in prompts] == [0, 0, 4, 4]


@pytest.mark.slow
def test_what_expires_is_served_again_once_the_date_has_been_set_after_a_reboot(cluster, tmp_path):
    """K898."""
    _, patch, prompts = restart_behind(cluster, tmp_path, WRONG.format(-3600) + REBOOTED, 6, 3e7)
    assert [prompt.hits() for prompt in prompts] == [0, 0]
    patch.unlink()
    eventually(lambda: prompts[1].match().leading_hits == 4, 30)
    assert [prompt.hits() for prompt in prompts] == [0, 4]


class Machine(dict):
    """As the place of a node's notes."""

    date_s, uptime_s = 1e9, 100.0
    write_note, __hash__ = dict.__setitem__, object.__hash__

    def read_note(self, name):
        return self.get(name, b"")

    def start(self, boot):
        dates = Dates(lambda: self.date_s, lambda: self.uptime_s, Notes([self]), boot)
        dates.follow(), dates.save()
        return dates


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_clock_that_came_through_a_reboot_follows_the_date_forward_but_not_back(restarts):
    (machine := Machine()).start("first")
    machine.date_s += 60  # though it was down for an hour
    for _ in range(1 + restarts):
        dates = machine.start("second")
    for step_s in (3540, -500):
        machine.date_s += step_s
        dates.follow()
        assert dates.clock() == 1e9 + 3600 and not dates.has_lost_time


@pytest.mark.parametrize(
    ("boot", "after_s", "step_s"), [("second", 0, 500), ("second", 1000, 0), ("first", 0, 0)]
)
def test_an_executor_moves_the_clock_only_forward_and_just_after_a_reboot(boot, after_s, step_s):
    (machine := Machine()).start("first")
    dates = machine.start(boot)
    machine.date_s, machine.uptime_s = machine.date_s + after_s, machine.uptime_s + after_s
    for lead_s in (500, 100):
        dates.catch_up(machine.date_s + lead_s)
    assert dates.clock() == machine.start(boot).clock() == machine.date_s + step_s


def timed_reboot():
    """It takes a minute, and leaves the date 40 s behind."""
    (machine := Machine()).start("first")
    machine.date_s += 20
    machine.start("second").catch_up(1e9 + 60)
    return machine


@pytest.mark.parametrize("restarts", [0, 1])
@pytest.mark.parametrize("reboots_behind", [0, 1, 2])
@pytest.mark.parametrize("is_set_by_a_reboot", [False, True])
def test_a_timed_reboot_does_not_count_again_once_the_date_is_right(
    is_set_by_a_reboot, reboots_behind, restarts
):
    """K934."""
    machine, boot = timed_reboot(), "second"
    for number in range(1, 1 + reboots_behind):
        machine.date_s += 5
        dates = machine.start(boot := f"boot {number}")
        assert dates.clock() == 1e9 + 60 + 5 * number and not dates.has_lost_time
    for _ in range(restarts):
        machine.start(boot)
    machine.date_s += 40
    for each in ("third" if is_set_by_a_reboot else boot, "last"):
        dates = machine.start(each)
        assert dates.clock() == machine.date_s and not dates.has_lost_time


@pytest.mark.parametrize("is_running", [False, True])
def test_a_step_back_after_a_timed_reboot_still_counts_at_the_next(is_running):
    dates = (machine := timed_reboot()).start("second")
    machine.date_s += 40
    dates = dates if is_running else machine.start("second")
    for step_s in (0, -30):
        machine.date_s += step_s
        dates.follow()
    machine.date_s += 600
    assert machine.start("third").clock() == 1e9 + 660


def test_a_date_that_is_further_behind_after_a_timed_reboot_is_awaited():
    machine = timed_reboot()
    machine.date_s -= 100
    dates = machine.start("third")
    assert dates.has_lost_time and dates.awaits_date
    machine.date_s += 150
    dates.follow()
    assert dates.clock() == machine.date_s and not dates.has_lost_time


@pytest.mark.parametrize("after_s", [1, 10_000])
def test_an_executor_moves_the_clock_of_a_later_process_of_that_boot_too(after_s):
    """K936."""
    (machine := Machine()).start("first")
    machine.start("second")
    machine.date_s, machine.uptime_s = machine.date_s + after_s, machine.uptime_s + after_s
    (dates := machine.start("second")).catch_up(machine.date_s + 500)
    assert dates.clock() == machine.date_s + 500


def test_a_note_without_the_uptime_is_read():
    machine = Machine(clock=b'[30000.0, "first", 1000030000.0]')
    assert machine.start("first").clock() == 1e9 + 30_000


def test_a_clock_that_is_far_ahead_costs_no_blocks_at_a_reboot_until_the_date_has_passed_it():
    dates = (machine := Machine()).start("first")
    machine.date_s -= 10**6
    dates.follow()
    for number in (1, 2):
        machine.date_s += 60
        dates = machine.start(f"boot {number}")
        assert dates.clock() == 1e9 + 60 * number and not dates.has_lost_time
    machine.date_s = 2e9
    dates = machine.start("last")
    assert dates.has_lost_time and dates.clock() == 2e9


@pytest.mark.parametrize("is_running", [False, True])
def test_a_kill_just_after_the_date_was_set_loses_no_time_again(is_running):
    (machine := Machine()).start("first")
    machine.date_s -= 3600
    dates = machine.start("second")
    machine.date_s += 3660
    if not is_running:
        dates = Dates(lambda: machine.date_s, lambda: machine.uptime_s, Notes([machine]), "second")
    assert dates.has_lost_time
    dates.follow()
    machine.date_s -= 1
    assert not (dates.has_lost_time or machine.start("second").has_lost_time)


@pytest.mark.parametrize("shifts_s", [(0, 3600), (3600, 0), (3600, -60), (3600, 3600)])
def test_a_time_namespace_moves_no_clock(shifts_s, tmp_path, monkeypatch):
    """K951. It has the machine's boot id, and an uptime of its own."""
    machine = Machine()
    monkeypatch.setattr("kvpact.node.volume.dates.SHIFTS", path := tmp_path / "offsets")
    for shift_s in shifts_s:
        path.write_text(f"monotonic           0         0\nboottime   {shift_s}         0\n")
        machine.date_s += 10
        machine.uptime_s = machine.date_s - 1e9 + 100 + shift_s
        dates = machine.start("")
        assert dates.clock() == machine.date_s and not dates.has_lost_time
