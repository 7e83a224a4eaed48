"""Until when the store is bound to keep a write, as far as the history tells.

The history does not say which node holds a block. So a loss or an eviction on any node releases
the store from every block, and nothing else does.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from kvpact.harness.checks.moves import possible_moves
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.history import History
from kvpact.harness.history.outcomes import NEVER_US, Array
from kvpact.harness.plan import Fault

FLOOR_SHARE = 0.1  # of a node's capacity, which is written after a block before it may be evicted
GRAIN_BYTES = 512  # the unit in which a node counts a block against its capacity
VERDICT_WAIT_S = 10.0  # a fault that keeps a verdict from its node for less must lose nothing
RECONNECT_S = 1.0  # faults less than this apart may leave a link no time to work
SETTLE_S = 2.0  # after a fault's end, in which work that it caught may still be ending

Span = tuple[float, float]


def kept_until_us(history: History, written_us: Array) -> Array:
    """For writes that began at these times. One that began during a loss gets an earlier time."""
    spans = sorted(_losses(history), key=lambda span: span[1])
    begins_us, ends_us = (np.array(spans).reshape(-1, 2).T * 1e6).clip(None, NEVER_US)
    first_begin_us = np.minimum.accumulate(np.append(begins_us, NEVER_US)[::-1])[::-1]
    until_us: Array = first_begin_us[np.searchsorted(ends_us, written_us)].astype(np.int64)
    for node in range(history.plan.store_nodes):
        if node not in history.plan.late_nodes() or node in history.nodes["node"]:
            until_us = np.minimum(until_us, _unevicted_until_us(history, node, written_us))
    return until_us


def _unevicted_until_us(history: History, node: int, written_us: Array) -> Array:
    """The last sample at which the node had evicted nothing since, or was within its floor."""
    plan, rows = history.plan, history.nodes[history.nodes["node"] == node]
    if not len(rows):
        return np.zeros_like(written_us)
    evicted, slices = (np.cumsum(gains(rows[column])) for column in ("evicted", "slices_in"))
    before = (np.searchsorted(rows["at_us"], written_us, "right") - 1).clip(0)
    last = np.searchsorted(evicted, evicted[before], "right") - 1
    if not plan.on_valkey:
        floor = FLOOR_SHARE * (rows["capacity_bytes"].max() or plan.capacity_bytes)
        block_bytes = math.ceil(plan.ranks * plan.slice_bytes / GRAIN_BYTES) * GRAIN_BYTES
        written = slices / plan.ranks * block_bytes
        # A write takes all its room with its first slice.
        taken = np.maximum.accumulate(written + rows["staged_bytes"])
        last = np.maximum(last, np.searchsorted(taken, written[before] + floor) - 1)
    until_us: Array = rows["at_us"][last]
    return until_us


def gains(counter: Array) -> Array:
    """What a counter rose by before each sample. A restart begins again from 0."""
    steps = np.diff(counter, prepend=counter[:1])
    return np.where(steps < 0, counter, steps)


def _losses(history: History) -> Iterator[Span]:
    """The spans in which a node lost its blocks or its ranges, or verdicts may have been lost."""
    plan, faults = history.plan, [f for f in history.faults if f.action != "switch"]
    yield from ((move.begin_s, move.end_s) for move in possible_moves(history))
    on_nodes = {fault.index: list[Fault]() for fault in faults if fault.target == "node"}
    for fault in faults:
        if fault.target == "node" and ACTIONS[fault.action].fatal:
            yield fault.at_s, fault.until_s + SETTLE_S
        elif fault.target == "node":
            on_nodes[fault.index].append(fault)
    of_etcd = [fault for fault in faults if fault.target == "etcd"]  # nodes stop answering
    for replica in range(plan.replicas):
        own = [f for f in faults if f.target not in ("node", "etcd") and f.index == replica]
        yield from _without_majority(own, plan.ranks)
        for of_node in [[], *on_nodes.values()] if own or replica == 0 else ():
            cuts = [f for f in own + of_node + of_etcd if not ACTIONS[f.action].gradual]
            for begin_s, end_s in joined((fault.at_s, fault.until_s) for fault in cuts):
                if end_s - begin_s >= VERDICT_WAIT_S:
                    yield begin_s, end_s + SETTLE_S


def _without_majority(faults: list[Fault], ranks: int) -> Iterator[Span]:
    """While half of a replica's ranks lose their memory, a verdict may be lost with them."""
    deaths = [fault for fault in faults if ACTIONS[fault.action].fatal]
    for begin_s, end_s in joined((fault.at_s, fault.until_s + SETTLE_S) for fault in deaths):
        if 2 * len({fault.rank for fault in deaths if begin_s <= fault.at_s <= end_s}) >= ranks:
            yield begin_s, end_s


def joined(spans: Iterable[Span]) -> list[Span]:
    result: list[Span] = []
    for begin_s, end_s in sorted(spans):
        if result and begin_s <= result[-1][1] + RECONNECT_S:
            begin_s, end_s = result[-1][0], max(end_s, result.pop()[1])
        result.append((begin_s, end_s))
    return result
