"""The figures of a run, from its history. Rates and waits leave the warm-up out."""

import math
from collections import Counter, OrderedDict
from typing import Any

import msgspec
import numpy as np

from kvpact.harness.checks.findings import Findings, Tally
from kvpact.harness.checks.liveness import explain_slow_calls
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes
from kvpact.harness.history.tables import Rows, Table


class Series(msgspec.Struct):
    """One value for each second of the run. Blocks count in the second when they were due."""

    offered: list[int]
    stored: list[int]
    hit: list[int]
    failed: list[int]
    miss: list[int]
    refused: list[int]
    reload_p99_ms: list[float | None]
    submit_max_ms: list[float | None]
    executor_mib: list[float | None]  # the largest, beside the pool; so too the next five
    rank_mib: list[float | None]
    node_mib: list[float | None]
    executor_fds: list[float | None]
    rank_fds: list[float | None]
    node_fds: list[float | None]


class Report(msgspec.Struct, kw_only=True):
    seconds: float
    offered_per_s: float
    stored_per_s: float
    hit_per_s: float
    stored_ratio: float
    hit_ratio: float
    ideal_hit_ratio: float | None  # None where the history or the capacity is not all known
    gb_per_s: float
    reload_p50_ms: float
    reload_p99_ms: float
    offload_p50_ms: float
    offload_p99_ms: float
    submit_p999_ms: float
    submit_max_ms: float
    slow_submits: dict[str, int]  # over 1 ms, by cause
    slow_polls: dict[str, int]
    cpu_s_per_gb: float  # the system's: executors, nodes, and the API calls in the ranks
    system_cpu_s: float
    driver_cpu_s: float
    causes: dict[str, int]  # blocks that failed, missed or were refused
    faults: int
    missing_ranks: int
    clock_skew_ms: float
    violations: int
    checks: dict[str, Tally]
    series: Series

    def lines(self) -> list[str]:
        ideal = "unknown" if self.ideal_hit_ratio is None else f"{self.ideal_hit_ratio:.1%}"
        slow = f"; over 1 ms: {_counts(self.slow_submits)}" if self.slow_submits else ""
        return [
            f"blocks/s   {self.offered_per_s:,.0f} offered, {self.stored_per_s:,.0f} stored, "
            f"{self.hit_per_s:,.0f} hit ({self.gb_per_s:.2f} GB/s) over {self.seconds:.4g} s",
            f"ratios     {self.stored_ratio:.1%} stored, {self.hit_ratio:.1%} prefix hits "
            f"(an ideal LRU: {ideal})",
            f"reload     p50 {self.reload_p50_ms:.1f} ms, p99 {self.reload_p99_ms:.1f} ms",
            f"offload    p50 {self.offload_p50_ms:.1f} ms, p99 {self.offload_p99_ms:.1f} ms",
            f"submit     p99.9 {self.submit_p999_ms:.3f} ms, max {self.submit_max_ms:.3f} ms{slow}",
            f"CPU        system {self.system_cpu_s:.1f} s ({self.cpu_s_per_gb:.2f} s/GB), "
            f"driver {self.driver_cpu_s:.1f} s",
            f"negatives  {_counts(self.causes) or 'none'}",
        ]


def _counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.items())


