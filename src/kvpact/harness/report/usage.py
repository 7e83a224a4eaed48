"""What the processes of a run used, read off their samples."""

import msgspec
import numpy as np

from kvpact.harness.checks.kept import gains
from kvpact.harness.history import History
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
    for life in history.lives:
        rows = life.tables[Table.SAMPLES]
        system_ms += risen(rows, "api_cpu_ms", begin_s, end_s)
        system_ms += risen(rows[rows["executor_pid"] != 0], "executor_cpu_ms", begin_s, end_s)
        driver_ms += risen(rows, "driver_cpu_ms", begin_s, end_s)
    return system_ms / 1000, driver_ms / 1000


def busiest_nodes(history: History) -> dict[str, Busiest]:
    plan = history.plan
    slices_in, slices_out, requests, cpu_ms = (
        by_node(history, column, plan.warmup_s, plan.seconds) / (plan.seconds - plan.warmup_s)
        for column in ("slices_in", "slices_out", "requests", "cpu_ms")
    )
    rates = {
        "bytes": (slices_in + slices_out) * plan.slice_bytes,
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
    into_nodes, out_of_nodes = (
        by_node(history, column, plan.warmup_s, plan.seconds)
        * (plan.slice_bytes / (plan.seconds - plan.warmup_s))
        for column in ("slices_in", "slices_out")
    )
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
