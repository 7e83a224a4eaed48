"""A replica's one view of its store nodes.

Every rank reports trouble to the leader, which keeps the tracker and sends its view back. A
run is admitted by its place, so all ranks admit the same runs. Nothing is retried: a sick node
gets one rank's probes, and then a share of new runs that grows to all of them.

A slow node answers probes, so only real work can show that it has healed. Each time that it fails
that trial it rests for longer before the next, up to a limit.
"""

from collections.abc import Container
from dataclasses import dataclass
from math import inf

from msgspec import Struct

FULL_SHARE = 256
STRIKES_TO_SICKEN = 2
STRIKE_MEMORY_S = 5.0
SAME_INCIDENT_S = 0.3  # ranks that report within this time saw the same failure
RECONNECT_JITTER_S = 0.2  # between a node's healing and its ramp
RAMP_S = 3.0
RAMP_STEPS = 10
RAMP_START = 0.1
RELAPSE_MEMORY_S = 10.0
MAX_RELAPSES = 3
SLOW_REST_S = (0.0, 2.0, 4.0, 4.0)  # by relapses; with the probes and the ramp, under 10 s
SLOW_REPORT_GAP_S = 0.7  # reports further apart are not about one spell
FEWEST_SLOW_REPORTS = 3


def admits(share: int, place: int) -> bool:
    """Whether a place is within a share. The same on every rank, and unrelated to its node."""
    return (place * 0x9E3779B1 >> 24) % FULL_SHARE < share


class HealthMessage(Struct, array_like=True, gc=False, tag=True):
    pass


class Trouble(HealthMessage, tag=20):
    node: str
    cause: str
    slow: bool = False  # it works, but far more slowly than the other nodes


class Healed(HealthMessage, tag=21):
    node: str


class Standing(Struct, array_like=True, gc=False):
    share: int  # of FULL_SHARE
    prober: int | None  # the rank that probes the node while it is sick
    cause: str
    slow: bool = False


class View(HealthMessage, tag=22):
    """The nodes that are not fully healthy."""

    nodes: dict[str, Standing]


@dataclass(slots=True)
class _Record:
    strikes: int = 0
    struck_s: float = -inf
    prober: int | None = None
    ramp_s: float = -inf
    relapses: int = 0
    cause: str = ""
    slow: bool = False  # why it last fell sick
    slow_reports: int = 0  # in this spell
    slow_report_s: float = -inf


class Tracker:
    def __init__(self, ranks: int = 1) -> None:
        self._ranks = ranks
        self._records: dict[str, _Record] = {}

    def trouble(self, rank: int, report: Trouble, now: float) -> None:
        record = self._records.setdefault(report.node, _Record())
        if record.prober is not None:
            if rank == record.prober:
                record.cause = report.cause
            return
        if self._count_slowness(record, now) if report.slow else _count_strike(record, now):
            relapsed = now - record.ramp_s < RELAPSE_MEMORY_S
            record.relapses = min(record.relapses + 1, MAX_RELAPSES) if relapsed else 0
            # The rank that saw the failure probes, since the fault may be on its path alone.
            record.prober, record.cause, record.slow = rank, report.cause, report.slow
            record.strikes = record.slow_reports = 0

    def _count_slowness(self, record: _Record, now: float) -> bool:
        """One link may lag by bad luck. A slow node lags for every rank, and goes on doing so."""
        same_spell = now - record.slow_report_s < SLOW_REPORT_GAP_S
        record.slow_reports = record.slow_reports + 1 if same_spell else 1
        record.slow_report_s = now
        if record.slow and now - record.ramp_s < RAMP_S:
            return 2 * record.slow_reports > self._ranks
        return record.slow_reports >= max(self._ranks + 1, FEWEST_SLOW_REPORTS)

    def healed(self, node: str, now: float) -> None:
        record = self._records.get(node)
        if record and record.prober is not None:
            rest_s = SLOW_REST_S[record.relapses] if record.slow else 0
            record.prober, record.ramp_s = None, now + RECONNECT_JITTER_S + rest_s

    def keep_only(self, nodes: Container[str]) -> None:
        """Forget nodes that have left the store: nobody probes them any more."""
        self._records = {node: r for node, r in self._records.items() if node in nodes}

    def view(self, now: float) -> View:
        nodes = {}
        for node, record in list(self._records.items()):
            share = _share(record, now)
            if share < FULL_SHARE:
                nodes[node] = Standing(share, record.prober, record.cause, record.slow)
            elif now - max(record.struck_s, record.slow_report_s, record.ramp_s) > RELAPSE_MEMORY_S:
                del self._records[node]
        return View(nodes)


def _count_strike(record: _Record, now: float) -> bool:
    """Whether a failure makes the node sick."""
    if now - record.struck_s < SAME_INCIDENT_S:
        return False
    record.strikes = record.strikes + 1 if now - record.struck_s < STRIKE_MEMORY_S else 1
    record.struck_s = now
    return record.strikes >= STRIKES_TO_SICKEN or now - record.ramp_s < RAMP_S


def _share(record: _Record, now: float) -> int:
    if record.prober is not None or now < record.ramp_s:
        return 0
    if now - record.ramp_s >= RAMP_S:
        return FULL_SHARE
    start = RAMP_START / (1 << record.relapses)
    step = int((now - record.ramp_s) / RAMP_S * RAMP_STEPS)
    return int(FULL_SHARE * (start + (1 - start) * step / RAMP_STEPS))
