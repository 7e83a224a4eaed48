"""Each rule of the audit fires on a doctored record, and a fault excuses only what it touches."""

import pytest

from audit.check import RULES, check
from audit.rank import DAMAGED, slice_of, write_in

RANKS = 3
BLOCK, CHAIN, NODE = 7, [300, 301], 1
WRITE, REWRITE, READ, MISS, OFFLOAD, MATCH, RELOAD = range(1, 8)
RIVAL = 1.0001


def name(write, block):
    """As an exact key has it."""
    return 1000 * write + block


class Story:
    """A right record: a plain key is offloaded twice and read, and a chain is stored and found.
    Both reloads are by exact keys."""

    def __init__(self):
        self.events = []
        sizes = {"ranks": RANKS, "slice_bytes": 100, "capacity": 100_000, "node_mbit": 0}
        sizes |= {"machines": RANKS, "disk": 0, "shrinks": 1}
        self.add("setup", 0, store="list", nodes=2, addresses=["a", "b"], evicts=False, **sizes)
        self.call(WRITE, "offload", [BLOCK], "s")
        self.call(REWRITE, "offload", [BLOCK], "h", writes=[WRITE])
        self.call(READ, "reload", [BLOCK], "h", writes=[WRITE])
        self.call(MISS, "match", CHAIN, "mm")
        self.call(OFFLOAD, "offload", CHAIN, "ss", source=MISS)
        self.add("saved", 101, began=80, op=MISS, blocks=CHAIN, places=[NODE] * 2)
        self.call(MATCH, "match", CHAIN, "hh", writes=[OFFLOAD] * 2)
        self.call(RELOAD, "reload", CHAIN, "hh", source=MATCH, writes=[OFFLOAD] * 2)
        self.add("closing", 1000)

    def add(self, event, t, **fields):
        self.events.append({"e": event, "t": t, **fields})

    def call(self, op, kind, blocks, verdicts, source=None, **got):
        """Operation n takes place at 20 n seconds."""
        t, places = 20 * op, [NODE] * len(blocks)
        plain = {"replica": 0, "deadline_s": None, "twist": None, "recalls": None}
        self.add("call", t, op=op, kind=kind, blocks=blocks, source=source, **plain)
        got |= {"verdicts": verdicts, "reasons": [], "keys": "k", "exact": "e", "places": places}
        writes = got.get("writes") or [op if verdict == "s" else None for verdict in verdicts]
        names = [write and name(write, block) for write, block in zip(writes, blocks, strict=True)]
        got |= {"names": names, "hit_names": list(filter(None, names))}
        sent = {"generation": "g0", "places": source and places, "asked": names}
        for rank in range(RANKS):
            self.add("sent", t, op=op, rank=rank, **sent)
            self.add("done", t + 0.01, op=op, rank=rank, **got)

    def change(self, event, op=None, rank=None, **fields):
        for each in self.events:
            if (each["e"], each.get("op")) == (event, op) and rank in (None, each.get("rank")):
                each.update(fields)
                if "verdicts" in fields and "names" not in fields:
                    pairs = zip(each["names"], each["verdicts"], strict=True)
                    each["names"] = [(n or 1) if v in "sh" else None for n, v in pairs]
                    each["hit_names"] = list(filter(None, each["names"]))

    def drop(self, op, rank, *names):
        gone = [(name, op, rank) for name in names]
        self.events = [e for e in self.events if (e["e"], e.get("op"), e.get("rank")) not in gone]

    def fail(self, op, reason):
        blocks = 1 if op <= READ else 2
        verdicts = ("f" if op in (WRITE, REWRITE, OFFLOAD) else "m") * blocks
        self.change("done", op, verdicts=verdicts, reasons=[reason], writes=[None] * blocks)

    def fault(self, t, what="pause node", replica=None, ranks=(), node=None, **more):
        self.add("fault", t, end=t + 1, what=what, replica=replica, ranks=ranks, node=node)
        self.events[-1] |= {
            "loses": None,
            "changes_map": False,
            "cuts": True,
            "restarts": False,
        } | more

    def rival(self):
        """A second write of the plain key, at the same time as the first."""
        self.call(RIVAL, "offload", [BLOCK], "s")

    def flagged(self):
        return {flag["rule"] for flag in check(self.events)[1] if not flag["stalled"]}


