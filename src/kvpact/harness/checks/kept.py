"""Until when the store is bound to keep a write, as far as the history tells.

It is released by a loss or an eviction on a node that has held the write, by the loss of its own
verdict, and by the retirement of its generation. Nothing else releases it: no change of the map, no
new address and no outage of etcd.

A node whose disk takes all blocks has each twice, and is released only if both may be gone.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from itertools import product
from typing import NamedTuple

import numpy as np

from kvpact.harness.checks.footprints import Footprints, Span, overlaps
from kvpact.harness.checks.moves import absences, possible_moves
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.faults.machines import killed_ranks, loses_memory, struck_ranks
from kvpact.harness.history import History
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes
from kvpact.harness.plan import Fault, Plan

FLOOR_SHARE = 0.1  # of a node's capacity, which is written after a block before it may be evicted
GRAIN_BYTES = 512  # the unit in which a node counts a block against its capacity
VERDICT_WAIT_S = 10.0  # a fault that keeps a verdict from its node for less must lose nothing
RECONNECT_S = 1.0  # faults less than this apart may leave a link no time to work
SETTLE_S = 2.0  # after a fault's end, in which work that it caught may still be ending
DISK_WRITE_S = 5.0  # after a block is stored, until a disk with budget to spare has it
DISK_BACK_S = 10.0  # after a node's start or a disk's healing, until the disk serves
DISK_FLOOR_SHARE = 0.5  # of a disk, which is written after a block before that may be overwritten


class Loss(NamedTuple):
    """In this span blocks or verdicts may have been lost. None stands for any."""

    begin_s: float
    end_s: float
    node: int | None = None
    replica: int | None = None
    offloads: Span | None = None  # if only verdicts were lost: when their offloads were open
    generation: int | None = None
    saved_s: float | None = None  # if the node went back to a backup: what it had by then is kept


def retirements(history: History) -> Iterator[tuple[int, Fault]]:
    """Each with its generation."""
    for fault in history.faults:
        if fault.action == "retire":
            yield history.plan.retired_by(fault), fault


def losses_of_exact_keys(history: History) -> Iterator[Loss]:
    """An exact key proves its write's verdict, so a node serves it without having heard one. But it
    hands such a write to no other node, and Valkey lets it expire."""
    moves = possible_moves(history)
    for loss in losses(history):
        if loss.offloads is None or history.plan.on_valkey:
            yield loss
        elif moved_s := [move.begin_s for move in moves if move.end_s >= loss.offloads[0]]:
            yield loss._replace(begin_s=max(loss.begin_s, min(moved_s)))


def lost_in(
    history: History, reach: Footprints, loss: Loss, rests_on: Callable[[int], Array]
) -> Array:
    """For each block, whether the loss may have taken it, if it was written before the loss ended.

    `rests_on(node)` marks the blocks that need a node.
    """
    outcomes = reach.outcomes
    lost = np.ones(len(outcomes.blocks), bool)
    if loss.generation is not None:
        lost &= outcomes.of_blocks("generation") == loss.generation
    if loss.offloads:
        lost &= reach.offloading(loss.replica, loss.offloads)
    if loss.node is not None:
        lost &= rests_on(loss.node)
    if loss.saved_s is not None:
        lost &= ~_in_backup(history, outcomes, loss, loss.saved_s)
    return lost


def _in_backup(history: History, outcomes: Outcomes, loss: Loss, saved_s: float) -> Array:
    """A block that was stored before the backup is in it, unless it was on another node then."""
    moves = [(move.begin_s, move.end_s) for move in possible_moves(history)]
    due_us = outcomes.of_blocks("due_us")
    until_s = np.where(outcomes.blocks["node"] == loss.node, saved_s + SETTLE_S, loss.end_s)
    stayed = ~overlaps(moves, due_us, until_s * 1e6)
    kept: Array = stayed & (outcomes.of_blocks("last_report_us") < saved_s * 1e6)
    return kept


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
            own = rests_on(node)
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


def memory_losses(history: History) -> Iterator[Fault]:
    """A data directory outlasts its node's process, but not a power cut."""
    for fault in history.faults:
        ends = (
            fault.target == "node" and ACTIONS[fault.action].fatal and not fault.only_concerns_map
        )
        if ends and (fault.action == "reboot" or not history.plan.has_data_dirs):
            yield fault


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
        if not (fault.changes_weights or fault.only_concerns_map):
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
        # A write takes all its room with its first slice.
        taken = np.maximum.accumulate(written + rows["staged_bytes"])
        last = np.maximum(last, np.searchsorted(taken, written[before] + floor) - 1)
    until_us: Array = rows["at_us"][last]
    return until_us


def compression_ratio(history: History) -> float:
    """The plain bytes of the slices that the nodes took in, over the bytes that came."""
    nodes = [history.nodes[history.nodes["node"] == n] for n in np.unique(history.nodes["node"])]
    slices, sent = (
        sum(int(gains(rows[column]).sum()) for rows in nodes)
        for column in ("slices_in", "bytes_in")
    )
    return slices * history.plan.slice_bytes / sent if sent else 1.0


