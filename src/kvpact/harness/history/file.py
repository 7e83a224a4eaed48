"""A run's record, its file format, and the merging of several machines' records.

The file is a line that names the format, then one LZMA stream of MessagePack. Each column is
stored for all ranks together and split into byte planes, so what the ranks share is paid once.
"""

import lzma
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from kvpact.harness.errors import HarnessError
from kvpact.harness.history.places import Owners
from kvpact.harness.history.tables import (
    COLUMNS,
    DTYPES,
    ID_BITS,
    LOOKUP,
    NO_NODE,
    RELOAD,
    Rows,
    Table,
)
from kvpact.harness.plan import Fault, Plan
from kvpact.sizes import MAX_KEYS

MAGIC = b"kvpact history 6\n"
# Formats 1 (kvpact 0.1), 2 (0.2), 3 (to 0.7) and 4 (0.8) lack the last tables and columns.
# Format 5 (0.9) cannot be shrunk.
FORMATS = {b"kvpact history %d\n" % number: number for number in range(1, 7)}
_RISING_COLUMNS = frozenset(
    "op first request due_us at_us driver_cpu_ms api_cpu_ms executor_cpu_ms executor_pid "  # noqa: SIM905
    "executor_loop_ms bytes_in bytes_out stored_bytes disk_bytes_written".split()
)
_LZMA_PRESET = 4

Columns = dict[str, Rows]  # of int64, by name


class Judged(NamedTuple):
    """What a rule found on the machine that shrank a history."""

    rule: str
    checked: int
    violations: int
    examples: list[str]


@dataclass
class Life:
    """What one rank process recorded, from its start to its death or its close."""

    replica: int
    rank: int
    closed: bool
    tables: dict[Table, Rows]


@dataclass
class History:
    plan: Plan
    machines: list[str]
    causes: list[str]  # the names behind the `cause` column: reasons and pressures
    lives: list[Life] = field(default_factory=list)
    nodes: Rows = field(default_factory=lambda: np.empty(0, DTYPES[Table.NODES]))
    faults: list[Fault] = field(default_factory=list)  # as they happened
    crashes: list[str] = field(default_factory=list)  # deaths that no fault asked for
    cores: Rows = field(default_factory=lambda: np.empty(0, DTYPES[Table.CORES]))
    owners: list[Owners] = field(default_factory=list)
    # The lives of these lack most operations. Those are in `joined`, once for all ranks.
    shrunk_replicas: list[int] = field(default_factory=list)
    joined: list[Columns] = field(default_factory=list)
    judged: list[Judged] = field(default_factory=list)

    @property
    def unshrunk_lives(self) -> list[Life]:
        shrunk = set(self.shrunk_replicas)
        return [life for life in self.lives if life.replica not in shrunk]

    @property
    def missing_machines(self) -> list[str]:
        return sorted(set(self.plan.machines) - set(self.machines)) if self.plan.spread else []

    def rows(self, table: Table) -> Rows:
        """One table of all ranks together."""
        return np.concatenate([np.empty(0, DTYPES[table]), *(x.tables[table] for x in self.lives)])

    def life_of_rows(self, table: Table) -> Rows:
        """For each of those rows, the index of its life."""
        counts = np.array([len(life.tables[table]) for life in self.lives], np.int64)
        return np.repeat(np.arange(len(counts)), counts)

    @property
    def missing_ranks(self) -> int:
        present = {(life.replica, life.rank) for life in self.lives}
        return self.plan.replicas * self.plan.ranks - len(present)


class _File(msgspec.Struct):
    plan: Plan
    machines: list[str]
    causes: list[str]
    faults: list[Fault]
    crashes: list[str]
    lives: list[tuple[int, int, bool, list[int]]]  # replica, rank, closed, rows in each table
    tables: list[list[list[bytes]]]  # for each table and column, its byte planes
    nodes: list[list[bytes]]
    cores: list[list[bytes]] = msgspec.field(default_factory=lambda: [[b""]])
    owners: list[Owners] = []
    shrunk_replicas: list[int] = []
    joined: list[dict[str, list[bytes]]] = []
    judged: list[Judged] = []


def save(history: History, path: Path) -> None:
    lives = [
        (life.replica, life.rank, life.closed, [len(life.tables[table]) for table in Table])
        for life in history.lives
    ]
    content = _File(
        history.plan,
        history.machines,
        history.causes,
        history.faults,
        history.crashes,
        lives,
        [_pack(table, history.rows(table)) for table in Table],
        _pack(Table.NODES, history.nodes),
        _pack(Table.CORES, history.cores),
        history.owners,
        history.shrunk_replicas,
        [{name: _to_planes(values) for name, values in part.items()} for part in history.joined],
        history.judged,
    )
    path.write_bytes(MAGIC + lzma.compress(msgspec.msgpack.encode(content), preset=_LZMA_PRESET))


def load(path: Path) -> History:
    try:
        with path.open("rb") as file:
            magic, packed = file.read(len(MAGIC)), file.read()
        if magic in FORMATS:
            history = _unfold(msgspec.msgpack.decode(lzma.decompress(packed), type=_File))
            for upgrade in (_add_requests, _add_health)[FORMATS[magic] - 1 :]:
                upgrade(history)
            return history
    except OSError as error:
        raise HarnessError(f"cannot read {path}: {error.strerror}") from None
    except (lzma.LZMAError, msgspec.DecodeError, ValueError) as error:
        raise HarnessError(f"{path} is damaged or cut short: {error}") from None
    raise HarnessError(f"{path} is not a history, or is from a later version of `kvpact bench`")


