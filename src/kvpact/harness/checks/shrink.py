"""Judges what one machine's history settles by itself, and keeps all that the other rules need.

That is the rules of `agreement`, for the replicas whose ranks are all in this history. They need no
fault, no clock and no other replica. A replica that spans machines is left as it is.
"""

import dataclasses

import numpy as np

from kvpact.harness.checks import agreement
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.liveness import COMPLETION_LIMIT_S, whole_replicas
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History, Life
from kvpact.harness.history.stretches import to_columns
from kvpact.harness.history.tables import Table

_OF_BLOCKS = (Table.KEYS, Table.PLACES, Table.ASKED, Table.NAMED, Table.READS)
_OF_CALLS = (Table.SUBMITS, Table.VERDICTS, Table.REPORTS)


def shrink(history: History) -> History:
    findings, whole = Findings(0), whole_replicas(history) - set(history.shrunk_replicas)
    own = [life for life in history.lives if life.replica in whole]
    outcomes = agreement.check(dataclasses.replace(history, lives=own), findings)
    return dataclasses.replace(
        history,
        lives=[_doubtful(x, findings) if x.replica in whole else x for x in history.lives],
        shrunk_replicas=[*history.shrunk_replicas, *sorted(whole)],
        joined=[*history.joined, to_columns(outcomes)],
        judged=findings.judged(),
    )


def _doubtful(life: Life, findings: Findings) -> Life:
    """With only those of its calls that another machine's fault may turn into a violation."""
    reports, verdicts = life.tables[Table.REPORTS], life.tables[Table.VERDICTS]
    slow = reports["op"][reports["wait_us"] >= COMPLETION_LIMIT_S * 1e6]
    kept = np.append(slow, verdicts["op"][verdicts["verdict"] == t.UNDECIDED])
    for rule in ("late", "undecided"):
        cleared = (reports["refused"] == 0) & ~np.isin(reports["op"], kept)
        findings.rules[rule].checked += int(cleared.sum())
    tables = life.tables | {table: life.tables[table][:0] for table in _OF_BLOCKS}
    tables |= {table: tables[table][np.isin(tables[table]["op"], kept)] for table in _OF_CALLS}
    return dataclasses.replace(life, tables=tables)
