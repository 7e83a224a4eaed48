"""Joins the ranks' records into one row an operation and one row a block."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History, Life
from kvpact.harness.history.places import nodes_of
from kvpact.harness.history.tables import Rows, Table
from kvpact.harness.workloads import Tenants, Trace

Array = NDArray[Any]
NEVER_US = 1 << 36  # 19 hours, which is longer than any run
NO_WRITE = -1
UNRECORDED = -1

OPERATION = np.dtype(
    [
        (name, "i8")
        for name in (
            *("replica", "op", "kind", "generation", "start", "size", "due_us"),
            *("first_submit_us", "last_submit_us", "first_report_us", "last_report_us"),
            *("request", "position", "wanted_from", "wanted_to", "keys_digest", "retry_after_us"),
            "submitters",  # the ranks that made the call, and did not skip it
            "tenant",  # among the plan's, counted from 1
        )
    ]
)
# `write`: an offloaded block's own number, or that of the write which a reload's bytes came from.
# `place`: 0 for a plain key. Two placed keys are equal if their `key` and their `place` are.
# `home`: the place that a placed key names, or -1. `node`: that place's owner then, or NO_NODE.
# `asked`: the stamp in a reload's exact key. `named`: that in the completion's. Or NO_STAMP.
# `position`: in its operation. `count`: the blocks from there on that the row stands for.
BLOCK = np.dtype(
    [
        *(("operation", "i4"), ("verdict", "u1"), ("cause", "u1")),
        *(("key", "i8"), ("place", "i4"), ("write", "i8"), ("node", "i2")),
        *(("home", "i8"), ("asked", "i8"), ("named", "i8"), ("retained", "?")),
        *(("position", "i4"), ("count", "i4")),
    ]
)


@dataclass
class Outcomes:
    """A block's verdict is the highest code that any rank reported, so a positive one shows.

    `blocks` has a row for each block, or in a shrunk history for each stretch of them. An
    operation's `start` is its first row, and its `size` is in blocks.
    """

    operations: Rows
    blocks: Rows

    def of_blocks(self, column: str, which: Array | slice = slice(None)) -> Array:
        """A column of the operations, for each of the chosen blocks."""
        values: Array = self.operations[column][self.blocks["operation"][which]]
        return values

    def positions(self) -> Array:
        positions: Array = self.blocks["position"]
        return positions

    def rows_of(self, operation: int) -> slice:
        start, *end = self.operations["start"][operation : operation + 2]
        return slice(start, end[0] if end else None)

    def count(self, mask: Array) -> Array:
        """For each operation, how many of its blocks are in the mask."""
        operations, counts = self.blocks["operation"][mask], self.blocks["count"][mask]
        return np.bincount(operations, counts, len(self.operations)).astype(np.int64)

    def leading(self, mask: Array) -> Array:
        """For each operation, how many blocks come before its first one outside the mask."""
        leading: Array = self.operations["size"].copy()
        outside = np.flatnonzero(~mask)
        operations, firsts = np.unique(self.blocks["operation"][outside], return_index=True)
        leading[operations] = self.blocks["position"][outside[firsts]]
        return leading

    def requests(self) -> Array:
        """For each operation, a number from 0 that only the operations of its request share."""
        names = self.operations["replica"] << t.ID_BITS | self.operations["request"]
        return np.unique(names, return_inverse=True)[1]

    def after_whole_parts(self, mask: Array) -> Array:
        """For each operation, whether its request's earlier ones of that kind lie in the mask."""
        operations = self.operations
        order = np.lexsort((operations["op"], operations["replica"]))
        series = (self.requests() * len(t.KINDS) + operations["kind"])[order]
        broken = (self.count(mask) < operations["size"])[order]
        before: Array = np.cumsum(broken) - broken
        at_first_part = np.maximum.accumulate(np.where(np.diff(series, prepend=-1) != 0, before, 0))
        whole = np.empty(len(operations), bool)
        whole[order] = before == at_first_part
        return whole

    def name(self, operation: int) -> str:
        row = self.operations[operation]
        when = f"{row['first_submit_us'] / 1e6:.3f} s"
        return f"replica {row['replica']}, {t.op_name(int(row['op']))} at {when}"

    def block_name(self, block: int) -> str:
        row = self.blocks[block]
        return f"{self.name(row['operation'])}, block {row['position']} (key {row['key']})"