WHO = {"replica": 0, "rank": 0}
DOCTORED = {
    "damaged": lambda s: s.change("done", READ, 1, writes=[DAMAGED]),
    "mixed": lambda s: (s.rival(), s.change("done", READ, 1, writes=[RIVAL])),
    "not_stored": lambda s: s.fail(WRITE, "cancelled"),
    "other_write": lambda s: (s.rival(), s.change("done", READ, writes=[RIVAL])),
    "unnamed": lambda s: s.change("done", OFFLOAD, names=[None, None]),
    "other_exact_keys": lambda s: s.change("done", WRITE, 1, exact="other"),
    "served_withdrawn": lambda s: s.add("repeated", 21, op=WRITE, **WHO),
    "invented": lambda s: s.change("done", MISS, verdicts="hm"),
    "lost_block": lambda s: s.fail(RELOAD, "absent"),
    "lost_prefix": lambda s: s.change("done", MATCH, verdicts="hm"),
    "disagreed": lambda s: s.change("done", WRITE, 2, verdicts="f"),
    "outvoted": lambda s: s.drop(WRITE, 1, "sent", "done"),
    "guessed": lambda s: s.change("done", WRITE, 2, verdicts="u"),
    "no_completion": lambda s: s.drop(WRITE, 1, "done"),
    "stayed_frozen": lambda s: s.fault(30, "pause executors", 0, [0, 1], end=32.1),
    "slow_call": lambda s: s.add("slow", 30, call="poll", wall=0.002, slept=True, **WHO),
    "memory_grew": lambda s: [s.add("memory", t, pid=9, bytes=t << 27) for t in (1, 2)],
    "old_weights": lambda s: s.change("sent", READ, generation="g1"),
    "across_switch": lambda s: s.add("switched", 130, began=129, left_open=0, **WHO),
    "not_recovered": lambda s: s.add("stats", 30, ready=False, sick=[], generation="g0", **WHO),
    "work_failed": lambda s: s.fail(WRITE, "overloaded"),
    "taken_for_sick": lambda s: s.add("stats", 30, ready=True, sick=["a"], **WHO),
    "blamed_two_nodes": lambda s: [
        (s.fail(op, "node_unhealthy"), s.fault(20 * op, node=node))
        for op, node in [(WRITE, 0), (READ, 1)]
    ],
    "other_keys": lambda s: s.change("done", MATCH, 1, keys="other"),
    "hit_after_miss": lambda s: s.change("done", MATCH, verdicts="mh"),
    "missed_deadline": lambda s: (
        s.change("call", WRITE, deadline_s=0.01),
        s.change("done", WRITE, t=21),
    ),
    "spoiled_by_deadline": lambda s: (
        s.change("call", MISS, deadline_s=0.01),
        s.change("done", MISS, places=None),
    ),
    "served_retired": lambda s: s.add("retire", 130, generation="g0", confirmed=131),
    "slot_touched": lambda s: s.add("touched", 30, slot=3),
    "raised": lambda s: s.add("raised", 30, error="ValueError"),
}


def test_a_right_record_has_no_flag():
    assert Story().flagged() == set()


@pytest.mark.parametrize("rule", [rule.__name__ for rules in RULES.values() for rule in rules])
def test_each_rule_fires(rule):
    story = Story()
    DOCTORED[rule](story)
    assert rule in story.flagged()


@pytest.mark.parametrize(
    ("fault", "excused"),
    [
        ({"t": 139, "node": NODE}, True),
        ({"t": 139, "node": NODE, "replica": 0}, True),
        ({"t": 139, "replica": 0, "ranks": [2]}, True),
        ({"t": 128, "node": NODE}, False),
        ({"t": 141, "node": NODE}, False),
        ({"t": 139, "node": 0}, False),
        ({"t": 139, "node": NODE, "replica": 1}, False),
        ({"t": 139, "replica": 1, "ranks": [2]}, False),
        ({"t": 139, "what": "kill etcd"}, False),
        ({"t": 139, "what": "overload"}, False),
    ],
)
def test_only_a_recent_fault_of_its_own_excuses_an_operation(fault, excused):
    story = Story()
    story.fail(RELOAD, "node_unhealthy")
    story.fault(**fault)
    assert ("work_failed" not in story.flagged()) == excused


