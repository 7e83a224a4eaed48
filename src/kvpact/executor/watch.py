"""Tells a node that is busy from one that is silent, stalled or far slower than the others.

- Busy: bytes move, however few, or a ping is answered. Nothing happens to it.
- Silent: it owes an answer, and nothing at all has come for as long as `Patience` allows.
- Stalled: it answers, but one of its lanes has stopped moving. Only that lane's link is at fault.
- Slow: a lane lags, and moves at a small fraction of the speed of the other nodes' lanes. Where a
  shared link or the cores are the limit, all lanes lag alike, so none is slow.
  Short of CPU, speeds differ at random. So another node that lags or is late counts as standing
  still, and a rank that itself runs late judges nobody.
"""

from collections import OrderedDict
from dataclasses import dataclass, field
from heapq import nlargest
from math import inf
from statistics import median_low

from kvpact.backends.base import Backend, Batch, Task
from kvpact.executor.lanes import Lane
from kvpact.health.contact import Contact
from kvpact.health.patience import CALM_S, LONGEST_TIMEOUT_S, SHORTEST_TIMEOUT_S, Patience

QUIET_S = 0.02  # a lane that ends batches more often than this is not looked into
PROGRESS_BYTES = 4 << 10  # pings and acknowledgements alone do not add up to this
PING_AFTER_S = 0.15  # without a request or an answer; a node that is alive answers a ping at once
PING_AGAIN_S = 0.4
LATE_S = 0.06  # between ticks, or past the ping
LATE_MEMORY_S = 2.0
LAG_S = 0.4  # longer than a node waits for a rival's verdict
LAG_AGAIN_S = 0.1  # for a node that is on trial after it was slow
SLOW_RATIO = 10
NODES_COMPARED = 5  # those that showed their speed last
SPEED_MEMORY_S = 10.0


@dataclass(slots=True, eq=False)
class NodeState:
    node: str
    contact: Contact
    reads: Lane  # it also carries the questions
    writes: Lane
    questions: OrderedDict[Batch, None] = field(default_factory=OrderedDict)  # queued; no slices
    owed: OrderedDict[Task, tuple[bytes, float]] = field(default_factory=OrderedDict)  # until when
    linked: bool = False  # a probe has succeeded since a link last closed, so batches may go
    probing: bool = False
    crowded: bool = False  # the node had no room, so it gets a small window
    greeting: bool = False  # its first probe has not ended
    cause: str = ""  # of the last failure, while it lasts
    turned_away: bool = False  # that failure was final
    shown: tuple[bool, str] = (False, "")  # `greeting` and `cause`, as last announced
    keep_until_s: float = 0.0  # its links may be closed after this
    heard_s: float = 0.0  # the last sign of life, or the start of the wait if that is later
    sent_s: float = -inf  # the last batch; its answer would prove as much as a ping's
    pinged_s: float = -inf
    late_s: float = -inf  # when it last lagged, or showed a sign of life late

    @property
    def queues(self) -> tuple[dict[Batch, None], ...]:
        return self.questions, self.reads.queued, self.writes.queued

    @property
    def waiting(self) -> bool:
        """Whether the node owes an answer."""
        flying = self.reads.flying or self.writes.flying
        return bool(flying or self.probing or (self.linked and self.owed))


@dataclass(slots=True)
class Diagnosis:
    silence: str = ""  # the cause, if the node is silent
    congested: bool = False  # answers have lately been late from all over
    ping: bool = False
    stalled: Lane | None = None
    slowness: str = ""  # the cause, if the node is slow