def summarize(history: History, outcomes: Outcomes, findings: Findings) -> Report:
    plan, operations, blocks = history.plan, outcomes.operations, outcomes.blocks
    measured = operations["due_us"] >= plan.warmup_s * 1e6
    reloads, offloads = (measured & (operations["kind"] == k) for k in (t.RELOAD, t.OFFLOAD))
    stored, hit = (outcomes.count(blocks["verdict"] == verdict) for verdict in (t.STORED, t.HIT))
    # Work that is still being finished after the load has stopped lengthens the run.
    done_s = int(operations["last_report_us"][stored + hit > 0].max(initial=0)) / 1e6
    seconds = max(plan.seconds, done_s) - plan.warmup_s
    moved = int(stored[offloads].sum() + hit[reloads].sum())
    gigabytes = moved * plan.slice_bytes * _ranks_a_replica(history) / 1e9
    system_cpu_s, driver_cpu_s = _cpu_s(history, plan.warmup_s, plan.warmup_s + seconds)
    waits_ms, asking = _waits_ms(history, outcomes), _asking(outcomes)
    causes = np.bincount(blocks["cause"][measured[blocks["operation"]]], minlength=1)
    return Report(
        seconds=seconds,
        offered_per_s=float(operations["size"][reloads | offloads].sum() / seconds),
        stored_per_s=float(stored[offloads].sum() / seconds),
        hit_per_s=float(hit[reloads].sum() / seconds),
        stored_ratio=_ratio((stored + hit)[offloads].sum(), operations["size"][offloads].sum()),
        hit_ratio=_ratio(
            _leading_hits(outcomes)[reloads].sum(), operations["size"][asking & measured].sum()
        ),
        ideal_hit_ratio=_ideal_hit_ratio(history, outcomes),
        gb_per_s=gigabytes / seconds,
        reload_p50_ms=_percentile(waits_ms[reloads], 50) or 0.0,
        reload_p99_ms=_percentile(waits_ms[reloads], 99) or 0.0,
        offload_p50_ms=_percentile(waits_ms[offloads], 50) or 0.0,
        offload_p99_ms=_percentile(waits_ms[offloads], 99) or 0.0,
        submit_p999_ms=min(_submit_p999_us(history), _submit_max_us(history)) / 1000,
        submit_max_ms=_submit_max_us(history) / 1000,
        slow_submits=_slow_calls(history, t.SUBMIT),
        slow_polls=_slow_calls(history, t.POLL),
        cpu_s_per_gb=_ratio(system_cpu_s, gigabytes),
        system_cpu_s=system_cpu_s,
        driver_cpu_s=driver_cpu_s,
        causes={history.causes[c]: int(causes[c]) for c in np.argsort(-causes) if c and causes[c]},
        faults=len(history.faults),
        missing_ranks=history.missing_ranks,
        clock_skew_ms=findings.clock_skew_us / 1000,
        violations=findings.violations,
        checks=findings.rules,
        series=make_series(history, outcomes),
    )


def _ratio(part: Any, whole: Any) -> float:
    return float(part / whole) if whole else 0.0


def _percentile(values: Array, percent: float) -> float | None:
    values = values[~np.isnan(values)]
    return float(np.percentile(values, percent, method="higher")) if len(values) else None


def _ranks_a_replica(history: History) -> float:
    """In this history, which may be one machine's."""
    present = {(life.replica, life.rank) for life in history.lives}
    return _ratio(len(present), len({replica for replica, _ in present}))


def refused_blocks(history: History, outcomes: Outcomes) -> Array:
    codes = [code for code, name in enumerate(history.causes) if name.startswith("refused_")]
    return np.isin(outcomes.blocks["cause"], codes)


def _waits_ms(history: History, outcomes: Outcomes) -> Array:
    """From when an operation was due until its last rank had reported. NaN if refused.

    One that the driver gave up counts with the time that it had waited by then.
    """
    operations = outcomes.operations
    waited = (operations["first_report_us"] < NEVER_US) & (
        outcomes.count(refused_blocks(history, outcomes)) == 0
    )
    return np.where(waited, (operations["last_report_us"] - operations["due_us"]) / 1000, np.nan)


def _leading_hits(outcomes: Outcomes) -> Array:
    leading: Array = outcomes.operations["size"].copy()
    missed = outcomes.blocks["verdict"] != t.HIT
    np.minimum.at(leading, outcomes.blocks["operation"][missed], outcomes.positions()[missed])
    return leading


def _asking(outcomes: Outcomes) -> Array:
    """The operations that name the whole prefix a request wants: lookups, if there are any."""
    kinds = outcomes.operations["kind"]
    mask: Array = kinds == (t.LOOKUP if (kinds == t.LOOKUP).any() else t.RELOAD)
    return mask