@dataclass
class RankRecord:
    """What one rank recorded, over all its lives, in the order of its replica's outcomes."""

    rank: int
    submitted: Array  # for each operation
    generation: Array
    keys_digest: Array  # 0 unless it completed with a verdict
    key: Array  # for each block
    verdict: Array
    write: Array
    read_generation: Array
    named: Array  # UNRECORDED if it was refused or never ended, or the history is of 0.7 or earlier


def count_up(counts: Array) -> Array:
    """0 to count - 1, for each count in turn."""
    offsets: Array = np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)
    return offsets


def _starts_within_operation(rows: Rows) -> Array:
    before = np.cumsum(rows["count"]) - rows["count"]
    starts: Array = before - before[np.searchsorted(rows["op"], rows["op"])]
    return starts


class _Join:
    def __init__(self, history: History, replica: int, lives: list[Life]) -> None:
        self._history, plan = history, history.plan
        self._ops = np.unique(np.concatenate([life.tables[Table.SUBMITS]["op"] for life in lives]))
        operations = np.zeros(len(self._ops), OPERATION)
        operations["replica"], operations["op"] = replica, self._ops
        operations["kind"] = self._ops >> t.ID_BITS
        operations["first_submit_us"] = operations["first_report_us"] = NEVER_US
        for life in lives:
            self._add_operations(operations, life)
        if isinstance(plan.workload, Tenants | Trace) and plan.tenants:
            numbers = plan.workload.tenant_numbers(replica, plan.replicas)
            tenants = np.fromiter(numbers, np.int64, operations["request"].max(initial=-1) + 1)
            operations["tenant"] = tenants[operations["request"]]
        operations["start"] = np.cumsum(operations["size"]) - operations["size"]
        blocks = np.zeros(operations["size"].sum(), BLOCK)
        blocks["operation"] = np.repeat(np.arange(len(operations)), operations["size"])
        blocks["position"], blocks["count"] = count_up(operations["size"]), 1
        blocks["node"], blocks["home"] = t.NO_NODE, -1
        self.outcomes = Outcomes(operations, blocks)
        op_ids = self.outcomes.of_blocks("op") & (1 << t.ID_BITS) - 1
        own = plan.first_write(replica, op_ids) + self.outcomes.positions()  # type: ignore[arg-type]
        blocks["write"] = np.where(self.outcomes.of_blocks("kind") == t.OFFLOAD, own, NO_WRITE)

    def _add_operations(self, operations: Rows, life: Life) -> None:
        submits, keys = life.tables[Table.SUBMITS], life.tables[Table.KEYS]
        sizes = np.bincount(self._find(keys), keys["count"], len(operations)).astype(np.int64)
        operations["size"] = np.maximum(operations["size"], sizes)
        at = self._find(submits)
        operations["due_us"][at] = submits["due_us"]
        for column in ("generation", "request", "position", "wanted_from", "wanted_to"):
            operations[column][at] = submits[column]
        submitted_us = submits["due_us"] + submits["lag_us"]
        _widen(operations, at, "submit_us", submitted_us)
        verdicts, causes = life.tables[Table.VERDICTS], self._history.causes
        skips = np.isin(np.array(causes)[verdicts["cause"]], (t.TOO_LATE, t.NO_MATCH))
        operations["submitters"][at] += ~np.isin(submits["op"], verdicts["op"][skips])
        reports = life.tables[Table.REPORTS]
        reported_us = submitted_us[np.searchsorted(submits["op"], reports["op"])]
        at = self._find(reports)
        _widen(operations, at, "report_us", reported_us + reports["wait_us"])
        for column in ("keys_digest", "retry_after_us"):
            operations[column][at] = np.maximum(operations[column][at], reports[column])

    def _find(self, rows: Rows) -> Array:
        return np.searchsorted(self._ops, rows["op"])

    def _blocks_of(self, rows: Rows, positions: Array) -> Array:
        starts = self.outcomes.operations["start"][self._find(rows)] + positions
        places: Array = np.repeat(starts, rows["count"]) + count_up(rows["count"])
        return places

    def _stamps(self, rows: Rows) -> tuple[Array, Array]:
        firsts = np.repeat(rows["stamp"], rows["count"])
        stamps = np.where(firsts == t.NO_STAMP, firsts, firsts + count_up(rows["count"]))
        return self._blocks_of(rows, _starts_within_operation(rows)), stamps

    def read_rank(self, rank: int, lives: list[Life]) -> RankRecord:
        operations, blocks = len(self.outcomes.operations), len(self.outcomes.blocks)
        record = RankRecord(
            rank,
            submitted=np.zeros(operations, bool),
            generation=np.zeros(operations, np.int64),
            keys_digest=np.zeros(operations, np.int64),
            key=np.full(blocks, -1),
            verdict=np.zeros(blocks, np.uint8),
            write=np.full(blocks, NO_WRITE),
            read_generation=np.zeros(blocks, np.int32),
            named=np.full(blocks, UNRECORDED),
        )
        for life in lives:
            self._read_life(record, life.tables)
        return record

    def _read_life(self, record: RankRecord, tables: dict[Table, Rows]) -> None:
        blocks, submits = self.outcomes.blocks, tables[Table.SUBMITS]
        record.submitted[self._find(submits)] = True
        record.generation[self._find(submits)] = submits["generation"]

        rows = tables[Table.REPORTS]
        record.keys_digest[self._find(rows)] = rows["keys_digest"]

        rows = tables[Table.PLACES]
        at = self._blocks_of(rows, _starts_within_operation(rows))
        blocks["place"][at] = np.maximum(
            blocks["place"][at], np.repeat(rows["place"], rows["count"])
        )
        operations = self.outcomes.operations[["due_us", "last_submit_us"]][self._find(rows)]
        times_us = operations["due_us"], operations["last_submit_us"]
        nodes = nodes_of(rows["home"] - 1, *times_us, self._history.owners)
        blocks["node"][at] = np.maximum(blocks["node"][at], np.repeat(nodes, rows["count"]))
        homes = np.repeat(rows["home"] - 1, rows["count"])
        blocks["home"][at] = np.maximum(blocks["home"][at], homes)

        at, stamps = self._stamps(tables[Table.ASKED])
        blocks["asked"][at] = stamps
        at, stamps = self._stamps(tables[Table.NAMED])
        record.named[at], blocks["named"][at] = stamps, np.maximum(blocks["named"][at], stamps)

        rows = tables[Table.KEYS]
        at = self._blocks_of(rows, _starts_within_operation(rows))
        record.key[at] = np.repeat(rows["first"], rows["count"]) + count_up(rows["count"])
        blocks["key"][at] = record.key[at]

        rows = tables[Table.VERDICTS]
        at = self._blocks_of(rows, _starts_within_operation(rows))
        record.verdict[at] = np.repeat(rows["verdict"], rows["count"])
        blocks["retained"][at] |= np.repeat(rows["retained"] > 0, rows["count"])
        blocks["verdict"] = np.maximum(blocks["verdict"], record.verdict)
        blocks["cause"][at] = np.maximum(
            blocks["cause"][at], np.repeat(rows["cause"], rows["count"])
        )

        rows = tables[Table.READS]
        at = self._blocks_of(rows, rows["position"])
        record.write[at] = record.key[at] + np.repeat(rows["offset"], rows["count"])
        record.read_generation[at] = np.repeat(rows["generation"], rows["count"])
        whole = at[record.read_generation[at] != t.DAMAGED]
        blocks["write"][whole] = record.write[whole]


