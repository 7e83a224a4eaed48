"""When a store's map may have been changing, as far as the recorded faults tell.

The bounds are those of docs/membership.md and are not imported from the store, so that a map
which moves sooner or settles later than documented breaks a rule.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.history.file import History
from kvpact.harness.plan import Fault

BREAK_S = 10.0  # a shorter silence leaves the map as it is
DEAD_S = 5.0  # the same, if the node's process ended in it
PROBATION_S = 5.0
RAMP_S = 5.0  # for a few maps and their handovers: what a probation leaves of promise 6's 10 s
REGISTER_S = 2.0  # from a new process's first answer until etcd has heard of it
RENEW_S = 0.4  # the same for a process that was only held up


class Move(NamedTuple):
    """In this time the node may own less than an equal share, and ranges may change hands."""

    node: int
    begin_s: float
    end_s: float


def possible_moves(history: History) -> list[Move]:
    if not history.plan.has_map:
        return []
    faults = sorted(history.faults, key=lambda fault: fault.at_s)
    moves = [
        Move(fault.index, fault.at_s, fault.until_s + RAMP_S)
        for fault in faults
        if fault.action in ("join", "drain")
    ]
    moves += [move for move, _ in _evictions(history)]
    return [_delayed(move, faults) for move in moves]


def absences(history: History) -> Iterator[tuple[Move, float]]:
    """While a silent node is out of the map, its blocks miss as absent, though they are not lost.
    Each such time comes with when the node may last have taken a write."""
    faults = sorted(history.faults, key=lambda fault: fault.at_s)
    for move, silences in _evictions(history):
        if unreachable := [fault.at_s for fault in silences if fault.action != "isolate"]:
            yield _delayed(move, faults), max(unreachable)


def _evictions(history: History) -> Iterator[tuple[Move, list[Fault]]]:
    faults = sorted(filter(_silences_a_node, history.faults), key=lambda fault: fault.at_s)
    for node in range(history.plan.store_nodes) if history.plan.has_map else ():
        for run in _silences([fault for fault in faults if fault.index == node]):
            begin_s, end_s = run[0].at_s, max(fault.until_s for fault in run)
            died = any(ACTIONS[fault.action].fatal for fault in run)
            if end_s - begin_s >= (DEAD_S if died else BREAK_S):
                yield Move(node, begin_s, end_s + PROBATION_S + RAMP_S), run


def _silences_a_node(fault: Fault) -> bool:
    """As etcd sees it. A partition or a slow link lies between the node and the ranks."""
    return fault.target == "node" and fault.action not in ("partition", "slow", "join", "drain")


def _silences(faults: list[Fault]) -> list[list[Fault]]:
    """One node's faults, joined where it had no time to reach etcd between them."""
    runs: list[list[Fault]] = []
    heard_s = -math.inf
    for fault in faults:
        if fault.at_s > heard_s:
            runs.append([])
        runs[-1].append(fault)
        lag_s = REGISTER_S if ACTIONS[fault.action].fatal else RENEW_S
        heard_s = max(heard_s, fault.until_s + lag_s)
    return runs


def _delayed(move: Move, faults: list[Fault]) -> Move:
    """A move waits for a silent member or for etcd, and a probation may then start again."""
    end_s = move.end_s
    for fault in faults:
        stalls = _silences_a_node(fault) or fault.target == "etcd"
        if stalls and fault.at_s <= end_s and fault.until_s >= move.begin_s:
            end_s = max(end_s, fault.until_s + PROBATION_S + RAMP_S)
    return move._replace(end_s=end_s)
