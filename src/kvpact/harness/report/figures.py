"""The figures of a run, from its history. Rates and waits leave the warm-up out."""

from collections import Counter
from typing import Any

import msgspec
import numpy as np

from kvpact.harness.checks.findings import Findings, Tally
from kvpact.harness.checks.liveness import explain_slow_calls
from kvpact.harness.history import tables as t
from kvpact.harness.history.counters import compression_ratio
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import Array, Outcomes
from kvpact.harness.history.tables import Table
from kvpact.harness.report.health import broken_epochs, false_alarms, times_sick
from kvpact.harness.report.prefixes import count_prefixes, ideal_hits
from kvpact.harness.report.series import Series, make_series
from kvpact.harness.report.tenants import TenantReport, by_tenant
from kvpact.harness.report.usage import (
    Busiest,
    busiest_nodes,
    cpu_s,
    disk_write_share,
    extra_copy_ratio,
    link_use,
)
from kvpact.harness.report.waits import (
    OfLength,
    on_time_by_length,
    on_time_shares,
    percentile,
    timely_requests,
    waits_ms,
)


class Report(msgspec.Struct, kw_only=True):
    seconds: float
    offered_per_s: float
    stored_per_s: float
    hit_per_s: float
    prefix_hits_per_s: float
    stored_ratio: float
    stored_whole_ratio: float  # of offloads
    hit_ratio: float
    hit_on_time_ratio: float
    ideal_hit_ratio: float | None  # None where the history or the capacity is not all known
    gb_per_s: float
    reload_p50_ms: float
    reload_p99_ms: float
    on_time_ratio: float
    on_time_by_length: dict[str, OfLength]
    offload_p50_ms: float
    offload_p99_ms: float
    match_p50_ms: float  # from its submit; a lookup stands in where keys are plain
    match_p99_ms: float
    submit_p999_ms: float
    submit_max_ms: float
    slow_submits: dict[str, int]  # over 1 ms, by cause
    slow_polls: dict[str, int]
    cpu_s_per_gb: float  # the system's: executors, nodes, and the API calls in the ranks
    system_cpu_s: float
    driver_cpu_s: float
    busiest_node: dict[str, Busiest]  # in bytes, requests and CPU
    extra_copy_ratio: float | None
    compression_ratio: float
    disk_write_share: float | None
    link_use: dict[str, float]  # of the capped links, each way
    times_sick: int
    false_alarms: int  # those of them that were of a healthy node
    healthy_nodes_taken_for_sick: int
    broken_epochs: int
    causes: dict[str, int]  # blocks that failed, missed or were refused
    faults: int
    missing_ranks: int
    missing_machines: list[str]
    clock_skew_ms: float
    violations: int
    checks: dict[str, Tally]
    tenants: dict[str, TenantReport] = {}
    retained_blocks: int = 0  # each time that one was retained or renewed
    series: Series

    def lines(self) -> list[str]:
        ideal = "unknown" if self.ideal_hit_ratio is None else f"{self.ideal_hit_ratio:.1%}"
        slow = f"; over 1 ms: {_counts(self.slow_submits)}" if self.slow_submits else ""
        busiest = ", ".join(
            f"{node.over_mean:.2f} in {name.replace('cpu_s', 'CPU')}"
            for name, node in self.busiest_node.items()
        )
        copies = "unknown" if self.extra_copy_ratio is None else f"{self.extra_copy_ratio:.1%}"
        links = ", ".join(f"{name} {use:.1%}" for name, use in self.link_use.items())
        sizes = [f"slices shrank {self.compression_ratio:.2f} times"] * (self.compression_ratio > 1)
        if self.disk_write_share:
            sizes.append(f"disks wrote {self.disk_write_share:.1%} of what was stored")
        lengths = ", ".join(
            f"{own.on_time_ratio:.1%} of {own.reloads:,} with {name} blocks"
            for name, own in self.on_time_by_length.items()
        )
        return [
            f"blocks/s   {self.offered_per_s:,.0f} offered, {self.stored_per_s:,.0f} stored, "
            f"{self.hit_per_s:,.0f} hit ({self.gb_per_s:.2f} GB/s) over {self.seconds:.4g} s",
            f"ratios     {self.stored_ratio:.1%} stored, {self.hit_ratio:.1%} prefix hits "
            f"({self.hit_on_time_ratio:.1%} on time; an ideal LRU: {ideal})",
            f"match      p50 {self.match_p50_ms:.1f} ms, p99 {self.match_p99_ms:.1f} ms",
            f"reload     p50 {self.reload_p50_ms:.1f} ms, p99 {self.reload_p99_ms:.1f} ms, "
            f"{self.on_time_ratio:.1%} on time",
            *([f"on time    {lengths}"] if lengths else []),
            f"offload    p50 {self.offload_p50_ms:.1f} ms, p99 {self.offload_p99_ms:.1f} ms",
            f"submit     p99.9 {self.submit_p999_ms:.3f} ms, max {self.submit_max_ms:.3f} ms{slow}",
            f"CPU        system {self.system_cpu_s:.1f} s ({self.cpu_s_per_gb:.2f} s/GB), "
            f"driver {self.driver_cpu_s:.1f} s",
            f"nodes      busiest over mean {busiest or 'unknown'}; extra copies {copies}",
            *([f"bytes      {'; '.join(sizes)}"] if sizes else []),
            *([f"links      {links.replace('_', ' ')}"] if links else []),
            f"health     a node taken for sick {self.times_sick} times, "
            f"{self.false_alarms} of them among {self.healthy_nodes_taken_for_sick} healthy nodes; "
            f"{self.broken_epochs} epochs broken",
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
    system_cpu_s, driver_cpu_s = cpu_s(history, plan.warmup_s, plan.warmup_s + seconds)
    waits, sizes = waits_ms(history, outcomes), operations["size"]
    matches = measured & ((operations["kind"] == t.MATCH) | (operations["kind"] == t.LOOKUP))
    match_ms = (waits - (operations["first_submit_us"] - operations["due_us"]) / 1000)[matches]
    prefixes, ideal = count_prefixes(outcomes), ideal_hits(history, outcomes)
    asked = prefixes.due_us >= plan.warmup_s * 1e6
    prefix_hits, wanted = prefixes.hits[asked].sum(), prefixes.wanted[asked].sum()
    moving = (reloads | offloads)[blocks["operation"]]
    counted = moving | matches[blocks["operation"]] & ~_absent(history, outcomes)
    causes = np.bincount(blocks["cause"][counted], blocks["count"][counted], minlength=1)
    on_time = on_time_shares(history, outcomes)
    alarms = false_alarms(history, findings.clock_skew_us)
    return Report(
        seconds=seconds,
        offered_per_s=float(sizes[reloads | offloads].sum() / seconds),
        stored_per_s=float(stored[offloads].sum() / seconds),
        hit_per_s=float(hit[reloads].sum() / seconds),
        stored_ratio=_ratio((stored + hit)[offloads].sum(), sizes[offloads].sum()),
        stored_whole_ratio=_ratio((stored + hit == sizes)[offloads].sum(), offloads.sum()),
        prefix_hits_per_s=float(prefix_hits / seconds),
        hit_ratio=_ratio(prefix_hits, wanted),
        ideal_hit_ratio=None if ideal is None else _ratio(ideal[asked].sum(), wanted),
        match_p50_ms=percentile(match_ms, 50) or 0.0,
        match_p99_ms=percentile(match_ms, 99) or 0.0,
        busiest_node=busiest_nodes(history),
        extra_copy_ratio=extra_copy_ratio(history, int(stored.sum())),
        compression_ratio=compression_ratio(history),
        disk_write_share=disk_write_share(history),
        link_use=link_use(history),
        times_sick=times_sick(history),
        false_alarms=len(alarms),
        healthy_nodes_taken_for_sick=len(np.unique(alarms)),
        broken_epochs=broken_epochs(history),
        on_time_ratio=on_time.requests,
        on_time_by_length=on_time_by_length(outcomes, *timely_requests(history, outcomes)),
        hit_on_time_ratio=on_time.blocks,
        gb_per_s=gigabytes / seconds,
        reload_p50_ms=percentile(waits[reloads], 50) or 0.0,
        reload_p99_ms=percentile(waits[reloads], 99) or 0.0,
        offload_p50_ms=percentile(waits[offloads], 50) or 0.0,
        offload_p99_ms=percentile(waits[offloads], 99) or 0.0,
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
        missing_machines=history.missing_machines,
        clock_skew_ms=findings.clock_skew_us / 1000,
        violations=findings.violations,
        checks=findings.rules,
        retained_blocks=int(outcomes.count(blocks["retained"]).sum()),
        tenants=by_tenant(history, outcomes),
        series=make_series(history, outcomes),
    )


def _absent(history: History, outcomes: Outcomes) -> Array:
    """Every match ends in such blocks, so there they are no sign of trouble."""
    absent: Array = outcomes.blocks["cause"] == history.causes.index("absent")
    return absent


def _ratio(part: Any, whole: Any) -> float:
    return float(part / whole) if whole else 0.0


def _ranks_a_replica(history: History) -> float:
    """In this history, which may be one machine's."""
    present = {(life.replica, life.rank) for life in history.lives}
    return _ratio(len(present), len({replica for replica, _ in present}))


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