@pytest.mark.parametrize(
    ("node", "loses", "excused"), [(NODE, "all", True), (NODE, "recent", False), (0, "all", False)]
)
def test_only_the_loss_of_its_own_node_excuses_a_miss(node, loses, excused):
    story = Story()
    story.fail(MATCH, "absent")
    story.fail(RELOAD, "absent")
    story.fault(105, "kill node", node=node, loses=loses)
    assert story.flagged() == (set() if excused else {"lost_block", "lost_prefix"})


@pytest.mark.parametrize(("ranks", "excused"), [([1], False), ([1, 2], True)])
def test_only_a_rank_without_a_majority_may_wait(ranks, excused):
    story = Story()
    story.change("done", WRITE, 0, t=22.5)
    story.fault(20, "pause ranks", replica=0, ranks=ranks)
    assert ("no_completion" not in story.flagged()) == excused


@pytest.mark.parametrize(("fault_s", "excused"), [(21.5, True), (22.5, False)])
def test_a_fault_excuses_no_wait_that_was_too_long_already(fault_s, excused):
    story = Story()
    story.change("done", WRITE, t=23)
    story.fault(fault_s, node=NODE)
    assert ("no_completion" not in story.flagged()) == excused


@pytest.mark.parametrize(("replica", "excused"), [(0, True), (1, False)])
def test_a_stall_sets_aside_only_its_own_replicas_failures(replica, excused):
    story = Story()
    story.fail(REWRITE, "peer_late")
    story.change("done", READ, writes=[DAMAGED])
    story.add("stall", 40.5, start=39.9, of="rank", replica=replica)
    assert story.flagged() == ({"damaged"} if excused else {"damaged", "work_failed"})


def test_a_block_that_is_there_is_not_stored_again():
    story = Story()
    story.change("done", REWRITE, verdicts="s", names=[name(REWRITE, BLOCK)])
    assert story.flagged() == {"lost_block"}


@pytest.mark.parametrize(
    ("twist", "began", "excused"), [("skip", 39, True), (None, 39, False), ("skip", 20, False)]
)
def test_only_a_recent_troubled_rival_excuses_a_failure(twist, began, excused):
    story = Story()
    story.fail(REWRITE, "rival_write")
    story.change("call", WRITE, twist=twist)
    story.change("sent", WRITE, t=began)
    story.change("done", WRITE, t=41)
    assert ("work_failed" not in story.flagged()) == excused


@pytest.mark.parametrize(("generation", "excused"), [("g0", True), ("g1", False)])
def test_a_retirement_excuses_only_its_own_generation(generation, excused):
    story = Story()
    story.fail(RELOAD, "absent")
    story.add("retire", 130, generation=generation, confirmed=None)
    assert (story.flagged() == set()) == excused


@pytest.mark.parametrize(("evicted", "until_s"), [(False, 135), (True, 125), (True, 135)])
def test_an_evicted_node_hides_its_blocks_only_until_etcd_can_take_it_back(evicted, until_s):
    story = Story()
    story.fail(RELOAD, "absent")
    story.fault(102, "kill node", node=NODE, changes_map=evicted, end=111)
    story.fault(112, "kill etcd", end=until_s)
    assert story.flagged() == (set() if (evicted, until_s) == (True, 135) else {"lost_block"})


@pytest.mark.parametrize("by_exact_key", [True, False])
def test_a_move_excuses_no_other_write_for_an_exact_key(by_exact_key):
    """K394: the address led to a spare, which took a second write, and then back."""
    story = Story()
    story.fault(105, "move", node=NODE, to="spare")
    story.call(5.5, "offload", CHAIN, "ss", source=MISS)
    story.fault(115, "move", node=NODE, to="first")
    asked = [name(5.5, block) for block in CHAIN] if by_exact_key else [None] * 2
    story.change("sent", RELOAD, asked=asked)
    assert story.flagged() == ({"other_write"} if by_exact_key else set())


@pytest.mark.parametrize(
    ("second_move", "excused"),
    [
        ({"to": "first"}, False),
        ({"to": "spare"}, True),
        ({"to": "first", "cuts": False}, True),
        ({"to": "first", "cuts": False, "restarts": True}, False),
    ],
)
def test_a_machine_that_gets_its_address_back_has_its_blocks(second_move, excused):
    story = Story()
    story.fail(RELOAD, "absent")
    story.fault(103, "move", node=NODE, to="spare")
    story.fault(106, "move", node=NODE, **second_move)
    assert story.flagged() == (set() if excused else {"lost_block"})


