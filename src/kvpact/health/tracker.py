"""A replica's one view of its store nodes.

Every rank reports trouble to the leader, which keeps the tracker and sends its view back. A
block is admitted by its place, so all ranks admit the same blocks. Nothing is retried: a sick node
gets one rank's probes, and then a share of new blocks that grows to all of them.
"""

from collections.abc import Container
from dataclasses import dataclass
from math import inf

from msgspec import Struct

from kvpact.timing import PROBE_GAP_S, RAMP_S, RECOVERY_S

FULL_SHARE = 256
STRIKES_TO_SICKEN = 2  # within half of RECOVERY_S
RAMP_STEPS = 10
RAMP_START = 0.1  # halved for each time that the node has failed again within RECOVERY_S of a ramp
MAX_RELAPSES = 3


def admits(share: int, place: int) -> bool:
    """Whether a place is within a share. The same on every rank, and unrelated to its node."""
    return (place * 0x9E3779B1 >> 24) % FULL_SHARE < share


class HealthMessage(Struct, array_like=True, gc=False, tag=True):
    pass


class Trouble(HealthMessage, tag=20):
    node: str
    cause: str
    is_proven: bool = False  # so it need not happen twice


class Healed(HealthMessage, tag=21):
    node: str


class Standing(Struct, array_like=True, gc=False):
    share: int  # of FULL_SHARE
    prober: int | None  # the rank that probes the node while it is sick
    cause: str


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


class Tracker:
    def __init__(self) -> None:
        self._records: dict[str, _Record] = {}

    def trouble(self, rank: int, report: Trouble, now: float) -> None:
        record = self._records.setdefault(report.node, _Record())
        if record.prober is not None:
            if rank == record.prober:
                record.cause = report.cause
            return
        if report.is_proven or _count_strike(record, now):
            relapsed = now - record.ramp_s < RECOVERY_S
            record.relapses = min(record.relapses + 1, MAX_RELAPSES) if relapsed else 0
            # The rank that saw the failure probes, since the fault may be on its path alone.
            record.prober, record.cause, record.strikes = rank, report.cause, 0

    def healed(self, node: str, now: float) -> None:
        record = self._records.get(node)
        if record and record.prober is not None:
            # The ramp begins once the other ranks have had time to connect.
            record.prober, record.ramp_s = None, now + PROBE_GAP_S / 3

    def keep_only(self, nodes: Container[str]) -> None:
        """Forget nodes that have left the store: nobody probes them any more."""
        self._records = {node: r for node, r in self._records.items() if node in nodes}

    def view(self, now: float) -> View:
        nodes = {}
        for node, record in list(self._records.items()):
            share = _share(record, now)
            if share < FULL_SHARE:
                nodes[node] = Standing(share, record.prober, record.cause)
            elif now - max(record.struck_s, record.ramp_s) > RECOVERY_S:
                del self._records[node]
        return View(nodes)


def _count_strike(record: _Record, now: float) -> bool:
    """Whether a failure makes the node sick."""
    if now - record.struck_s < PROBE_GAP_S / 2:  # other ranks, that saw the same failure
        return False
    record.strikes = record.strikes + 1 if now - record.struck_s < RECOVERY_S / 2 else 1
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
