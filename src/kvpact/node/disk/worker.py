"""Makes one drive's calls on a thread of its own, so that a sick drive holds up nothing else.

No method waits for the drive: the lock is never held during a call. Each accepted call gets exactly
one outcome, and never while it runs, so its buffers are free from then on. A call that hangs cannot
be stopped. Its buffers stay taken, and whoever wanted its block must give up by their own deadline.
"""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Any, NamedTuple, TypeVar

MOST_WAITING = 256  # reads, and as many writes
PATIENCE_S = 2.0  # for a call to begin, and for one to end
READS_A_WRITE = 8  # reads go first, since a request waits for them
MOST_FAILURES, REST_S = 3, 10.0  # after so many in a row, that kind of call is refused for so long

_Result = TypeVar("_Result")

log = logging.getLogger(__name__)


class _Job(NamedTuple):
    call: Callable[[], object]
    done: Callable[[Any], None]
    due_s: float


@dataclass
class _Lane:
    """Reads and writes fail apart, since a full drive can still be read."""

    jobs: deque[_Job] = field(default_factory=deque)
    failures: int = 0
    rests_until_s: float = -inf


class Worker:
    """`post` runs a function on the caller's loop, as `Loop.call_from_thread` does."""

    def __init__(
        self,
        name: str,
        post: Callable[[Callable[[], None]], None],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._name, self._post, self._clock = name, post, clock
        self._reads, self._writes = _Lane(), _Lane()
        self._changed = threading.Condition()
        self._stuck_from_s = inf
        self._last: _Job | None = None
        # A daemon, or a hung drive would keep Python from exiting.
        threading.Thread(target=self._run, name=f"drive {name}", daemon=True).start()

    @property
    def is_readable(self) -> bool:
        """While it is not, matches should leave out the drive's blocks."""
        return self._is_well(self._reads)

    def read(
        self, call: Callable[[], _Result], done: Callable[[_Result | Exception], None]
    ) -> bool:
        """False if it is refused, and then neither function is called."""
        return self._submit(self._reads, call, done)

    def write(
        self, call: Callable[[], _Result], done: Callable[[_Result | Exception], None]
    ) -> bool:
        """As `read`. Writes are made in the order in which they came."""
        return self._submit(self._writes, call, done)

    def expire(self) -> None:
        """Ends the calls that have waited too long with TimeoutError. The loop must call it now and
        then, since a thread that hangs cannot."""
        with self._changed:
            self._drop_due(self._clock())

    def close(
        self, call: Callable[[], _Result], done: Callable[[_Result | Exception], None]
    ) -> None:
        """Ends the waiting calls as `expire` does. This one is the last, however the drive is."""
        with self._changed:
            assert not self._last
            self._drop_due(inf)
            self._last = _Job(call, done, inf)
            self._changed.notify()

    def _is_well(self, lane: _Lane) -> bool:
        return not self._last and lane.rests_until_s <= self._clock() < self._stuck_from_s

    def _submit(self, lane: _Lane, call: Callable[[], object], done: Callable[[Any], None]) -> bool:
        with self._changed:
            if len(lane.jobs) >= MOST_WAITING or not self._is_well(lane):
                return False
            lane.jobs.append(_Job(call, done, self._clock() + PATIENCE_S))
            self._changed.notify()
        return True

    def _drop_due(self, now: float) -> None:
        for jobs in (self._reads.jobs, self._writes.jobs):
            while jobs and jobs[0].due_s <= now:
                self._post(partial(jobs.popleft().done, TimeoutError(f"{self._name} is too slow")))

    def _run(self) -> None:
        reads, writes, in_a_row = self._reads, self._writes, 0
        while True:
            with self._changed:
                self._changed.wait_for(lambda: reads.jobs or writes.jobs or self._last)
                if self._last:
                    break
                is_read = reads.jobs and (in_a_row < READS_A_WRITE or not writes.jobs)
                lane, in_a_row = (reads, in_a_row + 1) if is_read else (writes, 0)
                job = lane.jobs.popleft()
                self._stuck_from_s = self._clock() + PATIENCE_S
            self._make(job, lane)
            del job  # or it would hold its buffers until the next one came
        self._make(self._last, writes)

    def _make(self, job: _Job, lane: _Lane) -> None:
        try:
            outcome, lane.failures = job.call(), 0
        except Exception as error:
            outcome, lane.failures = error, lane.failures + 1
            if not isinstance(error, OSError):
                log.exception("a call on %s has a bug", self._name)
        if lane.failures == MOST_FAILURES:
            log.warning("%s keeps failing: %s", self._name, outcome)
        if lane.failures >= MOST_FAILURES:
            lane.rests_until_s = self._clock() + REST_S
        self._stuck_from_s = inf
        self._post(partial(job.done, outcome))
