"""The rules that compare a replica's ranks with each other, and each rank with itself."""

import numpy as np

from kvpact.harness.checks.findings import Findings
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History, Life
from kvpact.harness.history.outcomes import (
    NO_WRITE,
    UNRECORDED,
    Outcomes,
    RankRecord,
    concatenate,
    join_replicas,
)
from kvpact.harness.history.tables import Table


def check(history: History, findings: Findings) -> Outcomes:
    """Returns the outcomes of the replicas that were not shrunk. The others have been judged."""
    findings.add(history.judged)
    replicas = []
    for outcomes, records in join_replicas(history):
        for record in records:
            _check_rank(outcomes, record, findings)
        replicas.append(outcomes)
    for life in history.unshrunk_lives:
        _check_life(life, findings)
    return concatenate(replicas)


def _check_rank(outcomes: Outcomes, record: RankRecord, findings: Findings) -> None:
    blocks = outcomes.blocks
    agreed, positive = blocks["verdict"], blocks["verdict"] >= t.STORED

    def place(block: int) -> str:
        return f"{outcomes.block_name(block)}, rank {record.rank}"

    findings.judge(
        "disagreement",
        record.verdict > t.UNDECIDED,
        record.verdict != agreed,
        lambda b: f"{place(b)}: {t.VERDICTS[record.verdict[b]]}, elsewhere {t.VERDICTS[agreed[b]]}",
    )
    findings.judge(
        "other_keys",
        record.keys_digest != 0,
        record.keys_digest != outcomes.operations["keys_digest"],
        lambda operation: f"{outcomes.name(operation)}, rank {record.rank}",
    )
    has_key, deserves_key = record.named != t.NO_STAMP, record.verdict >= t.STORED
    findings.judge("unnamed", record.named != UNRECORDED, has_key != deserves_key, place)
    findings.judge("unanimity", positive, record.key != blocks["key"], place)
    other_generation = record.submitted & (record.generation != outcomes.operations["generation"])
    findings.judge("straddle", positive, other_generation[blocks["operation"]], place)

    read, damaged = record.write != NO_WRITE, record.read_generation == t.DAMAGED
    findings.judge("damaged", read, damaged, place)
    findings.judge(
        "mixed",
        read & ~damaged,
        record.write != blocks["write"],
        lambda b: f"{place(b)}: write {record.write[b]}, elsewhere {blocks['write'][b]}",
    )
    findings.judge(
        "old_bytes",
        read & ~damaged,
        record.read_generation != record.generation[blocks["operation"]],
        lambda b: f"{place(b)}: bytes of generation {record.read_generation[b]}",
    )


def _check_life(life: Life, findings: Findings) -> None:
    who = f"rank {life.replica}.{life.rank}"
    submits, reports = life.tables[Table.SUBMITS], life.tables[Table.REPORTS]
    touches = life.tables[Table.TOUCHES]["at_us"]
    findings.judge(
        "slot_touched",
        np.ones(len(touches), bool),
        np.ones(len(touches), bool),
        lambda touch: f"{who}, seen at {touches[touch] / 1e6:.3f} s",
    )
    findings.judge(
        "lost",
        np.full(len(submits), life.closed),
        ~np.isin(submits["op"], reports["op"]),
        lambda submit: f"{who}, {t.op_name(int(submits['op'][submit]))}",
    )

    asked = submits[np.searchsorted(submits["op"], reports["op"])]
    verdicts, switches = life.tables[Table.VERDICTS], life.tables[Table.SWITCHES]
    reported_us = asked["due_us"] + asked["lag_us"] + reports["wait_us"]
    current = np.append(0, switches["generation"])[np.searchsorted(switches["at_us"], reported_us)]
    findings.judge(
        "old_report",
        np.isin(reports["op"], verdicts["op"][verdicts["verdict"] == t.HIT]),
        (reports["generation"] < current) | (reports["generation"] != asked["generation"]),
        lambda report: f"{who}, {t.op_name(int(reports['op'][report]))}",
    )
