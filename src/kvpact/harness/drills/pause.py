"""Store nodes pause while every replica keeps offering its share of the fleet's peak."""

from typing import Any

import numpy as np

from kvpact.harness.checks.recovery import RECOVERY_LIMIT_S
from kvpact.harness.drills.common import MAIN_JOB, Measure, Result, Setting
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import Table
from kvpact.harness.plan import Fault
from kvpact.harness.report.figures import summarize
from kvpact.harness.workloads import Chat, Steps, Workload
from kvpact.harness.workloads.requests import PEAK_BLOCKS_PER_S

WARM_S = 3.0
PAUSE_AT_S = 10.0
NOTICED_S = 1.5
FLAT_MIB = 2.0
NO_WAIT_MS = 250.0  # half of what waiting for a silent node takes
USUAL_SHARE = 0.95
NODE_BLOCKS = 1024  # a much smaller node cuts conversations into runs of a few blocks
LOST_SHARES = 3.36  # of prefix hits, in one node's shares of the store: 7% on 48 nodes
# The same blocks are on offer in any stretch of time, and plain keys never go to another node. So
# the other nodes' load can be compared with their own before the pause.
EVEN_LOAD = Steps(1, [(60.0, PEAK_BLOCKS_PER_S)], chain_blocks=8, reload_share=25 / 85, kept=32)
CHAT = Chat(seed=1, blocks_per_s=PEAK_BLOCKS_PER_S, prompt_share=0, steady=True)


def node_pause(setting: Setting) -> list[Measure]:
    """Once with plain keys, and once as the main job runs."""
    plain, pause = _play(setting, EVEN_LOAD, "node:0", 3)
    measures = [*_load_of_others(plain, pause), *_measures(plain, pause)]
    measures = [measure._replace(name=f"plain keys: {measure.name}") for measure in measures]
    capacity_bytes = NODE_BLOCKS * setting.block_bytes
    result, pause = _play(setting, CHAT, "node:0", 3, capacity_bytes=capacity_bytes, **MAIN_JOB)
    kept = result.prefix_hits_kept(pause.at_s, pause.until_s)
    least = 1 - LOST_SHARES / setting.store_nodes
    name = "prefix hits kept during the pause"
    measures.append(Measure(name, f"{kept:.1%}", f">= {max(0, least):.0%}", kept >= least))
    return measures + _measures(result, pause)


def _load_of_others(result: Result, pause: Fault) -> list[Measure]:
    """As it is, and for each block on offer."""
    operations, others = result.outcomes.operations, range(1, result.history.plan.store_nodes)
    loads = []
    for begin_s, end_s in (WARM_S, pause.at_s), (pause.at_s + NOTICED_S, pause.until_s):
        due = (operations["due_us"] >= begin_s * 1e6) & (operations["due_us"] < end_s * 1e6)
        offered = int(operations["size"][due & (operations["kind"] == t.LOOKUP)].sum())
        carried = sum(result.slices_per_s(node, begin_s, end_s) for node in others)
        loads.append(np.array([carried, carried / offered * (end_s - begin_s)]))
    names = (
        f"other nodes' load from {NOTICED_S} s into the pause",
        "the same for each block offered",
    )
    return [
        Measure(name, f"{share:.1%} of usual", f">= {USUAL_SHARE:.0%}", share >= USUAL_SHARE)
        for name, share in zip(names, (loads[1] / loads[0]).tolist(), strict=True)
    ]


def store_pause(setting: Setting) -> list[Measure]:
    return _measures(*_play(setting, CHAT, "node:*", 60, **MAIN_JOB))


def _play(
    setting: Setting, workload: Workload, target: str, for_s: float, **more: Any
) -> tuple[Result, Fault]:
    seconds = PAUSE_AT_S + for_s + RECOVERY_LIMIT_S + 2
    result = setting.play(workload, seconds, f"{PAUSE_AT_S} pause {target} for={for_s}", **more)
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
