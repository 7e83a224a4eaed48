"""What `kvpact check` does not print about a large run: each incident's cost, and who was busy.

    python benchmarks/fleet.py collected/ [--faults '90 partition rank:1.0 for=5']

Faults less than GAP_S apart form one incident, which is followed for AFTER_S past its end. A fault
of etcd is an incident by itself, so others may happen during it. An incident passes if the fleet
keeps KEPT of its calm prefix hits over any WINDOW_S of it, apart from the AFTER_S that follow a
switch of weights. In a run with `--deadline`, one of the store must also end every match and reload
within OVERRUN_MS of its deadline.

The last line has the figures of `kvpact check --json`, less the series, the rules' tallies and the
tenants. Exits with 1 if a promise was broken, an incident did not pass or a history is missing. The
first line, which comes at once, says whether one is.
"""

import argparse
import math
import sys
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from kvpact.cli.check import add_history_arguments, read_history
from kvpact.harness.checks import check_history
from kvpact.harness.checks.footprints import Span, overlaps
from kvpact.harness.checks.liveness import COMPLETION_LIMIT_S, during, known_faults
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import Array, Outcomes
from kvpact.harness.history.tables import Rows, Table
from kvpact.harness.plan import Fault
from kvpact.harness.report.figures import summarize
from kvpact.harness.report.prefixes import count_prefixes
from kvpact.harness.report.waits import on_time_by_length, percentile, timely_requests, waits_ms
from kvpact.harness.workloads.tenants import FLOOD

GAP_S = 6.0
AFTER_S = 10.0
WINDOW_S = 10.0
WINDOW_STEP_S = 0.1
KEPT = 0.85
OVERRUN_MS = 20.0


class Incident(NamedTuple):
    faults: list[Fault]
    begin_s: float
    end_s: float

    def __str__(self) -> str:
        counts = Counter(f"{fault.action} {fault.target}" for fault in self.faults)
        names = ", ".join(f"{count} x {name}" for name, count in counts.items())
        return f"{names}; {self.begin_s:.1f} s to {self.end_s:.1f} s"


def incidents(history: History) -> Iterator[Incident]:
    def end_s(group: list[Fault]) -> float:
        return min(max(fault.until_s for fault in group), history.plan.seconds)

    for of_etcd in (True, False):
        groups: list[list[Fault]] = []
        for fault in sorted(history.faults, key=lambda fault: fault.at_s):
            if (fault.target == "etcd") == of_etcd:
                if not groups or fault.at_s > end_s(groups[-1]) + GAP_S:
                    groups.append([])
                groups[-1].append(fault)
        yield from (Incident(group, group[0].at_s, end_s(group)) for group in groups)


def inside(times_us: Array, begin_s: float, end_s: float) -> Array:
    return (times_us >= begin_s * 1e6) & (times_us < end_s * 1e6)


def overruns(history: History) -> tuple[Array, Array]:
    """When each rank's reads were submitted, and how many ms past the deadline they ended.

    Those that a fault among their own ranks held up are left out: a deadline cannot hurry a vote.
    """
    times_us, over_ms = [], []
    for life in history.lives:
        submits, reports = life.tables[Table.SUBMITS], life.tables[Table.REPORTS]
        reports = reports[(reports["op"] >> t.ID_BITS != t.OFFLOAD) & (reports["refused"] == 0)]
        asked = submits[np.searchsorted(submits["op"], reports["op"])]
        begin_us = asked["due_us"] + asked["lag_us"]
        own = [f for f in history.faults if not f.spares_ranks and f.index == life.replica]
        spans = [(fault.at_s, fault.until_s) for fault in own]
        judged = ~overlaps(spans, begin_us, begin_us + reports["wait_us"])
        times_us.append(begin_us[judged])
        over_ms.append(reports["wait_us"][judged] / 1000 - (history.plan.deadline_s or 0) * 1000)
    return np.concatenate(times_us), np.concatenate(over_ms)


