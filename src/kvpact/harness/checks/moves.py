"""When a store's map may have been changing, as far as the recorded faults tell.

The bounds are those of docs/membership.md and are not imported from the store, so that a map
which moves sooner or settles later than documented breaks a rule.
"""

import math
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from msgspec.structs import replace

from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.history.file import History
from kvpact.harness.plan import RELAYED_ACTIONS, Fault

BREAK_S = 10.0  # a shorter silence leaves the map as it is
DEAD_S = 5.0  # the same, if the node's process ended in it
RECOVERY_S = 10.0  # promise 6
RAMP_S = 5.0  # for the few maps of a join or a drain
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
    moves = [
        Move(fault.index, fault.at_s, fault.until_s + RAMP_S)
        for fault in history.faults
        if fault.action in ("join", "drain")
    ]
    return [_delayed(move, history) for move in moves] + [move for move, _ in absences(history)]


def absences(history: History) -> Iterator[tuple[Move, float]]:
    """While a silent node is out of the map, its blocks miss as absent, though they are not lost.
    Each such time comes with when the node may last have taken a write."""
    faults = _silencing(history.faults)
    for node in range(history.plan.store_nodes) if history.plan.has_map else ():
        for run in _silences([fault for fault in faults if fault.index == node]):
            begin_s, end_s = run[0].at_s, max(fault.until_s for fault in run)
            died = any(ACTIONS[fault.action].fatal for fault in run)
            if end_s - begin_s >= (DEAD_S if died else BREAK_S):
                yield _delayed(Move(node, begin_s, end_s + RECOVERY_S), history), run[-1].at_s


def _silencing(faults: list[Fault]) -> list[Fault]:
    """Those that keep a node both from etcd and from the other nodes, in order. A partition does
    only the second, and `isolate` only the first."""
    faults = [fault for fault in faults if fault.target == "node"]
    found = [f for f in faults if f.action not in ("partition", "slow", "isolate", "join", "drain")]
    for cut, isolation in product(faults, [f for f in faults if f.action == "isolate"]):
        begin_s, end_s = max(cut.at_s, isolation.at_s), min(cut.until_s, isolation.until_s)
        if cut.action in RELAYED_ACTIONS and cut.index == isolation.index and begin_s < end_s:
            found.append(replace(cut, at_s=begin_s, for_s=end_s - begin_s))
    return sorted(found, key=lambda fault: fault.at_s)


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


def _delayed(move: Move, history: History) -> Move:
    """A move waits for a silent member, or for etcd."""
    end_s = move.end_s
    of_etcd = [f for f in history.faults if f.target == "etcd" or f.action == "isolate"]
    for fault in sorted(_silencing(history.faults) + of_etcd, key=lambda fault: fault.at_s):
        if fault.target != "replica" and fault.at_s <= end_s and fault.until_s >= move.begin_s:
            end_s = max(end_s, fault.until_s + RECOVERY_S)
    return move._replace(end_s=end_s)
