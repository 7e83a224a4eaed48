"""Every rule is fed a history that breaks it, and the nearest one that does not."""

import pytest

from kvpact.harness.checks import check_history
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import Table
from kvpact.harness.plan import Fault

S = 1_000_000


def test_a_sound_history_breaks_nothing(story):
    story.reload(0.5, [1, 2])
    first = story.offload(1, [1, 2, 7])
    story.reload(2, [1, 2], first[:2])
    story.offload(3, [2], t.HIT, replica=1, named=first[1:2])
    story.offload(4, [2], t.FAILED)
    story.reload(5, [1, 2, 7], first, asked=first, replica=0)
    story.node(10)
    assert story.broken() == set()


def test_a_hit_with_wrong_bytes(story):
    story.reload(2, [1], story.offload(1, [1]), on={2: {"stamped": t.DAMAGED}})
    assert story.broken() == {"damaged"}


def test_slices_of_two_writes(story):
    one, other = story.offload(1, [1]), story.offload(1, [1], replica=1)
    story.reload(2, [1], one, on={1: {"writes": other, "named": one}})
    assert story.broken() == {"mixed"}


def test_a_hit_of_a_failed_write(story):
    story.reload(2, [1], story.offload(1, [1], t.FAILED))
    assert story.broken() == {"unstored"}


def test_a_hit_of_a_write_that_nobody_made(story):
    story.reload(2, [1], [12345])
    assert story.broken() == {"unstored"}


def test_a_hit_before_the_last_slice_was_submitted(story):
    story.reload(1.2, [1], story.offload(1, [1], took=0.6, on={2: {"at": 1.5, "took": 0.1}}))
    assert story.broken() == {"unstored"}


def test_a_hit_of_a_write_whose_ranks_all_died_is_allowed(story):
    story.dead = {(0, 0), (0, 1), (0, 2)}
    story.reload(2, [1], story.offload(1, [1], None))
    assert story.broken() == set()


def two_writes(story):
    """Both are stored, since neither came after the other."""
    return story.offload(1, [1]), story.offload(1, [1], replica=1)


def test_an_exact_key_gives_only_the_write_that_it_names(story):
    one, other = two_writes(story)
    story.reload(2, [1], one, asked=one)
    story.reload(3, [1], other, asked=other)
    assert story.broken() == set()
    story.reload(4, [1], other, asked=one)
    assert story.broken() == {"other_write"}


def test_any_other_key_may_give_either_write(story):
    for at_s, writes in enumerate(2 * two_writes(story), 2):
        story.reload(at_s, [1], writes)
    assert story.broken() == set()


@pytest.mark.parametrize("dead", [(0,), (1,), (0, 1)])
def test_an_exact_key_gives_one_write_even_if_no_rank_lived_to_report_it(story, dead):
    story.dead = {(replica, rank) for replica in dead for rank in range(3)}
    one, other = (story.offload(1, [1], None if r in dead else t.STORED, r) for r in (0, 1))
    story.reload(2, [1], one, asked=one)
    assert story.broken() == set()
    story.reload(3, [1], other, asked=one)
    assert story.broken() == {"other_write"}


def test_a_reloads_exact_keys_name_what_it_read(story):
    one, other = two_writes(story)
    story.reload(2, [1], one, named=other)
    assert story.broken() == {"misnamed"}


@pytest.mark.parametrize("named", ["stored", "failed", "later", "of another block"])
def test_a_matchs_exact_keys_name_stored_writes_of_their_blocks(story, named):
    writes = {
        "stored": story.offload(1, [1], place=7),
        "failed": story.offload(1, [1], t.FAILED, place=7),
        "later": story.offload(3, [1], place=9),
        "of another block": story.offload(1, [2], place=7),
    }
    story.match(2, [1], 1, named=writes[named])
    assert story.broken() == (set() if named == "stored" else {"misnamed"})


@pytest.mark.parametrize(("verdict", "named"), [(t.STORED, None), (t.FAILED, 5)])
def test_just_the_positive_blocks_have_exact_keys(story, verdict, named):
    story.offload(1, [1], verdict, on={1: {"named": [named]}})
    assert story.broken() == {"unnamed"}


def test_ranks_with_different_exact_keys(story):
    story.offload(1, [1], keys_digest=5, on={2: {"keys_digest": 6}})
    assert story.broken() == {"other_keys"}