class Periods:
    """The figures of the work that was due in a period of the run, less that of a flood."""

    def __init__(self, history: History, outcomes: Outcomes) -> None:
        self._plan, self._operations = history.plan, outcomes.operations
        self._prefixes = count_prefixes(outcomes)
        self._good = outcomes.count(outcomes.blocks["verdict"] >= t.STORED)
        self._waits_ms = waits_ms(history, outcomes)
        self._overruns = overruns(history)
        self._reloads, self._on_time = timely_requests(history, outcomes)
        self._outcomes, tenants = outcomes, history.plan.tenants
        flood = 1 + tenants.index(FLOOD) if FLOOD in tenants else -1
        self._counted = self._operations["tenant"] != flood

    def hit_ratio(self, begin_s: float, end_s: float) -> float:
        asked = inside(self._prefixes.due_us, begin_s, end_s)
        return float(self._prefixes.hits[asked].sum() / max(1, self._prefixes.wanted[asked].sum()))

    def worst_hit_ratio(self, begin_s: float, end_s: float, cold_s: list[Span]) -> float:
        """Of the windows after the warm-up that meet the period, and none of those spans."""
        first_s = max(begin_s - WINDOW_S, self._plan.warmup_s)
        last_s = max(first_s, min(end_s, self._plan.seconds - WINDOW_S))
        starts_s = np.arange(first_s, last_s + WINDOW_STEP_S / 2, WINDOW_STEP_S)
        starts_s = starts_s[~overlaps(cold_s, starts_s * 1e6, (starts_s + WINDOW_S) * 1e6)]
        return min((self.hit_ratio(at_s, at_s + WINDOW_S) for at_s in starts_s), default=math.nan)

    def overruns_ms(self, begin_s: float, end_s: float) -> Array:
        """Of the reads that reached their deadline."""
        times_us, over_ms = self._overruns
        reached: Array = over_ms[inside(times_us, begin_s, end_s) & (over_ms > 0)]
        return reached if self._plan.deadline_s else reached[:0]

    def describe(self, begin_s: float, end_s: float) -> str:
        due = inside(self._operations["due_us"], begin_s, end_s) & self._counted
        offloads, reloads = (due & (self._operations["kind"] == k) for k in (t.OFFLOAD, t.RELOAD))
        stored = self._good[offloads].sum() / max(1, self._operations["size"][offloads].sum())
        text = (
            f"stored {stored:.2%}, prefix hits {self.hit_ratio(begin_s, end_s):.1%}, "
            f"reload p99 {percentile(self._waits_ms[reloads], 99) or math.nan:.0f} ms"
        )
        asked = inside(self._prefixes.due_us, begin_s, end_s)
        timely = self._prefixes.hits[asked & self._on_time].sum()
        text += f", hit on time {timely / max(1, self._prefixes.wanted[asked].sum()):.1%}"
        lengths = on_time_by_length(self._outcomes, asked & self._reloads, self._on_time)
        text += "; on time by blocks: " + ", ".join(
            f"{name} {own.on_time_ratio:.1%} of {own.reloads:,}" for name, own in lengths.items()
        )
        if len(over_ms := self.overruns_ms(begin_s, end_s)):
            text += (
                f"; {len(over_ms):,} reports past the deadline, by {spread(over_ms)} ms, "
                f"{(over_ms > OVERRUN_MS).sum():,} by over {OVERRUN_MS:.0f}"
            )
        return text


def judge_incidents(history: History, outcomes: Outcomes) -> bool:
    """Prints each incident, and returns whether all passed."""
    found = sorted(incidents(history), key=lambda incident: incident.begin_s)
    if not found:
        return True
    periods, passed = Periods(history, outcomes), True
    calm_s = history.plan.warmup_s, found[0].begin_s
    if not (calm := periods.hit_ratio(*calm_s)):
        print("no prefix hit between the warm-up and the first fault, so no incident is judged")
        return False
    print(f"calm, before any fault\n  {periods.describe(*calm_s)}")
    cold_s = [(f.at_s, f.at_s + AFTER_S) for f in history.faults if f.action == "switch"]
    for incident in found:
        span_s = incident.begin_s, incident.end_s + AFTER_S
        cold_start = all(fault.action == "switch" for fault in incident.faults)
        left_out_s = [] if cold_start else cold_s
        kept = periods.worst_hit_ratio(incident.begin_s, incident.end_s, left_out_s) / calm
        misses = [] if cold_start or kept >= KEPT else ["hits"]
        of_store = all(fault.spares_ranks or fault.action == "retire" for fault in incident.faults)
        if of_store and (periods.overruns_ms(*span_s) > OVERRUN_MS).any():
            misses.append("deadline")
        if any(fault.options.get("confirmed") == "no" for fault in incident.faults):
            misses.append("retire was not confirmed")
        print(f"{incident}: {'MISSED ' + ', '.join(misses) if misses else 'passed'}")
        print(f"  worst {WINDOW_S:.0f} s: {kept:.1%} of calm hits; {periods.describe(*span_s)}")
        passed &= not misses
    return passed


