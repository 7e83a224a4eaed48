"""What a rank writes down as it goes: rows of integers, in tables.

Rows go straight to a file, so those of a killed rank count. An operation is recorded before it
is submitted, and its report right after. Times are microseconds since the run's start. Blocks
are recorded as runs, so an operation costs a few rows however long it is.
"""

import enum
import os
import struct
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[Any]  # a structured array, with an int64 field for each column

KINDS = ("offload", "reload", "lookup")
OFFLOAD, RELOAD, LOOKUP = range(3)
VERDICTS = ("unreported", "undecided", "failed", "miss", "stored", "hit")
UNREPORTED, UNDECIDED, FAILED, MISS, STORED, HIT = range(6)
CALLS = ("submit", "poll")
SUBMIT, POLL = range(2)
ID_BITS = 40  # the `op` column holds the kind above the id
DAMAGED = -1  # in place of a read's generation
TOO_LATE = "driver_too_late"  # among the causes: the driver skipped the operation


class Table(enum.IntEnum):
    KEYS = enum.auto()
    SUBMITS = enum.auto()
    VERDICTS = enum.auto()
    REPORTS = enum.auto()
    READS = enum.auto()
    TOUCHES = enum.auto()
    SWITCHES = enum.auto()
    SLOW_CALLS = enum.auto()
    SUBMIT_TIMES = enum.auto()
    SAMPLES = enum.auto()
    NODES = enum.auto()


COLUMNS = {
    Table.KEYS: "op first count",
    Table.SUBMITS: "op due_us lag_us generation",
    Table.VERDICTS: "op count verdict cause",
    Table.REPORTS: "op wait_us refused generation",
    # `offset` is the write's number less the key, which is the same along a run.
    Table.READS: "op position count offset generation",
    Table.TOUCHES: "at_us",  # a slot changed after it was handed back
    Table.SWITCHES: "at_us generation",  # switch_generation returned
    Table.SLOW_CALLS: "at_us call wall_us cpu_us preemptions sleeps",
    Table.SUBMIT_TIMES: "at_us wall_us count",  # a histogram
    Table.SAMPLES: "at_us submit_max_us driver_cpu_ms api_cpu_ms rank_kib rank_fds "
    "executor_pid executor_cpu_ms executor_kib executor_fds",
    Table.NODES: "at_us node pid cpu_ms kib fds staged_bytes slices_in slices_out published "
    "evicted",
}
DTYPES = {
    table: np.dtype([(name, "<i8") for name in names.split()]) for table, names in COLUMNS.items()
}
_WORDS = {table: 1 + len(names.split()) for table, names in COLUMNS.items()}
_ROW_WORDS = max(_WORDS.values())
_PACKERS = {
    table: struct.Struct(f"<{words}q{(_ROW_WORDS - words) * 8}x") for table, words in _WORDS.items()
}


def op_number(kind: int, op_id: int) -> int:
    return kind << ID_BITS | op_id


def op_name(op: int) -> str:
    return f"{KINDS[op >> ID_BITS]} {op & (1 << ID_BITS) - 1}"


class Recorder:
    def __init__(self, fd: int) -> None:
        self._fd = fd
        self._unwritten = bytearray()

    def add(self, table: Table, *values: int) -> None:
        self._unwritten += _PACKERS[table].pack(table, *values)

    def add_keys(self, op: int, keys: Iterable[int]) -> None:
        first = count = 0
        for key in keys:
            if count and key != first + count:
                self.add(Table.KEYS, op, first, count)
                count = 0
            if not count:
                first = key
            count += 1
        self.add(Table.KEYS, op, first, count)

    def flush(self) -> None:
        while self._unwritten:
            del self._unwritten[: os.write(self._fd, self._unwritten)]


def read_tables(data: bytes) -> dict[Table, Rows]:
    """A rank's tables, those of operations sorted by operation. A torn end is dropped."""
    count = len(data) // (_ROW_WORDS * 8)
    words = np.frombuffer(data, "<i8", count * _ROW_WORDS).reshape(count, _ROW_WORDS)
    while len(words) and words[-1, 0] in (Table.KEYS, Table.VERDICTS):
        words = words[:-1]  # the row that they lead up to was never written
    tables = {}
    for table, dtype in DTYPES.items():
        rows = words[words[:, 0] == table, 1 : _WORDS[table]]
        if COLUMNS[table].startswith("op "):
            rows = rows[np.argsort(rows[:, 0], kind="stable")]
        tables[table] = np.ascontiguousarray(rows).view(dtype).reshape(-1)
    return tables
