"""When the load was over 90% of what links and cores carry, so that work was allowed to fail.

Links. Their rates are in the plan. The load is what the requests asked for, whether it was served
or not. A store that fails makes more load for itself, since what it lost is offloaded again. That
must not excuse it, so such repeats count only shortly after a fault or a true overload. The nodes'
links count as one, because spreading the load over them is the system's job. Slices count at the
size that they shrank to.

Cores. What they carry cannot be known beforehand, so the evidence is that they were 90% busy,
whoever used them. A system that wastes CPU thus excuses itself; `cpu_s_per_gb` shows that.
"""

import math
from collections.abc import Iterator

import numpy as np

from kvpact.harness.checks.footprints import Footprints, Span, overlaps
from kvpact.harness.checks.recovery import RECOVERY_LIMIT_S
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.counters import compression_ratio, gains
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes
from kvpact.harness.history.tables import Rows, Table
from kvpact.harness.layout import spread_addresses
from kvpact.harness.plan import Plan

LOAD_LIMIT = 0.9
STEP_S = 0.25
LINK_WINDOW_S = 5.0  # a link's load is its mean over this long, so that chance bursts are none
BURST_S = 1.0  # unless the link would need longer than this to work a burst off
CORES_WINDOW_S = 1.0
SETTLE_S = 2.0  # after an overload, until all must be normal again
STALL_S = 0.5  # between two samples, for which the machine must have stood still


def is_known(history: History) -> bool:
    """Older histories have no record of cores, and real links have no rate unless one is given."""
    plan = history.plan
    return bool(len(history.cores) and not plan.store and (plan.node_link or not plan.spread))


def overloaded(history: History, reach: Footprints) -> Array:
    """For each operation, whether any of its links or cores was, while it was open."""
    outcomes, keys, operations = reach.outcomes, reach.keys, reach.outcomes.operations
    begin_us, end_us = operations["first_submit_us"] - SETTLE_S * 1e6, operations["last_report_us"]
    over = np.zeros(len(operations), bool)
    for replica, node, spans in [*_full_links(history, outcomes, keys), *_busy_cores(history)]:
        if spans:
            own = True if replica is None else operations["replica"] == replica
            own = own if node is None else reach.request_uses(node) | _asks(outcomes)
            over |= own & overlaps(spans, begin_us, end_us)
    return over


def _asks(outcomes: Outcomes) -> Array:
    """A match may ask any node."""
    asks: Array = outcomes.operations["kind"] == t.MATCH
    return asks


def stalls(history: History) -> list[Span]:
    """When a machine stood still, which no process can tell from a pause."""
    rows = history.cores[history.cores["for_us"] > STALL_S * 1e6]
    return [((row["at_us"] - row["for_us"]) / 1e6, row["at_us"] / 1e6) for row in rows]


_Overload = tuple[int | None, int | None, list[Span]]  # of this replica, this node, or all


