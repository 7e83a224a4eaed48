"""What the processes of a run used, read off their samples."""

from collections import defaultdict

import msgspec
import numpy as np

from kvpact.harness.history import History
from kvpact.harness.history.counters import gains
from kvpact.harness.history.outcomes import Array
from kvpact.harness.history.tables import Rows, Table


class Busiest(msgspec.Struct):
    """The node that did most of something, after the warm-up."""

    per_s: float
    over_mean: float


def risen(rows: Rows, column: str, begin_s: float, end_s: float) -> float:
    """What a counter rose by between these times, across restarts."""
    if not len(rows):
        return 0.0
    first, last = np.interp([begin_s, end_s], rows["at_us"] / 1e6, np.cumsum(gains(rows[column])))
    return float(last - first)


def by_node(history: History, column: str, begin_s: float, end_s: float) -> Array:
    nodes = history.nodes
    own = (nodes[nodes["node"] == node] for node in np.unique(nodes["node"]))
    return np.array([risen(rows, column, begin_s, end_s) for rows in own])


def cpu_s(history: History, begin_s: float, end_s: float) -> tuple[float, float]:
    """The system's and the driver's."""
    system_ms, driver_ms = float(by_node(history, "cpu_ms", begin_s, end_s).sum()), 0.0
    executors: dict[tuple[int, int], list[Rows]] = defaultdict(list)  # by replica and first rank
    for life in history.lives:
        rows = life.tables[Table.SAMPLES]
        system_ms += risen(rows, "api_cpu_ms", begin_s, end_s)
        driver_ms += risen(rows, "driver_cpu_ms", begin_s, end_s)
        first_rank = history.plan.machine_ranks(life.replica, life.rank)[0]
        executors[life.replica, first_rank].append(rows[rows["executor_pid"] != 0])
    for samples in executors.values():
        system_ms += _executor_ms(np.sort(np.concatenate(samples), order="at_us"), begin_s, end_s)
    return system_ms / 1000, driver_ms / 1000


def _executor_ms(rows: Rows, begin_s: float, end_s: float) -> float:
    """Of one machine's executor and its successors, each once, however many ranks sampled it."""
    total_ms = 0.0
    for pid in np.unique(rows["executor_pid"]):
        own = rows[rows["executor_pid"] == pid]
        before = None if pid == rows["executor_pid"][0] else 0  # a successor's start counts too
        used_ms = np.interp([begin_s, end_s], own["at_us"] / 1e6, own["executor_cpu_ms"], before)
        total_ms += float(used_ms[1] - used_ms[0])
    return total_ms


def disk_write_share(history: History) -> float | None:
    """Over the whole run, as the nodes' budgets are. None if no node was sampled storing."""
    written, stored = (
        by_node(history, column, -np.inf, np.inf).sum()
        for column in ("disk_bytes_written", "stored_bytes")
    )
    return float(written / stored) if stored else None


def _bytes_per_s(history: History, way: str) -> Array:
    """Of each node, after the warm-up. Valkey and older histories count only slices."""
    plan, counted = history.plan, history.nodes["bytes_in"].any()
    column, unit = (f"bytes_{way}", 1) if counted else (f"slices_{way}", plan.slice_bytes)
    moved = by_node(history, column, plan.warmup_s, plan.seconds)
    return moved * (unit / (plan.seconds - plan.warmup_s))


def busiest_nodes(history: History) -> dict[str, Busiest]:
    plan = history.plan
    requests, cpu_ms = (
        by_node(history, column, plan.warmup_s, plan.seconds) / (plan.seconds - plan.warmup_s)
        for column in ("requests", "cpu_ms")
    )
    rates = {
        "bytes": _bytes_per_s(history, "in") + _bytes_per_s(history, "out"),
        "requests": requests,
        "cpu_s": cpu_ms / 1000,
    }
    return {
        name: Busiest(float(per_s.max()), float(per_s.max() / per_s.mean()))
        for name, per_s in rates.items()
        if per_s.any()
    }


def link_use(history: History) -> dict[str, float]:
    """The share of the capped links that slices filled after the warm-up, each way, on average."""
    plan, use = history.plan, {}
    into_nodes, out_of_nodes = _bytes_per_s(history, "in"), _bytes_per_s(history, "out")
    if plan.node_link and len(into_nodes):
        use["node_inbound"] = float(into_nodes.mean() / plan.node_link.bytes_per_s)
        use["node_outbound"] = float(out_of_nodes.mean() / plan.node_link.bytes_per_s)
    if plan.replica_link:
        bytes_per_s = plan.replicas * plan.replica_link.bytes_per_s
        use["replica_inbound"] = float(out_of_nodes.sum() / bytes_per_s)
        use["replica_outbound"] = float(into_nodes.sum() / bytes_per_s)
    uncounted = ("node_outbound", "replica_inbound") if plan.on_valkey else ()
    return {way: share for way, share in use.items() if way not in uncounted}


def extra_copy_ratio(history: History, stored_blocks: int) -> float | None:
    """Blocks that the nodes published beyond those that the ranks stored, for each of the latter.

    None where a node's count is not known in full.
    """
    nodes = history.nodes
    processes = len(np.unique(nodes[["node", "pid"]]))
    if history.missing_ranks or processes != history.plan.store_nodes or not stored_blocks:
        return None
    published = by_node(history, "published", -np.inf, np.inf).sum()
    return max(0.0, float(published) / stored_blocks - 1)