class Watch:
    def __init__(self, backend: Backend, in_use: dict[str, NodeState]) -> None:
        self._backend = backend
        self._in_use = in_use
        self._patience = Patience()
        self._timeout_s = SHORTEST_TIMEOUT_S
        self._busy_tick_s = inf  # the last tick, if another was due soon after it
        self._heard_s = -inf  # from any node; for one that is about to time out, from another
        self._late_s = -inf  # when this process last ran late

    def tick(self, now: float) -> None:
        if now - self._busy_tick_s > LATE_S:  # this process is short of CPU, and so may nodes be
            self._patience.note(now - self._busy_tick_s - LATE_S, now)
            self._late_s = now
        self._busy_tick_s = now
        self._timeout_s = self._patience.timeout_s(now, now - self._heard_s < CALM_S / 2)

    def rest(self) -> None:
        """Nothing is left to watch, so the next tick may take its time."""
        self._busy_tick_s = inf

    def heard(self, state: NodeState, now: float) -> None:
        delay_s = now - state.heard_s - PING_AFTER_S  # until then it may have had nothing to say
        if delay_s > LATE_S and state.contact.connected and state.waiting:
            self._patience.note(delay_s, now)
            state.late_s = now
        state.heard_s = self._heard_s = now

    def examine(self, state: NodeState, now: float) -> Diagnosis:
        """Call it at each tick while the node owes an answer."""
        diagnosis, timeout_s = Diagnosis(), self._timeout_s
        for lane in (state.reads, state.writes):
            if not lane.flying:
                continue
            if now - lane.moved_s > QUIET_S:
                self._look_for_progress(state, lane, now)
            if now - lane.moved_s > min(2 * timeout_s, LONGEST_TIMEOUT_S):
                diagnosis.stalled = lane
            diagnosis.slowness = diagnosis.slowness or self._slowness(state, lane, now)
        silence_s = now - state.heard_s
        if silence_s > timeout_s:
            diagnosis.silence = f"no answer for {timeout_s:.1f} s"
            diagnosis.congested = timeout_s > SHORTEST_TIMEOUT_S
        elif min(silence_s, now - state.sent_s) > PING_AFTER_S and state.contact.connected:
            unanswered = state.probing and state.linked
            diagnosis.ping = now - state.pinged_s > (PING_AGAIN_S if unanswered else PING_AFTER_S)
        return diagnosis

    def _look_for_progress(self, state: NodeState, lane: Lane, now: float) -> None:
        progress = self._backend.progress(state.node, lane.writes)
        if lane.progress is None:
            lane.progress = progress
        elif progress - lane.progress >= PROGRESS_BYTES:
            lane.moved_s, lane.progress = now, progress
            self.heard(state, now)
            if lane.flying_slices:  # on a full link, a lost packet may hold it up for as long again
                self._patience.note((now - lane.busy_from_s) / 3, now)

    def _slowness(self, state: NodeState, lane: Lane, now: float) -> str:
        oldest = next((b for b, slices in lane.flying.items() if slices and not b.deferred), None)
        if oldest is None or (lane.timed and oldest.queued_s > lane.timed[0]):
            lane.timed = None  # it has caught up
        if oldest is None or now - oldest.queued_s < QUIET_S:
            return ""
        began_s, count = lane.timed or (-inf, 0)
        if now - began_s < (LAG_AGAIN_S if state.contact.on_trial else LAG_S):
            return ""
        progress = self._backend.progress(state.node, lane.writes)
        lane.timed = (now, progress)
        # A node that has stopped is left to the timeout. One that trickles never reaches that.
        stopped = now - state.heard_s > PING_AFTER_S + LATE_S and state.late_s <= began_s
        if began_s == -inf or stopped:
            return ""
        rate, usual = (progress - count) / (now - began_s), self._usual_rate(state, lane, now)
        lane.rate, lane.measured_s, state.late_s = rate, now, now
        if rate * SLOW_RATIO >= usual or now - self._late_s < LATE_MEMORY_S:
            return ""
        return f"it moves {rate / 1e6:.1f} MB/s, and other nodes {usual / 1e6:.0f}"

    def _usual_rate(self, state: NodeState, lane: Lane, now: float) -> float:
        speeds = []
        for each in self._in_use.values():
            other = each.writes if lane.writes else each.reads
            if other is lane:
                continue
            if now - each.late_s < LATE_MEMORY_S:
                speeds.append((now, 0.0))
            elif other.flying and other.timed and now - other.timed[0] > LAG_AGAIN_S / 2:
                moved = self._backend.progress(each.node, other.writes) - other.timed[1]
                speeds.append((now, moved / (now - other.timed[0])))
            else:
                speeds.append((other.measured_s, other.rate))
        latest = nlargest(NODES_COMPARED, speeds)
        return median_low([rate for at_s, rate in latest if now - at_s < SPEED_MEMORY_S] or [0.0])
