"""The rules that compare each reload with the offloads of its keys, from all replicas.

Only orders that the history proves are used. One write is later than another if some rank
submitted it after the other was reported, by more than the clock skew: a write cannot be
complete before its last rank has submitted it.
"""

from collections.abc import Iterator

import numpy as np

from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.moves import possible_moves
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import NEVER_US, NO_WRITE, Array, Outcomes
from kvpact.harness.workloads.requests import POSITION_BITS

SETTLE_US = 2_000_000  # after a fault's end, in which its effects still excuse a miss
_TIME_BITS = 38
_NONE_US = -NEVER_US


class _Timeline:
    """Events of many keys. Tells the highest value among a key's events before a given time."""

    def __init__(self, keys: Array, times_us: Array, values_us: Array) -> None:
        marks = _mark(keys, times_us)
        order = np.argsort(marks)
        self._marks = marks[order]
        self._highest = np.append(-1, np.maximum.accumulate(_mark(keys, values_us)[order]))

    def highest_before(self, keys: Array, times_us: Array) -> Array:
        found = self._highest[np.searchsorted(self._marks, _mark(keys, times_us))]
        values_us = (found & (1 << _TIME_BITS) - 1) - NEVER_US
        return np.where(found >> _TIME_BITS == keys, values_us, _NONE_US)


def _mark(keys: Array, times_us: Array) -> Array:
    """Numbers that sort by key, then by time."""
    marks: Array = keys << _TIME_BITS | times_us + NEVER_US
    return marks


class _Blocks:
    """Some of the run's blocks. `self[column]` is their operations' column."""

    def __init__(self, outcomes: Outcomes, keys: Array, mask: Array) -> None:
        self._ledger, self.at = outcomes, np.flatnonzero(mask)
        self.key, self.rows = keys[self.at], outcomes.blocks[self.at]

    def __getitem__(self, column: str) -> Array:
        return self._ledger.of_blocks(column, self.at)

    def name(self, nth: int) -> str:
        return self._ledger.block_name(int(self.at[nth]))


def check(history: History, outcomes: Outcomes, findings: Findings) -> None:
    blocks, kinds = outcomes.blocks, outcomes.of_blocks("kind")
    if not len(blocks):
        return
    # The same key in two generations names two blocks. Number them all from 0.
    generations = outcomes.of_blocks("generation")
    keys = np.unique(blocks["key"], return_inverse=True)[1]
    if generations.any():
        keys = np.unique(keys * (generations.max() + 1) + generations, return_inverse=True)[1]

    offloads = _Blocks(outcomes, keys, kinds == t.OFFLOAD)
    stored = _Blocks(outcomes, keys, blocks["verdict"] == t.STORED)
    hits = _Blocks(outcomes, keys, (kinds == t.RELOAD) & (blocks["write"] != NO_WRITE))
    latest = _Timeline(stored.key, stored["first_report_us"], stored["last_submit_us"])
    _check_hits(history, offloads, hits, latest, findings)
    if not history.missing_ranks:
        asked = (kinds != t.OFFLOAD) & (blocks["verdict"] > t.UNDECIDED)
        _check_readable(history, offloads, _Blocks(outcomes, keys, asked), latest, findings)


def _check_hits(
    history: History, offloads: _Blocks, hits: _Blocks, latest: _Timeline, findings: Findings
) -> None:
    skew_us, numbers = findings.clock_skew_us, offloads.rows["write"]
    order = np.append(np.argsort(numbers), len(numbers))
    source = order[np.searchsorted(numbers[order[:-1]], hits.rows["write"])]

    def of_source(column: Array) -> Array:
        values: Array = np.append(column, -1)[source]
        return values

    known = of_source(numbers) == hits.rows["write"]
    verdict = of_source(offloads.rows["verdict"].astype(np.int64))
    # A write whose ranks all died before they reported may have been agreed all the same.
    refuted = ~known | np.isin(verdict, (t.FAILED, t.HIT))
    early = of_source(offloads["last_submit_us"]) > hits["first_report_us"] + skew_us
    writer = (hits.rows["write"] >> POSITION_BITS) % history.plan.replicas
    heard = np.isin(writer, [life.replica for life in history.lives])
    findings.judge(
        "unstored",
        known | (heard & (not history.missing_ranks)),
        refuted | early,
        lambda n: f"{hits.name(n)}: {offloads.name(source[n]) if known[n] else 'an unknown write'}",
    )
    newest_us = latest.highest_before(hits.key, hits["first_submit_us"] - skew_us)
    findings.judge(
        "replaced",
        known & (verdict == t.STORED),
        newest_us > of_source(offloads["first_report_us"]) + skew_us,
        lambda n: (
            f"{hits.name(n)}: read {offloads.name(source[n])}, which a write submitted at "
            f"{newest_us[n] / 1e6:.3f} s had replaced"
        ),
    )


def _check_readable(
    history: History, offloads: _Blocks, asked: _Blocks, latest: _Timeline, findings: Findings
) -> None:
    skew_us = findings.clock_skew_us
    begin_us, end_us = asked["first_submit_us"] - skew_us, asked["last_report_us"] + skew_us
    stored_us = latest.highest_before(asked.key, begin_us)
    ended_us = np.where(
        offloads["first_report_us"] < NEVER_US, offloads["last_report_us"], NEVER_US
    )
    rivals = _Timeline(offloads.key, offloads["first_submit_us"], ended_us)
    cases = (stored_us != _NONE_US) & (rivals.highest_before(asked.key, end_us) < begin_us)
    begins_us, ends_us = np.array(list(_excuses_us(history)), np.int64).reshape(-1, 2).T
    excuses = _Timeline(np.zeros_like(begins_us), begins_us, ends_us)
    cases &= excuses.highest_before(np.zeros_like(end_us), end_us) < stored_us - skew_us
    # Other causes, such as a timeout, say that the system saw a fault that was not injected.
    absent = asked.rows["cause"] == history.causes.index("absent")
    findings.judge(
        "unreadable",
        cases,
        (asked.rows["verdict"] == t.MISS) & absent,
        lambda n: f"{asked.name(n)}: stored by a write submitted at {stored_us[n] / 1e6:.3f} s",
    )


def _excuses_us(history: History) -> Iterator[tuple[float, float]]:
    """The spans in which a fault held, or in which blocks may have been moved or evicted."""
    for fault in history.faults:
        if fault.action != "switch":
            yield fault.at_s * 1e6, min(fault.until_s * 1e6 + SETTLE_US, NEVER_US)
    for move in possible_moves(history):
        yield move.begin_s * 1e6, min(move.end_s * 1e6, NEVER_US)
    for node in range(history.plan.store_nodes):
        rows = history.nodes[history.nodes["node"] == node]
        evicting = np.diff(rows["evicted"]) != 0
        yield from zip(rows["at_us"][:-1][evicting], rows["at_us"][1:][evicting], strict=True)
        yield rows["at_us"].max(initial=0), NEVER_US  # unobserved from then on
