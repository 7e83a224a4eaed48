"""Promise 7: each excuse holds for an operation's own ranks, links and nodes, and for no others."""

import pytest

from kvpact.harness.cluster.network import Link
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import load, save
from kvpact.harness.history.tables import Table
from kvpact.harness.plan import Spread

BLOCK_BYTES = 3 * 64


@pytest.fixture
def story(story):
    story.change_plan(store_nodes=2, capacity_bytes=1 << 30, placed_keys=True)
    for node in range(2):
        story.node(0, node=node)
        story.node(60, node=node)
    return story


def broken(story):
    if not len(story.history().cores):
        story.cores()
    return story.broken() - {"node_unused"}


def shed(story, at=20, **more):
    story.offload(at, [1], t.FAILED, **{"cause": "overloaded", "node": 0} | more)


@pytest.mark.parametrize(
    "cause", ["overloaded", "refused_queue_full", "peer_late", "store_full", "rival_write"]
)
def test_an_offload_that_fails_for_nothing(story, cause):
    shed(story, cause=cause)
    assert broken(story) == {"failed"}


@pytest.mark.parametrize(
    ("cause", "expected"),
    [
        ("absent", set()),
        ("rival_write", set()),
        ("overloaded", {"failed"}),
        ("node_unhealthy", {"failed", "taken_for_sick"}),
    ],
)
def test_a_miss_is_an_answer_and_a_failed_match_is_not(story, cause, expected):
    story.match(20, [1], 0, cause=cause)
    assert broken(story) == expected


@pytest.mark.parametrize(
    ("faults", "excused"),
    [
        ("19 pause node:0 for=2", True),
        ("19 pause node:1 for=2", False),
        ("19 kill rank:0.2 for=2", True),
        ("19 kill rank:1.2 for=2", False),
        ("9 pause node:0 for=1.1", True),
        ("9 pause node:0 for=0.9", False),
        ("20.1 pause node:0 for=1", False),
        ("19 switch replica:0", True),
        ("17 switch replica:0", False),
        ("19 switch replica:1", False),
    ],
)
def test_only_its_own_faults_excuse_a_failure(story, faults, excused):
    story.fault(faults)
    shed(story)
    assert broken(story) == (set() if excused else {"failed"})


@pytest.mark.parametrize(
    ("faults", "excused"),
    [
        ("12 pause etcd:0-2 for=9", False),
        ("12 isolate replica:0 for=9", False),
        ("3 pause etcd:0-2 for=9; 4 restart rank:0.1", False),
        ("16 drain node:1 for=1", False),
        ("16 drain node:1 for=1; 17 pause node:1 for=1", True),  # it may still hold the block
        ("3 pause etcd:0-2 for=9; 4 readdress node:0", True),  # only the map tells its address
    ],
)
@pytest.mark.parametrize("placed", [True, False])
def test_only_a_change_of_the_map_depends_on_etcd(story, faults, placed, excused):
    story.change_plan(etcd_members=3, placed_keys=placed)
    story.fault(faults)
    shed(story)
    assert broken(story) == (set() if excused else {"failed"})


@pytest.mark.parametrize(("stored_on", "excused"), [(None, True), (1, True), (0, False)])
def test_a_sick_node_excuses_a_match_unless_it_lost_blocks_of_others(story, stored_on, excused):
    story.fault("19 pause node:1 for=2")
    if stored_on is not None:
        story.offload(1, [1], node=stored_on)
    story.match(20, [1, 2], 0, cause="overloaded")
    assert broken(story) == (set() if excused else {"failed"})


@pytest.mark.parametrize(
    ("rank", "excused"),
    [
        ({"at": 20.5}, False),
        ({"at": 20.95}, True),
        ({"keys": []}, True),
        ({"cause": t.TOO_LATE}, True),
    ],
)
def test_all_ranks_must_have_called_in_time(story, rank, excused):
    shed(story, on={2: rank})
    assert broken(story) == (set() if excused else {"failed"})


def test_a_deadline_excuses_reads_only(story):
    story.change_plan(deadline_s=0.05)
    story.match(20, [1], 0, cause="peer_late")
    assert broken(story) == set()
    shed(story)
    assert broken(story) == {"failed"}


@pytest.mark.parametrize(("at", "key", "excused"), [(9, 1, True), (9, 2, False), (19, 1, False)])
def test_a_stuck_rival_excuses_its_own_blocks_for_ten_seconds(story, at, key, excused):
    story.fault("5 pause rank:1.0 for=30; 5 pause rank:1.1 for=30")
    story.offload(5, [key], t.FAILED, replica=1, took=30, node=0)
    shed(story, at, cause="rival_write")
    assert broken(story) == (set() if excused else {"failed"})


