"""What `copies=2` adds to promise 2: a block outlasts the loss of a rack, and later of another.

Unlike the rules in `readable.py`, this one counts a miss as `node_unhealthy` too. It holds until
a node evicts, or a fault comes that two copies are no cure for.
"""

import math

import numpy as np

from kvpact.harness.checks import capacity
from kvpact.harness.checks.events import NONE_US, Blocks, Timeline
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.footprints import Footprints, overlaps
from kvpact.harness.checks.losses import SETTLE_S
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import Array

REPAIR_S = 20.0  # after a rack goes or returns: for its eviction, and then for the copies
_LOSSES = ("kill", "pause", "reboot", "restart")


def check(history: History, reach: Footprints, findings: Findings) -> None:
    plan, outcomes = history.plan, reach.outcomes
    if plan.copies < 2 or plan.expire_s or plan.store:
        return
    kinds, verdicts = outcomes.of_blocks("kind"), outcomes.blocks["verdict"]

    def in_whole_prefix(mask: Array, and_next: bool) -> Array:
        lengths = (outcomes.leading(mask) + and_next) * outcomes.after_whole_parts(mask)
        inside: Array = outcomes.positions() < lengths[outcomes.blocks["operation"]]
        return inside

    is_stored = in_whole_prefix(verdicts >= t.STORED, False) & (kinds == t.OFFLOAD)
    is_stored &= np.array(plan.copies_by_tenant)[outcomes.of_blocks("tenant")] > 1
    is_asked = (kinds != t.MATCH) | in_whole_prefix(verdicts == t.HIT, True)
    stored = Blocks(outcomes, reach.keys, is_stored)
    asked = Blocks(outcomes, reach.keys, is_asked & (kinds != t.OFFLOAD) & (verdicts > t.UNDECIDED))
    begin_us = asked["first_submit_us"] - findings.clock_skew_us
    end_us = asked["last_report_us"] + findings.clock_skew_us
    writes = Timeline(stored.key, stored["last_report_us"], stored["last_report_us"])
    cases = (writes.highest_before(asked.key, begin_us) != NONE_US) & (
        end_us < _promised_until_s(history) * 1e6
    )
    # A request's keys may name a hot copy, which its match found before the fault.
    unnoticed = [(fault.at_s, fault.at_s + SETTLE_S) for fault in history.faults]
    cases &= ~overlaps([*unnoticed, *capacity.stalls(history)], asked["due_us"], end_us)
    causes = [history.causes.index(cause) for cause in ("absent", "node_unhealthy")]
    findings.judge("one_copy", cases, np.isin(asked.rows["cause"], causes), asked.name)


def _promised_until_s(history: History) -> float:
    plan, rows = history.plan, history.nodes
    until_s = math.inf
    for node in np.unique(rows["node"][rows["evicted"] > 0]):
        own = rows[rows["node"] == node]
        first = int(np.argmax(own["evicted"] > 0))
        until_s = min(until_s, own["at_us"][first - 1] / 1e6 if first else 0.0)

    def rack_of(node: int) -> int:
        return plan.rack_of(node) if plan.racks else node

    for fault in history.faults:
        if fault.action in ("join", "drain"):
            continue
        if fault.target != "node" or fault.action not in _LOSSES:
            until_s = min(until_s, fault.at_s)
            continue
        losses = [f for f in history.faults if f.target == "node" and f.action in _LOSSES]
        others = [f for f in losses if rack_of(f.index) != rack_of(fault.index)]
        changes_s = [at_s for f in others for at_s in (f.at_s, f.until_s)]
        down = {rack_of(f.index) for f in others if f.at_s <= fault.at_s < f.until_s}
        is_soon = any(0 <= fault.at_s - at_s < REPAIR_S for at_s in changes_s)
        if is_soon or (plan.racks or plan.store_nodes) - len(down) < 2:
            until_s = min(until_s, fault.at_s)
    return until_s
