"""A worker's part in an `Amend`. `amendments.py` is the scheduler's.

Its calls have labels, since the lookups of a reload may come later with lower ids. A second copy
takes an offload, so for that the hits are first reloaded into the pool.
"""

import time
from collections.abc import Callable
from itertools import compress

from kvpact import Completion, Executor, Kind, Submission
from kvpact.adapters.terms import ANSWERS
from kvpact.adapters.vllm.messages import Amend, Outcome


class WorkerAmends:
    """For the transfer thread."""

    def __init__(self, executor: Executor, answer: Callable[[Outcome], None]) -> None:
        self._executor = executor
        self._answer = answer
        # With the positions of the call's keys in the `Amend`, and those that have failed before.
        self._open: dict[Submission, tuple[Amend, list[int], list[int]]] = {}
        self._began_at: dict[int, float] = {}  # by id. The hits were not erased by then

    def owns(self, done: Completion) -> bool:
        return done.submission in self._open

    def begin(self, amend: Amend) -> None:
        terms, label = amend.terms, str(amend.op_id)
        self._began_at[amend.op_id] = time.monotonic()
        lookup = self._executor.lookup(
            None, amend.keys, tenant=terms.tenant, retain_s=terms.retain_s, label=label
        )
        self._await(lookup, amend, list(range(len(amend.keys))), [])

    def go_on(self, done: Completion) -> None:
        amend, positions, failed = self._open.pop(done.submission)
        failed += compress(positions, (reason not in ANSWERS for reason in done.reasons))
        hits, executor, label = list(compress(positions, done.ok)), self._executor, str(amend.op_id)
        is_current = done.submission.generation == executor.generation
        if not (amend.slots and hits and is_current) or done.kind is Kind.OFFLOAD:
            return self._end(amend, failed)
        keys = list(filter(None, compress(done.exact_keys, done.ok)))
        slots = [amend.slots[position] for position in hits]
        if done.kind is Kind.LOOKUP:
            call = executor.reload(None, keys, slots, label=label)
        else:
            terms = amend.terms.as_arguments()
            terms["age_s"] = time.monotonic() - self._began_at[amend.op_id]
            call = executor.offload(None, keys, slots, if_absent=True, label=label, **terms)
        return self._await(call, amend, hits, failed)

    def _await(
        self, call: Submission, amend: Amend, positions: list[int], failed: list[int]
    ) -> None:
        if call.accepted:
            self._open[call] = amend, positions, failed
        else:
            self._end(amend, failed + positions)

    def _end(self, amend: Amend, unconfirmed: list[int]) -> None:
        del self._began_at[amend.op_id]
        self._answer(Outcome(amend.op_id, unconfirmed=unconfirmed))
