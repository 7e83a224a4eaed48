"""What `kvpact check` does not print about a large run: each incident's cost, and who was busy.

    python benchmarks/fleet.py collected/ [--faults '90 partition rank:1.0 for=5']

Faults less than GAP_S apart form one incident, which is followed for AFTER_S past its end.
The last line has the figures of `kvpact check --json`, less the series and the rules' tallies.
"""

import argparse
import math
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from kvpact.cli.check import add_history_arguments, read_history
from kvpact.harness.checks import check_history
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import Array, Outcomes
from kvpact.harness.history.tables import Rows, Table
from kvpact.harness.plan import Fault
from kvpact.harness.report.figures import summarize
from kvpact.harness.report.prefixes import count_prefixes
from kvpact.harness.report.waits import percentile, waits_ms

GAP_S = 6.0
AFTER_S = 10.0


def incidents(faults: list[Fault]) -> Iterator[tuple[str, float, float]]:
    groups: list[list[Fault]] = []
    for fault in sorted(faults, key=lambda fault: fault.at_s):
        if not groups or fault.at_s > max(map(end_of, groups[-1])) + GAP_S:
            groups.append([])
        groups[-1].append(fault)
    for group in groups:
        yield f"{len(group)} x {group[0]}", group[0].at_s, max(map(end_of, group))


def end_of(fault: Fault) -> float:
    return fault.at_s + (fault.for_s or 0)


class Stretch(NamedTuple):
    """The figures of the work that was due in a stretch of the run."""

    goodput_per_s: float
    stored_ratio: float
    hit_ratio: float  # prefix hits over the blocks that requests wanted
    reload_p99_ms: float

    def beside(self, calm: "Stretch") -> str:
        return (
            f"goodput {self.goodput_per_s:,.0f}/s, stored {self.stored_ratio:.2%}, "
            f"prefix hits {self.hit_ratio:.1%} ({self.hit_ratio / calm.hit_ratio:.1%} of calm), "
            f"reload p99 {self.reload_p99_ms:.0f} ms "
            f"({self.reload_p99_ms / calm.reload_p99_ms:.2f} times calm)"
        )


class Stretches:
    def __init__(self, history: History, outcomes: Outcomes) -> None:
        self._operations, self._prefixes = outcomes.operations, count_prefixes(outcomes)
        self._good = outcomes.count(outcomes.blocks["verdict"] >= t.STORED)
        self._waits_ms = waits_ms(history, outcomes)

    def between(self, begin_s: float, end_s: float) -> Stretch:
        def inside(due_us: Array) -> Array:
            return (due_us >= begin_s * 1e6) & (due_us < end_s * 1e6)

        good, size, due_us = self._good, self._operations["size"], self._operations["due_us"]
        offloads, reloads = (
            inside(due_us) & (self._operations["kind"] == kind) for kind in (t.OFFLOAD, t.RELOAD)
        )
        asked = inside(self._prefixes.due_us)
        return Stretch(
            good[offloads | reloads].sum() / (end_s - begin_s),
            good[offloads].sum() / size[offloads].sum(),
            self._prefixes.hits[asked].sum() / self._prefixes.wanted[asked].sum(),
            percentile(self._waits_ms[reloads], 99) or math.nan,
        )


def print_incidents(history: History, outcomes: Outcomes) -> None:
    plan, stretches = history.plan, Stretches(history, outcomes)
    found = list(incidents(history.faults))
    if not found:
        return
    calm = stretches.between(plan.warmup_s, found[0][1])
    print(f"calm, before any fault\n  {calm.beside(calm)}")
    print(f"from the first fault on\n  {stretches.between(found[0][1], plan.seconds).beside(calm)}")
    next_begins_s = [begin_s for _, begin_s, _ in found[1:]] + [plan.seconds]
    for (name, begin_s, end_s), next_s in zip(found, next_begins_s, strict=True):
        stretch = stretches.between(begin_s, min(end_s + AFTER_S, next_s))
        print(f"{name}, {begin_s:.1f} s to {end_s:.1f} s")
        print(f"  {stretch.beside(calm)}")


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_arguments(parser)
    history = read_history(parser.parse_args())
    findings, outcomes = check_history(history, None)
    report = summarize(history, outcomes, findings)
    print(*report.lines(), *findings.lines(), sep="\n")
    print(f"{findings.violations} violations, {history.missing_ranks} ranks missing")
    goodput_per_s = report.stored_per_s + report.hit_per_s
    print(f"goodput a node: {goodput_per_s / history.plan.store_nodes:,.0f} blocks/s")
    print_usage(history, outcomes)
    print_incidents(history, outcomes)
    figures = msgspec.structs.asdict(report)
    del figures["series"], figures["checks"]
    print(msgspec.json.encode(figures).decode())


if __name__ == "__main__":
    main()