@pytest.mark.parametrize("has_other_write", [False, True])
def test_neither_a_rival_nor_another_write_excuses_the_miss_of_an_exact_key(story, has_other_write):
    written = story.offload(1, [1])
    story.offload(
        1 if has_other_write else 4.9, [1], t.STORED if has_other_write else t.FAILED, 1, took=0.3
    )
    story.reload(5, [1], asked=written)
    story.node(6)
    assert story.broken() == {"unreadable"}


def test_a_plain_key_is_written_once(story):
    story.offload(1, [1])
    story.offload(2, [1], replica=1)
    story.node(6)
    assert story.broken() == {"rewritten"}


@pytest.mark.parametrize(
    ("confirmed", "at_s", "hits", "expected"),
    [
        ("yes", 5, True, {"retired"}),
        ("yes", 5, False, set()),
        ("yes", 3.5, True, set()),
        ("no", 5, True, set()),
        ("yes", 2, False, {"unreadable"}),
    ],
)
def test_nothing_is_served_once_its_retirement_is_confirmed(story, confirmed, at_s, hits, expected):
    options = {"confirmed": confirmed, "number": "0"}
    story.faults.append(Fault(3, "retire", "replica", 0, for_s=1, options=options))
    written = story.offload(1, [1])
    story.reload(at_s, [1], written * hits, asked=written)
    story.node(6)
    assert story.broken() == expected


def test_a_retirement_excuses_no_miss_in_another_generation(story):
    story.fault("3 retire replica:0 generation=current")
    story.reload(5, [1], asked=story.offload(1, [1], generation=1), generation=1)
    story.node(6)
    assert story.broken() == {"unreadable"}


def test_a_slot_written_after_its_return(story):
    story.add((0, 1), Table.TOUCHES, 5 * S)
    assert story.broken() == {"slot_touched"}


EXCUSES = {
    "eviction": lambda story: story.node(4, evicted=1, slices_in=2),
    "fault": lambda story: story.fault("2 restart node:0"),
    "rival in progress": lambda story: story.offload(4.9, [1], t.FAILED, took=0.3),
}


@pytest.mark.parametrize("excuse", [None, *EXCUSES])
def test_a_stored_block_that_misses(story, excuse):
    story.node(0)
    story.offload(1, [1])
    story.offload(1.5, [1], t.FAILED)  # a failed rival that is over excuses nothing
    if excuse:
        EXCUSES[excuse](story)
    story.reload(5, [1])
    story.node(6, **({"evicted": 1, "slices_in": 2} if excuse == "eviction" else {}))
    assert story.broken() == (set() if excuse else {"unreadable"})


@pytest.mark.parametrize(
    ("valkey", "blocks_after", "expected"),
    [(None, 9, {"unreadable"}), (None, 11, set()), ("v", 9, set())],
)
def test_a_full_node_keeps_a_block_for_a_tenth_of_its_capacity(
    story, valkey, blocks_after, expected
):
    story.change_plan(capacity_bytes=100 * 512, valkey=valkey)
    story.node(0.5, evicted=50, slices_in=600)
    story.offload(1, [1])
    story.reload(5, [1])
    story.node(6, evicted=50 + blocks_after, slices_in=600 + 3 * blocks_after)
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("faults", "excused"),
    [
        ("1 slow node:1 for=30", False),
        ("1 throttle node:0 for=30", False),
        ("1 partition node:0 for=9.5", False),
        ("1 pause node:0 for=9.5", False),
        ("1 partition rank:0.1 from=store for=9.5", False),
        ("1 kill rank:0.1 for=1", False),
        ("1 pause node:0 for=6; 7 pause node:1 for=6", False),
        ("1 partition node:0 for=10.5", True),
        ("1 pause node:0 for=6; 7 partition rank:0.* from=store for=6", True),
        ("1 pause node:0 for=6; 7 partition rank:0.1 from=store for=6", False),
        ("1 kill rank:0.0 for=1; 1 kill rank:0.1 for=1", True),
        ("20 restart node:1", True),
    ],
)
def test_only_a_lost_machine_or_a_long_break_excuses_a_miss(story, faults, excused):
    story.change_plan(store_nodes=2)
    story.fault(faults)
    story.offload(0.99, [1])
    story.reload(25, [1])
    for node in range(2):
        story.node(50, node=node)
    assert story.broken() == (set() if excused else {"unreadable"})


