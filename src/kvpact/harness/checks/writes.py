"""The rules that compare each reload with the offloads of its keys, from all replicas.

Only orders that the history proves are used. One write is later than another if some rank
submitted it after the other was reported, by more than the clock skew: a write cannot be
complete before its last rank has submitted it.
"""

import numpy as np

from kvpact.harness.checks.events import Blocks, Timeline
from kvpact.harness.checks.findings import Findings
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import NO_WRITE, Array, Outcomes
from kvpact.harness.workloads.requests import POSITION_BITS


def check(history: History, outcomes: Outcomes, keys: Array, findings: Findings) -> None:
    """`keys` has a number for each block, which differs between generations."""
    blocks, kinds = outcomes.blocks, outcomes.of_blocks("kind")
    offloads = Blocks(outcomes, keys, kinds == t.OFFLOAD)
    # A hash may have several writes under placed keys, and none of them replaces another.
    replacing = Blocks(outcomes, keys, (blocks["verdict"] == t.STORED) & (blocks["place"] == 0))
    hits = Blocks(outcomes, keys, (kinds == t.RELOAD) & (blocks["write"] != NO_WRITE))
    latest = Timeline(replacing.key, replacing["first_report_us"], replacing["last_submit_us"])
    _check_hits(history, offloads, hits, latest, findings)


def _check_hits(
    history: History, offloads: Blocks, hits: Blocks, latest: Timeline, findings: Findings
) -> None:
    skew_us, numbers = findings.clock_skew_us, offloads.rows["write"]
    order = np.append(np.argsort(numbers), len(numbers))
    source = order[np.searchsorted(numbers[order[:-1]], hits.rows["write"])]

    def of_source(column: Array) -> Array:
        values: Array = np.append(column.astype(np.int64), -1)[source]
        return values

    known = of_source(numbers) == hits.rows["write"]
    verdict = of_source(offloads.rows["verdict"])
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
        known & (verdict == t.STORED) & (of_source(offloads.rows["place"]) == 0),
        newest_us > of_source(offloads["first_report_us"]) + skew_us,
        lambda n: (
            f"{hits.name(n)}: read {offloads.name(source[n])}, which a write submitted at "
            f"{newest_us[n] / 1e6:.3f} s had replaced"
        ),
    )
