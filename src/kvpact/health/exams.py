"""Whether a node that answers is fit for work.

Late work proves nothing: the node may be busy, or the replica's own link or cores may be full. It
only opens an *exam*. So does falling sick, since a slow or lossy node answers probes too.

An exam has one rule. A node is unfit while it fails its trials (`node/serve/trials.py`), provided
that other nodes pass a far harder one, to this same executor, in between. A busy node fails none.
Where all links are slow or lossy, or the executor is, no other node passes. And at most half of a
store is ever out of use on these grounds.

The node itself is asked first, and again after each comparison. It gives one finding to a whole
fleet, and most exams end with that. A comparison serves only the executor that asks for it.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from math import inf
from random import Random
from statistics import median_low
from typing import Protocol

from kvpact.protocol.messages import LARGE_TRIAL_BYTES, Finding, Trial
from kvpact.timing import HEARTBEAT_S, LATE_S, NODE_SILENCE_S, OVERDUE_S, TRIAL_MEMORY_S

SLOW = "it is far slower than other nodes"
STANDS_OUT = 4  # times as late as the median node's work
LATE_BATCHES = 3  # fewer are waited for, since a node that is out of use costs all its blocks
COMPARISONS = 3  # that other nodes must pass in a row. After as many failures the exam ends
GOOD_FINDINGS = 3  # in a row, for a node that has been found unfit


class Examined(Protocol):
    """An executor's nodes."""

    def start_trial(self, address: str, trial: Trial, done: Callable[[Finding], None]) -> None:
        """`done` is not called once the node's link has closed."""

    def is_linked(self, address: str) -> bool: ...

    def yardsticks(self, address: str) -> Sequence[str]:
        """Healthy nodes to compare this one with. None, unless half of the store is healthy and
        this node can run trials."""

    def found_unfit(self, address: str) -> None: ...


@dataclass(slots=True, eq=False)
class _Exam:
    node: str
    large: bool  # its trials are
    due_s: float = 0.0
    asked: str = ""  # the node whose finding is awaited
    asked_s: float = 0.0
    is_nodes_turn: bool = True  # and not a comparison's
    comparisons: int = 0  # passed in a row, or if negative failed
    late_batches: int = 1
    findings_needed: int = 1  # good ones

    @property
    def is_fair(self) -> bool:
        return self.comparisons >= COMPARISONS


class Exams:
    def __init__(self, nodes: Examined, now: Callable[[], float], rng: Random) -> None:
        self.open: dict[str, _Exam] = {}
        self._nodes, self._now, self._rng = nodes, now, rng
        self._late: dict[str, tuple[float, float]] = {}  # how late each node's work was, and when
        self._spared_s: dict[str, float] = {}  # until when late work opens no exam

    def late(self, node: str, took_s: float, size_bytes: int, is_new: bool) -> None:
        """A batch of this size has taken over LATE_S so far. `is_new`: it had not yet been late."""
        if exam := self.open.get(node):
            exam.late_batches += is_new
        now = self._now()
        if took_s >= self._lateness_s(node, now):
            self._late[node] = took_s, now
        if node in self.open or now < self._spared_s.get(node, -inf):
            return
        self._spared_s[node] = now + LATE_S
        others_s = [self._lateness_s(other, now) for other in self._nodes.yardsticks(node)]
        if others_s and took_s > STANDS_OUT * median_low(others_s):
            self.begin(node, size_bytes)

    def begin(self, node: str, size_bytes: int = 0) -> None:
        """Large work needs a faster link, and so a larger trial."""
        self.open.setdefault(node, _Exam(node, large=size_bytes >= LARGE_TRIAL_BYTES))

    def link_closed(self, node: str) -> None:
        for exam in self.open.values():
            if exam.asked == node:
                exam.asked, exam.due_s = "", 0.0

    def forget(self, node: str) -> None:
        for table in (self.open, self._late, self._spared_s):
            table.pop(node, None)

    def tick(self) -> None:
        now = self._now()
        for exam in list(self.open.values()):
            if now >= exam.due_s and self._nodes.is_linked(exam.node):
                self._ask(exam, now)

    def _lateness_s(self, node: str, now: float) -> float:
        took_s, at_s = self._late.get(node, (0.0, now))
        return took_s if now - at_s < TRIAL_MEMORY_S else 0.0

    def _ask(self, exam: _Exam, now: float) -> None:
        if not (others := self._nodes.yardsticks(exam.node)):
            return self._end(exam)
        if quick := not (exam.is_nodes_turn or exam.is_fair):
            exam.asked = self._rng.choice([n for n in others if n not in self.open] or others)
            exam.due_s = now + NODE_SILENCE_S  # then another is asked
        else:
            exam.asked, exam.due_s = exam.node, inf
        exam.asked_s = now
        done = partial(self._found, exam, now)
        self._nodes.start_trial(exam.asked, Trial(0, exam.large, quick, exam.is_fair), done)

    def _found(self, exam: _Exam, asked_s: float, finding: Finding) -> None:
        if self.open.get(exam.node) is not exam or asked_s != exam.asked_s:
            return
        asked, exam.asked, exam.due_s = exam.asked, "", asked_s + HEARTBEAT_S
        exam.is_nodes_turn = asked != exam.node
        if asked == exam.node:
            self._judge(exam, finding)
        elif finding is Finding.FAST:
            exam.comparisons, exam.due_s = max(exam.comparisons, 0) + 1, 0.0
        elif finding is Finding.SLOW:
            exam.comparisons, exam.large = min(exam.comparisons, 0) - 1, False
            if exam.comparisons <= -COMPARISONS:
                self._end(exam)

    def _judge(self, exam: _Exam, finding: Finding) -> None:
        if finding is Finding.SLOW and exam.is_fair:
            exam.findings_needed, exam.due_s = GOOD_FINDINGS, self._now() + OVERDUE_S
            if exam.late_batches >= LATE_BATCHES:
                self._nodes.found_unfit(exam.node)
        elif finding in (Finding.FAST, Finding.BUSY):
            exam.findings_needed -= 1
            if not exam.findings_needed:
                self._end(exam)

    def _end(self, exam: _Exam) -> None:
        del self.open[exam.node]
        self._spared_s[exam.node] = self._now() + TRIAL_MEMORY_S / 2