@pytest.mark.parametrize(
    ("hits", "cause", "expected"),
    [(3, "absent", set()), (2, "absent", {"unmatched"}), (0, "node_unhealthy", set())],
)
def test_a_match_finds_the_whole_prefix_of_either_racing_writer(story, hits, cause, expected):
    story.offload(1, [1, 2, 3], place=7)
    story.offload(1, [1, 2, 4, 5], place=9, replica=1)
    story.match(2, [1, 2, 3, 6], hits, cause=cause)
    story.node(6)
    assert story.broken() == expected


def test_a_match_need_not_find_what_was_stored_after_a_gap(story):
    story.offload(1, [1, 2], [t.FAILED, t.STORED], place=7)
    story.offload(2, [1], place=9)
    story.match(3, [1, 2], 1)
    story.node(6)
    assert story.broken() == set()


@pytest.mark.parametrize(("again", "expected"), [(True, set()), (False, {"unmatched"})])
def test_a_match_need_not_find_what_hung_on_an_evicted_prefix(story, again, expected):
    story.change_plan(capacity_bytes=100 * 512)
    story.node(0)
    story.offload(1, [1], place=7)
    story.node(9, evicted=200, slices_in=900)
    story.offload(10, [2], place=8)
    if again:
        story.offload(11, [1], place=9)
    story.match(12, [1, 2], 1)
    story.node(13, evicted=202, slices_in=906)
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("place", "verdict", "expected"),
    [(7, t.HIT, set()), (9, t.STORED, set()), (7, t.STORED, {"rewritten"})],
)
def test_a_placed_key_is_written_once_and_replaces_no_other(story, place, verdict, expected):
    first = story.offload(1, [1], place=7)
    story.offload(2, [1], verdict, place=place)
    story.reload(3, [1], first)
    story.node(6)
    assert story.broken() == expected


def test_a_placed_key_that_misses(story):
    story.offload(1, [1], place=7)
    story.reload(3, [1])
    story.node(6)
    assert story.broken() == {"unreadable"}


def test_ranks_with_different_keys_from_one_match(story):
    story.match(1, [1], 0, keys_digest=5, on={2: {"keys_digest": 6}})
    assert story.broken() == {"other_keys"}


def test_an_eviction_or_a_fault_before_the_write_excuses_nothing(story):
    story.fault("0 restart node:0")
    for at_s, evicted in ((0, 0), (1, 5), (6, 5)):
        story.node(at_s, evicted=evicted)
    story.offload(3, [1])
    story.reload(5, [1])
    assert story.broken() == {"unreadable"}


def test_one_machines_part_is_not_blamed_for_faults_that_it_cannot_see(story):
    story.offload(1, [1], t.UNDECIDED)
    history = story.history()
    history.lives = [life for life in history.lives if life.rank == 0]
    assert check_history(history)[0].violations == 0


def test_a_miss_in_another_generation_is_right(story):
    story.offload(1, [1])
    story.reload(5, [1], generation=1)
    story.node(6)
    assert story.broken() == set()


@pytest.mark.parametrize("report", [{}, {"cause": "refused_queue_full"}])
def test_a_dead_ranks_report_counts(story, report):
    story.dead = {(0, 0)}
    story.offload(1, [1], on={0: {"verdict": t.FAILED} | report})
    assert story.broken() == {"disagreement"}


@pytest.mark.parametrize("keys", [[], [9]])
def test_stored_without_every_rank(story, keys):
    story.offload(1, [1], on={1: {"keys": keys}})
    assert story.broken() == {"unanimity"}


@pytest.mark.parametrize("died", [False, True])
def test_an_operation_without_a_completion(story, died):
    story.dead = {(0, 1)} if died else set()
    story.offload(1, [1], on={1: {"verdict": None}})
    assert story.broken() == (set() if died else {"lost"})


