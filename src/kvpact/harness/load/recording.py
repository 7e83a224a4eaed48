"""Writes a rank's operations and their results as rows of its record."""

import itertools
import struct
from collections import Counter
from collections.abc import Sequence

import xxhash

from kvpact import Completion, Pressure, Reason
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import Recorder, Table, op_number
from kvpact.harness.load.due import Operation
from kvpact.harness.load.meter import Clock

CAUSES = ["", t.TOO_LATE, t.NO_MATCH, *(reason.name.lower() for reason in Reason)]
CAUSES += [f"refused_{pressure.name.lower()}" for pressure in Pressure]

block_hash = struct.Struct("<q").pack  # a block's plain key, and its hash in a match

_VERDICT_CODES = {name: code for code, name in enumerate(t.VERDICTS)}
_REASON_CODES = {None: 0} | {reason: CAUSES.index(reason.name.lower()) for reason in Reason}


def generation_number(name: str) -> int:
    return int(name.rpartition("-")[2])


class Recording:
    def __init__(self, recorder: Recorder, clock: Clock) -> None:
        self._recorder, self._clock = recorder, clock
        self.blocks: Counter[str] = Counter()  # offloaded or reloaded, by verdict, so far

    def submitting(self, operation: Operation, generation: int) -> None:
        op, request = op_number(operation.kind, operation.op_id), operation.request
        self._recorder.add_keys(op, operation.blocks)
        if operation.kind == t.OFFLOAD and operation.keys:
            self._add_places(op, operation)
        due_us, operation.submitted_us = int(request.due_s * 1e3) * 1000, self._clock.now_us()
        self._recorder.add(
            Table.SUBMITS,
            *(op, due_us, operation.submitted_us - due_us, generation),
            *(request.number, operation.position, *operation.wanted),
        )

    def _add_places(self, op: int, operation: Operation) -> None:
        """A placed key is opaque, but less its hash it is the same along a run."""
        pairs = zip(operation.keys, map(block_hash, operation.blocks), strict=True)
        for rest, same in itertools.groupby(key.rpartition(hashed)[::2] for key, hashed in pairs):
            place = xxhash.xxh32_intdigest(b"".join(rest)) >> 1 | 1
            self._recorder.add(Table.PLACES, op, len(list(same)), place)

    def refused(
        self, operation: Operation, cause: str, generation: int, retry_after_s: float = 0.0
    ) -> None:
        op, count = op_number(operation.kind, operation.op_id), len(operation.blocks)
        verdict = t.FAILED if operation.kind == t.OFFLOAD else t.MISS
        self._recorder.add(Table.VERDICTS, op, count, verdict, CAUSES.index(cause))
        self._recorder.add(Table.REPORTS, op, 0, True, generation, 0, round(retry_after_s * 1e6))
        if operation.kind in (t.OFFLOAD, t.RELOAD):
            self.blocks[t.VERDICTS[verdict] if cause == t.TOO_LATE else "refused"] += count

    def completed(self, operation: Operation, done: Completion, now_us: int) -> None:
        op = op_number(operation.kind, operation.op_id)
        outcomes = zip(done.verdicts, done.reasons, strict=True)
        for (verdict, reason), same in itertools.groupby(outcomes):
            count, code = len(list(same)), _VERDICT_CODES[verdict]
            self._recorder.add(Table.VERDICTS, op, count, code, _REASON_CODES[reason])
            if operation.kind in (t.OFFLOAD, t.RELOAD):
                self.blocks[t.VERDICTS[code]] += count
        gave_keys = operation.kind == t.MATCH and not done.undecided
        self._recorder.add(
            Table.REPORTS,
            *(op, now_us - operation.submitted_us, False, generation_number(done.generation)),
            xxhash.xxh32_intdigest(b"".join(done.keys)) + 1 if gave_keys else 0,
            round(done.retry_after_s * 1e6),
        )

    def read(
        self, operation: Operation, positions: Sequence[int], found: list[tuple[int, int] | None]
    ) -> None:
        """`found` is each position's write and generation, or None if a byte was wrong."""
        # Blocks share a row while they are neighbours and have the same offset and generation.
        marks = [
            (at - nth, *((read[0] - operation.blocks[at], read[1]) if read else (0, t.DAMAGED)))
            for nth, (at, read) in enumerate(zip(positions, found, strict=True))
        ]
        op, nth = op_number(t.RELOAD, operation.op_id), 0
        for (_, offset, generation), same in itertools.groupby(marks):
            count = len(list(same))
            self._recorder.add(Table.READS, op, positions[nth], count, offset, generation)
            nth += count