@pytest.mark.parametrize(
    ("reader", "restarts", "excused"), [(0, False, False), (1, False, True), (1, True, False)]
)
def test_an_old_link_excuses_only_another_replica_until_they_restart(reader, restarts, excused):
    story = Story()
    story.fail(RELOAD, "absent")
    story.change("call", RELOAD, replica=reader)
    story.fault(65, "move", node=NODE, to="spare", cuts=False)
    story.fault(67, "move", node=0, to="spare", restarts=restarts)
    assert story.flagged() == (set() if excused else {"lost_block"})


@pytest.mark.parametrize(
    "fault",
    [{"what": "kill ranks", "replica": 0, "ranks": [0, 1]}, {"node": NODE, "loses": "recent"}],
)
@pytest.mark.parametrize("exact", [True, False])
@pytest.mark.parametrize("drained", [True, False])
def test_a_lost_verdict_excuses_no_exact_key_though_the_map_has_changed(fault, exact, drained):
    story = Story()
    story.fail(RELOAD, "absent")
    story.fault(100.5, **fault)
    if not exact:
        story.change("sent", RELOAD, asked=[None, None])
    if drained:
        story.add("change", 110, what="drain and join", node=0, end=115)
    assert story.flagged() == ({"lost_block"} if exact else set())


@pytest.mark.parametrize(("backup_s", "excused"), [(99, True), (101, True), (104, False)])
def test_a_restored_node_has_what_was_stored_before_its_backup(backup_s, excused):
    story = Story()
    story.fail(RELOAD, "absent")
    story.fault(106, "restore node", node=NODE, backup=backup_s)
    assert story.flagged() == (set() if excused else {"lost_block"})


def test_a_hit_of_a_match_is_the_write_that_its_offload_named():
    story = Story()
    story.call(5.0001, "offload", CHAIN, "ss", source=MISS)
    story.change("done", RELOAD, writes=[5.0001] * 2, names=[name(5.0001, b) for b in CHAIN])
    assert story.flagged() == {"other_write"}


@pytest.mark.parametrize(
    ("fault", "flagged"),
    [
        ({"t": 21, "node": NODE}, True),
        ({"t": 21, "node": NODE, "end": 55}, False),
        ({"t": 21, "what": "kill ranks", "replica": 0, "ranks": [0]}, False),
        ({"t": 30, "what": "kill ranks", "replica": 0, "ranks": [0]}, True),
        ({"t": 30, "what": "restore node", "node": NODE, "backup": 20.5}, True),
    ],
)
def test_a_withdrawn_write_is_served_only_until_its_nodes_can_have_been_told(fault, flagged):
    story = Story()
    story.add("repeated", 21, op=WRITE, **WHO)
    story.fault(**fault)
    assert ("served_withdrawn" in story.flagged()) == flagged


def test_a_write_that_one_rank_has_reported_stored_is_no_rival():
    story = Story()
    story.change("done", WRITE, 2, t=61)
    story.fail(READ, "rival_write")
    assert {"lost_block", "work_failed"} <= story.flagged()


def test_a_slice_names_its_write_only_if_it_is_whole_and_in_its_place():
    first, second = slice_of(1, BLOCK, 0, 100), slice_of(2, BLOCK, 0, 100)
    assert write_in(first, BLOCK, 0) == 1
    assert write_in(first[:90] + second[90:], BLOCK, 0) == DAMAGED
    assert write_in(first, BLOCK, 1) == write_in(first, BLOCK + 1, 0) == DAMAGED


NO_EXCUSES = {
    "another replica died": lambda s: s.fault(99, "kill ranks", replica=1, ranks=[0, 1]),
    "its node was back before": lambda s: s.fault(90, "kill node", node=NODE, loses="all"),
    "a drain": lambda s: s.add("change", 135, what="drain and join", node=NODE, end=145),
    "a new address": lambda s: s.fault(120, "readdress node", node=NODE, changes_map=True),
    "an outage of etcd": lambda s: s.fault(135, "kill etcd", end=145),
    "a rival": lambda s: s.call(6.9999, "offload", CHAIN, "ff", source=MISS),
    "a stall": lambda s: s.add("stall", 141, start=139, of="executor", replica=0),
    "a deadline": lambda s: s.change("call", RELOAD, deadline_s=5),
}


