"""A machine that was frozen, or put back from a snapshot, has a clock that has lost time.

The tests make a node's clocks lose it. The writes that it then lacks need not happen: it cannot
know of them, so it must miss either way.
"""

import subprocess
import time

import pytest
from cluster import eventually
from durable import durable_node, files_of, remove_files_of, restart
from losing_time import losing_time
from proxy import Proxy
from raw import RawClient, block_id
from snapshots import BLOCK, call, rolled_back_node

from kvpact import Reason, codes
from kvpact.store.rewinds import Leads, Rewinds
from kvpact.timing import REWIND_S, SUSPECT_S
from kvpact.wire.store_messages import AskState, Clocks

KEY, OTHER = [b"key"], [b"other"]


def finds(replica, keys):
    """Once the node answers."""

    def attempt():
        done = replica.run("reload", keys, [0])
        return set(done.reasons) <= {None, Reason.ABSENT} and list(done.ok)

    return eventually(attempt)[0]


@pytest.fixture
def scene(cluster, tmp_path):
    environment, lose = losing_time(tmp_path)
    node = cluster.node("1MiB", "--data-dir", tmp_path / "data", env=environment)
    cluster.callback(remove_files_of, node.address)
    replica = cluster.replica(ranks=1, slots=1)
    placed = replica.run("match", [b"hash"]).keys
    assert all(replica.run("offload", keys, [0]).ok[0] for keys in (KEY, OTHER, placed))
    return node, replica, placed, lose


def away(node, lose, seconds, leave, come_back):
    leave()
    time.sleep(seconds)
    lose(seconds)
    come_back()


@pytest.mark.slow
@pytest.mark.parametrize("its_node", ["runs", "is stopped"])
def test_plain_keys_from_before_miss_also_on_a_link_that_stayed_open(scene, its_node):
    node, replica, placed, lose = scene
    steps = (node.pause, node.resume) if its_node == "runs" else (node.kill, node.start)
    away(node, lose, REWIND_S + 1, *steps)
    assert not finds(replica, KEY) and finds(replica, placed)
    eventually(lambda: all(replica.run("offload", KEY, [0]).ok))
    time.sleep(2 * SUSPECT_S)
    restart(node)
    assert finds(replica, KEY) and not finds(replica, OTHER)


def test_a_freeze_of_three_seconds_loses_no_block(scene):
    node, replica, _, lose = scene
    away(node, lose, 3, node.pause, node.resume)
    assert finds(replica, KEY)


def call_from_ahead(node, ahead_s):
    with RawClient(node.address) as client:
        client.ask(AskState(1, time.time() + ahead_s))
        return client.get(block_id("raw"), 3)


def test_callers_whose_clocks_are_wrong_cost_the_others_no_block(scene):
    node, replica, _, _ = scene
    for ahead_s in (3, 3600, -60, 60, -20, 3600):
        call_from_ahead(node, ahead_s)
        time.sleep(1.1 * SUSPECT_S)
        assert finds(replica, KEY)
        restart(node)
    assert finds(replica, OTHER)


def test_what_misses_during_a_suspicion_is_there_after_it(cluster):
    node = cluster.node()
    with RawClient(node.address) as client:
        client.ask(AskState(1, time.time()))
        client.store(block_id("raw"), b"old")
    assert call_from_ahead(node, 60) is None
    assert call_from_ahead(node, 0) == b"old"


@pytest.mark.parametrize(("verdict", "found"), [(codes.CANCELLED, b"old"), (codes.STORED, b"new")])
def test_a_write_during_a_suspicion_replaces_a_block_only_if_it_is_stored(cluster, verdict, found):
    call(node := cluster.node(), "a", value=b"old")
    assert call(node, "b", 60) is None
    with RawClient(node.address) as client:
        client.settle(client.put(BLOCK, b"new"), verdict)
    assert call(node, "b", 60) == (b"new" if verdict == codes.STORED else None)
    assert call(node, "a") == found


@pytest.mark.slow
def test_a_suspected_block_is_absent_for_if_absent(scene):
    node, replica, _, lose = scene
    away(node, lose, REWIND_S + 1, node.pause, node.resume)
    assert not finds(replica, KEY)
    eventually(lambda: all(replica.run("offload", KEY, [0], if_absent=True).ok))
    assert finds(replica, KEY)


@pytest.mark.slow
def test_a_clock_that_was_once_far_ahead_hides_no_snapshot(scene):
    node, replica, _, lose = scene
    call_from_ahead(node, 60)
    eventually(lambda: finds(replica, KEY))
    away(node, lose, REWIND_S + 1, node.pause, node.resume)
    assert not finds(replica, KEY)


@pytest.mark.slow
@pytest.mark.parametrize("machine", ["writer", "new"])
@pytest.mark.parametrize("its_date", ["is corrected", "stays"])
def test_a_first_caller_whose_date_is_behind_hides_no_snapshot(
    cluster, tmp_path, machine, its_date
):
    node = rolled_back_node(cluster, tmp_path, REWIND_S + 2)
    call(node, machine, date_s=-60)
    date_s = 0 if its_date == "is corrected" else -60
    call(node, machine, date_s)
    assert call(node, "reader") is None
    assert call(node, machine, date_s) is None and call(node, "reader") is None
    assert node.stats().blocks == 1  # so it did not just start empty