@pytest.mark.parametrize(
    ("faults", "expected"),
    [("1 restart rank:0.1", {"undecided"}), ("1 restart rank:0.1; 1 restart rank:0.2", set())],
)
def test_undecided_needs_the_majority_gone(story, faults, expected):
    story.fault(faults)
    story.offload(1, [1], t.UNDECIDED)
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("faults", "expected"),
    [
        ("1.2 kill rank:0.2", {"late"}),
        ("1.2 pause node:0 for=5", {"late"}),
        ("2.5 kill rank:0.2", set()),
        ("1.2 pause rank:0.0 for=3", set()),  # the late rank itself
        ("1.2 pause rank:0.1 for=3; 1.2 pause rank:0.2 for=3", set()),  # no majority
    ],
)
def test_a_completion_long_after_a_fault(story, faults, expected):
    story.fault(faults)
    story.offload(1, [1], t.FAILED, on={0: {"took": 3}})
    assert story.broken() == expected


def test_a_death_that_no_fault_asked_for(story):
    story.crashes.append("node 0 ended by itself")
    assert story.broken() == {"crashed"}


@pytest.mark.parametrize(
    ("own_cores", "wall_us", "cpu_us", "preemptions", "sleeps", "expected"),
    [
        (True, 1500, 1400, 0, 0, {"blocked"}),
        (True, 1500, 20, 0, 1, {"blocked"}),
        (True, 1500, 20, 1, 0, set()),
        (False, 1500, 20, 0, 1, set()),
        (False, 500_000, 20, 0, 1, {"blocked"}),
        (False, 500_000, 20, 3, 0, set()),
    ],
)
def test_a_slow_submit(story, own_cores, wall_us, cpu_us, preemptions, sleeps, expected):
    story.change_plan(own_cores=own_cores)
    story.add((0, 0), Table.SLOW_CALLS, S, t.SUBMIT, wall_us, cpu_us, preemptions, sleeps)
    assert story.broken() == expected
    story.fault("1.001 pause scheduler:0.0 for=0.5")
    assert story.broken() == set()


@pytest.mark.parametrize(
    ("kib_a_second", "fds_a_second", "expected"),
    [(10, 0, set()), (1000, 0, {"growth"}), (0, 2, {"growth"})],
)
def test_growth(story, kib_a_second, fds_a_second, expected):
    for s in range(60):
        executor = 77, 0, 9000 + s * kib_a_second, 9 + s * fds_a_second
        story.add((0, 0), Table.SAMPLES, s * S, 0, 0, 0, 9000, 9, *executor)
    assert story.broken() == expected


@pytest.mark.parametrize(("nodes", "expected"), [(100, set()), (30, {"growth"})])
def test_descriptors_may_rise_until_every_node_has_its_links(story, nodes, expected):
    story.change_plan(store_nodes=nodes)
    for s in range(60):
        story.add((0, 0), Table.SAMPLES, s * S, 0, 0, 0, 9000, 9, 77, 0, 9000, 9 + 3 * s)
    assert story.broken() == expected


def test_growth_that_lasts_only_as_long_as_the_fault(story):
    story.fault("5 pause node:0 for=20")
    for s in range(60):
        kib = 9000 + (s * 4000 if s < 25 else 0)
        story.add((0, 0), Table.SAMPLES, s * S, 0, 0, 0, 9000, 9, 77, 0, kib, 9)
    assert story.broken() == {"growth"}


def test_bytes_of_the_old_generation(story):
    story.reload(2, [1], story.offload(1, [1]), generation=1, stamped=0)
    assert story.broken() == {"old_bytes"}


@pytest.mark.parametrize(("switched_s", "expected"), [(2.005, {"old_report"}), (2.02, set())])
def test_a_hit_reported_after_the_switch(story, switched_s, expected):
    story.reload(2, [1], story.offload(1, [1]))
    story.add((1, 0), Table.SWITCHES, round(switched_s * S), 1)
    assert story.broken() == expected


def test_a_write_across_a_switch(story):
    story.offload(1, [1], generation=1, on={0: {"generation": 0}})
    assert story.broken() == {"straddle"}


