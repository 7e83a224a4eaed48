"""Real nodes and executors whose machines have wrong dates, reboot or stand still."""

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import stop
from retention.patience import FAULTS, PatientPrompt, without_fault
from retention.prompts import replica_of, run

from kvpact import Reason

REBOOTED = "\nimport kvpact.linux as own\nown.BOOT_ID = own.BOOT_ID.with_name('uuid')"
WRONG = "import os, time\ntime.time = lambda date=time.time: date() + {} * os.path.exists(__file__)"

pytestmark = pytest.mark.slow


def start_node(cluster, patch, code=""):
    """`patch` is a sitecustomize.py, in a folder of its own."""
    patch.write_text(code)
    flags = "--disk", (disk := quiet_folder(cluster)), "--disk-capacity", "16MiB"
    node = cluster.node("8MiB", *flags, env={"PYTHONPATH": str(patch.parent)})
    node.disk = disk
    return node


def stop_when_saved(node):
    eventually(lambda: (stats := node.stats()).disk_blocks >= stats.blocks, 60)
    stop(node)


def start_with_drive(node):
    node.start()
    eventually(lambda: node.stats().drives_well, 60)


class AfterAStep(PatientPrompt):
    """It is stored once the executor has heard enough dates that agree."""

    faults = FAULTS | {Reason.CLOCK}


@pytest.mark.parametrize("ahead_s", [30_000, -30_000])
def test_a_node_that_first_ran_with_a_wrong_date_keeps_each_blocks_time(cluster, tmp_path, ahead_s):
    node = start_node(cluster, patch := tmp_path / "sitecustomize.py", WRONG.format(ahead_s))
    patch.unlink()
    replica = replica_of(cluster, machines=1)
    kept, brief = AfterAStep(replica, expire_s=3000), AfterAStep(replica, expire_s=6)
    stop_when_saved(node)
    brief.wait_out(6)
    if ahead_s < 0:  # K821: as if the drive were slow
        (node.disk / "kvpact.disk-note-clock").unlink()
    patch.write_text(REBOOTED)
    start_with_drive(node)
    kept.replica = brief.replica = replica_of(cluster, machines=1)
    assert (kept.hits(), brief.hits()) == (4, 0)


def restart_with(cluster, tmp_path, code, *lives_s):
    """The first life ends while the node is down, and no executor that knew the node is left."""
    node = start_node(cluster, patch := tmp_path / "sitecustomize.py")
    replica = replica_of(cluster, machines=1)
    prompts = [PatientPrompt(replica, expire_s=life_s) for life_s in lives_s]
    stop_when_saved(node)
    replica.close()
    prompts[0].wait_out(lives_s[0] + 1)
    patch.write_text(code)
    start_with_drive(node)
    replica = replica_of(cluster, machines=1)
    for prompt in prompts:
        prompt.replica = replica
    return patch, prompts


@pytest.mark.parametrize(
    "code",
    [WRONG.format(-5) + REBOOTED, WRONG.format(-3600) + REBOOTED, WRONG.format(-3600)],
    ids=["a little behind", "far behind", "no reboot"],
)
def test_a_start_with_the_date_behind_adds_no_time_and_takes_none(cluster, tmp_path, code):
    """K638 and K898."""
    _, prompts = restart_with(cluster, tmp_path, code, 8, 3e7, None)
    assert [prompt.hits() for prompt in prompts] == [0, 4, 4]


def test_a_reboot_with_the_date_ahead_only_hides(cluster, tmp_path):
    patch, prompts = restart_with(cluster, tmp_path, WRONG.format(9000) + REBOOTED, 3, 3000, None)
    assert [prompt.hits() for prompt in prompts] == [0, 0, 4]
    patch.unlink()
    eventually(lambda: prompts[1].match().leading_hits == 4, 30)
    assert [prompt.hits() for prompt in prompts] == [0, 4, 4]


def test_two_machines_that_disagree_store_only_what_does_not_expire(cluster, tmp_path):
    node = start_node(cluster, tmp_path / "sitecustomize.py", WRONG.format(3600))
    replica = replica_of(cluster, machines=1)
    done = without_fault(lambda: run(replica, "offload", [b"new"], [0], expire_s=60))
    assert done.reasons == (Reason.CLOCK,)
    assert PatientPrompt(replica, retain_s=60).hits() == 4
    stats = node.stats()
    assert stats.refused_for_clock and stats.blocks == 4


@pytest.mark.parametrize("ahead_s", [3600, -3600])
def test_a_third_machine_outvotes_a_wrong_node(cluster, tmp_path, ahead_s):
    """K545: its second copies last as long as the others."""
    (other := tmp_path / "other").mkdir()
    wrong = start_node(cluster, tmp_path / "sitecustomize.py", WRONG.format(ahead_s) + REBOOTED)
    right = start_node(cluster, other / "sitecustomize.py", REBOOTED)
    replica = replica_of(cluster, machines=1)
    first = PatientPrompt(replica, 32)  # which lies on both nodes, so both have been heard
    eventually(lambda: all(first.offload(copies=2).ok), 30)
    prompt = AfterAStep(replica, blocks=32, copies=2, expire_s=600)
    assert prompt.hits() == 32
    eventually(lambda: right.stats().blocks >= 64 and wrong.stats().blocks >= 64, 30)
    if ahead_s > 0:
        assert wrong.stats().date_ahead_s > ahead_s / 2
