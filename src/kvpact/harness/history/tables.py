"""What a rank writes down as it goes: rows of integers, in tables.

Rows go straight to a file, so those of a killed rank count. An operation is recorded before it
is submitted, and its report right after. Times are microseconds since the run's start. Blocks
are recorded in stretches, so an operation costs a few rows however long it is.
"""

import enum
import os
import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[Any]  # a structured array, with an int64 field for each column

KINDS = ("offload", "reload", "lookup", "match")
OFFLOAD, RELOAD, LOOKUP, MATCH = range(4)
VERDICTS = ("unreported", "undecided", "failed", "miss", "stored", "hit")
UNREPORTED, UNDECIDED, FAILED, MISS, STORED, HIT = range(6)
CALLS = ("submit", "poll")
SUBMIT, POLL = range(2)
ID_BITS = 40  # the `op` column holds the kind above the id
DAMAGED = -1  # in place of a read's generation
NO_STAMP = 0  # for a block that has no exact key
SOME_PLACE = 1  # the least digest
NO_NODE = -1  # in place of a node whose number is not known
TOO_LATE = "driver_too_late"  # among the causes: the driver skipped the operation
NO_MATCH = "match_failed"  # and this: it had no keys for it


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
    PLACES = enum.auto()
    EPOCHS = enum.auto()
    SICK = enum.auto()
    CORES = enum.auto()
    ASKED = enum.auto()
    NAMED = enum.auto()


COLUMNS = {
    Table.KEYS: "op first count",
    # `request` numbers the replica's requests. `position` is that of the operation's first block
    # in the request's chain. `wanted_from` and `wanted_to` bound those of its own blocks that count
    # towards the hit ratio.
    Table.SUBMITS: "op due_us lag_us generation request position wanted_from wanted_to",
    # `home` is one more than the place that its placed keys name, and `place` a digest of it. Keys
    # are agreed, so ranks other than 0 say only SOME_PLACE.
    Table.PLACES: "op count place home",
    Table.VERDICTS: "op count verdict cause retained",
    # The writes that a reload's exact keys ask for, and those that a completion's exact keys name.
    # `stamp` is that of a stretch's first block, and rises by one along it, unless it is NO_STAMP.
    Table.ASKED: "op count stamp",
    Table.NAMED: "op count stamp",
    # `keys_digest` is of the exact keys that the completion gave, and of a match's placed keys.
    Table.REPORTS: "op wait_us refused generation keys_digest retry_after_us",
    # `offset` is the write's number less the key, which is the same along a stretch.
    Table.READS: "op position count offset generation",
    Table.TOUCHES: "at_us",  # a slot changed after it was handed back
    Table.SWITCHES: "at_us generation",  # switch_generation returned
    Table.EPOCHS: "at_us epoch",  # the rank was first seen in it
    Table.SICK: "at_us node",  # the rank took the node for sick
    # `stalled_us` is the part of `cpu_us` in which the core cannot have run.
    Table.SLOW_CALLS: "at_us call wall_us cpu_us preemptions sleeps page_faults stalled_us",
    Table.SUBMIT_TIMES: "at_us wall_us count",  # a histogram
    # Ranks that share an executor all sample it. `executor_loop_ms` is of its deciding thread.
    Table.SAMPLES: "at_us submit_max_us driver_cpu_ms api_cpu_ms rank_kib rank_fds "
    "executor_pid executor_cpu_ms executor_kib executor_fds epoch sick_nodes executor_loop_ms",
    # Bytes are counted as they are sent and stored, so after compression.
    Table.NODES: "at_us node pid cpu_ms kib fds staged_bytes slices_in slices_out published "
    "evicted requests capacity_bytes bytes_in bytes_out stored_bytes disk_bytes_written "
    "copied_in_bytes short_blocks",
    # In the time `for_us` before `at_us`: the busiest of the run's groups of cores, or its relays.
    Table.CORES: "at_us machine for_us busy_permille",
}
DTYPES = {
    table: np.dtype([(name, "<i8") for name in names.split()]) for table, names in COLUMNS.items()
}
_WORDS = {table: 1 + len(names.split()) for table, names in COLUMNS.items()}
_PRECEDING = (Table.KEYS, Table.PLACES, Table.ASKED, Table.VERDICTS, Table.NAMED)
_ROW_WORDS = max(_WORDS.values())
_ROW = struct.Struct(f"<{_ROW_WORDS}q")
_ZEROS = (0,) * _ROW_WORDS
ROW_BYTES = _ROW.size


def op_number(kind: int, op_id: int) -> int:
    return kind << ID_BITS | op_id


def op_name(op: int) -> str:
    return f"{KINDS[op >> ID_BITS]} {op & (1 << ID_BITS) - 1}"


class Recorder:
    def __init__(self, fd: int) -> None:
        self._fd = fd
        self._unwritten = bytearray()

    def add(self, table: Table, *values: int) -> None:
        """Columns that are left out at the end are 0."""
        self._unwritten += _ROW.pack(table, *values, *_ZEROS[len(values) + 1 :])

    def flush(self) -> None:
        while self._unwritten:
            del self._unwritten[: os.write(self._fd, self._unwritten)]


def read_tables(data: bytes) -> dict[Table, Rows]:
    """A rank's tables, those of operations sorted by operation. A torn end is dropped."""
    count = len(data) // (_ROW_WORDS * 8)
    words = np.frombuffer(data, "<i8", count * _ROW_WORDS).reshape(count, _ROW_WORDS)
    while len(words) and words[-1, 0] in _PRECEDING:
        words = words[:-1]  # the row that they lead up to was never written
    tables = {}
    for table, dtype in DTYPES.items():
        rows = words[words[:, 0] == table, 1 : _WORDS[table]]
        if COLUMNS[table].startswith("op "):
            rows = rows[np.argsort(rows[:, 0], kind="stable")]
        tables[table] = np.ascontiguousarray(rows).view(dtype).reshape(-1)
    return tables
