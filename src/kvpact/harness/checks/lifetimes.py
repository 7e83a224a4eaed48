"""How `--retain-s` and `--expire-s` change the time for which a block is owed."""

import numpy as np

from kvpact.harness.checks.findings import Findings
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes
from kvpact.protocol.keeping import with_lead

ROUNDING_US = 10_000  # by which a drive may bring an expiry forward


def check_expired(history: History, outcomes: Outcomes, findings: Findings) -> None:
    if expire_s := history.plan.expire_s:
        gone_us = _of_write(outcomes, "first_report_us", NEVER_US) + round(expire_s * 1e6)
        is_late = outcomes.of_blocks("first_submit_us") > gone_us + findings.clock_skew_us
        findings.judge("expired", outcomes.blocks["verdict"] == t.HIT, is_late, outcomes.block_name)
        causes = [number for number, name in enumerate(history.causes) if name == "outlasts"]
        is_outlasted = np.isin(outcomes.blocks["cause"], causes)
        offloaded = outcomes.of_blocks("kind") == t.OFFLOAD
        findings.judge("outlasted", offloaded, is_outlasted, outcomes.block_name)


def unexpired_until_us(history: History, outcomes: Outcomes) -> Array:
    """For each block, until when no write has expired that its request made or found."""
    if not (expire_s := history.plan.expire_s):
        return np.broadcast_to(NEVER_US, len(outcomes.blocks))
    until_us = _of_write(outcomes, "due_us", 0) + round(with_lead(expire_s) * 1e6) - ROUNDING_US
    return _least_in_request(outcomes, until_us, outcomes.blocks["verdict"] >= t.STORED)


def retained_until_us(history: History, outcomes: Outcomes, with_prefix: bool) -> Array:
    """For each block, and 0 if its call did not retain it."""
    blocks, retain_us = outcomes.blocks, round((history.plan.retain_s or 0) * 1e6)
    until_us: Array = (outcomes.of_blocks("first_submit_us") + retain_us) * blocks["retained"]
    in_chain = (blocks["verdict"] >= t.STORED) & (outcomes.of_blocks("kind") != t.RELOAD)
    return _least_in_request(outcomes, until_us, in_chain) if with_prefix else until_us


def _least_in_request(outcomes: Outcomes, values: Array, among: Array) -> Array:
    requests = outcomes.requests()[outcomes.blocks["operation"]]
    least = np.full(len(outcomes.operations), NEVER_US)
    np.minimum.at(least, requests[among], values[among])
    of_blocks: Array = least[requests]
    return of_blocks


def _of_write(outcomes: Outcomes, column: str, unknown: int) -> Array:
    """For each block, that of the offload which stored the write that its exact key names."""
    named = outcomes.blocks["named"]
    stored = np.flatnonzero(outcomes.blocks["verdict"] == t.STORED)
    stored = stored[np.argsort(named[stored])]
    at = np.searchsorted(named[stored], named)
    values = np.append(outcomes.of_blocks(column, stored), unknown)[at]
    return np.where(np.append(named[stored], -1)[at] == named, values, unknown)
