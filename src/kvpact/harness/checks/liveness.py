"""The rules about time and memory, which depend on what faults held and when."""

import math
from collections import Counter
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from kvpact.harness.checks.findings import Findings
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.faults.machines import struck_ranks
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History, Life
from kvpact.harness.history.outcomes import Array
from kvpact.harness.history.tables import Rows, Table
from kvpact.harness.load.meter import CALL_LIMIT_US
from kvpact.harness.plan import Fault, Plan

COMPLETION_LIMIT_S = 2.0
# Without a core of its own a scheduler waits its turn, even after a page fault. Sleeping or
# computing for this long is more than a turn explains.
SHARED_CORE_LIMIT_US = 100_000
GROWTH_LIMITS = {"kib": 16 << 10, "fds": 32}
MIN_SAMPLES_TO_JUDGE = 8


def known_faults(history: History) -> list[Fault]:
    """A fault is recorded by the machine that did it. Where machines are missing, the plan stands
    in for what their nodes and etcd suffered."""
    faults = [fault for fault in history.faults if not fault.is_orderly]
    faults = [fault for fault in faults if fault.target != "disk"]  # which holds nothing else up
    if history.missing_ranks:
        faults += [fault for fault in history.plan.faults if fault.target in ("node", "etcd")]
    return faults


def whole_replicas(history: History) -> set[int]:
    """Those whose ranks, and so whose faults, are all in this history."""
    ranks = Counter(replica for replica, _ in {(life.replica, life.rank) for life in history.lives})
    return {replica for replica, count in ranks.items() if count == history.plan.ranks}


def check(history: History, findings: Findings) -> None:
    faults, whole = known_faults(history), whole_replicas(history)
    for crash in history.crashes:
        findings.judge_one("crashed", True, crash)
    _check_replacements(faults, findings)
    for life in history.lives:
        felt = [fault for fault in faults if concerns(fault, life.replica)]
        if life.replica in whole:
            _check_completions(history, life, felt, findings)
        _check_calls(history, life, findings)
        _check_growth(history, life, felt, findings)


def concerns(fault: Fault, replica: int) -> bool:
    return not fault.in_replica or fault.index == replica


def during(faults: list[Fault], begin_s: float, end_s: float) -> list[Fault]:
    return [fault for fault in faults if fault.at_s <= end_s and fault.until_s >= begin_s]


def _check_replacements(faults: list[Fault], findings: Findings) -> None:
    """Such a pause is recorded as lasting until the executor had ended. Not judged if another fault
    in the replica may have stopped those who had to end it."""
    for fault in faults:
        if fault.target == "executor" and "replaced" in fault.options:
            meanwhile = during(faults, fault.at_s, fault.at_s + COMPLETION_LIMIT_S)
            if [f for f in meanwhile if not f.spares_ranks and f.index == fault.index] == [fault]:
                too_long = fault.until_s > fault.at_s + COMPLETION_LIMIT_S
                findings.judge_one("frozen", too_long, f"{fault}, at {fault.at_s:.3f} s")


def _check_completions(history: History, life: Life, felt: list[Fault], findings: Findings) -> None:
    plan, submits, reports = history.plan, life.tables[Table.SUBMITS], life.tables[Table.REPORTS]
    verdicts, skew_s = life.tables[Table.VERDICTS], findings.clock_skew_us / 1e6
    asked = submits[np.searchsorted(submits["op"], reports["op"])]
    begin_s = (asked["due_us"] + asked["lag_us"]) / 1e6
    end_s = begin_s + reports["wait_us"] / 1e6

    def around(report: int) -> list[Fault]:
        return during(felt, begin_s[report] - COMPLETION_LIMIT_S, end_s[report] + skew_s)

    def describe(report: int) -> str:
        name = f"rank {life.replica}.{life.rank}, {t.op_name(int(reports['op'][report]))}"
        return f"{name}: open from {begin_s[report]:.3f} s to {end_s[report]:.3f} s"

    undecided = np.isin(reports["op"], verdicts["op"][verdicts["verdict"] == t.UNDECIDED])
    for report in np.flatnonzero(undecided & (not plan.is_on_one_machine(life.replica))).tolist():
        # Past the end of the load the ranks close, which takes the majority away.
        deaths = [f for f in around(report) if not f.spares_ranks and ACTIONS[f.action].fatal]
        if _strike_half(plan, deaths) or end_s[report] > plan.seconds:
            undecided[report] = False
    findings.judge("undecided", reports["refused"] == 0, undecided, describe)

    # A slow disk may keep a reload's bytes moving. It excuses other work no more than a hung one.
    of_disks = [fault for fault in history.faults if fault.target == "disk"]
    late = end_s - begin_s > COMPLETION_LIMIT_S
    for report in np.flatnonzero(late).tolist():
        sick = during(of_disks, begin_s[report], end_s[report])
        reloads = reports["op"][report] >> t.ID_BITS == t.RELOAD
        faults = around(report) + [f if reloads else replace(f, action="hang") for f in sick]
        due_s = _completion_due_s(plan, life, faults, begin_s[report])
        late[report] = end_s[report] > due_s + skew_s
    findings.judge("late", (reports["refused"] == 0) & bool(felt or of_disks), late, describe)


