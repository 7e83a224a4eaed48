"""A snapshot of one rank, read from its shared memory."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from kvpact.client.results import KINDS, REASONS, VERDICTS, Kind, Pressure
from kvpact.ipc.channel import (
    CODES,
    EXECUTOR_PID,
    GENERATION_PRIVATE,
    GENERATION_RETIRED,
    LOAD,
    OUTCOMES,
    QUEUED,
    REFUSALS,
    RESTARTS,
)
from kvpact.ipc.records import MATCH, Readiness
from kvpact.protocol import codes


@dataclass(frozen=True, slots=True)
class Stats:
    ready: bool
    obstacle: str  # what the rank waits for, if it is not ready
    pressure: float  # 0 when idle and healthy, 1 when work is refused
    queued_blocks: dict[Kind, int]
    max_queued_blocks: int
    nodes: dict[str, float]  # the share of its blocks that each node is sent
    verdicts: Counter[str]  # blocks
    reasons: Counter[str]  # blocks
    refusals: Counter[str]  # submits
    prefix_blocks: int  # in the chains of all matches
    prefix_hits: int  # those that were found
    generation: str | None
    generation_private: bool
    generation_retired: bool  # the store refuses it, so the rank is not ready until it switches
    leader: int
    epoch: int
    executor_pid: int
    executor_restarts: int


def read_stats(
    words: Sequence[int],
    readiness: Readiness,
    ready: bool,
    limit: int,
    generation: str | None,
    obstacle: str = "",
) -> Stats:
    verdicts: Counter[str] = Counter()
    reasons: Counter[str] = Counter()
    for index, kind in enumerate(KINDS):
        for code, verdict in enumerate(VERDICTS[kind]):
            if count := words[OUTCOMES + index * CODES + code]:
                verdicts[verdict.value] += count
                if code in REASONS:
                    reasons[REASONS[code].value] += count
    queued = {kind: words[QUEUED + index] for index, kind in enumerate(KINDS)}
    sick = 1 - sum(readiness.nodes.values()) / max(len(readiness.nodes), 1)
    fullest = max(count for kind, count in queued.items() if kind is not Kind.MATCH) / limit
    ready = ready and not words[GENERATION_RETIRED]
    matched = words[OUTCOMES + MATCH * CODES : OUTCOMES + (MATCH + 1) * CODES]
    return Stats(
        ready=ready,
        obstacle=obstacle,
        pressure=min(max(fullest, sick, words[LOAD] / 1000), 1.0) if ready else 1.0,
        queued_blocks=queued,
        max_queued_blocks=limit,
        nodes=dict(readiness.nodes),
        verdicts=verdicts,
        reasons=reasons,
        refusals=+Counter({p.value: words[REFUSALS + i] for i, p in enumerate(Pressure)}),
        prefix_blocks=sum(matched),
        prefix_hits=matched[codes.HIT],
        generation=generation,
        generation_private=bool(words[GENERATION_PRIVATE]),
        generation_retired=bool(words[GENERATION_RETIRED]),
        leader=0,
        epoch=readiness.epoch,
        executor_pid=words[EXECUTOR_PID],
        executor_restarts=words[RESTARTS],
    )