def test_more_blocks_at_once_than_a_node_holds(story):
    story.change_plan(capacity_bytes=4 * BLOCK_BYTES)
    story.offload(19.999, [2, 3, 4], node=0)
    shed(story, cause="store_full")
    assert broken(story) == set()


def offer(story, blocks_per_s, seconds=range(10, 30), replica=1, **more):
    for s in seconds:
        for quarter in range(4):
            first = 1000 * (4 * s + quarter)
            keys = range(first, first + blocks_per_s // 4)
            story.offload(s + quarter / 4, keys, replica=replica, **more)


@pytest.mark.parametrize(
    ("links", "replica", "blocks_per_s", "excused"),
    [
        ("node_link", 1, 32, False),
        ("node_link", 1, 40, True),
        ("replica_link", 0, 20, True),
        ("replica_link", 1, 20, False),
        ("loopback_link", 1, 20, True),
    ],
)
def test_only_its_own_links_at_over_ninety_percent_excuse_a_failure(
    story, links, replica, blocks_per_s, excused
):
    story.change_plan(**{links: Link(20 * BLOCK_BYTES)})
    offer(story, blocks_per_s, replica=replica)
    shed(story)
    assert broken(story) == (set() if excused else {"failed"})


@pytest.mark.parametrize(("at", "excused"), [(21, True), (27, False)])
def test_a_burst_excuses_only_until_the_link_has_worked_it_off(story, at, excused):
    story.change_plan(node_link=Link(20 * BLOCK_BYTES))
    story.offload(20, range(100, 200), replica=1)
    shed(story, at)
    assert broken(story) == (set() if excused else {"failed"})


def test_the_load_that_failures_cause_does_not_excuse_them(story):
    story.change_plan(node_link=Link(5 * BLOCK_BYTES))
    for s in range(10, 30):
        story.offload(s, range(100, 112), t.FAILED, cause="overloaded", node=0)
    assert broken(story) == {"failed"}


@pytest.mark.parametrize(
    ("busy", "excused"),
    [
        (lambda s: 0.85, False),
        (lambda s: 0.95, True),
        (lambda s: 1 if 5 < s < 15 else 0.3, False),
        (lambda s: None if 19 < s < 20 else 0.3, True),
    ],
)
def test_busy_cores_excuse_a_failure_while_they_last(story, busy, excused):
    story.cores(busy)
    shed(story)
    assert broken(story) == (set() if excused else {"failed"})


@pytest.mark.parametrize(("machine", "excused"), [(0, True), (1, False), (2, True), (3, False)])
def test_only_its_own_machines_cores_excuse_a_failure(story, machine, excused):
    story.change_plan(spread=Spread(["a", "b"], ["c", "d"], 7400, 0), node_link=Link(1e9))
    story.cores(lambda s: 1, machine)
    shed(story)
    assert broken(story) == (set() if excused else {"failed"})


@pytest.mark.parametrize(("replica", "excused"), [(0, True), (1, False)])
def test_an_executor_that_fills_its_core(story, replica, excused):
    for s in range(30):
        story.add((replica, 0), Table.SAMPLES, s * 10**6, 0, 0, 0, 1, 1, 77, 950 * s, 1, 1)
    shed(story)
    assert broken(story) == (set() if excused else {"failed"})


def test_work_is_not_judged_where_what_the_links_carry_is_unknown(story):
    story.change_plan(spread=Spread(["a"], ["a"], 7400, 0))
    shed(story)
    assert broken(story) == set()


@pytest.mark.parametrize(
    ("faults", "excused"),
    [
        ("19 pause node:0 for=2", True),
        ("19 partition rank:0.1 from=store for=2", True),
        ("19 pause node:1 for=2", False),
        ("19 pause rank:1.1 for=2", False),
    ],
)
def test_no_load_excuses_taking_a_node_for_sick(story, faults, excused):
    story.fault(faults)
    story.cores(lambda s: 1)
    story.offload(1, [1], node=0)
    story.add((0, 0), Table.SICK, 20 * 10**6, 0)
    assert broken(story) == (set() if excused else {"taken_for_sick"})


def test_a_saved_history_keeps_what_the_rule_needs(story, tmp_path):
    story.cores()
    save(history := story.history(), tmp_path / "h")
    again = load(tmp_path / "h")
    assert (again.cores.tolist(), again.owners) == (history.cores.tolist(), history.owners)
