"""How long operations took."""

from typing import NamedTuple

import msgspec
import numpy as np

from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes
from kvpact.harness.report.prefixes import count_prefixes

TURNED_AWAY = ("refused_", "overloaded", t.NO_MATCH)
BUDGET_S = 0.05  # of a reload, beside the time that its blocks would take to recompute
LENGTHS = {"1-8": 1, "9-64": 9, "65-512": 65, "513+": 513}  # of reloads, with their fewest blocks


def percentile(values: Array, percent: float) -> float | None:
    values = values[~np.isnan(values)]
    return float(np.percentile(values, percent, method="higher")) if len(values) else None


def refused_blocks(history: History, outcomes: Outcomes) -> Array:
    """Those of operations that were refused, shed under overload, or left without keys."""
    codes = [code for code, name in enumerate(history.causes) if name.startswith(TURNED_AWAY)]
    return np.isin(outcomes.blocks["cause"], codes)


def waits_ms(history: History, outcomes: Outcomes) -> Array:
    """From when an operation was due until its last rank had reported. NaN if refused.

    One that the driver gave up counts with the time that it had waited by then.
    """
    operations = outcomes.operations
    waited = (operations["first_report_us"] < NEVER_US) & (
        outcomes.count(refused_blocks(history, outcomes)) == 0
    )
    return np.where(waited, (operations["last_report_us"] - operations["due_us"]) / 1000, np.nan)


class OnTime(NamedTuple):
    requests: float  # of those that had something to reload
    blocks: float  # of all that requests wanted, whether the store had them or not


def on_time_shares(history: History, outcomes: Outcomes) -> OnTime:
    prefixes, (counted, on_time) = count_prefixes(outcomes), timely_requests(history, outcomes)
    measured = prefixes.due_us >= history.plan.warmup_s * 1e6
    return OnTime(
        float(on_time.sum() / max(1, counted.sum())),
        float(prefixes.hits[on_time].sum() / max(1, prefixes.wanted[measured].sum())),
    )


class OfLength(msgspec.Struct):
    reloads: int
    on_time_ratio: float


def on_time_by_length(outcomes: Outcomes, counted: Array, on_time: Array) -> dict[str, OfLength]:
    """Of `timely_requests`. One that never came to reload counts with the blocks that it wanted."""
    operations = outcomes.operations
    blocks = np.bincount(outcomes.requests(), operations["size"] * (operations["kind"] == t.RELOAD))
    blocks = np.where(blocks, blocks, count_prefixes(outcomes).wanted)
    classes = np.digitize(blocks, list(LENGTHS.values()))
    return {
        name: OfLength(int(own.sum()), float(on_time[own].mean()))
        for nth, name in enumerate(LENGTHS, 1)
        if (own := counted & (classes == nth)).any()
    }


def timely_requests(history: History, outcomes: Outcomes) -> tuple[Array, Array]:
    """For each request, whether it had something to reload, and whether it was on time: it had all
    of its reload within the budget.

    A match that failed before the request's own new blocks cost the request its reload, or cut
    it short. So that is late too, although the reload is then never made, or is quick.
    """
    plan, operations, blocks = history.plan, outcomes.operations, outcomes.blocks
    requests, prefixes = outcomes.requests(), count_prefixes(outcomes)
    reloads, asking = operations["kind"] == t.RELOAD, operations["kind"] != t.OFFLOAD

    def total(values: Array, which: Array) -> Array:
        return np.bincount(requests[which], values[which], len(prefixes.due_us))

    hit = blocks["verdict"] == t.HIT
    failed = outcomes.count(~hit & (blocks["cause"] != history.causes.index("absent")))
    cut = (total(failed, asking) > 0) & (prefixes.hits < prefixes.wanted)
    cut |= total(outcomes.count(~hit), reloads) > 0
    reload_bytes = total(operations["size"], reloads) * plan.ranks * plan.slice_bytes
    ended_us = np.zeros_like(prefixes.due_us)
    np.maximum.at(ended_us, requests[reloads], operations["last_report_us"][reloads])
    budget_s = BUDGET_S + reload_bytes / plan.recompute_bytes_per_s
    measured = prefixes.due_us >= plan.warmup_s * 1e6
    counted = measured & (cut | (reload_bytes > 0))
    on_time = counted & ~cut & (ended_us - prefixes.due_us <= budget_s * 1e6)
    return counted, on_time
