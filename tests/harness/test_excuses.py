"""Records with a loss or a failure that no promise excuses."""

import math

import pytest

from kvpact.harness.history import tables as t
from kvpact.harness.history.places import Owners


@pytest.mark.parametrize("outage", ["etcd:0-2 for=10", "etcd:0 for=10", "etcd:0-2 for=50"])
@pytest.mark.parametrize("stored_s", [1, 10])
def test_no_outage_of_etcd_excuses_a_lost_block(story, outage, stored_s):
    story.change_plan(store_nodes=2, etcd_members=3)
    story.fault(f"5 kill {outage}")
    story.offload(stored_s, [1], node=0)
    story.reload(50, [1], node=0)
    for node in range(2):
        story.node(59, node=node)
    assert "unreadable" in story.broken()


def test_a_second_copy_of_a_prefix_excuses_no_short_match_if_nothing_was_lost(story):
    story.change_plan(capacity_bytes=100 * 512)
    story.node(0)
    story.offload(1, [1, 2], place=7)
    story.offload(11, [1], place=9)
    story.match(12, [1, 2], 1)
    story.node(13)
    assert story.broken() == {"unmatched"}


def test_a_node_that_restarts_while_etcd_is_away_must_serve_placed_keys_in_time(story):
    story.change_plan(etcd_members=3, placed_keys=True)
    story.fault("3 pause etcd:0-2 for=30; 4 restart node:0")
    story.offload(20, [1], t.FAILED, cause="node_unhealthy", node=0)
    story.cores()
    assert "taken_for_sick" in story.broken()


@pytest.mark.parametrize("action", ["kill node:0 for=3", "stop node:0", "kill node:0 for=20"])
@pytest.mark.parametrize("directory", [True, False])
def test_only_a_node_without_a_data_directory_may_lose_blocks_as_it_ends(story, action, directory):
    story.change_plan(store_options=["--data-dir", "kept"] * directory)
    story.fault(f"5 {action}")
    story.offload(1, [1], node=0)
    story.reload(50, [1], node=0)
    story.node(59)
    assert story.broken() == ({"unreadable"} if directory else set())


@pytest.mark.parametrize(
    "fault",
    [
        "9 pause node:0 for=11",
        "9 pause rank:0.1 for=11; 9 pause rank:0.2 for=11",
        "9 restart rank:0.0; 9 restart rank:0.1",
    ],
)
@pytest.mark.parametrize("own", [True, False])
def test_a_lost_verdict_excuses_only_its_own_write(story, fault, own):
    story.fault(fault)
    story.offload(8.9 if own else 1, [1], node=0)
    story.offload(8.9, [1], t.FAILED, node=0)
    story.reload(50, [1], node=0)
    story.node(59)
    assert story.broken() == (set() if own else {"unreadable"})


@pytest.mark.parametrize("fault", ["9 partition node:0 for=11", "9 restart rank:0.*"])
@pytest.mark.parametrize("join_s", [None, 30, 55])
def test_a_lost_verdict_excuses_no_exact_key_whatever_becomes_of_the_map(story, fault, join_s):
    a_store_in_etcd(story, fault + f"; {join_s} join node:1" * bool(join_s))
    story.reload(50, [1], asked=story.offload(8.9, [1], node=0), node=0)
    assert story.broken() == {"unreadable"}


def test_nor_does_it_on_valkey(story):
    story.change_plan(valkey="v")
    story.fault("9 restart rank:0.*")
    story.node(59)
    story.reload(50, [1], asked=story.offload(8.9, [1], node=0), node=0)
    assert story.broken() == {"unreadable"}


@pytest.mark.parametrize(
    ("faults", "written_s", "excused"),
    [
        ("9 kill node:0 for=5; 14.5 partition node:0 for=6", 8.9, True),
        ("9 kill node:0 for=5; 14.5 partition node:0 for=6", 14.2, False),
        ("9 pause node:0 for=11", 19, False),
        ("9 isolate replica:0 for=11", 8.9, False),
        ("9 pause rank:0.1 for=11", 8.9, False),
        ("9 pause scheduler:0.1 for=11; 9 pause executor:0.1 for=11", 8.9, False),
        ("9 pause rank:0.1 for=6; 15 pause rank:0.2 for=6", 8.9, False),
        ("9 restart rank:0.0; 9 pause rank:0.1 for=20", 8.9, True),
        ("9 restart rank:0.0; 12 pause rank:0.1 for=20", 8.9, False),
        ("9 pause rank:0.0 for=11; 11 partition node:0 for=9", 8.9, True),
    ],
)
def test_only_a_verdict_that_was_kept_from_its_node_for_10_s_excuses_a_miss(
    story, faults, written_s, excused
):
    story.change_plan(store_options=["--data-dir", "kept"], etcd_members=3 * ("isolate" in faults))
    story.fault(faults)
    story.offload(written_s, [1], node=0)
    story.reload(50, [1], node=0)
    story.node(59)
    assert story.broken() == (set() if excused else {"unreadable"})


@pytest.mark.parametrize(("missed", "excused"), [(1, False), (2, True), (3, False)])
def test_a_lost_verdict_excuses_no_other_block_of_its_node(story, missed, excused):
    story.fault("9 pause node:0 for=11")
    story.offload(1, [1, 3], node=0)
    story.offload(8.9, [2], node=0)
    story.reload(50, [missed], node=0)
    story.node(59)
    assert story.broken() == (set() if excused else {"unreadable"})


