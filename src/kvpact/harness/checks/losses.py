"""What may take a write from a node that would otherwise hold it.

That is the loss of the write's own verdict, a return to a backup, the retirement of its generation
and the erasure of its tenant. No change of the map is, no new address and no outage of etcd.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from kvpact.harness.checks.footprints import Footprints, Span, overlaps
from kvpact.harness.checks.moves import possible_moves
from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.faults.machines import killed_ranks, struck_ranks
from kvpact.harness.history import History
from kvpact.harness.history.outcomes import Array, Outcomes
from kvpact.harness.plan import Fault, Plan

VERDICT_WAIT_S = 10.0  # a fault that keeps a verdict from its node for less must lose nothing
RECONNECT_S = 1.0  # faults less than this apart may leave a link no time to work
SETTLE_S = 2.0  # after a fault's end, in which work that it caught may still be ending


class Loss(NamedTuple):
    """In this span blocks or verdicts may have been lost. None stands for any."""

    begin_s: float
    end_s: float
    node: int | None = None
    replica: int | None = None
    offloads: Span | None = None  # if only verdicts were lost: when their offloads were open
    generation: int | None = None
    saved_s: float | None = None  # if the node went back to a backup: what it had by then is kept
    tenant: int | None = None


def retirements(history: History) -> Iterator[tuple[int, Fault]]:
    """Each with its generation."""
    for fault in history.faults:
        if fault.action == "retire":
            yield history.plan.retired_by(fault), fault


def erasures(history: History) -> Iterator[tuple[int, Fault]]:
    """Each with its tenant, as the operations number them."""
    for fault in history.faults:
        if fault.action == "erase":
            yield 1 + int(fault.options["number"]), fault


def losses_of_exact_keys(history: History) -> Iterator[Loss]:
    """An exact key proves its write's verdict, so that write is served, and moves, without one."""
    return (loss for loss in losses(history) if loss.offloads is None)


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
    if loss.tenant is not None:
        lost &= outcomes.of_blocks("tenant") == loss.tenant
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


def memory_losses(history: History) -> Iterator[Fault]:
    """A data directory outlasts its node's process, but not a power cut."""
    for fault in history.faults:
        ends = (
            fault.target == "node" and ACTIONS[fault.action].fatal and not fault.only_concerns_map
        )
        if ends and (fault.action == "reboot" or not history.plan.has_data_dirs):
            yield fault


def losses(history: History) -> Iterator[Loss]:
    plan, faults = history.plan, [f for f in history.faults if not f.is_orderly]
    faults = [fault for fault in faults if fault.target != "disk"]
    for generation, fault in retirements(history):
        yield Loss(fault.at_s, math.inf, generation=generation)
    for tenant, fault in erasures(history):
        is_over = fault.options["confirmed"] == "yes"
        yield Loss(fault.at_s, fault.until_s if is_over else math.inf, tenant=tenant)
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
        if ACTIONS[fault.action].fatal:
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
    deaths = [fault for fault in faults if ACTIONS[fault.action].fatal]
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