def _ideal_hit_ratio(history: History, outcomes: Outcomes) -> float | None:
    """Prefix hits of one LRU as large as the store, in which a write takes no time."""
    plan, operations = history.plan, outcomes.operations
    if history.missing_ranks or not plan.capacity_bytes:
        return None
    capacity = plan.store_nodes * (plan.capacity_bytes // (plan.ranks * plan.slice_bytes))
    asking, all_keys = _asking(outcomes), outcomes.blocks["key"]
    looks_up = (operations["kind"] == t.LOOKUP).any()  # its offloads follow from its hits
    chosen = operations[asking if looks_up else asking | (operations["kind"] == t.OFFLOAD)]
    chosen = chosen[np.lexsort((-chosen["kind"], chosen["due_us"]))]
    cache: OrderedDict[int, None] = OrderedDict()
    hits = wanted = 0
    for kind, generation, start, size, due_us in chosen[
        ["kind", "generation", "start", "size", "due_us"]
    ].tolist():
        keys = [generation << 64 | key for key in all_keys[start : start + size].tolist()]
        if kind != t.OFFLOAD and due_us >= plan.warmup_s * 1e6:
            hits += next((n for n, key in enumerate(keys) if key not in cache), size)
            wanted += size
        for key in keys:
            if key in cache:
                cache.move_to_end(key)
            elif kind != t.RELOAD:
                cache[key] = None
        while len(cache) > capacity:
            cache.popitem(last=False)
    return _ratio(hits, wanted)


def _submit_max_us(history: History) -> int:
    slow = history.rows(Table.SLOW_CALLS)
    sampled = history.rows(Table.SAMPLES)["submit_max_us"].max(initial=0)
    return int(slow["wall_us"][slow["call"] == t.SUBMIT].max(initial=sampled))


def _submit_p999_us(history: History) -> int:
    rows = np.sort(history.rows(Table.SUBMIT_TIMES), order="wall_us")
    if not len(rows):
        return 0
    counts = np.cumsum(rows["count"])
    return int(rows["wall_us"][np.searchsorted(counts, 0.999 * counts[-1])])


def _slow_calls(history: History, call: int) -> dict[str, int]:
    causes: Counter[str] = Counter()
    for life in history.lives:
        chosen = life.tables[Table.SLOW_CALLS]["call"] == call
        causes.update(explain_slow_calls(history, life)[chosen].tolist())
    return dict(causes.most_common())


def _cpu_s(history: History, begin_s: float, end_s: float) -> tuple[float, float]:
    """The system's and the driver's, read off the samples of each process."""

    def used_s(rows: Rows, column: str, process: str | None = None) -> float:
        if process:
            pids = np.unique(rows[process])
            return sum(used_s(rows[rows[process] == pid], column) for pid in pids if pid)
        if not len(rows):
            return 0.0
        begin_ms, end_ms = np.interp([begin_s, end_s], rows["at_us"] / 1e6, rows[column])
        return float(end_ms - begin_ms) / 1000

    system_s = driver_s = 0.0
    for life in history.lives:
        rows = life.tables[Table.SAMPLES]
        system_s += used_s(rows, "api_cpu_ms") + used_s(rows, "executor_cpu_ms", "executor_pid")
        driver_s += used_s(rows, "driver_cpu_ms")
    for node in np.unique(history.nodes["node"]):
        system_s += used_s(history.nodes[history.nodes["node"] == node], "cpu_ms", "pid")
    return system_s, driver_s


def make_series(history: History, outcomes: Outcomes, step_s: float = 1.0) -> Series:
    operations, verdicts = outcomes.operations, outcomes.blocks["verdict"]
    steps = math.ceil(history.plan.seconds / step_s)
    due = np.minimum(operations["due_us"] // round(step_s * 1e6), steps - 1)
    moving, refused = operations["kind"] != t.LOOKUP, refused_blocks(history, outcomes)

    def blocks(counts: Array) -> list[int]:
        return [int(n) for n in np.bincount(due[moving], counts[moving], steps)]

    def highest(rows: Rows, column: str, unit: int = 1) -> list[float | None]:
        values, at = np.zeros(steps), (rows["at_us"] // round(step_s * 1e6)).clip(0, steps - 1)
        np.maximum.at(values, at, rows[column] / unit)
        return [round(value, 3) or None for value in values.tolist()]

    reloads = operations["kind"] == t.RELOAD
    order = np.argsort(due[reloads])
    edges = np.searchsorted(due[reloads][order], np.arange(1, steps))
    waits_ms = np.split(_waits_ms(history, outcomes)[reloads][order], edges)
    samples = history.rows(Table.SAMPLES)
    return Series(
        offered=blocks(operations["size"]),
        stored=blocks(outcomes.count(verdicts == t.STORED)),
        hit=blocks(outcomes.count(verdicts == t.HIT)),
        failed=blocks(outcomes.count((verdicts == t.FAILED) & ~refused)),
        miss=blocks(outcomes.count((verdicts == t.MISS) & ~refused)),
        refused=blocks(outcomes.count(refused)),
        reload_p99_ms=[_percentile(part, 99) for part in waits_ms],
        submit_max_ms=highest(samples, "submit_max_us", 1000),
        executor_mib=highest(samples, "executor_kib", 1024),
        rank_mib=highest(samples, "rank_kib", 1024),
        node_mib=highest(history.nodes, "kib", 1024),
        executor_fds=highest(samples, "executor_fds"),
        rank_fds=highest(samples, "rank_fds"),
        node_fds=highest(history.nodes, "fds"),
    )