@pytest.mark.parametrize(
    "earlier_calls",
    [
        pytest.param([("b", 0, 0)], id="its date was right"),
        pytest.param([("a", 60, 0), ("b", 60, 0)], id="it came after another step"),
        pytest.param([("c", 60, 0), ("a", 0, 0), ("b", 60, 0)], id="its date was a known error"),
        pytest.param([("b", 0, 0), ("b", 3, 3), ("b", 6, 6)], id="the node had short freezes"),
        pytest.param([("b", 0, 9), ("b", 0, 0)], id="it had a freeze itself"),
    ],
)
def test_a_machine_that_came_after_a_write_can_vouch_for_a_step(cluster, earlier_calls):
    call(node := cluster.node(), "a", value=b"old")
    for each in earlier_calls:
        call(node, *each)
    assert call(node, "b", 600, clock_s=earlier_calls[-1][2]) == b"old"


def test_machines_that_share_a_boot_id_and_not_a_clock_lose_no_block(cluster):
    """As clones of one virtual machine do."""
    call(node := cluster.node(), "a", value=b"old")
    assert all(call(node, "a", clock_s=clock_s) == b"old" for clock_s in (60, -60, 600))


def test_a_machine_whose_date_was_behind_vouches_only_for_later_writes(cluster):
    call(node := cluster.node(), "a", value=b"old")
    call(node, "b", -60)
    assert call(node, "b", 60) is None
    assert call(node, "a", 60) == b"old"
    call(node, "c", -60, value=b"new")
    assert call(node, "c", 600) == b"new"


def test_requests_that_were_held_up_pass_for_no_snapshot(cluster):
    call(node := cluster.node(), "a", value=b"old")
    for held_s in (9, 2.5, 30, 20):
        with RawClient(node.address) as client:
            client.ask(AskState(1, time.time() - held_s))
            assert client.get(BLOCK, 3) == b"old"


def test_a_date_that_was_held_up_ends_no_suspicion():
    rewinds = Rewinds(Leads())
    assert not rewinds.note(1000, 1) and rewinds.note(1006, 10)
    old_s, new_s = rewinds.since_s(1000), rewinds.since_s(1006)
    rewinds.confirm(old_s, read_after_s=11, now=17)
    rewinds.confirm(old_s, read_after_s=9.9, now=10.1)  # it may be from before the snapshot
    rewinds.confirm(new_s, read_after_s=20, now=20)
    assert rewinds.suspected_s == 10
    rewinds.confirm(old_s, read_after_s=20, now=20)
    assert not rewinds.suspected_s


def test_a_node_whose_own_date_is_wrong_keeps_its_blocks_at_an_upgrade_and_after(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import time\ntime.time = time.monotonic\n")
    node = cluster.node("1MiB", "--data-dir", tmp_path / "data", env={"PYTHONPATH": str(tmp_path)})
    cluster.callback(remove_files_of, node.address)
    replica = cluster.replica(ranks=1, slots=1)
    assert all(replica.run("offload", KEY, [0]).ok)
    for path in files_of(node.address):
        if path.name.split("-")[1] in ("leads", "freezes"):
            path.unlink()  # earlier releases kept none
    for _ in range(2):
        restart(node)
        assert finds(replica, KEY)


@pytest.mark.slow
def test_a_callers_steady_lead_is_no_pause_at_a_restart(cluster, tmp_path):
    node = durable_node(cluster, tmp_path)
    proxy = cluster.enter_context(Proxy(node.address))
    call_from_ahead(node, 60)
    replica = cluster.replica(ranks=1, slots=1, store=proxy.address)
    assert all(replica.run("offload", KEY, [0]).ok)
    restart(node)
    call_from_ahead(node, 60)
    assert finds(replica, KEY)


@pytest.mark.parametrize("link", ["stays open", "is new"])
def test_a_step_of_all_dates_loses_no_block(cluster, tmp_path, link):
    def clocks(step_s):
        return Clocks(time.time() + step_s, time.clock_gettime(time.CLOCK_BOOTTIME), bytes(16))

    node = durable_node(cluster, tmp_path)
    client = cluster.enter_context(RawClient(node.address))
    client.send(clocks(0))
    client.ask(AskState(1, time.time()))
    client.store(block_id("raw"), b"old")
    if link == "is new":
        restart(node)
        client = cluster.enter_context(RawClient(node.address))
    client.send(clocks(60))
    client.ask(AskState(1, time.time() + 60))
    assert client.get(block_id("raw"), 3) == b"old"


def test_an_executor_tells_its_clocks_when_its_date_is_set(cluster, tmp_path, monkeypatch):
    stepping = "import os, time; date = time.time; "
    stepping += f"time.time = lambda: date() + 60 * os.path.exists({str(tmp_path / 'step')!r})\n"
    popen = subprocess.Popen.__init__

    def start_stepping(process, command, **options):
        command[command.index("-c") + 1] = stepping + command[command.index("-c") + 1]
        popen(process, command, **options)

    node = cluster.node()
    with monkeypatch.context() as patches:
        patches.setattr(subprocess.Popen, "__init__", start_stepping)
        replica = cluster.replica(ranks=1, slots=1)
    assert all(replica.run("offload", KEY, [0]).ok)
    with RawClient(node.address) as client:
        client.store(block_id("raw"), b"old")
    (tmp_path / "step").touch()
    assert finds(replica, KEY)
    assert call_from_ahead(node, 60) == b"old"  # so the node has met that date