def _strike_half(plan: Plan, faults: list[Fault]) -> bool:
    return 2 * len({rank for fault in faults for rank in struck_ranks(plan, fault)}) >= plan.ranks


def _completion_due_s(plan: Plan, life: Life, faults: list[Fault], begin_s: float) -> float:
    """Infinite where nothing is promised: a long wait under load alone is slow, but healthy."""
    hit = [fault for fault in faults if not fault.spares_ranks]
    lasting = [f for f in hit if not ACTIONS[f.action].fatal and not plan.must_replace(f)]
    cut_off = any(life.rank in struck_ranks(plan, fault) for fault in lasting)
    no_majority = _strike_half(plan, hit) and not plan.is_on_one_machine(life.replica)
    if not faults or cut_off or no_majority or any(ACTIONS[f.action].gradual for f in faults):
        return math.inf
    return max(begin_s, *(fault.at_s for fault in faults)) + COMPLETION_LIMIT_S


def explain_slow_calls(history: History, life: Life) -> Array:
    """Why each call over 1 ms took so long."""
    calls = life.tables[Table.SLOW_CALLS]
    begin_s, end_s = calls["at_us"] / 1e6, (calls["at_us"] + calls["wall_us"]) / 1e6
    paused = np.zeros(len(calls), bool)
    for fault in history.faults:
        own = fault.target in ("rank", "scheduler", "machine") and fault.index == life.replica
        if own and life.rank in struck_ranks(history.plan, fault):
            stops = fault.action in ("pause", "throttle")
            paused |= stops & (end_s >= fault.at_s) & (begin_s <= fault.until_s)
    causes = {
        "paused": paused,
        "computed": calls["cpu_us"] > CALL_LIMIT_US,
        "slept": calls["sleeps"] > 0,
        "preempted": calls["preemptions"] > 0,
    }
    return np.select(list(causes.values()), list(causes), "off_cpu")


def _check_calls(history: History, life: Life, findings: Findings) -> None:
    calls, causes = life.tables[Table.SLOW_CALLS], explain_slow_calls(history, life)
    limit_us = CALL_LIMIT_US if history.plan.own_cores else SHARED_CORE_LIMIT_US
    own_us = np.where(calls["sleeps"] > 0, calls["wall_us"], calls["cpu_us"] - calls["stalled_us"])
    findings.rules["blocked"].checked += int(life.tables[Table.SUBMIT_TIMES]["count"].sum())
    findings.judge(
        "blocked",
        causes != "paused",
        own_us > limit_us,
        lambda n: (
            f"rank {life.replica}.{life.rank} at {calls['at_us'][n] / 1e6:.3f} s: a "
            f"{t.CALLS[calls['call'][n]]} {causes[n]} for {own_us[n] / 1000:.1f} ms, "
            f"with {calls['page_faults'][n]} page faults and {calls['sleeps'][n]} sleeps"
        ),
    )


def _check_growth(history: History, life: Life, felt: list[Fault], findings: Findings) -> None:
    """Over a process's life, and within each long fault, the later half must stay level."""
    samples = life.tables[Table.SAMPLES]
    at_s, plan = samples["at_us"] / 1e6, history.plan
    # An executor dials a node when it first needs it, so it takes a while to have all its links.
    links = 2 * (plan.store_nodes + plan.ranks)
    spans = {(fault.at_s, fault.until_s) for fault in felt} | {(-math.inf, math.inf)}
    for begin_s, end_s in sorted(spans):
        rows = samples[(at_s >= begin_s) & (at_s <= end_s)]
        for process, own in _by_process(rows):
            for unit, limit in GROWTH_LIMITS.items():
                early, late = np.array_split(own[f"{process}_{unit}"], 2)
                allowed = limit + links if (process, unit) == ("executor", "fds") else 0
                findings.judge_one(
                    "growth",
                    late.max() > max(early.max() + limit, allowed),
                    f"rank {life.replica}.{life.rank}, {process} process: from {early.max()} to "
                    f"{late.max()} {unit} by {own['at_us'][-1] / 1e6:.0f} s",
                )


def _by_process(rows: Rows) -> Iterator[tuple[str, Rows]]:
    if len(rows) >= MIN_SAMPLES_TO_JUDGE:
        yield "rank", rows
        for pid in np.unique(rows["executor_pid"]):
            if pid and len(own := rows[rows["executor_pid"] == pid]) >= MIN_SAMPLES_TO_JUDGE:
                yield "executor", own
