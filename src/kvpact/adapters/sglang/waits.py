"""Waits for verdicts that end although an executor is frozen, with the keepers that replace it."""

import logging
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import psutil

from kvpact import Completion, Executor, GenerationError, Pressure, Submission
from kvpact.adapters.deadlines import ANSWER_S

FAULT_S = 2.0  # a fault among the ranks delays a verdict by this much at most
LOOK_S = 0.1  # how often a wait without a deadline asks whether it is still wanted

log = logging.getLogger(__name__)


def left_s(due_at: float | None) -> float | None:
    return None if due_at is None else max(due_at - time.monotonic(), 0)


class Waits:
    def __init__(self, executor: Executor, peer_timeout_s: float) -> None:
        self._frozen_s = peer_timeout_s + FAULT_S  # a yes waits for a late peer, past any deadline
        self._executor = executor
        self._lock = threading.Lock()
        self._given_up: list[Submission] = []

    def for_query(self, query: Submission, due_at: float) -> Completion | None:
        """None if there is no verdict in time. A query touches no page, so it can be left open."""
        self._drop_late_verdicts()
        try:
            return query.result(max(due_at - time.monotonic(), 0) + ANSWER_S)
        except TimeoutError:
            with self._lock:
                self._given_up.append(query)
            return None

    def for_read(self, read: Submission, due_at: float) -> Completion:
        """SGLang reuses the pages as soon as this returns, and a frozen executor would write to
        them when it thaws. So it is killed, and its keeper starts another, which ends the read."""
        try:
            return read.result(max(due_at - time.monotonic(), 0) + self._frozen_s)
        except TimeoutError:
            log.warning("kvpact replaces its executor, which holds a call past its end")
        keeper = None
        if pid := self._executor.stats().executor_pid:
            with suppress(psutil.NoSuchProcess):
                keeper = (frozen := psutil.Process(pid)).parent()
                frozen.kill()
        with suppress(TimeoutError):
            return read.result(self._frozen_s)
        with suppress(psutil.NoSuchProcess):
            # The keeper has yet to notice that death, so it is frozen too. The rank starts another.
            if keeper and keeper.pid != os.getpid() and frozen.status() == psutil.STATUS_ZOMBIE:
                keeper.kill()
        return read.result()

    def for_write(self, call: Submission, is_wanted: Callable[[], bool]) -> Completion:
        """It has no deadline, but must not hold up an update of the weights, nor wait for a frozen
        executor: SGLang neither flushes nor sends another backup meanwhile."""
        seen_at = time.monotonic()
        while is_wanted() and time.monotonic() - seen_at < self._frozen_s:
            with suppress(TimeoutError):
                return call.result(LOOK_S)
            if self._executor.stats().obstacle != Pressure.EXECUTOR_DOWN:
                seen_at = time.monotonic()
        call.cancel()
        return self.for_read(call, time.monotonic())

    def _drop_late_verdicts(self) -> None:
        with self._lock:
            for query in [each for each in self._given_up if each.done()]:
                self._given_up.remove(query)
                with suppress(GenerationError):
                    query.result()