def gains(counter: Array) -> Array:
    """What a counter rose by before each sample. A restart begins again from 0."""
    steps = np.diff(counter, prepend=counter[:1])
    return np.where(steps < 0, counter, steps)


def losses(history: History) -> Iterator[Loss]:
    plan, faults = history.plan, [f for f in history.faults if not f.changes_weights]
    faults = [fault for fault in faults if fault.target != "disk"]
    for generation, fault in retirements(history):
        yield Loss(fault.at_s, math.inf, generation=generation)
    on_nodes: dict[int | None, list[Fault]] = {None: []}
    in_replicas: dict[int | None, list[Fault]] = {None: []}
    emptyings = list(memory_losses(history))
    for fault in faults:
        if fault.only_concerns_map or ACTIONS[fault.action].gradual:
            continue
        if fault.action == "restore":
            saved_s = _saved_s(faults, fault)
            yield Loss(fault.at_s, fault.until_s + SETTLE_S, fault.index, saved_s=saved_s)
        if fault not in emptyings:  # which take more than verdicts
            group = on_nodes if fault.target == "node" else in_replicas
            group.setdefault(fault.index, []).append(fault)
    for replica, own in in_replicas.items():
        for begin_s, end_s in _without_majority(own, plan):
            yield Loss(begin_s, end_s, None, replica, (begin_s - SETTLE_S, end_s))
        held = list(_verdicts_held(own, plan))
        for node, of_node in on_nodes.items():
            for begin_s, end_s in joined(held + [(f.at_s, f.until_s) for f in of_node]):
                if end_s - begin_s >= VERDICT_WAIT_S:
                    # The verdict of an offload that begins later is held up for less.
                    offloads = begin_s - SETTLE_S, end_s + SETTLE_S - VERDICT_WAIT_S
                    yield Loss(begin_s, end_s + SETTLE_S, node, replica, offloads)


def _saved_s(faults: list[Fault], restore: Fault) -> float:
    """The verdicts that were reported before this time had reached the node when it was backed up.
    A rank reports `stored` without waiting for a node that a fault keeps from answering."""
    own = [f for f in faults if f.target != "node" or f.index == restore.index]
    backups = [f.at_s for f in own if f.action == "backup" and f.at_s < restore.at_s]
    saved_s = max(backups, default=-math.inf)
    for fault in sorted(own, key=lambda fault: -fault.at_s):
        if not fault.only_concerns_map and fault.at_s < saved_s < fault.until_s + SETTLE_S:
            saved_s = fault.at_s
    return saved_s - SETTLE_S


def _verdicts_held(faults: list[Fault], plan: Plan) -> Iterator[Span]:
    """Every rank tells the node. So only faults on half of them hold a verdict up for longer than
    the others take to notice. A restarted rank has no vote on what was open, so it counts as out
    for as long as any fault that meets its own."""
    half = math.ceil(plan.ranks / 2)
    out_until_s = [-math.inf] * plan.ranks
    for fault in sorted(faults, key=lambda fault: fault.at_s):
        until_s = fault.until_s
        if loses_memory(fault):
            until_s = max(other.until_s for other in faults if other.at_s <= until_s + SETTLE_S)
        alone = plan.is_on_one_machine(fault.index) and plan.ranks > 1
        if fault.target == "machine" or not alone:  # one executor needs no rank to tell the node
            for rank in struck_ranks(plan, fault):
                out_until_s[rank] = max(out_until_s[rank], until_s)
        noticed_s = min(fault.until_s, fault.at_s + SETTLE_S)
        yield fault.at_s, max(noticed_s, sorted(out_until_s)[-half])


def _without_majority(faults: list[Fault], plan: Plan) -> Iterator[Span]:
    """While half of a replica's ranks lose their memory, a verdict may be lost with them. On one
    machine each rank holds every verdict, so all of them have to die."""
    deaths = list(filter(loses_memory, faults))
    for begin_s, end_s in joined((fault.at_s, fault.until_s + SETTLE_S) for fault in deaths):
        together = [fault for fault in deaths if begin_s <= fault.at_s <= end_s]
        alone = plan.is_on_one_machine(together[0].index)
        victims_of, share = (killed_ranks, 1.0) if alone else (struck_ranks, 0.5)
        if len({rank for f in together for rank in victims_of(plan, f)}) >= share * plan.ranks:
            yield begin_s, end_s


def joined(spans: Iterable[Span]) -> list[Span]:
    result: list[Span] = []
    for begin_s, end_s in sorted(spans):
        if result and begin_s <= result[-1][1] + RECONNECT_S:
            begin_s, end_s = result[-1][0], max(end_s, result.pop()[1])
        result.append((begin_s, end_s))
    return result
