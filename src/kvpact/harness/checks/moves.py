"""When a store's map may have been changing, as far as the recorded faults tell.

The bounds are those of docs/membership.md and are not imported from the store, so that a map
which moves sooner or settles later than documented breaks a rule.
"""

from collections.abc import Iterator
from typing import NamedTuple

from kvpact.harness.faults.actions import ACTIONS
from kvpact.harness.history.file import History
from kvpact.harness.plan import Fault

BREAK_S = 10.0  # a shorter silence leaves the map as it is
LEASE_S = 5.0  # the same, if the node's process ended in it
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
    for node in range(history.plan.store_nodes):
        own = [fault for fault in faults if _silences_a_node(fault) and fault.index == node]
        moves += [
            Move(node, begin_s, end_s + PROBATION_S + RAMP_S)
            for begin_s, end_s, died in _silences(own)
            if end_s - begin_s >= (LEASE_S if died else BREAK_S)
        ]
    stalls = [fault for fault in faults if _silences_a_node(fault) or fault.target == "etcd"]
    return [_delayed(move, stalls) for move in moves]


def _silences_a_node(fault: Fault) -> bool:
    """As etcd sees it. A partition or a slow link lies between the node and the ranks."""
    return fault.target == "node" and fault.action not in ("partition", "slow", "join", "drain")


def _silences(faults: list[Fault]) -> Iterator[tuple[float, float, bool]]:
    """One node's faults, joined where it had no time to reach etcd between them, and whether
    any was fatal."""
    if not faults:
        return
    begin_s = end_s = heard_s = faults[0].at_s
    died = False
    for fault in faults:
        if fault.at_s > heard_s:
            yield begin_s, end_s, died
            begin_s, died = fault.at_s, False
        died |= ACTIONS[fault.action].fatal
        end_s = max(end_s, fault.until_s)
        lag_s = REGISTER_S if ACTIONS[fault.action].fatal else RENEW_S
        heard_s = max(heard_s, fault.until_s + lag_s)
    yield begin_s, end_s, died


def _delayed(move: Move, stalls: list[Fault]) -> Move:
    """A move waits for a silent member or for etcd, and a probation may then start again."""
    end_s = move.end_s
    for fault in stalls:
        if fault.at_s <= end_s and fault.until_s >= move.begin_s:
            end_s = max(end_s, fault.until_s + PROBATION_S + RAMP_S)
    return move._replace(end_s=end_s)