@pytest.mark.parametrize(("back_s", "expected"), [(19, set()), (23, {"replica_stuck"})])
def test_a_replica_that_does_not_recover(story, back_s, expected):
    story.fault("10 kill rank:0.1 for=2")
    for s in range(30):
        story.offload(s, [s], t.FAILED if 10 <= s < back_s else t.STORED)
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("members", "other_fault", "loads", "expected"),
    [
        (3, "11 pause node:1 for=10", (200, 0), set()),
        (3, "11 pause node:1 for=10", (150, 50), set()),
        (3, "20 drain node:1 for=1", (200, 0), set()),
        (3, "0 pause node:1 for=10; 12 pause etcd:0-2 for=9", (200, 0), set()),
        (3, "11 pause node:1 for=10", (320, 0), {"storm"}),
        (3, "11 pause node:1 for=10", (200, 100), {"storm"}),  # node 1 has its share back
        (3, "12 pause node:1 for=9", (200, 0), {"storm"}),  # too short to move the map
        (3, "11 partition node:1 for=10", (200, 0), {"storm"}),  # it stays in the map
        (0, "11 pause node:1 for=10", (200, 0), {"storm"}),
    ],
)
def test_a_node_carries_only_what_the_map_took_from_another(
    story, members, other_fault, loads, expected
):
    story.change_plan(store_nodes=2, etcd_members=members)
    story.fault(f"{other_fault}; 20 pause node:0 for=1")
    for s in range(20, 33):
        story.offload(s + 0.5, range(s * 200, s * 200 + 200))
    for half in range(40, 66):
        for node, load in enumerate(loads):
            slices = half * load // 2 * story.plan.ranks
            story.node(half / 2, node=node, published=half, slices_in=slices)
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("faults", "hidden_until_s"),
    [
        ("3 pause node:0 for=10", 23),
        ("3 kill node:0 for=3; 7 pause node:0 for=3", 20),  # paused before it has registered
        ("3 kill node:0 for=7; 18 pause node:1 for=1", 29),  # the return waits for node 1
        ("3 kill node:0 for=7; 21 pause node:1 for=1", 20),
        ("3 readdress node:0 for=7", 20),
        ("3 isolate node:0 for=10; 3 partition node:0 for=10", 23),
    ],
)
@pytest.mark.parametrize(("after_s", "expected"), [(-0.1, set()), (0.1, {"unreadable"})])
def test_an_evicted_nodes_blocks_may_miss_only_until_it_is_back(
    story, faults, hidden_until_s, after_s, expected
):
    story.change_plan(store_nodes=2, etcd_members=3, store_options=["--data-dir", "kept"])
    story.fault(faults)
    story.offload(0.5, [1])
    story.reload(hidden_until_s + after_s, [1])
    for node in range(2):
        story.node(50, node=node)
    assert story.broken() == expected


@pytest.mark.parametrize(
    "faults",
    [
        "7 pause node:0 for=3",
        "1 pause node:0 for=9.9",
        "1 isolate node:0 for=11",
        "1 isolate node:0 for=5; 6 pause node:0 for=4.9",
        "1 pause node:0 for=4; 6.5 pause node:0 for=4",
        "1 pause node:0 for=4; 5 pause node:1 for=4",
        "1 partition node:0 for=9",
        "1 partition rank:0.1 from=store for=9",
        "1 isolate replica:0 for=9",
        "1 kill etcd:0-2 for=9",
    ],
)
def test_a_fault_that_moves_no_range_excuses_no_miss(story, faults):
    story.change_plan(store_nodes=2, etcd_members=3)
    story.fault(faults)
    story.offload(0.5, [1])
    story.reload(13, [1])
    for node in range(2):
        story.node(50, node=node)
    assert story.broken() == {"unreadable"}


@pytest.mark.parametrize(("sampled", "expected"), [(True, {"node_unused"}), (False, set())])
def test_a_node_that_never_answers_again_is_told_from_one_never_sampled(story, sampled, expected):
    story.fault("1 kill node:0 for=1")
    if sampled:
        story.node(0.5)
    for s in range(14):
        story.offload(s + 0.5, range(s * 200, s * 200 + 200))
    assert story.broken() == expected


@pytest.mark.parametrize(("load", "expected"), [(1, set()), (0, {"node_unused"}), (1.6, {"storm"})])
def test_the_load_on_a_recovering_node(story, load, expected):
    story.fault("1 pause node:0 for=1")
    for s in range(14):
        story.offload(s + 0.5, range(s * 200, s * 200 + 200))
    for half in range(28):
        blocks = round(half * 100 * load)
        story.node(half / 2, published=blocks, slices_in=blocks * story.plan.ranks)
    assert story.broken() == expected


