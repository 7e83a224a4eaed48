"""Builds histories by hand, through the same recorder that a rank writes."""

import math
import os
from collections import defaultdict

import msgspec
import numpy as np
import pytest

from kvpact.harness.checks import check_history
from kvpact.harness.checks.shrink import shrink
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History, Life
from kvpact.harness.history.places import Owners
from kvpact.harness.history.tables import DTYPES, Recorder, Table, read_tables
from kvpact.harness.load.recording import CAUSES
from kvpact.harness.plan import Plan
from kvpact.harness.workloads import Chat
from kvpact.linux import memfd_create

PLAN = Plan(
    name="test",
    workload=Chat(seed=0, blocks_per_s=100),
    replicas=2,
    ranks=3,
    slice_bytes=64,
    slots=128,
    seconds=60,
    store_nodes=1,
    capacity_bytes=64 * 3 * 4,
)


def us(seconds):
    return round(seconds * 1e6)


def stamp_of(write):
    return t.NO_STAMP if write is None else write + (1 << 50)


class Story:
    """Operations happen on every rank alike, but for the changes given in `on[rank]`."""

    def __init__(self):
        self.plan, self.faults, self.crashes, self.dead = PLAN, [], [], set()
        self._cores, self.owners = [], []
        self._rows, self._nodes, self._next_id = defaultdict(list), [], 0

    def offload(self, at, keys, verdict=t.STORED, replica=0, **more):
        """Returns the number of each block's write."""
        op_id = self._operation(t.OFFLOAD, at, keys, verdict, replica, **more)
        return [self.plan.first_write(replica, op_id) + n for n in range(len(keys))]

    def reload(self, at, keys, writes=(), replica=1, **more):
        verdict = t.HIT if writes else t.MISS
        more.setdefault("cause", "" if writes else "absent")
        self._operation(t.RELOAD, at, keys, verdict, replica, writes=writes, **more)

    def match(self, at, keys, hits, replica=1, **more):
        verdicts = [t.HIT] * hits + [t.MISS] * (len(keys) - hits)
        more.setdefault("cause", "absent")
        self._operation(t.MATCH, at, keys, verdicts, replica, **more)

    def _operation(self, kind, at, keys, verdict, replica, on=None, **common):
        self._next_id += 1
        for rank in range(self.plan.ranks):
            fields = {"at": at, "keys": keys, "verdict": verdict} | common
            fields |= (on or {}).get(rank, {})
            if fields["keys"]:
                self._on_rank((replica, rank), kind, **fields)
        return self._next_id

    def _on_rank(
        self, who, kind, at, keys, verdict, took=0.01, generation=0, cause="", writes=(), **more
    ):
        """`more`: `stamped`, `place`, `node`, `keys_digest`, `request`, `position` and `wanted`;
        `asked`, the writes that a reload's exact keys name; and `named`, those of the completion's.
        Without `named`, only an offload that is stored and a reload that hits have exact keys."""
        op = t.op_number(kind, self._next_id)
        for key in keys:
            self.add(who, Table.KEYS, op, key, 1)
        if "node" in more:
            nodes = more["node"] if isinstance(more["node"], list) else [more["node"]]
            for node in nodes:
                self.add(who, Table.PLACES, op, len(keys) // len(nodes), 3 + 2 * node, node + 1)
        elif "place" in more:
            self.add(who, Table.PLACES, op, len(keys), more["place"])
        for write in more.get("asked", ()):
            self.add(who, Table.ASKED, op, 1, stamp_of(write))
        wanted = more.get("wanted", (0, 0 if kind == t.OFFLOAD else len(keys)))
        in_request = more.get("request", self._next_id), more.get("position", 0)
        self.add(who, Table.SUBMITS, op, us(at), 0, generation, *in_request, *wanted)
        if verdict is None:
            return
        codes = verdict if isinstance(verdict, list) else [verdict] * len(keys)
        for code in codes:
            why, retained = CAUSES.index(cause), more.get("retained", False)
            self.add(
                who, Table.VERDICTS, op, 1, code, *((why,) if code < t.STORED else (0, retained))
            )
        named = writes
        if kind == t.OFFLOAD and t.HIT not in codes:
            first = self.plan.first_write(who[0], self._next_id)
            named = [first + n if code == t.STORED else None for n, code in enumerate(codes)]
        for write in more.get("named", named):
            self.add(who, Table.NAMED, op, 1, stamp_of(write))
        refused, digest = cause.startswith("refused"), more.get("keys_digest", 0)
        self.add(who, Table.REPORTS, op, us(took), refused, generation, digest)
        for position, (key, write) in enumerate(zip(keys, writes, strict=False)):
            origin = more.get("stamped", generation)
            self.add(who, Table.READS, op, position, 1, write - key, origin)

    def add(self, who, table, *values):
        self._rows[who].append((table, *values))

    def node(self, at, **counts):
        row = np.zeros((), DTYPES[Table.NODES])
        for name, value in (counts | {"at_us": us(at)}).items():
            row[name] = value
        self._nodes.append(row)

    def cores(self, busy=lambda at_s: 0.3, machine=0):
        """Samples for the whole run. Where `busy` gives None, the machine stood still."""
        before = 0
        for at_us in range(250_000, us(self.plan.seconds) + 1, 250_000):
            if (share := busy(at_us / 1e6)) is not None:
                self._cores.append((at_us, machine, at_us - before, round(1000 * share)))
                before = at_us

    def fault(self, text):
        self.faults += read_schedule(text, self.plan)

    def change_plan(self, **fields):
        self.plan = msgspec.structs.replace(self.plan, **fields)

    def history(self):
        lives = [
            Life(replica, rank, (replica, rank) not in self.dead, self._tables((replica, rank)))
            for replica in range(self.plan.replicas)
            for rank in range(self.plan.ranks)
        ]
        nodes = np.array(self._nodes, DTYPES[Table.NODES])
        history = History(self.plan, [""], CAUSES, lives, nodes, self.faults, self.crashes)
        history.cores = np.array(self._cores, DTYPES[Table.CORES])
        history.owners = self.owners or [
            Owners(-math.inf, math.inf, [*range(self.plan.store_nodes)])
        ]
        return history

    def _tables(self, who):
        with os.fdopen(memfd_create("recorder"), "r+b") as file:
            recorder = Recorder(file.fileno())
            for row in self._rows[who]:
                recorder.add(*row)
            recorder.flush()
            file.seek(0)
            return read_tables(file.read())

    def broken(self, clock_skew_ms=None):
        """Every story also shows that shrinking a history hides no violation, and adds none."""
        whole = broken_rules(history := self.history(), clock_skew_ms)
        assert broken_rules(shrink(history), clock_skew_ms) == whole
        return whole


def broken_rules(history, clock_skew_ms):
    findings, _ = check_history(history, clock_skew_ms)
    return {rule for rule, tally in findings.rules.items() if tally.violations}


@pytest.fixture
def story():
    return Story()


@pytest.fixture
def plan():
    return msgspec.structs.replace(PLAN, ranks=8, store_nodes=4)
