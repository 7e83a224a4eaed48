"""Holds a history against the promises.

`agreement` compares the ranks of each replica, `writes` compares reloads with offloads across
replicas, `readable` looks for stored blocks that were not found, `liveness` and `recovery`
judge time, memory and load against the recorded faults, and `success` looks for failed work.
`racks` judges where chains are put.
"""

from kvpact.harness.checks import (
    agreement,
    copies,
    lifetimes,
    liveness,
    racks,
    readable,
    recovery,
    success,
    writes,
)
from kvpact.harness.checks.events import renumber
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.footprints import Footprints
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import Outcomes
from kvpact.harness.history.stretches import with_shrunk

DEFAULT_CLOCK_SKEW_MS = 100.0


def check_history(
    history: History, clock_skew_ms: float | None = None
) -> tuple[Findings, Outcomes]:
    """`clock_skew_ms` is how far two machines' clocks may differ; one machine needs none."""
    if clock_skew_ms is None:
        clock_skew_ms = DEFAULT_CLOCK_SKEW_MS if len(history.machines) > 1 else 0.0
    findings = Findings(clock_skew_ms)
    outcomes = with_shrunk(history, agreement.check(history, findings))
    if len(outcomes.blocks):
        keys = renumber(outcomes.blocks["key"], outcomes.of_blocks("generation"))
        writes.check(history, outcomes, keys, findings)
        lifetimes.check_expired(history, outcomes, findings)
        if not history.missing_ranks:
            reach = Footprints(outcomes, keys, history.owners)
            lost_prefix = readable.check(history, reach, findings)
            success.check(history, reach, lost_prefix, findings)
            copies.check(history, reach, findings)
            racks.check(history, reach, findings)
    liveness.check(history, findings)
    recovery.check(history, outcomes, findings)
    return findings, outcomes