def two_nodes(story, faults=""):
    story.change_plan(store_nodes=2, replicas=3, capacity_bytes=100 * 512)
    if faults:
        story.fault(faults)
    for node in range(2):
        story.node(0, node=node)


def until_the_end(story):
    for node in range(2):
        story.node(50, node=node)


@pytest.mark.parametrize(
    ("faults", "excused"),
    [
        ("2 restart node:0", True),
        ("2 restart node:1", False),
        ("2 pause node:0 for=11", True),
        ("2 pause node:1 for=11", False),
        ("2 pause rank:0.1 for=11", False),
        ("2 pause rank:0.* for=11", True),
        ("2 pause rank:2.* for=11", False),
        ("2 restart rank:0.0; 2 restart rank:0.1", True),
        ("2 restart rank:2.0; 2 restart rank:2.1", False),
        ("2 pause rank:0.* for=6; 8 pause node:1 for=6", False),
    ],
)
@pytest.mark.parametrize("rule", ["unreadable", "unmatched"])
def test_only_a_loss_of_its_own_node_or_writer_excuses_a_miss(story, faults, excused, rule):
    two_nodes(story, faults)
    story.offload(1, [1], node=0)
    if rule == "unreadable":
        story.reload(30, [1], node=0)
    else:
        story.match(30, [1], 0)
    until_the_end(story)
    assert story.broken() == (set() if excused else {rule})


@pytest.mark.parametrize(("evicting", "expected"), [(0, set()), (1, {"unreadable"})])
def test_only_its_own_nodes_evictions_excuse_a_miss(story, evicting, expected):
    two_nodes(story)
    story.offload(1, [1], node=0)
    story.reload(30, [1], node=0)
    for at_s in (9, 50):
        story.node(at_s, node=evicting, evicted=500, slices_in=1500)
        story.node(at_s, node=1 - evicting)
    assert story.broken() == expected


def test_a_match_may_miss_what_hung_on_a_lost_part_of_its_prefix(story):
    two_nodes(story, "3 restart node:1")
    story.offload(1, [1], node=1)
    story.match(2, [1, 2], 1, node=1, request=90, replica=0)
    story.offload(2, [2], node=0, request=90)
    story.match(30, [1, 2], 1)
    until_the_end(story)
    assert story.broken() == set()


@pytest.mark.parametrize(
    ("fault", "excused"),
    [("node:0", True), ("rank:0.1", True), ("node:1", False), ("rank:2.1", False)],
)
def test_a_match_is_judged_during_a_fault_elsewhere(story, fault, excused):
    two_nodes(story, f"1.005 pause {fault} for=5")
    story.offload(1, [1], node=0)
    story.match(3, [1], 0)
    until_the_end(story)
    assert story.broken() == (set() if excused else {"unmatched"})


@pytest.mark.parametrize(
    ("back", "other_fault", "expected"),
    [
        ((0, 1), "", set()),
        ((0,), "", {"node_unused"}),
        ((), "; 5 pause rank:0.1 for=1", {"node_unused"}),
        ((0,), "; 5 pause rank:1.1 for=1", set()),
    ],
)
def test_each_replica_must_place_keys_on_a_healed_node(story, back, other_fault, expected):
    two_nodes(story, "1 pause node:0 for=1" + other_fault)
    for n in range(240):
        replica = n % 2
        node = n // 2 % 2 if replica in back else 1
        story.offload(1 + n / 20, [n], node=node, replica=replica)
    story.node(3, published=5)  # a backlog proves nothing
    story.node(11, published=9)
    assert story.broken() == expected


@pytest.mark.parametrize("skew_ms", [0, 100])
@pytest.mark.parametrize(("request_number", "expected"), [(90, {"unmatched"}), (91, set())])
def test_the_offload_that_follows_a_miss_is_not_its_rival(story, skew_ms, request_number, expected):
    two_nodes(story, "2.5 pause node:1 for=3")
    story.offload(1, [1], node=0)
    story.match(3, [1], 0, request=90, on={2: {"took": 0.05}})
    story.offload(3.02, [1], node=1, replica=1, request=request_number, on={2: {"at": 3.06}})
    until_the_end(story)
    assert story.broken(skew_ms) == expected
