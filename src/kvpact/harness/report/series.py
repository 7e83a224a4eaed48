"""A run's figures for each step of its time."""

import math

import msgspec
import numpy as np

from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import Array, Outcomes
from kvpact.harness.history.tables import Rows, Table
from kvpact.harness.report.prefixes import count_prefixes
from kvpact.harness.report.waits import percentile, refused_blocks, waits_ms


class Series(msgspec.Struct):
    """One value for each second of the run. Blocks count in the second when they were due."""

    offered: list[int]
    stored: list[int]
    hit: list[int]
    failed: list[int]
    miss: list[int]
    refused: list[int]
    wanted: list[int]  # what the hit ratio is of
    prefix_hits: list[int]
    reload_p99_ms: list[float | None]
    submit_max_ms: list[float | None]
    executor_mib: list[float | None]  # the largest, beside the pool; so too the next five
    rank_mib: list[float | None]
    node_mib: list[float | None]
    executor_fds: list[float | None]
    rank_fds: list[float | None]
    node_fds: list[float | None]


def make_series(history: History, outcomes: Outcomes, step_s: float = 1.0) -> Series:
    operations, verdicts = outcomes.operations, outcomes.blocks["verdict"]
    steps = math.ceil(history.plan.seconds / step_s)
    due = np.minimum(operations["due_us"] // round(step_s * 1e6), steps - 1)
    moving = (operations["kind"] == t.OFFLOAD) | (operations["kind"] == t.RELOAD)
    refused, prefixes = refused_blocks(history, outcomes), count_prefixes(outcomes)
    asked = np.minimum(prefixes.due_us // round(step_s * 1e6), steps - 1)

    def blocks(counts: Array) -> list[int]:
        return [int(n) for n in np.bincount(due[moving], counts[moving], steps)]

    def highest(rows: Rows, column: str, unit: int = 1) -> list[float | None]:
        values, at = np.zeros(steps), (rows["at_us"] // round(step_s * 1e6)).clip(0, steps - 1)
        np.maximum.at(values, at, rows[column] / unit)
        return [round(value, 3) or None for value in values.tolist()]

    reloads = operations["kind"] == t.RELOAD
    order = np.argsort(due[reloads])
    edges = np.searchsorted(due[reloads][order], np.arange(1, steps))
    waits = np.split(waits_ms(history, outcomes)[reloads][order], edges)
    samples = history.rows(Table.SAMPLES)
    return Series(
        offered=blocks(operations["size"]),
        stored=blocks(outcomes.count(verdicts == t.STORED)),
        hit=blocks(outcomes.count(verdicts == t.HIT)),
        failed=blocks(outcomes.count((verdicts == t.FAILED) & ~refused)),
        miss=blocks(outcomes.count((verdicts == t.MISS) & ~refused)),
        refused=blocks(outcomes.count(refused)),
        wanted=[int(n) for n in np.bincount(asked, prefixes.wanted, steps)],
        prefix_hits=[int(n) for n in np.bincount(asked, prefixes.hits, steps)],
        reload_p99_ms=[percentile(part, 99) for part in waits],
        submit_max_ms=highest(samples, "submit_max_us", 1000),
        executor_mib=highest(samples, "executor_kib", 1024),
        rank_mib=highest(samples, "rank_kib", 1024),
        node_mib=highest(history.nodes, "kib", 1024),
        executor_fds=highest(samples, "executor_fds"),
        rank_fds=highest(samples, "rank_fds"),
        node_fds=highest(history.nodes, "fds"),
    )
