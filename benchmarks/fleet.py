"""What `kvpact check` does not print about a large run: each incident's cost, and who was busy.

    python benchmarks/fleet.py collected/ [--faults '90 partition rank:1.0 for=5']

Faults less than GAP_S apart form one incident, which is followed for AFTER_S past its end.
"""

import argparse
from collections.abc import Iterator

import numpy as np

from kvpact.cli.check import add_history_arguments, read_history
from kvpact.harness.checks import check_history
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import Array, Outcomes
from kvpact.harness.history.tables import Rows, Table
from kvpact.harness.plan import Fault
from kvpact.harness.report.figures import Series, summarize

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


def describe(
    outcomes: Outcomes, series: Series, begin_s: float, end_s: float, until_s: float
) -> str:
    """`Resumed` is when the last offload that was not stored whole was due."""
    operations, seconds = outcomes.operations, slice(int(begin_s), int(until_s))
    due_s = operations["due_us"] / 1e6
    inside = (due_s >= begin_s) & (due_s < until_s)
    offloads, reloads = (inside & (operations["kind"] == kind) for kind in (t.OFFLOAD, t.RELOAD))
    good, size = outcomes.count(outcomes.blocks["verdict"] >= t.STORED), operations["size"]
    shares = np.add(series.stored, series.hit)[seconds] / np.array(series.offered)[seconds]
    waits_ms = (operations["last_report_us"] - operations["due_us"])[reloads] / 1000
    resumed_s = due_s[offloads & (good < size)].max(initial=end_s) - end_s
    memory = [
        max(filter(None, mib[seconds]), default=0) for mib in (series.executor_mib, series.node_mib)
    ]
    return (
        f"goodput {good[inside].sum() / (until_s - begin_s):,.0f}/s, "
        f"worst second {shares.min():.1%}, "
        f"stored {good[offloads].sum() / size[offloads].sum():.2%}, "
        f"reload p99 {np.percentile(waits_ms, 99):.0f} ms, "
        f"executor {memory[0]:.1f} MiB, node {memory[1]:.1f} MiB, resumed {resumed_s:.1f} s"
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
    print(f"  descriptors a node: {spread(history.nodes['fds'])}")
    print(f"  descriptors an executor: {spread(history.rows(Table.SAMPLES)['executor_fds'])}")
    submits = history.rows(Table.SUBMIT_TIMES)
    print(f"  us in {submits['count'].sum():,} submits: ", end="")
    print(spread(np.repeat(submits["wall_us"], submits["count"])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_arguments(parser)
    history = read_history(parser.parse_args())
    findings, outcomes = check_history(history, None)
    report, plan = summarize(history, outcomes, findings), history.plan
    print(*report.lines(), *findings.lines(), sep="\n")
    print(f"{findings.violations} violations, {history.missing_ranks} ranks missing")
    print_usage(history, outcomes)
    found = list(incidents(history.faults))
    calm_s = found[0][1] if found else plan.seconds
    print(f"before any fault\n  {describe(outcomes, report.series, plan.warmup_s, calm_s, calm_s)}")
    for name, begin_s, end_s in found:
        until_s = min(end_s + AFTER_S, plan.seconds)
        print(f"{name}, {begin_s:.1f} s to {end_s:.1f} s")
        print(f"  {describe(outcomes, report.series, begin_s, end_s, until_s)}")


if __name__ == "__main__":
    main()
