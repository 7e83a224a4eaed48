"""Waits for verdicts that end although an executor is frozen, and so keeps no deadline."""

import logging
import os
import signal
import threading
import time
from contextlib import suppress

from kvpact import Completion, Executor, GenerationError, Submission
from kvpact.adapters.deadlines import ANSWER_S

FAULT_S = 2.0  # a fault among the ranks delays a verdict by this much at most

log = logging.getLogger(__name__)


def left_s(due_at: float | None) -> float | None:
    return None if due_at is None else max(due_at - time.monotonic(), 0)


class Waits:
    def __init__(self, executor: Executor, peer_timeout_s: float) -> None:
        self._frozen_s = peer_timeout_s + FAULT_S  # a yes waits for a late peer, past any deadline
        self._executor = executor
        self._lock = threading.Lock()
        self._given_up: list[Submission] = []

    def for_query(self, query: Submission, due_at: float | None) -> Completion | None:
        """None if there is no verdict in time. A query touches no page, so it can be left open."""
        self._drop_late_verdicts()
        wait_s = left_s(due_at)
        try:
            return query.result(None if wait_s is None else wait_s + ANSWER_S)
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
            log.warning("kvpact replaces its executor, which holds a read past its deadline")
        if pid := self._executor.stats().executor_pid:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return read.result()

    def _drop_late_verdicts(self) -> None:
        with self._lock:
            for query in [each for each in self._given_up if each.done()]:
                self._given_up.remove(query)
                with suppress(GenerationError):
                    query.result()
