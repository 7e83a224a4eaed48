"""Until when a node is bound to hold a write, as far as the history tells.

An eviction or the loss of its memory releases it. But a node whose disk takes all blocks has each
twice, and is released only if both may be gone.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from itertools import product
from typing import NamedTuple

import numpy as np

from kvpact.harness.checks.footprints import Span, overlaps
from kvpact.harness.checks.losses import SETTLE_S, losses, memory_losses
from kvpact.harness.checks.moves import absences, possible_moves
from kvpact.harness.faults.machines import loses_memory
from kvpact.harness.history import History
from kvpact.harness.history.counters import gains
from kvpact.harness.history.outcomes import NEVER_US, Array

FLOOR_SHARE = 0.1  # of a node's capacity, which is written after a block before it may be evicted
GRAIN_BYTES = 512  # the unit in which a node counts a block against its capacity
DISK_WRITE_S = 5.0  # after a block is stored, until a disk with budget to spare has it
DISK_BACK_S = 10.0  # after a node's start or a disk's healing, until the disk serves
DISK_FLOOR_SHARE = 0.5  # of a disk, which is written after a block before that may be overwritten


class Writes(NamedTuple):
    began_us: Array
    stored_us: Array
    replica: Array


def held_until_us(
    history: History, writes: Writes, rests_on: Callable[[int], Array], on_disk: bool
) -> Array:
    """Until when all their nodes must have these blocks: in memory, or else `on_disk`."""
    until_us = np.full(len(writes.began_us), NEVER_US)
    for node in range(history.plan.store_nodes):
        if node not in history.plan.late_nodes() or node in history.nodes["node"]:
            own = np.flatnonzero(rests_on(node))
            held_us = _in_memory_until_us(history, node, writes.began_us[own])
            if on_disk and history.plan.disks_take_all:
                of_node = Writes(*(column[own] for column in writes))
                held_us = np.maximum(held_us, _on_disk_until_us(history, node, of_node, held_us))
            until_us[own] = np.minimum(until_us[own], held_us)
    return until_us


def sick_disks(history: History) -> Iterator[tuple[int, Span]]:
    """Each with its node. After errors, a file system stays read-only until the next boot."""
    for fault in history.faults:
        if fault.target == "disk":
            end_s = fault.until_s
            if fault.action == "fail":
                boots = (
                    f for f in history.faults if (f.action, f.index) == ("reboot", fault.index)
                )
                end_s = min((f.until_s for f in boots if f.at_s > end_s), default=math.inf)
            yield fault.index, (fault.at_s, end_s + DISK_BACK_S)


def _ended_by(spans: Iterable[Span], began_us: Array, until_us: Array) -> Array:
    """Each span takes, from its beginning, what was written before its end."""
    for begin_s, end_s in spans:
        cut_us = until_us.clip(None, round(begin_s * 1e6))
        until_us = np.where(began_us <= end_s * 1e6, cut_us, until_us)
    return until_us


def _in_memory_until_us(history: History, node: int, began_us: Array) -> Array:
    deaths = [(f.at_s, f.until_s + SETTLE_S) for f in memory_losses(history) if f.index == node]
    return _ended_by(deaths, began_us, _unevicted_on(history, node, began_us))


def _on_disk_until_us(history: History, node: int, writes: Writes, in_memory_us: Array) -> Array:
    """0 for a block that need never have got there: it left memory too soon, or a fault held up
    its verdict or its node, or it may just have been handed over when the node died."""
    rows = history.nodes[history.nodes["node"] == node]
    if not len(rows):
        return np.zeros_like(in_memory_us)
    saved_us = writes.stored_us + round(DISK_WRITE_S * 1e6)
    saved = in_memory_us >= saved_us
    for fault in history.faults:
        if not (fault.is_orderly or fault.only_concerns_map):
            own = writes.replica == fault.index if fault.in_replica else fault.index == node
            after_s = DISK_BACK_S if loses_memory(fault) and not fault.in_replica else SETTLE_S
            span = fault.at_s, fault.until_s + after_s
            saved &= ~(own & overlaps([span], writes.began_us, saved_us))
    written = np.cumsum(gains(rows["disk_bytes_written"]))
    before = (np.searchsorted(rows["at_us"], writes.began_us, "right") - 1).clip(0)
    floor = DISK_FLOOR_SHARE * history.plan.disk_capacity_bytes
    until_us = rows["at_us"][np.searchsorted(written, written[before] + floor) - 1] * saved
    ends = [span for sick, span in sick_disks(history) if sick == node]
    for death, move in product(memory_losses(history), possible_moves(history)):
        if death.index == node and move.begin_s <= death.at_s <= move.end_s + DISK_WRITE_S:
            ends.append((death.at_s, death.at_s))
    return _ended_by(ends, writes.began_us, until_us)


def may_have_lost_any(history: History) -> bool:
    causes = losses(history), memory_losses(history), absences(history)
    return bool(history.nodes["evicted"].any()) or any(map(any, causes))


def _unevicted_on(history: History, node: int, written_us: Array) -> Array:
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
        if rows["bytes_in"].any():  # each compressed slice may begin a grain of its own
            as_sent = np.cumsum(gains(rows["bytes_in"])) + slices * GRAIN_BYTES
            written = np.cumsum(np.minimum(gains(written), gains(as_sent)))
        written = written + np.cumsum(gains(rows["copied_in_bytes"]))
        # A write takes all its room with its first slice.
        taken = np.maximum.accumulate(written + rows["staged_bytes"])
        last = np.maximum(last, np.searchsorted(taken, written[before] + floor) - 1)
    until_us: Array = rows["at_us"][last]
    return until_us
