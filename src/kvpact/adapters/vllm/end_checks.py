"""A worker's part in an `EndCheck`: lookups that follow a match, and change nothing.

The match's outcome waits for them, and they share its deadline. `answers.py` is who asks.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass

from kvpact import Completion, Executor, Reason, Submission
from kvpact.adapters.terms import ANSWERS
from kvpact.adapters.vllm.messages import Match, Outcome
from kvpact.keys.forms import inexact


@dataclass(slots=True)
class _Check:
    outcome: Outcome
    reasons: set[Reason | None]
    open_lookups: int = 0


class WorkerEndChecks:
    """For the transfer thread."""

    def __init__(self, executor: Executor, answer: Callable[[Outcome], None]) -> None:
        self._executor = executor
        self._answer = answer
        self._matches: dict[int, tuple[Match, float]] = {}  # each with the time that it is due
        self._lookups: dict[Submission, _Check] = {}

    def note_match(self, match: Match) -> None:
        """It has been accepted."""
        if match.ends:
            self._matches[match.op_id] = match, time.monotonic() + (match.deadline_s or 0)

    def answer_match(self, done: Completion, outcome: Outcome) -> None:
        match, due_at = self._matches.pop(outcome.op_id, (None, 0))
        if not (match and match.ends and done.end.placed):
            return self._answer(outcome)
        ends, check = match.ends, _Check(outcome, set())
        deadline_s = max(due_at - time.monotonic(), 0)
        # Blocks behind the first miss may be stored too.
        for keys in filter(None, (list(map(inexact, done.keys)), ends.spare_keys)):
            lookup = self._executor.lookup(
                None,
                keys,
                tenant=match.tenant,
                expire_s=ends.expire_s,
                label=f"ends {match.op_id}",
                deadline_s=deadline_s,
            )
            if lookup.accepted:
                self._lookups[lookup] = check
                check.open_lookups += 1
            else:
                check.reasons.add(Reason.REFUSED)
        return self._answer_if_whole(check)

    def owns(self, done: Completion) -> bool:
        return done.submission in self._lookups

    def note_lookup(self, done: Completion) -> None:
        check = self._lookups.pop(done.submission)
        check.open_lookups -= 1
        check.reasons.update(done.reasons)
        self._answer_if_whole(check)

    def _answer_if_whole(self, check: _Check) -> None:
        if check.open_lookups:
            return
        if Reason.OUTLASTS in check.reasons:
            check.outcome.is_outlasted = True
        elif check.reasons <= ANSWERS:
            check.outcome.is_outlasted = False
        self._answer(check.outcome)