def print_long_waits(history: History, outcomes: Outcomes) -> None:
    """Tells a queue on a healthy node from a wait for a fault, which promise 3 counts alike."""
    operations = outcomes.operations
    begin_us, end_us = operations["first_submit_us"], operations["last_report_us"]
    long = np.flatnonzero(end_us - begin_us > COMPLETION_LIMIT_S * 1e6)
    touched, faults = 0, known_faults(history)
    for at, operation in zip(long, operations[long], strict=True):
        nodes = set(outcomes.blocks["node"][outcomes.rows_of(at)].tolist())
        held = during(
            faults,
            operation["first_submit_us"] / 1e6 - COMPLETION_LIMIT_S,
            operation["last_report_us"] / 1e6,
        )
        touched += any(
            fault.index in nodes or t.NO_NODE in nodes
            if fault.target in ("node", "disk")
            else fault.in_replica and fault.index == operation["replica"]
            for fault in held
        )
    print(
        f"{len(long):,} operations took over {COMPLETION_LIMIT_S:.0f} s, "
        f"{len(long) - touched:,} of them with no fault on their own ranks or nodes"
    )


def cores(rows: Rows, column: str, history: History) -> float:
    """What one process used, on average, after the warm-up."""
    at_s = rows["at_us"] / 1e6
    rows = rows[(at_s >= history.plan.warmup_s) & (at_s <= history.plan.seconds)]
    used_ms = np.diff(rows[column]).clip(0).sum()  # a restart begins again from zero
    return float(used_ms * 1000 / max(1, np.diff(rows["at_us"]).sum()))


def spread(values: Array | list[float], digits: int = 0) -> str:
    points = np.percentile(values, [50, 90, 99, 100])
    return " / ".join(f"{point:,.{digits}f}" for point in points)


def print_usage(history: History, outcomes: Outcomes) -> None:
    operations, samples = (
        outcomes.operations,
        [life.tables[Table.SAMPLES] for life in history.lives],
    )
    nodes = [history.nodes[history.nodes["node"] == n] for n in np.unique(history.nodes["node"])]
    print("p50 / p90 / p99 / max")
    for kind in (t.OFFLOAD, t.RELOAD):
        sizes = operations["size"][operations["kind"] == kind]
        print(f"  blocks in {len(sizes):,} {t.KINDS[kind]}s: {spread(sizes)}")
    for name, column, tables in (
        ("node", "cpu_ms", nodes),
        ("executor", "executor_cpu_ms", samples),
        ("driver", "driver_cpu_ms", samples),
    ):
        print(f"  cores a {name}: {spread([cores(rows, column, history) for rows in tables], 3)}")
    executors = history.rows(Table.SAMPLES)
    executors = executors[executors["at_us"] >= history.plan.warmup_s * 1e6]
    print(f"  MiB a node, beside its arena: {spread(history.nodes['kib'] / 1024)}")
    print(f"  MiB an executor, beside its pool: {spread(executors['executor_kib'] / 1024, 1)}")
    print(f"  nodes that an executor avoids: {spread(executors['sick_nodes'])}")
    print(f"  descriptors a node: {spread(history.nodes['fds'])}")
    print(f"  descriptors an executor: {spread(executors['executor_fds'])}")
    submits = history.rows(Table.SUBMIT_TIMES)
    print(f"  us in {submits['count'].sum():,} submits: ", end="")
    print(spread(np.repeat(submits["wall_us"], submits["count"])))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_arguments(parser)
    history = read_history(parser.parse_args())
    missing = history.missing_machines
    print(f"{len(history.machines)} histories; missing: {' '.join(missing) or 'none'}", flush=True)
    findings, outcomes = check_history(history, None)
    report = summarize(history, outcomes, findings)
    print(*report.lines(), *findings.lines(), sep="\n")
    print(f"{findings.violations} violations, {history.missing_ranks} ranks missing")
    goodput_per_s = report.stored_per_s + report.hit_per_s
    print(f"goodput a node: {goodput_per_s / history.plan.store_nodes:,.0f} blocks/s")
    print_usage(history, outcomes)
    print_long_waits(history, outcomes)
    measured_s = history.plan.warmup_s, history.plan.seconds
    print(f"the whole run, less any flood\n  {Periods(history, outcomes).describe(*measured_s)}")
    passed = judge_incidents(history, outcomes) and not missing
    figures = msgspec.structs.asdict(report)
    del figures["series"], figures["checks"], figures["tenants"]
    print(msgspec.json.encode(figures).decode())
    return 0 if passed and not findings.violations else 1


if __name__ == "__main__":
    sys.exit(main())