def _widen(operations: Rows, at: Array, column: str, times_us: Array) -> None:
    first, last = operations[f"first_{column}"], operations[f"last_{column}"]
    first[at], last[at] = np.minimum(first[at], times_us), np.maximum(last[at], times_us)


def join_replicas(history: History) -> Iterator[tuple[Outcomes, list[RankRecord]]]:
    """Each replica's outcomes in turn, with what each of its ranks in the history recorded."""
    replicas: dict[int, dict[int, list[Life]]] = defaultdict(lambda: defaultdict(list))
    for life in history.unshrunk_lives:
        replicas[life.replica][life.rank].append(life)
    for replica, ranks in sorted(replicas.items()):
        join = _Join(history, replica, [life for lives in ranks.values() for life in lives])
        yield join.outcomes, [join.read_rank(rank, lives) for rank, lives in sorted(ranks.items())]


def concatenate(replicas: list[Outcomes]) -> Outcomes:
    whole = Outcomes(
        np.concatenate([np.empty(0, OPERATION), *(outcomes.operations for outcomes in replicas)]),
        np.concatenate([np.empty(0, BLOCK), *(outcomes.blocks for outcomes in replicas)]),
    )
    each = (np.bincount(x.blocks["operation"], minlength=len(x.operations)) for x in replicas)
    rows = np.concatenate([np.empty(0, np.int64), *each])
    whole.operations["start"] = np.cumsum(rows) - rows
    whole.blocks["operation"] = np.repeat(np.arange(len(rows)), rows)
    return whole