@pytest.mark.parametrize(("hits", "excused"), [(0, False), (1, True), (2, True)])
@pytest.mark.parametrize("lost", ["verdict", "node"])
def test_a_loss_excuses_no_match_that_ends_before_the_lost_block(story, lost, hits, excused):
    story.change_plan(store_nodes=2)
    story.fault("9 pause node:1 for=11" if lost == "verdict" else "9 restart node:1")
    for position, (at_s, node) in enumerate([(1, 0), (8.9, 1), (1, 1)]):
        story.offload(at_s, [1 + position], node=node, request=77, position=position)
    story.match(50, [1, 2, 3], hits)
    for node in range(2):
        story.node(59, node=node)
    assert story.broken() == (set() if excused else {"unmatched"})


@pytest.mark.parametrize(("missed", "excused"), [(1, False), (2, True)])
def test_an_eviction_excuses_no_block_of_the_same_call_on_another_node(story, missed, excused):
    two_blocks_with_the_second_on_a_node_that_evicts(story)
    story.reload(50, [missed], node=missed - 1)
    assert story.broken() == (set() if excused else {"unreadable"})


@pytest.mark.parametrize(("hits", "excused"), [(0, False), (1, True)])
def test_an_eviction_excuses_no_match_that_ends_before_that_nodes_block(story, hits, excused):
    two_blocks_with_the_second_on_a_node_that_evicts(story)
    story.match(50, [1, 2], hits)
    assert story.broken() == (set() if excused else {"unmatched"})


def two_blocks_with_the_second_on_a_node_that_evicts(story):
    story.change_plan(store_nodes=2)
    story.offload(1, [1, 2], node=[0, 1])
    for node in range(2):
        story.node(0, node=node)
        story.node(40, node=node, evicted=100 * node, slices_in=3000)
        story.node(59, node=node, evicted=100 * node, slices_in=3000)


def a_store_in_etcd(story, faults):
    story.change_plan(store_nodes=2, etcd_members=3, store_options=["--data-dir", "kept"])
    story.fault(faults)
    for node in range(2):
        story.node(59, node=node)


@pytest.mark.parametrize(
    "faults",
    [
        "5 join node:1",
        "5 drain node:0 for=20",
        "5 readdress node:0",
        "5 isolate node:0 for=30",
        "5 kill etcd:0-2 for=30",
        "5 drain node:0 for=20; 5.1 restart node:0; 5.2 restart node:1",
    ],
)
@pytest.mark.parametrize("read_s", [5.5, 20, 55])
@pytest.mark.parametrize("rule", ["unreadable", "unmatched", "rewritten"])
def test_no_change_of_the_map_excuses_a_miss(story, faults, read_s, rule):
    a_store_in_etcd(story, faults)
    written = story.offload(1, [1], node=0)
    if rule == "unreadable":
        story.reload(read_s, [1], asked=written, node=0)
    elif rule == "unmatched":
        story.match(read_s, [1], 0)
    else:
        story.offload(read_s, [1], node=0)
    assert story.broken() == {rule}


@pytest.mark.parametrize(
    ("node", "stored_s", "excused"), [(0, 1, True), (1, 1, False), (0, 18, False)]
)
def test_an_evicted_node_hides_only_what_it_has(story, node, stored_s, excused):
    a_store_in_etcd(story, "5 kill node:0 for=20")
    story.reload(20, [1], asked=story.offload(stored_s, [1], node=node), node=node)
    assert story.broken() == (set() if excused else {"unreadable"})


@pytest.mark.parametrize(
    ("other_fault", "node", "stored_s", "excused"),
    [
        ("", 0, 1, False),
        ("", 0, 15, True),
        ("", 1, 15, False),
        ("", 0, 25, False),
        ("; 16 backup node:1", 0, 13, True),
        ("; 16 backup node:0", 0, 13, False),
        ("; 4 partition node:0 for=7", 0, 3.9, True),  # its verdict came after the backup
    ],
)
def test_a_restored_node_may_lose_only_what_came_after_its_backup(
    story, other_fault, node, stored_s, excused
):
    a_store_in_etcd(story, "10 backup node:0; 20 restore node:0" + other_fault)
    story.reload(50, [1], asked=story.offload(stored_s, [1], node=node), node=node)
    assert story.broken() == (set() if excused else {"unreadable"})


@pytest.mark.parametrize(("place", "excused"), [(0, False), (1, True)])
def test_a_block_may_be_lost_with_the_node_that_it_was_handed_to(story, place, excused):
    a_store_in_etcd(story, "5 join node:1; 30 restart node:1")
    story.change_plan(store_options=[])
    story.owners = [Owners(-math.inf, 5, [0, 0]), Owners(6, math.inf, [0, 1])]
    story.reload(50, [1], asked=story.offload(1, [1], node=place), node=place)
    assert story.broken() == (set() if excused else {"unreadable"})


@pytest.mark.parametrize(
    "faults", ["5 join node:1", "5 drain node:0 for=20", "3 kill etcd:0-2 for=9"]
)
def test_no_change_of_the_map_excuses_a_failure(story, faults):
    a_store_in_etcd(story, faults)
    story.offload(6, [1], t.FAILED, cause="node_unhealthy")
    story.cores()
    assert "taken_for_sick" in story.broken()
