"""Each rule of the audit of terms fires on a doctored record, and only the right faults excuse."""

import pytest

from audit.rank import DAMAGED
from audit.terms.rank import shard_of, write_in, writes_in_file
from audit.terms.rig import OLD_REPLICA
from audit.terms.rules import RULES, check

BLOCK, NAME, WRITE, READ = 7, 70, 1, 2


class Story:
    """A right record: a block is stored at 10 s, and read by its exact key at 100 s."""

    def __init__(self, evicts=False, previous="", **terms):
        self.events = []
        self.add("setup", 0, evicts=evicts, previous=previous, racks=3, sealed=False, skew_s=0)
        self.write = self.call(WRITE, 10, "offload", "s", **terms)
        self.read = self.call(READ, 100, "reload", "h")
        self.add("closing", 1000)

    def add(self, event, t, **fields):
        self.events.append({"e": event, "t": t, **fields})
        return self.events[-1]

    def call(self, op, t, kind, verdict, took_s=0.01, tenant="acme", replica=0, **terms):
        """Returns its two ranks' reports."""
        keys = {"blocks": [BLOCK], "asked": [NAME if kind == "reload" else None], "plain": False}
        self.add("call", t, op=op, kind=kind, replica=replica, tenant=tenant, terms=terms, **keys)
        got = {"verdicts": verdict, "retained": ["retain_s" in terms], "writes": [[WRITE]]}
        got["names"] = [NAME if verdict in "sh" and kind != "peek" else None]
        got["reasons"] = {"m": ["absent"], "f": ["no_second_copy"]}.get(verdict, [])
        for rank in range(2):
            self.add("sent", t, op=op, rank=rank)
        return [self.add("done", t + took_s, op=op, rank=rank, **got) for rank in range(2)]

    def outlasted(self, op, t, reason="outlasts", **more):
        for report in self.call(op, t, "offload", "f", **more):
            report["reasons"] = [reason]

    def erase(self, t, status=0, tenant="acme"):
        self.add("command", t, words=["erase", tenant], end=t + 1, status=status)

    def fault(self, t, end, rack=0, loses=None):
        where = {"nodes": [rack], "racks": [rack], "replica": None}
        self.add("fault", t, what="kill", end=end, loses=loses, **where)

    def fired(self):
        return set(check(self.events)[0]["flags"])


def leave_bytes(story):
    story.erase(200)
    story.add("scan", 203, began=202, file="kvpact.disk", writes=[WRITE])


def expire_before_the_read(story):
    (write,) = [each for each in story.events if each["e"] == "call" and each["op"] == WRITE]
    write["terms"]["expire_s"] = 89


def exceed_quota(story):
    story.add("command", 1, words=["quota", "other", "5"], end=2, status=0)
    story.add("tenants", 50, tenants=[{"name": "other", "used_bytes": 6, "disk_bytes": 0}])


DOCTORED = [
    ("wrong_bytes", lambda s: s.read[0].update(writes=[[DAMAGED]])),
    ("wrong_bytes", lambda s: s.read[1].update(writes=[[WRITE, READ]])),
    ("invented", lambda s: s.call(3, 50, "peek", "h", tenant="other")),
    ("invented", lambda s: s.call(3, 50, "match", "h", tenant=None)),
    ("disagreed", lambda s: s.write[1].update(retained=[True])),
    ("served_erased", lambda s: s.erase(50)),
    ("left_bytes", leave_bytes),
    ("legible", lambda s: s.add("scan", 50, began=49, file="kvpact.disk", writes=[])),
    ("served_expired", expire_before_the_read),
    ("confirmed_wrongly", lambda s: s.call(3, 50, "offload", "h", expire_s=60)),
    ("outlasted_wrongly", lambda s: s.outlasted(3, 5, expire_s=60)),
    ("over_quota", exceed_quota),
    ("lost_block", lambda s: s.call(3, 50, "reload", "m")),
    ("lost_prefix", lambda s: s.call(3, 50, "match", "m")),
    ("lost_prefix", lambda s: s.call(3, 50, "peek", "m")),
    ("not_repaired", lambda s: s.add("repair", 50, short={"a": 1})),
    ("evicted_majority", lambda s: s.add("majority", 50, shares={"a": None})),
    ("waited_wrongly", lambda s: s.call(3, 1, "match", "m", took_s=3, wait_s=4)),
    ("waited_wrongly", lambda s: s.call(3, 9, "match", "h", took_s=4, wait_s=4)),
    ("work_failed", lambda s: s.call(3, 50, "offload", "f", copies=2)),
    ("not_stored_elsewhere", lambda s: (s.fault(40, 60), s.call(3, 50, "offload", "f"))),
    ("taken_for_sick", lambda s: s.add("stats", 50, replica=0, sick=["10.0.10.2:7400"])),
    ("command_failed", lambda s: s.erase(50, status=1)),
    ("raised", lambda s: s.add("raised", 50, error="a node ended")),
]