def _full_links(history: History, outcomes: Outcomes, keys: Array) -> Iterator[_Overload]:
    plan, operations = history.plan, outcomes.operations
    if not (plan.node_link or plan.replica_link or plan.loopback_link):
        return
    steps = math.ceil(plan.seconds / STEP_S)
    begins_us = np.arange(steps) * STEP_S * 1e6
    step_of = (operations["due_us"] // round(STEP_S * 1e6)).clip(0, steps - 1)
    asked, made = _blocks_asked_for(history, outcomes, keys), _blocks_sent(outcomes)
    faults = [(fault.at_s, fault.until_s) for fault in history.faults]

    block_bytes = plan.ranks * plan.slice_bytes / compression_ratio(history)

    def full(blocks: Array, which: Array | bool, bytes_per_s: Array | float) -> list[Span]:
        """`blocks` has a row for each direction that has this rate."""
        each = (np.bincount(step_of, row * which, steps) for row in blocks)
        loads = [load * block_bytes / STEP_S / bytes_per_s for load in each]
        over = np.any([_over_limit(load) for load in loads], axis=0)
        return [(step * STEP_S, (step + 1) * STEP_S) for step in np.flatnonzero(over).tolist()]

    def spans(which: Array | bool, rate: Array | float, shared: bool = False) -> list[Span]:
        true, seen = (
            full(blocks.sum(axis=0, keepdims=True) if shared else blocks, which, rate)
            for blocks in (asked, made)
        )
        begin_us = np.array([begin_s for begin_s, _ in seen]) * 1e6
        after = overlaps(true + faults, begin_us - RECOVERY_LIMIT_S * 1e6, begin_us)
        return true + [span for span, counts in zip(seen, after, strict=True) if counts]

    if plan.node_link:
        working = np.full(steps, plan.store_nodes)
        for node in {fault.index for fault in history.faults if fault.target == "node"}:
            own = [f for f in history.faults if (f.target, f.index) == ("node", node)]
            away = [
                (0 if f.action == "join" else f.at_s, f.until_s + RECOVERY_LIMIT_S) for f in own
            ]
            working -= overlaps(away, begins_us, begins_us)
        yield None, None, spans(True, working.clip(1) * plan.node_link.bytes_per_s)
    if plan.loopback_link:
        yield None, None, spans(True, plan.loopback_link.bytes_per_s, shared=True)
    for replica in range(plan.replicas):
        if plan.replica_link:
            own_work = operations["replica"] == replica
            yield replica, None, spans(own_work, plan.replica_link.bytes_per_s)


def _over_limit(load: Array) -> Array:
    """`load` is each step's, as a share of the link."""
    over: Array = _moving_mean(load, round(LINK_WINDOW_S / STEP_S)) > LOAD_LIMIT
    backlog_s = 0.0
    for step, share in enumerate(load.tolist()):
        # What is beyond twice the burst has been shed, and does not wait.
        backlog_s = min(max(backlog_s + (share - 1) * STEP_S, 0), 2 * BURST_S)
        over[step] |= backlog_s > BURST_S
    return over


def _moving_mean(values: Array, width: int) -> Array:
    sums, at = np.append(0, np.cumsum(values)), np.arange(len(values))
    first, last = (at - width // 2).clip(0), (at + width // 2 + 1).clip(None, len(values))
    means: Array = (sums[last] - sums[first]) / (last - first)
    return means


def _blocks_sent(outcomes: Outcomes) -> Array:
    """For each operation, the blocks that it set out to write, and those to read."""
    kinds = outcomes.operations["kind"]
    unheld = outcomes.count(outcomes.blocks["verdict"] != t.HIT)
    return np.array(
        [unheld * (kinds == t.OFFLOAD), outcomes.operations["size"] * (kinds == t.RELOAD)]
    )


def _blocks_asked_for(history: History, outcomes: Outcomes, keys: Array) -> Array:
    """The same had nothing failed: a block is written when it is new or the store has let it go,
    and it is read by a reload, or would have been but for a failed match."""
    blocks, kinds, due_us = (
        outcomes.blocks,
        outcomes.of_blocks("kind"),
        outcomes.of_blocks("due_us"),
    )

    def first_us(mask: Array, times_us: Array) -> Array:
        firsts_us = np.full(keys.max() + 1, NEVER_US)
        np.minimum.at(firsts_us, keys[mask], times_us[mask])
        of_blocks: Array = firsts_us[keys]
        return of_blocks

    offloaded, hit = kinds == t.OFFLOAD, blocks["verdict"] == t.HIT
    new = due_us <= first_us(offloaded, due_us)
    stored_us = first_us(blocks["verdict"] == t.STORED, outcomes.of_blocks("last_report_us"))
    failed = ~hit & ~offloaded & (kinds != t.RELOAD)
    failed &= blocks["cause"] != history.causes.index("absent")
    requests = outcomes.requests()
    after_failure = (np.bincount(requests, outcomes.count(failed)) > 0)[requests]
    let_go = (stored_us < due_us) & ~after_failure[blocks["operation"]]
    written = outcomes.count(offloaded & ~hit & (new | let_go))
    return np.array([written, outcomes.count((kinds == t.RELOAD) | failed & ~new)])


def _busy_cores(history: History) -> Iterator[_Overload]:
    """A machine's cores, and the one core that the deciding thread of a process can use."""
    plan = history.plan
    for machine in np.unique(history.cores["machine"]).tolist():
        rows = history.cores[history.cores["machine"] == machine]
        busy = _moving_mean(rows["busy_permille"] / 1000, round(CORES_WINDOW_S / STEP_S))
        rows = rows[(busy > LOAD_LIMIT) | (rows["for_us"] > STALL_S * 1e6)]
        spans = [((row["at_us"] - row["for_us"]) / 1e6, row["at_us"] / 1e6) for row in rows]
        if spans:
            yield from ((*user, spans) for user in _users_of(plan, machine))
    for life in history.lives:
        shared = plan.shares_executor(life.replica, life.rank)  # then it has several ranks' cores
        column = "executor_loop_ms" if shared else "executor_cpu_ms"
        yield life.replica, None, _one_core_full(life.tables[Table.SAMPLES], column)
    for node in np.unique(history.nodes["node"]).tolist():
        yield None, node, _one_core_full(history.nodes[history.nodes["node"] == node], "cpu_ms")


def _users_of(plan: Plan, machine: int) -> set[tuple[int | None, int | None]]:
    if not plan.spread:
        return {(None, None)}
    name = plan.machines[machine]
    nodes, ranks = (
        [n for n, at in enumerate(addresses) if at.rpartition(":")[0] == name]
        for addresses in spread_addresses(plan, plan.spread)
    )
    return {(None, node) for node in nodes} | {(rank // plan.ranks, None) for rank in ranks}


def _one_core_full(rows: Rows, column: str) -> list[Span]:
    at_s, used_s = rows["at_us"] / 1e6, np.cumsum(gains(rows[column])) / 1000
    first = np.searchsorted(at_s, at_s - LOAD_LIMIT * CORES_WINDOW_S, "right") - 1
    full = (first >= 0) & (used_s - used_s[first] > LOAD_LIMIT * (at_s - at_s[first]))
    return list(zip(at_s[first][full].tolist(), at_s[full].tolist(), strict=True))
