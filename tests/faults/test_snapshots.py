"""A machine is frozen or put back from a snapshot, or has a wrong date. It cannot know what it has
missed, and need not: an exact key gives its write or a miss, and the node loses nothing."""

import shutil
import subprocess
import time

import pytest
from durable import durable_node, restart
from losing_time import losing_time
from writes import FORMS, Visitor, Writes, all_of, new_replica

from kvpact.timing import RECOVERY_S

MISSES = all_of(None)


@pytest.fixture
def shift_dates(tmp_path, monkeypatch):
    """A function that sets by how many seconds the dates of the test's executors are off."""
    path = tmp_path / "shift"
    shifting = "import time; date = time.time; "
    shifting += f"time.time = lambda: date() + float(open({str(path)!r}).read())\n"
    popen, shifted = subprocess.Popen.__init__, []

    def start_shifted(process, command, **options):
        if "-c" in command:
            command[command.index("-c") + 1] = shifting + command[command.index("-c") + 1]
            shifted.append(process)
        popen(process, command, **options)

    def shift(seconds):
        (tmp_path / "next shift").write_text(str(seconds))
        (tmp_path / "next shift").replace(path)

    shift(0)
    monkeypatch.setattr(subprocess.Popen, "__init__", start_shifted)
    yield shift
    assert shifted, "executors are no longer started with -c"


@pytest.mark.slow
@pytest.mark.parametrize("frozen_s", [3, 6, RECOVERY_S + 3])
@pytest.mark.parametrize("its_node", ["runs", "is stopped"])
def test_a_machine_that_was_frozen_with_its_clocks_loses_no_block(
    cluster, tmp_path, frozen_s, its_node
):
    """K240."""
    environment, lose = losing_time(tmp_path)
    node = durable_node(cluster, tmp_path / "data", env=environment)
    replica, forms = new_replica(cluster), [Writes(form) for form in FORMS]
    stored = [writes.store(replica, "old") for writes in forms]
    node.pause() if its_node == "runs" else node.kill()
    time.sleep(frozen_s)
    lose(frozen_s)
    node.resume() if its_node == "runs" else node.start()
    for _ in range(2):
        for writes, keys in zip(forms, stored, strict=True):
            assert writes.read(replica, keys) == writes.read(replica) == all_of("old")
            assert writes.store(replica, "new") == keys
        restart(node)


@pytest.mark.slow
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    ("lost_s", "callers_s"),
    [
        pytest.param(0, 0, id="its clock is set forward"),
        pytest.param(7, 0, id="its clock goes back too"),
        pytest.param(7, -7, id="so do the callers"),
        pytest.param(7, -60, id="the callers are further behind"),
    ],
)
def test_a_node_that_is_put_back_serves_no_other_write(
    cluster, tmp_path, shift_dates, form, lost_s, callers_s
):
    """K5: between the snapshot and its return, the node lost its blocks and took them anew."""
    data, (environment, lose) = tmp_path / "data", losing_time(tmp_path)
    node = durable_node(cluster, data, env=environment)
    old = (visitor := Visitor(cluster, node.address, form)).writes("old")
    node.kill()
    data.rename(tmp_path / "snapshot")
    node.start()
    assert visitor.reads(new := visitor.writes("new")) == all_of("new")
    node.kill()
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "snapshot", data)
    lose(lost_s)
    shift_dates(callers_s)
    node.start()
    assert visitor.reads(new) == MISSES
    assert visitor.reads(old) == visitor.reads() == all_of("old")


def test_a_node_that_is_put_back_in_place_keeps_what_the_snapshot_has(cluster, tmp_path):
    """Its files keep their identity, and the replica its links."""
    node = durable_node(cluster, tmp_path)
    replica, earlier, later = new_replica(cluster), Writes("plain"), Writes("placed")
    before = earlier.store(replica, "before")
    node.pause()
    snapshot = {path: path.read_bytes() for path in tmp_path.iterdir() if path.is_file()}
    node.resume()
    after = later.store(replica, "after")
    node.kill()
    for path, content in snapshot.items():
        path.write_bytes(content)
    node.start()
    assert earlier.read(replica, before) == all_of("before")
    assert later.read(replica, after) == MISSES
    assert later.named_by(later.store(replica, "again")) == all_of("again")
    assert later.read(replica, after) == MISSES


def test_callers_whose_dates_are_wrong_cost_no_block(cluster, tmp_path, shift_dates):
    """K240: the date of a running executor is set, and new ones come with that date."""
    node = durable_node(cluster, tmp_path / "data")
    replica, visitor = new_replica(cluster), Visitor(cluster, node.address)
    keys = visitor.store(replica, "old")
    for ahead_s in (3, 3600, -60, 60):
        shift_dates(ahead_s)
        assert visitor.read(replica, keys) == visitor.reads() == all_of("old")
        restart(node)


def test_a_node_whose_own_date_is_wrong_keeps_its_blocks(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import time\ntime.time = time.monotonic\n")
    node = durable_node(cluster, tmp_path / "data", env={"PYTHONPATH": str(tmp_path)})
    keys = (writes := Writes()).store(replica := new_replica(cluster), "old")
    for _ in range(2):
        restart(node)
        assert writes.read(replica, keys) == all_of("old")
        node.env.pop("PYTHONPATH", None)  # which corrects its date