def _add_requests(history: History) -> None:
    """Each request was one operation of each kind, and wanted all of its lookup or its reload."""
    for life in history.lives:
        submits = life.tables[Table.SUBMITS]
        kinds = submits["op"] >> ID_BITS
        asking = LOOKUP if (kinds == LOOKUP).any() else RELOAD
        submits["request"] = submits["op"] & (1 << ID_BITS) - 1
        submits["wanted_to"] = np.where(kinds == asking, MAX_KEYS, 0)


def _add_health(history: History) -> None:
    """From the samples, which were taken less often and name no node."""
    for life in history.lives:
        samples = life.tables[Table.SAMPLES]
        samples = samples[samples["at_us"] >= 0]
        epochs = samples[samples["epoch"] != 0]
        epochs = epochs[np.diff(epochs["epoch"], prepend=0) != 0][["at_us", "epoch"]]
        life.tables[Table.EPOCHS] = np.array(epochs.tolist(), DTYPES[Table.EPOCHS])
        sick_us = np.repeat(samples["at_us"][1:], np.diff(samples["sick_nodes"]).clip(0))
        life.tables[Table.SICK] = np.array([(at, NO_NODE) for at in sick_us], DTYPES[Table.SICK])


def _unfold(content: _File) -> History:
    empty = {table: np.empty(0, dtype) for table, dtype in DTYPES.items()}
    lives = [Life(replica, rank, closed, dict(empty)) for replica, rank, closed, _ in content.lives]
    for column, (table, packed) in enumerate(zip(Table, content.tables, strict=False)):
        ends = np.cumsum([counts[column] for *_, counts in content.lives], dtype=np.int64)
        for life, rows in zip(lives, np.split(_unpack(table, packed), ends), strict=False):
            life.tables[table] = rows
    nodes = _unpack(Table.NODES, content.nodes)
    return History(
        content.plan,
        content.machines,
        content.causes,
        lives,
        nodes,
        content.faults,
        content.crashes,
        _unpack(Table.CORES, content.cores),
        content.owners,
        content.shrunk_replicas,
        [{name: _from_planes(planes) for name, planes in part.items()} for part in content.joined],
        content.judged,
    )


def _pack(table: Table, rows: Rows) -> list[list[bytes]]:
    columns = []
    for name in COLUMNS[table].split():
        values = np.diff(rows[name], prepend=0) if name in _RISING_COLUMNS else rows[name]
        columns.append(_to_planes(values))
    return columns


def _to_planes(values: Rows) -> list[bytes]:
    zigzag = ((values << 1) ^ (values >> 63)).astype("<u8")
    width = max(1, (int(zigzag.max(initial=0)).bit_length() + 7) // 8)
    planes = zigzag.view(np.uint8).reshape(-1, 8)
    return [planes[:, plane].tobytes() for plane in range(width)]


def _from_planes(planes: list[bytes]) -> Rows:
    zigzag = np.zeros(len(planes[0]), np.uint64)
    for plane, data in enumerate(planes):
        zigzag |= np.frombuffer(data, np.uint8).astype(np.uint64) << np.uint64(8 * plane)
    return (zigzag >> np.uint64(1)).astype(np.int64) ^ -(zigzag & np.uint64(1)).astype(np.int64)


def _unpack(table: Table, columns: list[list[bytes]]) -> Rows:
    rows = np.zeros(len(columns[0][0]), DTYPES[table])
    for name, planes in zip(COLUMNS[table].split(), columns, strict=False):
        values = _from_planes(planes)
        rows[name] = np.cumsum(values) if name in _RISING_COLUMNS else values
    return rows


def load_all(paths: Iterable[Path]) -> History:
    """One history from each machine's file. A folder stands for every history below it."""
    files = [file for path in paths for file in (_histories_in(path) if path.is_dir() else [path])]
    merged = load(files[0])
    nodes, cores = [merged.nodes], [merged.cores]
    for file in files[1:]:
        part = load(file)
        if (part.plan, part.causes) != (merged.plan, merged.causes):
            raise HarnessError(f"{file} and {files[0]} are not from the same run")
        if repeated := set(part.machines) & set(merged.machines):
            raise HarnessError(f"{file} repeats the history of machine {min(repeated)}")
        merged.machines += part.machines
        merged.lives += part.lives
        merged.faults += part.faults
        merged.crashes += part.crashes
        merged.owners += part.owners
        merged.shrunk_replicas += part.shrunk_replicas
        merged.joined += part.joined
        merged.judged += part.judged
        nodes.append(part.nodes)
        cores.append(part.cores)
    merged.nodes, merged.cores = np.concatenate(nodes), np.concatenate(cores)
    merged.faults.sort(key=lambda fault: fault.at_s)
    return merged


def _histories_in(folder: Path) -> list[Path]:
    found = sorted(path for path in folder.rglob("*") if path.is_file() and _has_magic(path))
    if not found:
        raise HarnessError(f"{folder} holds no history")
    return found


def _has_magic(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(MAGIC)) in FORMATS
