"""How a node finds out whether it is slow, when an executor asks. `health/exams.py` asks.

A *trial* sends the executor filler, in steps that double, and times the echo of each. It needs no
turn, so a queue of work does not delay it. A late step is repeated, since packets get lost.
Round trips are left out: on a full link each takes as long as that link's queue. A quick trial has
no empty steps to measure them, and leaves out the time of its shortest step.

The node runs one trial at a time, and gives what it has learned to all who ask. So a fleet costs
its link no more than one replica does. It says SLOW only if its load cannot be the cause: a link
that work fills proves its speed by that work, and a process that wants more CPU is BUSY.

In a large store, a replica may not meet a node for a minute. So once several have found it unfit,
the node turns all walks away, and the others need not learn that from a slow reload.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec import msgpack

from kvpact.node.serve.channel import Channel
from kvpact.node.serve.stalls import Stalls
from kvpact.protocol.messages import Filler, Finding, Trial, Tried
from kvpact.protocol.queries import NodeStats
from kvpact.timing import (
    NODE_SILENCE_S,
    OVERDUE_S,
    QUICK_TRIAL_S,
    SWEEP_S,
    TICK_S,
    TRIAL_MEMORY_S,
    TRIAL_S,
)

EMPTY_STEPS = 4  # which come first, and show how long a round trip takes
STEPS = 6  # the last has half of a trial's bytes
TRIES_A_STEP = 4
FAILURES = 3  # trials in a row, before a node calls itself slow
ACCUSERS = 3  # callers that find it unfit, before it tells all others
BUSY_CORES = 0.4  # that its threads use or wait for. One that keeps stalling is off them for longer
FILLER_BYTES = 16 << 10

_FILLER = msgpack.encode(Filler(bytes(FILLER_BYTES)))


@dataclass(slots=True, eq=False)
class _Run:
    channel: Channel
    trial: Trial
    began_s: float  # of a quick trial, or else of this step
    step: int  # the empty ones are negative
    sent_s: float = 0.0
    tries: int = 0  # of this step
    round_trip_s: float = inf  # the shortest step

    @property
    def until_s(self) -> float:
        """It has failed by then."""
        if not self.trial.quick:
            return self.began_s + NODE_SILENCE_S
        round_trips_s = (self.step + 1) * self.round_trip_s if self.step else 0.0
        return self.began_s + QUICK_TRIAL_S + round_trips_s

    @property
    def step_bytes(self) -> int:
        return self.trial.size_bytes >> (STEPS - self.step) if self.step >= 0 else 0

    @property
    def limit_s(self) -> float:
        """Of this step. A node that is merely far away is still of use."""
        if self.trial.quick:
            return inf
        if not self.step_bytes:
            return OVERDUE_S
        return self.round_trip_s + TICK_S + TRIAL_S * self.step_bytes / self.trial.size_bytes


class Trials:
    def __init__(self, clock: Callable[[], float], stalls: Stalls, stats: NodeStats) -> None:
        self.wanted_cores = 0.0  # set by the caller
        self._clock, self._stalls, self._stats = clock, stalls, stats
        self._run: _Run | None = None
        self._passed_bytes, self._passed_s = 0, -inf
        self._failed: deque[_Run] = deque(maxlen=FAILURES)  # since the last that passed
        self._failed_s = -inf
        self._accusers: dict[Channel, float] = {}  # when each was last told SLOW; the oldest first
        self._counted = clock(), 0, 0  # the bytes in and out at the last `sweep`
        self._rate = 0.0  # of work before that, in the busier direction

    @property
    def is_unfit(self) -> bool:
        accused_s = self._accusers.values()
        return len(accused_s) == ACCUSERS and self._clock() - min(accused_s) < TRIAL_MEMORY_S

    def ask(self, channel: Channel, trial: Trial) -> None:
        now = self._clock()
        finding = None if trial.quick else self._known(channel, trial, now)
        if finding is None and not self._run:
            self._run = _Run(channel, trial, now, step=0 if trial.quick else -EMPTY_STEPS)
            self._stats.trials += 1
            self._step(self._run)
        else:
            self._answer(channel, trial, finding or self._by_failures(channel, trial))

    def tick(self) -> None:
        if (run := self._run) and (run.channel.link.closed or self._clock() > run.until_s):
            self._end(run, passed=False)

    def sweep(self) -> None:
        now = self._clock()
        self._rate = self._rate_of_work(now)
        self._counted = now, self._stats.bytes_in, self._stats.bytes_out
        if now - self._failed_s > 2 * TRIAL_MEMORY_S:
            self._failed.clear()

    def _rate_of_work(self, now: float) -> float:
        since_s, bytes_in, bytes_out = self._counted
        moved_bytes = max(self._stats.bytes_in - bytes_in, self._stats.bytes_out - bytes_out)
        return moved_bytes / max(now - since_s, SWEEP_S / 2)

    def _known(self, channel: Channel, trial: Trial, now: float) -> Finding | None:
        """None if it takes a trial to tell."""
        if self._stalls.recur:
            return self._unless_busy(Finding.SLOW)
        has_passed = (
            now - self._passed_s < TRIAL_MEMORY_S and self._passed_bytes >= trial.size_bytes
        )
        if has_passed or max(self._rate, self._rate_of_work(now)) * TRIAL_S >= trial.size_bytes:
            self._failed.clear()
            return Finding.FAST
        # A slow link is left some time for verdicts, handovers and etcd.
        finding, rests = self._by_failures(channel, trial), now - self._failed_s < NODE_SILENCE_S
        return finding if rests and finding is not Finding.UNSURE else None

    def _by_failures(self, channel: Channel, trial: Trial) -> Finding:
        """One caller's failures may be those of its own link, and say nothing to another."""
        callers = [run.channel for run in self._failed if run.trial.size_bytes <= trial.size_bytes]
        if trial.quick or len(callers if channel in callers else set(callers)) < FAILURES:
            return Finding.UNSURE
        return self._unless_busy(Finding.SLOW)

    def _unless_busy(self, finding: Finding) -> Finding:
        return Finding.BUSY if self.wanted_cores > BUSY_CORES else finding

    def _step(self, run: _Run) -> None:
        run.sent_s, run.tries = self._clock(), run.tries + 1
        for _ in range(run.step_bytes // FILLER_BYTES):
            run.channel.link.send(_FILLER)
        run.channel.echo(partial(self._echoed, run))

    def _echoed(self, run: _Run) -> None:
        if run is not self._run:
            return
        now, trial = self._clock(), run.trial
        is_late = now - run.sent_s > run.limit_s
        if now > run.until_s or (is_late and run.tries == TRIES_A_STEP):
            return self._end(run, passed=False)
        if not is_late:
            if trial.quick or not run.step_bytes:
                run.round_trip_s = min(run.round_trip_s, now - run.sent_s)
            run.step, run.tries = run.step + 1, 0
            if run.step == STEPS:
                return self._end(run, passed=True)
            if not trial.quick:
                run.began_s = now
        self._step(run)

    def _end(self, run: _Run, passed: bool) -> None:
        self._run, trial = None, run.trial
        if passed:
            self._passed_bytes, self._passed_s = trial.size_bytes, self._clock()
            self._failed.clear()
            finding = Finding.FAST
        elif trial.quick:
            finding = Finding.SLOW
        else:
            self._failed.append(run)
            self._failed_s = self._clock()
            self._stats.failed_trials += 1
            finding = self._unless_busy(self._by_failures(run.channel, trial))
        if not run.channel.link.closed:
            self._answer(run.channel, trial, finding)

    def _answer(self, channel: Channel, trial: Trial, finding: Finding) -> None:
        if finding is Finding.FAST and not trial.quick:
            self._accusers.clear()
        elif finding is Finding.SLOW and trial.fair:
            others = [each for each in self._accusers.items() if each[0] is not channel]
            self._accusers = dict([*others, (channel, self._clock())][-ACCUSERS:])
        channel.send(Tried(trial.id, finding))
