"""Writes a rank's operations and their results as rows of its record."""

import itertools
import operator
import struct
from array import array
from collections import Counter
from collections.abc import Iterator, Sequence

import xxhash

from kvpact import Completion, Pressure, Reason
from kvpact.harness.history import tables as t
from kvpact.harness.history.tables import Recorder, Table, op_number
from kvpact.harness.load.due import Operation
from kvpact.harness.load.meter import Clock
from kvpact.keys.forms import PLACE_FIELD, STAMP_FIELD

CAUSES = ["", t.TOO_LATE, t.NO_MATCH, *(reason.name.lower() for reason in Reason)]
CAUSES += [f"refused_{pressure.name.lower()}" for pressure in Pressure]

block_hash = struct.Struct("<q").pack  # a block's plain key, and its hash in a match

_STAMP_MASK = (1 << 62) - 1  # so that a stamp fits a signed column
_place_of, _stamp_of = operator.itemgetter(PLACE_FIELD), operator.itemgetter(STAMP_FIELD)
_VERDICT_CODES = {name: code for code, name in enumerate(t.VERDICTS)}
_CAUSE_CODES = {cause: code for code, cause in enumerate(CAUSES)}
_REASON_CODES = {None: 0} | {reason: CAUSES.index(reason.name.lower()) for reason in Reason}


def generation_number(name: str) -> int:
    return int(name.rpartition("-")[2])


def _stretches(keys: Sequence[int]) -> Iterator[tuple[int, int]]:
    """The first and the count of each stretch of keys that rise by one."""
    start = 0
    for _, same in itertools.groupby(map(operator.sub, keys, itertools.count())):
        count = len(list(same))
        yield keys[start], count
        start += count


class Recording:
    def __init__(self, recorder: Recorder, clock: Clock, rank: int, placed: bool) -> None:
        """`placed` says that the chains' keys come from matches, and not from lookups."""
        self._placed = placed
        self._recorder, self._clock, self._rank = recorder, clock, rank
        self.blocks: Counter[str] = Counter()  # offloaded or reloaded, by verdict, so far

    def submitting(self, operation: Operation, generation: int) -> None:
        op, request = op_number(operation.kind, operation.op_id), operation.request
        for first, count in _stretches(operation.blocks):
            self._recorder.add(Table.KEYS, op, first, count)
        if operation.keys and self._placed:
            self._add_places(op, operation.keys)
        if operation.keys and operation.kind == t.RELOAD:
            self._add_stamps(Table.ASKED, op, operation.keys)
        due_us, operation.submitted_us = int(request.due_s * 1e3) * 1000, self._clock.now_us()
        self._recorder.add(
            Table.SUBMITS,
            *(op, due_us, operation.submitted_us - due_us, generation),
            *(request.number, operation.position, *operation.wanted),
        )

    def _add_places(self, op: int, keys: Sequence[bytes]) -> None:
        if self._rank:
            self._recorder.add(Table.PLACES, op, len(keys), t.SOME_PLACE)
            return
        for place, same in itertools.groupby(keys, _place_of):
            digest, home = xxhash.xxh32_intdigest(place) >> 1 | 1, int.from_bytes(place, "little")
            self._recorder.add(Table.PLACES, op, len(list(same)), digest, home + 1)

    def _add_stamps(self, table: Table, op: int, keys: Sequence[bytes | None]) -> None:
        """With no Python loop over blocks, which would take the cores from what is measured."""
        for exact, group in itertools.groupby(keys, bool):
            same = list(group)
            if not exact:
                self._recorder.add(table, op, len(same), t.NO_STAMP)
                continue
            for first, count in _stretches(array("Q", b"".join(map(_stamp_of, same)))):  # type: ignore[arg-type]
                self._recorder.add(table, op, count, first & _STAMP_MASK)

    def refused(
        self, operation: Operation, cause: str, generation: int, retry_after_s: float = 0.0
    ) -> None:
        op, count = op_number(operation.kind, operation.op_id), len(operation.blocks)
        verdict = t.FAILED if operation.kind == t.OFFLOAD else t.MISS
        self._recorder.add(Table.VERDICTS, op, count, verdict, _CAUSE_CODES[cause])
        self._recorder.add(Table.REPORTS, op, 0, True, generation, 0, round(retry_after_s * 1e6))
        if operation.kind in (t.OFFLOAD, t.RELOAD):
            self.blocks[t.VERDICTS[verdict] if cause == t.TOO_LATE else "refused"] += count

    def completed(self, operation: Operation, done: Completion, now_us: int) -> None:
        op = op_number(operation.kind, operation.op_id)
        if operation.kind == t.MATCH and done.end.placed:
            self._add_places(op, done.keys)
        retained = bytes(done.retained) if operation.retain_s else b""
        outcomes = itertools.zip_longest(done.verdicts, done.reasons, retained)
        for (verdict, reason, is_retained), same in itertools.groupby(outcomes):
            count, code = len(list(same)), _VERDICT_CODES[verdict]
            self._recorder.add(
                Table.VERDICTS, op, count, code, _REASON_CODES[reason], is_retained or 0
            )
            if operation.kind in (t.OFFLOAD, t.RELOAD):
                self.blocks[t.VERDICTS[code]] += count
        self._add_stamps(Table.NAMED, op, done.exact_keys)
        given = [*filter(None, done.exact_keys), *(done.keys if operation.kind == t.MATCH else ())]
        self._recorder.add(
            Table.REPORTS,
            *(op, now_us - operation.submitted_us, False, generation_number(done.generation)),
            0 if done.undecided else xxhash.xxh32_intdigest(b"".join(given) + retained) + 1,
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
