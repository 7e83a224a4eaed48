"""K516: real nodes and executors whose dates are far ahead."""

import time

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from retention.prompts import Prompt, replica_of, run

from kvpact.client import process
from kvpact.node.volume.saved_logs import LogFile
from kvpact.protocol.horizons import horizon_of

pytestmark = pytest.mark.slow

AHEAD = "import time\ntime.time = lambda date=time.time: date() + 10**6\n"
QUICK = "from kvpact.protocol import expiries\nexpiries.ROUND_S, expiries.SKEW_S = 1, 0\n"
FORGETFUL = "from kvpact.node.volume.dates import Dates\nDates._go_on_from = lambda *_: None\n"


@pytest.fixture(autouse=True)
def executors_are_ahead(monkeypatch):
    start = process.Launcher.start

    def start_ahead(self, code, *arguments, **options):
        return start(self, AHEAD + code, *arguments, **options)

    monkeypatch.setattr(process.Launcher, "start", start_ahead)


def start_node(cluster, patch, code):
    """Returns it, and a function that gives its horizon."""
    patch.parent.mkdir(exist_ok=True)
    patch.write_text(code)
    folder = quiet_folder(cluster)
    node = cluster.node("8MiB", "--data-dir", folder, env={"PYTHONPATH": str(patch.parent)})
    return node, lambda: horizon_of(entry for _, entry in LogFile(folder / "kvpact.log").records)


def shorten_on(node, replica):
    """Has it make an entry that is needed for 2 s."""

    def is_made():
        before = node.stats().slices_in
        prompt = Prompt(replica, 1, expire_s=2)
        is_same_write = prompt.offload(expire_s=0).exact_keys == prompt.stored.exact_keys
        return is_same_write and node.stats().slices_in > before

    eventually(is_made, 60)


def test_a_node_and_all_executors_that_are_ahead_end_no_block_on_another_node(cluster, tmp_path):
    wrong, _ = start_node(cluster, tmp_path / "wrong" / "sitecustomize.py", QUICK + AHEAD)
    right, horizon_s = start_node(cluster, tmp_path / "right" / "sitecustomize.py", QUICK)
    replica = replica_of(cluster, machines=1)
    on_both = Prompt(replica, 32, expire_s=3000)
    assert right.stats().blocks == 16
    shorten_on(wrong, replica)
    shorten_on(right, replica)
    time.sleep(5)  # so that the wrong node's entry is overdue, by its date
    eventually(horizon_s, 60)
    assert on_both.hits() == 32


def test_once_all_dates_are_set_right_new_blocks_last_for_just_their_time(cluster, tmp_path):
    node, horizon_s = start_node(cluster, patch := tmp_path / "sitecustomize.py", QUICK + AHEAD)
    shorten_on(node, replica := replica_of(cluster, machines=1))
    eventually(horizon_s, 60)
    replica.close()
    patch.write_text(QUICK + FORGETFUL)
    node.kill(), node.start()
    replica = replica_of(cluster, machines=1)
    kept, brief = Prompt(replica, expire_s=3000), Prompt(replica, expire_s=0.5)
    assert kept.hits() == 4
    node.kill(), node.start()
    brief.wait_out(0.5)
    assert (kept.hits(), brief.hits()) == (4, 0)


def with_two_copies(cluster, tmp_path, **terms):
    """Half of the prompt is copied each way. Returns it, and the node whose date is right."""
    start_node(cluster, tmp_path / "wrong" / "sitecustomize.py", AHEAD)
    right, _ = start_node(cluster, tmp_path / "right" / "sitecustomize.py", "")
    first = Prompt(replica_of(cluster, machines=1), 32)
    eventually(lambda: all(first.offload(copies=2).ok), 30)  # so that the nodes are linked
    return Prompt(first.replica, 32, copies=2, **terms), right


def test_a_node_whose_date_is_past_the_owners_expiry_takes_a_second_copy(cluster, tmp_path):
    """K545."""
    prompt, right = with_two_copies(cluster, tmp_path, expire_s=3000)
    right.kill()
    eventually(lambda: all(run(prompt.replica, "lookup", prompt.stored.exact_keys).ok), 30)


def test_an_expiry_of_zero_at_a_node_whose_date_is_ahead_ends_the_other_copy(cluster, tmp_path):
    """K545."""
    prompt, right = with_two_copies(cluster, tmp_path)
    eventually(lambda: right.stats().blocks == 64, 30)
    eventually(lambda: all(prompt.offload(expire_s=0).ok), 30)
    eventually(lambda: right.stats().blocks == 32, 30)