def test_a_right_record_passes():
    story = Story(retain_s=200, expire_s=300, copies=2)
    story.erase(5)
    story.erase(50, tenant="other")
    story.call(3, 9, "match", "h", took_s=1.1, wait_s=4)
    story.call(4, 311, "reload", "m")
    assert not story.fired()


@pytest.mark.parametrize(("rule", "doctor"), DOCTORED)
def test_a_rule_fires(rule, doctor):
    doctor(story := Story())
    assert story.fired() == {rule}


def test_every_rule_is_tried():
    assert {rule for rule, _ in DOCTORED} == {rule.__name__ for rule in RULES}


@pytest.mark.parametrize(
    ("terms", "faults", "is_owed"),
    [
        ({}, [], False),
        ({"retain_s": 100}, [], False),
        ({"retain_s": 300}, [], True),
        ({"retain_s": 300, "expire_s": 150}, [], False),
        ({"retain_s": 300}, [(120, 130)], True),
        ({"retain_s": 300}, [(120, 300)], False),
        ({"retain_s": 300}, [(120, 130, 0, "all")], False),
        ({"retain_s": 300}, [(120, 130, 0, "memory")], True),
        ({"retain_s": 300, "copies": 2}, [(120, 300, 0, "all")], True),
        ({"retain_s": 300, "copies": 2}, [(199, 300, 0, "all")], False),
        ({"retain_s": 300, "copies": 2}, [(120, 130, 0, "all"), (170, 300, 1, "all")], True),
        ({"retain_s": 300, "copies": 2}, [(120, 300, 0, "all"), (170, 300, 1, "all")], False),
    ],
)
def test_what_a_full_store_owes(terms, faults, is_owed):
    story = Story(evicts=True, **terms)
    story.call(3, 200, "reload", "m")
    for fault in faults:
        story.fault(*fault)
    assert story.fired() == ({"lost_block"} if is_owed else set())


@pytest.mark.parametrize(
    ("first_s", "second_s", "is_right"),
    [(None, 60, True), (300, 259, True), (300, 261, False), (300, 300, False)],
)
def test_only_a_write_that_ends_later_outlasts_a_call(first_s, second_s, is_right):
    story = Story(**{"expire_s": first_s} if first_s else {})
    story.outlasted(3, 50, expire_s=second_s)
    assert story.fired() == (set() if is_right else {"outlasted_wrongly"})


def test_another_calls_expiry_excuses_no_miss():
    story = Story()
    story.outlasted(3, 150, expire_s=0)
    story.call(4, 200, "reload", "m")
    assert story.fired() == {"lost_block"}


def test_dates_that_agree_excuse_no_refusal():
    story = Story()
    story.outlasted(3, 50, "clock", expire_s=60)
    assert story.fired() == {"work_failed"}


@pytest.mark.parametrize(
    ("upgraded_s", "expire_s", "fired"),
    [(500, 60, set()), (500, 49, {"served_expired"}), (20, 60, {"confirmed_wrongly"})],
)
def test_an_old_replica_shortens_until_the_upgrade(upgraded_s, expire_s, fired):
    story = Story(previous="python")
    story.add("command", upgraded_s - 1, words=["upgrade"], end=upgraded_s, status=0)
    story.call(3, 50, "offload", "h", replica=OLD_REPLICA, expire_s=expire_s)
    assert story.fired() == fired


def test_a_second_rack_may_go_after_a_repair():
    story = Story(copies=2)
    story.fault(120, 300, 0, "all")
    story.add("made_good", 160)
    story.fault(170, 290, 1, "all")
    story.call(3, 200, "reload", "m")
    assert story.fired() == {"lost_block"}


def test_a_shard_names_its_write_in_every_part(tmp_path):
    data = shard_of(5, BLOCK, 1, 2048)
    assert write_in(data, BLOCK, 1) == 5
    assert write_in(data, BLOCK, 2) == DAMAGED
    assert write_in(data[:2000] + shard_of(6, BLOCK, 1, 2048)[2000:], BLOCK, 1) == DAMAGED
    (path := tmp_path / "blocks").write_bytes(bytes(1400) + data[1400:])
    assert writes_in_file(path) == {5}