@pytest.mark.parametrize("excuse", NO_EXCUSES)
def test_what_no_promise_names_excuses_no_lost_block(excuse):
    story = Story()
    story.fail(RELOAD, "absent")
    NO_EXCUSES[excuse](story)
    assert "lost_block" in story.flagged()


def test_what_was_written_before_a_prefix_does_not_excuse_its_eviction():
    story = Story()
    story.change("done", MATCH, verdicts="hm")
    story.change("setup", evicts=True, capacity=10_000)
    assert "lost_prefix" in story.flagged()


@pytest.mark.parametrize(
    ("node", "shrinks", "excused"), [(NODE, 1, True), (0, 1, False), (NODE, 1.4, False)]
)
def test_only_what_its_own_node_took_in_excuses_an_eviction(node, shrinks, excused):
    story = Story()
    story.fail(MATCH, "absent")
    story.fail(RELOAD, "absent")
    story.change("setup", evicts=True, capacity=30_000, shrinks=shrinks)
    story.call(5.5, "offload", list(range(400, 410)), "s" * 10, source=MISS)
    story.change("sent", 5.5, places=[node] * 10)
    assert story.flagged() == (set() if excused else {"lost_block", "lost_prefix"})


@pytest.mark.parametrize("control_was_slow", [True, False])
def test_a_rare_slow_call_is_set_aside_only_if_a_plain_loop_was_slow_too(control_was_slow):
    story = Story()
    for op in range(10, 400):
        story.call(op, "lookup", [500], "m")
    for call in ["poll", *["control"] * control_was_slow]:
        story.add("slow", 30, call=call, wall=0.002, slept=False, **WHO)
    assert story.flagged() == (set() if control_was_slow else {"slow_call"})


EVERYONE = list(range(RANKS))


@pytest.mark.parametrize("machines", [1, RANKS])
def test_on_one_machine_no_death_excuses_undecided_or_a_lost_verdict(machines):
    story = Story()
    story.change("setup", machines=machines)
    story.change("done", OFFLOAD, 2, verdicts="uu")
    story.fault(100, "kill executors", 0, EVERYONE)
    story.fail(MATCH, "absent")
    assert story.flagged() == ({"guessed", "lost_prefix"} if machines == 1 else set())


def test_frozen_executors_excuse_no_undecided():
    story = Story()
    story.change("done", OFFLOAD, 2, verdicts="uu")
    story.fault(100, "pause executors", 0, EVERYONE, end=101.2)
    assert "guessed" in story.flagged()


@pytest.mark.parametrize("machines", [1, RANKS])
def test_no_rank_may_wait_for_its_frozen_executor(machines):
    story = Story()
    story.change("setup", machines=machines)
    story.change("done", RELOAD, t=142.5)
    story.fault(140, "pause executors", 0, EVERYONE[::machines], end=141.9)
    assert story.flagged() == {"no_completion"}


REBOOT = {"what": "reboot node", "node": NODE, "loses": "all"}
HANG = {"what": "hang disk", "disk": NODE, "end": 200}


@pytest.mark.parametrize(
    ("faults", "disk", "excused"),
    [
        ({106: REBOOT}, 1 << 20, False),
        ({106: REBOOT}, 0, True),
        ({106: REBOOT}, 20_000, True),  # which the chain itself half fills
        ({104: REBOOT}, 1 << 20, True),
        ({135: REBOOT}, 1 << 20, True),
        ({90: HANG}, 1 << 20, False),
        ({106: REBOOT, 130: HANG}, 1 << 20, True),
        ({106: REBOOT, 130: HANG | {"disk": 0}}, 1 << 20, False),
    ],
)
def test_a_block_may_be_lost_only_with_both_its_copies(faults, disk, excused):
    story = Story()
    story.change("setup", disk=disk)
    story.fail(RELOAD, "absent")
    for t, fault in faults.items():
        story.fault(t, **fault)
    assert story.flagged() == (set() if excused else {"lost_block"})


@pytest.mark.parametrize("op", [REWRITE, RELOAD])
def test_a_sick_disk_excuses_no_failure_of_work_that_needs_only_memory(op):
    story = Story()
    story.change("setup", disk=1 << 20)
    story.fault(30, **HANG)
    story.fail(op, "overloaded")
    assert "work_failed" in story.flagged()
