"""Store nodes pause while every replica keeps offering its share of the fleet's peak."""

import numpy as np

from kvpact.harness.checks.liveness import RECOVERY_LIMIT_S
from kvpact.harness.drills.common import Measure, Result, Setting
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import Table
from kvpact.harness.options import PEAK_BLOCKS_PER_S
from kvpact.harness.plan import Fault
from kvpact.harness.report.figures import summarize
from kvpact.harness.workloads.requests import Chat

WARM_S = 3.0
PAUSE_AT_S = 10.0
NOTICED_S = 1.5
FLAT_MIB = 2.0
NO_WAIT_MS = 250.0  # half of what waiting for a silent node takes
USUAL_SHARE = 0.95
# Steady, so that little work straddles the edges of a window; no prompt, so no hot node.
WORKLOAD = Chat(seed=1, blocks_per_s=PEAK_BLOCKS_PER_S, think_s=0.1, prompt_share=0, steady=True)


def node_pause(setting: Setting) -> list[Measure]:
    result, pause = _play(setting, "node:0", 3)
    usual = _carried_by_others(result, WARM_S, pause.at_s)
    during = _carried_by_others(result, pause.at_s + NOTICED_S, pause.until_s)
    share = during / usual if usual else 0.0
    name = f"other nodes' load from {NOTICED_S} s into the pause"
    load = Measure(name, f"{share:.1%} of usual", f">= {USUAL_SHARE:.0%}", share >= USUAL_SHARE)
    return [load, *_measures(result, pause)]


def _carried_by_others(result: Result, begin_s: float, end_s: float) -> float:
    """Slices for each block on offer, because the reloads on offer vary widely within 1.5 s."""
    operations, others = result.outcomes.operations, range(1, result.history.plan.store_nodes)
    due = (operations["due_us"] >= begin_s * 1e6) & (operations["due_us"] < end_s * 1e6)
    offered_per_s = int(operations["size"][due].sum()) / (end_s - begin_s)
    return sum(result.slices_per_s(node, begin_s, end_s) for node in others) / offered_per_s


def store_pause(setting: Setting) -> list[Measure]:
    return _measures(*_play(setting, "node:*", 60))


def _play(setting: Setting, target: str, for_s: float) -> tuple[Result, Fault]:
    seconds = PAUSE_AT_S + for_s + RECOVERY_LIMIT_S + 2
    result = setting.play(WORKLOAD, seconds, f"{PAUSE_AT_S} pause {target} for={for_s}")
    return result, result.history.faults[0]


def _measures(result: Result, pause: Fault) -> list[Measure]:
    operations, report = result.outcomes.operations, summarize(*result)
    due_s = operations["due_us"] / 1e6
    noticed = (due_s >= pause.at_s + NOTICED_S) & (due_s < pause.until_s)
    wait_ms = (operations["last_report_us"] - operations["due_us"])[noticed].max() / 1000
    failed = result.outcomes.count(result.outcomes.blocks["verdict"] == t.FAILED) > 0
    resumed_s = due_s[failed].max(initial=pause.until_s) - pause.until_s
    grown_mib = _growth_kib(result, pause) / 1024
    slow = ", ".join(f"{count} {cause}" for cause, count in report.slow_submits.items())
    return [
        Measure(
            f"longest operation from {NOTICED_S} s into the pause",
            f"{wait_ms:.1f} ms",
            f"< {NO_WAIT_MS:.0f} ms",
            wait_ms < NO_WAIT_MS,
        ),
        Measure(
            "most that a rank or executor grew",
            f"{grown_mib:.2f} MiB",
            f"< {FLAT_MIB:.0f} MiB",
            grown_mib < FLAT_MIB,
        ),
        Measure(
            "slowest submit",
            f"{report.submit_max_ms:.3f} ms" + (f" (over 1 ms: {slow})" if slow else ""),
            "<= 1 ms",
            not slow,
        ),
        Measure(
            "last failed offload after the pause",
            f"{resumed_s:.2f} s",
            f"< {RECOVERY_LIMIT_S:.0f} s",
            resumed_s < RECOVERY_LIMIT_S,
        ),
        result.violations(),
    ]


def _growth_kib(result: Result, pause: Fault) -> float:
    """Above each process's highest before the pause."""
    growths = []
    for life in result.history.lives:
        rows = life.tables[Table.SAMPLES]
        before = rows[rows["at_us"] < pause.at_s * 1e6]
        growths += [rows[name].max() - before[name].max() for name in ("rank_kib", "executor_kib")]
    return float(np.max(growths))
